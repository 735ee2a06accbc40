//! Templates such as `YYYY-MM-DD`, for `to_char`, `to_date` and `to_timestamp`.

use std::fmt::Write;

use arrow::array::ArrayRef;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_expr::ScalarUDF;

use super::builtin::Parameter::{Float, Interval, Numeric, Real, Text, Time, Timestamp};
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

/// The codes, by the digits that they are padded to, or zero for a word.
const CODES: [(usize, &str); 7] = [
    (0, "MONTH MON DAY DY RM AM PM A.M. P.M. AD BC A.D. B.C. TZ TZH OF"),
    (1, "SSSSS SSSS J ID D W Q Y I FF1"),
    (2, "HH24 HH12 HH MI SS YY IY CC MM DD IW WW TZM FF2"),
    (3, "YYY IYY DDD IDDD MS FF3"),
    (4, "YYYY Y,YYY IYYY FF4"),
    (5, "FF5"),
    (6, "US FF6"),
];
const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
/// The Julian day of the last day before the year 1.
const JULIAN_OFFSET: i32 = 1_721_425;

pub(super) fn all() -> Vec<ScalarUDF> {
    vec![
        builtin(
            "to_char",
            [
                overload(&[Timestamp, Text], TEXT, format_timestamps),
                overload(&[Interval, Text], TEXT, format_intervals),
                overload(&[Time, Text], TEXT, format_intervals),
                overload(&[Numeric, Text], TEXT, number_format::format),
                overload(&[Real, Text], TEXT, number_format::format),
                overload(&[Float, Text], TEXT, number_format::format),
            ],
        ),
        builtin(
            "to_number",
            [overload(&[Text, Text], Returns::Computed(number_format::parsed_type), number_format::parse)],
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
                    arguments.map::<TimestampMicrosecondType>(|row| match seconds(row) {
                        seconds if seconds.abs() < 8e12 => Ok((seconds * 1e6).round_ties_even() as i64),
                        seconds if seconds.is_infinite() => {
                            Err(ErrorKind::Unsupported.with("an infinite timestamp is not supported"))
                        }
                        _ => Err(overflow()),
                    })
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

/// A code is written in capitals or in small letters. A month's or day's name may also be capitalised.
fn starts_with_code(text: &str, code: &str) -> bool {
    text.get(..code.len()).is_some_and(|start| {
        start == code
            || start == code.to_ascii_lowercase()
            || (start.eq_ignore_ascii_case(code) && ["Month", "Mon", "Day", "Dy"].contains(&start))
    })
}

fn tokens(mut template: &str) -> Result<Vec<Token<'_>>> {
    let (mut tokens, mut quoted) = (Vec::new(), false);
    while let Some(letter) = template.chars().next() {
        let padded = !["FM", "TM"].iter().any(|prefix| starts_with_code(template, prefix));
        let rest = if padded { template } else { &template[2..] };
        let codes = CODES.iter().flat_map(|(digits, codes)| codes.split(' ').map(|code| (code, *digits)));
        let longest = codes
            .filter(|(code, _)| !quoted && starts_with_code(rest, code))
            .max_by_key(|(code, _)| code.len());
        if let Some((code, digits)) = longest {
            let (spelling, rest) = rest.split_at(code.len());
            let ordinal = (digits > 0 && starts_with_code(rest, "TH")).then(|| &rest[..2]);
            tokens.push(Token::Code { code, digits, spelling, padded, ordinal });
            template = &rest[ordinal.map_or(0, str::len)..];
            continue;
        }
        template = &template[letter.len_utf8()..];
        match (letter, template.chars().next()) {
            ('"', _) => quoted = !quoted,
            ('\\', Some(escaped)) if quoted || escaped == '"' => {
                tokens.push(Token::Letter(escaped));
                template = &template[escaped.len_utf8()..];
            }
            // It asks for a stricter reading, which changes the meaning of no text that passes.
            ('F', Some('X')) | ('f', Some('x')) if !quoted => template = &template[1..],
            _ => tokens.push(Token::Letter(letter)),
        }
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
            "YYYY" | "Y,YYY" => self.year,
            "YYY" | "YY" | "Y" => self.year % 10_i64.pow(code.len() as u32),
            "IYY" | "IY" | "I" => self.number("IYYY")? % 10_i64.pow(code.len() as u32),
            "CC" => (self.year + 99) / 100,
            "J" => (self.date?.num_days_from_ce() + JULIAN_OFFSET).into(),
            "IDDD" => (self.number("IW")? - 1) * 7 + self.number("ID")?,
            "TZM" => 0,
            _ if let Some(digits) = code.strip_prefix("FF") => {
                self.microseconds % 1_000_000 / 10_i64.pow(6 - digits.parse::<u32>().ok()?)
            }
            "Q" => self.date?.quarter().into(),
            "MM" => self.month,
            "DD" => self.day,
            "W" => self.date?.day().div_ceil(7).into(),
            "HH24" => seconds / 3600,
            "HH" | "HH12" => Some(seconds / 3600 % 12).filter(|&hours| hours != 0).unwrap_or(12),
            "MI" => seconds / 60 % 60,
            "SS" => seconds % 60,
            "SSSS" | "SSSSS" => seconds,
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
            "AD" | "BC" => ["BC", "AD"][usize::from(self.date?.year_ce().0)],
            "A.D." | "B.C." => ["B.C.", "A.D."][usize::from(self.date?.year_ce().0)],
            "RM" => ROMAN_MONTHS[self.date?.month0() as usize],
            "OF" | "TZH" => "+00",
            _ => ["", "UTC"][usize::from(zoned)],
        })
    }

    fn write(&self, tokens: &[Token], zoned: bool, text: &mut String) -> Option<()> {
        for token in tokens {
            match *token {
                Token::Letter(letter) => text.push(letter),
                Token::Code { code, digits: 0, spelling, padded, .. } => {
                    let width = match code {
                        "MONTH" | "DAY" if padded => 9,
                        "RM" if padded => 4,
                        _ => 0,
                    };
                    write!(text, "{:width$}", in_case_of(spelling, self.word(code, zoned)?)).ok()?;
                }
                Token::Code { code, digits, padded, ordinal, .. } => {
                    let number = self.number(code)?;
                    let is_negative = self.number(if code.starts_with("HH") { "HH24" } else { code })? < 0;
                    let width = if padded { digits + usize::from(is_negative && code != "DD") } else { 0 };
                    match code {
                        "Y,YYY" => write!(text, "{},{:03}", number / 1000, number % 1000).ok()?,
                        _ => write!(text, "{number:0width$}").ok()?,
                    }
                    text.extend(ordinal.map(|spelling| in_case_of(spelling, ordinal_suffix(number))));
                }
            }
        }
        Some(())
    }
}

