//! Steps through the calendar: Trino's `date_add` and `sequence`, and DuckDB's `time_bucket`.

use std::sync::Arc;

use arrow::array::{ArrayRef, PrimitiveArray};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Int64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_plan::Interval;
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::calendar::{YEAR_2000, date_of, days_of, midnight, overflow};
use super::signature::Parameter::{self, Date, Integer, Text, Timestamp};
use super::signature::{Function, Returns, builtin, overload, restated};
use crate::cast::{Zone, is_infinite_date, is_infinite_timestamp};
use crate::kernels::temporal::{DAY_MICROSECONDS, infinite_moment, later_by};
use crate::stop;

const LIST: Returns = Returns::Computed(|types, _| DataType::new_list(types[0].clone(), true));
const ONE_DAY: Interval = Interval { months: 0, days: 1, microseconds: 0 };
/// The first Monday of the year 2000, so that buckets of weeks begin on Mondays.
const BUCKET_ORIGIN: i64 = YEAR_2000 + 2 * DAY_MICROSECONDS;

pub(super) fn all() -> Vec<Function> {
    const STEP: Parameter = Parameter::Interval;
    let additions = [
        overload(&[Text, Integer, Date], Returns::SameAs(2), add::<Date32Type>),
        overload(&[Text, Integer, Timestamp], Returns::SameAs(2), add::<TimestampMicrosecondType>),
    ];
    let buckets = [
        overload(&[STEP, Date, Date], Returns::SameAs(1), bucket::<Date32Type>).optional(1),
        overload(&[STEP, Timestamp, Timestamp], Returns::SameAs(1), bucket::<TimestampMicrosecondType>)
            .optional(1),
    ];
    let sequences = [
        overload(&[Integer; 3], LIST, integers).optional(1),
        overload(&[Date, Date, STEP], LIST, moments::<Date32Type>).optional(1),
        overload(&[Timestamp, Timestamp, STEP], LIST, moments::<TimestampMicrosecondType>),
    ];
    vec![
        restated("year").example(
            "year(date '2024-03-10')",
            "Likewise `quarter`, `month`, `day`, `hour`, `minute`, `second` and `millisecond`",
        ),
        restated("quarter month day day_of_month hour minute second millisecond"),
        restated("day_of_week dow").example("day_of_week(date '2024-03-10')", "From 1 for Monday"),
        restated("day_of_year doy").example("day_of_year(date '2024-03-10')", ""),
        restated("week week_of_year").example("week(date '2024-12-31')", "The ISO week"),
        restated("year_of_week yow").example("year_of_week(date '2024-12-31')", "The year of the ISO week"),
        builtin("date_add", additions)
            .example("date_add('month', 1, date '2024-01-31')", "The units run from `millisecond` to `year`"),
        builtin("last_day_of_month last_day", [overload(&[Date], Returns::SameAs(0), last_day)])
            .example("last_day_of_month(date '2024-02-10')", ""),
        builtin("time_bucket", buckets).example(
            "time_bucket('15 minutes', timestamp '2024-03-10 14:07')",
            "Counts in UTC from Monday 2000-01-03, or from a third argument. Months begin on their first day",
        ),
        builtin("sequence", sequences)
            .example("sequence(5, 1, -2)", "Also for dates, and for timestamps with an interval as the step"),
        restated("from_unixtime").example("from_unixtime(1709647629)", "To the millisecond"),
        restated("to_unixtime").example("to_unixtime(timestamptz '2024-03-05 14:07:09Z')", ""),
        restated("from_iso8601_date").example("from_iso8601_date('2024-03-05')", ""),
        restated("from_iso8601_timestamp").example("from_iso8601_timestamp('2024-03-05T14:07:09+01:00')", ""),
        builtin("to_milliseconds", [overload(&[STEP], Returns::Always(DataType::Int64), milliseconds)])
            .example("to_milliseconds(interval '1 minute')", ""),
    ]
}

/// A date or a timestamp. The kernels here count both in microseconds.
trait Moment: ArrowPrimitiveType {
    const IS_DATE: bool;
    /// `None` for an infinite one.
    fn microseconds(value: Self::Native) -> Result<Option<i64>>;
    fn of(microseconds: i64) -> Result<Self::Native>;
}

