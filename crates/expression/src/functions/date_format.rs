//! Templates such as `YYYY-MM-DD`, for `to_char`, `to_date` and `to_timestamp`.

use std::fmt::Write;

use arrow::array::ArrayRef;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_expr::ScalarUDF;

use super::builtin::Parameter::{Float, Interval, Numeric, Text, Time, Timestamp};
use super::builtin::{Arguments, Compiled, Returns, builtin, overload};
use super::calendar::{date_of, midnight, overflow, zoned_timestamp};
use super::number_format;
use crate::cast::cast;
use crate::kernels::temporal::{DAY_MICROSECONDS, INTERVAL};

const TEXT: Returns = Returns::Always(DataType::Utf8View);

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// Each code, with the digits that it is padded to, or zero for a word. Longer codes come first.
const CODES: [(&str, usize); 31] = [
    ("MONTH", 0),
    ("HH24", 2),
    ("HH12", 2),
    ("YYYY", 4),
    ("IYYY", 4),
    ("SSSS", 1),
    ("A.M.", 0),
    ("P.M.", 0),
    ("MON", 0),
    ("DAY", 0),
    ("DDD", 3),
    ("YYY", 3),
    ("DY", 0),
    ("HH", 2),
    ("MI", 2),
    ("SS", 2),
    ("MS", 3),
    ("US", 6),
    ("AM", 0),
    ("PM", 0),
    ("YY", 2),
    ("MM", 2),
    ("DD", 2),
    ("ID", 1),
    ("IW", 2),
    ("WW", 2),
    ("TZ", 0),
    ("OF", 0),
    ("D", 1),
    ("W", 1),
    ("Q", 1),
];

pub(super) fn all() -> Vec<ScalarUDF> {
    vec![
        builtin(
            "to_char",
            [
                overload(&[Timestamp, Text], TEXT, format_timestamps),
                overload(&[Interval, Text], TEXT, format_intervals),
                overload(&[Time, Text], TEXT, format_intervals),
                overload(&[Numeric, Text], TEXT, number_format::format),
                overload(&[Float, Text], TEXT, number_format::format),
            ],
        ),
        builtin(
            "to_date",
            [overload(&[Text, Text], Returns::Always(DataType::Date32), |arguments| {
                let mut parse = parser(arguments);
                arguments.map::<Date32Type>(|row| Ok(parse(row)?.div_euclid(DAY_MICROSECONDS) as i32))
            })],
        ),
        builtin(
            "to_timestamp",
            [
                overload(&[Float], Returns::Always(zoned_timestamp()), |arguments| {
                    let seconds = arguments.read::<Float64Type>(0);
                    let convert = |seconds: f64| {
                        (seconds.abs() < 8e12).then(|| (seconds * 1e6).round_ties_even() as i64)
                    };
                    arguments
                        .map::<TimestampMicrosecondType>(|row| convert(seconds(row)).ok_or_else(overflow))
                }),
                overload(&[Text, Text], Returns::Always(zoned_timestamp()), |arguments| {
                    arguments.map::<TimestampMicrosecondType>(parser(arguments))
                }),
            ],
        ),
    ]
}

enum Token<'a> {
    Letter(char),
    /// `spelling` shows the case wanted for a word, and `ordinal` that for a suffix such as "nd".
    Code {
        code: &'static str,
        digits: usize,
        spelling: &'a str,
        padded: bool,
        ordinal: Option<&'a str>,
    },
}

fn tokens(mut template: &str) -> Result<Vec<Token<'_>>> {
    let (mut tokens, mut quoted) = (Vec::new(), false);
    let starts =
        |text: &str, code: &str| text.get(..code.len()).is_some_and(|start| start.eq_ignore_ascii_case(code));
    while let Some(letter) = template.chars().next() {
        let padded = !starts(template, "FM");
        let rest = if padded { template } else { &template[2..] };
        if let Some(&(code, digits)) = CODES.iter().find(|(code, _)| !quoted && starts(rest, code)) {
            let (spelling, rest) = rest.split_at(code.len());
            let ordinal = (digits > 0 && starts(rest, "TH")).then(|| &rest[..2]);
            tokens.push(Token::Code { code, digits, spelling, padded, ordinal });
            template = &rest[ordinal.map_or(0, str::len)..];
            continue;
        }
        match letter {
            '"' => quoted = !quoted,
            _ => tokens.push(Token::Letter(letter)),
        }
        template = &template[letter.len_utf8()..];
    }
    Ok(tokens)
}

