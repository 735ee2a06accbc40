//! Rows as an Arrow IPC stream, which can hold any type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, make_array};
use arrow::compute::take;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use crossdock_plan::batch_of;
use crossdock_protocol::Result;

use super::damaged;

pub fn encode(batch: &RecordBatch) -> Result<Vec<u8>> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?)
}

pub fn decode(bytes: Vec<u8>, schema: &SchemaRef, rows: usize) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(bytes.as_slice(), None).map_err(damaged)?.next();
    let batch = batch.ok_or_else(|| damaged("it has no rows"))?.map_err(damaged)?;
    batch_of(schema, batch.columns().to_vec(), rows).map_err(damaged)
}

/// A copy that shares nothing with the larger array that `array` may have been cut from.
pub fn compact(array: &ArrayRef) -> Result<ArrayRef> {
    drop_unused_strings(take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?)
}

/// IPC would write every buffer that a view array refers to, whole.
pub fn drop_unused_strings(array: ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        nested if nested.is_nested() => {
            let data = array.to_data();
            let children =
                data.child_data().iter().map(|child| drop_unused_strings(make_array(child.clone())));
            let children = children.map(|child| Ok(child?.to_data())).collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => array,
    })
}
