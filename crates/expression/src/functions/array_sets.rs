//! Trino's functions of arrays, most of which treat an array as a set. In a set, a null equals a null.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::datatypes::{DataType, Int64Type};
use arrow::row::{Row, Rows};
use crossdock_keys::KeyEncoder;
use crossdock_protocol::{ErrorKind, Result};
use hashbrown::HashSet;

use super::arguments::Arguments;
use super::arrays::{ELEMENT, assemble, assemble_own, elements, order, search, span};
use super::signature::Parameter::{Any, Integer, List};
use super::signature::{Function, Returns, builtin, overload, restated};
use crate::stop;
use crate::value::Value;

const SAME: Returns = Returns::SameAs(0);
const TEST: Returns = Returns::Always(DataType::Boolean);
/// Up to this many keys, comparing with each is faster than hashing.
const FEW_KEYS: usize = 12;

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("array.contains", [overload(&[List, Any], TEST, contains)])
            .example("contains(array[1, 2], 2)", "Null if the value is not found and an element is null"),
        builtin("array_distinct", [overload(&[List], SAME, union)])
            .example("array_distinct(array[2, 1, 2])", "Keeps the first of equal elements"),
        builtin("array_union", [overload(&[List, List], SAME, union)])
            .example("array_union(array[1, 2], array[2, 3])", "Without duplicates"),
        builtin("array_intersect", [overload(&[List, List], SAME, |both| sift(both, true))])
            .example("array_intersect(array[1, 2], array[2, 3])", "Without duplicates"),
        builtin("array_except", [overload(&[List, List], SAME, |both| sift(both, false))])
            .example("array_except(array[1, 2], array[2, 3])", "Without duplicates"),
        builtin("arrays_overlap", [overload(&[List, List], TEST, overlap)])
            .example("arrays_overlap(array[1, 2], array[2, 3])", "Null if only a null could match"),
        builtin("array_min", [overload(&[List], ELEMENT, |list| extreme(list, std::cmp::Ordering::Less))])
            .example("array_min(array[3, 9, 1])", "Null if an element is"),
        builtin("array_max", [overload(&[List], ELEMENT, |list| extreme(list, std::cmp::Ordering::Greater))])
            .example("array_max(array[3, 9, 1])", "Null if an element is"),
        builtin("slice", [overload(&[List, Integer, Integer], SAME, slice)])
            .example("slice(array[1, 2, 3, 4], -3, 2)", "From a position, so many elements"),
        restated("array_first").example("array_first(array[3, 9])", ""),
        restated("array_last").example("array_last(array[3, 9])", ""),
        restated("array_join").example(
            "array_join(array['a', null], '-', '?')",
            "Nulls are skipped without the third argument",
        ),
        restated("flatten").example("flatten(array[array[1], array[2]])", "Takes away one dimension"),
    ]
}

/// The functions that take a lambda. The binder computes it for all elements, and the kernels here read its results.
pub(super) fn with_lambdas() -> Vec<Function> {
    vec![
        restated("transform list_transform").example("transform(array[1, 2], x -> x * 10)", ""),
        restated("filter list_filter").example("filter(array[1, -2, 3], x -> x > 0)", ""),
        builtin("any_match", [overload(&[List], TEST, |tests| decide(tests, true, true))])
            .example("any_match(array[1, 9], x -> x > 8)", "Null if only a null leaves it open"),
        builtin("all_match", [overload(&[List], TEST, |tests| decide(tests, false, false))])
            .example("all_match(array[1, 9], x -> x > 8)", "Null if only a null leaves it open"),
        builtin("none_match", [overload(&[List], TEST, |tests| decide(tests, true, false))])
            .example("none_match(array[1, 9], x -> x > 9)", "Null if only a null leaves it open"),
        restated("zip_with").example(
            "zip_with(array[1, 2], array[10], (x, y) -> x + y)",
            "Pads the shorter array with nulls",
        ),
        restated("reduce").example(
            "reduce(array[1, 2, 3], 0, (s, x) -> s + x, s -> s * 2)",
            "Folds the elements into a state. The last lambda is optional",
        ),
        restated("map_filter").example("map_filter(map(array['a', 'b'], array[1, 2]), (k, v) -> v > 1)", ""),
        restated("transform_keys").example(
            "transform_keys(map(array['a'], array[1]), (k, v) -> upper(k))",
            "Equal keys are an error",
        ),
        restated("transform_values")
            .example("transform_values(map(array['a'], array[1]), (k, v) -> v + 1)", ""),
    ]
}

/// Bytes for each of `values`, which are equal just where the values are.
pub(super) fn keys_of(values: &ArrayRef) -> Result<Rows> {
    KeyEncoder::equality(&[values.data_type().clone()])?.encode(std::slice::from_ref(values))
}

/// The keys of one row.
#[derive(Default)]
struct Set<'a> {
    first: Vec<Row<'a>>,
    others: HashSet<Row<'a>>,
}

impl<'a> Set<'a> {
    fn clear(&mut self) {
        self.first.clear();
        if !self.others.is_empty() {
            self.others = HashSet::new();
        }
    }

    fn contains(&self, key: Row<'a>) -> bool {
        self.first.contains(&key) || self.others.contains(&key)
    }

    /// Returns whether the key is new.
    fn insert(&mut self, key: Row<'a>) -> Result<bool> {
        if self.first.contains(&key) {
            return Ok(false);
        }
        if self.first.len() < FEW_KEYS {
            self.first.push(key);
            return Ok(true);
        }
        stop::check().map(|()| self.others.insert(key))
    }

