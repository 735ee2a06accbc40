//! Reads the three languages in which other engines describe a timestamp's text, into one list of parts.

use crossdock_protocol::{Error, ErrorKind, Result};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Language {
    /// `%Y-%m-%d %H:%i`, as in Trino's `date_format`.
    MySql,
    /// `yyyy-MM-dd HH:mm`, as in Trino's `format_datetime`.
    Joda,
    /// `%Y-%m-%d %H:%M`, as in DuckDB's `strftime`.
    C,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Unit {
    Year,
    YearOfCentury,
    Month,
    Day,
    DayOfYear,
    Hour,
    /// From 1 to 12.
    ClockHour,
    /// From 1 to 24.
    ClockHourOfDay,
    /// From 0 to 11.
    HourOfHalfDay,
    Minute,
    Second,
    IsoYear,
    IsoWeek,
    IsoWeekday,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Letter(char),
    /// It is written with at least this many digits.
    Number(Unit, usize),
    /// So many digits of the second's fraction.
    Fraction(usize),
    MonthName(Name),
    DayName(Name),
    Meridiem,
    /// The offset from UTC, with this between its hours and its minutes.
    Offset(&'static str),
    /// The zone's abbreviation, or its name.
    Zone(Name),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Name {
    Short,
    Full,
}

impl Part {
    pub fn needs_only_the_date(self) -> bool {
        use Unit::{ClockHour, ClockHourOfDay, Hour, HourOfHalfDay, Minute, Second};
        !matches!(
            self,
            Self::Number(Hour | ClockHour | ClockHourOfDay | HourOfHalfDay | Minute | Second, _)
                | Self::Fraction(_)
                | Self::Meridiem
                | Self::Offset(_)
                | Self::Zone(_)
        )
    }
}

impl Language {
    pub fn of_function(name: &str) -> Option<Self> {
        match name {
            "date_format" | "date_parse" | super::TRY_DATE_PARSE => Some(Self::MySql),
            "format_datetime" | "parse_datetime" => Some(Self::Joda),
            "strftime" | "strptime" | "try_strptime" => Some(Self::C),
            _ => None,
        }
    }

    pub fn parts(self, pattern: &str) -> Result<Vec<Part>> {
        if self == Self::Joda {
            return joda_parts(pattern);
        }
        let (mut parts, mut letters) = (Vec::new(), pattern.chars().peekable());
        while let Some(letter) = letters.next() {
            if letter != '%' {
                parts.push(Part::Letter(letter));
                continue;
            }
            let is_unpadded = self == Self::C && letters.next_if_eq(&'-').is_some();
            let code = letters
                .next()
                .ok_or_else(|| ErrorKind::InvalidArgument.with("a format must not end in %"))?;
            match (self, code) {
                (Self::MySql, 'T') => parts.extend(self.parts("%H:%i:%s")?),
                (Self::MySql, 'r') => parts.extend(self.parts("%h:%i:%s %p")?),
                (Self::C, 'T' | 'X') => parts.extend(self.parts("%H:%M:%S")?),
                (Self::C, 'F' | 'x') => parts.extend(self.parts("%Y-%m-%d")?),
                _ => parts.push(match self.part(code).ok_or_else(|| unsupported(&format!("%{code}")))? {
                    Part::Number(unit, _) if is_unpadded => Part::Number(unit, 1),
                    part => part,
                }),
            }
        }
        Ok(parts)
    }

    /// What `%` and this letter stand for.
    fn part(self, code: char) -> Option<Part> {
        use {Language::*, Part::*, Unit::*};
        Some(match (self, code) {
            (_, 'Y') => Number(Year, if self == C { 1 } else { 4 }),
            (_, 'y') => Number(YearOfCentury, 2),
            (_, 'm') => Number(Month, 2),
            (MySql, 'c') => Number(Month, 1),
            (_, 'd') => Number(Day, 2),
            (MySql, 'e') => Number(Day, 1),
            (_, 'j') => Number(DayOfYear, 3),
            (_, 'H') => Number(Hour, 2),
            (MySql, 'k') => Number(Hour, 1),
            (_, 'I') | (MySql, 'h') => Number(ClockHour, 2),
            (MySql, 'l') => Number(ClockHour, 1),
            (MySql, 'i') | (C, 'M') => Number(Minute, 2),
            (_, 'S') | (MySql, 's') => Number(Second, 2),
            (MySql, 'x') | (C, 'G') => Number(IsoYear, 4),
            (MySql, 'v') | (C, 'V') => Number(IsoWeek, 2),
            (C, 'u') => Number(IsoWeekday, 1),
            (_, 'f') => Fraction(6),
            (C, 'g') => Fraction(3),
            (_, 'b') | (C, 'h') => MonthName(Name::Short),
            (MySql, 'M') | (C, 'B') => MonthName(Name::Full),
            (_, 'a') => DayName(Name::Short),
            (MySql, 'W') | (C, 'A') => DayName(Name::Full),
            (_, 'p') => Meridiem,
            (MySql, 'D' | 'U' | 'u' | 'V' | 'w' | 'X') => return None,
            (MySql, letter) | (_, letter @ '%') => Letter(letter),
            _ => return None,
        })
    }
}

pub(super) fn unsupported(code: &str) -> Error {
    ErrorKind::Unsupported
        .with(format!("{code:.20} in a format is not supported"))
        .with_hint("to_char and to_timestamp have more fields.")
}

fn joda_parts(pattern: &str) -> Result<Vec<Part>> {
    use {Part::*, Unit::*};
    let (mut parts, mut letters, mut is_quoted) = (Vec::new(), pattern.chars().peekable(), false);
    while let Some(letter) = letters.next() {
        if letter == '\'' && letters.next_if_eq(&'\'').is_none() {
            is_quoted = !is_quoted;
            continue;
        }
        if is_quoted || !letter.is_ascii_alphabetic() {
            parts.push(Letter(letter));
            continue;
        }
        let count = 1 + std::iter::from_fn(|| letters.next_if_eq(&letter)).count();
        let name = if count > 3 { Name::Full } else { Name::Short };
        parts.push(match (letter, count) {
            ('y' | 'Y', 2) => Number(YearOfCentury, 2),
            ('y' | 'Y', _) => Number(Year, count),
            ('x', 1 | 3..) => Number(IsoYear, count),
            ('w', _) => Number(IsoWeek, count),
            ('e', _) => Number(IsoWeekday, count),
            ('M', ..=2) => Number(Month, count),
            ('M', _) => MonthName(name),
            ('d', _) => Number(Day, count),
            ('D', _) => Number(DayOfYear, count),
            ('E', _) => DayName(name),
            ('H', _) => Number(Hour, count),
            ('h', _) => Number(ClockHour, count),
            ('k', _) => Number(ClockHourOfDay, count),
            ('K', _) => Number(HourOfHalfDay, count),
            ('m', _) => Number(Minute, count),
            ('s', _) => Number(Second, count),
            ('S', ..=9) => Fraction(count),
            ('a', _) => Meridiem,
            ('Z', 1) => Offset(""),
            ('Z', 2) => Offset(":"),
            ('Z', _) => Zone(Name::Full),
            ('z', ..=3) => Zone(Name::Short),
            _ => return Err(unsupported(&letter.to_string().repeat(count))),
        });
    }
    Ok(parts)
}
