//! Inputs whose rows lie in the buckets of Iceberg's `bucket` transform: files, and exchanges that were made to meet them.

use std::sync::Arc;

use crossdock_plan::{FileBucket, FileSplit, SourceId};

use crate::leaf::Leaf;
use crate::output::StageOutput;

/// One side of a join. It has several leaves if it is a union, or if some of its table's files had to be moved.
#[derive(Clone)]
pub(crate) struct BucketedInput {
    pub leaves: Vec<(SourceId, BucketedLeaf)>,
    /// Whether one bucket may be dealt out to several tasks, each with all of the other inputs'.
    pub splittable: bool,
}

#[derive(Clone)]
pub(crate) enum BucketedLeaf {
    Files(Arc<SplitsByBucket>),
    /// It has a partition for each bucket.
    Output(Arc<StageOutput>),
}

/// A scan's splits in the order of their buckets, which is the order that its stage gives them.
pub(crate) struct SplitsByBucket {
    /// Indexes into the scan's leaf.
    pub order: Vec<usize>,
    /// The work in each split of `order`.
    pub weights: Vec<u64>,
    /// Where each bucket starts in `order`, and where the last one ends.
    pub starts: Vec<usize>,
    /// The work in the splits that are in none of the buckets. They must be moved before the stage can run.
    pub stray_bytes: u64,
}

/// The bucket of a split among `count`, by the column `field_id`. A file of 32 buckets is also in one of 16, or of 8.
pub(crate) fn bucket_of(split: &FileSplit, field_id: i32, count: u32) -> Option<FileBucket> {
    let bucket = split.buckets.iter().find(|it| it.field_id == field_id && it.count.is_multiple_of(count))?;
    Some(FileBucket { count, number: bucket.number % count, ..*bucket })
}

impl SplitsByBucket {
    pub fn new(leaf: &Leaf, field_id: i32, count: u32) -> Self {
        let weights = leaf.units();
        let (mut placed, mut stray_bytes) = (Vec::new(), 0_u64);
        for (index, split) in leaf.splits().iter().enumerate() {
            match bucket_of(split, field_id, count) {
                Some(bucket) => placed.push((bucket.number, index)),
                None => stray_bytes = stray_bytes.saturating_add(weights[index]),
            }
        }
        placed.sort_unstable();
        Self {
            starts: (0..=count).map(|bucket| placed.partition_point(|&(own, _)| own < bucket)).collect(),
            weights: placed.iter().map(|&(_, index)| weights[index]).collect(),
            order: placed.into_iter().map(|(_, index)| index).collect(),
            stray_bytes,
        }
    }

    pub fn weights_in(&self, bucket: usize) -> &[u64] {
        &self.weights[self.starts[bucket]..self.starts[bucket + 1]]
    }
}

impl BucketedInput {
    pub fn count(&self) -> u32 {
        match &self.leaves[0].1 {
            BucketedLeaf::Files(splits) => splits.starts.len() as u32 - 1,
            BucketedLeaf::Output(output) => output.partition_bytes.len() as u32,
        }
    }

    pub fn bytes_in(&self, bucket: usize) -> u64 {
        let bytes = |(_, leaf): &(_, BucketedLeaf)| match leaf {
            BucketedLeaf::Files(splits) => {
                splits.weights_in(bucket).iter().copied().fold(0, u64::saturating_add)
            }
            BucketedLeaf::Output(output) => output.partition_bytes[bucket],
        };
        self.leaves.iter().map(bytes).fold(0, u64::saturating_add)
    }

    pub fn scans(&self) -> impl Iterator<Item = (SourceId, &SplitsByBucket)> {
        self.leaves.iter().filter_map(|(source, leaf)| match leaf {
            BucketedLeaf::Files(splits) => Some((*source, &**splits)),
            BucketedLeaf::Output(_) => None,
        })
    }

    pub fn stray_bytes(&self) -> u64 {
        self.scans().map(|(_, splits)| splits.stray_bytes).fold(0, u64::saturating_add)
    }
}
