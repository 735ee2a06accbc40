//! Templates such as `YYYY-MM-DD`, for `to_char`, `to_date` and `to_timestamp`.

use std::fmt::Write;

use arrow::array::ArrayRef;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use chrono::{Datelike, NaiveDate};
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::calendar::{YEAR_2000, date_of, midnight, overflow, zoned_timestamp};
use super::date_reading::{Reading, parser};
use super::number_format;
use super::signature::Parameter::{Exact, Float, Interval, Real, Text, Time, Timestamp};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::cast;
use crate::cast::{Zone, offset_text, write_padded};
use crate::kernels::temporal::{DAY_MICROSECONDS, INTERVAL};

/// `(moment, template, abbreviation)`: `to_char`, in a zone whose abbreviation the moment's type does not tell.
pub const TO_CHAR_IN_FIXED_ZONE: &str = "to_char.in_fixed_zone";

const TEXT: Returns = Returns::Always(DataType::Utf8View);

pub(super) const MONTHS: [&str; 12] = [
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
pub(super) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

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

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin(
            "to_char",
            [
                overload(&[Timestamp, Text], TEXT, format_timestamps),
                overload(&[Interval, Text], TEXT, format_intervals),
                overload(&[Time, Text], TEXT, format_intervals),
                overload(&[Exact, Text], TEXT, number_format::format),
                overload(&[Real, Text], TEXT, number_format::format),
                overload(&[Float, Text], TEXT, number_format::format),
            ],
        ),
        builtin(TO_CHAR_IN_FIXED_ZONE, [overload(&[Timestamp, Text, Text], TEXT, format_timestamps)]),
        builtin(
            "to_number",
            [overload(&[Text, Text], Returns::Computed(number_format::parsed_type), number_format::parse)],
        ),
        builtin(
            "to_date",
            [overload(&[Text, Text], Returns::Always(DataType::Date32), |arguments| {
                let mut parse = parser(arguments, Reading::local);
                arguments.map::<Date32Type>(|row| Ok(parse(row)?.div_euclid(DAY_MICROSECONDS) as i32))
            })],
        ),
        builtin(
            "to_timestamp",
            [
                overload(&[Float], Returns::Always(zoned_timestamp()), |arguments| {
                    let seconds = arguments.read::<Float64Type>(0);
                    arguments.map::<TimestampMicrosecondType>(|row| match seconds(row) {
                        // PostgreSQL rounds the distance from the year 2000.
                        seconds if seconds.abs() < 8e12 => {
                            let distance = seconds - (YEAR_2000 / 1_000_000) as f64;
                            Ok((distance * 1e6).round_ties_even() as i64 + YEAR_2000)
                        }
                        seconds if seconds.is_infinite() => {
                            Err(ErrorKind::Unsupported.with("an infinite timestamp is not supported"))
                        }
                        _ => Err(overflow()),
                    })
                }),
                overload(&[Text, Text], Returns::Always(zoned_timestamp()), |arguments| {
                    arguments.map::<TimestampMicrosecondType>(parser(arguments, Reading::instant))
                }),
            ],
        ),
    ]
}

pub(super) enum Token<'a> {
    Letter(char),
    /// `FX`, which asks for a stricter reading.
    Exact,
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

pub(super) fn tokens(mut template: &str) -> Result<Vec<Token<'_>>> {
    let (mut tokens, mut quoted) = (Vec::new(), false);
    while !template.is_empty() {
        let prefix = ["FM", "TM"].into_iter().find(|prefix| starts_with_code(template, prefix));
        let rest = &template[prefix.map_or(0, str::len)..];
        let codes = CODES.iter().flat_map(|(digits, codes)| codes.split(' ').map(|code| (code, *digits)));
        let longest = codes
            .filter(|(code, _)| !quoted && starts_with_code(rest, code))
            .max_by_key(|(code, _)| code.len());
        if let Some((code, digits)) = longest {
            let (spelling, rest) = rest.split_at(code.len());
            // `TM` asks for a name in the session's language, which is never padded. `SP` does nothing.
            let padded = prefix.is_none() || prefix == Some("TM") && !["MONTH", "DAY"].contains(&code);
            let suffix = rest.get(..2).filter(|suffix| ["TH", "th", "SP"].contains(suffix));
            let ordinal = suffix.filter(|&suffix| suffix != "SP" && digits > 0 && code != "TZM");
            tokens.push(Token::Code { code, digits, spelling, padded, ordinal });
            template = &rest[suffix.map_or(0, str::len)..];
            continue;
        }
        // A prefix that comes before no code is dropped.
        let rest = if quoted { template } else { rest };
        let Some(letter) = rest.chars().next() else { break };
        template = &rest[letter.len_utf8()..];
        match (letter, template.chars().next()) {
            ('"', _) => quoted = !quoted,
            ('\\', Some(escaped)) if quoted || escaped == '"' => {
                tokens.push(Token::Letter(escaped));
                template = &template[escaped.len_utf8()..];
            }
            ('F', Some('X')) | ('f', Some('x')) if !quoted => {
                tokens.push(Token::Exact);
                template = &template[1..];
            }
            _ => tokens.push(Token::Letter(letter)),
        }
    }
    Ok(tokens)
}

