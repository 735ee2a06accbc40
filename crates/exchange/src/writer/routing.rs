//! Decides which rows of a chunk go into which block.

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use crossdock_keys::{hash_columns, prefetch};
use crossdock_plan::{BATCH_ROWS, Partitioning};
use crossdock_protocol::{ErrorKind, Result};

use super::clustering::cluster;
use super::ranges::Ranges;
use super::sample::Sampler;
use crate::block::{EFFICIENT_ROWS, Encoder, Partitioner};

/// No operator uses this seed, so the rows of one partition still spread over a hash table.
const SEED: u64 = 0x6578_6368_616e_6765;
/// A reader cannot make a batch smaller than a block.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Rows are picked from a chunk at random, which gets slow once a column is far larger than the cache.
const MAX_CHUNK_ROWS: usize = 1 << 20;
const ROWS_IN_A_CACHE_LINE: usize = 16;

/// What a segment needs to know about one block.
pub struct Label {
    /// Zero unless the output is partitioned.
    pub partition: u16,
    pub rows: usize,
}

pub struct Router {
    rule: Rule,
    extents: usize,
    rows: usize,
    /// The chunk's row numbers, block after block.
    order: Vec<u32>,
}

enum Rule {
    Whole,
    Hash(Hashed),
    Sampled(Sampler),
    /// The partition of each row of the chunk comes with it.
    Range(Ranges, Vec<u16>),
}

struct Hashed {
    columns: Vec<usize>,
    count: usize,
    /// Takes the place of hashing if the key is one integer.
    partitioner: Option<Partitioner>,
    hashes: Vec<u64>,
    /// One for each row of the chunk: its key's quotient, or else some bits of its hash.
    ranks: Vec<u64>,
    /// One for each row of the chunk.
    partitions: Vec<u16>,
}

impl Router {
    /// `seed` decides which rows a sample has.
    pub fn new(partitioning: &Partitioning, types: &[DataType], seed: u64) -> Result<Self> {
        let extents = partitioning.partitions().unwrap_or(1) as usize;
        if !matches!(u16::try_from(extents), Ok(1..)) {
            return Err(ErrorKind::Internal.with(format!("cannot write {extents} partitions")));
        }
        let rule = match partitioning {
            Partitioning::Whole => Rule::Whole,
            Partitioning::Hash { columns, count } => Rule::Hash(Hashed {
                columns: columns.clone(),
                count: extents,
                partitioner: Partitioner::new(*count as u16)
                    .filter(|_| matches!(columns[..], [key] if types[key].is_signed_integer())),
                hashes: Vec::new(),
                ranks: Vec::new(),
                partitions: Vec::new(),
            }),
            Partitioning::Sampled { keys, size } => Rule::Sampled(Sampler::new(keys, *size, types, seed)?),
            Partitioning::Range { keys, bounds } => {
                Rule::Range(Ranges::new(keys, bounds, types)?, Vec::new())
            }
        };
        Ok(Self { rule, extents, rows: 0, order: Vec::new() })
    }

    /// The key column and its partitioner, if the partition of a block tells something about its keys.
    pub fn invertible_key(&self) -> Option<(usize, Partitioner)> {
        match &self.rule {
            Rule::Hash(hashed) => hashed.partitioner.map(|partitioner| (hashed.columns[0], partitioner)),
            _ => None,
        }
    }

