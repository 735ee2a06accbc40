//! Arrow's extension types in an upload, where the stored values mean something else than they show.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use arrow_flight::decode::DecodedPayload;
use crossdock_protocol::{ErrorKind, Result};

pub(super) fn as_meant(payload: DecodedPayload) -> Result<DecodedPayload> {
    Ok(match payload {
        DecodedPayload::Schema(schema) => DecodedPayload::Schema(meant_schema(&schema)?),
        DecodedPayload::RecordBatch(batch) => DecodedPayload::RecordBatch(meant_batch(batch)?),
        DecodedPayload::None => DecodedPayload::None,
    })
}

fn meant_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let schema = meant_schema(batch.schema_ref())?;
    if schema.fields() == batch.schema_ref().fields() {
        return Ok(batch);
    }
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| arrow::compute::cast(column, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
}

fn meant_schema(schema: &Schema) -> Result<SchemaRef> {
    Ok(Arc::new(Schema::new(meant_fields(schema.fields())?)))
}

fn meant_fields(fields: &Fields) -> Result<Fields> {
    fields.iter().map(meant_field).collect()
}

fn meant_field(field: &FieldRef) -> Result<FieldRef> {
    use DataType::*;
    let data_type = match (field.extension_type_name(), field.data_type()) {
        (Some("arrow.bool8"), _) => {
            return Ok(Arc::new(Field::new(field.name(), Boolean, field.is_nullable())));
        }
        (Some("pandas.period"), _) => {
            let message = format!("\"{}\" holds periods of pandas, which are not supported", field.name());
            return Err(ErrorKind::Unsupported.with(message).with_hint("Convert them with to_timestamp()."));
        }
        (_, Struct(members)) => Struct(meant_fields(members)?),
        (_, List(element)) => List(meant_field(element)?),
        (_, LargeList(element)) => LargeList(meant_field(element)?),
        (_, ListView(element)) => ListView(meant_field(element)?),
        (_, LargeListView(element)) => LargeListView(meant_field(element)?),
        (_, FixedSizeList(element, length)) => FixedSizeList(meant_field(element)?, *length),
        (_, Map(entries, is_sorted)) => Map(meant_field(entries)?, *is_sorted),
        _ => return Ok(field.clone()),
    };
    Ok(Arc::new(Field::clone(field).with_data_type(data_type)))
}
