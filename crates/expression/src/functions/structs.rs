//! Making and reading structs. A row value is a struct too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, StructArray};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::arguments::Arguments;
use super::signature::Parameter::{Any, Rest, Text};
use super::signature::{Function, Returns, builtin, overload};

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("struct", [overload(&[Any, Rest], Returns::Computed(row_type), make)]),
        builtin("get_field", [overload(&[Any, Text], Returns::Computed(field_type), field)]),
    ]
}

/// A row's members are named for their places. The binder gives a struct's members their own names.
fn row_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    let member =
        |(place, data_type): (usize, &DataType)| Field::new(format!("c{place}"), data_type.clone(), true);
    DataType::Struct(types.iter().enumerate().map(member).collect())
}

fn field_type(types: &[DataType], constants: &[Option<&ScalarValue>]) -> DataType {
    let DataType::Struct(members) = &types[0] else { return DataType::Null };
    let member = constants[1].and_then(|name| members.find(name.try_as_str()??));
    member.map_or(DataType::Null, |(_, member)| member.data_type().clone())
}

fn make(arguments: &Arguments) -> Result<ArrayRef> {
    let DataType::Struct(members) = &arguments.result else {
        return Err(ErrorKind::Internal.with("a struct was given another type"));
    };
    let columns = arguments.values.iter().map(|value| value.clone().into_array(arguments.rows));
    Ok(Arc::new(StructArray::try_new(members.clone(), columns.collect::<Result<_>>()?, None)?))
}

fn field(arguments: &Arguments) -> Result<ArrayRef> {
    let structs = arguments.values[0].clone().into_array(arguments.rows)?;
    let name = arguments.text(1)(0);
    let member = structs.as_struct_opt().and_then(|structs| structs.column_by_name(name));
    let member =
        member.ok_or_else(|| ErrorKind::UndefinedColumn.with(format!("there is no field \"{name}\"")))?;
    match structs.nulls() {
        Some(nulls) if !member.data_type().is_null() => {
            Ok(nullif(member, &BooleanArray::new(!nulls.inner(), None))?)
        }
        _ => Ok(member.clone()),
    }
}
