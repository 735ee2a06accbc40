//! The form in which `jsonb` holds a value: sorted keys without duplicates, plain numbers, and one space after a mark.

use std::borrow::Cow;

use crossdock_protocol::{Error, ErrorKind, Result};
use smallvec::SmallVec;

use super::scanner::plain_text_end;
use super::{Kind, checked_text, deeper, string_length, write_string};

/// `jsonb` writes a number out in full, so a short text could otherwise ask for any amount of memory.
const MAX_EXPONENT: u32 = 400;

/// About the most that [`write_canonical`] makes of any text. What looks like an exponent in a string counts too.
pub(crate) fn most_canonical_bytes(text: &str) -> usize {
    let zeros = |place: usize| {
        let digits = text[place + 1..].trim_start_matches(['+', '-']);
        let (digits, rest) = digits.split_at(digits.bytes().take_while(u8::is_ascii_digit).count());
        let ends_number = rest.trim_ascii_start().bytes().next().is_none_or(|next| b",]}".contains(&next));
        digits
            .parse::<u32>()
            .ok()
            .filter(|_| ends_number)
            .map_or(0, |exponent| exponent.min(MAX_EXPONENT) as usize)
    };
    // Each comma and colon gains a space.
    let spaced_bytes = text.len() * 3 / 2;
    let pairs = text.as_bytes().iter().zip(text.as_bytes().get(1..).unwrap_or_default());
    if !pairs.fold(false, |any, (digit, next)| any | (digit.is_ascii_digit() & (next | 0x20 == b'e'))) {
        return spaced_bytes;
    }
    spaced_bytes + memchr::memchr2_iter(b'e', b'E', text.as_bytes()).map(zeros).sum::<usize>()
}

/// Writes a value as `jsonb` holds it.
pub(crate) fn write_canonical(value: &str, out: &mut String) -> Result<()> {
    write_leading_value(value.trim_ascii_start(), 0, out).map(|_| ())
}

/// Does the same for the value that `text` begins with, and returns what follows it. Each byte is read once.
fn write_leading_value<'a>(text: &'a str, depth: usize, out: &mut String) -> Result<&'a str> {
    let length = match text.as_bytes().first() {
        Some(b'{') => return write_leading_object(text, deeper(depth)?, out),
        Some(b'[') => {
            let depth = deeper(depth)?;
            let mut rest = after_mark(text);
            out.push('[');
            while !rest.is_empty() && !rest.starts_with(']') {
                rest = after_item(write_leading_value(rest, depth, out)?, out);
            }
            out.push(']');
            return Ok(after_mark(rest));
        }
        Some(b'"') => return write_leading_string(text, out).map(|(_, rest)| rest),
        _ => text.bytes().position(|byte| matches!(byte, b',' | b']' | b'}' | ..=b' ')).unwrap_or(text.len()),
    };
    let (scalar, rest) = text.split_at_checked(length.max(1)).unwrap_or_default();
    let is_plain = !scalar.starts_with("-0") && !scalar.bytes().any(|byte| byte | 0x20 == b'e');
    if is_plain || Kind::of(scalar) != Kind::Number {
        out.push_str(scalar);
    } else {
        Number::of(scalar)?.write(out);
    }
    Ok(rest.trim_ascii_start())
}

/// It also returns the string's text.
#[inline(always)]
fn write_leading_string<'a>(text: &'a str, out: &mut String) -> Result<(Cow<'a, str>, &'a str)> {
    let plain_end = plain_text_end(text.as_bytes(), 1);
    if text.as_bytes().get(plain_end) == Some(&b'"') {
        out.push_str(&text[..=plain_end]);
        return Ok((text.get(1..plain_end).unwrap_or_default().into(), after_mark(&text[plain_end..])));
    }
    let (string, rest) = text.split_at(string_length(text.as_bytes()));
    let unescaped = checked_text(string)?;
    write_string(&unescaped, out);
    Ok((unescaped, rest.trim_ascii_start()))
}

/// The members are written as they come, and moved afterwards if they were not in order.
fn write_leading_object<'a>(text: &'a str, depth: usize, out: &mut String) -> Result<&'a str> {
    out.push('{');
    let first = out.len();
    let mut rest = after_mark(text);
    let mut members = SmallVec::<[_; 8]>::new();
    while !rest.is_empty() && !rest.starts_with('}') {
        let start = out.len();
        let (key, colon) = write_leading_string(rest, out)?;
        out.push_str(": ");
        rest = write_leading_value(after_mark(colon), depth, out)?;
        members.push(((key.len(), key), start..out.len()));
        rest = after_item(rest, out);
    }
    if !members.is_sorted_by(|(left, _), (right, _)| left < right) {
        // The sort is stable, so the last of equal keys is the one that stays.
        members.reverse();
        members.sort_by(|(left, _), (right, _)| left.cmp(right));
        members.dedup_by(|(left, _), (right, _)| left == right);
        let unsorted_end = out.len();
        for (_, written) in members {
            out.push_str(", ");
            out.extend_from_within(written);
        }
        out.drain(first..unsorted_end + ", ".len());
    }
    out.push('}');
    Ok(after_mark(rest))
}

/// What follows the bracket, quote, comma or colon that `text` begins with.
#[inline(always)]
fn after_mark(text: &str) -> &str {
    text.get(1..).unwrap_or_default().trim_ascii_start()
}

/// Copies the comma that `text` may begin with.
#[inline(always)]
fn after_item<'a>(text: &'a str, out: &mut String) -> &'a str {
    if !text.starts_with(',') {
        return text;
    }
    out.push_str(", ");
    after_mark(text)
}

/// The value `0.digits` times ten to the power of `point`.
struct Number {
    is_negative: bool,
    /// With no zeros at the start, but with those that were written at the end.
    digits: String,
    point: i64,
}

impl Number {
    fn of(text: &str) -> Result<Self> {
        let too_large =
            || -> Error { ErrorKind::OutOfRange.with(format!("the JSON number {text:.50} is out of range")) };
        let (mantissa, exponent) =
            text.trim_ascii().split_once(['e', 'E']).unwrap_or((text.trim_ascii(), "0"));
        let exponent =
            exponent.parse::<i32>().ok().filter(|exponent| exponent.unsigned_abs() <= MAX_EXPONENT);
        let unsigned = mantissa.trim_start_matches('-');
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits: String = whole
            .chars()
            .chain(fraction.chars())
            .filter(char::is_ascii_digit)
            .skip_while(|&digit| digit == '0')
            .collect();
        let point = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.ok_or_else(too_large)?);
        Ok(Self { is_negative: unsigned.len() < mantissa.len() && !digits.is_empty(), digits, point })
    }

    fn write(&self, out: &mut String) {
        let zeros = |count: i64| std::iter::repeat_n('0', count.max(0) as usize);
        let (whole, fraction) = self.digits.split_at(self.point.clamp(0, self.digits.len() as i64) as usize);
        out.extend(self.is_negative.then_some('-'));
        out.push_str(whole);
        out.extend(zeros(if whole.is_empty() { 1 } else { self.point - whole.len() as i64 }));
        if self.point < self.digits.len() as i64 {
            out.push('.');
            out.extend(zeros(-self.point));
            out.push_str(fraction);
        }
    }
}
