//! Array functions. Arrays count from 1, and one of two dimensions is a list of lists.
//!
//! The binder has given an array and the values that meet its elements one type.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, ListArray, make_comparator, new_empty_array};
use arrow::compute::{SortOptions, interleave};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_batch::flags_of;
use crossdock_plan::BinaryOperator::IsNotDistinctFrom;
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::arguments::Arguments;
use super::signature::Parameter::{Any, Integer, List, Rest, Text};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::shown;
use crate::kernels::rectangular::rectangular;
use crate::kernels::{self, Room};
use crate::stop;
use crate::value::Value;

const COUNT: Returns = Returns::Always(DataType::Int32);
const SAME: Returns = Returns::SameAs(0);
pub(super) const ELEMENT: Returns = Returns::Computed(element_type);
const TEST: Returns = Returns::Always(DataType::Boolean);
const TEXT: Returns = Returns::Always(DataType::Utf8View);
const LIST_OF_FIRST: Returns =
    Returns::Computed(|types, _| DataType::new_list(types.first().cloned().unwrap_or(DataType::Null), true));

pub(super) fn all() -> Vec<Function> {
    let positions = Returns::Always(DataType::new_list(DataType::Int32, true));
    vec![
        builtin("make_array", [overload(&[Rest], LIST_OF_FIRST, make)]),
        builtin("array_fill", [overload(&[Any, List], LIST_OF_FIRST, fill)]),
        builtin(
            "array_element",
            [overload(&[List, Integer], ELEMENT, |arguments| element(arguments, from_start))],
        ),
        builtin(
            "array_extract",
            [overload(&[List, Integer], ELEMENT, |arguments| element(arguments, from_either_end))],
        ),
        builtin("element_at", [overload(&[List, Integer], ELEMENT, element_at)]).example(
            "element_at(array[10, 20], -1)",
            "Null past either end, and an error for 0. It also gives a map's value",
        ),
        builtin(
            "array_slice",
            [overload(&[List, Integer, Integer], SAME, |arguments| slice(arguments, from_start))],
        ),
        builtin(
            "array_signed_slice",
            [overload(&[List, Integer, Integer], SAME, |arguments| slice(arguments, from_either_end))],
        )
        .example(
            "array_slice(array[1, 2, 3], -2, -1)",
            "From one position to another. Unlike `a[-1]`, it and `array_extract` count back from the end",
        ),
        builtin("trim_array", [overload(&[List, Integer], SAME, trim)]),
        builtin("array_sort", [overload(&[List], SAME, sort)]),
        builtin("array_reverse", [overload(&[List], SAME, reverse)]).example("reverse(array[1, 2, 3])", ""),
        builtin("array_flatten", [overload(&[List], ELEMENT, flatten)]),
        builtin("array_cat", [overload(&[Any, Any], SAME, concatenate)]),
        builtin("array_remove", [overload(&[List, Any], SAME, substitute)]),
        builtin("array_replace", [overload(&[List, Any, Any], SAME, substitute)]),
        builtin("array_position", [overload(&[List, Any, Integer], COUNT, position).optional(1)]),
        builtin("array_positions", [overload(&[List, Any], positions, all_positions)]),
        builtin("array_has_all", [overload(&[List, List], TEST, |arguments| has(arguments, true))]),
        builtin("array_has_any", [overload(&[List, List], TEST, |arguments| has(arguments, false))]),
        builtin("array_bucket", [overload(&[List, Any], COUNT, bucket)]),
        builtin("array_to_string", [overload(&[List, Text, Any], TEXT, to_string).optional(1)]),
        builtin("cardinality", [overload(&[List], COUNT, cardinality)]),
        builtin("array_ndims", [overload(&[List], COUNT, count_dimensions)]),
        builtin("array_dims", [overload(&[List], TEXT, describe_dimensions)]),
        builtin(
            "array_length array_upper",
            [overload(&[List, Integer], COUNT, |arguments| bound(arguments, usize::MAX))],
        ),
        builtin("array_lower", [overload(&[List, Integer], COUNT, |arguments| bound(arguments, 1))]),
    ]
}

fn element_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    match &types[0] {
        DataType::List(element) => element.data_type().clone(),
        _ => DataType::Null,
    }
}

pub(super) fn elements(lists: &Value) -> &ArrayRef {
    lists.array.as_list::<i32>().values()
}

fn span_at(lists: &ListArray, index: usize) -> Range<usize> {
    let offsets = lists.value_offsets();
    if lists.is_valid(index) { offsets[index] as usize..offsets[index + 1] as usize } else { 0..0 }
}

