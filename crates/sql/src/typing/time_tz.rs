//! The operators and functions of `timetz`. Wherever PostgreSQL has none, its time of day stands for it.

use arrow::datatypes::DataType;
use crossdock_plan::BinaryOperator::{self, Add, Divide, Multiply, Remainder, Subtract};
use crossdock_plan::{Expression, Extension};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::calls::scalar_call;
use super::operators::binary;
use super::{INTERVAL, TEXT, TIME, convert, evaluate, is_constant, zone};
use crate::tree::scalar;

pub fn data_type() -> DataType {
    zone::local_type(&Extension::TimeTz.data_type())
}

pub fn is_time_tz(data_type: &DataType) -> bool {
    Extension::of(data_type) == Some(Extension::TimeTz)
}

/// Any other value is returned as it is.
pub fn time_of_day(value: Expression) -> Expression {
    if is_time_tz(&value.data_type) { scalar::cast(value, &TIME) } else { value }
}

fn offset_seconds(value: &Expression) -> Result<Expression> {
    scalar_call("timetz.offset", vec![value.clone()])
}

/// One of the operands must be a `timetz`.
pub fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Result<Expression> {
    if is_time_tz(&left.data_type) && is_time_tz(&right.data_type) {
        let offsets = binary(offset_seconds(&left)?, operator, offset_seconds(&right)?)?;
        return binary(binary(time_of_day(left), operator, time_of_day(right))?, Subtract, seconds(offsets)?);
    }
    let zoned = if is_time_tz(&left.data_type) { left.clone() } else { right.clone() };
    let result = binary(time_of_day(left), operator, time_of_day(right))?;
    match result.data_type {
        TIME => scalar_call("timetz.with_time", vec![result, zoned]),
        DataType::Timestamp(_, None) if operator == Add => {
            scalar_call("timezone", vec![seconds(offset_seconds(&zoned)?)?, result])
        }
        _ => Ok(result),
    }
}

fn seconds(count: Expression) -> Result<Expression> {
    binary(convert(scalar::text("1 second"), &INTERVAL)?, Multiply, count)
}

/// `None` unless the call is one that needs the offset of a `timetz`.
pub fn call(name: &str, arguments: &[Expression]) -> Result<Option<Expression>> {
    Ok(Some(match (name, arguments) {
        ("timezone", [place, value]) if is_time_tz(&value.data_type) => {
            let now = zone::now().map(|now| now.timestamp_micros());
            let now = Expression::literal(ScalarValue::TimestampMicrosecond(now, Some("UTC".into())));
            scalar_call("timetz.in_zone", vec![place.clone(), now, value.clone()])?
        }
        ("round_seconds", [value, digits]) if is_time_tz(&value.data_type) => {
            let rounded = scalar_call(name, vec![time_of_day(value.clone()), digits.clone()])?;
            scalar_call("timetz.with_time", vec![rounded, value.clone()])?
        }
        ("extract" | "date_part" | "datepart", [field, value]) if is_time_tz(&value.data_type) => {
            part(name, field, value)?
        }
        ("to_char" | "date_trunc" | "isfinite", _)
            if arguments.iter().any(|value| is_time_tz(&value.data_type)) =>
        {
            scalar_call(name, arguments.iter().cloned().map(time_of_day).collect())?
        }
        _ => return Ok(None),
    }))
}

fn part(function: &str, field: &Expression, value: &Expression) -> Result<Expression> {
    if !is_constant(field) {
        return Err(
            ErrorKind::Unsupported.with("a field of a timetz that is not a constant is not supported")
        );
    }
    let name = evaluate(&convert(field.clone(), &TEXT)?)?.to_string().to_lowercase();
    let of_time = |field| scalar_call(function, vec![field, time_of_day(value.clone())]);
    let offset = offset_seconds(value)?;
    let of_offset = match name.as_str() {
        "timezone" => offset,
        "timezone_hour" | "timezone_h" => binary(offset, Divide, scalar::bigint(3600))?,
        "timezone_minute" | "timezone_m" => {
            binary(binary(offset, Divide, scalar::bigint(60))?, Remainder, scalar::bigint(60))?
        }
        "epoch" => return binary(of_time(field.clone())?, Subtract, offset),
        _ => return of_time(field.clone()),
    };
    Ok(scalar::cast(of_offset, &of_time(scalar::text("hour"))?.data_type))
}
