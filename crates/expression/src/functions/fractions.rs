//! Finds the few sorted rows that a percentile of a list of fractions depends on.

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use crossdock_protocol::Result;

use super::arguments::Arguments;
use super::signature::Parameter::{Integer, List};
use super::signature::{Function, Returns, builtin, overload};

/// `(fractions, number, count)`: whether that row of so many may decide the percentile of one of the fractions.
pub const NEAR_FRACTION: &str = "_near_fraction";

/// The ranks that decide a percentile lie within this many of its fraction of the count.
pub const RANK_MARGIN: f64 = 3.0;

pub(super) fn all() -> Vec<Function> {
    vec![builtin(
        NEAR_FRACTION,
        [overload(&[List, Integer, Integer], Returns::Always(DataType::Boolean), is_near)],
    )]
}

fn is_near(arguments: &Arguments) -> Result<ArrayRef> {
    let [number, count] = [1, 2].map(|index| arguments.read::<Int64Type>(index));
    let lists = arguments.values[0].array.as_list::<i32>();
    let elements = crate::cast(lists.values(), &DataType::Float64)?;
    let elements = elements.as_primitive::<Float64Type>().values();
    // What a null element holds is looked for too, which is harmless.
    let (mut latest, mut sorted) = (&elements[..0], Vec::new());
    arguments.collect::<_, BooleanArray>(|row| {
        let offsets = &lists.offsets()[arguments.values[0].index(row)..];
        let fractions = &elements[offsets[0] as usize..offsets[1] as usize];
        if !std::ptr::eq(fractions, latest) && fractions != latest {
            sorted = fractions.iter().copied().filter(|fraction| fraction.is_finite()).collect();
            sorted.sort_by(f64::total_cmp);
        }
        latest = fractions;
        let distance = |fraction: &f64| fraction * count(row) as f64 - number(row) as f64;
        let next = sorted.get(sorted.partition_point(|fraction| distance(fraction) < -RANK_MARGIN));
        Ok(Some(next.is_some_and(|fraction| distance(fraction) <= RANK_MARGIN)))
    })
}
