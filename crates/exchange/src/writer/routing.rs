//! Decides which rows of a chunk go into which block.

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use crossdock_keys::{KeyEncoder, hash_columns, prefetch};
use crossdock_plan::{BATCH_ROWS, Partitioning, SortKey};
use crossdock_protocol::{ErrorKind, Result};

use super::clustering::cluster;
use crate::block::{EFFICIENT_ROWS, Encoder, Partitioner};

/// A fence is a sort key cut to this length. As range bounds are fences too, a key is on the same
/// side of any bound as its own fence is.
pub const FENCE_BYTES: usize = 64;

/// No operator uses this seed, so the rows of one partition still spread over a hash table.
const SEED: u64 = 0x6578_6368_616e_6765;
/// A reader cannot make a batch smaller than a block.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Rows are picked from a chunk at random, which gets slow once a column is far larger than the cache.
const MAX_CHUNK_ROWS: usize = 1 << 20;
const MIN_SORTED_BLOCK_ROWS: usize = 32;
const ROWS_IN_A_CACHE_LINE: usize = 16;

/// What a segment needs to know about one block.
pub struct Label {
    /// Zero unless the output is hashed.
    pub partition: u16,
    pub rows: usize,
    /// Sorted output only, and only where an extent may begin: the first row's fence.
    pub first: Option<Bytes>,
    /// Sorted output only, and at least on a chunk's last block: the last row's fence.
    pub last: Option<Bytes>,
}

pub struct Router {
    pub rule: Rule,
    rows: usize,
    /// The chunk's row numbers, block after block.
    order: Vec<u32>,
}

pub enum Rule {
    Whole,
    Hash(Hashed),
    Sorted(Sorted),
}

pub struct Hashed {
    columns: Vec<usize>,
    pub count: usize,
    /// Takes the place of hashing if the key is one integer.
    partitioner: Option<Partitioner>,
    hashes: Vec<u64>,
    /// One for each row of the chunk: its key's quotient, or else some bits of its hash.
    ranks: Vec<u64>,
    /// One for each row of the chunk.
    partitions: Vec<u16>,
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
    pub fn new(partitioning: &Partitioning, types: &[DataType]) -> Result<Self> {
        let checked = |count: u32| match u16::try_from(count) {
            Ok(1..) => Ok(count as usize),
            _ => Err(ErrorKind::Internal.with(format!("cannot write {count} partitions"))),
        };
        let rule = match partitioning {
            Partitioning::Whole => Rule::Whole,
            Partitioning::Hash { columns, count } => Rule::Hash(Hashed {
                columns: columns.clone(),
                count: checked(*count)?,
                partitioner: Partitioner::new(*count as u16)
                    .filter(|_| matches!(columns[..], [key] if types[key].is_signed_integer())),
                hashes: Vec::new(),
                ranks: Vec::new(),
                partitions: Vec::new(),
            }),
            Partitioning::Sorted { keys, count } => Rule::Sorted(Sorted::new(keys, checked(*count)?, types)?),
        };
        Ok(Self { rule, rows: 0, order: Vec::new() })
    }

    /// The key column and its partitioner, if the partition of a block tells something about its keys.
    pub fn invertible_key(&self) -> Option<(usize, Partitioner)> {
        match &self.rule {
            Rule::Hash(hashed) => hashed.partitioner.map(|partitioner| (hashed.columns[0], partitioner)),
            Rule::Whole | Rule::Sorted(_) => None,
        }
    }

    /// The most that a segment can have.
    pub fn extents(&self) -> usize {
        match self.rule {
            Rule::Whole => 1,
            Rule::Hash(Hashed { count, .. }) | Rule::Sorted(Sorted { count, .. }) => count,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn has_full_chunk(&self) -> bool {
        match &self.rule {
            Rule::Hash(hashed) => self.rows >= (hashed.count * EFFICIENT_ROWS).min(MAX_CHUNK_ROWS),
            Rule::Whole | Rule::Sorted(_) => self.rows >= BATCH_ROWS / 2,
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
            Rule::Sorted(sorted) => sorted.route(batch, self.rows)?,
        }
        self.rows += batch.num_rows();
        Ok(())
    }

    /// Ends the chunk, whose rows take `decoded_bytes`, and returns each block's rows and its label. No block is empty.
    pub fn cut(&mut self, decoded_bytes: usize, chunk: &mut Encoder) -> Result<(Vec<&[u32]>, Vec<Label>)> {
        let rows = std::mem::take(&mut self.rows);
        let run = |partition, rows, first| Label { partition, rows, first, last: None };
        // Hashing overwrites every number, and the other rules leave them in order.
        self.order.truncate(rows);
        self.order.extend(self.order.len() as u32..rows as u32);
        let runs: Vec<Label> = match &mut self.rule {
            Rule::Whole => vec![run(0, rows, None)],
            Rule::Hash(hashed) => {
                let sizes = hashed.sort(&mut self.order);
                cluster(&mut self.order, &sizes, &hashed.ranks, chunk)?;
                hashed.ranks.clear();
                sizes.into_iter().zip(0..).map(|(rows, number)| run(number, rows, None)).collect()
            }
            Rule::Sorted(sorted) => {
                let starts = std::mem::take(&mut sorted.starts);
                let ends = starts.iter().skip(1).map(|(start, _)| *start).chain([rows]);
                starts
                    .iter()
                    .zip(ends)
                    .map(|((start, fence), end)| run(0, end - start, Some(fence.clone())))
                    .collect()
            }
        };
        let most_rows = (MAX_BLOCK_BYTES * rows / decoded_bytes.max(1)).clamp(1, BATCH_ROWS);
        let (mut blocks, mut labels, mut rest) = (Vec::new(), Vec::new(), self.order.as_slice());
        for mut label in runs {
            for block in rest[..label.rows].chunks(most_rows) {
                blocks.push(block);
                labels.push(run(label.partition, block.len(), label.first.take()));
            }
            rest = &rest[label.rows..];
        }
        if let (Rule::Sorted(sorted), Some(label)) = (&mut self.rule, labels.last_mut()) {
            label.last = sorted.last.take();
        }
        Ok((blocks, labels))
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

    /// A stable counting sort of the row numbers by partition. Returns each partition's size.
    fn sort(&mut self, order: &mut [u32]) -> Vec<usize> {
        let mut sizes = vec![0; self.count];
        self.partitions.iter().for_each(|&partition| sizes[usize::from(partition)] += 1);
        let start = |total: &mut usize, size: &usize| Some(std::mem::replace(total, *total + size));
        let mut next: Vec<usize> = sizes.iter().scan(0, start).collect();
        for (row, &partition) in self.partitions.iter().enumerate() {
            let next = &mut next[usize::from(partition)];
            // The processor cannot follow hundreds of lists by itself.
            prefetch(order, *next + ROWS_IN_A_CACHE_LINE);
            order[*next] = row as u32;
            *next += 1;
        }
        self.partitions.clear();
        sizes
    }
}

impl Sorted {
    fn new(keys: &[SortKey], count: usize, types: &[DataType]) -> Result<Self> {
        let columns: Vec<usize> = keys.iter().map(|key| key.column).collect();
        let key_types: Vec<_> = columns.iter().map(|&column| types[column].clone()).collect();
        let keys: Vec<_> = keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key }).collect();
        let encoder = KeyEncoder::sorting(&keys, &key_types)?;
        Ok(Self { columns, encoder, count, rows_seen: 0, starts: Vec::new(), last: None })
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
