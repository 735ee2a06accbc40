//! Collects the build side within its reservation, and then lays it out and indexes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_batch::Batch;
use crossdock_plan::Side;
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use super::held::{Addition, HeldColumn, Size};
use super::index::Index;
use super::key_filter::BuildKeys;
use super::payload::Payload;
use super::ranges::Ranges;
use super::records::Records;
use super::shape::{Shape, SideShape};
use crate::batch::overhead_bytes;
use crate::buckets::MAX_KEYS;
use crate::spill::Spill;

/// A string of 32 bytes and its view.
const SHORT_VALUE_BYTES: usize = 48;

pub(super) struct BuildRows {
    shape: Arc<Shape>,
    side: Side,
    columns: Vec<HeldColumn>,
    /// The number of rows in each batch.
    batches: Vec<usize>,
    rows: usize,
    set_aside_bytes: usize,
    least_spare_bytes: usize,
}

/// An indexed build side. A clone shares its memory.
#[derive(Clone)]
pub(super) struct Build {
    pub side: Side,
    pub rows: usize,
    pub payload: Arc<Payload>,
    pub index: Index,
    pub ranges: Option<Ranges>,
    /// Runtime filters, each with the build column that it was made from.
    pub filters: Vec<(usize, BuildKeys)>,
    /// What to expect a gathered row to take when it is flat.
    pub gathered_row_bytes: usize,
    pub has_only_short_values: bool,
    column_bytes: usize,
}

/// The index, the ranges, and a flag for whether the row has matched.
fn index_bytes(shape: &Shape, rows: usize) -> usize {
    let for_ranges = if shape.lines.is_empty() { 0 } else { Ranges::MAX_BYTES_PER_ROW };
    rows * (Index::MAX_BYTES_PER_ROW + for_ranges + size_of::<bool>())
}

impl BuildRows {
    pub fn new(shape: &Arc<Shape>, side: Side) -> Self {
        let columns =
            shape.side(side).schema.fields().iter().map(|field| HeldColumn::new(field.data_type())).collect();
        Self {
            shape: shape.clone(),
            side,
            columns,
            batches: Vec::new(),
            rows: 0,
            set_aside_bytes: 0,
            least_spare_bytes: 0,
        }
    }