    fn refill(&mut self, keys: &'a Rows, mut indices: Range<usize>) -> Result<()> {
        self.clear();
        indices.try_for_each(|index| self.insert(keys.row(index)).map(drop))
    }
}

/// The distinct elements of all the arguments.
fn union(arguments: &Arguments) -> Result<ArrayRef> {
    let sources: Vec<_> = arguments.values.iter().map(elements).collect();
    let keys = sources.iter().map(|source| keys_of(source)).collect::<Result<Vec<_>>>()?;
    let mut seen = Set::default();
    assemble(arguments, &sources, |row, picked| {
        seen.clear();
        for (source, lists) in arguments.values.iter().enumerate() {
            for index in span(lists, row) {
                if seen.insert(keys[source].row(index))? {
                    picked.push((source, index));
                }
            }
        }
        Ok(true)
    })
}

/// The distinct elements of the first array that the second has, or else those that it lacks.
fn sift(arguments: &Arguments, keeps_shared: bool) -> Result<ArrayRef> {
    let (left, right) = (&arguments.values[0], &arguments.values[1]);
    let (keys, other_keys) = (keys_of(elements(left))?, keys_of(elements(right))?);
    let (mut seen, mut others) = (Set::default(), Set::default());
    assemble(arguments, &[elements(left)], |row, picked| {
        if !right.constant || others.first.is_empty() {
            others.refill(&other_keys, span(right, row))?;
        }
        seen.clear();
        for index in span(left, row) {
            if others.contains(keys.row(index)) == keeps_shared && seen.insert(keys.row(index))? {
                picked.push((0, index));
            }
        }
        Ok(true)
    })
}

/// Tells whether a row's list has a null.
fn null_finder(lists: &Value) -> impl Fn(usize) -> bool {
    let nulls = elements(lists).logical_nulls().filter(|nulls| nulls.null_count() > 0);
    move |row| nulls.as_ref().is_some_and(|nulls| span(lists, row).any(|index| nulls.is_null(index)))
}

fn overlap(arguments: &Arguments) -> Result<ArrayRef> {
    let (left, right) = (&arguments.values[0], &arguments.values[1]);
    let (keys, other_keys) = (keys_of(elements(left))?, keys_of(elements(right))?);
    let (nulls, has_null) = (elements(left).logical_nulls(), [left, right].map(null_finder));
    let mut others = Set::default();
    arguments.collect::<_, BooleanArray>(|row| {
        if !right.constant || others.first.is_empty() {
            others.refill(&other_keys, span(right, row))?;
        }
        let is_shared = |index| {
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)) && others.contains(keys.row(index))
        };
        let is_found = span(left, row).any(is_shared);
        let is_empty = span(left, row).is_empty() || span(right, row).is_empty();
        Ok((is_found || is_empty || !has_null.iter().any(|has_null| has_null(row))).then_some(is_found))
    })
}

fn contains(arguments: &Arguments) -> Result<ArrayRef> {
    let mut is_found = vec![false; arguments.rows];
    search(arguments, |row, _| is_found[row] = true)?;
    let (has_null, is_known) = (null_finder(&arguments.values[0]), arguments.values[1].valid(arguments.rows));
    arguments.collect::<_, BooleanArray>(|row| {
        Ok((is_known.value(row) && (is_found[row] || !has_null(row))).then_some(is_found[row]))
    })
}

/// The element that is `wanted` beside all the others.
fn extreme(arguments: &Arguments, wanted: std::cmp::Ordering) -> Result<ArrayRef> {
    let lists = &arguments.values[0];
    let (order, has_null) = (order(elements(lists), elements(lists))?, null_finder(lists));
    let best = |row| {
        let best =
            span(lists, row).reduce(|best, index| if order(index, best) == wanted { index } else { best });
        best.filter(|_| !has_null(row)).map(|index| index as u32)
    };
    Ok(crate::take(elements(lists), &(0..arguments.rows).map(best).collect::<UInt32Array>())?)
}

fn slice(arguments: &Arguments) -> Result<ArrayRef> {
    let [start, length] = [1, 2].map(|index| arguments.read::<Int64Type>(index));
    assemble_own(arguments, |row| {
        let all = span(&arguments.values[0], row);
        let length = usize::try_from(length(row))
            .map_err(|_| ErrorKind::InvalidArgument.with("the length of a slice must not be negative"))?;
        let skipped = match start(row) {
            0 => return Err(ErrorKind::InvalidArgument.with("slice counts from 1, or back from -1")),
            start @ 1.. => start as usize - 1,
            start => all.len().checked_sub(start.unsigned_abs() as usize).unwrap_or(all.len()),
        };
        Ok(all.skip(skipped).take(length))
    })
}

/// Gives `outcome` for a list of booleans that has the `decisive` one, and its opposite if none could be that.
fn decide(arguments: &Arguments, decisive: bool, outcome: bool) -> Result<ArrayRef> {
    let lists = &arguments.values[0];
    let tests = elements(lists).as_boolean_opt();
    let tests = tests.ok_or_else(|| ErrorKind::TypeMismatch.with("the elements must be booleans"))?;
    let has_null = null_finder(lists);
    arguments.collect::<_, BooleanArray>(|row| {
        Ok(match span(lists, row).any(|index| tests.value(index) == decisive && tests.is_valid(index)) {
            true => Some(outcome),
            false => (!has_null(row)).then_some(!outcome),
        })
    })
}
