//! Results in the Arrow types that other programs read, for Flight and for Parquet downloads.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayData, IntervalMonthDayNanoArray, MutableArrayData, RecordBatch, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, IntervalMonthDayNanoType, Schema, SchemaRef};
use crossdock_plan::{Extension, Interval, batch_of, has_part, is_row, unnamed_member_name};
use crossdock_protocol::Result;
use crossdock_session::Column;

pub fn schema_of(columns: &[Column]) -> SchemaRef {
    let fields = columns.iter().map(|column| {
        let field = Field::new(&column.name, portable(&column.data_type), true);
        // The JDBC driver looks for a decimal's digits here, and not in its type.
        let DataType::Decimal128(precision, scale) = column.data_type else { return field };
        let digits = [("PRECISION", precision.to_string()), ("SCALE", scale.to_string())];
        field.with_metadata(HashMap::from(
            digits.map(|(name, count)| (format!("ARROW:FLIGHT:SQL:{name}"), count)),
        ))
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn convert(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| {
        let column = crossdock_expression::cast(column, field.data_type())?;
        // The exchange has already dropped what lay under the nulls of a plain column.
        let data = with_arrow_intervals(column.to_data())?;
        Ok(make_array(if field.data_type().is_nested() { cleared_under_nulls(data)? } else { data }))
    });
    batch_of(schema, columns.collect::<Result<_>>()?, batch.num_rows())
}

fn with_arrow_intervals(data: ArrayData) -> Result<ArrayData> {
    match data.data_type() {
        DataType::Interval(_) => {
            let intervals = IntervalMonthDayNanoArray::from(data);
            Ok(intervals.unary::<_, IntervalMonthDayNanoType>(Interval::for_arrow_clients).into())
        }
        nested if has_part(nested, &|part| matches!(part, DataType::Interval(_))) => {
            let children =
                data.child_data().iter().cloned().map(with_arrow_intervals).collect::<Result<_>>()?;
            Ok(data.into_builder().child_data(children).build()?)
        }
        _ => Ok(data),
    }
}

/// Arrow leaves any value under a null, such as an operand that a view meant to hide. The client is sent whole buffers.
fn cleared_under_nulls(mut data: ArrayData) -> Result<ArrayData> {
    if let Some(nulls) = data.nulls() {
        let mut cleared = MutableArrayData::new(vec![&data], true, data.len());
        for (start, end) in nulls.valid_slices() {
            cleared.try_extend_nulls(start - cleared.len())?;
            cleared.try_extend(0, start, end)?;
        }
        cleared.try_extend_nulls(data.len() - cleared.len())?;
        data = cleared.freeze();
    }
    if data.child_data().is_empty() {
        return Ok(data);
    }
    let children = data.child_data().iter().cloned().map(cleared_under_nulls).collect::<Result<_>>()?;
    Ok(data.into_builder().child_data(children).build()?)
}

/// Not every client reads views, and a view would be sent with all of the buffers that it points into.
fn portable(data_type: &DataType) -> DataType {
    let field = |field: &FieldRef| Arc::new(Field::clone(field).with_data_type(portable(field.data_type())));
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        _ if Extension::of(data_type).is_some() => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        DataType::Dictionary(_, values) => portable(values),
        DataType::List(element) => DataType::List(field(element)),
        DataType::Map(entries, sorted) => DataType::Map(field(entries), *sorted),
        DataType::Struct(members) => {
            // Clients know the members of `ROW(..)` as `c0`, `c1` and so on.
            let member = |(place, member): (usize, &FieldRef)| match field(member) {
                unnamed if is_row(data_type) && *unnamed.name() == unnamed_member_name(place) => {
                    Arc::new(Field::clone(&unnamed).with_name(format!("c{place}")))
                }
                named => named,
            };
            DataType::Struct(members.iter().enumerate().map(member).collect())
        }
        other => other.clone(),
    }
}