    /// The most that a build side of these rows can need.
    pub fn bytes_for(shape: &Shape, spill: &Spill) -> usize {
        spill.bytes() + index_bytes(shape, spill.rows())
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
    pub fn try_push(&mut self, batch: &Batch, memory: &mut Reservation) -> Result<bool> {
        let (additions, bytes) = self.prepare(batch)?;
        let rows = self.rows + batch.rows();
        if rows > MAX_KEYS
            || self.bytes_needed(bytes, rows).max(bytes + self.least_spare_bytes) > memory.available()
        {
            return Ok(false);
        }
        self.accept(additions, bytes, batch.rows(), memory).map(|()| true)
    }

    pub fn push(&mut self, batch: &Batch, memory: &mut Reservation) -> Result<()> {
        let (additions, bytes) = self.prepare(batch)?;
        self.accept(additions, bytes, batch.rows(), memory)
    }

    /// Also returns what all the columns would take with the batch.
    fn prepare(&mut self, batch: &Batch) -> Result<(Vec<Addition>, usize)> {
        let pairs = self.columns.iter_mut().zip(batch.columns()?);
        let additions: Vec<_> = pairs.map(|(held, column)| held.prepare(column)).collect();
        let sizes = additions.iter().map(|addition| addition.size).enumerate();
        let bytes = column_bytes(self.shape.side(self.side), sizes);
        Ok((additions, bytes))
    }

    fn accept(
        &mut self,
        additions: Vec<Addition>,
        bytes: usize,
        rows: usize,
        memory: &mut Reservation,
    ) -> Result<()> {
        self.rows += rows;
        self.batches.push(rows);
        memory.resize(self.bytes_needed(bytes, self.rows).max(memory.bytes()))?;
        self.columns.iter_mut().zip(additions).try_for_each(|(held, addition)| held.push(addition))
    }

    /// The index's room also serves, before the index is made, for the column being put together.
    fn bytes_needed(&self, column_bytes: usize, rows: usize) -> usize {
        self.set_aside_bytes + column_bytes + index_bytes(&self.shape, rows)
    }

    pub fn into_batches(self) -> Vec<Batch> {
        let schema = &self.shape.side(self.side).schema;
        let mut parts: Vec<_> =
            self.columns.into_iter().map(|column| column.into_parts().into_iter()).collect();
        let batch = |rows| Batch::new(schema, parts.iter_mut().filter_map(Iterator::next).collect(), rows);
        self.batches.into_iter().map(batch).collect()
    }

    /// Makes a runtime filter from each of the `filtering` key columns, if there is room.
    pub fn finish(
        mut self,
        filtering: &[usize],
        memory: &mut Reservation,
        resources: &Resources,
    ) -> Result<Build> {
        let Self { side, rows, .. } = self;
        let shape = self.shape.clone();
        let own = shape.side(side);
        let sizes: Vec<_> = self.columns.iter().map(HeldColumn::size).collect();
        let column_bytes = column_bytes(own, sizes.iter().copied().enumerate());
        let needed_bytes = self.bytes_needed(column_bytes, rows);
        let (keys, others): (Vec<_>, Vec<_>) =
            self.columns.drain(..).enumerate().partition(|(index, _)| own.keys.contains(index));
        let keys = keys
            .into_iter()
            .map(|(index, key)| Ok((index, key.into_column()?)))
            .collect::<Result<BTreeMap<_, _>>>()?;

        // A finished index leaves at least this much of its room.
        let room_bytes = memory.available().saturating_sub(needed_bytes) + rows * size_of::<u32>();
        let mut payload = self.lay_out(others, column_bytes, memory, resources)?;
        for (&index, key) in keys.iter().filter(|(index, _)| own.gathered.contains(index)) {
            payload.store_whole(index, key.clone());
        }
        let ordered_keys: Vec<_> = own.keys.iter().map(|index| keys[index].clone()).collect();
        let mut index = Index::new(&ordered_keys, &shape.nulls_match, rows, resources)?;
        let ranges = match &mut index.groups {
            Some(groups) => Ranges::new(&shape.lines, side, &payload, Arc::make_mut(groups), resources)?,
            None => None,
        };
        let mut build = Build {
            side,
            rows,
            index,
            ranges,
            filters: Vec::new(),
            gathered_row_bytes: self.gathered_row_bytes(&sizes, &payload),
            has_only_short_values: own
                .gathered
                .iter()
                .all(|&index| payload.largest_value_bytes(index) <= SHORT_VALUE_BYTES),
            payload: Arc::new(payload),
            column_bytes,
        };
        for &column in filtering {
            let filter = BuildKeys::new(&keys[&column].flatten()?, room_bytes / filtering.len(), resources)?;
            build.filters.extend(filter.map(|filter| (column, filter)));
        }
        Ok(build)
    }

    /// Integers become records only if there is room to hold them twice for a moment. Spilling would cost far more.
    fn lay_out(
        &self,
        columns: Vec<(usize, HeldColumn)>,
        column_bytes: usize,
        memory: &mut Reservation,
        resources: &Resources,
    ) -> Result<Payload> {
        let own = self.shape.side(self.side);
        let mut payload = Payload::new(&own.schema, self.rows);
        let gathered = columns.into_iter().filter(|(index, _)| own.gathered.contains(index));
        let (mut integers, mut whole): (Vec<_>, Vec<_>) =
            gathered.partition(|(_, column)| column.bounds().is_some());
        let records = Records::new(integers.iter().filter_map(|(_, column)| column.bounds()).collect());
        let needed_bytes = self.set_aside_bytes + column_bytes + self.rows * records.record_bytes();
        if integers.len() > 1 && memory.try_resize(needed_bytes.max(memory.bytes())) {
            payload.store_as_records(integers, records, self.rows, resources)?;
        } else {
            whole.append(&mut integers);
        }
        // Each column's parts are freed before the next is copied.
        for (index, column) in whole {
            resources.check()?;
            payload.store_whole(index, column.into_column()?);
        }
        Ok(payload)
    }

    /// A long string is shared, and the batch can be cut up afterwards. But a long list is copied for each pair.
    fn gathered_row_bytes(&self, sizes: &[Size], payload: &Payload) -> usize {
        let own = self.shape.side(self.side);
        let flat_bytes: usize = own.gathered.iter().map(|&index| sizes[index].flat_bytes).sum();
        let value_bytes = flat_bytes.saturating_sub(self.batches.len() * overhead_bytes(own.gathered.len()));
        let nested = own.gathered.iter().filter(|&&index| own.schema.field(index).data_type().is_nested());
        value_bytes / self.rows.max(1)
            + nested.map(|&index| payload.largest_value_bytes(index)).sum::<usize>()
    }
}

/// A key counts as flat, since the index or a runtime filter may need it so.
fn column_bytes(side: &SideShape, sizes: impl Iterator<Item = (usize, Size)>) -> usize {
    let bytes = |(index, size): (usize, Size)| match side.keys.contains(&index) {
        true => size.held_bytes.max(size.flat_bytes),
        false => size.held_bytes,
    };
    sizes.map(bytes).sum()
}

impl Build {
    pub fn memory_bytes(&self) -> usize {
        let ranges = self.ranges.as_ref().map_or(0, Ranges::memory_bytes);
        let filters: usize = self.filters.iter().map(|(_, filter)| filter.memory_bytes()).sum();
        self.column_bytes + self.index.memory_bytes() + ranges + filters + self.rows * size_of::<bool>()
    }
}