pub(super) fn in_case_of(spelling: &str, word: &str) -> String {
    match spelling.starts_with(char::is_lowercase) {
        true => word.to_ascii_lowercase(),
        false if spelling.contains(char::is_lowercase) => word.to_owned(),
        false => word.to_ascii_uppercase(),
    }
}

pub(super) fn ordinal_suffix(number: i64) -> &'static str {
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
            ErrorKind::Unsupported
                .with(format!("the format \"{}\" is not supported for an interval", template(row)))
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
        let mut reading = Reading { month: 1, day: 1, zone: (1, 0), ..Reading::default() };
        reading.read(text(row), templates.get(template(row), readable_tokens)?).ok_or_else(invalid)?;
        reading.timestamp().ok_or_else(overflow)
    }
}

fn readable_tokens(template: &str) -> Result<Vec<Token<'_>>> {
    const UNREADABLE: [&str; 12] =
        ["RM", "AD", "BC", "A.D.", "B.C.", "TZ", "OF", "CC", "Y,YYY", "IDDD", "W", "J"];
    let has = |tokens: &[Token], codes: &[&str]| {
        tokens.iter().any(|token| matches!(token, Token::Code { code, .. } if codes.contains(code)))
    };
    let tokens = tokens(template)?;
    for token in &tokens {
        if let Token::Code { code, .. } = token
            && UNREADABLE.contains(code)
        {
            return Err(ErrorKind::Unsupported.with(format!("reading the field \"{code}\" is not supported")));
        }
    }
    if has(&tokens, &["IYYY", "IYY", "IY", "I", "IW", "ID"])
        && has(&tokens, &["YYYY", "YYY", "YY", "Y", "MONTH", "MON", "MM", "DD", "DDD", "WW", "D"])
    {
        return Err(ErrorKind::InvalidDatetime.with("invalid combination of date conventions"));
    }
    Ok(tokens)
}

fn is_separator(letter: char) -> bool {
    letter.is_ascii() && !letter.is_ascii_alphanumeric()
}

#[derive(Default)]
struct Reading {
    year: u32,
    is_before_christ: bool,
    month: u32,
    day: u32,
    day_of_year: Option<u32>,
    iso_week: Option<u32>,
    /// Days since Monday.
    weekday: u32,
    /// The sign of the offset from UTC, and its minutes.
    zone: (i64, i64),
    clock: [u32; 3],
    microseconds: u32,
    afternoon: Option<bool>,
}

