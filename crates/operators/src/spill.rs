//! Rows on scratch disk, in the exchange's checksummed block format.
//!
//! A [`Spill`] is a sequence of batches. [`Partitions`] divides rows among several by hash, and a
//! [`RowStore`] is a sequence that stays in memory for as long as it may.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use crossdock_batch::{Batch, BatchStream, Column, flatten_all, flattened};
use crossdock_exchange::block;
use crossdock_keys::hash_encoded;
use crossdock_plan::{BATCH_ROWS, Batches, batch_of, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources, ScratchFile};
use parking_lot::Mutex;

use crate::batch::{self, BATCH_BYTES};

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

/// Rows that are read back as one batch. They may have been written in several goes.
#[derive(Clone, Default)]
struct Block {
    extents: Vec<Range<u64>>,
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    rows: usize,
    /// Of the rows in memory.
    bytes: usize,
}

impl Size {
    fn plus(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, bytes: self.bytes + other.bytes }
    }

    fn fits_a_block(self, block_bytes: usize) -> bool {
        self.rows <= BATCH_ROWS && self.bytes <= block_bytes
    }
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
            let extent = self.append(&encoded)?;
            let bytes = batch::value_bytes(&part, batch::bytes_of(&part));
            self.record(extent, Size { rows: part.num_rows(), bytes }, false);
        }
        Ok(())
    }

    fn append(&self, encoded: &[u8]) -> Result<Range<u64>> {
        let mut file = self.file.lock();
        let file = match &mut *file {
            Some(file) => file,
            absent => absent.insert(self.resources.scratch_file()?),
        };
        let start = file.append(encoded)?;
        Ok(start..start + encoded.len() as u64)
    }

    fn record(&mut self, extent: Range<u64>, size: Size, may_extend_block: bool) {
        let overhead_bytes = batch::overhead_bytes(self.schema.fields().len());
        let has_room = |block: &mut Block| block.size.plus(size).fits_a_block(block_bytes(&self.resources));
        let mut block =
            self.blocks.pop_if(|block| may_extend_block && has_room(block)).unwrap_or_else(|| {
                self.bytes += overhead_bytes;
                Block::default()
            });
        block.extents.reserve_exact(1);
        block.extents.push(extent);
        block.size = block.size.plus(size);
        self.rows += size.rows;
        self.bytes += size.bytes;
        self.largest_block_bytes = self.largest_block_bytes.max(block.size.bytes + overhead_bytes);
        self.blocks.push(block);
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
    pub fn read_encoded(&self) -> BatchStream {
        let spill = self.clone();
        Box::new((0..spill.blocks.len()).map(move |index| spill.encoded_block(index)))
    }

    /// Like [`Self::read_encoded`], as flat arrays.
    pub fn read(&self) -> Batches {
        flattened(self.read_encoded())
    }

    pub fn block(&self, index: usize) -> Result<RecordBatch> {
        self.encoded_block(index)?.flatten()
    }

    pub fn encoded_block(&self, index: usize) -> Result<Batch> {
        self.resources.check()?;
        let read = |extent: &Range<u64>| {
            let mut encoded = vec![0; (extent.end - extent.start) as usize];
            if let Some(file) = &*self.file.lock() {
                file.read_at(extent.start, &mut encoded)?;
            }
            Ok(encoded.into())
        };
        block::decode_together(self.blocks[index].extents.iter().map(read), &self.schema)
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
    /// Rows wait here, so that each partition gets extents of a useful size.
    encoder: block::Encoder,
    /// For each partition, its rows among those waiting, cut into extents. The last is still open.
    extents: Vec<Vec<(Vec<u32>, usize)>>,
    waiting: Size,
    block_bytes: usize,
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
        let first = Spill::new(schema.clone(), resources);
        Self {
            spills: (0..count).map(|_| first.sibling()).collect(),
            seed: 0x5b11_1ed0_9e37_79b9_u64.wrapping_mul(2 * u64::from(level) + 1),
            hashes: Vec::new(),
            encoder: block::Encoder::new(&schema),
            extents: vec![Vec::new(); count],
            waiting: Size::default(),
            block_bytes: block_bytes(resources),
            buffer_bytes,
        }
    }

    /// Rows with equal `keys`, nulls included, meet in one partition.
    /// A row's partition does not depend on their encoding.
    pub fn push_encoded(&mut self, batch: &Batch, keys: &[Column]) -> Result<()> {
        hash_encoded(keys, self.seed, &mut self.hashes)?;
        self.hashes.resize(batch.rows(), 0);
        let columns = batch.columns()?;
        let count = self.spills.len() as u64;
        for (hash, bytes) in self.hashes.iter().zip(flat_bytes_of_each_row(&columns, batch.rows())?) {
            let extents = &mut self.extents[(((hash >> 32) * count) >> 32) as usize];
            let (row, size) = (self.waiting.rows as u32, Size { rows: 1, bytes });
            match extents.last_mut() {
                Some((rows, held))
                    if size.plus(Size { rows: rows.len(), bytes: *held }).fits_a_block(self.block_bytes) =>
                {
                    rows.push(row);
                    *held += bytes;
                }
                _ => extents.push((vec![row], bytes)),
            }
            self.waiting = self.waiting.plus(size);
        }
        self.encoder.push_columns(&columns, batch.rows())?;
        // The encoder's buffers grow by doubling, and the encoded rows are a third copy.
        let bytes = 3 * self.waiting.bytes + 2 * size_of::<u32>() * self.waiting.rows;
        if bytes >= self.buffer_bytes { self.flush() } else { Ok(()) }
    }

    /// Always `count` spills, some of which may be empty.
    pub fn finish(mut self) -> Result<Vec<Spill>> {
        self.flush()?;
        Ok(self.spills)
    }

    fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.waiting).rows == 0 {
            return Ok(());
        }
        self.spills[0].resources.check()?;
        let lists: Vec<&[u32]> = self.extents.iter().flatten().map(|(rows, _)| rows.as_slice()).collect();
        let mut encoded = Vec::new();
        let mut places = self.encoder.encode(&lists, &mut encoded)?.into_iter();
        let start = self.spills[0].append(&encoded)?.start;
        for (spill, extents) in self.spills.iter_mut().zip(&mut self.extents) {
            for ((rows, bytes), place) in extents.drain(..).zip(&mut places) {
                let extent = start + place.start as u64..start + place.end as u64;
                spill.record(extent, Size { rows: rows.len(), bytes }, true);
            }
        }
        Ok(())
    }
}