/// A moment, or an interval, which has no `date` and may have any number of hours.
struct Parts<'a> {
    date: Option<NaiveDate>,
    year: i64,
    month: i64,
    day: i64,
    microseconds: i64,
    /// With the instant, for a timestamp that has one.
    zone: Option<(Zone, i64)>,
    /// Overrules that of `zone`.
    abbreviation: Option<&'a str>,
}

/// Gives the number that a code stands for, or `None` if an interval has no such part.
type Reader = fn(&Parts) -> Option<i64>;

fn reader_of(code: &str) -> Reader {
    match code {
        "YYYY" | "Y,YYY" => |parts| Some(parts.year),
        "YYY" => |parts| Some(parts.year % 1000),
        "YY" => |parts| Some(parts.year % 100),
        "Y" => |parts| Some(parts.year % 10),
        "IYYY" => |parts| parts.iso_year(),
        "IYY" => |parts| Some(parts.iso_year()? % 1000),
        "IY" => |parts| Some(parts.iso_year()? % 100),
        "I" => |parts| Some(parts.iso_year()? % 10),
        "CC" => |parts| match parts.date {
            Some(date) if date.year_ce().0 => Some((parts.year + 99) / 100),
            Some(_) => Some(-((parts.year + 99) / 100)),
            None => Some(parts.year / 100),
        },
        "J" => |parts| Some((parts.date?.num_days_from_ce() + JULIAN_OFFSET).into()),
        "IDDD" => |parts| {
            parts.date.map(|date| (date.iso_week().week0() * 7 + date.weekday().number_from_monday()).into())
        },
        "TZM" => |parts| parts.date.map(|_| parts.offset_seconds().abs() / 60 % 60),
        "FF1" => |parts| parts.fraction(1),
        "FF2" => |parts| parts.fraction(2),
        "FF3" | "MS" => |parts| parts.fraction(3),
        "FF4" => |parts| parts.fraction(4),
        "FF5" => |parts| parts.fraction(5),
        "FF6" | "US" => |parts| parts.fraction(6),
        "Q" => |parts| Some(parts.date?.quarter().into()),
        "MM" => |parts| Some(parts.month),
        "DD" => |parts| Some(parts.day),
        "W" => |parts| Some(parts.date?.day().div_ceil(7).into()),
        "HH24" => |parts| Some(parts.seconds() / 3600),
        "HH" | "HH12" => |parts| Some(parts.seconds() / 3600 % 12).filter(|&hours| hours != 0).or(Some(12)),
        "MI" => |parts| Some(parts.seconds() / 60 % 60),
        "SS" => |parts| Some(parts.seconds() % 60),
        "SSSS" | "SSSSS" => |parts| Some(parts.seconds()),
        "IW" => |parts| Some(parts.date?.iso_week().week().into()),
        "WW" => |parts| Some(parts.date?.ordinal().div_ceil(7).into()),
        "DDD" => |parts| Some(parts.date?.ordinal().into()),
        "ID" => |parts| Some(parts.date?.weekday().number_from_monday().into()),
        _ => |parts| Some(parts.date?.weekday().number_from_sunday().into()),
    }
}

/// A template's tokens, each with its reader, so that no row looks a code up by its name.
fn tokens_to_write(template: &str) -> Result<Vec<(Token<'_>, Reader)>> {
    let with_reader = |token| match token {
        Token::Code { code, .. } => (token, reader_of(code)),
        _ => (token, reader_of("")),
    };
    Ok(tokens(template)?.into_iter().map(with_reader).collect())
}