/// Where a row's list lies among the [`elements`]. A null has none.
pub(super) fn span(lists: &Value, row: usize) -> Range<usize> {
    span_at(lists.array.as_list(), lists.index(row))
}

/// Orders values of two arrays by their indices. A null equals a null, and follows all else.
pub(super) fn order(left: &ArrayRef, right: &ArrayRef) -> Result<impl Fn(usize, usize) -> Ordering + use<>> {
    let options = SortOptions { descending: false, nulls_first: false };
    Ok(make_comparator(&crossdock_keys::normalize(left), &crossdock_keys::normalize(right), options)?)
}

/// `pick` adds a row's elements, each as a source and an index in it. It returns `false` for a null.
pub(super) fn assemble(
    arguments: &Arguments,
    sources: &[&ArrayRef],
    mut pick: impl FnMut(usize, &mut Vec<(usize, usize)>) -> Result<bool>,
) -> Result<ArrayRef> {
    arguments.map_lists(&mut pick, |picked| match sources {
        [] => Ok(new_empty_array(&DataType::Null)),
        _ => Ok(interleave(&sources.iter().map(|source| source.as_ref()).collect::<Vec<_>>(), &picked)?),
    })
}

/// Each result is some of its list's own elements.
pub(super) fn assemble_own<Indices: Iterator<Item = usize>>(
    arguments: &Arguments,
    choose: impl Fn(usize) -> Result<Indices>,
) -> Result<ArrayRef> {
    assemble(arguments, &[elements(&arguments.values[0])], |row, picked| {
        picked.extend(choose(row)?.map(|index| (0, index)));
        Ok(true)
    })
}

fn make(arguments: &Arguments) -> Result<ArrayRef> {
    let sources: Vec<_> = arguments.values.iter().map(|value| &value.array).collect();
    assemble(arguments, &sources, |row, picked| {
        // An array of nothing but empty arrays has no element, and so no dimension.
        let is_empty =
            |value: &Value| matches!(value.data_type(), DataType::List(_)) && span(value, row).is_empty();
        if !arguments.values.iter().all(is_empty) {
            picked.extend(arguments.values.iter().map(|value| value.index(row)).enumerate());
        }
        Ok(true)
    })
    .and_then(rectangular)
}

fn fill(arguments: &Arguments) -> Result<ArrayRef> {
    let (value, sizes) = (&arguments.values[0], &arguments.values[1]);
    let counts = elements(sizes).as_primitive_opt::<Int32Type>().filter(|counts| counts.null_count() == 0);
    assemble(arguments, &[&value.array], |row, picked| {
        let Some(&[count @ 0..=i32::MAX]) = counts.map(|counts| &counts.values()[span(sizes, row)]) else {
            return Err(ErrorKind::Unsupported.with("array_fill is supported for one dimension only"));
        };
        picked.extend((0..count).map(|_| (0, value.index(row))));
        Ok(true)
    })
}

/// Turns a position as it was written into one that counts from 1, in an array of the given length.
type Counting = fn(i64, usize) -> i64;

/// In PostgreSQL's subscripts, a negative position lies before the array.
fn from_start(position: i64, _length: usize) -> i64 {
    position
}

/// In other dialects' functions, -1 is the last element.
fn from_either_end(position: i64, length: usize) -> i64 {
    if position < 0 { position + length as i64 + 1 } else { position }
}

/// As in Trino and Spark, which refuse the position 0.
fn element_at(arguments: &Arguments) -> Result<ArrayRef> {
    let position = arguments.read::<Int64Type>(1);
    if (0..arguments.rows).any(|row| !arguments.is_null(row) && position(row) == 0) {
        return Err(ErrorKind::InvalidArgument.with("element_at counts from 1, or back from -1"));
    }
    element(arguments, from_either_end)
}

fn element(arguments: &Arguments, counting: Counting) -> Result<ArrayRef> {
    let (lists, position) = (&arguments.values[0], arguments.read::<Int64Type>(1));
    let index = |row| {
        let mut all = span(lists, row);
        let position = usize::try_from(counting(position(row), all.len())).ok();
        let skipped = position.filter(|_| !arguments.is_null(row))?.checked_sub(1)?;
        all.nth(skipped).map(|index| index as i32)
    };
    Ok(crate::take(elements(lists), &(0..arguments.rows).map(index).collect::<Int32Array>())?)
}

fn slice(arguments: &Arguments, counting: Counting) -> Result<ArrayRef> {
    let [first, last] = [1, 2].map(|index| arguments.read::<Int64Type>(index));
    assemble_own(arguments, |row| {
        let all = span(&arguments.values[0], row);
        let after = |count: i64| all.start + count.clamp(0, all.len() as i64) as usize;
        Ok(after(counting(first(row), all.len()).saturating_sub(1))..after(counting(last(row), all.len())))
    })
}

