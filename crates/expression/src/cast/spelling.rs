//! The spellings of exact numbers that PostgreSQL has read since version 16: `1_000`, `0x1F`, `0o17` and `0b101`.

use std::borrow::Cow;

use crossdock_plan::number::MAX_DIGITS;
use num_bigint::BigUint;

/// The same number in decimal digits without underscores. Any other text is returned as it is.
pub fn plain_spelling(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte <= b'9') {
        return text.into();
    }
    respelled(text.trim_ascii()).map_or(text.into(), Cow::Owned)
}

fn respelled(text: &str) -> Option<String> {
    let (sign, unsigned) = text.split_at(text.starts_with(['+', '-']).into());
    let radix = match unsigned.get(..2) {
        Some("0x" | "0X") => 16,
        Some("0o" | "0O") => 8,
        Some("0b" | "0B") => 2,
        _ => return without_underscores(text, 10),
    };
    let digits = without_underscores(unsigned[2..].strip_prefix('_').unwrap_or(&unsigned[2..]), radix)?;
    if digits.len() > 4 * MAX_DIGITS as usize || !digits.chars().all(|digit| digit.is_digit(radix)) {
        return None;
    }
    Some(format!("{sign}{}", BigUint::parse_bytes(digits.as_bytes(), radix)?))
}

/// `None` unless each underscore stands between two digits.
fn without_underscores(text: &str, radix: u32) -> Option<String> {
    let is_digit = |letter: char| letter.is_digit(radix);
    let separates = |(at, _)| text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit);
    text.match_indices('_').all(separates).then(|| text.replace('_', ""))
}
