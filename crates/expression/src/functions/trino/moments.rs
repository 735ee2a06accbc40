//! Trino's calendar. A zone is an argument here, so each row may have its own, and the label of a timestamp's type
//! counts for nothing.

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{
    DataType, Date32Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType,
};
use chrono::{Datelike, Months};
use crossdock_plan::Interval;
use crossdock_protocol::Result;

use super::guards::{invalid, plain, unsupported};
use super::moment_text::{self, SECOND, rounded, zone_named};
use crate::cast::Zone;
use crate::functions::arguments::{Arguments, Compiled};
use crate::functions::calendar::{date_of, days_of, midnight, overflow, zoned_timestamp};
use crate::functions::signature::Parameter::{self, Integer, Text, Time, Timestamp};
use crate::functions::signature::{Function, Returns, builtin, overload};
use crate::kernels::temporal::{DAY_MICROSECONDS, INTERVAL, packed};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

pub(super) fn all() -> Vec<Function> {
    let roundings = [
        overload(&[Timestamp, Integer], Returns::SameAs(0), round_timestamps),
        overload(&[Time, Integer], Returns::SameAs(0), round_times),
    ];
    let instant = overload(&[Timestamp, Text, Timestamp], Returns::Always(zoned_timestamp()), instant);
    vec![
        builtin("trino.round_seconds", roundings),
        // It gives the instant. The zone is there for the binder to find again.
        builtin("trino.zoned", [overload(&[Timestamp, Text], Returns::SameAs(0), zoned)]),
        builtin("trino.instant", [instant.optional(1)]),
        plain("trino.local", &[Timestamp, Text], TIMESTAMP, local),
        plain("trino.with_sure_time", &[Timestamp], TIMESTAMP, with_sure_time),
        plain("trino.zone_name", &[Text], DataType::Utf8View, zone_name),
        plain("trino.written_zone", &[Text], DataType::Utf8View, |texts| written_zone(texts, false)),
        plain("trino.iso_zone", &[Text], DataType::Utf8View, |texts| written_zone(texts, true)),
        plain("trino.iso_timestamp", &[Text], TIMESTAMP, iso_timestamp),
        plain("trino.iso_date", &[Text], DataType::Date32, iso_date),
        plain("trino.date_diff", &[Text, Timestamp, Timestamp], DataType::Int64, difference),
        plain("trino.microseconds", &[Timestamp], DataType::Int64, |moments| {
            let moment = moments.read::<TimestampMicrosecondType>(0);
            moments.map::<Int64Type>(|row| Ok(moment(row)))
        }),
        plain("trino.interval", &[Integer, Integer], INTERVAL, interval),
        plain("trino.months", &[Parameter::Interval], DataType::Int64, months),
    ]
}

fn round_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let (moment, digits) = (arguments.read::<TimestampMicrosecondType>(0), arguments.read::<Int64Type>(1));
    arguments.map::<TimestampMicrosecondType>(|row| Ok(rounded(moment(row), digits(row))))
}

fn round_times(arguments: &Arguments) -> Result<ArrayRef> {
    let (time, digits) = (arguments.read::<Time64MicrosecondType>(0), arguments.read::<Int64Type>(1));
    arguments.map::<Time64MicrosecondType>(|row| Ok(rounded(time(row), digits(row)) % DAY_MICROSECONDS))
}

fn zoned(arguments: &Arguments) -> Result<ArrayRef> {
    let instant = arguments.read::<TimestampMicrosecondType>(0);
    arguments.map::<TimestampMicrosecondType>(|row| Ok(instant(row)))
}

/// Gives its argument. Before 1970, Trino casts a timestamp with a fraction to a time that is a second early.
fn with_sure_time(arguments: &Arguments) -> Result<ArrayRef> {
    let moment = arguments.read::<TimestampMicrosecondType>(0);
    arguments.map::<TimestampMicrosecondType>(|row| match moment(row) {
        early @ ..0 if early % SECOND != 0 => {
            Err(unsupported("casting a timestamp before 1970 that has a fraction of a second to time"))
        }
        moment => Ok(moment),
    })
}

fn zones(arguments: &Arguments) -> impl FnMut(usize) -> Result<Zone> {
    let (name, mut compiled) = (arguments.text(1), Compiled::new());
    move |row| compiled.get(name(row), |name| Ok(zone_named(name)?.0)).copied()
}

fn local(arguments: &Arguments) -> Result<ArrayRef> {
    let (instant, mut zone) = (arguments.read::<TimestampMicrosecondType>(0), zones(arguments));
    arguments.map::<TimestampMicrosecondType>(|row| Ok(zone(row)?.local(instant(row))))
}

/// A time that happens twice has the offset of the third argument, or without one is the earlier.
fn instant(arguments: &Arguments) -> Result<ArrayRef> {
    let [local, like] = [0, 2].map(|index| arguments.read::<TimestampMicrosecondType>(index));
    let mut zone = zones(arguments);
    arguments.map::<TimestampMicrosecondType>(|row| {
        let (zone, local) = (zone(row)?, local(row));
        let like =
            if arguments.values.len() > 2 { like(row) } else { local.saturating_sub(DAY_MICROSECONDS) };
        Ok(instant_like(zone, local, like))
    })
}

