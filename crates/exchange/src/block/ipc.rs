//! A column of any type, as the length of an Arrow IPC stream and then that stream. It is slow and
//! large, and serves the types that have no encoding of their own: lists, structs and maps.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array, make_array, new_empty_array};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use crossdock_batch::Column;
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::Result;

use super::records::FieldValues;
use super::values::{BlockFields, Validity, ValueDecoder, ValueEncoder};
use super::wire::{Input, damaged, put_number};

pub fn encoder(data_type: &DataType) -> Box<dyn ValueEncoder> {
    Box::new(Arrays::of(data_type))
}

pub fn decoder(data_type: &DataType) -> Box<dyn ValueDecoder> {
    Box::new(Arrays::of(data_type))
}

/// Arrow's own measures count all that a slice shares with its parent.
pub fn decoded_bytes(array: &ArrayRef) -> usize {
    compact(array).map_or_else(|_| array.get_buffer_memory_size(), |array| array.get_buffer_memory_size())
}

struct Arrays {
    schema: SchemaRef,
    arrays: Vec<ArrayRef>,
    rows: usize,
    bytes: usize,
}

impl Arrays {
    fn of(data_type: &DataType) -> Self {
        Self { schema: schema_of([data_type.clone()]), arrays: Vec::new(), rows: 0, bytes: 0 }
    }

    fn joined(&self) -> Result<ArrayRef> {
        match self.arrays.as_slice() {
            [] => Ok(new_empty_array(self.schema.field(0).data_type())),
            arrays => Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?),
        }
    }

    fn stream_of(&self, all: &ArrayRef, rows: &[i64]) -> Result<Vec<u8>> {
        let array = own_strings(take(all, &Int64Array::from(rows.to_vec()), None)?)?;
        let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
        writer.write(&batch_of(&self.schema, vec![array], rows.len())?)?;
        Ok(writer.into_inner()?)
    }
}

impl ValueEncoder for Arrays {
    /// The field is the row's number among the arrays.
    fn fields(&self) -> usize {
        1
    }

    fn push(&mut self, column: &Column) -> Result<Vec<FieldValues>> {
        let array = compact(&column.flatten()?)?;
        let rows = Vec::from_iter((self.rows as i64..).take(array.len()));
        self.rows += array.len();
        self.bytes += array.get_array_memory_size();
        self.arrays.push(array);
        Ok(vec![FieldValues::of(rows, None)])
    }

    fn prepare(&mut self) -> Result<()> {
        if self.arrays.len() != 1 {
            self.arrays = vec![self.joined()?];
        }
        Ok(())
    }

    fn write(&mut self, mut fields: BlockFields, output: &mut Vec<u8>) -> Result<()> {
        let stream = self.stream_of(&self.arrays[0], fields.get(0))?;
        put_number(output, stream.len() as u64);
        output.extend_from_slice(&stream);
        Ok(())
    }

    fn clear(&mut self) {
        self.arrays.clear();
        self.rows = 0;
        self.bytes = 0;
    }

    fn staged_bytes(&self) -> usize {
        self.bytes
    }

    /// Joining the arrays will copy them.
    fn memory_bytes(&self) -> usize {
        2 * self.bytes
    }
}

impl ValueDecoder for Arrays {
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize> {
        let length = input.number()? as usize;
        let batch = StreamReader::try_new(input.take(length)?, None).map_err(damaged)?.next();
        let batch = batch.ok_or_else(|| damaged("a column has no rows"))?.map_err(damaged)?;
        let batch = batch_of(&self.schema, batch.columns().to_vec(), validity.rows).map_err(damaged)?;
        self.arrays.push(batch.column(0).clone());
        Ok(length)
    }

    fn finish(&mut self, _: Option<NullBuffer>) -> Result<Column> {
        let all = self.joined();
        self.arrays.clear();
        all.map(Column::Flat)
    }
}

/// A copy that shares nothing with the larger array that `array` may have been cut from.
fn compact(array: &ArrayRef) -> Result<ArrayRef> {
    own_strings(take(array, &UInt32Array::from_iter_values(0..array.len() as u32), None)?)
}

/// Gives a freshly gathered column its own copy of the strings that it refers to. Otherwise it keeps
/// alive every buffer that its views point into, and IPC writes each of them whole.
pub fn own_strings(array: ArrayRef) -> Result<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        nested if nested.is_nested() => {
            let data = array.to_data();
            let children = data.child_data().iter().map(|child| own_strings(make_array(child.clone())));
            let children = children.map(|child| Ok(child?.to_data())).collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => array,
    })
}
