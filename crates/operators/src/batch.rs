//! Measuring, copying and cutting batches, for operators that hold on to rows.

use arrow::array::{
    Array, ArrayRef, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, RecordBatch, UInt32Array,
};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::{ByteViewType, DataType};
use crossdock_exchange::block::own_strings;
use crossdock_expression::{take, trimmed};
use crossdock_plan::{BATCH_ROWS, Batches, batch_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;

/// The size that a batch should stay under, however wide its rows.
pub(crate) const BATCH_BYTES: usize = 2 << 20;

/// [`BATCH_BYTES`], or less in a share so small that such batches would crowd it.
pub(crate) fn batch_bytes(resources: &Resources) -> usize {
    BATCH_BYTES.min(resources.memory_bytes() / 16)
}

/// Roughly what an array costs beyond its buffers.
const ARRAY_OVERHEAD_BYTES: usize = 160;

/// A boolean takes one bit in its list, but several bytes whenever the list is gathered or encoded.
const MIN_ELEMENT_BYTES: usize = 4;

/// What the batch would take if it had buffers of its own, as it has after [`detach`].
pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| column_bytes(column)).sum()
}

pub fn column_bytes(column: &dyn Array) -> usize {
    let rows = column.len();
    let values = match column.data_type() {
        DataType::Utf8View => view_bytes(column.as_string_view()),
        DataType::BinaryView => view_bytes(column.as_binary_view()),
        DataType::Boolean => rows / 8,
        DataType::List(_) => {
            let list = column.as_list::<i32>();
            let (first, last) = (list.offsets()[0] as usize, list.offsets()[rows] as usize);
            4 * rows
                + column_bytes(&list.values().slice(first, last - first))
                    .max(MIN_ELEMENT_BYTES * (last - first))
        }
        DataType::Map(..) => {
            let map = column.as_map();
            let (first, last) = (map.offsets()[0] as usize, map.offsets()[rows] as usize);
            4 * rows + column_bytes(&map.entries().slice(first, last - first))
        }
        DataType::Struct(_) => column.as_struct().columns().iter().map(|field| column_bytes(field)).sum(),
        other => {
            other.primitive_width().map_or_else(|| column.get_buffer_memory_size(), |width| width * rows)
        }
    };
    ARRAY_OVERHEAD_BYTES + values + rows / 8
}

fn view_bytes<T: ByteViewType>(views: &GenericByteViewArray<T>) -> usize {
    let all_inline = views.data_buffers().is_empty();
    size_of::<u128>() * views.len() + if all_inline { 0 } else { views.total_buffer_bytes_used() }
}

/// About what each row adds to [`bytes_of`].
pub(crate) fn bytes_of_each_row(batch: &RecordBatch) -> Vec<usize> {
    fn add_long_strings(bytes: &mut [usize], views: &[u128]) {
        let lengths = views
            .iter()
            .map(|&view| view as u32)
            .map(|length| if length > MAX_INLINE_VIEW_LEN { length } else { 0 });
        bytes
            .iter_mut()
            .zip(lengths)
            .for_each(|(bytes, length)| *bytes += size_of::<u128>() + length as usize);
    }
    let widths = batch.columns().iter().filter_map(|column| column.data_type().primitive_width());
    let mut bytes = vec![widths.sum::<usize>() + batch.num_columns().div_ceil(4); batch.num_rows()];
    for column in batch.columns() {
        match column.data_type() {
            DataType::Utf8View => add_long_strings(&mut bytes, column.as_string_view().views()),
            DataType::BinaryView => add_long_strings(&mut bytes, column.as_binary_view().views()),
            other if other.is_primitive() || matches!(other, DataType::Boolean | DataType::Null) => {}
            _ => bytes.iter_mut().enumerate().for_each(|(row, bytes)| {
                *bytes += column_bytes(&column.slice(row, 1)) - ARRAY_OVERHEAD_BYTES;
            }),
        }
    }
    bytes
}

/// About the bytes of the largest string or nested value in any column.
pub(crate) fn largest_value(columns: &[ArrayRef]) -> usize {
    let longest = |views: &[u128]| views.iter().fold(0, |longest, &view| longest.max(view as u32)) as usize;
    let largest = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => longest(column.as_string_view().views()),
        DataType::BinaryView => longest(column.as_binary_view().views()),
        DataType::Struct(_) => {
            column.as_struct().columns().chunks(1).map(|member| 16 + largest_value(member)).sum()
        }
        DataType::List(element) if let Some(width) = element.data_type().primitive_width() => {
            width * column.as_list::<i32>().offsets().lengths().max().unwrap_or(0)
        }
        DataType::List(_) | DataType::Map(..) => {
            (0..column.len()).map(|row| column_bytes(&column.slice(row, 1))).max().unwrap_or(0)
        }
        _ => 0,
    };
    columns.iter().map(largest).max().unwrap_or(0)
}

/// What any batch of this many columns takes, beyond its rows.
pub(crate) fn overhead_bytes(columns: usize) -> usize {
    ARRAY_OVERHEAD_BYTES * columns
}