/// The instant at which the zone's clocks show `local`. Of two, it is the one with the offset that they have at `like`.
pub(super) fn instant_like(zone: Zone, local: i64, like: i64) -> i64 {
    let preferred = local.saturating_sub(zone.local(like) - like);
    if zone.local(preferred) == local { preferred } else { zone.instant(local) }
}

fn zone_name(arguments: &Arguments) -> Result<ArrayRef> {
    let (name, mut compiled) = (arguments.text(0), Compiled::new());
    arguments.map_text(|row, text| {
        text.push_str(&compiled.get(name(row), zone_named)?.1);
        Ok(true)
    })
}

fn not_a_moment(text: &str) -> crossdock_protocol::Error {
    invalid(&format!("not a valid date or timestamp: \"{text}\""))
}

/// The zone in a timestamp's text, which may be empty.
fn written_zone(arguments: &Arguments, is_iso: bool) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.collect::<_, StringViewArray>(|row| {
        let parsed = match is_iso {
            true => moment_text::parse_iso_timestamp(text(row)),
            false => moment_text::parse_timestamp(text(row), 6),
        };
        Ok(Some(parsed.ok_or_else(|| not_a_moment(text(row)))?.1))
    })
}

fn iso_timestamp(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map::<TimestampMicrosecondType>(|row| {
        Ok(moment_text::parse_iso_timestamp(text(row)).ok_or_else(|| not_a_moment(text(row)))?.0)
    })
}

fn iso_date(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map::<Date32Type>(|row| {
        let mut rest = text(row);
        let date = moment_text::iso_date(&mut rest).filter(|_| rest.is_empty());
        date.map(days_of).ok_or_else(|| match text(row).parse::<u32>() {
            Ok(_) => unsupported("an ISO date of only digits, which Trino takes for a far year,"),
            Err(_) => not_a_moment(text(row)),
        })
    })
}

enum Unit {
    Months(i64),
    Microseconds(i64),
}

fn unit_named(name: &str) -> Result<Unit> {
    Ok(match name.to_ascii_lowercase().as_str() {
        "year" => Unit::Months(12),
        "quarter" => Unit::Months(3),
        "month" => Unit::Months(1),
        "week" => Unit::Microseconds(7 * DAY_MICROSECONDS),
        "day" => Unit::Microseconds(DAY_MICROSECONDS),
        "hour" => Unit::Microseconds(3600 * SECOND),
        "minute" => Unit::Microseconds(60 * SECOND),
        "second" => Unit::Microseconds(SECOND),
        "millisecond" => Unit::Microseconds(1000),
        _ => return Err(invalid(&format!("'{name}' is not a valid field"))),
    })
}

/// The whole units from one time to another, each without what follows its milliseconds.
fn difference(arguments: &Arguments) -> Result<ArrayRef> {
    let [start, end] = [1, 2].map(|index| arguments.read::<TimestampMicrosecondType>(index));
    let (name, mut units) = (arguments.text(0), Compiled::new());
    arguments.map::<Int64Type>(|row| {
        let [start, end] =
            [start(row), end(row)].map(|moment| moment.saturating_sub(moment.rem_euclid(1000)));
        match *units.get(name(row), unit_named)? {
            Unit::Microseconds(length) => Ok(end.checked_sub(start).ok_or_else(overflow)? / length),
            Unit::Months(length) if end < start => Ok(-whole_months(end, start)? / length),
            Unit::Months(length) => Ok(whole_months(start, end)? / length),
        }
    })
}

/// From the 31st, a month is whole on the last day of a shorter one.
fn whole_months(start: i64, end: i64) -> Result<i64> {
    let (first, last) = (date_of(start)?, date_of(end)?);
    let months = (last.year() - first.year()) * 12 + last.month() as i32 - first.month() as i32;
    let reached = first.checked_add_months(Months::new(months as u32)).ok_or_else(overflow)?;
    Ok(i64::from(months) - i64::from(midnight(reached) + (start - midnight(first)) > end))
}

/// Of so many months and milliseconds. Trino's days all have 24 hours, so the days of an interval stay zero.
fn interval(arguments: &Arguments) -> Result<ArrayRef> {
    let [months, milliseconds] = [0, 1].map(|index| arguments.read::<Int64Type>(index));
    arguments.map::<IntervalMonthDayNanoType>(|row| {
        let parts = i32::try_from(months(row)).ok().zip(milliseconds(row).checked_mul(1000));
        packed(parts.map(|(months, microseconds)| Interval { months, days: 0, microseconds }))
    })
}

fn months(arguments: &Arguments) -> Result<ArrayRef> {
    let interval = arguments.read::<IntervalMonthDayNanoType>(0);
    arguments.map::<Int64Type>(|row| Ok(Interval::from(interval(row)).months.into()))
}
