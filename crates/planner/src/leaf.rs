//! What a stage reads, and the slices of it that tasks are given.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use crossdock_plan::{FileSplit, Partitioning, Source, Subdivision};
use crossdock_protocol::{Manifest, Piece, Segment, StageId, WorkerId};

use crate::estimate::Estimate;

/// A task is told of each replica that holds some of its input, unless that would take more pieces than
/// this and more than a few for each segment. It then reads whole ranges from the producers.
const MAX_PIECES_BY_REPLICA: usize = 4096;
const FEW_REPLICAS: usize = 4;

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
        /// Indexes into [`StageOutput::units`]. `None` stands for all.
        units: Option<Arc<[usize]>>,
        /// Which part of them this is, by a second hash, and of how many.
        subdivision: Option<(u32, u32)>,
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
            Self::Output(output) => output.units.iter().map(|unit| output.work_in(unit.rows)).collect(),
        }
    }

    pub fn unit_count(&self) -> usize {
        match self {
            Self::Files { splits, .. } => splits.len(),
            Self::Series(series) => series.parts(),
            Self::Output(output) if output.is_estimated => u32::MAX as usize,
            Self::Output(output) => output.units.iter().filter(|unit| unit.rows > 0).count(),
        }
    }

    /// What a stage keeps of it. Manifests are large, and may be replaced, so tasks are given them afresh.
    pub fn without_manifests(&self) -> Self {
        match self {
            Self::Output(output) => {
                Self::Output(Arc::new(StageOutput { manifests: Vec::new(), ..StageOutput::clone(output) }))
            }
            other => other.clone(),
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
#[derive(Clone)]
pub(crate) struct StageOutput {
    pub stage: StageId,
    pub partitioning: Partitioning,
    /// Whether the manifests, in order, hold the rows in an order that the query asked for.
    pub ordered: bool,
    /// Set if each task kept only so many rows, the first in some order.
    pub top_rows: Option<u64>,
    /// Whether the stage has not really run, because this is for `EXPLAIN`.
    pub is_estimated: bool,
    pub manifests: Vec<Arc<Manifest>>,
    pub size: Estimate,
    pub decoded_bytes: u64,
    /// The work in each partition of a partitioned output.
    pub partition_bytes: Vec<u64>,
    /// The worker to which each partition was pushed. Empty if they were not.
    pub homes: Arc<[WorkerId]>,
    /// Together they are the whole output, in order.
    pub units: Vec<Unit>,
}

/// One task's output, or some segments of an unusually large one. However the task's output is cut
/// into segments when it is computed again, its units still cover it exactly once.
#[derive(Clone)]
pub(crate) struct Unit {
    pub task: usize,
    pub segments: Range<usize>,
    pub rows: u64,
    pub producer: Option<WorkerId>,
}

pub(crate) const EVERY_SEGMENT: Range<usize> = 0..usize::MAX;

impl Unit {
    pub fn segments_in<'a>(
        &self,
        manifests: &'a [Arc<Manifest>],
    ) -> impl Iterator<Item = &'a Segment> + use<'a> {
        let segments = manifests.get(self.task).map_or(&[][..], |manifest| &manifest.segments);
        segments.iter().take(self.segments.end).skip(self.segments.start)
    }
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
        let Some(count) = self.partitioning.partitions() else { return };
        let mut rows = vec![0_u64; count as usize];
        for segment in self.segments() {
            for (partition, total) in rows.iter_mut().enumerate() {
                *total += u64::from(segment.size_of(partition..partition + 1).rows);
            }
        }
        self.partition_bytes = rows.into_iter().map(|rows| self.work_in(rows)).collect();
    }

    /// Each sampled key, and the number of rows that it stands for.
    pub fn sampled_keys(&self) -> impl Iterator<Item = (&Bytes, u64)> {
        self.manifests.iter().flat_map(|manifest| {
            let rows = manifest.rows().div_ceil(manifest.sample.len().max(1) as u64);
            manifest.sample.iter().map(move |key| (key, rows))
        })
    }

    /// Whether a partition is far larger than the average.
    pub fn is_hot(&self, partition: usize) -> bool {
        self.partition_bytes[partition] / 2 > self.decoded_bytes / self.partition_bytes.len() as u64
    }

    /// How many rows each unit has in a partition.
    pub fn rows_by_unit(&self, partition: usize) -> Vec<u64> {
        let rows = |segment: &Segment| u64::from(segment.size_of(partition..partition + 1).rows);
        self.units.iter().map(|unit| unit.segments_in(&self.manifests).map(rows).sum()).collect()
    }

    /// Cuts the output into units, of which `tasks` readers could each have an even share.
    pub fn cut_into_units(&mut self, tasks: u64) {
        let fair_rows = self.size.rows as u64 / tasks.max(1);
        for (task, manifest) in self.manifests.iter().enumerate() {
            let producer = manifest.segments.first().and_then(|segment| segment.producer);
            let count = manifest.segments.len();
            if count <= 1 || manifest.rows() <= 2 * fair_rows {
                self.units.push(Unit { task, segments: EVERY_SEGMENT, rows: manifest.rows(), producer });
                continue;
            }
            self.units.extend(manifest.segments.iter().enumerate().map(|(index, segment)| {
                let end = if index + 1 == count { usize::MAX } else { index + 1 };
                Unit { task, segments: index..end, rows: segment.size().rows.into(), producer }
            }));
        }
    }

    /// Whether some task's output is more than one unit.
    pub fn splits_tasks(&self) -> bool {
        self.units.iter().any(|unit| unit.segments != EVERY_SEGMENT)
    }

    /// The segments of `manifests` that a slice has a part of. With no slice, all.
    pub fn segments_of<'a>(&self, slice: Option<&Slice>, manifests: &'a [Arc<Manifest>]) -> Vec<&'a Segment> {
        let of_unit = |unit: usize| self.units[unit].segments_in(manifests);
        match slice {
            Some(Slice::Units(units)) => units.clone().flat_map(of_unit).collect(),
            Some(Slice::Partitions { units: Some(units), .. }) => {
                units.iter().copied().flat_map(of_unit).collect()
            }
            _ => manifests.iter().flat_map(|manifest| &manifest.segments).collect(),
        }
    }

    /// A slice of the output, as `manifests` now have it. With no slice, everything.
    pub fn source(&self, slice: Option<&Slice>, manifests: &[Arc<Manifest>]) -> Source {
        let extents = |segment: &Segment| match slice {
            Some(Slice::Partitions { partitions, .. }) => partitions.clone(),
            _ => 0..segment.ends.len(),
        };
        let segments = self.segments_of(slice, manifests);
        let replicas: usize =
            segments.iter().map(|segment| segment.replicas_of(extents(segment)).len()).sum();
        let pieces = if replicas <= MAX_PIECES_BY_REPLICA.max(FEW_REPLICAS * segments.len()) {
            let of_segment =
                |segment: &Segment| pieces_from_wider_copy(segment, extents(segment), manifests.len());
            segments.into_iter().flat_map(of_segment).collect()
        } else {
            segments.into_iter().filter_map(|segment| segment.piece(extents(segment))).collect()
        };
        let subdivision = match (slice, &self.partitioning) {
            (
                Some(&Slice::Partitions { subdivision: Some((number, count)), .. }),
                Partitioning::Hash { columns, .. },
            ) => Some(Subdivision { columns: columns.clone(), number, count }),
            _ => None,
        };
        Source::Pieces { pieces, subdivision }
    }
}

/// Readers should spread their load. One partition has one home but many producers, so they usually ask
/// the producer first. If they read many partitions that few tasks have written, they ask the homes.
fn pieces_from_wider_copy(segment: &Segment, extents: Range<usize>, producers: usize) -> Vec<Piece> {
    let mut pieces = segment.pieces_by_replica(extents);
    if pieces.len() > producers {
        pieces.iter_mut().for_each(|piece| piece.holders.reverse());
    }
    pieces
}
