//! Picks rows by their numbers, in no more memory than the result needs.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, ListArray, MapArray, PrimitiveArray, StructArray,
    new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::interleave;
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;

use crate::flags::{flags_of, only_if_any};

/// Like Arrow's `take`, which allocates the average list for every index, nulls included. One long list among
/// a few short ones would then take gigabytes, whichever of them are picked.
pub fn take<T: ArrowPrimitiveType>(
    values: &dyn Array,
    indices: &PrimitiveArray<T>,
) -> Result<ArrayRef, ArrowError> {
    if !has_lists(values.data_type()) || indices.is_empty() {
        return arrow::compute::take(values, indices, None);
    }
    let picks: Vec<_> = indices.iter().map(|row| row.map_or((1, 0), |row| (0, row.as_usize()))).collect();
    match indices.null_count() {
        0 => interleave(&[values], &picks),
        _ => interleave(&[values, &new_null_array(values.data_type(), 1)], &picks),
    }
}

fn has_lists(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(members) => members.iter().any(|member| has_lists(member.data_type())),
        other => other.is_nested(),
    }
}

/// The same values, without the elements of other rows that a slice of lists or maps keeps. Call this before working
/// on all of an array's elements at once, or a batch would need as much memory however it was cut. No value is copied.
pub fn trimmed(array: &ArrayRef) -> ArrayRef {
    let own = |offsets: &OffsetBuffer<i32>, elements: &dyn Array| {
        let (first, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
        let offsets =
            if first == 0 { offsets.clone() } else { OffsetBuffer::from_lengths(offsets.lengths()) };
        (offsets, trimmed(&elements.slice(first, end - first)))
    };
    let nulls = array.nulls().cloned();
    match array.data_type() {
        DataType::List(element) => {
            let lists = array.as_list::<i32>();
            let (offsets, elements) = own(lists.offsets(), lists.values());
            Arc::new(ListArray::new(element.clone(), offsets, elements, nulls))
        }
        DataType::Map(entry, is_sorted) => {
            let (offsets, entries) = own(array.as_map().offsets(), array.as_map().entries());
            Arc::new(MapArray::new(entry.clone(), offsets, entries.as_struct().clone(), nulls, *is_sorted))
        }
        DataType::Struct(members) if members.iter().any(|member| member.data_type().is_nested()) => {
            let columns = array.as_struct().columns().iter().map(trimmed).collect();
            Arc::new(StructArray::new(members.clone(), columns, nulls))
        }
        _ => array.clone(),
    }
}

/// The value at each of `rows`.
pub fn take_values<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    const LINE_BYTES: usize = 64;
    // If most cache lines will be needed, reading them in order first is faster than missing each at random.
    if size_of_val(values) / LINE_BYTES <= rows.len() {
        values
            .iter()
            .step_by(LINE_BYTES.div_ceil(size_of::<T>()))
            .for_each(|&value| _ = std::hint::black_box(value));
    }
    rows.iter().map(|&row| values[row as usize]).collect()
}

/// The flag at each of `rows`.
pub fn take_flags(flags: &BooleanBuffer, rows: &[u32]) -> BooleanBuffer {
    let bytes = flags.values();
    let offset = flags.offset();
    if flags.len() <= u32::BITS as usize {
        // A few flags fit in a register, and shifts of it can be vectorised.
        let all = flags.bit_chunks().remainder_bits() as u32;
        return flags_of(rows, |row| all.wrapping_shr(row) & 1 == 1);
    }
    flags_of(rows, |row| {
        let bit = offset + row as usize;
        bytes[bit / 8] >> (bit % 8) & 1 == 1
    })
}

/// The nulls among `rows`, if there are any.
pub fn take_nulls(nulls: Option<&NullBuffer>, rows: &[u32]) -> Option<NullBuffer> {
    only_if_any(Some(NullBuffer::new(take_flags(nulls?.inner(), rows))))
}
