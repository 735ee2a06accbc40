//! Collects the build side within its reservation, and lays each column out in one piece.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_empty_array};
use arrow::compute::concat;
use crossdock_plan::{Side, batch_of};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use super::index::Index;
use super::ranges::Ranges;
use super::shape::Shape;
use super::slots::MAX_ROWS;
use crate::batch;
use crate::spill::Spill;

#[derive(Default)]
pub(super) struct BuildRows {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
    index_bytes_per_row: usize,
    set_aside_bytes: usize,
    least_spare_bytes: usize,
}

/// An indexed build side.
#[derive(Clone)]
pub(super) struct Build {
    pub side: Side,
    pub rows: RecordBatch,
    pub index: Index,
    pub ranges: Option<Ranges>,
    pub bytes: usize,
}

impl BuildRows {
    pub fn new(shape: &Shape) -> Self {
        let for_ranges = if shape.lines.is_empty() { 0 } else { Ranges::MAX_BYTES_PER_ROW };
        Self { index_bytes_per_row: Index::MAX_BYTES_PER_ROW + for_ranges, ..Self::default() }
    }

    pub fn bytes_for(shape: &Shape, spill: &Spill) -> usize {
        Self::new(shape).bytes_needed(spill.bytes(), spill.rows())
    }

    /// The index's room also serves, before the index is made, for the column being put together.
    fn bytes_needed(&self, bytes: usize, rows: usize) -> usize {
        bytes + rows * (self.index_bytes_per_row + size_of::<bool>())
    }

    /// Keeps `bytes` of the reservation for something else.
    pub fn set_aside(&mut self, bytes: usize) {
        self.set_aside_bytes = bytes;
    }

    /// Makes sure that `bytes` of the reservation stay unused for as long as there is no index.
    pub fn keep_spare(&mut self, bytes: usize) {
        self.least_spare_bytes = bytes;
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// The reservation is never made smaller, so that room won for one partition is kept for the next.
    pub fn try_push(&mut self, batch: &RecordBatch, memory: &mut Reservation) -> Result<bool> {
        let (bytes, rows) = (self.bytes + batch::bytes_of(batch), self.rows + batch.num_rows());
        let needed = self.set_aside_bytes + self.bytes_needed(bytes, rows);
        if rows > MAX_ROWS || needed.max(bytes + self.least_spare_bytes) > memory.available() {
            return Ok(false);
        }
        self.push(batch, memory).map(|()| true)
    }

    pub fn push(&mut self, batch: &RecordBatch, memory: &mut Reservation) -> Result<()> {
        self.rows += batch.num_rows();
        self.bytes += batch::bytes_of(batch);
        let needed = self.set_aside_bytes + self.bytes_needed(self.bytes, self.rows);
        memory.resize(needed.max(memory.bytes()))?;
        self.batches.push(batch::detach(batch)?);
        Ok(())
    }

    pub fn into_batches(self) -> Vec<RecordBatch> {
        self.batches
    }

    pub fn finish(self, shape: &Shape, side: Side, resources: &Resources) -> Result<Build> {
        let schema = &shape.side(side).schema;
        let mut parts: Vec<Vec<ArrayRef>> = vec![Vec::new(); schema.fields().len()];
        for batch in self.batches {
            parts.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
        }
        // Each column's parts are freed before the next is copied.
        let columns = parts.into_iter().zip(schema.fields()).map(|(parts, field)| {
            resources.check()?;
            let parts: Vec<&dyn Array> = parts.iter().map(AsRef::as_ref).collect();
            Ok(if parts.is_empty() { new_empty_array(field.data_type()) } else { concat(&parts)? })
        });
        let rows = batch_of(schema, columns.collect::<Result<_>>()?, self.rows)?;
        let mut index = Index::new(&shape.keys(side, &rows), &shape.nulls_match, self.rows, resources)?;
        let ranges = match &mut index.groups {
            Some(groups) => Ranges::new(&shape.lines, side, &rows, Arc::make_mut(groups), resources)?,
            None => None,
        };
        Ok(Build { side, rows, index, ranges, bytes: self.bytes })
    }
}

impl Build {
    pub fn memory_bytes(&self) -> usize {
        let ranges = self.ranges.as_ref().map_or(0, Ranges::memory_bytes);
        self.bytes + self.index.memory_bytes() + ranges + self.rows.num_rows() * size_of::<bool>()
    }
}
