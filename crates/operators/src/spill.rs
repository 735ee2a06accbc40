//! Rows on scratch disk, in the exchange's checksummed block format.
//!
//! A [`Spill`] is a sequence of batches. [`Partitions`] divides rows among several by hash, and a
//! [`RowStore`] is a sequence that stays in memory for as long as it may.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use crossdock_exchange::block;
use crossdock_keys::hash_columns;
use crossdock_plan::{BATCH_ROWS, Batches};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources, ScratchFile};
use parking_lot::Mutex;

use crate::batch::{self, BATCH_BYTES};
use crate::gather;

/// Batches that can be read back in order, any number of times. The file is made at the first push.
#[derive(Clone)]
pub(crate) struct Spill {
    schema: SchemaRef,
    resources: Resources,
    file: Arc<Mutex<Option<ScratchFile>>>,
    blocks: Vec<Block>,
    rows: usize,
    bytes: usize,
    largest_block_bytes: usize,
}

#[derive(Clone, Copy)]
struct Block {
    offset: u64,
    length: usize,
}

impl Spill {
    pub fn new(schema: SchemaRef, resources: &Resources) -> Self {
        let (resources, file) = (resources.clone(), Arc::default());
        Self { schema, resources, file, blocks: Vec::new(), rows: 0, bytes: 0, largest_block_bytes: 0 }
    }

    /// An empty spill in the same file, to save descriptors. The disk is freed when all are dropped.
    pub fn sibling(&self) -> Self {
        Self { file: self.file.clone(), ..Self::new(self.schema.clone(), &self.resources) }
    }

    /// A large batch is read back in several parts, none larger than [`block_bytes`] or one row.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let mut encoded = Vec::new();
        for part in batch::split(batch.clone(), block_bytes(&self.resources)) {
            self.resources.check()?;
            encoded.clear();
            block::encode(&part, &mut encoded)?;
            let mut file = self.file.lock();
            let file = match &mut *file {
                Some(file) => file,
                absent => absent.insert(self.resources.scratch_file()?),
            };
            self.blocks.push(Block { offset: file.append(&encoded)?, length: encoded.len() });
            let bytes = batch::bytes_of(&part);
            self.rows += part.num_rows();
            self.bytes += bytes;
            self.largest_block_bytes = self.largest_block_bytes.max(bytes);
        }
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// What all the rows would take in memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What a reader takes in memory for one batch.
    pub fn largest_block_bytes(&self) -> usize {
        self.largest_block_bytes
    }

    /// The rows pushed so far. The reader checks for a stop, and keeps the file alive.
    pub fn read(&self) -> Batches {
        let spill = self.clone();
        Box::new((0..spill.blocks.len()).map(move |index| spill.block(index)))
    }

    pub fn block(&self, index: usize) -> Result<RecordBatch> {
        self.resources.check()?;
        let Block { offset, length } = self.blocks[index];
        let mut encoded = vec![0; length];
        if let Some(file) = &*self.file.lock() {
            file.read_at(offset, &mut encoded)?;
        }
        block::decode(encoded.into(), &self.schema)
    }
}

/// Small enough that a merge of dozens of spills fits in the share.
pub(crate) fn block_bytes(resources: &Resources) -> usize {
    (resources.memory_bytes() / 128).min(BATCH_BYTES / 2)
}

/// Divides rows among spills by the hash of their keys.
pub(crate) struct Partitions {
    spills: Vec<Spill>,
    seed: u64,
    hashes: Vec<u64>,
    /// Rows wait here, so that each partition gets blocks of a useful size.
    waiting: Vec<RecordBatch>,
    waiting_rows: Vec<Vec<(u32, u32)>>,
    waiting_bytes: usize,
    buffer_bytes: usize,
}

impl Partitions {
    /// `level` counts how often these rows were partitioned before. Each level has a hash of its
    /// own, unrelated to the exchange's and to any hash table's. The caller reserves `buffer_bytes`.
    pub fn new(
        schema: SchemaRef,
        count: usize,
        level: u32,
        buffer_bytes: usize,
        resources: &Resources,
    ) -> Self {
        let first = Spill::new(schema, resources);
        Self {
            spills: (0..count).map(|_| first.sibling()).collect(),
            seed: 0x5b11_1ed0_9e37_79b9_u64.wrapping_mul(2 * u64::from(level) + 1),
            hashes: Vec::new(),
            waiting: Vec::new(),
            waiting_rows: vec![Vec::new(); count],
            waiting_bytes: 0,
            buffer_bytes,
        }
    }

    /// Rows with equal `keys`, nulls included, meet in one partition.
    pub fn push(&mut self, batch: &RecordBatch, keys: &[ArrayRef]) -> Result<()> {
        self.hashes.clear();
        hash_columns(keys, self.seed, &mut self.hashes)?;
        self.hashes.resize(batch.num_rows(), 0);
        let count = self.spills.len() as u64;
        for (row, hash) in self.hashes.iter().enumerate() {
            self.waiting_rows[(((hash >> 32) * count) >> 32) as usize]
                .push((self.waiting.len() as u32, row as u32));
        }
        let index_bytes = 2 * size_of::<(u32, u32)>() * batch.num_rows();
        let bytes = batch::bytes_of(batch);
        let pins_more = batch.get_array_memory_size() > 2 * bytes;
        self.waiting.push(if pins_more { batch::detach(batch)? } else { batch.clone() });
        self.waiting_bytes += bytes + index_bytes;
        if self.waiting_bytes >= self.buffer_bytes { self.flush() } else { Ok(()) }
    }

    /// Always `count` spills, some of which may be empty.
    pub fn finish(mut self) -> Result<Vec<Spill>> {
        self.flush()?;
        Ok(self.spills)
    }

    fn flush(&mut self) -> Result<()> {
        for (spill, rows) in self.spills.iter_mut().zip(&mut self.waiting_rows) {
            for rows in std::mem::take(rows).chunks(BATCH_ROWS) {
                spill.push(&gather::rows(&spill.schema, &self.waiting, rows)?)?;
            }
        }
        self.waiting.clear();
        self.waiting_bytes = 0;
        Ok(())
    }
}

/// Batches in order: the first in memory, and the rest, if there is no room for them, on disk.
pub(crate) struct RowStore {
    held: Vec<RecordBatch>,
    memory: Reservation,
    overflow: Spill,
}

impl RowStore {
    pub fn new(schema: SchemaRef, consumer: &'static str, resources: &Resources) -> Self {
        Self {
            held: Vec::new(),
            memory: resources.reservation(consumer),
            overflow: Spill::new(schema, resources),
        }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let bytes = self.memory.bytes() + batch::bytes_of(batch) + size_of::<RecordBatch>();
        if self.overflow.rows() == 0 && self.memory.try_resize(bytes) {
            self.held.push(batch::detach(batch)?);
            return Ok(());
        }
        self.overflow.push(batch)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.overflow.rows() == 0
    }

    pub fn read(self: &Arc<Self>) -> Batches {
        let store = self.clone();
        let held = (0..self.held.len()).map(move |index| Ok(store.held[index].clone()));
        Box::new(held.chain(self.overflow.read()))
    }
}
