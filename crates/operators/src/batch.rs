//! Measuring, copying and cutting batches, for operators that hold on to rows.

use arrow::array::{Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, RecordBatch, UInt32Array};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::{DataType, Schema};
pub(crate) use crossdock_batch::column_bytes;
use crossdock_batch::{ARRAY_OVERHEAD_BYTES, Batch, BatchStream, from_flat, take, trimmed};
use crossdock_exchange::block::own_strings;
use crossdock_plan::{BATCH_ROWS, Batches, batch_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;

/// The size that a batch should stay under, however wide its rows.
pub(crate) const BATCH_BYTES: usize = 2 << 20;

/// The size beyond which [`bounded`] cuts a batch up.
const LARGE_BATCH_BYTES: usize = 2 * BATCH_BYTES;

/// [`BATCH_BYTES`], or less in a share so small that such batches would crowd it.
pub(crate) fn batch_bytes(resources: &Resources) -> usize {
    BATCH_BYTES.min(resources.memory_bytes() / 16)
}

/// What the batch would take if it had buffers of its own, as it has after [`detach`].
pub(crate) fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| column_bytes(column)).sum()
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
    let mut bytes = vec![batch.num_columns().div_ceil(4); batch.num_rows()];
    let mut columns = Vec::from_iter(batch.columns());
    let mut width = 0;
    while let Some(column) = columns.pop() {
        width += column.data_type().primitive_width().unwrap_or(0);
        match column.data_type() {
            DataType::Utf8View => add_long_strings(&mut bytes, column.as_string_view().views()),
            DataType::BinaryView => add_long_strings(&mut bytes, column.as_binary_view().views()),
            DataType::Struct(_) => columns.extend(column.as_struct().columns()),
            other if other.is_primitive() || matches!(other, DataType::Boolean | DataType::Null) => {}
            _ => bytes.iter_mut().enumerate().for_each(|(row, bytes)| {
                *bytes += column_bytes(&column.slice(row, 1)) - ARRAY_OVERHEAD_BYTES;
            }),
        }
    }
    bytes.iter_mut().for_each(|bytes| *bytes += width);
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

/// As [`split`], for an encoded batch. It flattens one slice at a time, since a constant takes no memory until then.
pub(crate) fn flat_slices(batch: Batch, limit_bytes: usize) -> Batches {
    let limit_bytes = limit_bytes + overhead_bytes(batch.stored_columns().len());
    let mut pending = vec![batch];
    stream(move || {
        let Some(mut part) = pending.pop() else { return Ok(None) };
        if part.selection().is_some() {
            // A batch is measured by its stored rows.
            part = Batch::new(part.schema(), part.columns()?, part.rows());
        }
        while part.rows() > BATCH_ROWS || (part.rows() > 1 && !part.flat_bytes_are_within(limit_bytes)) {
            let half = part.rows() / 2;
            pending.push(part.slice(half, part.rows() - half));
            part = part.slice(0, half);
        }
        let columns = part.flatten()?.columns().iter().map(trimmed).collect();
        batch_of(part.schema(), columns, part.rows()).map(Some)
    })
}

/// The same rows, with very large batches cut up. Rows may share a long string, which an encoder or a key copies for each.
pub(crate) fn bounded(input: BatchStream) -> BatchStream {
    Box::new(input.flat_map(|batch| match batch {
        Ok(batch) if batch.rows() > BATCH_ROWS || !batch.flat_bytes_are_within(LARGE_BATCH_BYTES) => {
            from_flat(flat_slices(batch, LARGE_BATCH_BYTES))
        }
        other => Box::new(std::iter::once(other)),
    }))
}

/// Whether a batch of so many columns can be very large even if all its values are short or null.
pub(crate) fn is_wide(schema: &Schema) -> bool {
    schema.flattened_fields().len() * size_of::<u128>() * BATCH_ROWS > LARGE_BATCH_BYTES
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
