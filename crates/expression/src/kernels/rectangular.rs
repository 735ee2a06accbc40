//! Refuses to build an array of several dimensions from arrays of unequal lengths, as PostgreSQL does.

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use crossdock_protocol::{ErrorKind, Result};

/// Returns `arrays`, if the inner arrays of each have the same dimensions.
pub fn rectangular(arrays: ArrayRef) -> Result<ArrayRef> {
    let Some(outer) = arrays.as_list_opt::<i32>() else { return Ok(arrays) };
    let Some(inner) = outer.values().as_list_opt::<i32>() else { return Ok(arrays) };
    for row in (0..outer.len()).filter(|&row| outer.is_valid(row)) {
        let [first, end] = [row, row + 1].map(|row| outer.offsets()[row] as usize);
        if !(first + 1..end).all(|other| have_same_dimensions(inner, [first, other])) {
            return Err(ErrorKind::ArrayDimensions
                .with("multidimensional arrays must have array expressions with matching dimensions")
                .with_hint("To collect arrays of different lengths, put each into a struct or into JSON."));
        }
    }
    Ok(arrays)
}

/// The same for the results of `array_agg`, to which a null beside other arrays is an error of its own.
pub fn accumulated(arrays: ArrayRef) -> Result<ArrayRef> {
    let has_nulls = arrays.as_list_opt::<i32>().is_some_and(|outer| outer.values().null_count() > 0);
    rectangular(arrays).map_err(|error| match has_nulls {
        true => ErrorKind::NullArgument.with("cannot accumulate null arrays"),
        false => error,
    })
}

fn have_same_dimensions(lists: &ListArray, rows: [usize; 2]) -> bool {
    let [length, other] = rows.map(|row| if lists.is_valid(row) { lists.value_length(row) } else { 0 });
    let inner = lists.values().as_list_opt().filter(|_| length > 0);
    length == other
        && inner
            .is_none_or(|inner| have_same_dimensions(inner, rows.map(|row| lists.offsets()[row] as usize)))
}
