//! Reads a date or a timestamp by a template, for `to_date` and `to_timestamp`.

use chrono::{Datelike, NaiveDate};
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::calendar::{overflow, rounded_moment};
use super::date_format::{MONTHS, Token, WEEKDAYS, tokens};
use crate::cast::Zone;
use crate::kernels::temporal::TIMESTAMP;

pub(super) fn parser(
    arguments: &Arguments,
    finish: fn(&Reading, Zone) -> Option<i64>,
) -> impl FnMut(usize) -> Result<i64> {
    let (text, template, mut templates) = (arguments.text(0), arguments.text(1), Compiled::new());
    let zone = Zone::of(&arguments.result);
    move |row| {
        let invalid = || {
            ErrorKind::InvalidDatetime.with(format!("\"{}\" does not match \"{}\"", text(row), template(row)))
        };
        let mut reading = Reading { month: 1, day: 1, ..Reading::default() };
        reading.read(text(row), templates.get(template(row), readable_tokens)?).ok_or_else(invalid)?;
        finish(&reading, zone).ok_or_else(overflow)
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
pub(super) struct Reading {
    year: u32,
    is_before_christ: bool,
    month: u32,
    day: u32,
    day_of_year: Option<u32>,
    iso_week: Option<u32>,
    /// Days since Monday.
    weekday: u32,
    /// The sign of the offset from UTC, and its minutes.
    zone: Option<(i64, i64)>,
    clock: [u32; 3],
    milliseconds: u32,
    microseconds: u32,
    /// The digits after the point to which the result is rounded.
    second_digits: Option<i64>,
    afternoon: Option<bool>,
}

impl Reading {
    /// Spaces around a field are free. A separator in the template takes one character that is
    /// no letter or digit, if there is one. After `FX`, each character of the template takes one of any kind.
    fn read(&mut self, whole: &str, tokens: &[Token]) -> Option<()> {
        let mut is_exact = matches!(tokens.first(), Some(Token::Exact));
        let mut text = if is_exact { whole } else { whole.trim_start() };
        // How many more characters have been passed than the template has asked for.
        let mut spare = (whole.len() - text.len()) as isize;
        for (position, token) in tokens.iter().enumerate() {
            let Some(next) = text.chars().next() else { break };
            match *token {
                Token::Exact => is_exact = true,
                Token::Letter(_) if is_exact => text = &text[next.len_utf8()..],
                Token::Letter(letter) if is_separator(letter) && is_separator(next) => text = &text[1..],
                Token::Letter(letter) if is_separator(letter) || spare > 0 => spare -= 1,
                Token::Letter(_) => text = &text[next.len_utf8()..],
                Token::Code { code, digits, ordinal, padded, .. } => {
                    let field = text.trim_start();
                    let had_minus = spare > 0 && whole[..whole.len() - field.len()].ends_with('-');
                    // Only a number that runs into the next has a fixed width.
                    let crowded = padded
                        && matches!(
                            tokens.get(position + 1),
                            Some(Token::Code { digits: 1.., .. } | Token::Letter('0'..='9'))
                        );
                    let digits = if code.starts_with("SSSS") { code.len() } else { digits };
                    let rest = match (code, digits) {
                        ("TZH", _) => self.read_zone_hours(field, had_minus, if crowded { 2 } else { 9 })?,
                        (_, 0) => self.read_word(code, field)?,
                        _ => {
                            self.read_number(code, field, (crowded && ordinal.is_none()).then_some(digits))?
                        }
                    };
                    let rest = rest.get(ordinal.map_or(0, str::len)..)?;
                    text = rest;
                    if !is_exact {
                        text = rest.trim_start();
                        spare = (rest.len() - text.len()) as isize;
                    }
                }
            }
        }
        Some(())
    }

    /// A minus that was passed as a separator is the sign, unless the template had a place for it.
    fn read_zone_hours<'a>(&mut self, text: &'a str, had_minus: bool, most: usize) -> Option<&'a str> {
        let hours = text.strip_prefix(['+', '-']).unwrap_or(text);
        let is_west = if hours.len() < text.len() { text.starts_with('-') } else { had_minus };
        let length = hours.bytes().take(most).take_while(u8::is_ascii_digit).count();
        let minutes = hours[..length].parse::<i64>().ok().filter(|&hours| hours < 16)? * 60
            + self.zone.map_or(0, |(_, minutes)| minutes % 60);
        self.zone = Some((if is_west { -1 } else { 1 }, minutes));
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
            "YYY" | "IYY" | "YY" | "IY" | "Y" | "I" if digits <= 3 => {
                self.year = number
                    + match number {
                        70..100 => 1900,
                        520.. => 1000,
                        _ => 2000,
                    }
            }
            _ if code.ends_with('Y') || code == "I" => self.year = number,
            "IW" => self.iso_week = Some(number),
            "ID" => self.weekday = number.checked_sub(1)?,
            "WW" => self.day_of_year = Some(number.checked_sub(1)?.checked_mul(7)? + 1),
            "SSSS" | "SSSSS" => self.clock = [number / 3600, number / 60 % 60, number % 60],
            "TZM" if number < 60 => {
                let (_, minutes) = self.zone.get_or_insert((1, 0));
                *minutes = *minutes / 60 * 60 + i64::from(number);
            }
            _ if let Some(kept) = code.strip_prefix("FF") => {
                self.second_digits = Some(kept.parse().ok()?);
                self.set("US", number, digits)?;
            }
            "MM" => self.month = number,
            "DD" => self.day = number,
            "DDD" => self.day_of_year = Some(number),
            "HH24" => self.clock[0] = number,
            "HH12" | "HH" => {
                self.clock[0] = number;
                self.afternoon.get_or_insert(false);
            }
            "MI" => self.clock[1] = number,
            "SS" => self.clock[2] = number,
            "MS" => self.milliseconds = number * 10_u32.pow(3_u32.saturating_sub(digits)),
            "US" => self.microseconds = number * 10_u32.pow(6_u32.saturating_sub(digits)),
            "Q" | "D" => {}
            _ => return None,
        }
        Some(())
    }

    pub fn instant(&self, zone: Zone) -> Option<i64> {
        let zone = self.zone.map_or(zone, |(sign, minutes)| Zone::Fixed(sign * minutes * 60));
        Some(rounded_moment(zone.instant(self.local(zone)?), self.second_digits.unwrap_or(6), &TIMESTAMP))
    }

    /// The time as it was written, in whatever zone.
    pub fn local(&self, _: Zone) -> Option<i64> {
        let year = if self.is_before_christ { 1 - self.year as i32 } else { self.year as i32 };
        let date = match (self.day_of_year, self.iso_week) {
            (Some(_), _) | (_, Some(_)) if self.year == 0 => return None,
            // A month or a day that is given too must agree.
            (Some(day), _) => NaiveDate::from_yo_opt(year, day).filter(|date| {
                [1, date.month()].contains(&self.month) && [1, date.day()].contains(&self.day)
            })?,
            (_, Some(week)) => {
                NaiveDate::from_isoywd_opt(year, week, u8::try_from(self.weekday).ok()?.try_into().ok()?)?
            }
            _ => NaiveDate::from_ymd_opt(year, self.month, self.day)?,
        };
        let [hour, minute, second] = self.clock;
        let hour = self.afternoon.map_or(Some(hour), |afternoon| {
            (1..=12).contains(&hour).then_some(hour % 12 + 12 * u32::from(afternoon))
        })?;
        let fraction = i64::from(self.milliseconds) * 1000 + i64::from(self.microseconds);
        let whole = date.and_hms_opt(hour, minute, second)?.and_utc().timestamp_micros();
        (fraction < 1_000_000).then_some(whole + fraction)
    }
}
