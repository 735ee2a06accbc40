//! What a stage reads, and the slices of it that tasks are given.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use crossdock_plan::{FileSplit, KeyRange, Partitioning, Source};
use crossdock_protocol::{Manifest, Segment, StageId};

use crate::estimate::Estimate;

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
        segments: Range<usize>,
    },
    Keys {
        start: Bytes,
        end: Option<Bytes>,
    },
}

impl Leaf {
    /// The work in each of the smallest parts that this leaf can be dealt out in, in order.
    pub fn units(&self) -> Vec<u64> {
        match self {
            Self::Files { splits, row_bytes, .. } => {
                splits.iter().map(|split| work_in(split, *row_bytes)).collect()
            }
            Self::Series(series) => {
                (0..series.parts()).map(|part| series.slice(part..part + 1).bytes()).collect()
            }
            Self::Output(output) => {
                output.segments().map(|segment| output.work_in(segment.size().rows)).collect()
            }
        }
    }

    pub fn unit_count(&self) -> usize {
        match self {
            Self::Files { splits, .. } => splits.len(),
            Self::Series(series) => series.parts(),
            // An output that is only estimated, for `EXPLAIN`, has no segments to count.
            Self::Output(output) if output.manifests.is_empty() => u32::MAX as usize,
            Self::Output(output) => output.segments().count(),
        }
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

    fn bytes(&self) -> u64 {
        self.count.saturating_mul(8)
    }
}

/// What a finished stage's winners wrote.
pub(crate) struct StageOutput {
    pub stage: StageId,
    pub partitioning: Partitioning,
    /// Whether the manifests, in order, hold the rows in an order that the query asked for.
    pub ordered: bool,
    pub manifests: Vec<Arc<Manifest>>,
    pub size: Estimate,
    pub decoded_bytes: u64,
    /// The work in each partition of a hash-partitioned output.
    pub partition_bytes: Vec<u64>,
}

impl StageOutput {
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.manifests.iter().flat_map(|manifest| &manifest.segments)
    }

    /// The work in that many rows. Encoded bytes would mislead: a hot key's rows pack very well.
    pub fn work_in(&self, rows: impl Into<u64>) -> u64 {
        (rows.into() as f64 * self.decoded_bytes as f64 / self.size.rows.max(1.0)) as u64
    }

    pub fn measure_partitions(&mut self) {
        let Partitioning::Hash { count, .. } = self.partitioning else { return };
        let mut rows = vec![0_u64; count as usize];
        for segment in self.segments() {
            for (partition, total) in rows.iter_mut().enumerate() {
                *total += u64::from(segment.size_of(partition..partition + 1).rows);
            }
        }
        self.partition_bytes = rows.into_iter().map(|rows| self.work_in(rows)).collect();
    }

    /// With no slice, everything.
    pub fn source(&self, slice: Option<&Slice>) -> Source {
        let segments = match slice {
            Some(Slice::Units(segments) | Slice::Partitions { segments, .. }) => segments.clone(),
            _ => 0..usize::MAX,
        };
        let extents = |segment: &Segment| match slice {
            Some(Slice::Partitions { partitions, .. }) => partitions.clone(),
            Some(Slice::Keys { start, end }) => extents_overlapping(segment, start, end.as_ref()),
            _ => 0..segment.ends.len(),
        };
        let chosen = self.segments().take(segments.end).skip(segments.start);
        let pieces = chosen.filter_map(|segment| segment.piece(extents(segment))).collect();
        let range = match (slice, &self.partitioning) {
            (Some(Slice::Keys { start, end }), Partitioning::Sorted { keys, .. }) => {
                Some(KeyRange { keys: keys.clone(), start: start.clone(), end: end.clone() })
            }
            _ => None,
        };
        Source::Pieces { pieces, range }
    }
}

/// Extent `n` holds keys from fence `n` to fence `n + 1`, both included.
fn extents_overlapping(segment: &Segment, start: &Bytes, end: Option<&Bytes>) -> Range<usize> {
    let extents = segment.ends.len();
    let first = segment.fences[1..].partition_point(|highest| highest < start);
    let past = end.map_or(extents, |end| segment.fences[..extents].partition_point(|lowest| lowest < end));
    first..past.max(first)
}
