//! Functions that build, shift and convert dates, timestamps and intervals.
//!
//! A timestamp with a zone is an instant, and its type names the zone in which it is taken apart. The
//! binder gives the session's zone to the arguments and the result of each call.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, TimestampMicrosecondArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Float64Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_plan::{Extension, Interval, TimeTz};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::arguments::{Arguments, Compiled};
use super::signature::Parameter::{self, Date, Float, Integer, Text, Time, Timestamp};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{Zone, is_infinite_date, is_infinite_timestamp, time_tz};
use crate::kernels::temporal::{
    DAY_MICROSECONDS, INTERVAL, TIMESTAMP, interval_length, interval_of_microseconds,
};

const AN_INTERVAL: Returns = Returns::Always(INTERVAL);

/// 1970-01-01, counted from the first day of the year 1.
const EPOCH_DAY: i32 = 719_163;

/// Its first moment, in microseconds since 1970.
pub(super) const YEAR_2000: i64 = 10_957 * DAY_MICROSECONDS;

pub(super) fn all() -> Vec<Function> {
    let time = Returns::Always(DataType::Time64(TimeUnit::Microsecond));
    const INTERVAL_PARTS: &[Parameter] = &[Integer, Integer, Integer, Integer, Integer, Integer, Float];
    vec![
        builtin("age", [overload(&[Timestamp, Timestamp], AN_INTERVAL, age)]),
        builtin(
            "date_bin",
            [overload(&[Parameter::Interval, Timestamp, Timestamp], Returns::SameAs(1), date_bin)
                .optional(1)],
        ),
        builtin(
            "timezone",
            [&[Text, Timestamp], &[Parameter::Interval, Timestamp]]
                .map(|parameters| overload(parameters, Returns::Computed(other_kind), timezone)),
        ),
        builtin(
            "round_seconds",
            [
                overload(
                    &[Timestamp, Integer],
                    Returns::SameAs(0),
                    round_seconds::<TimestampMicrosecondType>,
                ),
                overload(&[Time, Integer], Returns::SameAs(0), round_seconds::<Time64MicrosecondType>),
                overload(&[Parameter::Interval, Integer], Returns::SameAs(0), round_interval),
            ],
        ),
        builtin(
            "make_date",
            [overload(&[Integer, Integer, Integer], Returns::Always(DataType::Date32), |arguments| {
                let date = date_from_parts(arguments);
                arguments.map::<Date32Type>(|row| date(row).map(days_of))
            })],
        ),
        builtin(
            "make_time",
            [overload(&[Integer, Integer, Float], time, |arguments| {
                arguments.map::<Time64MicrosecondType>(time_from_parts(arguments, 0))
            })],
        ),
        builtin(
            "make_timestamp",
            [overload(&INTERVAL_PARTS[1..], Returns::Always(TIMESTAMP), make_timestamp)],
        ),
        builtin(
            "make_timestamptz",
            [overload(&INTERVAL_PARTS[1..], Returns::Always(zoned_timestamp()), make_timestamp)],
        ),
        builtin(
            "isfinite",
            [&[Date], &[Timestamp], &[Parameter::Time], &[Parameter::Interval]]
                .map(|parameters| overload(parameters, Returns::Always(DataType::Boolean), is_finite)),
        ),
        builtin("make_interval", [overload(INTERVAL_PARTS, AN_INTERVAL, make_interval).optional(7)]),
        builtin(
            "justify_hours",
            [overload(&[Parameter::Interval], AN_INTERVAL, |arguments| justify(arguments, true, false))],
        ),
        builtin(
            "justify_days",
            [overload(&[Parameter::Interval], AN_INTERVAL, |arguments| justify(arguments, false, true))],
        ),
        builtin(
            "justify_interval",
            [overload(&[Parameter::Interval], AN_INTERVAL, |arguments| justify(arguments, true, true))],
        ),
    ]
}

pub(super) fn zoned_timestamp() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

pub(super) fn overflow() -> Error {
    ErrorKind::DatetimeOverflow.with("date/time field value out of range")
}