/// What each row will take if its reader flattens it.
fn flat_bytes_of_each_row(columns: &[Column], rows: usize) -> Result<impl Iterator<Item = usize>> {
    let (uniform, varying): (Vec<_>, Vec<_>) = columns.iter().cloned().partition(|column| match column {
        Column::Narrow(_) | Column::Templated(_) | Column::Uuids(_) => true,
        Column::Dictionary(_) => {
            *column.data_type() == DataType::Utf8View && column.largest_row_bytes() == size_of::<u128>()
        }
        Column::Flat(_) | Column::Constant(_) => false,
    });
    // A row's bits of validity are counted as `bytes_of_each_row` does, so that the encoding changes nothing.
    let validity_bytes = columns.len().div_ceil(4) - varying.len().div_ceil(4);
    let uniform_bytes = validity_bytes + uniform.iter().map(Column::largest_row_bytes).sum::<usize>();
    let schema = schema_of(varying.iter().map(|column| column.data_type().clone()));
    let varying_bytes = batch::bytes_of_each_row(&batch_of(&schema, flatten_all(&varying)?, rows)?);
    Ok(varying_bytes.into_iter().map(move |bytes| bytes + uniform_bytes))
}

/// Batches in order: the first in memory, and the rest, if there is no room for them, on disk.
pub struct RowStore {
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