impl Reading {
    /// Spaces around a field are free. A separator in the template takes one character that is
    /// no letter or digit, if there is one.
    fn read(&mut self, whole: &str, tokens: &[Token]) -> Option<()> {
        let mut text = whole.trim_start();
        // How many more characters have been passed than the template has asked for.
        let mut spare = (whole.len() - text.len()) as isize;
        for (position, token) in tokens.iter().enumerate() {
            let Some(next) = text.chars().next() else { break };
            match *token {
                Token::Letter(letter) if is_separator(letter) && is_separator(next) => text = &text[1..],
                Token::Letter(letter) if is_separator(letter) || spare > 0 => spare -= 1,
                Token::Letter(_) => text = &text[next.len_utf8()..],
                Token::Code { code, digits, ordinal, .. } => {
                    let field = text.trim_start();
                    let had_minus = spare > 0 && whole[..whole.len() - field.len()].ends_with('-');
                    // Only a number that runs into the next has a fixed width.
                    let crowded = matches!(tokens.get(position + 1), Some(Token::Code { digits: 1.., .. }));
                    let rest = match (code, digits) {
                        ("TZH", _) => self.read_zone_hours(field, had_minus)?,
                        (_, 0) => self.read_word(code, field)?,
                        _ => {
                            self.read_number(code, field, (crowded && ordinal.is_none()).then_some(digits))?
                        }
                    };
                    let rest = rest.get(ordinal.map_or(0, str::len)..)?;
                    text = rest.trim_start();
                    spare = (rest.len() - text.len()) as isize;
                }
            }
        }
        Some(())
    }

    /// A minus that was passed as a separator is the sign, unless the template had a place for it.
    fn read_zone_hours<'a>(&mut self, text: &'a str, had_minus: bool) -> Option<&'a str> {
        let hours = text.strip_prefix(['+', '-']).unwrap_or(text);
        let is_west = if hours.len() < text.len() { text.starts_with('-') } else { had_minus };
        let length = hours.bytes().take(2).take_while(u8::is_ascii_digit).count();
        self.zone = (if is_west { -1 } else { 1 }, hours[..length].parse::<i64>().ok()? * 60);
        Some(&hours[length..])
    }

    fn read_number<'a>(&mut self, code: &str, text: &'a str, width: Option<usize>) -> Option<&'a str> {
        let unsigned = text.strip_prefix('-').filter(|_| code == "YYYY" && width.is_none());
        self.is_before_christ |= unsigned.is_some();
        let text = unsigned.unwrap_or(text);
        let length = text.bytes().take(width.unwrap_or(9)).take_while(u8::is_ascii_digit).count();
        let number = text[..length].parse().ok().filter(|_| text.len() >= width.unwrap_or(0))?;
        self.set(code, number, length as u32)?;
        Some(&text[length..])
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
            7 => self.weekday = (found as u32 + 6) % 7,
            2 => self.afternoon = Some(found == 1),
            _ => {}
        }
        Some(&text[words[found].len()..])
    }

    fn set(&mut self, code: &str, number: u32, digits: u32) -> Option<()> {
        match code {
            // A short year is the nearest such to 2020.
            "YY" | "IY" | "Y" | "I" if digits <= 2 => {
                self.year = number + if number < 70 { 2000 } else { 1900 }
            }
            "YYY" | "IYY" if digits <= 3 => {
                self.year = number
                    + if (70..100).contains(&number) {
                        1900
                    } else if number < 520 {
                        2000
                    } else {
                        1000
                    }
            }
            _ if code.ends_with('Y') || code == "I" => self.year = number,
            "IW" => self.iso_week = Some(number),
            "ID" => self.weekday = number.checked_sub(1)?,
            "WW" => self.day_of_year = Some(number.checked_sub(1)?.checked_mul(7)? + 1),
            "SSSS" | "SSSSS" => self.clock = [number / 3600, number / 60 % 60, number % 60],
            "TZM" => self.zone.1 += i64::from(number),
            _ if let Some(kept) = code.strip_prefix("FF") => {
                let unit = 10_u32.pow(6 - kept.parse::<u32>().ok()?);
                self.microseconds =
                    (number * 10_u32.pow(6_u32.checked_sub(digits)?) + unit / 2) / unit * unit;
            }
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
        let year = if self.is_before_christ { 1 - self.year as i32 } else { self.year as i32 };
        let date = match (self.day_of_year, self.iso_week) {
            (Some(day), _) => NaiveDate::from_yo_opt(year, day)?,
            (_, Some(week)) => {
                NaiveDate::from_isoywd_opt(year, week, u8::try_from(self.weekday).ok()?.try_into().ok()?)?
            }
            _ => NaiveDate::from_ymd_opt(year, self.month, self.day)?,
        };
        let [hour, minute, second] = self.clock;
        let hour = self.afternoon.map_or(Some(hour), |afternoon| {
            (1..=12).contains(&hour).then_some(hour % 12 + 12 * u32::from(afternoon))
        })?;
        let local = date.and_hms_opt(hour, minute, second)?.and_utc().timestamp_micros()
            + i64::from(self.microseconds);
        Some(local - self.zone.0 * self.zone.1 * 60_000_000)
    }
}
