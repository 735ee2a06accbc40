//! Rows as Flight messages.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow_flight::FlightData;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use crossdock_plan::batch_of;
use crossdock_protocol::Result;
use crossdock_session::{Column, Rows, blocking};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use tonic::Status;

use super::status;

const BATCHES_AHEAD: usize = 4;

pub type Messages = BoxStream<'static, Result<FlightData, Status>>;

pub fn schema_of(columns: &[Column]) -> SchemaRef {
    let fields = columns.iter().map(|column| Field::new(&column.name, portable(&column.data_type), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn send_rows(rows: Rows) -> Messages {
    let schema = schema_of(rows.columns());
    let target = schema.clone();
    let batches = rows.map(move |batch| {
        let schema = target.clone();
        blocking(move || convert(&batch?, &schema))
    });
    send(schema, batches.buffered(BATCHES_AHEAD))
}

pub fn send_batch(batch: RecordBatch) -> Messages {
    send(batch.schema(), futures::stream::iter([Ok(batch)]))
}

fn send(schema: SchemaRef, batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Messages {
    let batches = batches.map_err(|error| FlightError::from(status(error)));
    FlightDataEncoderBuilder::new().with_schema(schema).build(batches).map_err(Status::from).boxed()
}

fn convert(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| arrow::compute::cast(column, field.data_type()));
    batch_of(schema, columns.collect::<Result<_, _>>()?, batch.num_rows())
}

/// Not every client reads views, and a view would be sent with all of the buffers that it points into.
fn portable(data_type: &DataType) -> DataType {
    let field = |field: &FieldRef| Arc::new(Field::clone(field).with_data_type(portable(field.data_type())));
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        DataType::List(element) => DataType::List(field(element)),
        DataType::Map(entries, sorted) => DataType::Map(field(entries), *sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
        other => other.clone(),
    }
}
