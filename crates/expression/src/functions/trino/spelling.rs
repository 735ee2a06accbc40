//! Numbers as Java writes and reads them.

use std::str::FromStr;

use ryu::Float;
use smallvec::SmallVec;

/// A finite number as decimal digits, the first of which is worth ten to the power of `exponent`.
pub(super) struct Digits {
    pub is_negative: bool,
    pub digits: SmallVec<[u8; 40]>,
    pub exponent: i32,
}

impl Digits {
    /// The fewest digits that read back as `number`.
    pub fn of(number: impl Float) -> Self {
        let mut buffer = ryu::Buffer::new();
        let text = buffer.format_finite(number);
        let (mantissa, exponent) = text
            .split_once('e')
            .map_or((text, 0), |(mantissa, power)| (mantissa, power.parse().unwrap_or(0)));
        Self::of_text(mantissa, exponent)
    }

    pub fn of_decimal(units: i128, scale: i8) -> Self {
        Self::of_text(itoa::Buffer::new().format(units), -i32::from(scale))
    }

    /// `mantissa` may have a sign and a point.
    fn of_text(mantissa: &str, power: i32) -> Self {
        let (is_negative, unsigned) =
            (mantissa.starts_with('-'), mantissa.trim_start_matches('-').as_bytes());
        let point = unsigned.iter().position(|&byte| byte == b'.').unwrap_or(unsigned.len());
        let is_significant = |byte: &u8| *byte > b'0';
        let (Some(first), Some(last)) =
            (unsigned.iter().position(is_significant), unsigned.iter().rposition(is_significant))
        else {
            return Self { is_negative, digits: SmallVec::from_slice(b"0"), exponent: 0 };
        };
        let digits = unsigned[first..=last].iter().copied().filter(|&byte| byte != b'.').collect();
        Self { is_negative, digits, exponent: power + point as i32 - first as i32 - i32::from(first < point) }
    }

    /// Keeps so many digits. A half goes away from zero.
    pub fn rounded(mut self, count: i32) -> Self {
        let kept = usize::try_from(count);
        let goes_up = kept.is_ok_and(|kept| self.digits.get(kept).is_some_and(|&next| next >= b'5'));
        self.digits.truncate(kept.unwrap_or(0));
        if goes_up {
            self.digits
                .truncate(self.digits.iter().rposition(|&digit| digit != b'9').map_or(0, |last| last + 1));
            match self.digits.last_mut() {
                Some(last) => *last += 1,
                None => (self.digits, self.exponent) = (SmallVec::from_slice(b"1"), self.exponent + 1),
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
    pub fn write_fixed(self, places: i32, out: &mut String) {
        let count = self.exponent + 1 + places;
        let rounded = self.rounded(count);
        out.extend((0..=rounded.exponent.max(0)).rev().map(|place| rounded.at(place)));
        out.extend((places > 0).then_some('.'));
        out.extend((1..=places).map(|place| rounded.at(-place)));
    }

    pub fn fixed(self, places: i32) -> String {
        let mut text = String::with_capacity(24);
        self.write_fixed(places, &mut text);
        text
    }

    /// The same digits, with the point after the first.
    pub fn mantissa(self) -> Self {
        Self { exponent: 0, ..self }
    }

    /// How many units of the last of so many places it has. `None` if those are too many.
    pub fn units(self, places: i32) -> Option<i128> {
        let count = self.exponent + 1 + places;
        let rounded = self.rounded(count);
        let next = |units: i128, place| {
            units.checked_mul(10)?.checked_add(i128::from(rounded.at(place) as u8 - b'0'))
        };
        let size = (-places..=rounded.exponent).rev().try_fold(0, next)?;
        Some(if rounded.is_negative { -size } else { size })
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
pub(super) fn write_scientific(number: impl Float + Into<f64> + Copy, out: &mut String) {
    if number.into() == 0.0 {
        out.push_str(if number.into().is_sign_negative() { "-0E0" } else { "0E0" });
    } else if !write_unless_finite(number.into(), out) {
        let digits = Digits::of(number);
        let (sign, exponent) = (if digits.is_negative { "-" } else { "" }, digits.exponent);
        let places = (digits.digits.len() as i32 - 1).max(1);
        out.push_str(sign);
        digits.mantissa().write_fixed(places, out);
        out.extend(["E", itoa::Buffer::new().format(exponent)]);
    }
}

/// As `Double.toString` writes it.
pub(super) fn write_double(number: impl Float + Into<f64> + Copy, out: &mut String) {
    if number.into() != 0.0 && !(1e-3..1e7).contains(&number.into().abs()) {
        return write_scientific(number, out);
    }
    let digits = Digits::of(number);
    let places = (digits.digits.len() as i32 - 1 - digits.exponent).max(1);
    out.push_str(if digits.is_negative { "-" } else { "" });
    digits.write_fixed(places, out);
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
