//! PostgreSQL's `numeric`: as many digits as a value needs, and a scale for each value.
//!
//! Columns have one scale, so this is only for values on their way to being shown, sorted or rounded. An array of
//! them is `jsonb`, whose numbers are PostgreSQL's too, and which already has a text, an order and casts.

use std::fmt::{self, Display};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use crossdock_plan::{Extension, NUMERIC};
use crossdock_protocol::{ErrorKind, Result};
use num_bigint::{BigInt, Sign};

use crate::cast::{cast, unwrapped};
use crate::kernels::decimal::power_of_ten;
use crate::kernels::{division_by_zero, out_of_range};

/// On either side of the point. It bounds the time and the memory that one value takes.
pub(crate) const MAX_DIGITS: u32 = 400;
/// PostgreSQL gives a quotient at least this many significant digits.
const QUOTIENT_DIGITS: i64 = 16;

/// `units` divided by ten to the power of `scale`.
#[derive(Clone, Default)]
pub(crate) struct Number {
    pub units: BigInt,
    pub scale: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    /// A half goes away from zero.
    Nearest,
    TowardZero,
    Down,
    Up,
}

pub(crate) fn shifted(units: &BigInt, digits: u32) -> BigInt {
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

impl Number {
    /// The values of any array that can be cast to `numeric`. As in PostgreSQL, a float has the digits that it is sure of.
    pub fn all_of(array: &ArrayRef) -> Result<Vec<Option<Self>>> {
        let of_float = |text: String| Self::parse(&text).map(Self::trimmed);
        let texts = match Extension::of(array.data_type()) {
            Some(_) => unwrapped(array)?,
            None => array.clone(),
        };
        let read = |row| match *texts.data_type() {
            DataType::Decimal128(_, scale @ 0..) => Some(Self {
                units: texts.as_primitive::<Decimal128Type>().value(row).into(),
                scale: scale as u32,
            }),
            DataType::Float32 => of_float(format!("{:.5e}", texts.as_primitive::<Float32Type>().value(row))),
            DataType::Float64 => of_float(format!("{:.14e}", texts.as_primitive::<Float64Type>().value(row))),
            DataType::Utf8View => Self::parse(texts.as_string_view().value(row)),
            _ => None,
        };
        let nulls = texts.logical_nulls();
        let number = |row| match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            true => Ok(None),
            // The cast says what is wrong with a value that is no number.
            false => read(row).map(Some).ok_or_else(|| {
                cast(&array.slice(row, 1), &NUMERIC).err().unwrap_or_else(|| out_of_range(&NUMERIC))
            }),
        };
        (0..array.len()).map(number).collect()
    }

    fn parse(text: &str) -> Option<Self> {
        let text = text.trim_ascii();
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let scale = fraction.len() as i64 - i64::from(exponent.parse::<i32>().ok()?);
        let digits = [whole, fraction].concat();
        let is_bounded = digits.len() <= 2 * MAX_DIGITS as usize && scale.abs() <= MAX_DIGITS.into();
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

    /// With few enough digits to be read again.
    pub fn bounded(self) -> Result<Self> {
        let number =
            if self.scale > MAX_DIGITS { self.rounded(MAX_DIGITS.into(), Rounding::Nearest) } else { self };
        // A digit takes over three bits.
        if number.units.bits() > u64::from(number.scale + MAX_DIGITS) * 3 {
            return Err(ErrorKind::OutOfRange.with("value overflows numeric format"));
        }
        Ok(number)
    }

    /// Without the zeros that end its fraction.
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

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        if divisor.is_zero() {
            return Err(division_by_zero());
        }
        let scale = self.scale.max(divisor.scale);
        Ok(Self { units: self.units_at(scale) % divisor.units_at(scale), scale })
    }

    /// PostgreSQL chooses the scale by estimating the quotient's size from each operand's first digit in base 10,000.
    pub fn quotient(&self, divisor: &Self) -> Result<Self> {
        if divisor.is_zero() {
            return Err(division_by_zero());
        }
        let [(weight, first), (divisor_weight, divisor_first)] = [self, divisor].map(Self::first_digit);
        let estimate = weight - divisor_weight - i64::from(first <= divisor_first);
        let scale = ((QUOTIENT_DIGITS - 4 * estimate).max(0) as u32).max(self.scale).max(divisor.scale);
        let at = |scale: u32| {
            let dividend = shifted(&self.units, scale + divisor.scale - self.scale);
            Self { units: divided(dividend, &divisor.units, Rounding::Nearest), scale }
        };
        let quotient = at(scale);
        // PostgreSQL drops the fraction of a quotient beyond 10¹⁶, which ruins `avg(x * x) - avg(x) * avg(x)`.
        let loses_its_fraction = scale < 4 && !quotient.times(divisor).minus(self).is_zero();
        Ok(if loses_its_fraction { at(QUOTIENT_DIGITS as u32) } else { quotient })
    }

    /// In base 10,000: its power, and its value.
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
        let sign = if self.units.sign() == Sign::Minus { "-" } else { "" };
        let (digits, scale) = (self.digits(), self.scale as usize);
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        let whole = if whole.is_empty() { "0" } else { whole };
        match scale {
            0 => write!(formatter, "{sign}{whole}"),
            _ => write!(formatter, "{sign}{whole}.{fraction:0>scale$}"),
        }
    }
}