#[inline]
pub(super) fn date_of(timestamp: i64) -> Result<NaiveDate> {
    NaiveDate::from_num_days_from_ce_opt(timestamp.div_euclid(DAY_MICROSECONDS) as i32 + EPOCH_DAY)
        .ok_or_else(overflow)
}

pub(super) fn days_of(date: NaiveDate) -> i32 {
    date.num_days_from_ce() - EPOCH_DAY
}

pub(super) fn midnight(date: NaiveDate) -> i64 {
    i64::from(days_of(date)) * DAY_MICROSECONDS
}

fn is_finite(arguments: &Arguments) -> Result<ArrayRef> {
    let moments = arguments.first()?;
    Ok(Arc::new(match moments.data_type() {
        DataType::Date32 => {
            BooleanArray::from_unary(moments.as_primitive::<Date32Type>(), |days| !is_infinite_date(days))
        }
        DataType::Timestamp(..) => {
            BooleanArray::from_unary(moments.as_primitive::<TimestampMicrosecondType>(), |timestamp| {
                !is_infinite_timestamp(timestamp)
            })
        }
        _ => BooleanArray::new(arrow::buffer::BooleanBuffer::new_set(moments.len()), moments.logical_nulls()),
    }))
}

fn date_from_parts(arguments: &Arguments) -> impl Fn(usize) -> Result<NaiveDate> {
    let [year, month, day] = [0, 1, 2].map(|index| arguments.read::<Int64Type>(index));
    let date = move |row| {
        // There is no year zero: the one before 1 is -1.
        let year = i32::try_from(year(row)).ok().filter(|&year| year != 0)?;
        NaiveDate::from_ymd_opt(
            year + i32::from(year < 0),
            month(row).try_into().ok()?,
            day(row).try_into().ok()?,
        )
    };
    move |row| date(row).ok_or_else(overflow)
}

fn time_from_parts(arguments: &Arguments, first: usize) -> impl Fn(usize) -> Result<i64> {
    let [hour, minute] = [first, first + 1].map(|index| arguments.read::<Int64Type>(index));
    let second = arguments.read::<Float64Type>(first + 2);
    move |row| match (hour(row), minute(row), second(row)) {
        (hour @ 0..24, minute @ 0..60, second @ 0.0..=60.0) => {
            Ok((hour * 60 + minute) * 60_000_000 + (second * 1e6).round_ties_even() as i64)
        }
        (24, 0, 0.0) => Ok(DAY_MICROSECONDS),
        _ => Err(overflow()),
    }
}

fn make_timestamp(arguments: &Arguments) -> Result<ArrayRef> {
    let (date, time) = (date_from_parts(arguments), time_from_parts(arguments, 3));
    let zone = Zone::of(&arguments.result);
    arguments.map::<TimestampMicrosecondType>(|row| Ok(zone.instant(midnight(date(row)?) + time(row)?)))
}

#[inline]
fn interval(months: i128, days: i128, microseconds: i128) -> Result<IntervalMonthDayNano> {
    Interval::new(months, days, microseconds).and_then(Interval::packed).ok_or_else(overflow)
}

fn make_interval(arguments: &Arguments) -> Result<ArrayRef> {
    let (parts, seconds) = (
        [0, 1, 2, 3, 4, 5].map(|index| arguments.read::<Int64Type>(index)),
        arguments.read::<Float64Type>(6),
    );
    arguments.map::<IntervalMonthDayNanoType>(|row| {
        let part = |index: usize| i128::from(parts[index](row));
        let [years, months, weeks, days, hours, minutes] =
            [part(0), part(1), part(2), part(3), part(4), part(5)];
        if seconds(row).is_nan() || seconds(row).abs() * 1e6 >= i64::MAX as f64 {
            return Err(overflow());
        }
        let microseconds =
            (hours * 60 + minutes) * 60_000_000 + i128::from((seconds(row) * 1e6).round_ties_even() as i64);
        interval(years * 12 + months, weeks * 7 + days, microseconds)
    })
}

