//! Powers, roots and logarithms of decimals, which are decimals too.
//!
//! They are computed in binary fixed point with far more digits than a result keeps, and rounded once. So a
//! result that a decimal can hold, such as `power(1.1, 2)` or `log(1000.0)`, is exact.

pub(super) mod exact;

use std::sync::LazyLock;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Decimal128Type};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use num_bigint::{BigInt, Sign};

use super::arguments::Arguments;
use super::signature::Returns;
use crate::kernels::decimal::{Shape, is_tiny, vanished};
use crate::kernels::{division_by_zero, out_of_range};
use crate::stop;

pub(super) const RESULT: Returns = Returns::Computed(result_type);
/// A logarithm has few digits before the point, and near 1 it is as small as its argument's last digit.
pub(super) const LOGARITHM: Returns = Returns::Computed(|types, _| {
    let scale = Shape::of(&types[0]).map_or(0, |shape| shape.scale as i8);
    DataType::Decimal128(38, (scale + 14).clamp(16, 24).max(scale.min(36)))
});
/// The bits after the point: 77 decimal digits, which is twice what a decimal has.
const BITS: u32 = 256;
/// The exponential of anything further from zero is too large or too small for a decimal.
const MAX_EXPONENT: i64 = 100;

static ONE: LazyLock<BigInt> = LazyLock::new(|| BigInt::from(1) << BITS);
static LN_2: LazyLock<BigInt> = LazyLock::new(|| ln_near_one(&*ONE * 2));
static LN_10: LazyLock<BigInt> = LazyLock::new(|| logarithm(&*ONE * 10));

/// Like a quotient, a result has 16 digits after the point, or as many as an argument if that is more.
fn result_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    let scales =
        types.iter().filter_map(|data_type| Shape::of(data_type).ok()).map(|shape| shape.scale as i8);
    DataType::Decimal128(38, scales.fold(16, i8::max))
}

pub(super) fn sqrt(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |value, _| Ok((not_negative(value)? << BITS).sqrt()))
}

fn not_negative(value: BigInt) -> Result<BigInt> {
    match value.sign() {
        Sign::Minus => Err(ErrorKind::InvalidPower.with("cannot take square root of a negative number")),
        _ => Ok(value),
    }
}

pub(super) fn exp(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |value, _| not_vanished(exponential(value), arguments))
}

pub(super) fn rough_exp(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |value, _| Ok(exponential(value)))
}

pub(super) fn rough_power(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, raised)
}

pub(super) fn ln(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |value, _| checked_logarithm(value))
}

/// With two arguments, the first is the base.
pub(super) fn log(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |first, second| match arguments.values.len() {
        1 => Ok((checked_logarithm(first)? << BITS) / &*LN_10),
        _ if first == *ONE && second.sign() == Sign::Plus => Err(division_by_zero()),
        _ => Ok((checked_logarithm(second)? << BITS) / checked_logarithm(first)?),
    })
}

pub(super) fn power(arguments: &Arguments) -> Result<ArrayRef> {
    apply(arguments, |base, exponent| match base.sign() {
        Sign::NoSign => raised(base, exponent),
        _ => not_vanished(raised(base, exponent)?, arguments),
    })
}

/// For a result that is not zero, and must not be rounded to few digits.
fn not_vanished(value: BigInt, arguments: &Arguments) -> Result<BigInt> {
    let shape = Shape::of(&arguments.result)?;
    let scaled = &value * BigInt::from(10).pow(shape.scale.unsigned_abs());
    let units: BigInt = (&scaled + (&*ONE >> 1)) >> BITS;
    // A binary fraction only comes close to a decimal one, such as `power(0.1, 15)`.
    let is_exact =
        || units.sign() != Sign::NoSign && (&scaled - (&units << BITS)).bits() < u64::from(BITS / 2);
    if i128::try_from(&units).is_ok_and(is_tiny) && !is_exact() { Err(vanished(shape)) } else { Ok(value) }
}

fn raised(base: BigInt, exponent: BigInt) -> Result<BigInt> {
    match (base.sign(), exponent.sign()) {
        (_, Sign::NoSign) => Ok(ONE.clone()),
        (Sign::NoSign, Sign::Plus) => Ok(base),
        (Sign::NoSign, _) => {
            Err(ErrorKind::InvalidPower.with("zero raised to a negative power is undefined"))
        }
        _ if let Some(times) = small_whole_number(&exponent) => {
            Ok((1..times).fold(base.clone(), |product, _| (product * &base) >> BITS))
        }
        (Sign::Plus, _) => Ok(exponential((logarithm(base) * exponent) >> BITS)),
        _ if exponent.trailing_zeros() < Some(BITS.into()) => Err(ErrorKind::InvalidPower
            .with("a negative number raised to a non-integer power yields a complex result")),
        _ => {
            let is_odd = exponent.bit(BITS.into());
            let magnitude = exponential((logarithm(-base) * exponent) >> BITS);
            Ok(if is_odd { -magnitude } else { magnitude })
        }
    }
}

