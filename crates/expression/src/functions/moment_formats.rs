//! Writes and reads timestamps by the patterns of Trino and DuckDB. PostgreSQL's templates are in `date_format`.

use std::sync::Arc;

use arrow::array::{ArrayRef, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use chrono::{Datelike, NaiveDate, Weekday};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::calendar::{date_of, midnight, zoned_timestamp};
use super::date_format::MONTHS;
use super::moment_patterns::Language::{self, C, Joda, MySql};
use super::moment_patterns::{Name, Part, Unit, unsupported};
use super::signature::Parameter::{Text, Timestamp};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{Zone, is_infinite_timestamp};
use crate::kernels::temporal::{DAY_MICROSECONDS, TIMESTAMP, infinite_moment};

/// `try(date_parse(..))`, which need not search for the rows that fail.
pub const TRY_DATE_PARSE: &str = "_try_date_parse";

const SECOND: i64 = 1_000_000;
const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

/// What text that does not fit its pattern gives.
#[derive(Clone, Copy)]
enum Mismatch {
    Error,
    Null,
}

pub(super) fn all() -> Vec<Function> {
    let writer = |kernel| [overload(&[Timestamp, Text], Returns::Always(DataType::Utf8View), kernel)];
    let reader = |result, kernel| [overload(&[Text, Text], Returns::Always(result), kernel)];
    vec![
        builtin("date_format", writer(|arguments| format(arguments, MySql)))
            .example("date_format(timestamp '2024-03-05 14:07', '%e %b %Y, %H:%i')", "With MySQL's codes"),
        builtin("date_parse", reader(TIMESTAMP, |arguments| parse(arguments, MySql, Mismatch::Error)))
            .example("date_parse('05/03/2024 14:07', '%d/%m/%Y %H:%i')", "With MySQL's codes"),
        builtin(TRY_DATE_PARSE, reader(TIMESTAMP, |arguments| parse(arguments, MySql, Mismatch::Null))),
        builtin("format_datetime", writer(|arguments| format(arguments, Joda)))
            .example("format_datetime(timestamp '2024-03-05 14:07', 'EEE HH:mm')", "With Joda's letters"),
        builtin(
            "parse_datetime",
            reader(zoned_timestamp(), |arguments| parse(arguments, Joda, Mismatch::Error)),
        )
        .example("parse_datetime('2024-03-05 14 +01:00', 'yyyy-MM-dd HH ZZ')", "With Joda's letters"),
        builtin("strftime", writer(|arguments| format(arguments, C)))
            .example("strftime(timestamp '2024-03-05 14:07', '%-d %B, %H:%M')", "With C's codes"),
        builtin("strptime", reader(TIMESTAMP, |arguments| parse(arguments, C, Mismatch::Error)))
            .example("strptime('5.3.2024', '%d.%m.%Y')", "With C's codes"),
        builtin("try_strptime", reader(TIMESTAMP, |arguments| parse(arguments, C, Mismatch::Null)))
            .example("try_strptime('31.2.2024', '%d.%m.%Y')", "Null for text that does not fit"),
    ]
}

impl Name {
    fn of(self, full: &'static str) -> &'static str {
        if self == Self::Short { &full[..3] } else { full }
    }
}

fn format(arguments: &Arguments, language: Language) -> Result<ArrayRef> {
    let instant = arguments.read::<TimestampMicrosecondType>(0);
    let zone = Zone::of(arguments.values[0].data_type());
    let (pattern, mut compiled) = (arguments.text(1), Compiled::new());
    arguments.map_text(|row, text| {
        if is_infinite_timestamp(instant(row)) {
            return Err(infinite_moment());
        }
        let parts = compiled.get(pattern(row), |pattern| language.parts(pattern))?;
        write(parts, instant(row), zone, text).map(|()| true)
    })
}

pub(super) fn write(parts: &[Part], instant: i64, zone: Zone, text: &mut String) -> Result<()> {
    let local = zone.local(instant);
    let (date, time) = (date_of(local)?, local.rem_euclid(DAY_MICROSECONDS));
    let (seconds, hour) = (time / SECOND, time / SECOND / 3600);
    for &part in parts {
        match part {
            Part::Letter(letter) => text.push(letter),
            Part::Number(unit, width) => {
                let number = match unit {
                    Unit::Year => date.year().into(),
                    Unit::YearOfCentury => (date.year().abs() % 100).into(),
                    Unit::Month => date.month().into(),
                    Unit::Day => date.day().into(),
                    Unit::DayOfYear => date.ordinal().into(),
                    Unit::Hour => hour,
                    Unit::ClockHour => (hour + 11) % 12 + 1,
                    Unit::ClockHourOfDay => (hour + 23) % 24 + 1,
                    Unit::HourOfHalfDay => hour % 12,
                    Unit::Minute => seconds / 60 % 60,
                    Unit::Second => seconds % 60,
                    Unit::IsoYear => date.iso_week().year().into(),
                    Unit::IsoWeek => date.iso_week().week().into(),
                    Unit::IsoWeekday => date.weekday().number_from_monday().into(),
                };
                write_number(number, width, text);
            }
            Part::Fraction(digits) => {
                write_number(time % SECOND * 1000 / 10_i64.pow(9 - digits as u32), digits, text)
            }
            Part::MonthName(name) => text.push_str(name.of(MONTHS[date.month0() as usize])),
            Part::DayName(name) => {
                text.push_str(name.of(DAYS[date.weekday().num_days_from_monday() as usize]))
            }
            Part::Meridiem => text.push_str(if hour < 12 { "AM" } else { "PM" }),
            Part::Zone(_) => return Err(unsupported("the name of a zone")),
            Part::Offset(separator) => {
                let minutes = (local - instant) / SECOND / 60;
                text.push(if minutes < 0 { '-' } else { '+' });
                write_number(minutes.abs() / 60, 2, text);
                text.push_str(separator);
                write_number(minutes.abs() % 60, 2, text);
            }
        }
    }
    Ok(())
}

#[inline]
pub(super) fn write_number(number: i64, width: usize, text: &mut String) {
    if width == 2
        && let Ok(small @ ..100) = u8::try_from(number)
    {
        return text.extend([small / 10, small % 10].map(|digit| char::from(b'0' + digit)));
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number.unsigned_abs());
    text.extend((number < 0).then_some('-'));
    text.extend(std::iter::repeat_n('0', width.saturating_sub(digits.len())));
    text.push_str(digits);
}

fn parse(arguments: &Arguments, language: Language, on_mismatch: Mismatch) -> Result<ArrayRef> {
    let ([text, pattern], zone) = ([0, 1].map(|index| arguments.text(index)), Zone::of(&arguments.result));
    let mut compiled = Compiled::new();
    let read = |row| {
        if arguments.is_null(row) {
            return Ok(None);
        }
        let parts = compiled.get(pattern(row), |pattern| readable_parts(language, pattern))?;
        let moment = Reading::of(text(row), parts, language);
        if moment.as_ref().is_some_and(|moment| moment.zone.is_some()) {
            return Err(unsupported("the name of a zone"));
        }
        match (moment.and_then(|moment| moment.instant(zone)), on_mismatch) {
            (None, Mismatch::Error) => Err(mismatch(text(row), pattern(row))),
            (instant, _) => Ok(instant),
        }
    };
    let instants = (0..arguments.rows).map(read).collect::<Result<TimestampMicrosecondArray>>()?;
    Ok(Arc::new(instants.with_data_type(arguments.result.clone())))
}

pub(super) fn mismatch(text: &str, pattern: &str) -> Error {
    ErrorKind::InvalidArgument
        .with(format!("\"{text:.200}\" is not a time of the format \"{pattern:.200}\""))
        .with_hint("try(..) gives a null for such text.")
}

pub(super) fn readable_parts(language: Language, pattern: &str) -> Result<Vec<Part>> {
    let parts = language.parts(pattern)?;
    let has = |units: &[Unit]| {
        parts.iter().any(|part| matches!(part, Part::Number(unit, _) if units.contains(unit)))
    };
    let has_day_name = language != C && parts.iter().any(|part| matches!(part, Part::DayName(_)));
    let is_by_weeks = has(&[Unit::IsoYear]) && has(&[Unit::IsoWeek]) && language != C;
    let by_months = [Unit::Year, Unit::YearOfCentury, Unit::Month, Unit::Day, Unit::DayOfYear];
    let has_month = has(&by_months) || parts.iter().any(|part| matches!(part, Part::MonthName(_)));
    let refused = if has(&[Unit::IsoYear, Unit::IsoWeek, Unit::IsoWeekday]) && (!is_by_weeks || has_month) {
        "this ISO week date"
    } else if has_day_name && !is_by_weeks && !has(&[Unit::Day, Unit::DayOfYear]) {
        "a weekday without a day"
    } else if language == Joda && has(&[Unit::YearOfCentury]) {
        // Joda chooses the century by today's date.
        "a year of two digits"
    } else {
        return Ok(parts);
    };
    Err(ErrorKind::Unsupported.with(format!("reading {refused} is not supported in this format")))
}

/// The fields that a text has given so far.
#[derive(Default)]
pub(super) struct Reading<'a> {
    year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    day_of_year: Option<u32>,
    week: Option<u32>,
    /// It moves the date within its week.
    weekday: Option<Weekday>,
    hour: Option<u32>,
    clock_hour: Option<u32>,
    is_afternoon: bool,
    minute: u32,
    second: u32,
    microsecond: u32,
    pub offset_minutes: Option<i64>,
    pub zone: Option<(Name, &'a str)>,
}

impl<'a> Reading<'a> {
    pub fn of(text: &'a str, parts: &[Part], language: Language) -> Option<Self> {
        let mut reading = Self { year: (language == C).then_some(1900), ..Self::default() };
        // DuckDB takes any run of white space for another, and ignores it at either end.
        let mut rest = if language == C { text.trim_ascii() } else { text };
        for (place, &part) in parts.iter().enumerate() {
            match part {
                Part::Letter(' ') if language == C => rest = rest.trim_ascii_start(),
                Part::Letter(letter) => {
                    rest = rest.strip_prefix(|found: char| {
                        found == letter || language != C && found.eq_ignore_ascii_case(&letter)
                    })?
                }
                Part::Number(unit, _) => {
                    let is_delimited = !matches!(parts.get(place + 1), Some(Part::Number(..)));
                    reading.read_number(unit, &mut rest, language, is_delimited)?
                }
                Part::Fraction(width) => {
                    let (number, digits) = take_digits(&mut rest, if language == MySql { 9 } else { width })?;
                    reading.microsecond = number * 10_u32.pow(9 - digits as u32) / 1000;
                }
                Part::MonthName(_) => reading.month = Some(take_name(&mut rest, &MONTHS)? + 1),
                Part::DayName(_) => {
                    let weekday = Weekday::try_from(take_name(&mut rest, &DAYS)? as u8).ok();
                    reading.weekday = weekday.filter(|_| language != C);
                }
                Part::Meridiem => reading.is_afternoon = take_name(&mut rest, &["AM", "PM"])? == 1,
                Part::Offset(_) => reading.offset_minutes = Some(take_offset(&mut rest)?),
                Part::Zone(kind) => {
                    let after = rest.trim_start_matches(|letter: char| {
                        letter.is_ascii_alphanumeric() || "/_+-".contains(letter)
                    });
                    let name =
                        rest.strip_suffix(after).filter(|name| name.starts_with(char::is_uppercase))?;
                    (reading.zone, rest) = (Some((kind, name)), after);
                }
            }
        }
        rest.is_empty().then_some(reading)
    }

    fn read_number(
        &mut self,
        unit: Unit,
        rest: &mut &str,
        language: Language,
        is_delimited: bool,
    ) -> Option<()> {
        let most = match unit {
            Unit::Year if is_delimited && language != C => 9,
            Unit::Year | Unit::IsoYear => 4,
            Unit::DayOfYear => 3,
            _ => 2,
        };
        let (number, _) = take_digits(rest, most)?;
        let within = |first, last| Some(number).filter(|number| (first..=last).contains(number));
        match unit {
            Unit::Year | Unit::IsoYear => self.year = Some(number),
            Unit::YearOfCentury => {
                let first = if language == C { 69 } else { 70 };
                self.year = Some(number + if number < first { 2000 } else { 1900 });
            }
            Unit::Month => self.month = Some(number),
            Unit::Day => self.day = Some(number),
            Unit::DayOfYear => self.day_of_year = Some(number),
            Unit::IsoWeek => self.week = Some(number),
            Unit::IsoWeekday => self.weekday = Some(Weekday::try_from(within(1, 7)? as u8 - 1).ok()?),
            Unit::Hour => self.hour = Some(number),
            Unit::ClockHourOfDay => self.hour = Some(within(1, 24)? % 24),
            Unit::ClockHour => self.clock_hour = Some(within(1, 12)?),
            Unit::HourOfHalfDay => self.clock_hour = Some(within(0, 11)?),
            Unit::Minute => self.minute = number,
            Unit::Second => self.second = number,
        }
        Some(())
    }

    fn date(&self) -> Option<NaiveDate> {
        // Without a year, Joda takes a day for one of a leap year.
        let has_day = self.month.or(self.day).or(self.day_of_year).is_some();
        let year = self.year.unwrap_or(if has_day { 2000 } else { 1970 }) as i32;
        let date = match (self.week, self.day_of_year) {
            (Some(week), _) => NaiveDate::from_isoywd_opt(year, week, Weekday::Mon)?,
            (_, Some(day)) => NaiveDate::from_yo_opt(year, day)?,
            _ => NaiveDate::from_ymd_opt(year, self.month.unwrap_or(1), self.day.unwrap_or(1))?,
        };
        let in_its_week =
            |weekday| NaiveDate::from_isoywd_opt(date.iso_week().year(), date.iso_week().week(), weekday);
        self.weekday.map_or(Some(date), in_its_week)
    }

    pub fn local(&self) -> Option<i64> {
        let noon = 12 * u32::from(self.is_afternoon);
        let hour = self.clock_hour.map(|hour| hour % 12 + noon).or(self.hour).unwrap_or(noon);
        if hour > 23 || self.minute > 59 || self.second > 59 {
            return None;
        }
        let seconds = i64::from((hour * 60 + self.minute) * 60 + self.second);
        Some(midnight(self.date()?) + seconds * SECOND + i64::from(self.microsecond))
    }

    fn instant(self, zone: Zone) -> Option<i64> {
        let local = self.local()?;
        Some(self.offset_minutes.map_or_else(|| zone.instant(local), |minutes| local - minutes * 60 * SECOND))
    }
}

/// Gives the number, and how many digits it had. That is from one to `most`, which is at most nine.
#[inline]
fn take_digits(rest: &mut &str, most: usize) -> Option<(u32, usize)> {
    let digits = rest.bytes().take(most).take_while(u8::is_ascii_digit);
    let (number, count) =
        digits.fold((0, 0), |(number, count), digit| (number * 10 + u32::from(digit - b'0'), count + 1));
    *rest = &rest[count..];
    (count > 0).then_some((number, count))
}

/// Gives the place of the name that comes next, whole or as its first three letters.
fn take_name(rest: &mut &str, names: &[&str]) -> Option<u32> {
    let begins_with =
        |name: &&str| rest.get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name));
    let (place, name) = (0..).zip(names).find_map(|(place, &name)| {
        Some((place, [name, &name[..name.len().min(3)]].into_iter().find(begins_with)?))
    })?;
    *rest = &rest[name.len()..];
    Some(place)
}

/// `Z`, `+01`, `+0100` or `+01:00`, in minutes.
fn take_offset(rest: &mut &str) -> Option<i64> {
    let (sign, after) = rest.split_at_checked(1)?;
    *rest = after;
    let sign = match sign {
        "Z" | "z" => return Some(0),
        "+" => 1,
        "-" => -1,
        _ => return None,
    };
    let (hours @ ..24, 2) = take_digits(rest, 2)? else { return None };
    let mut after = rest.strip_prefix(':').unwrap_or(rest);
    let Some(minutes) = take_digits(&mut after, 2) else { return Some(sign * i64::from(hours * 60)) };
    *rest = after;
    matches!(minutes, (..60, 2)).then_some(sign * i64::from(hours * 60 + minutes.0))
}
