//! The parts of PostgreSQL's binary format that are more than a big-endian number.

use crossdock_expression::{is_infinite_date, is_infinite_timestamp};
use crossdock_plan::Interval;

/// PostgreSQL counts from 2000-01-01, and Arrow from 1970-01-01.
pub const EPOCH_DAYS: i32 = 10_957;
pub const EPOCH_MICROSECONDS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

/// The byte before the text of a `jsonb`.
pub const JSONB_VERSION: u8 = 1;
pub const NUMERIC_POSITIVE: u16 = 0;
pub const NUMERIC_NEGATIVE: u16 = 0x4000;

/// PostgreSQL's infinities are the largest and the smallest number. The smallest is reached by saturating.
pub fn date(days: i32) -> i32 {
    if days > 0 && is_infinite_date(days) { days } else { days.saturating_sub(EPOCH_DAYS) }
}

/// As [`date`].
pub fn timestamp(microseconds: i64) -> i64 {
    let is_largest = microseconds > 0 && is_infinite_timestamp(microseconds);
    if is_largest { microseconds } else { microseconds.saturating_sub(EPOCH_MICROSECONDS) }
}

/// Digits of base 10,000, aligned on the decimal point, with none wasted at either end.
pub fn numeric(value: i128, scale: usize, out: &mut Vec<u8>) {
    // Least significant first. The last decimals may fill only the top of their digit.
    let mut digits = [0_u16; 12];
    let odd_decimals = (scale % 4) as u32;
    let mut count = 0;
    let mut rest = value.unsigned_abs();
    if odd_decimals > 0 {
        digits[0] = take_low(&mut rest, 10_u16.pow(odd_decimals)) * 10_u16.pow(4 - odd_decimals);
        count = 1;
    }
    while rest > 0 {
        digits[count] = take_low(&mut rest, 10_000);
        count += 1;
    }
    let first_nonzero = digits.iter().position(|&digit| digit != 0);
    let digits = first_nonzero.map_or(&[][..], |first| &digits[first..count]);
    let weight = if digits.is_empty() { 0 } else { count as i16 - 1 - scale.div_ceil(4) as i16 };
    let sign = if value < 0 { NUMERIC_NEGATIVE } else { NUMERIC_POSITIVE };
    for word in [digits.len() as u16, weight as u16, sign, scale as u16].iter().chain(digits.iter().rev()) {
        out.extend(word.to_be_bytes());
    }
}

/// The same for a number of any length, which is written without an exponent.
pub fn numeric_of_text(text: &str, out: &mut Vec<u8>) {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let of_decimals =
        |decimals: &[u8]| decimals.iter().fold(0, |digit, decimal| digit * 10 + u16::from(decimal - b'0'));
    let of_fraction = fraction
        .as_bytes()
        .chunks(4)
        .map(|decimals| of_decimals(decimals) * 10_u16.pow(4 - decimals.len() as u32));
    let all: Vec<_> = whole.as_bytes().rchunks(4).rev().map(of_decimals).chain(of_fraction).collect();
    let first = all.iter().position(|&digit| digit != 0).unwrap_or(0);
    let digits = &all[first..all.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1)];
    let weight = if digits.is_empty() { 0 } else { whole.len().div_ceil(4) as i16 - 1 - first as i16 };
    let sign = if text.starts_with('-') { NUMERIC_NEGATIVE } else { NUMERIC_POSITIVE };
    for word in [digits.len() as u16, weight as u16, sign, fraction.len() as u16].iter().chain(digits) {
        out.extend(word.to_be_bytes());
    }
}

/// Divides `value` by `base`, and returns the remainder.
#[inline]
fn take_low(value: &mut u128, base: u16) -> u16 {
    // Nearly every value fits 64 bits, whose division is several times faster.
    let (quotient, remainder) = match u64::try_from(*value) {
        Ok(small) => (u128::from(small / u64::from(base)), (small % u64::from(base)) as u16),
        Err(_) => (*value / u128::from(base), (*value % u128::from(base)) as u16),
    };
    *value = quotient;
    remainder
}

pub fn interval(value: Interval, out: &mut Vec<u8>) {
    out.extend(value.microseconds.to_be_bytes());
    out.extend(value.days.to_be_bytes());
    out.extend(value.months.to_be_bytes());
}

/// An empty array has no dimensions. Any other has one, counted from 1.
pub fn array_header(length: usize, has_nulls: bool, element_oid: u32, out: &mut Vec<u8>) {
    let words = [u32::from(length > 0), has_nulls.into(), element_oid, length as u32, 1];
    out.extend(words[..if length > 0 { 5 } else { 3 }].iter().flat_map(|word| word.to_be_bytes()));
}