impl Parts<'_> {
    fn offset_seconds(&self) -> i64 {
        self.zone.map_or(0, |(zone, instant)| (zone.local(instant) - instant) / 1_000_000)
    }

    fn seconds(&self) -> i64 {
        self.microseconds / 1_000_000
    }

    fn iso_year(&self) -> Option<i64> {
        Some(match self.date?.iso_week().year() {
            year @ 1.. => year.into(),
            before_christ => (1 - before_christ).into(),
        })
    }

    /// The first digits after the point in the seconds.
    fn fraction(&self, digits: u32) -> Option<i64> {
        Some(self.microseconds % 1_000_000 / 10_i64.pow(6 - digits))
    }

    fn word(&self, code: &str) -> Option<String> {
        let afternoon = usize::from(self.microseconds % DAY_MICROSECONDS >= DAY_MICROSECONDS / 2);
        let month = || Some(MONTHS[self.date?.month0() as usize]);
        let weekday = || Some(WEEKDAYS[self.date?.weekday().num_days_from_sunday() as usize]);
        Some(String::from(match code {
            "MONTH" => month()?,
            "MON" => &month()?[..3],
            "DAY" => weekday()?,
            "DY" => &weekday()?[..3],
            "AM" | "PM" => ["AM", "PM"][afternoon],
            "A.M." | "P.M." => ["A.M.", "P.M."][afternoon],
            "AD" | "BC" => ["BC", "AD"][usize::from(self.date?.year_ce().0)],
            "A.D." | "B.C." => ["B.C.", "A.D."][usize::from(self.date?.year_ce().0)],
            "RM" => ROMAN_MONTHS[self.date?.month0() as usize],
            _ if self.date.is_none() => return None,
            "OF" => return Some(offset_text(self.offset_seconds() / 60 * 60)),
            "TZH" => return Some(offset_text(self.offset_seconds())[..3].to_owned()),
            _ if let Some(abbreviation) = self.abbreviation => abbreviation,
            _ => {
                return Some(
                    self.zone.map_or_else(String::new, |(zone, instant)| zone.abbreviation(instant)),
                );
            }
        }))
    }

    fn write(&self, tokens: &[(Token, Reader)], text: &mut String) -> Option<()> {
        for (token, read) in tokens {
            match *token {
                Token::Letter(letter) => text.push(letter),
                Token::Exact => {}
                Token::Code { code: "OF", padded: false, .. } => {
                    let offset = self.word("OF")?;
                    text.extend([&offset[..1], offset[1..].strip_prefix('0').unwrap_or(&offset[1..])]);
                }
                Token::Code { code, digits: 0, spelling, padded, .. } => {
                    let width = match code {
                        "MONTH" | "DAY" if padded => 9,
                        "RM" if padded => 4,
                        _ => 0,
                    };
                    write!(text, "{:width$}", in_case_of(spelling, &self.word(code)?)).ok()?;
                }
                Token::Code { code, digits, padded, ordinal, .. } => {
                    let number = read(self)?;
                    let is_negative =
                        if code.starts_with("HH") { self.seconds() <= -3600 } else { number < 0 };
                    // The zeros that begin a fraction are not padding.
                    let is_fraction = ["MS", "US"].contains(&code) || code.starts_with("FF");
                    let padded = padded || is_fraction || code == "TZM";
                    let width = if padded {
                        digits + usize::from(is_negative && code != "DD" && !is_fraction)
                    } else {
                        0
                    };
                    match code {
                        "Y,YYY" => write!(text, "{},{:03}", number / 1000, number % 1000).ok()?,
                        _ => write_padded(number, width, text),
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
    match (number.abs() % 100, number.abs() % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

fn format<'a>(arguments: &Arguments, parts: impl Fn(usize) -> Result<Parts<'a>>) -> Result<ArrayRef> {
    let (template, mut templates) = (arguments.text(1), Compiled::new());

    arguments.map_text(|row, text| {
        let written = parts(row)?.write(templates.get(template(row), tokens_to_write)?, text);
        written.ok_or_else(|| {
            ErrorKind::Unsupported
                .with(format!("the format \"{}\" is not supported for an interval", template(row)))
        })?;
        Ok(!template(row).is_empty())
    })
}

fn format_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.read::<TimestampMicrosecondType>(0);
    let data_type = arguments.values[0].data_type();
    let zone = matches!(data_type, DataType::Timestamp(_, Some(_))).then(|| Zone::of(data_type));
    let abbreviation = (arguments.values.len() > 2).then(|| arguments.text(2));
    format(arguments, |row| {
        let local = zone.map_or(value(row), |zone| zone.local(value(row)));
        let date = date_of(local)?;
        let (year, month, day) = (date.year_ce().1.into(), date.month().into(), date.day().into());
        Ok(Parts {
            date: Some(date),
            year,
            month,
            day,
            microseconds: local - midnight(date),
            zone: zone.map(|zone| (zone, value(row))),
            abbreviation: abbreviation.as_ref().map(|text| text(row)),
        })
    })
}

fn format_intervals(arguments: &Arguments) -> Result<ArrayRef> {
    let intervals = arguments.values[0].map(|array| cast(array, &INTERVAL))?;
    let values = intervals.values::<IntervalMonthDayNanoType>()?;
    format(arguments, |row| {
        let crossdock_plan::Interval { months, days, microseconds } = values[intervals.index(row)].into();
        let months = i64::from(months);
        Ok(Parts {
            date: None,
            zone: None,
            abbreviation: None,
            year: months / 12,
            month: months % 12,
            day: days.into(),
            microseconds,
        })
    })
}
