//! Arithmetic on dates, times, timestamps and intervals.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use chrono::{Months, NaiveDate};
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::Interval;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::{arithmetic, division_by_zero, out_of_range};
use crate::cast::{Zone, cast, is_infinite_date, is_infinite_timestamp};
use crate::value::{Pair, Value};

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// See [`Interval::length`].
#[inline]
pub fn interval_length(interval: IntervalMonthDayNano) -> i128 {
    Interval::from(interval).length()
}

/// An interval as an array holds it, or an error if it is out of range or missing.
pub fn packed(interval: Option<Interval>) -> Result<IntervalMonthDayNano> {
    interval.and_then(Interval::packed).ok_or_else(|| out_of_range(&INTERVAL))
}

/// Whole days, and the rest.
pub fn interval_of_microseconds(microseconds: i64) -> IntervalMonthDayNano {
    IntervalMonthDayNano::new(
        0,
        (microseconds / DAY_MICROSECONDS) as i32,
        microseconds % DAY_MICROSECONDS * 1000,
    )
}

pub fn arithmetic(operator: BinaryOperator, pair: Pair, result: &DataType) -> Result<ArrayRef> {
    use DataType::{Date32, Float64, Int64, Interval, Time64, Timestamp};
    let Pair { left, right } = pair;
    let with = |left: &Value, right: &Value| arithmetic(operator, Pair { left, right }, result);
    let to = |value: &Value, data_type: &DataType| value.map(|array| cast(array, data_type));
    let sign = if operator == Subtract { -1 } else { 1 };
    let overflow = || out_of_range(result);
    Ok(match (left.data_type(), operator, right.data_type()) {
        (Interval(_) | Time64(_), Add, Date32) | (Interval(_), Add, Timestamp(..) | Time64(_)) => {
            with(right, left)?
        }
        (number, Add | Multiply, _) if number.is_numeric() => with(right, left)?,
        (Interval(_), Multiply | Divide, Float64) => {
            Arc::new(pair.try_map::<IntervalMonthDayNanoType, Float64Type, IntervalMonthDayNanoType>(
                |interval, number| match operator {
                    Multiply => packed(scale_interval(interval.into(), |part| part * number)),
                    _ if number == 0.0 => Err(division_by_zero()),
                    _ => packed(scale_interval(interval.into(), |part| part / number)),
                },
            )?)
        }
        (Interval(_), Multiply | Divide, number) if number.is_numeric() => with(left, &to(right, &Float64)?)?,
        (Date32, Subtract, Date32) => {
            let days = pair.try_map::<Date32Type, Date32Type, Int64Type>(|left, right| {
                Ok(i64::from(left) - i64::from(right))
            })?;
            match result {
                Interval(_) => Arc::new(days.unary::<_, IntervalMonthDayNanoType>(|days| {
                    IntervalMonthDayNano::new(0, days as i32, 0)
                })),
                _ => Arc::new(days),
            }
        }
        (Date32, Add | Subtract, Int64) => {
            Arc::new(pair.try_map::<Date32Type, Int64Type, Date32Type>(|date, days| {
                if is_infinite_date(date) {
                    return Ok(date);
                }
                let moved = i32::try_from(i128::from(date) + i128::from(sign) * i128::from(days));
                moved.ok().filter(|&moved| !is_infinite_date(moved)).ok_or_else(overflow)
            })?)
        }
        (Date32, Add | Subtract, number) if number.is_integer() => with(left, &to(right, &Int64)?)?,
        (Date32, Add, Time64(_)) => with(left, &to(right, &INTERVAL)?)?,
        (Date32, Add | Subtract, Interval(_)) if *result != Date32 => with(&to(left, &TIMESTAMP)?, right)?,
        (Date32, Subtract, other @ Timestamp(..)) => with(&to(left, other)?, right)?,
        (other @ Timestamp(..), Subtract, Date32) => with(left, &to(right, other)?)?,
        (Timestamp(..), Subtract, Timestamp(..)) => Arc::new(
            pair.try_map::<TimestampMicrosecondType, TimestampMicrosecondType, IntervalMonthDayNanoType>(
                |left, right| {
                    finite(left)?
                        .checked_sub(finite(right)?)
                        .map(interval_of_microseconds)
                        .ok_or_else(overflow)
                },
            )?,
        ),
        (Timestamp(_, None), Add | Subtract, Interval(_)) if has_no_months(right) => Arc::new(
            pair.try_map::<TimestampMicrosecondType, IntervalMonthDayNanoType, TimestampMicrosecondType>(
                |timestamp, interval| {
                    let step = if is_infinite_timestamp(timestamp) { 0 } else { interval_length(interval) };
                    i64::try_from(i128::from(timestamp) + i128::from(sign) * step).map_err(|_| overflow())
                },
            )?,
        ),
        (zoned @ Timestamp(..), Add | Subtract, Interval(_)) => {
            let zone = Zone::of(zoned);
            let moved = pair
                .try_map::<TimestampMicrosecondType, IntervalMonthDayNanoType, TimestampMicrosecondType>(
                    |instant, step| {
                        let step = if operator == Subtract { step.checked_neg() } else { Some(step) };
                        step.and_then(|step| later_by(instant, step.into(), zone)).ok_or_else(overflow)
                    },
                )?;
            Arc::new(moved.with_data_type(zoned.clone()))
        }
        (Interval(_), Add | Subtract, Interval(_)) => add_intervals(operator, pair)?,
        (Time64(_), Subtract, Time64(_)) => with(&to(left, &INTERVAL)?, &to(right, &INTERVAL)?)?,
        (Time64(_), Add | Subtract, Interval(_)) => {
            Arc::new(pair.try_map::<Time64MicrosecondType, IntervalMonthDayNanoType, Time64MicrosecondType>(
                |time, interval| {
                    Ok((time + sign * (interval.nanoseconds / 1000)).rem_euclid(DAY_MICROSECONDS))
                },
            )?)
        }
        _ => arithmetic::by_arrow(operator, pair, result)?,
    })
}

