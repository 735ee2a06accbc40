//! The operators of SQL, over whole columns.

mod arithmetic;
pub mod choose;
mod compare;
pub mod decimal;
mod division;
pub mod joined_text;
pub mod marks;
pub mod membership;
pub mod narrow;
pub mod numeric;
pub mod places;
pub mod quotients;
pub mod rectangular;
mod substrings;
pub mod temporal;
pub mod text;

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::kernels::boolean;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_batch::Column;
use crossdock_plan::{BinaryOperator, Numeric, UnaryOperator, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};

use crate::cast::cast;
use crate::value::{Pair, Value};

/// What an evaluation may allocate for growing values without reserving it.
pub(crate) const UNRESERVED_BYTES: usize = 8 << 20;

/// How much may still be allocated, in one evaluation, for results that outgrow their operands.
pub(crate) struct Room {
    limit_bytes: usize,
    used_bytes: Cell<usize>,
}

impl Room {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Cell::new(0) }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    /// Gives back what was taken since [`Self::used_bytes`] was this, for values that have been dropped.
    pub fn free_down_to(&self, used_bytes: usize) {
        self.used_bytes.set(used_bytes);
    }

    /// Room for the values that one kernel frees before it returns.
    pub fn for_scratch(&self) -> Self {
        Self::new(self.limit_bytes.max(UNRESERVED_BYTES))
    }

    /// Call this before allocating.
    pub fn take(&self, bytes: usize, what: &str) -> Result<()> {
        let needed = self.used_bytes.get().saturating_add(bytes);
        if needed > self.limit_bytes {
            let (needed, room) = (needed.div_ceil(1 << 20), self.limit_bytes >> 20);
            let message = format!("out of memory: {what} needs {needed} MiB and can have {room} MiB");
            let hint = "Make single values smaller, or give workers more --memory.";
            return Err(ErrorKind::OutOfMemory.with(message).with_hint(hint));
        }
        self.used_bytes.set(needed);
        Ok(())
    }

    /// Call this before putting `value` into that many rows. A repeated string is not copied then, but will
    /// be by whoever stores it.
    pub fn take_for_repeating(&self, value: &Column, rows: usize) -> Result<()> {
        let Column::Constant(_) = value else { return Ok(()) };
        self.take(text::variable_bytes(&Value::of(value)?, rows.saturating_sub(1)), "a constant")
    }
}

pub(crate) fn out_of_range(data_type: &DataType) -> Error {
    let kind = if data_type.is_temporal() { ErrorKind::DatetimeOverflow } else { ErrorKind::OutOfRange };
    let error = kind.with(match data_type {
        DataType::Decimal128(..) => "numeric field overflow".to_owned(),
        DataType::Float32 | DataType::Float64 => "value out of range: overflow".to_owned(),
        other => format!("{} out of range", type_name(other)),
    });
    match *data_type {
        DataType::Decimal128(precision @ DECIMAL128_MAX_PRECISION, scale) => error.with_hint(format!(
            "This value has room for {} digits before the point. Cast an operand to double precision, or round it.",
            precision as i8 - scale
        )),
        _ => error,
    }
}

pub(crate) fn division_by_zero() -> Error {
    ErrorKind::DivisionByZero.with("division by zero")
}

pub(crate) fn unary(operator: UnaryOperator, array: &ArrayRef) -> Result<ArrayRef> {
    Ok(match operator {
        UnaryOperator::Not => Arc::new(boolean::not(cast(array, &DataType::Boolean)?.as_boolean())?),
        UnaryOperator::IsNull => Arc::new(boolean::is_null(array)?),
        UnaryOperator::IsNotNull => Arc::new(boolean::is_not_null(array)?),
        UnaryOperator::Negate if array.data_type().is_null() => array.clone(),
        UnaryOperator::Negate if Numeric::of(array.data_type()).is_some() => numeric::negate(array)?,
        UnaryOperator::Negate => arrow::compute::kernels::numeric::neg(array)
            .map_err(|error| arithmetic::reword(error, array.data_type()))?,
    })
}

pub(crate) fn binary(
    operator: BinaryOperator,
    left: &Value,
    right: &Value,
    result: &DataType,
    room: &Room,
) -> Result<Value> {
    use BinaryOperator::*;
    let pair = Pair { left, right };
    let is_null = |value: &Value| value.is_null_constant() || value.data_type().is_null();
    let array: ArrayRef = match operator {
        IsDistinctFrom | IsNotDistinctFrom => {
            let equal = binary(Equal, left, right, result, room)?.rows_that_are(true, pair.rows())?;
            let same = &equal | &!&(&left.valid(pair.rows()) | &right.valid(pair.rows()));
            Arc::new(arrow::array::BooleanArray::new(
                if operator == IsDistinctFrom { !&same } else { same },
                None,
            ))
        }
        _ if is_null(left) || is_null(right) => return Ok(Value::null(result)),
        Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual => {
            Arc::new(compare::compare(operator, pair)?)
        }
        Add | Subtract | Multiply | Divide | Remainder => {
            let array = arithmetic::arithmetic(operator, pair, result)?;
            room.take(crate::functions::measured_bytes(&array), "arithmetic")?;
            array
        }
        BitwiseAnd | BitwiseOr | BitwiseXor | ShiftLeft | ShiftRight => {
            arithmetic::bitwise(operator, pair, result)?
        }
        Concatenate => text::concatenate(pair, result, room)?,
        And | Or => return Err(ErrorKind::Internal.with("AND and OR are not kernels")),
    };
    Ok(Value { array, constant: left.constant && right.constant })
}
