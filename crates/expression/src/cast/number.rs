//! Conversions among numbers. A value that does not fit becomes null, for the caller to judge.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, downcast_integer_array};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, i256};
use crossdock_plan::number::{Rounding, Small, power_of_ten};
use crossdock_protocol::{ErrorKind, Result};

use super::parse::parse_decimal;
use super::{OnFailure, by_arrow};
use crate::kernels::decimal::{Shape, scaled_quotient};

/// The powers of ten that a double holds exactly.
const EXACT_POWERS: [f64; 23] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
    1e19, 1e20, 1e21, 1e22,
];

pub(super) fn convert(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    use DataType::{Decimal128, Float32, Float64};
    let by_arrow = |array: &dyn Array| by_arrow(array, target, OnFailure::Null);
    Ok(match (array.data_type(), target) {
        (source, _) if source == target => array.clone(),
        (Decimal128(..), Decimal128(..)) => rescale(array.as_primitive(), target)?,
        (Decimal128(_, scale), Float64) => {
            let decimals = array.as_primitive::<Decimal128Type>();
            Arc::new(decimals.unary::<_, Float64Type>(|value| decimal_to_float(value, (*scale).into())))
        }
        (Decimal128(_, scale), Float32) => {
            let decimals = array.as_primitive::<Decimal128Type>();
            Arc::new(decimals.unary::<_, Float32Type>(|value| decimal_to_real(value, (*scale).into())))
        }
        (Decimal128(..), _) => {
            let whole = rescale(array.as_primitive(), &Decimal128(38, 0))?;
            if !target.is_signed_integer() {
                return by_arrow(&whole);
            }
            // Arrow would divide each value by one, in 128 bits.
            by_arrow(
                &whole
                    .as_primitive::<Decimal128Type>()
                    .unary_opt::<_, Int64Type>(|value| value.try_into().ok()),
            )?
        }
        (Float32, Decimal128(..)) => {
            let (floats, shape) = (array.as_primitive::<Float32Type>(), Shape::of(target)?);
            let decimals = floats
                .unary_opt::<_, Decimal128Type>(|value| float_to_decimal(value.into(), f32::DIGITS, shape));
            Arc::new(decimals.with_data_type(target.clone()))
        }
        (Float64, Decimal128(..)) => {
            let (floats, shape) = (array.as_primitive::<Float64Type>(), Shape::of(target)?);
            let decimals =
                floats.unary_opt::<_, Decimal128Type>(|value| float_to_decimal(value, f64::DIGITS, shape));
            Arc::new(decimals.with_data_type(target.clone()))
        }
        (Float64, Float32) => {
            let narrow = |value: f64| {
                let is_kept = |narrow: &f32| {
                    narrow.is_finite() == value.is_finite() && (*narrow == 0.0) == (value == 0.0)
                };
                Some(value as f32).filter(is_kept)
            };
            Arc::new(array.as_primitive::<Float64Type>().unary_opt::<_, Float32Type>(narrow))
        }
        (Float32, integer) if integer.is_integer() => {
            by_arrow(&array.as_primitive::<Float32Type>().unary::<_, Float32Type>(f32::round_ties_even))?
        }
        (Float64, _) => {
            by_arrow(&array.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even))?
        }
        (_, Decimal128(..)) => rescale(&integers_as_decimals(array)?, target)?,
        _ => by_arrow(array)?,
    })
}

fn integers_as_decimals(array: &dyn Array) -> Result<Decimal128Array> {
    let digits = match array.data_type() {
        DataType::Int8 | DataType::UInt8 => 3,
        DataType::Int16 | DataType::UInt16 => 5,
        DataType::Int32 | DataType::UInt32 => 10,
        DataType::Int64 => 19,
        _ => 20,
    };
    let decimals: Decimal128Array = downcast_integer_array!(
        array => array.unary(i128::from),
        other => return Err(ErrorKind::Internal.with(format!("{other} is not an integer"))),
    );
    Ok(decimals.with_data_type(DataType::Decimal128(digits, 0)))
}

fn rescale(decimals: &Decimal128Array, target: &DataType) -> Result<ArrayRef> {
    let (from, to) = (Shape::of(decimals.data_type())?, Shape::of(target)?);
    let bound = Shape { precision: (to.whole_digits() + from.scale).max(0), scale: from.scale };
    let all_fit =
        || from.precision <= bound.precision || decimals.values().iter().all(|&value| bound.holds(value));
    let rescaled = match power_of_ten(to.scale - from.scale).filter(|_| all_fit()) {
        Some(1) => decimals.clone(),
        Some(factor) => decimals.unary(|value| value.wrapping_mul(factor)),
        None => decimals.unary_opt(|value| {
            scaled_quotient(i256::from_i128(value), to.scale - from.scale, 1).filter(|&value| to.holds(value))
        }),
    };
    Ok(Arc::new(rescaled.with_data_type(target.clone())))
}