/// A moment, or an interval, which has no `date` and may have any number of hours.
struct Parts {
    date: Option<NaiveDate>,
    year: i64,
    month: i64,
    day: i64,
    microseconds: i64,
}

impl Parts {
    fn number(&self, code: &str) -> Option<i64> {
        let seconds = self.microseconds / 1_000_000;
        Some(match code {
            "YYYY" => self.year,
            "YYY" => self.year % 1000,
            "YY" => self.year % 100,
            "Q" => (self.month + 2) / 3,
            "MM" => self.month,
            "DD" => self.day,
            "W" => (self.day + 6) / 7,
            "HH24" => seconds / 3600,
            "HH" | "HH12" => (seconds / 3600 + 11) % 12 + 1,
            "MI" => seconds / 60 % 60,
            "SS" => seconds % 60,
            "SSSS" => seconds,
            "MS" => self.microseconds / 1000 % 1000,
            "US" => self.microseconds % 1_000_000,
            "IYYY" => self.date?.iso_week().year().into(),
            "IW" => self.date?.iso_week().week().into(),
            "WW" => self.date?.ordinal().div_ceil(7).into(),
            "DDD" => self.date?.ordinal().into(),
            "ID" => self.date?.weekday().number_from_monday().into(),
            _ => self.date?.weekday().number_from_sunday().into(),
        })
    }

    fn word(&self, code: &str, zoned: bool) -> Option<&'static str> {
        let afternoon = usize::from(self.microseconds % DAY_MICROSECONDS >= DAY_MICROSECONDS / 2);
        let month = || Some(MONTHS[self.date?.month0() as usize]);
        let weekday = || Some(WEEKDAYS[self.date?.weekday().num_days_from_sunday() as usize]);
        Some(match code {
            "MONTH" => month()?,
            "MON" => &month()?[..3],
            "DAY" => weekday()?,
            "DY" => &weekday()?[..3],
            "AM" | "PM" => ["AM", "PM"][afternoon],
            "A.M." | "P.M." => ["A.M.", "P.M."][afternoon],
            "OF" => "+00",
            _ => ["", "UTC"][usize::from(zoned)],
        })
    }

    fn write(&self, tokens: &[Token], zoned: bool, text: &mut String) -> Option<()> {
        for token in tokens {
            match *token {
                Token::Letter(letter) => text.push(letter),
                Token::Code { code, digits: 0, spelling, padded, .. } => {
                    let width = if padded && matches!(code, "MONTH" | "DAY") { 9 } else { 0 };
                    write!(text, "{:width$}", in_case_of(spelling, self.word(code, zoned)?)).ok()?;
                }
                Token::Code { code, digits, padded, ordinal, .. } => {
                    let number = self.number(code)?;
                    let width = if padded { digits + usize::from(number < 0) } else { 0 };
                    write!(text, "{number:0width$}").ok()?;
                    text.extend(ordinal.map(|spelling| in_case_of(spelling, ordinal_suffix(number))));
                }
            }
        }
        Some(())
    }
}

fn in_case_of(spelling: &str, word: &str) -> String {
    match spelling.starts_with(char::is_lowercase) {
        true => word.to_ascii_lowercase(),
        false if spelling.contains(char::is_lowercase) => word.to_owned(),
        false => word.to_ascii_uppercase(),
    }
}

fn ordinal_suffix(number: i64) -> &'static str {
    match (number % 100, number % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

fn format(arguments: &Arguments, parts: impl Fn(usize) -> Result<Parts>) -> Result<ArrayRef> {
    let (template, mut templates) = (arguments.text(1), Compiled::new());
    let zoned = matches!(arguments.values[0].data_type(), DataType::Timestamp(_, Some(_)));
    arguments.map_text(|row, text| {
        let written = parts(row)?.write(templates.get(template(row), tokens)?, zoned, text);
        written.ok_or_else(|| {
            ErrorKind::InvalidDatetime.with("invalid format specification for an interval value")
        })?;
        Ok(!template(row).is_empty())
    })
}

fn format_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.read::<TimestampMicrosecondType>(0);
    format(arguments, |row| {
        let date = date_of(value(row))?;
        let (year, month, day) = (date.year_ce().1.into(), date.month().into(), date.day().into());
        Ok(Parts { date: Some(date), year, month, day, microseconds: value(row) - midnight(date) })
    })
}

