//! PostgreSQL's `numeric`: as many digits as a value needs, and a scale for each value.
//!
//! A [`Number`] holds any value, and defines what each operation gives. [`Small`] gives the same without allocating.

mod column;
mod small;

use std::cmp::Ordering;
use std::fmt::{self, Display};

use crossdock_protocol::{Error, ErrorKind, Result};
use num_bigint::{BigInt, Sign};

pub use column::{Mark, Numbers, NumbersBuilder};
pub use small::{Small, checked_product, power_of_ten};

/// On either side of the point. It bounds the time and the memory that one value takes.
pub const MAX_DIGITS: u32 = 400;
/// PostgreSQL gives an inexact result at least this many significant digits.
const SIGNIFICANT_DIGITS: i64 = 16;

/// `units` divided by ten to the power of `scale`.
#[derive(Clone, Debug, Default)]
pub struct Number {
    pub units: BigInt,
    pub scale: u32,
}

#[derive(Clone, Copy)]
pub enum Rounding {
    /// A half goes away from zero.
    Nearest,
    TowardZero,
    Down,
    Up,
}

pub fn shifted(units: &BigInt, digits: u32) -> BigInt {
    match power_of_ten(digits as i32) {
        Some(power) => units * power,
        None => units * BigInt::from(10).pow(digits),
    }
}

fn divided(dividend: BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let quotient = &dividend / divisor;
    let remainder = dividend - &quotient * divisor;
    let is_negative = remainder.sign() != divisor.sign();
    let goes_away = match rounding {
        _ if remainder.sign() == Sign::NoSign => false,
        Rounding::Nearest => remainder.magnitude() * 2_u8 >= *divisor.magnitude(),
        Rounding::TowardZero => false,
        Rounding::Down => is_negative,
        Rounding::Up => !is_negative,
    };
    quotient + i8::from(goes_away) * if is_negative { -1 } else { 1 }
}

pub fn overflow() -> Error {
    ErrorKind::OutOfRange.with("value overflows numeric format")
}

/// The scale of an inexact result of about ten to the power of `size`, whose operands have at most `operand_scale`.
#[inline]
pub fn scale_for(size: i64, operand_scale: u32) -> u32 {
    SIGNIFICANT_DIGITS.saturating_sub(size).max(operand_scale.into()).min(MAX_DIGITS.into()) as u32
}

/// PostgreSQL estimates a quotient's size from each operand's [first digit](Number::first_digit).
#[inline]
pub fn quotient_scale(dividend: (i64, u32), divisor: (i64, u32), operand_scale: u32) -> u32 {
    scale_for(4 * (dividend.0 - divisor.0 - i64::from(dividend.1 <= divisor.1)), operand_scale)
}

impl Number {
    pub fn whole(units: impl Into<BigInt>) -> Self {
        Self { units: units.into(), scale: 0 }
    }

    pub fn small(&self) -> Option<Small> {
        Some(Small { units: i128::try_from(&self.units).ok()?, scale: self.scale })
    }

