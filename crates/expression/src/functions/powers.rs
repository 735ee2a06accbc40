//! Powers, roots and logarithms of exact numbers, with the scales that PostgreSQL chooses: enough for 16 significant
//! digits, and no less than an operand's.
//!
//! They are computed in binary fixed point with far more digits than a result keeps, and rounded once. So a
//! result that ends, such as `power(1.1, 2)` or `log(1000.0)`, is exact.

use std::f64::consts::LOG10_E;
use std::sync::LazyLock;

use crossdock_plan::number::{MAX_DIGITS, Number, Rounding, overflow, scale_for, shifted};
use crossdock_protocol::{ErrorKind, Result};
use num_bigint::{BigInt, Sign};

use crate::kernels::division_by_zero;

/// This is enough for the longest operands and the largest result.
const FINEST: Precision = Precision { bits: 24 * MAX_DIGITS };
/// A whole power with fewer bits than this is quicker to multiply out.
const MAX_PRODUCT_BITS: u64 = 8192;

static LN_2: LazyLock<BigInt> = LazyLock::new(|| FINEST.ln_near_one(FINEST.one() * 2));
static LN_10: LazyLock<BigInt> = LazyLock::new(|| FINEST.ln_near_one(FINEST.one() * 5 / 4) + &*LN_2 * 3);

pub(super) fn sqrt(value: &Number) -> Result<Number> {
    if value.sign() < 0 {
        return Err(ErrorKind::InvalidPower.with("cannot take square root of a negative number"));
    }
    Ok(value.root(scale_for(2 * value.first_digit().0 + 1, value.scale)))
}

pub(super) fn exp(value: &Number) -> Result<Number> {
    power_of_e([value, value], |precision| Ok(precision.of(value)), |size| scale_for(size, value.scale))
}

pub(super) fn ln(value: &Number) -> Result<Number> {
    let precision = Precision::for_operands([value, value], 0);
    let logarithm = precision.ln(value)?;
    Ok(precision.number(&logarithm, scale_for(size_of_logarithm(value), value.scale)))
}

pub(super) fn log(base: &Number, value: &Number) -> Result<Number> {
    // A base near one makes the result large, and its own logarithm short of digits.
    let precision = Precision::for_operands([base, value], 2 * base.scale);
    let [of_base, of_value] = [precision.ln(base)?, precision.ln(value)?];
    if base.compare(&Number::whole(1)).is_eq() {
        return Err(division_by_zero());
    }
    let size = size_of_logarithm(value) - size_of_logarithm(base);
    Ok(precision
        .number(&((of_value << precision.bits) / of_base), scale_for(size, base.scale.max(value.scale))))
}

pub(super) fn power(base: &Number, exponent: &Number) -> Result<Number> {
    let times = Some(exponent.clone().trimmed()).filter(|times| times.scale == 0).map(|times| times.units);
    if base.is_zero() && exponent.sign() < 0 {
        return Err(ErrorKind::InvalidPower.with("zero raised to a negative power is undefined"));
    }
    if base.sign() < 0 && times.is_none() {
        return Err(ErrorKind::InvalidPower
            .with("a negative number raised to a non-integer power yields a complex result"));
    }
    let least_scale = base.scale.max(exponent.scale);
    let narrow_times = times.as_ref().and_then(|times| i32::try_from(times).ok());
    let size_of_whole = narrow_times.map(|times| size_of_whole_power(leading_digits(base), times));
    if let Some((times @ 0.., size)) = narrow_times.zip(size_of_whole)
        && u64::from(length_bits(base)) * times as u64 <= MAX_PRODUCT_BITS
    {
        let product = Number { units: base.units.pow(times as u32), scale: base.scale * times as u32 };
        return Ok(product.rounded(scale_for(size, least_scale).into(), Rounding::Nearest));
    }
    if base.is_zero() {
        return Ok(Number { units: BigInt::ZERO, scale: scale_for(0, 0) });
    }
    let of_e =
        |precision: Precision| Ok((precision.ln(&base.abs())? * precision.of(exponent)) >> precision.bits);
    let size = size_of_whole.map_or_else(|| size_of_power(&base.abs(), exponent), Ok)?;
    let Number { units, scale } = power_of_e([base, exponent], of_e, |_| scale_for(size, least_scale))?;
    let is_negative = base.sign() < 0 && times.is_some_and(|times| times.bit(0));
    Ok(Number { units: if is_negative { -units } else { units }, scale })
}

/// The first four digits in base 10,000 of a value's magnitude, and the power of ten of the last.
fn leading_digits(value: &Number) -> (u64, i64) {
    let power = 4 * (value.first_digit().0 - 3);
    let leading =
        shifted(&value.abs().units, 16) / shifted(&1.into(), (i64::from(value.scale) + power + 16) as u32);
    (u64::try_from(leading).unwrap_or(0), power)
}

/// PostgreSQL's estimate of the power of ten of a whole power, from the [`leading_digits`] of its base.
fn size_of_whole_power((leading, power): (u64, i64), times: i32) -> i64 {
    if leading == 0 { 0 } else { (f64::from(times) * ((leading as f64).log10() + power as f64)) as i64 }
}

/// PostgreSQL's estimate for any other power. It takes a logarithm of about eight digits.
fn size_of_power(base: &Number, exponent: &Number) -> Result<i64> {
    let places = (8 - size_of_logarithm(base)).max(0);
    let precision = Precision::for_operands([base, exponent], 0);
    let logarithm = precision.number(&precision.ln(base)?, places as u32);
    let of_e = logarithm.times(exponent).rounded(places, Rounding::Nearest);
    Ok((of_e.to_string().parse::<f64>().unwrap_or_default() * LOG10_E) as i64)
}