fn format_intervals(arguments: &Arguments) -> Result<ArrayRef> {
    let intervals = arguments.values[0].map(|array| cast(array, &INTERVAL))?;
    let values = intervals.values::<IntervalMonthDayNanoType>()?;
    format(arguments, |row| {
        let (interval, months) =
            (values[intervals.index(row)], i64::from(values[intervals.index(row)].months));
        let microseconds = interval.nanoseconds / 1000;
        Ok(Parts {
            date: None,
            year: months / 12,
            month: months % 12,
            day: interval.days.into(),
            microseconds,
        })
    })
}

fn parser(arguments: &Arguments) -> impl FnMut(usize) -> Result<i64> {
    let (text, template, mut templates) = (arguments.text(0), arguments.text(1), Compiled::new());
    move |row| {
        let invalid = || {
            ErrorKind::InvalidDatetime.with(format!("\"{}\" does not match \"{}\"", text(row), template(row)))
        };
        let mut reading = Reading { year: 0, month: 1, day: 1, ..Reading::default() };
        reading.read(text(row), templates.get(template(row), tokens)?).ok_or_else(invalid)?;
        reading.timestamp().ok_or_else(overflow)
    }
}

#[derive(Default)]
struct Reading {
    year: u32,
    month: u32,
    day: u32,
    day_of_year: Option<u32>,
    clock: [u32; 3],
    microseconds: u32,
    afternoon: Option<bool>,
}

impl Reading {
    fn read(&mut self, mut text: &str, tokens: &[Token]) -> Option<()> {
        for (position, token) in tokens.iter().enumerate() {
            let Some(next) = text.chars().next() else { break };
            match *token {
                Token::Letter(letter) if letter.is_alphanumeric() || !next.is_alphanumeric() => {
                    text = &text[next.len_utf8()..]
                }
                Token::Letter(_) => {}
                Token::Code { code, digits: 0, .. } => text = self.read_word(code, text.trim_start())?,
                Token::Code { code, digits, ordinal, .. } => {
                    text = text.trim_start();
                    // Only a number that runs into the next has a fixed width.
                    let crowded = matches!(tokens.get(position + 1), Some(Token::Code { digits: 1.., .. }));
                    let length = text
                        .bytes()
                        .take(if crowded { digits } else { 9 })
                        .take_while(u8::is_ascii_digit)
                        .count();
                    self.set(code, text[..length].parse().ok()?, length as u32)?;
                    text = text.get(length + ordinal.map_or(0, str::len)..)?;
                }
            }
        }
        Some(())
    }

    fn read_word<'a>(&mut self, code: &str, text: &'a str) -> Option<&'a str> {
        let words: Vec<&str> = match code {
            "MONTH" => MONTHS.into(),
            "MON" => MONTHS.map(|month| &month[..3]).into(),
            "DAY" => WEEKDAYS.into(),
            "DY" => WEEKDAYS.map(|weekday| &weekday[..3]).into(),
            "AM" | "PM" => vec!["AM", "PM"],
            "A.M." | "P.M." => vec!["A.M.", "P.M."],
            _ => return None,
        };
        let found = words
            .iter()
            .position(|word| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word)))?;
        match words.len() {
            12 => self.month = found as u32 + 1,
            2 => self.afternoon = Some(found == 1),
            _ => {}
        }
        Some(&text[words[found].len()..])
    }

    fn set(&mut self, code: &str, number: u32, digits: u32) -> Option<()> {
        match code {
            "YY" if digits <= 2 => self.year = number + if number < 70 { 2000 } else { 1900 },
            "YYYY" | "YY" => self.year = number,
            "MM" => self.month = number,
            "DD" => self.day = number,
            "DDD" => self.day_of_year = Some(number),
            "HH24" | "HH12" | "HH" => self.clock[0] = number,
            "MI" => self.clock[1] = number,
            "SS" => self.clock[2] = number,
            "MS" | "US" => self.microseconds = number * 10u32.pow(6u32.checked_sub(digits)?),
            "Q" | "D" => {}
            _ => return None,
        }
        Some(())
    }

    fn timestamp(&self) -> Option<i64> {
        let date = match self.day_of_year {
            Some(day) => NaiveDate::from_yo_opt(self.year as i32, day)?,
            None => NaiveDate::from_ymd_opt(self.year as i32, self.month, self.day)?,
        };
        let [hour, minute, second] = self.clock;
        let hour = self.afternoon.map_or(Some(hour), |afternoon| {
            (1..=12).contains(&hour).then_some(hour % 12 + 12 * u32::from(afternoon))
        })?;
        Some(date.and_hms_micro_opt(hour, minute, second, self.microseconds)?.and_utc().timestamp_micros())
    }
}