/// An exponent for which to multiply is faster than to take a logarithm.
fn small_whole_number(exponent: &BigInt) -> Option<u8> {
    let is_whole = exponent.trailing_zeros() >= Some(BITS.into());
    u8::try_from(exponent >> BITS).ok().filter(|&times| is_whole && times <= 32)
}

/// A function of one argument is given zero for the second.
fn apply(arguments: &Arguments, kernel: impl Fn(BigInt, BigInt) -> Result<BigInt>) -> Result<ArrayRef> {
    let unit = |data_type| Shape::of(data_type).map(|shape| BigInt::from(10).pow(shape.scale.unsigned_abs()));
    let units = arguments.values.iter().map(|value| unit(value.data_type())).collect::<Result<Vec<_>>>()?;
    let values = [0, 1].map(|index| arguments.read::<Decimal128Type>(index));
    let fixed = |index: usize, row| {
        units.get(index).map_or(BigInt::ZERO, |unit| (BigInt::from(values[index](row)) << BITS) / unit)
    };
    let shape = Shape::of(&arguments.result)?;
    let result_unit = unit(&arguments.result)?;
    arguments.map::<Decimal128Type>(|row| {
        stop::check()?;
        let exact = kernel(fixed(0, row), fixed(1, row))? * &result_unit;
        let units = i128::try_from(nearest_whole(&exact)).ok();
        units.filter(|&units| shape.holds(units)).ok_or_else(|| out_of_range(&arguments.result))
    })
}

fn nearest_whole(value: &BigInt) -> BigInt {
    // A little over a half, so that an exact half rounds away from zero despite the error in the last bits.
    static HALF: LazyLock<BigInt> = LazyLock::new(|| (&*ONE >> 1) + (&*ONE >> 90));
    let magnitude = (BigInt::from(value.magnitude().clone()) + &*HALF) >> BITS;
    if value.sign() == Sign::Minus { -magnitude } else { magnitude }
}

fn checked_logarithm(value: BigInt) -> Result<BigInt> {
    let what = match value.sign() {
        Sign::Plus => return Ok(logarithm(value)),
        Sign::NoSign => "zero",
        Sign::Minus => "a negative number",
    };
    Err(ErrorKind::InvalidLogarithm.with(format!("cannot take logarithm of {what}")))
}

/// Takes out a power of two, which leaves a value between 2/3 and 4/3.
fn logarithm(value: BigInt) -> BigInt {
    let doublings = (&value * 3_u8).bits() as i64 - i64::from(BITS) - 2;
    ln_near_one(shifted(value, -doublings)) + &*LN_2 * doublings
}

/// The series 2 (z + z³/3 + z⁵/5 + ...), where z = (value - 1) / (value + 1).
fn ln_near_one(value: BigInt) -> BigInt {
    let mut power = ((&value - &*ONE) << BITS) / (value + &*ONE);
    let square = (&power * &power) >> BITS;
    let mut sum = BigInt::ZERO;
    for divisor in (1_u32..).step_by(2) {
        if power.bits() <= 1 {
            break;
        }
        sum += &power / divisor;
        power = (power * &square) >> BITS;
    }
    sum * 2
}

/// Takes out a multiple of ln 2, and sums Taylor's series for the rest.
fn exponential(value: BigInt) -> BigInt {
    let value = value.clamp(&*ONE * -MAX_EXPONENT, &*ONE * MAX_EXPONENT);
    let doublings = i64::try_from(&value / &*LN_2).unwrap_or_default();
    let rest = value - &*LN_2 * doublings;
    let mut term = ONE.clone();
    let mut sum = BigInt::ZERO;
    for divisor in 1_u32.. {
        if term.bits() <= 1 {
            break;
        }
        sum += &term;
        term = ((term * &rest) >> BITS) / divisor;
    }
    shifted(sum, doublings)
}

fn shifted(value: BigInt, bits: i64) -> BigInt {
    if bits < 0 { value >> -bits } else { value << bits }
}
