//! Writes dates and timestamps as PostgreSQL does, in ASCII. A cast to text and the wire protocol both
//! use these, so a client sees one spelling however a value reaches it.

use super::{is_infinite_date, is_infinite_timestamp};
use crate::kernels::temporal::DAY_MICROSECONDS;

fn write_infinity(is_negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if is_negative { b"-infinity" } else { b"infinity" });
}

pub fn write_date(days: i32, out: &mut Vec<u8>) {
    if is_infinite_date(days) {
        return write_infinity(days < 0, out);
    }
    let era = calendar_date(days.into(), out);
    out.extend_from_slice(era);
}

/// Writes a local time, and its offset in seconds east of Greenwich if it has one.
pub fn write_timestamp(microseconds: i64, offset: Option<i64>, out: &mut Vec<u8>) {
    if is_infinite_timestamp(microseconds) {
        return write_infinity(microseconds < 0, out);
    }
    let era = calendar_date(microseconds.div_euclid(DAY_MICROSECONDS), out);
    out.push(b' ');
    time(microseconds.rem_euclid(DAY_MICROSECONDS) as u64, out);
    match offset {
        None => {}
        Some(0) => out.extend_from_slice(b"+00"),
        Some(seconds) => out.extend_from_slice(super::offset_text(seconds).as_bytes()),
    }
    out.extend_from_slice(era);
}

fn time(microseconds: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    let hours = seconds / 3600;
    let ([h1, h2], [m1, m2], [s1, s2]) = (pair(hours), pair(seconds / 60 % 60), pair(seconds % 60));
    out.extend_from_slice(&[h1, h2, b':', m1, m2, b':', s1, s2]);
    if fraction != 0 {
        let ([a, b], [c, d], [e, f]) = (pair(fraction / 10_000), pair(fraction / 100), pair(fraction));
        out.extend_from_slice(&[b'.', a, b, c, d, e, f]);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// Writes the date that is `days` after 1970-01-01, and returns the suffix that its era needs.
fn calendar_date(days: i64, out: &mut Vec<u8>) -> &'static [u8] {
    // Years are counted from March, so that the leap day comes last, in cycles of 400.
    const DAYS_A_CYCLE: i64 = 146_097;
    let since_year_zero = days + 719_468;
    let day_of_cycle = since_year_zero.rem_euclid(DAYS_A_CYCLE) as u32;
    // This is Neri and Schneider's method, which counts quarters of days.
    let quarters = 4 * day_of_cycle + 3;
    let quarters_of_century = (quarters % DAYS_A_CYCLE as u32) | 3;
    let year_of_cycle = quarters / DAYS_A_CYCLE as u32 * 100 + quarters_of_century / 1461;
    let month_and_day = 2141 * (quarters_of_century % 1461 / 4) + 197_913;
    let month = ((month_and_day >> 16) - 1) % 12 + 1;
    let day = (month_and_day & 0xffff) / 2141 + 1;
    let year = since_year_zero.div_euclid(DAYS_A_CYCLE) * 400 + year_of_cycle as i64 + i64::from(month <= 2);

    let (year, era): (u64, &[u8]) = if year > 0 { (year as u64, b"") } else { ((1 - year) as u64, b" BC") };
    if year >= 10_000 {
        out.extend_from_slice((year / 10_000).to_string().as_bytes());
    }
    let ([y1, y2], [y3, y4], [m1, m2], [d1, d2]) =
        (pair(year / 100), pair(year), pair(month.into()), pair(day.into()));
    out.extend_from_slice(&[y1, y2, y3, y4, b'-', m1, m2, b'-', d1, d2]);
    era
}

/// The last two digits.
fn pair(value: u64) -> [u8; 2] {
    const PAIRS: [[u8; 2]; 100] = {
        let mut pairs = [[0; 2]; 100];
        let mut value = 0;
        while value < 100 {
            pairs[value as usize] = [b'0' + value / 10, b'0' + value % 10];
            value += 1;
        }
        pairs
    };
    PAIRS[(value % 100) as usize]
}