/// For a calculation with a date or a timestamp that another system stored as infinite.
pub fn infinite_moment() -> Error {
    ErrorKind::DatetimeOverflow.with("cannot calculate with an infinite date or timestamp")
}

fn finite(timestamp: i64) -> Result<i64> {
    if is_infinite_timestamp(timestamp) { Err(infinite_moment()) } else { Ok(timestamp) }
}

fn add_intervals(operator: BinaryOperator, pair: Pair) -> Result<ArrayRef> {
    let combine = if operator == Subtract { Interval::checked_sub } else { Interval::checked_add };
    Ok(Arc::new(
        pair.try_map::<IntervalMonthDayNanoType, IntervalMonthDayNanoType, IntervalMonthDayNanoType>(
            |left, right| packed(combine(left.into(), right.into())),
        )?,
    ))
}

/// `timestamps + interval` or `timestamps - interval`, for one interval.
pub fn add_interval(timestamps: &ArrayRef, operator: BinaryOperator, interval: ArrayRef) -> Result<ArrayRef> {
    let (left, right) = (&Value::column(timestamps.clone()), &Value { array: interval, constant: true });
    arithmetic(operator, Pair { left, right }, timestamps.data_type())
}

/// Months and days move the calendar in `zone`, so a day may be 23 or 25 hours. The rest is elapsed time.
pub(crate) fn later_by(mut instant: i64, step: Interval, zone: Zone) -> Option<i64> {
    if is_infinite_timestamp(instant) {
        return Some(instant);
    }
    if step.months != 0 {
        let moment = zone.local(instant);
        let local = NaiveDate::from_epoch_days(moment.div_euclid(DAY_MICROSECONDS) as i32)?;
        let months = Months::new(step.months.unsigned_abs());
        let moved =
            if step.months < 0 { local.checked_sub_months(months) } else { local.checked_add_months(months) };
        instant = zone.instant(
            i64::from(moved?.to_epoch_days()) * DAY_MICROSECONDS + moment.rem_euclid(DAY_MICROSECONDS),
        );
    }
    if step.days != 0 {
        instant = zone
            .instant(zone.local(instant).checked_add(i64::from(step.days).checked_mul(DAY_MICROSECONDS)?)?);
    }
    instant.checked_add(step.microseconds)
}

fn has_no_months(intervals: &Value) -> bool {
    let intervals = intervals.array.as_primitive_opt::<IntervalMonthDayNanoType>();
    intervals.is_some_and(|intervals| intervals.values().iter().all(|interval| interval.months == 0))
}

/// Scales each part.
pub fn scale_interval(interval: Interval, scale: impl Fn(f64) -> f64) -> Option<Interval> {
    interval_of_fractions(
        [interval.months.into(), interval.days.into(), interval.microseconds as f64].map(scale),
    )
}

/// A fraction of a month becomes days, and a fraction of a day becomes time.
pub fn interval_of_fractions([months, days, microseconds]: [f64; 3]) -> Option<Interval> {
    let whole = [months as i64, days as i64, microseconds as i64];
    if whole.map(|part| part as f64) == [months, days, microseconds] && whole[2] < i64::MAX {
        return Interval::new(whole[0].into(), whole[1].into(), whole[2].into());
    }
    let spilled_days = (months.fract() * 30.0 * 1e6).round() / 1e6;
    let spilled_time = ((days.fract() + spilled_days.fract()) * DAY_MICROSECONDS as f64).round();
    let days = days.trunc() + spilled_days.trunc() + (spilled_time / DAY_MICROSECONDS as f64).trunc();
    let microseconds = (microseconds + spilled_time % DAY_MICROSECONDS as f64).round_ties_even();
    let is_finite = months.is_finite() && days.is_finite() && microseconds.is_finite();
    Interval::new(months as i128, days as i128, microseconds as i128).filter(|_| is_finite)
}
