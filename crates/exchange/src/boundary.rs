//! The producer's own word on where each partition lies in a segment.
//!
//! A segment holds its partitions back to back. It has one boundary in front of each partition that has rows, and one
//! at its end. The producer seals each boundary with a hash that names the segment, and binds each block to its
//! offset. Two sealed boundaries, and blocks that fill the space between them, therefore prove that a reader has all
//! the rows of some partitions and no others. That holds for empty partitions too, and whoever served the bytes.

use std::ops::Range;

use crossdock_protocol::{Error, ErrorKind, Result, SegmentId, StageId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::frame::Place;

/// Names a segment within its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentKey {
    pub(crate) task: u32,
    pub(crate) attempt: u32,
    pub(crate) number: u32,
}

/// The partitions `first..=last` all start at `offset`, so only the last of them can have rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boundary {
    pub(crate) first: u32,
    pub(crate) last: u32,
    pub(crate) offset: u32,
    pub(crate) seal: u32,
}

/// Which of the boundaries of some partitions are wanted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Detail {
    /// The first and the last, which are enough to read the partitions.
    Ends,
    /// All of them, so that a copy can serve each partition by itself.
    Every,
}

impl SegmentKey {
    pub(crate) fn of(id: SegmentId) -> Self {
        Self { task: id.attempt.task.number, attempt: id.attempt.number, number: id.number }
    }

    pub(crate) fn within(self, stage: StageId) -> SegmentId {
        stage.task(self.task).attempt(self.attempt).segment(self.number)
    }

    pub(crate) fn start_in(self, stage: StageId) -> Place {
        Place::start_of(self.within(stage))
    }
}

impl Boundary {
    fn sealed(segment: Place, first: u32, last: u32, offset: u32) -> Self {
        let words = [first, last, offset].map(u32::to_le_bytes);
        let seal = xxh3_64_with_seed(words.as_flattened(), segment.as_number()) as u32;
        Self { first, last, offset, seal }
    }

    fn is_start_of(self, partition: u32) -> bool {
        (self.first..=self.last).contains(&partition)
    }
}

/// The boundaries of a whole segment, given each partition that has rows, in order, with its size in bytes.
pub(crate) fn seal(segment: Place, sizes: impl IntoIterator<Item = (u32, u32)>) -> Vec<Boundary> {
    let mut boundaries = Vec::new();
    let mut first = 0;
    let mut offset = 0;
    for (partition, bytes) in sizes {
        boundaries.push(Boundary::sealed(segment, first, partition, offset));
        first = partition + 1;
        offset += bytes;
    }
    boundaries.push(Boundary::sealed(segment, first, u32::MAX, offset));
    boundaries
}

/// Proves that `boundaries` are those of `partitions`, and returns where the partitions lie in the segment.
pub(crate) fn check(
    boundaries: &[Boundary],
    detail: Detail,
    segment: Place,
    partitions: &Range<u32>,
) -> Result<Range<u32>> {
    let is_sealed =
        |found: &Boundary| *found == Boundary::sealed(segment, found.first, found.last, found.offset);
    let are_neighbours = |pair: &[Boundary]| pair[0].last.checked_add(1) == Some(pair[1].first);
    if let (Some(start), Some(end)) = (boundaries.first(), boundaries.last())
        && start.is_start_of(partitions.start)
        && end.is_start_of(partitions.end)
        && start.offset <= end.offset
        && boundaries.iter().all(is_sealed)
        && (detail == Detail::Ends || boundaries.windows(2).all(are_neighbours))
    {
        return Ok(start.offset..end.offset);
    }
    Err(damaged_index())
}

pub(crate) fn damaged_index() -> Error {
    ErrorKind::Corrupt.with("its index is damaged")
}

#[cfg(test)]
mod tests {
    use crossdock_protocol::{Epoch, QueryId};

    use super::*;

    fn place(attempt: u32) -> Place {
        SegmentKey { task: 0, attempt, number: 0 }.start_in(QueryId { epoch: Epoch(1), number: 1 }.stage(1))
    }

    #[test]
    fn a_holder_cannot_pass_off_other_boundaries_as_a_partitions_own() {
        let [two, five, end] = seal(place(0), [(2, 100), (5, 50)])[..] else { panic!("there are three") };
        let ends =
            |boundaries: &[Boundary], partitions| check(boundaries, Detail::Ends, place(0), &partitions).ok();
        assert_eq!(ends(&[two, end], 0..9), Some(0..150));
        assert_eq!(ends(&[five, end], 5..6), Some(100..150));
        assert_eq!(ends(&[five], 3..5), Some(100..100));

        assert_eq!(ends(&[], 3..5), None);
        assert_eq!(ends(&[five], 5..6), None);
        assert_eq!(ends(&[two, five], 5..6), None);
        assert_eq!(ends(&[five, Boundary { offset: 100, ..end }], 5..6), None);
        assert!(check(&[five, end], Detail::Ends, place(1), &(5..6)).is_err());
        assert!(check(&[two, end], Detail::Every, place(0), &(0..9)).is_err());
    }
}
