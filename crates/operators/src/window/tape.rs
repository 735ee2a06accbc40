//! The rows that a window still needs, by row number: in memory while they fit, and then on disk.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use crossdock_exchange::block::own_strings;
use crossdock_expression::take;
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use crate::batch;
use crate::spill::{self, Spill};

/// Enough for the current rows, and both ends of a few frames.
const CACHED_BLOCKS: usize = 8;

pub(super) struct Tape {
    schema: SchemaRef,
    resources: Resources,
    memory: Reservation,
    blocks: VecDeque<Block>,
    end: usize,
    held_bytes: usize,
    spill: Spill,
    spilled_blocks: usize,
    /// Blocks read back from the spill, by their number in it, the most recently used last.
    cache: Vec<(usize, RecordBatch)>,
    /// The end of each batch whose largest value is larger than all later ones, and that value's bytes.
    largest_values: VecDeque<(usize, usize)>,
}

struct Block {
    rows: Range<usize>,
    place: Place,
}

enum Place {
    Memory { batch: RecordBatch, bytes: usize },
    Spill { number: usize },
}

impl Tape {
    pub fn new(schema: SchemaRef, resources: &Resources) -> Self {
        Self {
            spill: Spill::new(schema.clone(), resources),
            memory: resources.reservation("window"),
            resources: resources.clone(),
            schema,
            blocks: VecDeque::new(),
            end: 0,
            held_bytes: 0,
            spilled_blocks: 0,
            cache: Vec::new(),
            largest_values: VecDeque::new(),
        }
    }

    /// The number of the next row to be pushed.
    pub fn end(&self) -> usize {
        self.end
    }

    /// The bytes of the largest string or nested value in the rows that have not been forgotten.
    pub fn largest_value(&self) -> usize {
        self.largest_values.front().map_or(0, |&(_, bytes)| bytes)
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let (rows, bytes) = (self.end..self.end + batch.num_rows(), batch::bytes_of(&batch));
        self.end = rows.end;
        self.held_bytes += bytes;
        let largest = batch::largest_value(batch.columns());
        while self.largest_values.pop_back_if(|(_, bytes)| *bytes <= largest).is_some() {}
        self.largest_values.push_back((self.end, largest));
        self.blocks.push_back(Block { rows, place: Place::Memory { batch, bytes } });
        if self.memory.try_resize(self.memory_bytes()) {
            return Ok(());
        }
        self.spill_held()?;
        self.memory.resize(self.memory_bytes())
    }

    /// The blocks in memory are always the latest.
    fn spill_held(&mut self) -> Result<()> {
        for Block { mut rows, place } in self.blocks.split_off(self.spilled_blocks) {
            let Place::Memory { batch, .. } = place else { continue };
            for part in batch::split(batch, spill::block_bytes(&self.resources)) {
                let place = Place::Spill { number: self.spill.blocks() };
                self.spill.push(&part)?;
                self.blocks.push_back(Block { rows: rows.start..rows.start + part.num_rows(), place });
                rows.start += part.num_rows();
            }
        }
        (self.held_bytes, self.spilled_blocks) = (0, self.blocks.len());
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.held_bytes + CACHED_BLOCKS.min(self.spilled_blocks) * self.spill.largest_block_bytes()
    }

    pub fn forget_before(&mut self, row: usize) -> Result<()> {
        while self.largest_values.pop_front_if(|(end, _)| *end <= row).is_some() {}
        while let Some(block) = self.blocks.pop_front_if(|block| block.rows.end <= row) {
            match block.place {
                Place::Memory { bytes, .. } => self.held_bytes -= bytes,
                Place::Spill { .. } => self.spilled_blocks -= 1,
            }
        }
        if self.spilled_blocks == 0 && self.spill.blocks() > 0 {
            self.spill = Spill::new(self.schema.clone(), &self.resources);
            self.cache.clear();
        }
        self.memory.resize(self.memory_bytes())
    }

    fn index_of(&self, row: usize) -> usize {
        self.blocks.partition_point(|block| block.rows.end <= row)
    }

    pub fn rows_of_block(&self, row: usize) -> Range<usize> {
        self.blocks[self.index_of(row)].rows.clone()
    }

    /// The rows of each block that lies wholly within `rows`.
    pub fn blocks_within(&self, rows: Range<usize>) -> impl ExactSizeIterator<Item = Range<usize>> {
        let first = self.blocks.partition_point(|block| block.rows.start < rows.start);
        self.blocks.range(first..self.index_of(rows.end).max(first)).map(|block| block.rows.clone())
    }

    /// The block that has `row`, and the number of its first row.
    pub fn block(&mut self, row: usize) -> Result<(usize, RecordBatch)> {
        self.resources.check()?;
        let block = &self.blocks[self.index_of(row)];
        let number = match &block.place {
            Place::Memory { batch, .. } => return Ok((block.rows.start, batch.clone())),
            Place::Spill { number } => *number,
        };
        let batch = match self.cache.iter().position(|(cached, _)| *cached == number) {
            Some(position) => self.cache.remove(position).1,
            None => self.spill.block(number)?,
        };
        if self.cache.len() == CACHED_BLOCKS {
            self.cache.remove(0);
        }
        self.cache.push((number, batch.clone()));
        Ok((block.rows.start, batch))
    }

    /// One column's value in each of `rows`, and null for `None`. It is quick if they are nearly in order.
    pub fn gather(&mut self, column: usize, mut rows: &[Option<usize>]) -> Result<ArrayRef> {
        let mut parts = Vec::new();
        while let Some(&row) = rows.iter().flatten().next() {
            let (start, block) = self.block(row)?;
            let within = start..start + block.num_rows();
            let count = rows.iter().take_while(|row| row.is_none_or(|row| within.contains(&row))).count();
            let indices: UInt32Array =
                rows[..count].iter().map(|row| row.map(|row| (row - start) as u32)).collect();
            let part = take(block.column(column), &indices)?;
            // A few strings from each of many blocks must not keep all those blocks alive.
            parts.push(if parts.len() < CACHED_BLOCKS { part } else { own_strings(part)? });
            rows = &rows[count..];
        }
        if parts.is_empty() {
            return Ok(new_null_array(self.schema.field(column).data_type(), rows.len()));
        }
        Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?)
    }
}
