//! Picks rows by their numbers, in no more memory than the result needs.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, PrimitiveArray, new_null_array};
use arrow::compute::interleave;
use arrow::datatypes::ArrowNativeType;
use arrow::error::ArrowError;

/// Like Arrow's `take`, which allocates the average list for every index, nulls included. One long list among
/// a few short ones would then take gigabytes, whichever of them are picked.
pub fn take<T: ArrowPrimitiveType>(
    values: &dyn Array,
    indices: &PrimitiveArray<T>,
) -> Result<ArrayRef, ArrowError> {
    if !values.data_type().is_nested() || indices.is_empty() {
        return arrow::compute::take(values, indices, None);
    }
    let picks: Vec<_> = indices.iter().map(|row| row.map_or((1, 0), |row| (0, row.as_usize()))).collect();
    match indices.null_count() {
        0 => interleave(&[values], &picks),
        _ => interleave(&[values, &new_null_array(values.data_type(), 1)], &picks),
    }
}