/// Turns 24 hours into a day, or 30 days into a month, or both, leaving those parts with one sign.
fn justify(arguments: &Arguments, hours: bool, days: bool) -> Result<ArrayRef> {
    let (value, day) = (arguments.read::<IntervalMonthDayNanoType>(0), i128::from(DAY_MICROSECONDS));
    arguments.map::<IntervalMonthDayNanoType>(|row| {
        let (mut carried, mut kept) = (Interval::from(value(row)), Interval::default());
        if !hours {
            kept.microseconds = std::mem::take(&mut carried.microseconds);
        }
        if !days {
            kept.months = std::mem::take(&mut carried.months);
        }
        let total = carried.length();
        let months = if days { total / day / 30 } else { 0 };
        interval(
            months + i128::from(kept.months),
            total / day - months * 30,
            total % day + i128::from(kept.microseconds),
        )
    })
}

/// Reads a timestamp argument as the clocks in its zone show it.
pub(super) fn local_times(arguments: &Arguments, index: usize) -> impl Fn(usize) -> i64 {
    let zone = Zone::of(arguments.values[index].data_type());
    let value = arguments.read::<TimestampMicrosecondType>(index);
    move |row| zone.local(value(row))
}

pub(super) fn named_zone(name: &str) -> Result<Zone> {
    Zone::named(name).ok_or_else(|| match Zone::is_refused(name) {
        true => ErrorKind::Unsupported
            .with(format!("the time zone \"{name}\" is not supported"))
            .with_hint("Give the zone's full name, such as Europe/Moscow."),
        false => ErrorKind::InvalidArgument.with(format!("time zone \"{name}\" not recognized")),
    })
}

fn age(arguments: &Arguments) -> Result<ArrayRef> {
    let [end, start] = [0, 1].map(|index| local_times(arguments, index));
    let [last, first] = [0, 1].map(|index| arguments.read::<TimestampMicrosecondType>(index));
    arguments.map::<IntervalMonthDayNanoType>(|row| {
        // In an hour that clocks repeat, the later instant may show the earlier time.
        let is_negative = last(row) < first(row);
        let (earlier, later) = if is_negative { (end(row), start(row)) } else { (start(row), end(row)) };
        let (from, to) = (date_of(earlier)?, date_of(later)?);
        let mut months = (to.year() - from.year()) * 12 + to.month() as i32 - from.month() as i32;
        let mut rest = (i64::from(to.day()) - i64::from(from.day())) * DAY_MICROSECONDS
            + (later - midnight(to))
            - (earlier - midnight(from));
        if rest < 0 {
            months -= 1;
            rest += i64::from(from.num_days_in_month()) * DAY_MICROSECONDS;
        }
        let age = IntervalMonthDayNano { months, ..interval_of_microseconds(rest) };
        Ok(if is_negative { age.wrapping_neg() } else { age })
    })
}

fn date_bin(arguments: &Arguments) -> Result<ArrayRef> {
    let stride = arguments.read::<IntervalMonthDayNanoType>(0);
    let [value, origin] = [1, 2].map(|index| arguments.read::<TimestampMicrosecondType>(index));
    arguments.map::<TimestampMicrosecondType>(|row| {
        if stride(row).months != 0 {
            return Err(ErrorKind::Unsupported
                .with("timestamps cannot be binned into intervals containing months or years"));
        }
        if is_infinite_timestamp(value(row)) {
            return Ok(value(row));
        }
        let step = i64::try_from(interval_length(stride(row))).ok().filter(|&step| step > 0);
        let binned = || value(row).checked_sub(value(row).checked_sub(origin(row))?.rem_euclid(step?));
        binned().ok_or_else(overflow)
    })
}

/// A timestamp with a zone for one without, and the other way round.
fn other_kind(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    if types[1] == TIMESTAMP { zoned_timestamp() } else { TIMESTAMP }
}

/// `AT TIME ZONE`: what clocks there show at a moment, or the moment at which they show a time.
fn timezone(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.read::<TimestampMicrosecondType>(1);
    let mut zones = zones_in(arguments);
    let is_to_local = arguments.result == TIMESTAMP;
    if is_to_local
        && arguments.values[0].constant
        && let Ok(zone) = zones(0)
    {
        let instants = arguments.values[1].array.as_primitive::<TimestampMicrosecondType>();
        let local = zone.all_local(instants.values().clone());
        return Ok(Arc::new(TimestampMicrosecondArray::new(local, arguments.nulls.clone())));
    }
    arguments.map::<TimestampMicrosecondType>(|row| {
        let zone = zones(row)?;
        Ok(if is_to_local { zone.local(value(row)) } else { zone.instant(value(row)) })
    })
}

