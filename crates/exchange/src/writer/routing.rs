//! Decides which rows of a chunk go into which block.

use std::ops::Range;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_batch::Batch;
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, Partitioning, SortKey};
use crossdock_protocol::{ErrorKind, Result};

use super::clustering::{Clustering, MAX_SORTED_ROWS};
use super::hashing::Hashing;
use super::pages::Pages;
use crate::block::{EFFICIENT_ROWS, Encoder, Partitioner};

/// A fence is a sort key cut to this length. As range bounds are fences too, a key is on the same
/// side of any bound as its own fence is.
pub const FENCE_BYTES: usize = 64;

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
const MIN_SORTED_BLOCK_ROWS: usize = 32;

/// What a segment needs to know about one block.
pub struct Label {
    /// Zero unless the output is hashed.
    pub partition: u32,
    pub rows: usize,
    /// Sorted output only, and only where an extent may begin: the first row's fence.
    pub first: Option<Bytes>,
    /// Sorted output only, and at least on a chunk's last block: the last row's fence.
    pub last: Option<Bytes>,
}

/// The blocks of one chunk.
#[derive(Default)]
pub struct Blocks {
    pub bytes: Vec<u8>,
    pub spans: Vec<Range<usize>>,
    pub labels: Vec<Label>,
}

pub struct Router {
    pub rule: Rule,
    extents: usize,
    pub chunk_limit_bytes: usize,
    rows: usize,
    pages: Pages,
    clustering: Clustering,
}

pub enum Rule {
    Whole,
    Hash(Hashing),
    Sorted(Sorted),
}

pub struct Sorted {
    columns: Vec<usize>,
    encoder: KeyEncoder,
    pub count: usize,
    rows_seen: usize,
    /// The rows of the chunk at which a block begins, with their fences.
    starts: Vec<(usize, Bytes)>,
    last: Option<Bytes>,
}

impl Router {
    /// `grant_bytes` is all the memory of the attempt.
    pub fn new(partitioning: &Partitioning, types: &[DataType], grant_bytes: usize) -> Result<Self> {
        let extents = match partitioning {
            Partitioning::Whole => 1,
            Partitioning::Hash { count, .. } | Partitioning::Sorted { count, .. } => *count as usize,
        };
        if !matches!(u32::try_from(extents), Ok(1..)) {
            return Err(ErrorKind::Internal.with(format!("cannot write {extents} partitions")));
        }
        let rule = match partitioning {
            Partitioning::Whole => Rule::Whole,
            Partitioning::Hash { columns, .. } => Rule::Hash(Hashing::new(columns, extents as u32, types)),
            Partitioning::Sorted { keys, .. } => Rule::Sorted(Sorted::new(keys, extents, types)?),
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
            Rule::Hash(_) => chunk_rows_for(self.extents),
            Rule::Whole | Rule::Sorted(_) => BATCH_ROWS / 2,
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
            Rule::Sorted(sorted) => sorted.route(&batch.flatten()?, self.rows)?,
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
        match &mut self.rule {
            Rule::Whole => {}
            Rule::Hash(_) => self.clustering.decide(&chains, rows, chunk)?,
            Rule::Sorted(sorted) => return sorted.cut(rows, block_rows, chunk),
        }
        let mut slots = Vec::new();
        for partition in 0..self.extents {
            // These rows are read from memory once, and then sorted and encoded within the cache.
            for window in even_parts(chains.rows(partition), MAX_SORTED_ROWS) {
                chains.read(partition, window, &mut slots);
                self.clustering.arrange(&mut slots, chunk);
                for block in even_parts(slots.len(), block_rows) {
                    blocks.labels.push(Label {
                        partition: partition as u32,
                        rows: block.len(),
                        first: None,
                        last: None,
                    });
                    blocks.spans.push(chunk.write_block(&slots[block], &mut blocks.bytes)?);
                }
            }
        }
        chunk.clear();
        Ok(blocks)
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

impl Sorted {
    fn new(keys: &[SortKey], count: usize, types: &[DataType]) -> Result<Self> {
        let columns: Vec<usize> = keys.iter().map(|key| key.column).collect();
        let key_types: Vec<_> = columns.iter().map(|&column| types[column].clone()).collect();
        let keys: Vec<_> = keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key }).collect();
        let encoder = KeyEncoder::sorting(&keys, &key_types)?;
        Ok(Self { columns, encoder, count, rows_seen: 0, starts: Vec::new(), last: None })
    }

    fn cut(&mut self, rows: usize, block_rows: usize, chunk: &mut Encoder) -> Result<Blocks> {
        let starts = std::mem::take(&mut self.starts);
        let ends = starts.iter().skip(1).map(|(start, _)| *start).chain([rows]);
        let mut blocks = Blocks::default();
        for ((start, fence), end) in starts.iter().zip(ends) {
            let mut first = Some(fence.clone());
            for slots in Vec::from_iter(*start as u32..end as u32).chunks(block_rows) {
                blocks.labels.push(Label {
                    partition: 0,
                    rows: slots.len(),
                    first: first.take(),
                    last: None,
                });
                blocks.spans.push(chunk.write_block(slots, &mut blocks.bytes)?);
            }
        }
        if let Some(label) = blocks.labels.last_mut() {
            label.last = self.last.take();
        }
        chunk.clear();
        Ok(blocks)
    }

    /// The total is not known yet, so blocks grow with the rows seen: there are always several for
    /// each extent, and only their first rows need a key.
    fn route(&mut self, batch: &RecordBatch, first_row: usize) -> Result<()> {
        self.rows_seen += batch.num_rows();
        let step = (self.rows_seen / (4 * self.count)).clamp(MIN_SORTED_BLOCK_ROWS, BATCH_ROWS / 8);
        let starts = (0..batch.num_rows()).step_by(step);
        let rows =
            UInt32Array::from_iter_values(starts.clone().chain([batch.num_rows() - 1]).map(|row| row as u32));
        let keys = self.columns.iter().map(|&column| take(batch.column(column), &rows, None));
        let keys = self.encoder.encode(&keys.collect::<Result<Vec<_>, _>>()?)?;
        let mut fences =
            keys.iter().map(|key| Bytes::copy_from_slice(&key.data()[..key.data().len().min(FENCE_BYTES)]));
        self.last = fences.next_back();
        self.starts.extend(starts.map(|start| first_row + start).zip(fences));
        Ok(())
    }
}
