//! The fields of dates, times and intervals: `extract`, `date_part` and `date_trunc`.

use arrow::array::ArrayRef;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_plan::{Interval, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::arguments::{Arguments, Compiled};
use super::calendar::{date_of, midnight, named_zone, overflow};
use super::signature::Parameter::{self, Date, Text, Time, Timestamp};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{Zone, cast, is_infinite_date};
use crate::day_tables::Grain;
use crate::kernels::temporal::{DAY_MICROSECONDS, infinite_moment, packed};

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
/// A timestamp within this distance of 1970 has a date, so that need not be computed to check its range.
const SURELY_IN_CALENDAR: u64 = 1 << 62;

#[derive(Clone, Copy, PartialEq)]
enum Field {
    /// A length of this many years.
    Years(i32),
    /// A length of this many microseconds, no more than an hour.
    Clock(i64),
    Quarter,
    Month,
    Week,
    Day,
    Epoch,
    IsoYear,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    /// The offset from UTC, in units of this many seconds.
    Zone(i64),
}

pub(super) fn all() -> Vec<Function> {
    const SOURCES: [&[Parameter]; 4] =
        [&[Text, Timestamp], &[Text, Time], &[Text, Parameter::Interval], &[Text, Date]];
    let [timestamp, time, interval, date] = SOURCES;
    vec![
        builtin(
            "extract",
            [date, timestamp, time, interval]
                .map(|source| overload(source, Returns::Computed(exact_type), extract)),
        ),
        builtin(
            "date_part datepart",
            [timestamp, time, interval]
                .map(|source| overload(source, Returns::Always(DataType::Float64), extract)),
        ),
        builtin(
            "date_diff datediff",
            [overload(&[Text, Timestamp, Timestamp], Returns::Always(DataType::Int64), difference)],
        )
        .example(
            "date_diff('month', date '2024-01-31', date '2024-02-01')",
            "Counts boundaries as DuckDB does, where Trino counts whole units",
        ),
        builtin(
            "date_trunc datetrunc",
            [
                overload(&[Text, Timestamp, Text], Returns::SameAs(1), truncate_timestamps).optional(1),
                overload(interval, Returns::SameAs(1), truncate_intervals),
            ],
        ),
    ]
}

impl Field {
    fn parse(name: &str) -> Result<Self> {
        let lower = name.to_ascii_lowercase();
        Ok(match lower.strip_suffix('s').filter(|singular| singular.len() > 1).unwrap_or(&lower) {
            "millennium" | "millennia" => Self::Years(1000),
            "century" | "centurie" => Self::Years(100),
            "decade" => Self::Years(10),
            "year" | "yr" | "y" => Self::Years(1),
            "quarter" | "qtr" => Self::Quarter,
            "month" | "mon" => Self::Month,
            "week" | "w" => Self::Week,
            "day" | "d" => Self::Day,
            "hour" | "hr" | "h" => Self::Clock(HOUR),
            "minute" | "min" | "m" => Self::Clock(60 * SECOND),
            "second" | "sec" | "s" => Self::Clock(SECOND),
            "millisecond" | "msec" | "ms" => Self::Clock(1000),
            "microsecond" | "usec" | "us" => Self::Clock(1),
            "epoch" => Self::Epoch,
            "isoyear" => Self::IsoYear,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "timezone" => Self::Zone(1),
            "timezone_minute" => Self::Zone(60),
            "timezone_hour" => Self::Zone(3600),
            "julian" => return Err(ErrorKind::Unsupported.with("unit \"julian\" is not supported")),
            _ => return Err(ErrorKind::InvalidArgument.with(format!("unit \"{name}\" not recognized"))),
        })
    }

    /// The digits after the point in this field's values.
    fn scale(self, source: &DataType) -> i8 {
        match self {
            Self::Epoch if *source == DataType::Date32 => 0,
            Self::Epoch | Self::Clock(SECOND) => 6,
            Self::Clock(1000) => 3,
            _ => 0,
        }
    }

    #[inline(always)]
    fn of_time(self, microseconds: i64) -> Option<i64> {
        match self {
            Self::Clock(..=SECOND) => Some(microseconds % (60 * SECOND)),
            Self::Clock(unit) if unit == 60 * SECOND => Some(microseconds / unit % 60),
            Self::Clock(unit) => Some(microseconds / unit),
            Self::Epoch => Some(microseconds),
            _ => None,
        }
    }

    #[inline(always)]
    fn of_timestamp(self, instant: i64, zone: Zone) -> Result<Option<i64>> {
        if instant.unsigned_abs() < SURELY_IN_CALENDAR {
            match self {
                Self::Epoch => return Ok(Some(instant)),
                Self::Clock(_) => return Ok(self.of_time(zone.local(instant).rem_euclid(DAY_MICROSECONDS))),
                _ => {}
            }
        }
        let timestamp = zone.local(instant);
        let date = date_of(timestamp)?;
        // There is no year zero: the one before 1 is -1.
        let common_era = |year: i32| if year > 0 { year } else { year - 1 };
        Ok(Some(match self {
            Self::Epoch => instant,
            Self::Clock(_) => return Ok(self.of_time(timestamp.rem_euclid(DAY_MICROSECONDS))),
            Self::Years(1) => common_era(date.year()).into(),
            Self::Years(10) => date.year().div_euclid(10).into(),
            Self::Years(years) => common_era((date.year() - 1).div_euclid(years) + 1).into(),
            Self::Quarter => date.quarter().into(),
            Self::Month => date.month().into(),
            Self::Week => date.iso_week().week().into(),
            Self::Day => date.day().into(),
            Self::IsoYear => common_era(date.iso_week().year()).into(),
            Self::DayOfWeek => date.weekday().num_days_from_sunday().into(),
            Self::IsoDayOfWeek => date.weekday().number_from_monday().into(),
            Self::DayOfYear => date.ordinal().into(),
            Self::Zone(60) => (timestamp - instant) / SECOND / 60 % 60,
            Self::Zone(unit) => (timestamp - instant) / SECOND / unit,
        }))
    }

    fn of_interval(self, interval: Interval) -> Option<i128> {
        let (months, microseconds) = (i128::from(interval.months), interval.microseconds);
        match self {
            Self::Years(years) => Some(months / 12 / i128::from(years)),
            Self::Quarter => Some(months % 12 / 3 + 1),
            Self::Month => Some(months % 12),
            Self::Day => Some(interval.days.into()),
            Self::Epoch => {
                let quarter_days = months / 12 * 1461 + (months % 12 * 30 + i128::from(interval.days)) * 4;
                Some(quarter_days * i128::from(DAY_MICROSECONDS / 4) + i128::from(microseconds))
            }
            _ => self.of_time(microseconds).map(i128::from),
        }
    }
}

/// The field that the first argument names in each row.
fn fields_in(arguments: &Arguments) -> impl FnMut(usize) -> Result<Field> {
    let name = arguments.text(0);
    let constant = arguments.values[0].constant.then(|| Field::parse(name(0)).ok()).flatten();
    let mut fields = Compiled::new();
    #[inline(always)]
    move |row| constant.map_or_else(|| fields.get(name(row), Field::parse).copied(), Ok)
}

fn unsupported(name: &str, source: &DataType) -> Error {
    ErrorKind::Unsupported.with(format!("unit \"{name}\" not supported for type {}", type_name(source)))
}

fn exact_type(types: &[DataType], constants: &[Option<&ScalarValue>]) -> DataType {
    let field = constants[0].and_then(|name| Field::parse(name.try_as_str()??).ok());
    match field {
        Some(Field::Epoch) | None => {
            DataType::Decimal128(24, field.map_or(6, |field| field.scale(&types[1])))
        }
        Some(field) => DataType::Decimal128(10, field.scale(&types[1])),
    }
}

/// What `function` needs to know of a timestamp, if it is one of these and is given the name of this field.
pub(super) fn grain(function: &str, field: &str) -> Option<Grain> {
    match (function, Field::parse(field).ok()?) {
        ("extract" | "date_part", Field::Clock(unit)) if unit > SECOND => Some(Grain::MinuteOfDay),
        (_, Field::Clock(_) | Field::Epoch | Field::Zone(_)) => None,
        ("extract" | "date_part" | "date_trunc" | "date_diff", _) => Some(Grain::Day),
        _ => None,
    }
}

fn extract(arguments: &Arguments) -> Result<ArrayRef> {
    match arguments.values[1].data_type() {
        DataType::Date32 => {
            let date = arguments.read::<Date32Type>(1);
            extract_with(
                arguments,
                #[inline(always)]
                |field, row| match field {
                    _ if is_infinite_date(date(row)) => Err(infinite_moment()),
                    Field::Epoch => Ok(Some(i128::from(date(row)) * 86_400)),
                    Field::Clock(_) | Field::Zone(_) => Ok(None),
                    _ => Ok(field
                        .of_timestamp(i64::from(date(row)).saturating_mul(DAY_MICROSECONDS), Zone::UTC)?
                        .map(i128::from)),
                },
            )
        }
        DataType::Time64(_) => {
            let time = arguments.read::<Time64MicrosecondType>(1);
            extract_with(arguments, |field, row| Ok(field.of_time(time(row)).map(i128::from)))
        }
        DataType::Interval(_) => {
            let interval = arguments.read::<IntervalMonthDayNanoType>(1);
            extract_with(arguments, |field, row| Ok(field.of_interval(interval(row).into())))
        }
        _ => {
            let timestamp = arguments.read::<TimestampMicrosecondType>(1);
            let zone = Zone::of(arguments.values[1].data_type());
            let has_zone = matches!(arguments.values[1].data_type(), DataType::Timestamp(_, Some(_)));
            extract_with(
                arguments,
                #[inline(always)]
                |field, row| match field {
                    Field::Zone(_) if !has_zone => Ok(None),
                    _ => Ok(field.of_timestamp(timestamp(row), zone)?.map(i128::from)),
                },
            )
        }
    }
}

/// `read` gives a field in units of its own scale, or `None` if the source has no such field.
fn extract_with(
    arguments: &Arguments,
    read: impl Fn(Field, usize) -> Result<Option<i128>>,
) -> Result<ArrayRef> {
    let (name, source, mut fields) = (arguments.text(0), arguments.values[1].data_type(), Compiled::new());
    let constant = arguments.values[0].constant.then(|| Field::parse(name(0)).ok()).flatten();
    let scale = constant.map_or(6, |field| field.scale(source));
    let result = DataType::Decimal128(
        if constant.is_some_and(|field| field != Field::Epoch) { 10 } else { 24 },
        scale,
    );
    let exact =
        Arguments { values: Vec::new(), rows: arguments.rows, nulls: arguments.nulls.clone(), result };
    // Each of the commonest fields gets a loop of its own, which neither branches on the field nor divides by a variable.
    macro_rules! of_field {
        ($field:expr) => {
            exact
                .map::<Decimal128Type>(|row| read($field, row)?.ok_or_else(|| unsupported(name(row), source)))
        };
    }
    let values = match constant {
        Some(Field::Years(1)) => of_field!(Field::Years(1)),
        Some(Field::Month) => of_field!(Field::Month),
        Some(Field::Clock(HOUR)) => of_field!(Field::Clock(HOUR)),
        Some(Field::Epoch) => of_field!(Field::Epoch),
        Some(field) => of_field!(field),
        None => exact.map::<Decimal128Type>(|row| {
            let field = *fields.get(name(row), Field::parse)?;
            let value = read(field, row)?.ok_or_else(|| unsupported(name(row), source))?;
            Ok(value * 10i128.pow((scale - field.scale(source)) as u32))
        }),
    }?;
    cast(&values, &arguments.result)
}

/// A third argument names the zone, in place of the type's.
fn truncate_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let [name, zone_name] = [0, 2].map(|index| arguments.text(index));
    let value = arguments.read::<TimestampMicrosecondType>(1);
    let own_zone = (arguments.values.len() == 2).then(|| Zone::of(&arguments.result));
    let mut fields = fields_in(arguments);
    let mut zones = Compiled::new();
    let first_of = |year, month| NaiveDate::from_ymd_opt(year, month, 1).map(midnight).ok_or_else(overflow);
    arguments.map::<TimestampMicrosecondType>(|row| {
        let zone = match own_zone {
            Some(zone) => zone,
            None => *zones.get(zone_name(row), named_zone)?,
        };
        let local = zone.local(value(row));
        let date = date_of(local)?;
        Ok(zone.instant(match fields(row)? {
            // The offset stays as it was, so the hour that comes twice each autumn makes two results.
            Field::Clock(unit) => return Ok(value(row) - local.rem_euclid(unit)),
            Field::Day => midnight(date),
            Field::Week => {
                midnight(date) - i64::from(date.weekday().num_days_from_monday()) * DAY_MICROSECONDS
            }
            Field::Month => first_of(date.year(), date.month())?,
            Field::Quarter => first_of(date.year(), date.quarter() * 3 - 2)?,
            Field::Years(years @ ..=10) => first_of(date.year().div_euclid(years) * years, 1)?,
            Field::Years(years) => first_of((date.year() - 1).div_euclid(years) * years + 1, 1)?,
            _ => return Err(unsupported(name(row), &arguments.result)),
        }))
    })
}

