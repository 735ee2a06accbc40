//! The functions of other dialects that differ from the PostgreSQL operator or function which they resemble.
//!
//! Some of their names also stand for those operators in plans, so only a call that a user wrote comes through here.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression};
use crossdock_protocol::Result;

use super::arrays::flattened;
use super::calls::scalar_call;
use super::operators;
use crate::tree::scalar;

pub fn written_call(name: &str, arguments: Vec<Expression>) -> Result<Expression> {
    if let Some(call) = super::restated::call(name, &arguments)? {
        return Ok(call);
    }
    match (name, arguments.as_slice()) {
        ("array_element", _) => scalar_call("array_extract", arguments),
        ("array_slice", [_, _, _]) => scalar_call("array_signed_slice", arguments),
        // Unlike `@>`, it passes over the nulls that it is to look for.
        ("array_has_all", [held, wanted]) if wanted.data_type.is_nested() => {
            let null = scalar::null(&DataType::Null);
            let wanted = scalar_call("array_remove", vec![flattened(wanted.clone())?, null])?;
            scalar_call(name, vec![held.clone(), wanted])
        }
        // Unlike `date_part`, it gives whole seconds.
        ("datepart", [field, _]) => {
            let field = scalar_call("lower", vec![field.clone()])?;
            let is_epoch = operators::binary(field, BinaryOperator::Equal, scalar::text("epoch"))?;
            let part = scalar_call(name, arguments)?;
            Ok(scalar::when(is_epoch, part.clone(), scalar_call("trunc", vec![part])?))
        }
        // Unlike `sign`, it keeps a NaN.
        ("signum", [value]) if value.data_type.is_floating() => {
            let value = scalar::cast(value.clone(), &DataType::Float64);
            Ok(scalar::when(scalar_call("isnan", vec![value.clone()])?, value, scalar_call(name, arguments)?))
        }
        _ => scalar_call(name, arguments),
    }
}