/// The nearest `real`. Rounding twice gives another only if the double lies just halfway between two.
fn decimal_to_real(value: i128, scale: i32) -> f32 {
    const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;
    let double = decimal_to_float(value, scale);
    match double.to_bits().trailing_zeros() == DROPPED_BITS - 1 {
        true => format!("{value}e{}", -scale).parse().unwrap_or(f32::NAN),
        false => double as f32,
    }
}

/// The nearest double.
#[inline]
pub(super) fn decimal_to_float(value: i128, scale: i32) -> f64 {
    match EXACT_POWERS.get(scale as usize) {
        // Both are exact, so the division rounds once.
        Some(power) if value.unsigned_abs() < 1 << 53 => value as i64 as f64 / power,
        Some(_) => {
            // The quotient has over 70 bits, of which the lowest records whether anything is left.
            let (shift, fives) = (value.unsigned_abs().leading_zeros(), u128::from(5u64.pow(scale as u32)));
            let (quotient, rest) =
                ((value.unsigned_abs() << shift) / fives, (value.unsigned_abs() << shift) % fives);
            let unit = f64::from_bits(u64::from(1023 - shift - scale as u32) << 52);
            (quotient | u128::from(rest != 0)) as f64 * if value < 0 { -unit } else { unit }
        }
        None => format!("{value}e{}", -scale).parse().unwrap_or(f64::NAN),
    }
}

/// Rounds to the float's sure `digits` first, as PostgreSQL does, so that a sum which fell just short of 1.005 becomes 1.01.
#[inline]
fn float_to_decimal(value: f64, digits: u32, shape: Shape) -> Option<i128> {
    // Far from a half, rounding twice gives the same as rounding once.
    let scaled = value * EXACT_POWERS.get(shape.scale as usize).unwrap_or(&f64::NAN);
    let nearest = scaled.round_ties_even();
    if scaled.abs() < EXACT_POWERS[digits as usize - 3] && (scaled - nearest).abs() < 0.499 {
        return Some((nearest as i64).into()).filter(|&units| shape.holds(units));
    }
    match leading_digits(value, digits)
        .and_then(|number| number.rounded(shape.scale.into(), Rounding::Nearest))
    {
        Some(rounded) => Some(rounded.units).filter(|&units| shape.holds(units)),
        None => parse_decimal(&in_scientific_form(value, digits), shape),
    }
}

pub(super) fn in_scientific_form(value: f64, digits: u32) -> String {
    format!("{value:.*e}", digits as usize - 1)
}

/// A float that is rounded to at most 15 significant `digits`. `None` where only text can tell.
#[inline]
pub(super) fn leading_digits(value: f64, digits: u32) -> Option<Small> {
    if value == 0.0 {
        return Some(Small::default());
    }
    let least = EXACT_POWERS[digits as usize - 1];
    let scale = EXACT_POWERS.iter().filter(|&power| value.abs() * power < least).count();
    let power = *EXACT_POWERS.get(scale)?;
    let scaled = value * power;
    let mut nearest = scaled.round_ties_even();
    // A product below 2^50 is rounded to a multiple of an eighth or finer, so never past a half, only onto it.
    let lost = value.mul_add(power, -scaled);
    if (scaled - nearest).abs() == 0.5 && lost != 0.0 {
        nearest = scaled + 0.5_f64.copysign(lost);
    }
    (scaled.abs() < 10.0 * least).then(|| Small { units: (nearest as i64).into(), scale: scale as u32 })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn a_float_becomes_the_decimal_that_its_text_does() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..300_000 {
            let whole = (random.random::<i64>() >> random.random_range(8..64)) as f64;
            let unit = [2_f64, 10.0].choose(random).unwrap().powi(random.random_range(0..20));
            let half = (whole + 0.5) / unit;
            let double =
                *[whole / unit, half, half.next_down(), f64::NAN, f64::INFINITY].choose(random).unwrap();
            let shape = Shape { precision: random.random_range(12..=38), scale: random.random_range(0..12) };
            for (value, digits) in [(double, f64::DIGITS), (f64::from(double as f32), f32::DIGITS)] {
                let expected = parse_decimal(&in_scientific_form(value, digits), shape);
                assert_eq!(
                    float_to_decimal(value, digits, shape),
                    expected,
                    "{value} to {} places",
                    shape.scale
                );
            }
            let text = format!("{double:.*}", random.random_range(0..8));
            assert_eq!(parse_decimal(&text, shape), parse_decimal(&format!("{text}e0"), shape), "{text}");
        }
    }
}
