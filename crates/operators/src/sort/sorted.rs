//! Rows in memory, put in order and handed out in batches.

use std::ops::Range;

use arrow::array::{Array, BinaryArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use crossdock_keys::KeyEncoder;
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use super::Sorting;
use super::order::{self, Entry, Key};
use crate::{batch, gather};

/// A row's 32-bit id is made of its batch's number and its own.
pub(super) const MAX_BATCHES: usize = (1 << 32) / BATCH_ROWS;

/// An entry, and room to move it.
pub(super) const SORTING_BYTES_PER_ROW: usize = 2 * size_of::<Entry>();

/// At most [`BATCH_ROWS`] rows, with their encoded keys.
pub(super) struct Keyed {
    pub rows: RecordBatch,
    keys: BinaryArray,
}

impl Keyed {
    pub fn new(rows: RecordBatch, encoder: &KeyEncoder) -> Result<Self> {
        Ok(Self { keys: encoder.encode(rows.columns())?.try_into_binary()?, rows })
    }

    #[inline]
    pub fn key(&self, row: usize) -> &[u8] {
        self.keys.value(row)
    }

    #[inline]
    fn key_to_sort(&self, row: usize) -> Key<'_> {
        let start = self.keys.value_offsets()[row] as usize;
        Key { bytes: &self.keys.values()[start..], length: self.keys.value_length(row) as usize }
    }

    /// What sorting the rows takes, beyond holding them.
    pub fn sorting_bytes(&self) -> usize {
        self.keys.get_buffer_memory_size() + SORTING_BYTES_PER_ROW * self.rows.num_rows()
    }
}

pub(super) struct Sorted {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    row_bytes: usize,
    entries: Vec<Entry>,
    next_entry: usize,
    ready: std::vec::IntoIter<RecordBatch>,
}

impl Sorted {
    pub fn of_all(batches: &[Keyed], sorting: &Sorting) -> Result<Self> {
        Self::new(&batches.iter().map(|keyed| (keyed, 0..keyed.rows.num_rows())).collect::<Vec<_>>(), sorting)
    }

    /// The given rows of each batch, up to the sort's limit.
    pub fn new(parts: &[(&Keyed, Range<usize>)], sorting: &Sorting) -> Result<Self> {
        let mut entries = Vec::with_capacity(parts.iter().map(|(_, rows)| rows.len()).sum());
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for (number, (keyed, rows)) in parts.iter().enumerate() {
            sorting.resources.check()?;
            entries.extend(rows.clone().map(|row| (number * BATCH_ROWS + row) as Entry));
            let part = keyed.rows.slice(rows.start, rows.len());
            bytes += batch::value_bytes(&part, batch::bytes_of(&part));
            batches.push(keyed.rows.clone());
        }
        let row_bytes = bytes / entries.len().max(1);
        let key = |id: u32| parts[id as usize / BATCH_ROWS].0.key_to_sort(id as usize % BATCH_ROWS);
        order::sort(&mut entries, key, &sorting.resources)?;
        entries.truncate(sorting.limit);
        let (schema, ready) = (sorting.schema.clone(), Vec::new().into_iter());
        Ok(Self { schema, batches, row_bytes, entries, next_entry: 0, ready })
    }

    /// Rows that are in order as they stand.
    pub fn already(rows: RecordBatch) -> Self {
        let (schema, ready) = (rows.schema(), vec![rows].into_iter());
        Self { schema, batches: Vec::new(), row_bytes: 0, entries: Vec::new(), next_entry: 0, ready }
    }

    /// Beyond the rows themselves.
    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
    }

    /// The batch and row that come at `position`, if there are that many.
    pub fn place_of(&self, position: usize) -> Option<(u32, u32)> {
        self.entries.get(position).copied().map(place)
    }

    pub fn next(&mut self, batch_bytes: usize) -> Result<Option<RecordBatch>> {
        let rest = &self.entries[self.next_entry..];
        if self.ready.len() == 0 && !rest.is_empty() {
            let count = batch::rows_within(batch_bytes - batch_bytes / 8, self.row_bytes, 1);
            let places: Vec<_> = rest.iter().take(count).copied().map(place).collect();
            self.next_entry += places.len();
            self.ready =
                batch::split(gather::rows(&self.schema, &self.batches, &places)?, batch_bytes).into_iter();
        }
        Ok(self.ready.next())
    }
}

fn place(entry: Entry) -> (u32, u32) {
    (entry as u32 / BATCH_ROWS as u32, entry as u32 % BATCH_ROWS as u32)
}
