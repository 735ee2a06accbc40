//! Measures arrays by the values that they show, and not by the buffers that they share.

use arrow::array::{Array, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN};
use arrow::datatypes::{ByteViewType, DataType};

/// Roughly what an array costs beyond its buffers.
pub const ARRAY_OVERHEAD_BYTES: usize = 160;

/// A boolean takes one bit in its list, but several bytes whenever the list is gathered or encoded.
const MIN_ELEMENT_BYTES: usize = 4;

/// What the array would take if it had buffers of its own.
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

/// What the given rows would add to [`column_bytes`].
pub(crate) fn rows_bytes(array: &dyn Array, rows: &[u32]) -> usize {
    match (fixed_width(array), views_of(array)) {
        (Some(width), _) => width * rows.len(),
        (_, Some(views)) => rows.iter().map(|&row| string_bytes(views[row as usize])).sum(),
        _ if let Some(members) = array.as_struct_opt() => {
            members.columns().iter().map(|member| rows_bytes(member, rows)).sum()
        }
        _ if array.len() < rows.len() => {
            let sizes: Vec<_> = (0..array.len()).map(|row| nested_bytes(array, row)).collect();
            rows.iter().map(|&row| sizes[row as usize]).sum()
        }
        _ => rows.iter().map(|&row| nested_bytes(array, row as usize)).sum(),
    }
}

/// The most that one row adds to [`column_bytes`].
pub(crate) fn largest_row_bytes(array: &dyn Array) -> usize {
    match (fixed_width(array), views_of(array)) {
        (Some(width), _) => width,
        (_, Some(views)) => views.iter().map(|&view| string_bytes(view)).fold(0, usize::max),
        _ => (0..array.len()).map(|row| nested_bytes(array, row)).fold(0, usize::max),
    }
}

fn fixed_width(array: &dyn Array) -> Option<usize> {
    match array.data_type() {
        DataType::Boolean | DataType::Null => Some(0),
        other => other.primitive_width(),
    }
}

fn views_of(array: &dyn Array) -> Option<&[u128]> {
    match array.data_type() {
        DataType::Utf8View => Some(array.as_string_view().views()),
        DataType::BinaryView => Some(array.as_binary_view().views()),
        _ => None,
    }
}

fn string_bytes(view: u128) -> usize {
    let length = view as u32;
    size_of::<u128>() + if length > MAX_INLINE_VIEW_LEN { length as usize } else { 0 }
}

fn nested_bytes(array: &dyn Array, row: usize) -> usize {
    match array.as_struct_opt() {
        Some(members) => members.columns().iter().map(|member| rows_bytes(member, &[row as u32])).sum(),
        None => column_bytes(&array.slice(row, 1)).saturating_sub(2 * ARRAY_OVERHEAD_BYTES),
    }
}