impl Moment for Date32Type {
    const IS_DATE: bool = true;

    fn microseconds(days: i32) -> Result<Option<i64>> {
        let finite = || i64::from(days).checked_mul(DAY_MICROSECONDS).ok_or_else(overflow);
        (!is_infinite_date(days)).then(finite).transpose()
    }

    fn of(microseconds: i64) -> Result<i32> {
        date_of(microseconds).map(days_of)
    }
}

impl Moment for TimestampMicrosecondType {
    const IS_DATE: bool = false;

    fn microseconds(timestamp: i64) -> Result<Option<i64>> {
        Ok((!is_infinite_timestamp(timestamp)).then_some(timestamp))
    }

    fn of(microseconds: i64) -> Result<i64> {
        date_of(microseconds).map(|_| microseconds)
    }
}

fn unit_named(name: &str) -> Result<Interval> {
    let (months, days, microseconds) = match name.to_ascii_lowercase().as_str() {
        "year" => (12, 0, 0),
        "quarter" => (3, 0, 0),
        "month" => (1, 0, 0),
        "week" => (0, 7, 0),
        "day" => (0, 1, 0),
        "hour" => (0, 0, 3_600_000_000),
        "minute" => (0, 0, 60_000_000),
        "second" => (0, 0, 1_000_000),
        "millisecond" => (0, 0, 1000),
        _ => return Err(ErrorKind::InvalidArgument.with(format!("unit \"{name:.200}\" not recognized"))),
    };
    Ok(Interval { months, days, microseconds })
}

#[inline]
fn after_steps(start: i64, step: Interval, count: i64, zone: Zone) -> Option<i64> {
    let times = |part: i32| i32::try_from(i64::from(part).checked_mul(count)?).ok();
    let microseconds = step.microseconds.checked_mul(count)?;
    later_by(start, Interval { months: times(step.months)?, days: times(step.days)?, microseconds }, zone)
}

fn check_step<T: Moment>(step: Interval) -> Result<Interval> {
    if T::IS_DATE && step.microseconds % DAY_MICROSECONDS != 0 {
        return Err(ErrorKind::InvalidArgument
            .with("a date moves only by whole days")
            .with_hint("Cast it to timestamp."));
    }
    Ok(step)
}

fn add<T: Moment>(arguments: &Arguments) -> Result<ArrayRef> {
    let (name, count, start) = (arguments.text(0), arguments.read::<Int64Type>(1), arguments.read::<T>(2));
    let (zone, mut units) = (Zone::of(&arguments.result), Compiled::new());
    let read_unit = |name| check_step::<T>(unit_named(name)?);
    let constant = arguments.values[0].constant.then(|| read_unit(name(0)).ok()).flatten();
    arguments.map::<T>(|row| {
        let unit = constant.map_or_else(|| units.get(name(row), read_unit).copied(), Ok)?;
        match T::microseconds(start(row))? {
            Some(start) => T::of(after_steps(start, unit, count(row), zone).ok_or_else(overflow)?),
            None => Ok(start(row)),
        }
    })
}

fn last_day(arguments: &Arguments) -> Result<ArrayRef> {
    let days = arguments.read::<Date32Type>(0);
    arguments.map::<Date32Type>(|row| {
        let date = date_of(Date32Type::microseconds(days(row))?.ok_or_else(infinite_moment)?)?;
        Ok(days(row) + i32::from(date.num_days_in_month()) - date.day() as i32)
    })
}

fn milliseconds(arguments: &Arguments) -> Result<ArrayRef> {
    let interval = arguments.read::<IntervalMonthDayNanoType>(0);
    arguments.map::<Int64Type>(|row| match Interval::from(interval(row)) {
        interval @ Interval { months: 0, .. } => Ok((interval.length() / 1000) as i64),
        _ => Err(ErrorKind::InvalidArgument.with("an interval of months has no fixed length")),
    })
}