/// The zone that the first argument names in each row, by its text or as an interval.
pub(super) fn zones_in(arguments: &Arguments) -> impl FnMut(usize) -> Result<Zone> {
    let mut zones = Compiled::new();
    let mut read = move |row| match arguments.values[0].data_type() {
        DataType::Utf8View => zones.get(arguments.text(0)(row), named_zone).map(|zone| *zone),
        _ => fixed_zone(arguments.read::<IntervalMonthDayNanoType>(0)(row)),
    };
    let constant = arguments.values[0].constant.then(|| read(0).ok()).flatten();
    #[inline(always)]
    move |row| constant.map_or_else(|| read(row), Ok)
}

fn fixed_zone(offset: IntervalMonthDayNano) -> Result<Zone> {
    if offset.months != 0 || offset.days != 0 {
        return Err(ErrorKind::InvalidArgument.with("a time zone must not include months or days"));
    }
    Ok(Zone::Fixed(offset.nanoseconds / 1_000_000_000))
}

/// To the nearest value with this many digits after the point in its seconds.
fn rounded(microseconds: i64, digits: i64) -> i64 {
    let unit = 10_i64.pow(6 - digits.clamp(0, 6) as u32);
    microseconds.saturating_add(microseconds.signum() * unit / 2) / unit * unit
}

fn round_seconds<T: ArrowPrimitiveType<Native = i64>>(arguments: &Arguments) -> Result<ArrayRef> {
    let (value, digits) = (arguments.read::<T>(0), arguments.read::<Int64Type>(1));
    arguments.map::<T>(|row| Ok(rounded_moment(value(row), digits(row), &arguments.result)))
}

pub(super) fn rounded_moment(microseconds: i64, digits: i64, data_type: &DataType) -> i64 {
    if is_infinite_timestamp(microseconds) {
        return microseconds;
    }
    // PostgreSQL counts timestamps from the year 2000, and rounds a half away from there.
    let origin = if matches!(data_type, DataType::Timestamp(..)) { YEAR_2000 } else { 0 };
    rounded(microseconds.saturating_sub(origin), digits).saturating_add(origin)
}

/// Rounds times, timestamps or intervals, or arrays of them, to so many digits after the point.
pub fn with_second_digits(moments: &ArrayRef, digits: u8) -> Result<ArrayRef> {
    super::conversions::map_elements(moments, &|moments| {
        let data_type = moments.data_type();
        if Extension::of(data_type) == Some(Extension::TimeTz) {
            let round = |packed| {
                let value = TimeTz::unpacked(packed);
                TimeTz { microseconds: rounded(value.microseconds, digits.into()), ..value }.packed()
            };
            return time_tz::from_packed(time_tz::packed(moments)?.unary_opt(round), data_type);
        }
        if let Some(intervals) = moments.as_primitive_opt::<IntervalMonthDayNanoType>() {
            let round = |value| rounded_interval(value, digits.into());
            return Ok(Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(round)?));
        }
        let microseconds = arrow::compute::cast(moments, &DataType::Int64)?;
        let round = |value| rounded_moment(value, digits.into(), data_type);
        Ok(arrow::compute::cast(
            &microseconds.as_primitive::<Int64Type>().unary::<_, Int64Type>(round),
            data_type,
        )?)
    })
}

fn round_interval(arguments: &Arguments) -> Result<ArrayRef> {
    let (value, digits) = (arguments.read::<IntervalMonthDayNanoType>(0), arguments.read::<Int64Type>(1));
    arguments.map::<IntervalMonthDayNanoType>(|row| rounded_interval(value(row), digits(row)))
}

fn rounded_interval(value: IntervalMonthDayNano, digits: i64) -> Result<IntervalMonthDayNano> {
    let Interval { months, days, microseconds } = value.into();
    interval(months.into(), days.into(), rounded(microseconds, digits).into())
}
