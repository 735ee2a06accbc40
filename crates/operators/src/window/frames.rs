//! Finds the rows of each row's frame.
//!
//! A bound in rows is arithmetic. Every other bound is the first row of the partition at which some
//! derived column reaches a target, and is searched for outwards from the last one found.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Decimal128Type;
use crossdock_plan::number::{self, Number, Numbers};
use crossdock_plan::{Exclusion, Frame, FrameBound, FrameUnits, SortKey};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::Current;
use super::coordinates::shifted;
use super::derived::{Column, Derived};
use super::tape::Tape;

pub(super) struct Frames {
    start: Bound,
    end: Bound,
}

impl Frames {
    pub fn new(frame: &Frame, derived: &mut Derived) -> Result<Self> {
        Ok(Self {
            start: Bound::new(&frame.start, frame.units, false, derived)?,
            end: Bound::new(&frame.end, frame.units, true, derived)?,
        })
    }

    /// The frame that holds a row's peers.
    pub fn of_peers(derived: &mut Derived) -> Result<Self> {
        let frame = Frame {
            units: FrameUnits::Groups,
            start: FrameBound::CurrentRow,
            end: FrameBound::CurrentRow,
            exclusion: None,
        };
        Self::new(&frame, derived)
    }

    pub fn are_whole_partitions(&self) -> bool {
        matches!((&self.start, &self.end), (Bound::PartitionStart, Bound::PartitionEnd))
    }

    pub fn of(&mut self, current: &Current, tape: &mut Tape) -> Result<Vec<Range<usize>>> {
        let (starts, ends) = (self.start.rows(current, tape)?, self.end.rows(current, tape)?);
        Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)).collect())
    }
}

/// What is left of the frames: the stretches before the excluded rows, those of the current rows if
/// only their ties are excluded, and those after.
pub(super) fn remaining_parts(
    frames: &[Range<usize>],
    exclusion: Exclusion,
    peers: &[Range<usize>],
    first_row: usize,
) -> Vec<Vec<Range<usize>>> {
    let (mut before, mut own, mut after) = (Vec::new(), Vec::new(), Vec::new());
    for ((frame, peers), row) in frames.iter().zip(peers).zip(first_row..) {
        let within = |row: usize| row.clamp(frame.start, frame.end);
        let excluded = if exclusion == Exclusion::CurrentRow { row..row + 1 } else { peers.clone() };
        before.push(frame.start..within(excluded.start));
        own.push(within(row)..within(row + 1));
        after.push(within(excluded.end)..frame.end);
    }
    if exclusion == Exclusion::Ties { vec![before, own, after] } else { vec![before, after] }
}

/// An end is exclusive, so its distance is one more than the frame says.
enum Bound {
    PartitionStart,
    PartitionEnd,
    Rows { distance: i128 },
    Groups { distance: i128, search: Search },
    Range { key: SortKey, offset: ScalarValue, after: bool, is_end: bool, search: Search, latest: usize },
    NumericRange(NumericRange),
}

impl Bound {
    fn new(bound: &FrameBound, units: FrameUnits, is_end: bool, derived: &mut Derived) -> Result<Self> {
        let (offset, after) = match bound {
            FrameBound::Unbounded => {
                return Ok(if is_end { Self::PartitionEnd } else { Self::PartitionStart });
            }
            FrameBound::CurrentRow => (None, true),
            FrameBound::Preceding(offset) => (Some(&offset.0), false),
            FrameBound::Following(offset) => (Some(&offset.0), true),
        };
        let count = match (offset, units, &derived.order[..]) {
            (None, ..) => 0,
            (Some(offset), FrameUnits::Range, &[key]) if let Some(offset) = number::constant(offset) => {
                let shift = if after == key.descending { Number::default().minus(&offset) } else { offset };
                return Ok(Self::NumericRange(NumericRange { key, shift, is_end, latest: 0 }));
            }
            (Some(offset), FrameUnits::Range, &[key]) if !offset.is_null() => {
                let search = Search::new(derived.add(Column::Coordinate(key)));
                return Ok(Self::Range { key, offset: offset.clone(), after, is_end, search, latest: 0 });
            }
            (Some(ScalarValue::UInt64(Some(count))), FrameUnits::Rows | FrameUnits::Groups, _) => {
                i128::from(*count)
            }
            (Some(offset), ..) => {
                return Err(
                    ErrorKind::InvalidArgument.with(format!("{offset} is not a valid offset for this frame"))
                );
            }
        };
        let distance = if after { count } else { -count } + i128::from(is_end);
        Ok(match units {
            FrameUnits::Rows => Self::Rows { distance },
            _ => Self::Groups { distance, search: Search::new(derived.add(Column::PeerGroup)) },
        })
    }

    fn rows(&mut self, current: &Current, tape: &mut Tape) -> Result<Vec<usize>> {
        let partitions = current.partitions.iter();
        match self {
            Self::PartitionStart => Ok(partitions.map(|partition| partition.start).collect()),
            Self::PartitionEnd => Ok(partitions.map(|partition| partition.end).collect()),
            Self::Rows { distance } => {
                let distance = (*distance).clamp(isize::MIN as i128, isize::MAX as i128) as isize;
                let rows = current.rows();
                Ok(rows
                    .map(|(row, rows)| row.saturating_add_signed(distance).clamp(rows.start, rows.end))
                    .collect())
            }
            Self::NumericRange(range) => range.rows(current, tape),
            Self::Groups { distance: 1, search } => search.ends_of_runs(current, tape),
            Self::Groups { distance, search } => {
                let targets = search.values_in(current).iter().map(|group| group + *distance);
                search.find_each(targets, current, tape)
            }
            Self::Range { key, offset, after, is_end, search, latest } => {
                let targets = shifted(current.batch.column(key.column), *key, offset, *after, *is_end)?;
                // No coordinate is past the greatest, which only nulls have.
                let past_nulls: Vec<_> =
                    targets.iter().map(|&target| *is_end && target == i128::MAX).collect();
                let targets = targets.into_iter().map(|target| target.saturating_add(i128::from(*is_end)));
                let rows =
                    search.find_each(targets, current, tape)?.into_iter().zip(partitions).zip(past_nulls);
                // A month before 31 March 01:00 is earlier than one before 30 March 23:00. As in PostgreSQL,
                // a bound never moves back.
                let advance = |((row, partition), past_nulls): ((usize, &Range<usize>), bool)| {
                    *latest = if past_nulls { partition.end } else { row.max(*latest) };
                    *latest
                };
                Ok(rows.map(advance).collect())
            }
        }
    }
}

