//! The steps from which the binder builds the operators and functions of `timetz`.

use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Int64Type, Time64MicrosecondType, TimestampMicrosecondType};
use crossdock_plan::TimeTz;
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::Arguments;
use super::calendar::zones_in;
use super::signature::Parameter::{Any, Interval, Text, Time, Timestamp};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::time_tz::{from_packed, packed};
use crate::kernels::temporal::DAY_MICROSECONDS;

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("timetz.offset", [overload(&[Any], Returns::Always(DataType::Int64), offset_seconds)]),
        builtin("timetz.with_time", [overload(&[Time, Any], Returns::SameAs(1), with_time)]),
        builtin(
            "timetz.in_zone",
            [&[Text, Timestamp, Any], &[Interval, Timestamp, Any]]
                .map(|parameters| overload(parameters, Returns::SameAs(2), in_zone)),
        ),
    ]
}

fn last_argument(arguments: &Arguments) -> Result<TimestampMicrosecondArray> {
    let values = arguments.values[arguments.values.len() - 1].clone().into_array(arguments.rows)?;
    packed(&crate::cast(&values, &crossdock_plan::Extension::TimeTz.data_type())?)
}

fn offset_seconds(arguments: &Arguments) -> Result<ArrayRef> {
    Ok(Arc::new(
        last_argument(arguments)?.unary::<_, Int64Type>(|value| TimeTz::unpacked(value).offset_seconds),
    ))
}

/// Applies `change` to the last argument of each row.
fn changed(
    arguments: &Arguments,
    mut change: impl FnMut(usize, TimeTz) -> Result<TimeTz>,
) -> Result<ArrayRef> {
    let values = last_argument(arguments)?;
    let too_far = || ErrorKind::InvalidArgument.with("time zone displacement out of range");
    let results = arguments.collect::<_, TimestampMicrosecondArray>(|row| {
        change(row, TimeTz::unpacked(values.value(row)))?.packed().map(Some).ok_or_else(too_far)
    })?;
    from_packed(results.to_data().into(), &arguments.result)
}

fn with_time(arguments: &Arguments) -> Result<ArrayRef> {
    let time = arguments.read::<Time64MicrosecondType>(0);
    changed(arguments, |row, value| Ok(TimeTz { microseconds: time(row), ..value }))
}

/// `AT TIME ZONE`. As in PostgreSQL, a place stands for the offset that it has now, which is the second argument.
fn in_zone(arguments: &Arguments) -> Result<ArrayRef> {
    let now = arguments.read::<TimestampMicrosecondType>(1);
    let mut zone = zones_in(arguments);
    changed(arguments, |row, value| {
        let offset_seconds = (zone(row)?.local(now(row)) - now(row)) / 1_000_000;
        let moved = value.microseconds + (offset_seconds - value.offset_seconds) * 1_000_000;
        Ok(TimeTz { microseconds: moved.rem_euclid(DAY_MICROSECONDS), offset_seconds })
    })
}
