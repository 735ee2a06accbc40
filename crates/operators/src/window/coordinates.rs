//! Places the values of an order key on one line of 128-bit integers, for `RANGE` frames.
//!
//! The line ascends in the order of the rows, whatever the key's direction. Nulls lie at its very
//! ends, and arithmetic stops short of them, so no offset overflows or reaches a null.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use crossdock_expression::add_interval;
use crossdock_keys::normalize;
use crossdock_plan::{BinaryOperator, Interval, SortKey};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

const MICROSECONDS_PER_DAY: i128 = 86_400_000_000;

pub(super) fn coordinates(values: &ArrayRef, key: SortKey) -> Result<Vec<i128>> {
    Ok(oriented(ascending(values)?, values, key))
}

/// The coordinates of the values that lie `offset` after, or before, each of `values` in the order.
pub(super) fn shifted(
    values: &ArrayRef,
    key: SortKey,
    offset: &ScalarValue,
    after: bool,
    is_end: bool,
) -> Result<Vec<i128>> {
    let upwards = after != key.descending;
    let offset = offset.to_array()?;
    let places = match (values.data_type(), offset.data_type()) {
        (DataType::Float32 | DataType::Float64, _) => {
            let offset = cast(&offset, &DataType::Float64)?.as_primitive::<Float64Type>().value(0);
            let offset = if upwards { offset } else { -offset };
            // Infinity less infinity takes in every number, at whichever end of the frame.
            let outermost = if is_end != key.descending { f64::INFINITY } else { f64::NEG_INFINITY };
            let shift = |value: f64| {
                if (value + offset).is_nan() && !value.is_nan() { outermost } else { value + offset }
            };
            let shifted = cast(values, &DataType::Float64)?
                .as_primitive::<Float64Type>()
                .unary::<_, Float64Type>(shift);
            ascending(&(Arc::new(shifted) as ArrayRef))?
        }
        (DataType::Date32 | DataType::Timestamp(..), DataType::Interval(_)) => {
            let moments = match values.data_type() {
                DataType::Date32 => cast(values, &DataType::Timestamp(TimeUnit::Microsecond, None))?,
                _ => values.clone(),
            };
            let operator = if upwards { BinaryOperator::Add } else { BinaryOperator::Subtract };
            ascending(&add_interval(&moments, operator, offset)?)?
        }
        (value_type, _) => {
            let distance = match value_type {
                DataType::Decimal128(_, scale) => {
                    ascending(&cast(&offset, &DataType::Decimal128(38, *scale))?)?[0]
                }
                // As when an interval is added to a time, its months and days do not count.
                DataType::Time64(_)
                    if let Some(offset) = offset.as_primitive_opt::<IntervalMonthDayNanoType>() =>
                {
                    Interval::from(offset.value(0)).microseconds.into()
                }
                DataType::Date32 => ascending(&offset)?[0] * MICROSECONDS_PER_DAY,
                _ => ascending(&offset)?[0],
            };
            let distance = if upwards { distance } else { -distance };
            ascending(values)?.into_iter().map(|place| place.saturating_add(distance)).collect()
        }
    };
    Ok(oriented(places, values, key))
}

fn oriented(mut places: Vec<i128>, values: &ArrayRef, key: SortKey) -> Vec<i128> {
    for place in &mut places {
        *place = (*place).clamp(1 - i128::MAX, i128::MAX - 1) * if key.descending { -1 } else { 1 };
    }
    if let Some(nulls) = values.logical_nulls() {
        let end = if key.nulls_first { -i128::MAX } else { i128::MAX };
        (!nulls.inner()).set_indices().for_each(|row| places[row] = end);
    }
    places
}

/// Dates, times and intervals are in microseconds. A month is 30 days, as PostgreSQL compares it.
fn ascending(values: &ArrayRef) -> Result<Vec<i128>> {
    let integers = |unit: i128| -> Result<Vec<i128>> {
        let integers = cast(values, &DataType::Int64)?;
        Ok(integers
            .as_primitive::<Int64Type>()
            .values()
            .iter()
            .map(|&value| i128::from(value) * unit)
            .collect())
    };
    match values.data_type() {
        DataType::Null => Ok(vec![0; values.len()]),
        DataType::Decimal128(..) => Ok(values.as_primitive::<Decimal128Type>().values().to_vec()),
        DataType::UInt64 => ascending(&cast(values, &DataType::Decimal128(20, 0))?),
        DataType::Date32 => integers(MICROSECONDS_PER_DAY),
        DataType::Timestamp(..) | DataType::Time64(_) | DataType::Duration(_) => integers(1),
        integer if integer.is_integer() => integers(1),
        DataType::Float32 | DataType::Float64 => {
            let doubles = normalize(&cast(values, &DataType::Float64)?);
            let place = |value: &f64| i128::from(value.abs().to_bits()) * if *value < 0.0 { -1 } else { 1 };
            Ok(doubles.as_primitive::<Float64Type>().values().iter().map(place).collect())
        }
        DataType::Interval(_) => {
            let intervals = cast(values, &DataType::Interval(IntervalUnit::MonthDayNano))?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>().values().iter();
            Ok(intervals.map(|&interval| Interval::from(interval).length()).collect())
        }
        other => {
            Err(ErrorKind::Unsupported.with(format!("RANGE with an offset is not supported for {other}")))
        }
    }
}
