//! The kernels of functions whose results each have their own scale. An operand is a decimal or a [`Numeric`].

use std::cell::Cell;

use arrow::array::{ArrayRef, make_array};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_plan::Numeric;
use crossdock_plan::number::{Number, Rounding, Small};
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::Arguments;
use super::signature::Returns;
use crate::kernels::marks;
use crate::kernels::numeric::{map_rows, map_values};
use crate::stop;

/// The type of a power or a logarithm.
pub(super) const INEXACT: Returns = Returns::Computed(|types, _| Numeric::inexact(types).data_type());
pub(super) const WHOLE: Returns = Returns::Computed(|_, _| Numeric::EXACT.with_scale(0).data_type());

/// A row has what `quick` gives, or else what `general` does. A function of one argument is given it twice.
pub(super) fn apply(
    arguments: &Arguments,
    quick: impl Fn(Small, Small) -> Option<Small>,
    general: fn(&Number, &Number) -> Result<Number>,
) -> Result<ArrayRef> {
    let last = arguments.values.len() - 1;
    let small = [arguments.small_numbers(0)?, arguments.small_numbers(last)?];
    let any = [arguments.numbers(0)?, arguments.numbers(last)?];
    let quick = |row| quick(small[0](row)?, small[1](row)?);
    let general = |row| stop::check().and_then(|()| general(&any[0](row), &any[1](row)));
    map_rows(arguments.rows, arguments.nulls.clone(), &arguments.result, quick, general)
}

pub(super) fn abs(arguments: &Arguments) -> Result<ArrayRef> {
    let quick = |value: Small| Some(Small { units: value.units.checked_abs()?, ..value });
    let values = arguments.first()?;
    let sizes = map_values(&values, &arguments.result, quick, |value| value.abs())?;
    marks::inherit(sizes, &values)
}

pub(super) fn sign(arguments: &Arguments) -> Result<ArrayRef> {
    let quick = |value: Small| Some(Small { units: value.units.signum(), scale: 0 });
    map_values(&arguments.first()?, &arguments.result, quick, |value| Number::whole(value.sign()))
}

pub(super) fn round(arguments: &Arguments, rounding: Rounding) -> Result<ArrayRef> {
    let value = &arguments.values[0];
    let numbers = crossdock_plan::number::Numbers::of(&value.array)?;
    let places = arguments.read::<Int64Type>(1);
    let rounded = map_rows(
        arguments.rows,
        arguments.nulls.clone(),
        &arguments.result,
        |row| numbers.small(value.index(row))?.rounded_anywhere(places(row), rounding),
        |row| Ok(numbers.get(value.index(row)).rounded(places(row), rounding)),
    )?;
    marks::inherit(rounded, &value.array)
}

pub(super) fn factorial(arguments: &Arguments) -> Result<ArrayRef> {
    let count = arguments.read::<Int64Type>(0);
    let product = |row| match count(row) {
        ..0 => Err(ErrorKind::OutOfRange.with("factorial of a negative number is undefined")),
        count => (1..=count)
            .try_fold(Number::whole(1), |product, next| product.times(&Number::whole(next)).bounded()),
    };
    // The factorial of 34 has over 128 bits.
    let small: Vec<i128> = (0..34).map(|count| (1..=count).product()).collect();
    let quick = |row| Some(Small { units: *small.get(count(row) as usize)?, scale: 0 });
    map_rows(arguments.rows, arguments.nulls.clone(), &arguments.result, quick, product)
}

/// As a double, a value on the edge between two buckets could fall into either.
pub(super) fn width_bucket(arguments: &Arguments) -> Result<ArrayRef> {
    let [value, low, high] = [arguments.numbers(0)?, arguments.numbers(1)?, arguments.numbers(2)?];
    let count = arguments.read::<Int64Type>(3);
    let small = [arguments.small_numbers(0)?, arguments.small_numbers(1)?, arguments.small_numbers(2)?];
    let quick = |row| {
        let distance = small[0](row)?.minus(small[1](row)?)?;
        let width = small[2](row)?.minus(small[1](row)?)?;
        let earlier = distance.times(Small { units: count(row).into(), scale: 0 })?.whole_quotient(width)?;
        let is_before = distance.units.signum() == -width.units.signum();
        Some(if is_before { 0 } else { earlier.units.min(count(row).into()) as i32 + 1 })
    };
    arguments.map::<Int32Type>(|row| {
        if !(1..i64::from(i32::MAX)).contains(&count(row)) {
            return Err(invalid_buckets());
        }
        if let Some(bucket) = quick(row) {
            return Ok(bucket);
        }
        let [distance, width] = [value(row), high(row)].map(|bound| bound.minus(&low(row)));
        if width.is_zero() {
            return Err(invalid_buckets());
        }
        if distance.sign() == -width.sign() {
            return Ok(0);
        }
        let earlier = distance.times(&Number::whole(count(row))).whole_quotient(&width)?;
        Ok(i64::try_from(earlier.units).unwrap_or(i64::MAX).min(count(row)) as i32 + 1)
    })
}

pub(super) fn invalid_buckets() -> crossdock_protocol::Error {
    ErrorKind::InvalidBuckets.with("width_bucket needs a positive count, and finite bounds that differ")
}

/// Drops the trailing zeros of each number whose place in `target` has a [`Numeric`].
pub(super) fn trim_scales(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    map_numerics(array, target, |array, target| {
        // A column's values tend to need about as many places as its earlier ones did.
        let most_places = Cell::new(0);
        let note = |trimmed: &Small| most_places.set(most_places.get().max(trimmed.scale));
        let quick =
            |value: Small| value.trimmed_from(most_places.get()).or_else(|| value.trimmed().inspect(note));
        map_values(array, target, quick, Number::trimmed)
    })
}

/// Makes inexact numbers of the decimals in a column of quotients. They keep the column's scale.
pub(super) fn stored_quotients(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    map_numerics(array, target, |array, target| map_values(array, target, Some, |number| number))
}

/// Has `convert` make each part of `target`, at any depth, that is a [`Numeric`] there or in `array`.
pub(super) fn map_numerics(
    array: &ArrayRef,
    target: &DataType,
    convert: fn(&ArrayRef, &DataType) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let parts = match target {
        _ if Numeric::of(target).or(Numeric::of(array.data_type())).is_some() => {
            return convert(array, target);
        }
        DataType::List(part) | DataType::Map(part, _) => std::slice::from_ref(part),
        DataType::Struct(members) => members,
        _ => return Ok(array.clone()),
    };
    let data = array.to_data();
    let children = data.child_data().iter().zip(parts);
    let children = children.map(|(child, part)| {
        Ok(map_numerics(&make_array(child.clone()), part.data_type(), convert)?.to_data())
    });
    let children = children.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().data_type(target.clone()).child_data(children).build()?))
}
