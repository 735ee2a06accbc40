//! Sums, differences, products and remainders of decimals. A result is exact, and is an error if it has more digits
//! than the plan's precision.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array};
use arrow::datatypes::{DataType, Decimal128Type, i256};
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::number::{checked_product, power_of_ten};
use crossdock_protocol::{ErrorKind, Result};

use super::{division_by_zero, out_of_range};
use crate::value::Pair;

#[derive(Clone, Copy)]
pub struct Shape {
    pub precision: i32,
    pub scale: i32,
}

impl Shape {
    pub fn of(data_type: &DataType) -> Result<Self> {
        match *data_type {
            DataType::Decimal128(precision, scale) => {
                Ok(Self { precision: precision.into(), scale: scale.into() })
            }
            _ => Err(ErrorKind::Internal.with(format!("{data_type} is not a decimal"))),
        }
    }

    pub fn whole_digits(self) -> i32 {
        self.precision - self.scale
    }

    #[inline]
    pub fn holds(self, value: i128) -> bool {
        value.unsigned_abs() < power_of_ten(self.precision.min(38)).unwrap_or(0) as u128
    }
}

/// `numerator * 10^exponent / denominator`, rounded. The denominator is not zero.
pub fn scaled_quotient(numerator: i256, exponent: i32, denominator: i128) -> Option<i128> {
    let narrow = || match exponent {
        0.. => Some((checked_product(numerator.to_i128()?, power_of_ten(exponent)?)?, denominator)),
        _ => Some((numerator.to_i128()?, checked_product(denominator, power_of_ten(-exponent)?)?)),
    };
    if let Some((numerator, denominator)) = narrow() {
        return rounded_quotient(numerator, denominator);
    }
    let power = i256::from_i128(10).checked_pow(exponent.unsigned_abs())?;
    let (numerator, denominator) = match exponent {
        0.. => (numerator.checked_mul(power)?, i256::from_i128(denominator)),
        _ => (numerator, i256::from_i128(denominator).checked_mul(power)?),
    };
    let remainder = numerator.checked_rem(denominator)?.wrapping_abs();
    let away = remainder >= denominator.wrapping_abs() - remainder;
    let step = if away { numerator.signum() * denominator.signum() } else { i256::ZERO };
    (numerator.checked_div(denominator)? + step).to_i128()
}

/// Has no branch that depends on which way the quotient is rounded, since that cannot be predicted.
#[inline]
pub fn rounded_quotient(numerator: i128, denominator: i128) -> Option<i128> {
    let divisor = denominator.unsigned_abs();
    let magnitude = (numerator.unsigned_abs() + divisor / 2).checked_div(divisor)?;
    if (numerator < 0) == (denominator < 0) {
        i128::try_from(magnitude).ok()
    } else {
        0_i128.checked_sub_unsigned(magnitude)
    }
}

pub fn arithmetic(operator: BinaryOperator, pair: Pair, result_type: &DataType) -> Result<ArrayRef> {
    let shapes =
        [Shape::of(pair.left.data_type())?, Shape::of(pair.right.data_type())?, Shape::of(result_type)?];
    let results = match without_rounding(operator, pair, shapes)? {
        Some(results) => results,
        None => pair.try_map::<Decimal128Type, Decimal128Type, Decimal128Type>(|left, right| {
            if right == 0 && operator == Remainder {
                return Err(division_by_zero());
            }
            let result = in_general(operator, left, right, shapes).filter(|&result| shapes[2].holds(result));
            result.ok_or_else(|| out_of_range(result_type))
        })?,
    };
    Ok(Arc::new(results.with_data_type(result_type.clone())))
}

/// The usual case: no digits are dropped, and the types or the values show that none overflow.
fn without_rounding(
    operator: BinaryOperator,
    pair: Pair,
    shapes: [Shape; 3],
) -> Result<Option<Decimal128Array>> {
    let [left, right, result] = shapes;
    let factor = |operand: Shape| {
        power_of_ten(result.scale - operand.scale).and_then(|power| i64::try_from(power).ok())
    };
    let always_fits = match operator {
        Multiply => left.precision + right.precision <= result.precision,
        _ => left.whole_digits().max(right.whole_digits()) < result.whole_digits(),
    };
    match (operator, factor(left).map(i128::from), factor(right).map(i128::from)) {
        (Add, Some(1), Some(1)) if always_fits => pair.map_all(i128::wrapping_add).map(Some),
        (Subtract, Some(1), Some(1)) if always_fits => pair.map_all(i128::wrapping_sub).map(Some),
        (Add | Subtract, Some(left_factor), Some(right_factor)) => {
            let right_factor = if operator == Subtract { -right_factor } else { right_factor };
            if always_fits {
                let kernel = move |left: i128, right: i128| {
                    left.wrapping_mul(left_factor).wrapping_add(right.wrapping_mul(right_factor))
                };
                return pair.map_all(kernel).map(Some);
            }
            on_64_bits(pair, result, move |left, right| left * left_factor + right * right_factor)
        }
        (Multiply, ..) if left.scale + right.scale != result.scale => Ok(None),
        (Multiply, ..) if always_fits => pair.map_all(i128::wrapping_mul).map(Some),
        (Multiply, ..) => on_64_bits(pair, result, |left, right| left * right),
        _ => Ok(None),
    }
}

/// Gives up unless every operand fits in 64 bits and every result in its precision.
fn on_64_bits(
    pair: Pair,
    result: Shape,
    kernel: impl Fn(i128, i128) -> i128,
) -> Result<Option<Decimal128Array>> {
    let is_narrow = |values: &[i128]| {
        values.iter().fold(0, |high, &value| high | ((value >> 64) as i64 ^ (value as i64 >> 63))) == 0
    };
    if !is_narrow(pair.left.values::<Decimal128Type>()?) || !is_narrow(pair.right.values::<Decimal128Type>()?)
    {
        return Ok(None);
    }
    let results = pair
        .map_all::<Decimal128Type>(move |left, right| kernel((left as i64).into(), (right as i64).into()))?;
    // Any number of 64 bits has 19 digits at most.
    let fits = (result.precision >= 19 && is_narrow(results.values()))
        || results.values().iter().all(|&value| result.holds(value));
    Ok(fits.then_some(results))
}

fn in_general(operator: BinaryOperator, left: i128, right: i128, shapes: [Shape; 3]) -> Option<i128> {
    let [left_scale, right_scale, scale] = shapes.map(|shape| shape.scale);
    let common_scale = left_scale.max(right_scale);
    let aligned = |value, scale| {
        Some(i256::from_i128(value).wrapping_mul(i256::from_i128(power_of_ten(common_scale - scale)?)))
    };
    let (exact, exact_scale) = match operator {
        Multiply => (i256::from_i128(left).wrapping_mul(i256::from_i128(right)), left_scale + right_scale),
        Add => (aligned(left, left_scale)?.checked_add(aligned(right, right_scale)?)?, common_scale),
        Subtract => (aligned(left, left_scale)?.checked_sub(aligned(right, right_scale)?)?, common_scale),
        _ => (aligned(left, left_scale)?.checked_rem(aligned(right, right_scale)?)?, common_scale),
    };
    scaled_quotient(exact, scale - exact_scale, 1)
}
