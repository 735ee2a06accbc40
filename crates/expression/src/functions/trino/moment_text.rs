//! Dates, times and zones in the forms that Trino reads and writes.

use chrono::{Datelike, NaiveDate, Weekday};
use crossdock_protocol::Result;

use super::guards::{invalid, unsupported};
use super::spelling::trimmed;
use crate::cast::Zone;
use crate::functions::calendar::{date_of, midnight};
use crate::functions::moment_formats::write_number;
use crate::kernels::temporal::DAY_MICROSECONDS;

pub(super) const SECOND: i64 = 1_000_000;

/// Stands for the zone of a value whose text has none, and so is in the session's.
pub(super) const NO_ZONE: &str = "";

/// A half goes up.
pub(super) fn rounded(microseconds: i64, digits: i64) -> i64 {
    let unit = 10_i64.pow(6 - digits.clamp(0, 6) as u32);
    microseconds.saturating_add(unit / 2).div_euclid(unit).saturating_mul(unit)
}

/// Takes from `fewest` to `most` digits.
fn number(text: &mut &str, fewest: usize, most: usize) -> Option<i64> {
    let (digits, rest) = text.split_at(text.bytes().take(most).take_while(u8::is_ascii_digit).count());
    *text = rest;
    digits.parse().ok().filter(|_| digits.len() >= fewest)
}

fn eat(text: &mut &str, prefix: char) -> bool {
    text.strip_prefix(prefix).map(|rest| *text = rest).is_some()
}

fn after(text: &mut &str, prefix: char) -> Option<i64> {
    eat(text, prefix).then(|| number(text, 1, 2))?
}

fn year(text: &mut &str, fewest: usize) -> Option<i32> {
    let sign = if !eat(text, '+') && eat(text, '-') { -1 } else { 1 };
    Some(sign * number(text, fewest, 7)? as i32)
}

fn date(text: &mut &str, fewest_of_year: usize) -> Option<NaiveDate> {
    NaiveDate::from_ymd_opt(year(text, fewest_of_year)?, after(text, '-')? as u32, after(text, '-')? as u32)
}

/// The fraction of a second that comes next, rounded to so many digits.
fn fraction(text: &mut &str, digits: i64) -> Option<i64> {
    if !eat(text, '.') {
        return Some(0);
    }
    let before = text.len();
    let picoseconds = number(text, 1, 12)? * 10_i64.pow(12 - (before - text.len()) as u32);
    let unit = 10_i64.pow(12 - digits as u32);
    Some((picoseconds + unit / 2) / unit * unit / SECOND)
}

fn clock([hour, minute, second]: [i64; 3]) -> Option<i64> {
    (hour < 24 && minute < 60 && second < 60).then_some(((hour * 60 + minute) * 60 + second) * SECOND)
}

fn time(text: &mut &str, digits: i64) -> Option<i64> {
    let (hour, minute) = (number(text, 1, 2)?, after(text, ':')?);
    if !text.starts_with(':') {
        return clock([hour, minute, 0]);
    }
    Some(clock([hour, minute, after(text, ':')?])? + fraction(text, digits)?)
}

pub(super) fn parse_date(text: &str) -> Option<NaiveDate> {
    let mut rest = trimmed(text);
    date(&mut rest, 1).filter(|_| rest.is_empty())
}

pub(super) fn parse_time(text: &str, digits: i64) -> Option<i64> {
    let mut rest = trimmed(text);
    Some(time(&mut rest, digits).filter(|_| rest.is_empty())? % DAY_MICROSECONDS)
}

/// The local time, and the zone as it is written.
pub(super) fn parse_timestamp(text: &str, digits: i64) -> Option<(i64, &str)> {
    let mut rest = trimmed(text);
    let day = midnight(date(&mut rest, 4)?);
    let mut clock =
        rest.strip_prefix(' ').filter(|next| next.starts_with(|first: char| first.is_ascii_digit()));
    let time = clock.as_mut().map_or(Some(0), |clock| time(clock, digits))?;
    Some((day + time, clock.unwrap_or(rest).trim_start()))
}

/// A day of the calendar, of a week or of a year. Its later parts may be left out.
pub(super) fn iso_date(text: &mut &str) -> Option<NaiveDate> {
    let year = year(text, 1)?;
    let part = |text: &mut &str| if text.starts_with('-') { after(text, '-') } else { Some(1) };
    if let Some(rest) = text.strip_prefix("-W") {
        *text = rest;
        let week = number(text, 1, 2)? as u32;
        return NaiveDate::from_isoywd_opt(year, week, Weekday::try_from((part(text)? - 1) as u8).ok()?);
    }
    if text.bytes().skip(1).take_while(u8::is_ascii_digit).count() == 3 && eat(text, '-') {
        return NaiveDate::from_yo_opt(year, number(text, 3, 3)? as u32);
    }
    NaiveDate::from_ymd_opt(year, part(text)? as u32, part(text)? as u32)
}