    /// `None` if the text is no number, or has too many digits.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim_ascii();
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
        let digits = [whole, fraction].concat();
        let whole_digits = digits.trim_start_matches('0').len() as i64 - scale;
        let is_bounded = whole_digits.max(scale) <= MAX_DIGITS.into();
        if !is_bounded || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let magnitude = digits.parse::<u128>().map(BigInt::from).or_else(|_| digits.parse()).ok()?;
        let units = if mantissa.starts_with('-') { -magnitude } else { magnitude };
        Some(match u32::try_from(scale) {
            Ok(scale) => Self { units, scale },
            Err(_) => Self { units: shifted(&units, scale.unsigned_abs() as u32), scale: 0 },
        })
    }

    pub fn sign(&self) -> i8 {
        self.units.sign() as i8 - Sign::NoSign as i8
    }

    pub fn is_zero(&self) -> bool {
        self.units.sign() == Sign::NoSign
    }

    /// Rounds a number with too many places, and refuses one with too many digits before them.
    pub fn bounded(self) -> Result<Self> {
        let number =
            if self.scale > MAX_DIGITS { self.rounded(MAX_DIGITS.into(), Rounding::Nearest) } else { self };
        // A digit takes over three bits, so most numbers need no closer look.
        let most_digits = number.scale + MAX_DIGITS;
        if number.units.bits() > u64::from(most_digits) * 3 && number.digits().len() > most_digits as usize {
            return Err(overflow());
        }
        Ok(number)
    }

    /// Drops the zeros that end the fraction.
    pub fn trimmed(self) -> Self {
        let zeros = self.digits().bytes().rev().take_while(|&digit| digit == b'0').count() as u32;
        let scale = if self.is_zero() { 0 } else { self.scale.saturating_sub(zeros) };
        self.rounded(scale.into(), Rounding::TowardZero)
    }

    pub fn rounded(&self, places: i64, rounding: Rounding) -> Self {
        let places = places.clamp(-i64::from(MAX_DIGITS), MAX_DIGITS.into());
        let scale = places.max(0) as u32;
        if places >= self.scale.into() {
            return Self { units: self.units_at(scale), scale };
        }
        let unit = shifted(&1.into(), (i64::from(self.scale) - places) as u32);
        let units = divided(self.units.clone(), &unit, rounding);
        Self { units: shifted(&units, (i64::from(scale) - places) as u32), scale }
    }

    pub fn abs(&self) -> Self {
        Self { units: self.units.magnitude().clone().into(), scale: self.scale }
    }

    pub fn plus(&self, other: &Self) -> Self {
        let scale = self.scale.max(other.scale);
        let units = if self.scale == other.scale {
            &self.units + &other.units
        } else {
            self.units_at(scale) + other.units_at(scale)
        };
        Self { units, scale }
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.plus(&Self { units: -&other.units, scale: other.scale })
    }

    pub fn times(&self, other: &Self) -> Self {
        Self { units: &self.units * &other.units, scale: self.scale + other.scale }
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        self.minus(other).sign().cmp(&0)
    }

    fn check_divisor(&self) -> Result<()> {
        if self.is_zero() { Err(ErrorKind::DivisionByZero.with("division by zero")) } else { Ok(()) }
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        Ok(self.minus(&self.whole_quotient(divisor)?.times(divisor)))
    }

    /// The quotient without its fraction.
    pub fn whole_quotient(&self, divisor: &Self) -> Result<Self> {
        divisor.check_divisor()?;
        let scale = self.scale.max(divisor.scale);
        Ok(Self::whole(self.units_at(scale) / divisor.units_at(scale)))
    }

    pub fn quotient(&self, divisor: &Self) -> Result<Self> {
        if let Some(quick) =
            self.small().zip(divisor.small()).and_then(|(ours, theirs)| ours.quotient(theirs))
        {
            return Ok(quick.into());
        }
        divisor.check_divisor()?;
        let scale = quotient_scale(self.first_digit(), divisor.first_digit(), self.scale.max(divisor.scale));
        let dividend = shifted(&self.units, scale + divisor.scale);
        Ok(Self { units: divided(dividend, &shifted(&divisor.units, self.scale), Rounding::Nearest), scale })
    }

    /// The square root of a number that is not negative. `scale` is at least the number's own.
    pub fn root(&self, scale: u32) -> Self {
        // The root gets one more digit, by which it is rounded.
        let units = self.units_at(2 * (scale + 1)).sqrt();
        Self { units, scale: scale + 1 }.rounded(scale.into(), Rounding::Nearest)
    }

    /// The power and the value of the first digit in base 10,000.
    pub fn first_digit(&self) -> (i64, u32) {
        if self.is_zero() {
            return (0, 0);
        }
        let digits = self.digits();
        let power = digits.len() as i64 - 1 - i64::from(self.scale);
        let leading = digits.bytes().chain([b'0'; 3]).take(power.rem_euclid(4) as usize + 1);
        (power.div_euclid(4), leading.fold(0, |value, digit| value * 10 + u32::from(digit - b'0')))
    }

    /// `scale` is at least the number's own.
    fn units_at(&self, scale: u32) -> BigInt {
        shifted(&self.units, scale - self.scale)
    }

    fn digits(&self) -> String {
        let magnitude = self.units.magnitude();
        u128::try_from(magnitude).map_or_else(|_| magnitude.to_string(), |small| small.to_string())
    }
}

impl Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_text(&self.units.to_string(), self.scale, formatter)
    }
}

/// Puts the point into the signed digits of a number's units.
fn write_text(units: &str, scale: u32, text: &mut impl fmt::Write) -> fmt::Result {
    if scale == 0 {
        return text.write_str(units);
    }
    let (sign, digits) = units.split_at(usize::from(units.starts_with('-')));
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale as usize));
    [sign, if whole.is_empty() { "0" } else { whole }, "."]
        .into_iter()
        .try_for_each(|part| text.write_str(part))?;
    (fraction.len()..scale as usize).try_for_each(|_| text.write_char('0'))?;
    text.write_str(fraction)
}

/// The value of a constant that has a [`crate::Numeric`] type and is not null.
pub fn constant(value: &datafusion_common::ScalarValue) -> Option<Number> {
    let datafusion_common::ScalarValue::Struct(array) = value else { return None };
    Numbers::of(array.as_ref()).ok().filter(|_| !value.is_null()).map(|numbers| numbers.get(0))
}