/// How many rows of this average width make a batch.
pub(crate) fn rows_within(batch_bytes: usize, bytes: usize, rows: usize) -> usize {
    (batch_bytes / (bytes / rows.max(1)).max(1)).clamp(1, BATCH_ROWS)
}

/// The same rows, keeping little else alive. A slice, or a string view, may pin far more than it shows.
pub(crate) fn detach(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(detach_column).collect::<Result<_>>()?;
    batch_of(batch.schema_ref(), columns, batch.num_rows())
}

/// The same values, keeping little else alive.
pub fn detach_column(column: &ArrayRef) -> Result<ArrayRef> {
    let bytes = column_bytes(column);
    let is_snug = |column: &ArrayRef| column.get_buffer_memory_size() <= bytes + bytes / 16;
    // A slice of lists is cut out first, or the strings of all the other rows would be copied too.
    let is_left = is_snug(column) || column.data_type().is_nested();
    let column = if is_left { column.clone() } else { own_strings(column.clone())? };
    if is_snug(&column) {
        return Ok(column);
    }
    // Of a single array, `concat` would make no copy.
    own_strings(concat(&[&column.slice(0, 0), &column])?)
}

/// The given rows of one batch. Strings are shared with it.
pub(crate) fn take_rows(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch> {
    let rows = UInt32Array::from(rows);
    let columns = batch.columns().iter().map(|column| take(column, &rows)).collect::<Result<_, _>>()?;
    batch_of(batch.schema_ref(), columns, rows.len())
}

/// Cuts a batch into slices of at most [`BATCH_ROWS`] rows and `limit_bytes`, or of one row, however
/// uneven its rows are.
pub(crate) fn split(batch: RecordBatch, limit_bytes: usize) -> Vec<RecordBatch> {
    let rows = batch.num_rows();
    let overhead = overhead_bytes(batch.num_columns());
    if rows <= 1 || (rows <= BATCH_ROWS && bytes_of(&batch) <= limit_bytes + overhead) {
        return vec![batch];
    }
    let half = |first, rows| {
        let columns = batch.columns().iter().map(|column| trimmed(&column.slice(first, rows))).collect();
        batch_of(batch.schema_ref(), columns, rows).expect("a slice has its batch's types")
    };
    let mut parts = split(half(0, rows / 2), limit_bytes);
    parts.extend(split(half(rows / 2, rows - rows / 2), limit_bytes));
    parts
}

/// The same rows, with very large batches cut up. Rows may share a long string, which an encoder or a key copies for each.
pub(crate) fn bounded(input: Batches) -> Batches {
    Box::new(input.flat_map(|batch| match batch {
        Ok(batch) => split(batch, 2 * BATCH_BYTES).into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    }))
}

pub(crate) fn pick(batch: &RecordBatch, columns: &[usize]) -> Vec<ArrayRef> {
    columns.iter().map(|&column| batch.column(column).clone()).collect()
}

/// `bytes`, as [`bytes_of`] gave them, without the overhead that does not grow with the rows.
pub(crate) fn value_bytes(batch: &RecordBatch, bytes: usize) -> usize {
    bytes.saturating_sub(overhead_bytes(batch.num_columns()))
}

/// The same rows in detached batches of at most [`BATCH_ROWS`] rows and about `limit_bytes`, with
/// small neighbours joined up.
pub(crate) fn evened(input: Batches, limit_bytes: usize) -> Batches {
    joined_up(input, limit_bytes, |_| BATCH_ROWS / 2)
}

/// As [`evened`], but it reads ahead by only a small share of the rows so far, since later ones may fail or never come.
pub(crate) fn evened_gradually(input: Batches, limit_bytes: usize) -> Batches {
    joined_up(input, limit_bytes, |rows_so_far| (rows_so_far / 128).clamp(1, BATCH_ROWS / 2))
}

fn joined_up(mut input: Batches, limit_bytes: usize, wanted_rows: fn(usize) -> usize) -> Batches {
    let mut parts = Vec::new().into_iter().peekable();
    let mut rows_so_far = 0;
    stream(move || {
        let (mut taken, mut rows, mut bytes) = (Vec::<RecordBatch>::new(), 0, 0);
        while rows < wanted_rows(rows_so_far) && bytes < limit_bytes / 2 {
            let Some(part) = parts.next_if(|part: &RecordBatch| rows + part.num_rows() <= BATCH_ROWS) else {
                if parts.peek().is_some() {
                    break;
                }
                let Some(batch) = input.next().transpose()? else { break };
                parts = split(batch, limit_bytes).into_iter().peekable();
                continue;
            };
            rows += part.num_rows();
            bytes += bytes_of(&part);
            taken.push(detach(&part)?);
        }
        rows_so_far += rows;
        let Some(first) = taken.first() else { return Ok(None) };
        Ok(Some(concat_batches(first.schema_ref(), &taken)?))
    })
}