/// A bound over numbers that each have their own scale, and so no place among 128-bit coordinates.
/// It never moves back, so it is found by walking along the rows.
struct NumericRange {
    key: SortKey,
    /// What is added to a row's key to give its bound.
    shift: Number,
    is_end: bool,
    latest: usize,
}

impl NumericRange {
    fn rows(&mut self, current: &Current, tape: &mut Tape) -> Result<Vec<usize>> {
        let mut rows = Vec::with_capacity(current.partitions.len());
        for (index, partition) in current.partitions.iter().enumerate() {
            let bound = self.key_of(&current.batch, index)?.map(|key| key.plus(&self.shift));
            self.latest = self.latest.max(partition.start);
            while self.latest < partition.end {
                let (start, block) = tape.block(self.latest)?;
                let order = self.order(&self.key_of(&block, self.latest - start)?, &bound);
                if order.is_gt() || order.is_eq() && !self.is_end {
                    break;
                }
                self.latest += 1;
            }
            rows.push(self.latest);
        }
        Ok(rows)
    }

    fn key_of(&self, rows: &RecordBatch, row: usize) -> Result<Option<Number>> {
        let keys = rows.column(self.key.column);
        Numbers::of(keys).map(|numbers| keys.is_valid(row).then(|| numbers.get(row)))
    }

    fn order(&self, key: &Option<Number>, bound: &Option<Number>) -> Ordering {
        match (key, bound) {
            (Some(key), Some(bound)) if self.key.descending => bound.compare(key),
            (Some(key), Some(bound)) => key.compare(bound),
            _ if self.key.nulls_first => key.is_some().cmp(&bound.is_some()),
            _ => key.is_none().cmp(&bound.is_none()),
        }
    }
}

/// Reads and searches one derived column of the tape.
pub(super) struct Search {
    column: usize,
    /// The block last read, and the number of its first row.
    values: ScalarBuffer<i128>,
    start: usize,
    /// The last question, as the start of the rows and the target, and its answer.
    asked: Option<(usize, i128)>,
    found: usize,
}

impl Search {
    pub fn new(column: usize) -> Self {
        Self { column, values: ScalarBuffer::default(), start: 0, asked: None, found: 0 }
    }

    pub fn values_in<'a>(&self, current: &'a Current) -> &'a [i128] {
        current.batch.column(self.column).as_primitive::<Decimal128Type>().values()
    }

    #[inline]
    pub fn value(&mut self, row: usize, tape: &mut Tape) -> Result<i128> {
        match self.values.get(row.wrapping_sub(self.start)) {
            Some(&value) => Ok(value),
            None => self.value_in_another_block(row, tape),
        }
    }

    #[cold]
    fn value_in_another_block(&mut self, row: usize, tape: &mut Tape) -> Result<i128> {
        let (start, block) = tape.block(row)?;
        (self.start, self.values) =
            (start, block.column(self.column).as_primitive::<Decimal128Type>().values().clone());
        Ok(self.values[row - start])
    }

    /// For each row, the first of its partition with a greater value. Only the batch's last row needs a search.
    fn ends_of_runs(&mut self, current: &Current, tape: &mut Tape) -> Result<Vec<usize>> {
        let values = self.values_in(current);
        let last = values.len() - 1;
        let mut end = self.find(values[last] + 1, current.partitions[last].clone(), tape)?;
        let mut ends = vec![end; values.len()];
        for row in (0..last).rev() {
            let next = current.first_row + row + 1;
            if values[row] != values[row + 1] || current.partitions[row].end == next {
                end = next;
            }
            ends[row] = end;
        }
        Ok(ends)
    }

    fn find_each(
        &mut self,
        targets: impl Iterator<Item = i128>,
        current: &Current,
        tape: &mut Tape,
    ) -> Result<Vec<usize>> {
        let mut rows = Vec::with_capacity(current.partitions.len());
        for (target, partition) in targets.zip(&current.partitions) {
            rows.push(self.find(target, partition.clone(), tape)?);
        }
        Ok(rows)
    }

    /// The first row of `partition` whose value is at least `target`, or its end.
    pub fn find(&mut self, target: i128, partition: Range<usize>, tape: &mut Tape) -> Result<usize> {
        if self.asked.replace((partition.start, target)) == Some((partition.start, target)) {
            return Ok(self.found);
        }
        let Range { start: mut low, end: mut high } = partition;
        // Steps double while they go one way. Once one would overshoot, the rest is halved instead.
        let (mut row, mut step) = (self.found.clamp(low, high - 1), 1_usize);
        while low < high {
            if !(low..high).contains(&row) {
                row = low.midpoint(high);
            }
            if self.value(row, tape)? < target {
                (low, row) = (row + 1, row.saturating_add(step));
            } else {
                (high, row) = (row, row.wrapping_sub(step));
            }
            step = step.saturating_mul(2);
        }
        self.found = low;
        Ok(low)
    }
}
