//! What a stage reads, and the slices of it that tasks are given.

use std::{ops::Range, sync::Arc};

use arrow::datatypes::DataType;
use crossdock_plan::{FileSplit, Relation};

use crate::estimate::row_bytes;
use crate::output::StageOutput;

#[derive(Clone)]
pub(crate) enum Leaf {
    Files { splits: Arc<[FileSplit]>, rows: u64, row_bytes: u64 },
    Series(Series),
    Output(Arc<StageOutput>),
}

/// The part of a leaf that one task reads.
#[derive(Clone, Debug)]
pub(crate) enum Slice {
    /// A run of [`Leaf::units`].
    Units(Range<usize>),
    Partitions {
        partitions: Range<usize>,
        /// `None` stands for what all producers wrote.
        share: Option<Share>,
        /// Which part of them this is, by a second hash, and of how many.
        subdivision: Option<(u32, u32)>,
    },
}

/// What some producers wrote to one partition.
#[derive(Clone, Debug)]
pub(crate) struct Share {
    /// Indexes into [`StageOutput::units`].
    pub units: Arc<[usize]>,
    pub rows: u64,
}

impl Leaf {
    /// The leaf of a scan whose columns have these `types`.
    pub fn files(splits: Vec<FileSplit>, types: &[DataType]) -> Self {
        Self::Files { splits: Arc::default(), rows: 0, row_bytes: row_bytes(types) }.with_splits(splits)
    }

    /// The same scan of text, all of which is parsed however few of its columns are wanted.
    pub fn parsed_whole(self) -> Self {
        let Self::Files { splits, rows, row_bytes } = self else { return self };
        let text_bytes =
            splits.iter().map(|split| split.range.end - split.range.start).fold(0, u64::saturating_add);
        Self::Files { splits, rows, row_bytes: row_bytes + text_bytes / rows.max(1) }
    }

    /// Empty unless it is a scan's.
    pub fn splits(&self) -> &[FileSplit] {
        if let Self::Files { splits, .. } = self { splits } else { &[] }
    }

    /// The same scan of other splits.
    pub fn with_splits(&self, splits: Vec<FileSplit>) -> Self {
        let &Self::Files { row_bytes, .. } = self else { return self.clone() };
        Self::Files { rows: splits.iter().map(|split| split.rows).sum(), splits: splits.into(), row_bytes }
    }

    /// The work in each of the smallest parts that this leaf can be dealt out in, in order.
    pub fn units(&self) -> Vec<u64> {
        match self {
            Self::Files { splits, row_bytes, .. } => {
                splits.iter().map(|split| work_in(split, *row_bytes)).collect()
            }
            Self::Series(series) => {
                (0..series.parts()).map(|part| series.slice(part..part + 1).bytes()).collect()
            }
            Self::Output(output) => output.units.iter().map(|unit| output.work_in(unit.rows)).collect(),
        }
    }

    pub fn unit_count(&self) -> usize {
        match self {
            Self::Files { splits, .. } => splits.len(),
            Self::Series(series) => series.parts(),
            Self::Output(output) => output.units.iter().filter(|unit| unit.rows > 0).count(),
        }
    }

    /// Returns at least `count` evenly spaced splits, if there are that many.
    pub fn thinned(&self, count: usize) -> Self {
        let splits = self.splits();
        self.with_splits(splits.iter().step_by((splits.len() / count).max(1)).cloned().collect())
    }

    pub fn work_bytes(&self) -> u64 {
        match self {
            Self::Output(output) => output.decoded_bytes,
            Self::Files { splits, row_bytes, .. } => {
                splits.iter().map(|split| work_in(split, *row_bytes)).fold(0, u64::saturating_add)
            }
            Self::Series(series) => series.bytes(),
        }
    }
}

/// A split's request costs as much as decoding this, so thousands of tiny files are shared among tasks.
const MIN_SPLIT_WORK_BYTES: u64 = 128 << 10;

fn work_in(split: &FileSplit, row_bytes: u64) -> u64 {
    split.rows.saturating_mul(row_bytes).max(MIN_SPLIT_WORK_BYTES)
}

#[derive(Clone, Copy)]
pub(crate) struct Series {
    pub start: i64,
    pub step: i64,
    pub count: u64,
}

impl Series {
    pub fn parts(&self) -> usize {
        self.count.min(1024) as usize
    }

    pub fn slice(&self, parts: Range<usize>) -> Self {
        let before = |part: usize| i128::from(self.count) * part as i128 / self.parts().max(1) as i128;
        let start = i128::from(self.start) + i128::from(self.step) * before(parts.start);
        Self { start: start as i64, step: self.step, count: (before(parts.end) - before(parts.start)) as u64 }
    }

    pub fn to_relation(self) -> Relation {
        Relation::Series { start: self.start, step: self.step, count: self.count }
    }

    fn bytes(&self) -> u64 {
        self.count.saturating_mul(8)
    }
}