fn bucket<T: Moment>(arguments: &Arguments) -> Result<ArrayRef> {
    let (width, [value, origin]) =
        (arguments.read::<IntervalMonthDayNanoType>(0), [1, 2].map(|index| arguments.read::<T>(index)));
    let has_origin = arguments.values.len() > 2;
    let months_of =
        |moment| date_of(moment).map(|date| i64::from(date.year()) * 12 + i64::from(date.month0()));
    arguments.map::<T>(|row| {
        let Some(moment) = T::microseconds(value(row))? else { return Ok(value(row)) };
        let origin = match has_origin {
            true => T::microseconds(origin(row))?.ok_or_else(infinite_moment)?,
            false => BUCKET_ORIGIN,
        };
        let start = match Interval::from(width(row)) {
            Interval { months: width @ 1.., days: 0, microseconds: 0 } => {
                let months = months_of(moment)?;
                let first = months - (months - months_of(origin)?).rem_euclid(width.into());
                NaiveDate::from_ymd_opt(first.div_euclid(12) as i32, first.rem_euclid(12) as u32 + 1, 1)
                    .map(midnight)
            }
            width
                if width.months == 0
                    && let Ok(width @ 1..) = i64::try_from(width.length()) =>
            {
                moment.checked_sub(origin).and_then(|since| moment.checked_sub(since.rem_euclid(width)))
            }
            _ => {
                let message = "a bucket's width must be positive, and must not mix months with smaller units";
                return Err(ErrorKind::InvalidArgument.with(message));
            }
        };
        T::of(start.ok_or_else(overflow)?)
    })
}

/// Adds the values from `start` to `stop`. `value` gives the one after so many steps, unless that overflows.
fn walk(
    [start, stop]: [i64; 2],
    direction: i64,
    value: impl Fn(i64) -> Option<i64>,
    mut add: impl FnMut(i64) -> Result<()>,
) -> Result<bool> {
    if direction == 0 || stop.cmp(&start) == 0.cmp(&direction) {
        return Err(
            ErrorKind::InvalidArgument.with("the step of a sequence must lead from its start to its end")
        );
    }
    for count in 0.. {
        let Some(value) = value(count).filter(|value| value.cmp(&stop) != direction.cmp(&0)) else { break };
        add(value)?;
        if count % 4096 == 4095 {
            stop::check()?;
        }
    }
    Ok(true)
}

fn integers(arguments: &Arguments) -> Result<ArrayRef> {
    let [start, stop, step] = [0, 1, 2].map(|index| arguments.read::<Int64Type>(index));
    let generate = |row, values: &mut Vec<i64>| {
        let step = match arguments.values.len() {
            3 => step(row),
            _ if stop(row) < start(row) => -1,
            _ => 1,
        };
        let value = |count| (i128::from(start(row)) + i128::from(step) * i128::from(count)).try_into().ok();
        walk([start(row), stop(row)], step, value, |value| {
            values.push(value);
            Ok(())
        })
    };
    arguments.map_lists(generate, |values| Ok(Arc::new(PrimitiveArray::<Int64Type>::from(values))))
}

/// Each value is counted from the start, so that months from the 31st return to the 31st.
fn moments<T: Moment>(arguments: &Arguments) -> Result<ArrayRef> {
    let (bounds, step) =
        ([0, 1].map(|index| arguments.read::<T>(index)), arguments.read::<IntervalMonthDayNanoType>(2));
    let data_type = arguments.values[0].data_type();
    let zone = Zone::of(data_type);
    let generate = |row, values: &mut Vec<T::Native>| {
        let bound = |side: usize| T::microseconds(bounds[side](row))?.ok_or_else(infinite_moment);
        let (start, stop) = (bound(0)?, bound(1)?);
        let step = match arguments.values.len() {
            3 => check_step::<T>(step(row).into())?,
            _ => Interval { days: if stop < start { -1 } else { 1 }, ..ONE_DAY },
        };
        // A step whose parts differ in sign, such as a month less 29 days, has no direction.
        let signs = [step.months.into(), step.days.into(), step.microseconds].map(i64::signum);
        let direction = if signs.contains(&1) && signs.contains(&-1) { 0 } else { signs.iter().sum() };
        let value = |count| after_steps(start, step, count, zone);
        walk([start, stop], direction, value, |value| T::of(value).map(|value| values.push(value)))
    };
    arguments.map_lists(generate, |values| {
        Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), None).with_data_type(data_type.clone())))
    })
}
