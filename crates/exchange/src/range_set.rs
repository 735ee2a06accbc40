//! A set of partitions or of byte positions that has few gaps. Every run that a worker holds has some, so it is small.

use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The ranges ascend, are not empty, and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeSet<T>(Box<[Range<T>]>);

impl<T: Copy + Ord> RangeSet<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn ranges(&self) -> impl DoubleEndedIterator<Item = Range<T>> {
        self.0.iter().cloned()
    }

    /// The lowest member that is at least `start`.
    pub(crate) fn first_from(&self, start: T) -> Option<T> {
        let next = self.0.get(self.0.partition_point(|range| range.end <= start))?;
        Some(next.start.max(start))
    }

    pub(crate) fn contains(&self, member: T) -> bool {
        self.first_from(member) == Some(member)
    }

    pub(crate) fn with(&self, other: &Self) -> Self {
        self.ranges().chain(other.ranges()).collect()
    }

    pub(crate) fn without(&self, other: &Self) -> Self {
        let mut rest = Vec::new();
        for Range { mut start, end } in self.ranges() {
            let first = other.0.partition_point(|gap| gap.end <= start);
            for gap in other.0[first..].iter().take_while(|gap| gap.start < end) {
                rest.push(start..gap.start);
                start = gap.end;
            }
            rest.push(start..end);
        }
        rest.into_iter().collect()
    }
}

impl<T: Copy + Ord> FromIterator<Range<T>> for RangeSet<T> {
    fn from_iter<I: IntoIterator<Item = Range<T>>>(ranges: I) -> Self {
        let ascending =
            ranges.into_iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start);
        let join = |left: Range<T>, right: Range<T>| match right.start <= left.end {
            true => Ok(left.start..left.end.max(right.end)),
            false => Err((left, right)),
        };
        Self(ascending.coalesce(join).collect())
    }
}

impl<T: Copy + Ord> From<Range<T>> for RangeSet<T> {
    fn from(range: Range<T>) -> Self {
        std::iter::once(range).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_bit_mask() {
        let of = |mask: u32| {
            RangeSet::from_iter((0..7).filter(|bit| mask >> bit & 1 == 1).map(|bit| bit..bit + 1))
        };
        for (left, right) in (0..128).cartesian_product(0..128) {
            assert_eq!(of(left).with(&of(right)), of(left | right));
            assert_eq!(of(left).without(&of(right)), of(left & !right));
            assert_eq!(of(left).contains(right % 8), left >> (right % 8) & 1 == 1);
        }
    }
}
