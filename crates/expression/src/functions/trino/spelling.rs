//! Numbers as Java writes and reads them.

use std::fmt::{LowerExp, Write};
use std::str::FromStr;

/// A finite number as decimal digits, the first of which is worth ten to the power of `exponent`.
pub(super) struct Digits {
    pub is_negative: bool,
    pub digits: Vec<u8>,
    pub exponent: i32,
}

impl Digits {
    /// The fewest digits that read back as `number`.
    pub fn of(number: impl LowerExp) -> Self {
        let text = format!("{number:e}");
        let (mantissa, exponent) = text.split_once('e').unwrap_or((&text, "0"));
        let digits = mantissa.bytes().filter(u8::is_ascii_digit).collect();
        Self { is_negative: text.starts_with('-'), digits, exponent: exponent.parse().unwrap_or(0) }
    }

    pub fn of_decimal(units: i128, scale: i8) -> Self {
        let whole = Self::of(units);
        Self { exponent: if units == 0 { 0 } else { whole.exponent - i32::from(scale) }, ..whole }
    }

    /// Keeps so many digits. A half goes away from zero.
    pub fn rounded(mut self, count: i32) -> Self {
        let kept = usize::try_from(count);
        let goes_up = kept.is_ok_and(|kept| self.digits.get(kept).is_some_and(|&next| next >= b'5'));
        self.digits.truncate(kept.unwrap_or(0));
        if goes_up {
            while self.digits.pop_if(|last| *last == b'9').is_some() {}
            match self.digits.last_mut() {
                Some(last) => *last += 1,
                None => (self.digits, self.exponent) = (vec![b'1'], self.exponent + 1),
            }
        }
        self
    }

    /// The digit that is worth ten to the power of `place`.
    fn at(&self, place: i32) -> char {
        let index = usize::try_from(self.exponent - place).ok();
        index.and_then(|index| self.digits.get(index)).map_or('0', |&digit| digit.into())
    }

    /// Without its sign, and with so many places after the point.
    pub fn fixed(self, places: i32) -> String {
        let count = self.exponent + 1 + places;
        let rounded = self.rounded(count);
        let whole = (0..=rounded.exponent.max(0)).rev().map(|place| rounded.at(place));
        let fraction = (1..=places).map(|place| rounded.at(-place));
        whole.chain((places > 0).then_some('.')).chain(fraction).collect()
    }

    /// Without its sign and its exponent.
    pub fn mantissa(self, places: i32) -> String {
        Self { exponent: 0, ..self }.fixed(places)
    }
}

fn write_unless_finite(number: f64, out: &mut String) -> bool {
    out.push_str(match number {
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ if number.is_nan() => "NaN",
        _ => return false,
    });
    true
}

/// As a cast to `varchar` writes it: `1.0E0`.
pub(super) fn write_scientific(number: impl LowerExp + Into<f64> + Copy, out: &mut String) {
    if number.into() == 0.0 {
        out.push_str(if number.into().is_sign_negative() { "-0E0" } else { "0E0" });
    } else if !write_unless_finite(number.into(), out) {
        let digits = Digits::of(number);
        let (sign, exponent) = (if digits.is_negative { "-" } else { "" }, digits.exponent);
        let places = (digits.digits.len() as i32 - 1).max(1);
        _ = write!(out, "{sign}{}E{exponent}", digits.mantissa(places));
    }
}

/// As `Double.toString` writes it.
pub(super) fn write_double(number: impl LowerExp + Into<f64> + Copy, out: &mut String) {
    if number.into() != 0.0 && !(1e-3..1e7).contains(&number.into().abs()) {
        return write_scientific(number, out);
    }
    let digits = Digits::of(number);
    let places = (digits.digits.len() as i32 - 1 - digits.exponent).max(1);
    out.push_str(if digits.is_negative { "-" } else { "" });
    out.push_str(&digits.fixed(places));
}

/// What Java's `trim` leaves.
pub(super) fn trimmed(text: &str) -> &str {
    text.trim_matches(|letter| letter <= ' ')
}

pub(super) fn parse_double<T: FromStr>(text: &str) -> Option<T> {
    let text = trimmed(text);
    if matches!(text.strip_prefix(['+', '-']).unwrap_or(text), "NaN" | "Infinity") {
        return text.parse().ok();
    }
    let number = text.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(text);
    is_numeral(number).then(|| number.parse().ok())?
}

pub(super) fn is_numeral(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte))
}