/// `date_diff(unit, start, end)`, as in DuckDB and Snowflake: how many of the unit's boundaries lie between the two.
fn difference(arguments: &Arguments) -> Result<ArrayRef> {
    let name = arguments.text(0);
    let instants = [1, 2].map(|index| arguments.read::<TimestampMicrosecondType>(index));
    let zones = [1, 2].map(|index| Zone::of(arguments.values[index].data_type()));
    let mut fields = fields_in(arguments);
    arguments.map::<Int64Type>(|row| {
        let field = fields(row)?;
        let count = |side: usize| {
            let local = zones[side].local(instants[side](row));
            let months = || date_of(local).map(|date| i64::from(date.year()) * 12 + i64::from(date.month0()));
            if local.unsigned_abs() >= SURELY_IN_CALENDAR {
                months()?;
            }
            Ok(match field {
                Field::Clock(unit) => (instants[side](row) - local.rem_euclid(unit)).div_euclid(unit),
                Field::Day => local.div_euclid(DAY_MICROSECONDS),
                // A week begins on a Monday, and 1970 began on a Thursday.
                Field::Week => (local.div_euclid(DAY_MICROSECONDS) + 3).div_euclid(7),
                Field::Month => months()?,
                Field::Quarter => months()?.div_euclid(3),
                Field::Years(years) => months()?.div_euclid(12 * i64::from(years)),
                _ => return Err(unsupported(name(row), arguments.values[1].data_type())),
            })
        };
        count(1)?.checked_sub(count(0)?).ok_or_else(overflow)
    })
}

fn truncate_intervals(arguments: &Arguments) -> Result<ArrayRef> {
    let (name, value, mut fields) =
        (arguments.text(0), arguments.read::<IntervalMonthDayNanoType>(1), Compiled::new());
    arguments.map::<IntervalMonthDayNanoType>(|row| {
        let interval = Interval::from(value(row));
        let whole_months =
            |unit: i32| Interval { months: interval.months / unit * unit, ..Interval::default() };
        packed(Some(match *fields.get(name(row), Field::parse)? {
            Field::Clock(unit) => Interval { microseconds: interval.microseconds / unit * unit, ..interval },
            Field::Day => Interval { microseconds: 0, ..interval },
            Field::Month => whole_months(1),
            Field::Quarter => whole_months(3),
            Field::Years(years) => whole_months(12 * years),
            _ => return Err(unsupported(name(row), &arguments.result)),
        }))
    })
}