    /// The most that a segment can have.
    pub fn extents(&self) -> usize {
        self.extents
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn has_full_chunk(&self) -> bool {
        match &self.rule {
            Rule::Hash(_) | Rule::Range(..) => {
                self.rows >= (self.extents * EFFICIENT_ROWS).min(MAX_CHUNK_ROWS)
            }
            Rule::Whole | Rule::Sampled(_) => self.rows >= BATCH_ROWS / 2,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.max(self.order.capacity()) * (size_of::<u32>() + size_of::<u16>() + size_of::<u64>())
    }

    /// Takes note of rows that are about to join the chunk. There is at least one.
    pub fn route(&mut self, batch: &RecordBatch) -> Result<()> {
        match &mut self.rule {
            Rule::Whole => {}
            Rule::Hash(hashed) => hashed.route(batch)?,
            Rule::Sampled(sampler) => sampler.add(batch)?,
            Rule::Range(ranges, partitions) => ranges.route(batch, partitions)?,
        }
        self.rows += batch.num_rows();
        Ok(())
    }

    /// Ends the chunk, whose rows take `decoded_bytes`, and returns each block's rows and its label. No block is empty.
    pub fn cut(&mut self, decoded_bytes: usize, chunk: &mut Encoder) -> Result<(Vec<&[u32]>, Vec<Label>)> {
        let rows = std::mem::take(&mut self.rows);
        // Partitioning overwrites every number, and the other rules leave them in order.
        self.order.truncate(rows);
        self.order.extend(self.order.len() as u32..rows as u32);
        let sizes = match &mut self.rule {
            Rule::Whole | Rule::Sampled(_) => vec![rows],
            Rule::Hash(hashed) => {
                let sizes = sort_by_partition(&mut hashed.partitions, self.extents, &mut self.order);
                cluster(&mut self.order, &sizes, &hashed.ranks, chunk)?;
                hashed.ranks.clear();
                sizes
            }
            Rule::Range(_, partitions) => sort_by_partition(partitions, self.extents, &mut self.order),
        };
        let most_rows = (MAX_BLOCK_BYTES * rows / decoded_bytes.max(1)).clamp(1, BATCH_ROWS);
        let (mut blocks, mut labels, mut rest) = (Vec::new(), Vec::new(), self.order.as_slice());
        for (partition, size) in sizes.into_iter().enumerate() {
            for block in rest[..size].chunks(most_rows) {
                blocks.push(block);
                labels.push(Label { partition: partition as u16, rows: block.len() });
            }
            rest = &rest[size..];
        }
        Ok((blocks, labels))
    }

    /// Empty unless the output is sampled.
    pub fn into_sample(self) -> Vec<Bytes> {
        match self.rule {
            Rule::Sampled(sampler) => sampler.finish(),
            _ => Vec::new(),
        }
    }
}

impl Hashed {
    fn route(&mut self, batch: &RecordBatch) -> Result<()> {
        if self.count == 1 || self.columns.is_empty() {
            self.partitions.resize(self.partitions.len() + batch.num_rows(), 0);
            self.ranks.resize(self.partitions.len(), 0);
            return Ok(());
        }
        if let Some(partitioner) = self.partitioner {
            return self.route_integers(batch, partitioner);
        }
        let keys: Vec<_> = self.columns.iter().map(|&column| batch.column(column).clone()).collect();
        hash_columns(&keys, SEED, &mut self.hashes)?;
        let count = self.count as u32;
        let partition_of = |hash: &u64| (((hash >> 32) * u64::from(count)) >> 32) as u16;
        self.partitions.extend(self.hashes.iter().map(partition_of));
        self.ranks.extend(self.hashes.iter().map(|&hash| u64::from(hash as u32)));
        Ok(())
    }

    fn route_integers(&mut self, batch: &RecordBatch, partitioner: Partitioner) -> Result<()> {
        let keys = cast(batch.column(self.columns[0]), &DataType::Int64)?;
        let start = self.partitions.len();
        self.partitions.resize(start + keys.len(), 0);
        self.ranks.resize(start + keys.len(), 0);
        let (partitions, ranks) = (&mut self.partitions[start..], &mut self.ranks[start..]);
        for ((partition, rank), &key) in
            partitions.iter_mut().zip(&mut *ranks).zip(keys.as_primitive::<Int64Type>().values())
        {
            (*partition, *rank) = partitioner.split(key);
        }
        if let Some(nulls) = keys.nulls() {
            // Nulls go with an arbitrary key.
            let place = partitioner.split(-1);
            (!nulls.inner()).set_indices().for_each(|row| (partitions[row], ranks[row]) = place);
        }
        Ok(())
    }
}

/// A stable counting sort of the row numbers by partition. Returns each partition's size.
fn sort_by_partition(partitions: &mut Vec<u16>, count: usize, order: &mut [u32]) -> Vec<usize> {
    let mut sizes = vec![0; count];
    partitions.iter().for_each(|&partition| sizes[usize::from(partition)] += 1);
    let start = |total: &mut usize, size: &usize| Some(std::mem::replace(total, *total + size));
    let mut next: Vec<usize> = sizes.iter().scan(0, start).collect();
    for (row, &partition) in partitions.iter().enumerate() {
        let next = &mut next[usize::from(partition)];
        // The processor cannot follow hundreds of lists by it
        prefetch(order, *next + ROWS_IN_A_CACHE_LINE);
        order[*next] = row as u32;
        *next += 1;
    }
    partitions.clear();
    sizes
}
