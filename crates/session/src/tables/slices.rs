//! Cuts a batch that a client sent into slices that are small even as whole rows of their table.
//!
//! A batch's own size says little about that. Its rows may share one long string, a column of nulls takes
//! no bytes at all, and the table may have hundreds of columns that the batch leaves out.

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use crossdock_plan::{TableColumn, batch_of};
use crossdock_protocol::{ErrorKind, Result};

const SLICE_BYTES: usize = 4 << 20;
const MAX_ROW_BYTES: usize = 64 << 20;
/// What a value takes at most, apart from a string's bytes and a list's elements.
const VALUE_BYTES: usize = 16;

pub(super) struct Slices<'a> {
    batch: &'a RecordBatch,
    next_row: usize,
    /// Halved when a slice proves too large, and raised again after one that fits.
    slice_rows: usize,
    /// What a row of the table takes if all its values are null.
    row_bytes: usize,
    /// The same for its widest column, which is the most that one null can become.
    null_bytes: usize,
}

impl<'a> Slices<'a> {
    pub fn new(batch: &'a RecordBatch, columns: &[TableColumn]) -> Self {
        let widths = || columns.iter().map(|column| VALUE_BYTES * leaves(&column.data_type));
        let row_bytes = widths().sum::<usize>().max(VALUE_BYTES);
        Self {
            batch,
            next_row: 0,
            slice_rows: usize::MAX,
            row_bytes,
            null_bytes: widths().max().unwrap_or(0),
        }
    }

    /// Takes back the latest slice, which had this many rows, and gives them in smaller ones.
    pub fn halve(&mut self, rows: usize) {
        self.next_row -= rows;
        self.slice_rows = rows / 2;
    }

    fn next_slice(&mut self) -> Result<RecordBatch> {
        let left = self.batch.num_rows() - self.next_row;
        let mut rows = self.slice_rows.min(left).min(SLICE_BYTES / self.row_bytes).max(1);
        while rows > 1 && !fits(&self.batch.slice(self.next_row, rows), SLICE_BYTES, self.null_bytes) {
            rows /= 2;
        }
        let slice = self.batch.slice(self.next_row, rows);
        self.next_row += rows;
        self.slice_rows = rows + rows.div_ceil(4);
        if rows == 1 && !fits(&slice, MAX_ROW_BYTES, self.null_bytes) {
            return Err(too_large());
        }
        if rows == self.batch.num_rows() {
            return Ok(slice);
        }
        // A cast would convert the elements of all the batch's lists, for every slice.
        let all = UInt32Array::from_iter_values(0..rows as u32);
        let own = |column: &ArrayRef| match column.data_type().is_nested() {
            true => take(column, &all, None),
            false => Ok(column.clone()),
        };
        batch_of(&slice.schema(), slice.columns().iter().map(own).collect::<Result<_, _>>()?, rows)
    }
}

impl Iterator for Slices<'_> {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        (self.next_row < self.batch.num_rows()).then(|| self.next_slice())
    }
}

/// Refuses one row from a client that would take too much memory in the engine's own types.
pub fn check_row_size(row: &RecordBatch) -> Result<()> {
    if fits(row, MAX_ROW_BYTES, VALUE_BYTES) { Ok(()) } else { Err(too_large()) }
}

fn too_large() -> crossdock_protocol::Error {
    ErrorKind::TooComplex
        .with(format!("a row that is sent may take at most {} MiB once decoded", MAX_ROW_BYTES >> 20))
}

fn leaves(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(members) => members.iter().map(|member| leaves(member.data_type())).sum(),
        DataType::List(element) | DataType::Map(element, _) => leaves(element.data_type()),
        _ => 1,
    }
}

fn fits(rows: &RecordBatch, bytes: usize, null_bytes: usize) -> bool {
    let mut budget = Budget { bytes, null_bytes };
    rows.columns().iter().all(|column| budget.spend_on(column).is_some())
}

/// Measures arrays as if no two values shared anything. It gives up, with `None`, as soon as it is used up.
struct Budget {
    bytes: usize,
    null_bytes: usize,
}

impl Budget {
    fn spend(&mut self, count: usize, bytes_each: usize) -> Option<()> {
        self.bytes = self.bytes.checked_sub(count.checked_mul(bytes_each)?)?;
        Some(())
    }

    fn spend_on(&mut self, array: &dyn Array) -> Option<()> {
        use DataType::*;
        self.spend(array.len(), array.data_type().primitive_width().unwrap_or(VALUE_BYTES))?;
        match array.data_type() {
            Null => self.spend(array.len(), self.null_bytes),
            Utf8 => self.spend(span(array.as_string::<i32>().offsets()).len(), 1),
            LargeUtf8 => self.spend(span(array.as_string::<i64>().offsets()).len(), 1),
            Binary => self.spend(span(array.as_binary::<i32>().offsets()).len(), 1),
            LargeBinary => self.spend(span(array.as_binary::<i64>().offsets()).len(), 1),
            Utf8View => self.spend(array.as_string_view().total_buffer_bytes_used(), 1),
            BinaryView => self.spend(array.as_binary_view().total_buffer_bytes_used(), 1),
            FixedSizeBinary(size) => self.spend(array.len(), *size as usize),
            List(_) => {
                self.spend_on_part(array.as_list::<i32>().values(), span(array.as_list::<i32>().offsets()))
            }
            LargeList(_) => {
                self.spend_on_part(array.as_list::<i64>().values(), span(array.as_list::<i64>().offsets()))
            }
            Map(..) => self.spend_on_part(array.as_map().entries(), span(array.as_map().offsets())),
            FixedSizeList(..) => self.spend_on(array.as_fixed_size_list().values()),
            ListView(_) => {
                (0..array.len()).try_for_each(|row| self.spend_on(&array.as_list_view::<i32>().value(row)))
            }
            LargeListView(_) => {
                (0..array.len()).try_for_each(|row| self.spend_on(&array.as_list_view::<i64>().value(row)))
            }
            Struct(_) => array.as_struct().columns().iter().try_for_each(|member| self.spend_on(member)),
            Dictionary(_, values)
                if !values.is_primitive() && !array.as_any_dictionary().values().is_empty() =>
            {
                let dictionary = array.as_any_dictionary();
                let mut keys = dictionary
                    .normalized_keys()
                    .into_iter()
                    .enumerate()
                    .filter(|&(row, _)| array.is_valid(row));
                keys.try_for_each(|(_, key)| self.spend_on_part(dictionary.values(), key..key + 1))
            }
            // These have no place in a table, and any of their values may stand for every row.
            RunEndEncoded(..) | Union(..) => self.spend(array.len(), array.get_buffer_memory_size()),
            _ => Some(()),
        }
    }

    fn spend_on_part(&mut self, array: &dyn Array, rows: std::ops::Range<usize>) -> Option<()> {
        self.spend_on(&array.slice(rows.start, rows.len()))
    }
}

fn span<O: OffsetSizeTrait>(offsets: &[O]) -> std::ops::Range<usize> {
    offsets[0].as_usize()..offsets[offsets.len() - 1].as_usize()
}