/// As [`parse_timestamp`]. What follows the milliseconds is dropped.
pub(super) fn parse_iso_timestamp(mut text: &str) -> Option<(i64, &str)> {
    let day = midnight(iso_date(&mut text)?);
    if !eat(&mut text, 'T') && !eat(&mut text, 't') {
        return text.is_empty().then_some((day, NO_ZONE));
    }
    let mut parts = [0; 3];
    let mut unit = 0;
    for (place, part) in parts.iter_mut().enumerate() {
        if place == 0 && text.starts_with(|first: char| first.is_ascii_digit())
            || place > 0 && eat(&mut text, ':')
        {
            (*part, unit) = (number(&mut text, 1, 2)?, [3600, 60, 1][place]);
        }
    }
    let mut milliseconds = 0;
    if eat(&mut text, '.') || eat(&mut text, ',') {
        let before = text.len();
        let digits = number(&mut text, 1, 12)?;
        milliseconds = digits * unit * 1000 / 10_i64.pow((before - text.len()) as u32);
    }
    let is_offset = text.is_empty() || text.eq_ignore_ascii_case("z") || text.starts_with(['+', '-']);
    is_offset.then_some((day + clock(parts)? + milliseconds * 1000, text))
}

/// A place or an offset east of Greenwich, with the name by which Trino shows it.
pub(super) fn zone_named(name: &str) -> Result<(Zone, String)> {
    const UTC: &str = "utc z ut uct gmt gmt0 greenwich universal zulu";
    if name == "?" {
        return Err(unsupported("reading the zone of this timestamp, which was not kept,")
            .with_hint("Give it a zone with AT TIME ZONE."));
    }
    let unknown = || invalid(&format!("time zone \"{name}\" is not known"));
    let lower = name.to_ascii_lowercase();
    let bare = lower.strip_prefix("etc/").unwrap_or(&lower);
    let mut offset = ["utc", "gmt", "ut"].iter().find_map(|word| bare.strip_prefix(word)).unwrap_or(bare);
    let minutes = if UTC.split(' ').any(|known| known == bare) {
        0
    } else if offset.starts_with(['+', '-']) {
        let is_west = (!eat(&mut offset, '+') && eat(&mut offset, '-')) != lower.starts_with("etc/gmt");
        let hours = number(&mut offset, 1, 2).ok_or_else(unknown)?;
        let minutes =
            if eat(&mut offset, ':') || !offset.is_empty() { number(&mut offset, 2, 2) } else { Some(0) };
        let minutes = minutes.filter(|&minutes| minutes < 60 && offset.is_empty()).ok_or_else(unknown)?;
        Some(hours * 60 + minutes).filter(|&all| all <= 14 * 60).ok_or_else(unknown)?
            * if is_west { -1 } else { 1 }
    } else {
        let place: chrono_tz::Tz = name.parse().map_err(|_| unknown())?;
        return Ok((Zone::Place(place), place.name().to_owned()));
    };
    Ok((Zone::Fixed(minutes * 60), if minutes == 0 { "UTC".to_owned() } else { offset_name(minutes) }))
}

pub(super) fn offset_name(minutes: i64) -> String {
    format!("{}{:02}:{:02}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60, minutes.abs() % 60)
}

pub(super) fn write_date(date: NaiveDate, out: &mut String) {
    let sign = match date.year() {
        ..0 => "-",
        10_000.. => "+",
        _ => "",
    };
    for (before, number, width) in
        [(sign, date.year().unsigned_abs(), 4), ("-", date.month(), 2), ("-", date.day(), 2)]
    {
        out.push_str(before);
        write_number(number.into(), width, out);
    }
}

pub(super) fn write_time(microseconds: i64, digits: i64, out: &mut String) {
    let seconds = microseconds / SECOND;
    for (before, number) in [("", seconds / 3600), (":", seconds / 60 % 60), (":", seconds % 60)] {
        out.push_str(before);
        write_number(number, 2, out);
    }
    if let digits @ 1..=6 = digits as usize {
        out.push('.');
        write_number(microseconds % SECOND / 10_i64.pow(6 - digits as u32), digits, out);
    }
}

pub(super) fn write_timestamp(microseconds: i64, digits: i64, out: &mut String) -> Result<()> {
    write_date(date_of(microseconds)?, out);
    out.push(' ');
    write_time(microseconds.rem_euclid(DAY_MICROSECONDS), digits, out);
    Ok(())
}