/// `scale` is told the power of ten that the result is near.
fn power_of_e(
    operands: [&Number; 2],
    exponent: impl Fn(Precision) -> Result<BigInt>,
    scale: impl Fn(i64) -> u32,
) -> Result<Number> {
    let mut precision = Precision::for_operands(operands, 0);
    let mut of_e = exponent(precision)?;
    let size = (precision.roughly(&of_e) * LOG10_E) as i64;
    let scale = scale(size);
    if size > MAX_DIGITS.into() {
        return Err(overflow());
    }
    if size < -i64::from(scale) {
        return Ok(Number { units: BigInt::ZERO, scale });
    }
    if size > 8 {
        precision = Precision::for_operands(operands, size as u32);
        of_e = exponent(precision)?;
    }
    // A power of ten is taken out first, so that a tiny result has as many digits as any other.
    let zeros = (-size).max(0) as u32;
    let digits = precision.exp(of_e + precision.constant(&LN_10) * zeros);
    Ok(Number { scale, ..precision.number(&digits, scale - zeros) })
}

/// PostgreSQL's estimate of the power of ten of a natural logarithm. Away from one, it reads two digits in base 10,000.
fn size_of_logarithm(value: &Number) -> i64 {
    let beyond_one = value.minus(&Number::whole(1));
    if beyond_one.abs().units * 10 <= shifted(&1.into(), beyond_one.scale) {
        let (weight, first) = beyond_one.first_digit();
        return 4 * weight + i64::from(first.max(1).ilog10());
    }
    let power = 4 * (value.first_digit().0 - 1);
    let leading = shifted(&value.units, 8) / shifted(&1.into(), (i64::from(value.scale) + power + 8) as u32);
    size_of_far_logarithm(u32::try_from(leading).unwrap_or(1), power)
}

/// The same for a value away from one, which is about `leading` times ten to the `power`.
pub(super) fn size_of_far_logarithm(leading: u32, power: i64) -> i64 {
    let logarithm = f64::from(leading).ln() + power as f64 * std::f64::consts::LN_10;
    logarithm.abs().log10() as i64
}

/// At least as many bits as the digits on both sides of the point take.
fn length_bits(number: &Number) -> u32 {
    number.units.bits() as u32 + 4 * number.scale
}

/// Arithmetic on integers that stand for binary fractions with this many bits after the point.
#[derive(Clone, Copy)]
pub(super) struct Precision {
    pub bits: u32,
}

impl Precision {
    fn for_operands(operands: [&Number; 2], more_digits: u32) -> Self {
        let operand_bits: u32 = operands.into_iter().map(length_bits).sum();
        Self { bits: (200 + operand_bits + 4 * more_digits).min(FINEST.bits) }
    }

    fn one(self) -> BigInt {
        BigInt::from(1) << self.bits
    }

    fn constant(self, finest: &BigInt) -> BigInt {
        finest >> (FINEST.bits - self.bits)
    }

    fn of(self, value: &Number) -> BigInt {
        (&value.units << self.bits) / shifted(&1.into(), value.scale)
    }

    fn number(self, value: &BigInt, scale: u32) -> Number {
        // This is a little over a half, so that an exact half rounds away from zero despite the error in the last bits.
        let half = (self.one() >> 1) + (self.one() >> 100);
        let magnitude: BigInt = (shifted(&value.magnitude().clone().into(), scale) + half) >> self.bits;
        Number { units: if value.sign() == Sign::Minus { -magnitude } else { magnitude }, scale }
    }

    fn roughly(self, value: &BigInt) -> f64 {
        let beyond = if value.sign() == Sign::Minus { f64::MIN } else { f64::MAX };
        i128::try_from(value >> (self.bits - 64)).map_or(beyond, |units| units as f64 / 2_f64.powi(64))
    }

    /// Takes out powers of ten and of two, which leaves a value between 2/3 and 4/3.
    pub fn ln(self, value: &Number) -> Result<BigInt> {
        if value.sign() <= 0 {
            let what = if value.is_zero() { "zero" } else { "a negative number" };
            return Err(ErrorKind::InvalidLogarithm.with(format!("cannot take logarithm of {what}")));
        }
        let doublings = (&value.units * 3_u8).bits() - 2;
        let rest = self.ln_near_one((&value.units << self.bits) >> doublings);
        Ok(rest + self.constant(&LN_2) * doublings - self.constant(&LN_10) * value.scale)
    }

    /// The series 2 (z + z³/3 + z⁵/5 + ...), where z = (value - 1) / (value + 1).
    pub fn ln_near_one(self, value: BigInt) -> BigInt {
        let mut power = ((&value - self.one()) << self.bits) / (value + self.one());
        let square = (&power * &power) >> self.bits;
        let mut sum = BigInt::ZERO;
        for divisor in (1_u32..).step_by(2) {
            if power.bits() <= 1 {
                break;
            }
            sum += &power / divisor;
            power = (power * &square) >> self.bits;
        }
        sum * 2
    }

    /// Takes out a multiple of ln 2, and sums Taylor's series for the rest.
    pub fn exp(self, value: BigInt) -> BigInt {
        let ln_2 = self.constant(&LN_2);
        let doublings = i64::try_from(&value / &ln_2).unwrap_or_default();
        let rest = value - ln_2 * doublings;
        let mut term = self.one();
        let mut sum = BigInt::ZERO;
        for divisor in 1_u32.. {
            if term.bits() <= 1 {
                break;
            }
            sum += &term;
            term = ((term * &rest) >> self.bits) / divisor;
        }
        if doublings < 0 { sum >> -doublings } else { sum << doublings }
    }
}
