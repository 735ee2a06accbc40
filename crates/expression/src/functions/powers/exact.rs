//! The same functions of [`Number`]s, with the scales that PostgreSQL chooses: enough for 16 significant digits, and
//! no less than an operand's.

use std::f64::consts::LOG10_E;

use crossdock_plan::NUMERIC;
use crossdock_protocol::Result;
use num_bigint::{BigInt, Sign};

use super::{
    BITS, LN_10, ONE, checked_logarithm, exponential, nearest_whole, not_negative, raised, small_whole_number,
};
use crate::kernels::{division_by_zero, out_of_range};
use crate::number::{MAX_DIGITS, Number, Rounding, shifted};
use crate::stop;

const SIGNIFICANT_DIGITS: i64 = 16;
/// Of a power. Fixed point gets no more right.
const MAX_WHOLE_DIGITS: i64 = 40;

pub fn sqrt(value: &Number) -> Result<Number> {
    let scale = scale_for(2 * value.first_digit().0 + 1, &[value]);
    // With one more digit, by which it is rounded.
    let units = shifted(&not_negative(value.units.clone())?, 2 * (scale + 1) - value.scale).sqrt();
    Ok(Number { units, scale: scale + 1 }.rounded(scale.into(), Rounding::Nearest))
}

pub fn exp(value: &Number) -> Result<Number> {
    let exponent = fixed_point(value);
    power_of_e(&exponent, scale_for(decimal_exponent(&exponent), &[value]))
}

pub fn ln(value: &Number) -> Result<Number> {
    let logarithm = logarithm(value)?;
    Ok(number(&logarithm, scale_for(size_of_logarithm(value, &logarithm), &[value])))
}

pub fn log(base: &Number, value: &Number) -> Result<Number> {
    let [of_base, of_value] = [logarithm(base)?, logarithm(value)?];
    if fixed_point(base) == *ONE {
        return Err(division_by_zero());
    }
    let size = size_of_logarithm(value, &of_value) - size_of_logarithm(base, &of_base);
    Ok(number(&((of_value << BITS) / of_base), scale_for(size, &[base, value])))
}

pub fn power(base: &Number, exponent: &Number) -> Result<Number> {
    let times = fixed_point(exponent);
    if let Some(times @ 1..) = small_whole_number(&times) {
        let product = (1..times).try_fold(base.clone(), |product, _| product.times(base).bounded())?;
        let rounded = product.rounded(scale_for(0, &[base]).into(), Rounding::Nearest);
        return Ok(if rounded.is_zero() && !product.is_zero() { product } else { rounded });
    }
    // The power of the sign is the result's, and finds the operands that have none.
    let sign = raised(&*ONE * base.sign(), times.clone())?;
    let is_whole = exponent.clone().trimmed().scale == 0;
    if base.is_zero() {
        return Ok(number(&sign, SIGNIFICANT_DIGITS as u32));
    }
    let of_e = (logarithm(&base.abs())? * times) >> BITS;
    let size = decimal_exponent(&of_e);
    // PostgreSQL gives a whole power 16 places however small it is. Here none is rounded to zero.
    let scale = if is_whole && size > -SIGNIFICANT_DIGITS {
        scale_for(0, &[base])
    } else {
        scale_for(size, &[base, exponent])
    };
    let Number { units, scale } = power_of_e(&of_e, scale)?;
    Ok(Number { units: if sign.sign() == Sign::Minus { -units } else { units }, scale })
}

/// For a result of about ten to the power of `size`.
fn scale_for(size: i64, operands: &[&Number]) -> u32 {
    let scale = SIGNIFICANT_DIGITS.saturating_sub(size).clamp(0, MAX_DIGITS.into()) as u32;
    operands.iter().map(|operand| operand.scale).fold(scale, u32::max)
}

fn fixed_point(value: &Number) -> BigInt {
    (&value.units << BITS) / shifted(&1.into(), value.scale)
}

fn number(value: &BigInt, scale: u32) -> Number {
    Number { units: nearest_whole(&shifted(value, scale)), scale }
}

fn roughly(value: &BigInt) -> f64 {
    let beyond = if value.sign() == Sign::Minus { f64::MIN } else { f64::MAX };
    i128::try_from(value >> (BITS - 64)).map_or(beyond, |units| units as f64 / 2_f64.powi(64))
}

/// The power of ten that equals this power of e, cut to a whole number.
fn decimal_exponent(of_e: &BigInt) -> i64 {
    (roughly(of_e) * LOG10_E) as i64
}

/// Takes out a power of ten first, so that a tiny result has as many digits as any other.
fn power_of_e(exponent: &BigInt, scale: u32) -> Result<Number> {
    stop::check()?;
    let size = decimal_exponent(exponent);
    if size > MAX_WHOLE_DIGITS {
        return Err(out_of_range(&NUMERIC));
    }
    let zeros = size.saturating_neg().max(0);
    if zeros > scale.into() {
        return Ok(Number { units: BigInt::ZERO, scale });
    }
    let digits = exponential(exponent + &*LN_10 * zeros);
    Ok(Number { scale, ..number(&digits, scale - zeros as u32) })
}

/// Of the units, which fixed point holds however small the number is.
fn logarithm(value: &Number) -> Result<BigInt> {
    stop::check()?;
    Ok(checked_logarithm(&value.units << BITS)? - &*LN_10 * value.scale)
}

/// PostgreSQL's estimate of the power of ten of a natural logarithm.
fn size_of_logarithm(value: &Number, logarithm: &BigInt) -> i64 {
    let beyond_one = value.minus(&Number { units: 1.into(), scale: 0 });
    if beyond_one.abs().units * 10 > shifted(&1.into(), beyond_one.scale) {
        return roughly(logarithm).abs().log10() as i64;
    }
    let (weight, first) = beyond_one.first_digit();
    4 * weight + i64::from(first.max(1).ilog10())
}