fn trim(arguments: &Arguments) -> Result<ArrayRef> {
    let count = arguments.read::<Int64Type>(1);
    assemble_own(arguments, |row| match (span(&arguments.values[0], row), usize::try_from(count(row))) {
        (all, Ok(count)) if count <= all.len() => Ok(all.start..all.end - count),
        _ => Err(ErrorKind::InvalidArgument.with("number of elements to trim is out of range")),
    })
}

fn sort(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = &arguments.values[0];
    let order = order(elements(lists), elements(lists))?;
    let mut indices = Vec::new();
    assemble(arguments, &[elements(lists)], |row, picked| {
        indices.extend(span(lists, row));
        stop::sort_by(&mut indices, |&left, &right| order(left, right));
        picked.extend(indices.drain(..).map(|index| (0, index)));
        stop::check().map(|()| true)
    })
}

fn reverse(arguments: &Arguments) -> Result<ArrayRef> {
    assemble_own(arguments, |row| Ok(span(&arguments.values[0], row).rev()))
}

/// Takes away one dimension.
fn flatten(arguments: &Arguments) -> Result<ArrayRef> {
    let outer = &arguments.values[0];
    let inner = elements(outer).as_list_opt().ok_or_else(|| ErrorKind::TypeMismatch.with("array is flat"))?;
    assemble(arguments, &[inner.values()], |row, picked| {
        picked.extend(span(outer, row).flat_map(|list| span_at(inner, list)).map(|index| (0, index)));
        Ok(true)
    })
}

fn concatenate(arguments: &Arguments) -> Result<ArrayRef> {
    let sides = &arguments.values;
    assemble(arguments, &[elements(&sides[0]), elements(&sides[1])], |row, picked| {
        for (source, side) in sides.iter().enumerate() {
            picked.extend(span(side, row).map(|index| (source, index)));
        }
        Ok(sides.iter().any(|side| side.array.is_valid(side.index(row))))
    })
    .and_then(rectangular)
}

/// Puts the third argument, or nothing if there is none, in the place of each that equals the second.
fn substitute(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, old, new) = (&arguments.values[0], &arguments.values[1], arguments.values.get(2));
    let order = order(elements(lists), &old.array)?;
    assemble(arguments, &[elements(lists), &new.unwrap_or(old).array], |row, picked| {
        picked.extend(span(lists, row).filter_map(|index| match order(index, old.index(row)) {
            Ordering::Equal => new.map(|new| (1, new.index(row))),
            _ => Some((0, index)),
        }));
        Ok(true)
    })
}

/// Calls `visit` with the row and the position of each element that equals the second argument, in their order.
pub(super) fn search(arguments: &Arguments, mut visit: impl FnMut(usize, i32)) -> Result<()> {
    let (lists, wanted) = (&arguments.values[0], &arguments.values[1]);
    if lists.constant || !wanted.constant || wanted.data_type().is_nested() {
        let order = order(elements(lists), &wanted.array)?;
        for row in 0..arguments.rows {
            let found =
                span(lists, row).zip(1..).filter(|(index, _)| order(*index, wanted.index(row)).is_eq());
            found.for_each(|(_, position)| visit(row, position));
        }
        return Ok(());
    }
    let all = Value::column(elements(lists).clone());
    let equal = kernels::binary(IsNotDistinctFrom, &all, wanted, &DataType::Boolean, &Room::new(0))?;
    let offsets = lists.array.as_list::<i32>().value_offsets();
    let mut row = 0;
    for index in equal.rows_that_are(true, all.array.len())?.set_indices() {
        while offsets[row + 1] as usize <= index {
            row += 1;
        }
        if !arguments.is_null(row) {
            visit(row, index as i32 - offsets[row] + 1);
        }
    }
    Ok(())
}

fn position(arguments: &Arguments) -> Result<ArrayRef> {
    let start = arguments.read::<Int64Type>(2);
    let mut firsts = vec![0; arguments.rows];
    search(arguments, |row, position| {
        if firsts[row] == 0 && i64::from(position) >= start(row) {
            firsts[row] = position;
        }
    })?;
    let is_found = flags_of(&firsts, |position| position > 0);
    Ok(Arc::new(Int32Array::new(firsts.into(), Some(is_found.into()))))
}

