//! PostgreSQL's typing rules: which types go together, and what an operator or function gives.
//!
//! Every function here takes typed operands and returns an expression with its casts spelled out.

pub mod arrays;
pub mod calls;
pub mod literals;
mod missing;
pub mod names;
pub mod operators;

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use crossdock_expression::{Evaluator, canonical_type};
use crossdock_plan::{Expression, batch_of, schema_of, type_name};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use crate::tree::{Scalar, scalar};

pub const TEXT: DataType = DataType::Utf8View;
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

pub fn timestamp_with_zone() -> DataType {
    canonical_type(&DataType::Timestamp(TimeUnit::Microsecond, Some(Arc::from("UTC"))))
}

pub fn list_of(element: DataType) -> DataType {
    canonical_type(&DataType::new_list(element, true))
}

/// A row value is a struct whose members have only the names that they were given for their places.
pub fn is_row(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(members) if members.first().is_some_and(|first| first.name() == "c0"))
}

/// SQL calls a row's first member `f1`. A table's row has lost the names of its columns.
pub fn member_name(data_type: &DataType, written: String) -> Result<String> {
    match written.strip_prefix('f').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1)) {
        _ if !is_row(data_type) => Ok(written),
        Some(place) => Ok(format!("c{place}")),
        None => {
            Err(ErrorKind::Unsupported
                .with(format!("the field \"{written}\" of a row value is not supported")))
        }
    }
}

/// The precision and scale that hold every value of an exact numeric type.
pub fn digits(data_type: &DataType) -> Option<(u8, i8)> {
    Some(match data_type {
        DataType::Int8 | DataType::UInt8 => (3, 0),
        DataType::Int16 | DataType::UInt16 => (5, 0),
        DataType::Int32 | DataType::UInt32 => (10, 0),
        DataType::Int64 => (19, 0),
        DataType::UInt64 => (20, 0),
        DataType::Decimal128(precision, scale) => (*precision, *scale),
        _ => return None,
    })
}

/// Past 38 digits the scale is kept, so a value that does not fit is an error and never rounded.
pub fn decimal(whole_digits: i32, scale: i8) -> DataType {
    DataType::Decimal128(
        (whole_digits + i32::from(scale)).clamp(1, DECIMAL128_MAX_PRECISION.into()) as u8,
        scale,
    )
}

pub fn whole_digits((precision, scale): (u8, i8)) -> i32 {
    i32::from(precision) - i32::from(scale)
}

/// The type that values of both types are stored as, in one column.
pub fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Null, other) | (other, Null) => other.clone(),
        (List(left), List(right)) => list_of(common_type(left.data_type(), right.data_type())?),
        (Struct(left), Struct(right)) if left.len() == right.len() => {
            let member = |(left, right): (&FieldRef, &FieldRef)| {
                let common = common_type(left.data_type(), right.data_type())
                    .filter(|_| left.name() == right.name())?;
                Some(Field::new(left.name(), common, true))
            };
            Struct(left.iter().zip(right).map(member).collect::<Option<_>>()?)
        }
        (Date32, moment @ Timestamp(..)) | (moment @ Timestamp(..), Date32) => moment.clone(),
        (Timestamp(..), Timestamp(..)) => timestamp_with_zone(),
        _ if !left.is_numeric() || !right.is_numeric() => return None,
        (Float64, _) | (_, Float64) => Float64,
        _ if left.is_floating() || right.is_floating() => Float32,
        _ if left.is_signed_integer() && right.is_signed_integer() => {
            if left.primitive_width() < right.primitive_width() { right.clone() } else { left.clone() }
        }
        _ if left.is_integer() && right.is_integer() && ![left, right].contains(&&UInt64) => Int64,
        _ => {
            let (left, right) = (digits(left)?, digits(right)?);
            decimal(whole_digits(left).max(whole_digits(right)), left.1.max(right.1))
        }
    })
}

/// A quoted literal takes its type from its surroundings.
pub fn untyped_text(value: &Expression) -> Option<&str> {
    match value.as_literal()? {
        ScalarValue::Utf8View(Some(text)) => Some(text),
        _ => None,
    }
}

pub fn is_untyped(value: &Expression) -> bool {
    value.data_type == DataType::Null || untyped_text(value).is_some()
}

/// Converts `values` to one type. `construct` names what needs that, for the error.
pub fn unify(mut values: Vec<Expression>, construct: &str) -> Result<Vec<Expression>> {
    if values.iter().any(|value| value.data_type.is_decimal()) {
        values.iter_mut().try_for_each(literals::read_as_number)?;
    }
    let mut common = DataType::Null;
    for value in values.iter().filter(|value| !is_untyped(value)) {
        common = common_type(&common, &value.data_type).ok_or_else(|| {
            let (left, right) = (type_name(&common), type_name(&value.data_type));
            ErrorKind::TypeMismatch.with(format!("{construct} types {left} and {right} cannot be matched"))
        })?;
    }
    if common == DataType::Null && values.iter().any(|value| value.data_type == TEXT) {
        common = TEXT;
    }
    values.into_iter().map(|value| convert(value, &common)).collect()
}

/// A cast. A quoted literal is read at once, so that a bad one is reported even if no row reaches it.
pub fn convert(value: Expression, data_type: &DataType) -> Result<Expression> {
    if value.is_null_literal() {
        Ok(scalar::null(data_type))
    } else if untyped_text(&value).is_some() && *data_type != TEXT {
        evaluate(&scalar::cast(value, data_type)).map(Expression::literal)
    } else if can_cast(&value.data_type, data_type) {
        Ok(scalar::cast(value, data_type))
    } else {
        let (from, to) = (type_name(&value.data_type), type_name(data_type));
        Err(ErrorKind::TypeMismatch.with(format!("cannot cast type {from} to {to}")))
    }
}

/// Arrow would take a number for a count of microseconds or days.
fn can_cast(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (_, &TEXT) | (&TIME, &INTERVAL) | (&INTERVAL, &TIME) => true,
        (DataType::List(from), DataType::List(to)) => can_cast(from.data_type(), to.data_type()),
        _ if from.is_numeric() && to.is_temporal() || from.is_temporal() && to.is_numeric() => false,
        _ => arrow::compute::can_cast_types(from, to),
    }
}

pub fn condition(value: Expression, construct: &str) -> Result<Expression> {
    if value.data_type != DataType::Boolean && !is_untyped(&value) {
        let found = type_name(&value.data_type);
        return Err(ErrorKind::TypeMismatch
            .with(format!("argument of {construct} must be type boolean, not type {found}")));
    }
    convert(value, &DataType::Boolean)
}

/// The value of an expression that reads no column.
pub fn evaluate(constant: &Expression) -> Result<ScalarValue> {
    if let Some(value) = constant.as_literal() {
        return Ok(value.clone());
    }
    let values = Evaluator::new(constant)?.evaluate(&batch_of(&schema_of([]), Vec::new(), 1)?)?;
    Ok(ScalarValue::try_from_array(&values, 0)?)
}

pub fn is_constant(value: &Expression) -> bool {
    value.reads_nothing() && !value.is_volatile()
}

/// Converts a value for storing in a column. Text is read as another type only if it is a literal.
pub fn assign(value: Expression, data_type: &DataType) -> Result<Expression> {
    if is_untyped(&value) || *data_type == TEXT || common_type(&value.data_type, data_type).is_some() {
        return convert(value, data_type);
    }
    let (column, found) = (type_name(data_type), type_name(&value.data_type));
    Err(ErrorKind::TypeMismatch.with(format!("column is of type {column} but expression is of type {found}")))
}
