//! Decides which rows of a chunk go into which block.

use std::ops::Range;

use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_batch::Batch;
use crossdock_keys::join_buckets;
use crossdock_plan::{BATCH_ROWS, Partitioning};
use crossdock_protocol::{ErrorKind, Result};

use super::clustering::{Clustering, MAX_SORTED_ROWS};
use super::hashing::Hashing;
use super::pages::Pages;
use super::ranges::Ranges;
use super::sample::Sampler;
use crate::block::{EFFICIENT_ROWS, Encoder, Partitioner};

/// A reader cannot make a batch smaller than a block.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// A larger chunk leaves more to encode and send after the last row, when nothing overlaps with it.
const USUAL_CHUNK_ROWS: usize = 1 << 20;
/// With fewer rows, a block's headers and the choice of its encodings cost about as much as the rows. So a chunk for
/// thousands of partitions is larger than usual, if memory allows.
const MIN_USEFUL_BLOCK_ROWS: usize = 512;
const USUAL_CHUNK_BYTES: usize = 64 << 20;
const CHUNK_BYTES_FOR_EACH_PARTITION: usize = 32 << 10;
const MAX_CHUNK_BYTES: usize = 256 << 20;

/// What a segment needs to know about one block.
pub struct Label {
    /// Zero unless the output is partitioned.
    pub partition: u32,
    pub rows: usize,
}

/// The blocks of one chunk.
#[derive(Default)]
pub struct Blocks {
    pub bytes: Vec<u8>,
    pub spans: Vec<Range<usize>>,
    pub labels: Vec<Label>,
}

pub struct Router {
    rule: Rule,
    extents: usize,
    pub chunk_limit_bytes: usize,
    rows: usize,
    pages: Pages,
    clustering: Clustering,
}

enum Rule {
    Whole,
    Hash(Hashing),
    Sampled(Sampler),
    Range(Ranges),
    Bucket { column: usize },
}

impl Router {
    /// `grant_bytes` is all the memory of the attempt. `seed` decides which rows a sample has.
    pub fn new(
        partitioning: &Partitioning,
        types: &[DataType],
        grant_bytes: usize,
        seed: u64,
    ) -> Result<Self> {
        let extents = partitioning.partitions().unwrap_or(1) as usize;
        if !matches!(u32::try_from(extents), Ok(1..)) {
            return Err(ErrorKind::Internal.with(format!("cannot write {extents} partitions")));
        }
        let rule = match partitioning {
            Partitioning::Whole => Rule::Whole,
            Partitioning::Hash { columns, .. } => Rule::Hash(Hashing::new(columns, extents as u32, types)),
            Partitioning::Sampled { keys, size } => Rule::Sampled(Sampler::new(keys, *size, types, seed)?),
            Partitioning::Range { keys, bounds } => Rule::Range(Ranges::new(keys, bounds, types)?),
            &Partitioning::Bucket { column, .. } => Rule::Bucket { column },
        };
        // Gathering and encoding a chunk can take about three times its size.
        let chunk_limit_bytes = (extents * CHUNK_BYTES_FOR_EACH_PARTITION)
            .clamp(USUAL_CHUNK_BYTES, MAX_CHUNK_BYTES)
            .min(grant_bytes / 10);
        // A value seldom takes more than a word of its record.
        let chunk_rows =
            (chunk_limit_bytes / (size_of::<u64>() * types.len().max(1))).min(chunk_rows_for(extents));
        Ok(Self {
            rule,
            extents,
            chunk_limit_bytes,
            rows: 0,
            pages: Pages::new(extents, chunk_rows),
            clustering: Clustering::default(),
        })
    }

    /// See [`Hashing::invertible_key`].
    pub fn invertible_key(&self) -> Option<(usize, Partitioner)> {
        match &self.rule {
            Rule::Hash(hashing) => hashing.invertible_key(),
            _ => None,
        }
    }

    /// The most that a segment can have.
    pub fn extents(&self) -> usize {
        self.extents
    }

    /// The rows in the chunk.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// A chunk ends at the batch that takes it to this many rows, unless memory ends it sooner.
    pub fn full_chunk_rows(&self) -> usize {
        match &self.rule {
            Rule::Hash(_) | Rule::Range(_) | Rule::Bucket { .. } => chunk_rows_for(self.extents),
            Rule::Whole | Rule::Sampled(_) => BATCH_ROWS / 2,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes() + self.clustering.memory_bytes(self.rows)
    }

    /// Adds rows to the chunk. There is at least one, and `batch` has no selection.
    pub fn route(&mut self, batch: &Batch, chunk: &mut Encoder) -> Result<()> {
        let mut partitions = vec![0; batch.rows()];
        let mut hashes = None;
        match &mut self.rule {
            Rule::Whole => {}
            Rule::Hash(hashing) => hashes = hashing.route(batch.stored_columns(), &mut partitions)?,
            Rule::Sampled(sampler) => sampler.add(&batch.flatten()?)?,
            Rule::Range(ranges) => partitions = ranges.route(&batch.flatten()?)?,
            Rule::Bucket { column } => {
                partitions = join_buckets(&batch.stored_columns()[*column].flatten()?, self.extents as u32)?
            }
        }
        self.rows += batch.rows();
        chunk.place(batch.stored_columns(), hashes, &self.pages.assign(&partitions))
    }

    /// Encodes and empties the chunk, whose rows take `decoded_bytes`. No block is empty.
    pub fn cut(&mut self, decoded_bytes: usize, chunk: &mut Encoder) -> Result<Blocks> {
        let rows = std::mem::take(&mut self.rows);
        let block_rows = (MAX_BLOCK_BYTES * rows / decoded_bytes.max(1)).clamp(1, BATCH_ROWS);
        let chains = self.pages.finish();
        chunk.prepare()?;
        let mut blocks = Blocks { bytes: Vec::with_capacity(chunk.staged_bytes()), ..Blocks::default() };
        if matches!(self.rule, Rule::Hash(_)) {
            self.clustering.decide(&chains, rows, chunk)?;
        }
        let mut slots = Vec::new();
        for partition in 0..self.extents {
            // These rows are read from memory once, and then sorted and encoded within the cache.
            for window in even_parts(chains.rows(partition), MAX_SORTED_ROWS) {
                chains.read(partition, window, &mut slots);
                let hot_rows = self.clustering.arrange(&mut slots, chunk);
                for slots in [&slots[..hot_rows], &slots[hot_rows..]] {
                    for block in even_parts(slots.len(), block_rows) {
                        blocks.labels.push(Label { partition: partition as u32, rows: block.len() });
                        blocks.spans.push(chunk.write_block(&slots[block], &mut blocks.bytes)?);
                    }
                }
            }
        }
        chunk.clear();
        Ok(blocks)
    }

    /// Empty unless the output is sampled.
    pub fn into_sample(self) -> Vec<Bytes> {
        match self.rule {
            Rule::Sampled(sampler) => sampler.finish(),
            _ => Vec::new(),
        }
    }
}

fn chunk_rows_for(partitions: usize) -> usize {
    USUAL_CHUNK_ROWS.clamp(partitions * MIN_USEFUL_BLOCK_ROWS, partitions * EFFICIENT_ROWS)
}

/// Cuts `0..rows` into as few parts of up to `most_rows` as possible, all of about the same size.
fn even_parts(rows: usize, most_rows: usize) -> impl Iterator<Item = Range<usize>> {
    let parts = rows.div_ceil(most_rows);
    (0..parts).map(move |part| part * rows / parts..(part + 1) * rows / parts)
}