fn all_positions(arguments: &Arguments) -> Result<ArrayRef> {
    let mut found = Vec::new();
    search(arguments, |row, position| found.push((row as u32, position)))?;
    let mut found = found.into_iter().peekable();
    let add = |row, positions: &mut Vec<i32>| {
        let own = found.peeking_take_while(|&(owner, _)| owner as usize == row);
        positions.extend(own.map(|(_, position)| position));
        Ok(true)
    };
    arguments.map_lists(add, |positions| Ok(Arc::new(Int32Array::from(positions))))
}

/// Whether the first list holds all, or else any, of the second's elements. It never holds a null.
fn has(arguments: &Arguments, all: bool) -> Result<ArrayRef> {
    let (held, wanted) = (&arguments.values[0], &arguments.values[1]);
    let (order, nulls) = (order(elements(held), elements(wanted))?, elements(wanted).logical_nulls());
    arguments.collect::<_, arrow::array::BooleanArray>(|row| {
        let is_held = |index| {
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index))
                && span(held, row).any(|other| order(other, index).is_eq())
        };
        for index in span(wanted, row) {
            stop::check()?;
            if is_held(index) != all {
                return Ok(Some(!all));
            }
        }
        Ok(Some(all))
    })
}

/// `width_bucket` with its arguments the other way round: how many thresholds a value has reached.
fn bucket(arguments: &Arguments) -> Result<ArrayRef> {
    let (thresholds, value) = (&arguments.values[0], &arguments.values[1]);
    let (order, is_known) = (order(elements(thresholds), &value.array)?, value.valid(arguments.rows));
    arguments.collect::<_, Int32Array>(|row| {
        if is_known.value(row) && span(thresholds, row).any(|index| elements(thresholds).is_null(index)) {
            return Err(ErrorKind::NullArgument.with("thresholds array must not contain NULLs"));
        }
        let reached = span(thresholds, row).take_while(|&index| order(index, value.index(row)).is_le());
        Ok(is_known.value(row).then(|| reached.count() as i32))
    })
}

fn to_string(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, separator) = (&arguments.values[0], arguments.text(1));
    let (texts, null) = (shown(elements(lists))?, arguments.nullable_text(2)?);
    arguments.map_text(|row, result| {
        let spell = |index| if texts.is_valid(index) { Some(texts.value(index)) } else { null.get(row) };
        for (position, text) in span(lists, row).filter_map(spell).enumerate() {
            result.extend([if position > 0 { separator(row) } else { "" }, text]);
        }
        Ok(true)
    })
}

fn cardinality(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = &arguments.values[0];
    let array = lists.array.as_list::<i32>();
    arguments.map::<Int32Type>(|row| Ok(array.value_length(lists.index(row))))
}

/// The least and the greatest length in each dimension, which may differ in a file's lists. An empty array has no dimensions.
fn dimensions(lists: &Value, row: usize) -> impl Iterator<Item = (usize, usize)> {
    let first = (lists.array.as_list::<i32>(), lists.index(row)..lists.index(row) + 1);
    let levels = std::iter::successors(Some(first), |(lists, rows)| {
        let offsets = lists.value_offsets();
        Some((lists.values().as_list_opt()?, offsets[rows.start] as usize..offsets[rows.end] as usize))
    });
    levels
        .map_while(|(lists, rows)| rows.map(|row| span_at(lists, row).len()).minmax().into_option())
        .take_while(|&(_, greatest)| greatest > 0)
}

fn only_length((least, greatest): (usize, usize)) -> Result<i32> {
    if least < greatest {
        return Err(ErrorKind::ArrayDimensions
            .with(format!(
                "a dimension has no length, since its arrays have from {least} to {greatest} elements"
            ))
            .with_hint("Ask for the length of one of them, as in cardinality(element_at(a, 1))."));
    }
    Ok(greatest as i32)
}

fn count_dimensions(arguments: &Arguments) -> Result<ArrayRef> {
    let count = |row| dimensions(&arguments.values[0], row).count() as i32;
    arguments.collect::<_, Int32Array>(|row| Ok(Some(count(row)).filter(|&count| count > 0)))
}

fn describe_dimensions(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_text(|row, result| {
        for lengths in dimensions(&arguments.values[0], row) {
            result.push_str(&format!("[1:{}]", only_length(lengths)?));
        }
        Ok(!result.is_empty())
    })
}

/// The position in a dimension that is nearest to `limit`.
fn bound(arguments: &Arguments, limit: usize) -> Result<ArrayRef> {
    let wanted = arguments.read::<Int64Type>(1);
    arguments.collect::<_, Int32Array>(|row| {
        let found = dimensions(&arguments.values[0], row).zip(1..).find(|(_, number)| *number == wanted(row));
        found.map(|((least, greatest), _)| only_length((least.min(limit), greatest.min(limit)))).transpose()
    })
}
