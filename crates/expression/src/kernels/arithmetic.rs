//! Arithmetic on integers and floats. Decimals, dates and intervals are passed on.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray, downcast_integer};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{DataType, Float64Type, Int16Type, Int32Type, Int64Type};
use arrow::error::ArrowError;
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::{is_decimal_or_numeric, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::{decimal, division_by_zero, out_of_range, temporal};
use crate::cast::cast;
use crate::value::{Pair, Value};

pub fn arithmetic(operator: BinaryOperator, pair: Pair, result: &DataType) -> Result<ArrayRef> {
    if pair.left.data_type().is_temporal() || pair.right.data_type().is_temporal() {
        return temporal::arithmetic(operator, pair, result);
    }
    let operand_type = |operand: &DataType| match (operand, result) {
        _ if is_decimal_or_numeric(result) && is_decimal_or_numeric(operand) => operand.clone(),
        (_, DataType::Decimal128(..)) if operand.is_integer() => DataType::Decimal128(20, 0),
        // A double holds the exact result for two floats closely enough to round it only once.
        (_, DataType::Float32) => DataType::Float64,
        _ => result.clone(),
    };
    let left = pair.left.map(|array| cast(array, &operand_type(array.data_type())))?;
    let right = pair.right.map(|array| cast(array, &operand_type(array.data_type())))?;
    let pair = Pair { left: &left, right: &right };
    match result {
        DataType::Decimal128(..) => decimal::arithmetic(operator, pair, result),
        _ if is_decimal_or_numeric(result) => super::numeric::arithmetic(operator, pair, result),
        DataType::Float32 | DataType::Float64 => match operator {
            Add => floats(pair, |left, right| left + right),
            Subtract => floats(pair, |left, right| left - right),
            Multiply => floats(pair, |left, right| left * right),
            Divide => floats(pair, |left, right| left / right),
            _ => floats(pair, |left, right| left % right),
        },
        DataType::Int32 => integers::<Int32Type>(operator, pair, result),
        DataType::Int64 => integers::<Int64Type>(operator, pair, result),
        _ => by_arrow(operator, pair, result),
    }
}

/// A loop that checks each result cannot be vectorised, so the operands' sizes are checked instead.
fn integers<T>(operator: BinaryOperator, pair: Pair, result: &DataType) -> Result<ArrayRef>
where
    T: ArrowPrimitiveType<Native: Into<i64>>,
{
    // No value is further from zero than two to the power of this.
    let bits = |operand: &Value| -> Result<u32> {
        let values = operand.values::<T>()?.iter().map(|&value| Into::<i64>::into(value));
        Ok(i64::BITS - values.fold(0, |all, value| all | (value ^ (value >> 63))).leading_zeros())
    };
    let room = 8 * size_of::<T::Native>() as u32 - 1;
    Ok(Arc::new(match operator {
        Add if bits(pair.left)?.max(bits(pair.right)?) + 1 < room => {
            pair.map_all::<T>(T::Native::add_wrapping)?
        }
        Subtract if bits(pair.left)?.max(bits(pair.right)?) + 1 < room => {
            pair.map_all::<T>(T::Native::sub_wrapping)?
        }
        Multiply if bits(pair.left)? + bits(pair.right)? < room => {
            pair.map_all::<T>(T::Native::mul_wrapping)?
        }
        _ => return by_arrow(operator, pair, result),
    }))
}

/// Arrow's own kernels, which check for overflow.
pub(super) fn by_arrow(
    operator: BinaryOperator,
    Pair { left, right }: Pair,
    result: &DataType,
) -> Result<ArrayRef> {
    let computed = match operator {
        Add => numeric::add(left, right),
        Subtract => numeric::sub(left, right),
        Multiply => numeric::mul(left, right),
        Divide => numeric::div(left, right),
        _ => numeric::rem(left, right),
    };
    computed.map_err(|error| reword(error, result))
}

pub(super) fn reword(error: ArrowError, data_type: &DataType) -> Error {
    match error {
        ArrowError::ArithmeticOverflow(_) | ArrowError::ComputeError(_) => out_of_range(data_type),
        other => other.into(),
    }
}

fn floats(pair: Pair, kernel: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    let results = pair.map_all::<Float64Type>(&kernel)?;
    // Only a product or a quotient can be too small to hold, and only those make 1 of 1 and 1.
    let scales = kernel(1.0, 1.0) == 1.0;
    let is_usual = |result: f64| result.is_finite() & !(scales & (result == 0.0));
    if results.values().iter().fold(true, |usual, &result| usual & is_usual(result)) {
        return Ok(Arc::new(results));
    }
    // Only a division or a remainder makes something that is not finite of 1 and 0.
    let divides = !kernel(1.0, 0.0).is_finite();
    Ok(Arc::new(pair.try_map::<Float64Type, Float64Type, Float64Type>(|left, right| {
        match kernel(left, right) {
            _ if divides && right == 0.0 && !left.is_nan() => Err(division_by_zero()),
            result if result.is_infinite() && left.is_finite() && right.is_finite() => {
                Err(out_of_range(&DataType::Float64))
            }
            0.0 if scales && left != 0.0 && right != 0.0 && right.is_finite() => {
                Err(out_of_range(&DataType::Float64))
            }
            result => Ok(result),
        }
    })?))
}

pub fn bitwise(operator: BinaryOperator, pair: Pair, result: &DataType) -> Result<ArrayRef> {
    // A `smallint` is shifted as an `integer`, and then loses its upper bits.
    if *result == DataType::Int16 && matches!(operator, ShiftLeft | ShiftRight) {
        let wide = bitwise(operator, pair, &DataType::Int32)?;
        return Ok(Arc::new(wide.as_primitive::<Int32Type>().unary::<_, Int16Type>(|value| value as i16)));
    }
    let left = pair.left.map(|array| cast(array, result))?;
    let right = pair.right.map(|array| cast(array, result))?;
    let pair = Pair { left: &left, right: &right };
    macro_rules! kernel {
        ($integer:ty) => {
            Ok(Arc::new(pair.map_all::<$integer>(|left, right| match operator {
                BitwiseAnd => left & right,
                BitwiseOr => left | right,
                BitwiseXor => left ^ right,
                ShiftLeft => left.wrapping_shl(right as u32),
                _ => left.wrapping_shr(right as u32),
            })?))
        };
    }
    downcast_integer! {
        result => (kernel),
        _ => Err(ErrorKind::UndefinedFunction.with(format!("{} has no bitwise operators", type_name(result)))),
    }
}
