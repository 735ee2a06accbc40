//! One column of a block: a byte that says whether a validity bitmap follows, that bitmap, and
//! then the values that are not null, in the encoding for their type.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanBufferBuilder, StructArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use crossdock_batch::{Column, flags_of};
use crossdock_plan::{Extension, Numeric};
use crossdock_protocol::Result;

use super::records::{FieldValues, Picked};
use super::values::{BlockFields, Hints, Validity, ValueDecoder, ValueEncoder};
use super::wire::{Input, damaged, digits_of, put_bitmap};
use super::{ipc, numbers, strings};

/// The type that is encoded. A [`Numeric`] travels as its bytes.
fn encoded_type(data_type: &DataType) -> &DataType {
    if Numeric::of(data_type).is_some() { &DataType::BinaryView } else { data_type }
}

/// A column's first field says whether a row has a value. The value's own fields follow.
pub struct ColumnEncoder {
    pub values: Box<dyn ValueEncoder>,
    /// IPC keeps its own nulls.
    keeps_validity: bool,
    is_numeric: bool,
}

impl ColumnEncoder {
    pub fn new(data_type: &DataType, hints: Hints) -> Self {
        let is_numeric = Numeric::of(data_type).is_some();
        let data_type = encoded_type(data_type);
        let values = numbers::encoder(data_type, hints).or_else(|| strings::encoder(data_type, hints));
        let keeps_validity = values.is_some();
        Self { values: values.unwrap_or_else(|| ipc::encoder(data_type)), keeps_validity, is_numeric }
    }

    pub fn fields(&self) -> usize {
        1 + self.values.fields()
    }

    pub fn push(&mut self, column: &Column, fields: &mut Vec<FieldValues>) -> Result<()> {
        let nulls = column.nulls().filter(|_| self.keeps_validity);
        fields.push(match &nulls {
            Some(nulls) => FieldValues::of(digits_of(nulls.inner()), None),
            None => FieldValues::Constant(1),
        });
        if self.is_numeric {
            let bytes = column.flatten()?.as_struct().column(0).clone();
            return self.values.push(&bytes.into(), nulls.as_ref(), fields);
        }
        self.values.push(column, nulls.as_ref(), fields)
    }

    pub fn write(&mut self, mut picked: Picked, buffer: &mut Vec<i64>, output: &mut Vec<u8>) -> Result<()> {
        let flags = picked.split_off(1);
        let mut validity = None;
        if flags.constant(0) != Some(1) {
            flags.read(0, buffer);
            validity = buffer.contains(&0).then(|| flags_of(buffer, |flag| flag != 0));
        }
        output.push(validity.is_some().into());
        if let Some(validity) = &validity {
            put_bitmap(output, validity);
        }
        self.values.write(BlockFields { picked, validity, buffer }, output)
    }
}

pub struct ColumnDecoder {
    values: Box<dyn ValueDecoder>,
    numeric: Option<Numeric>,
    /// Up to the last block that had a bitmap.
    validity: BooleanBufferBuilder,
    rows: usize,
}

impl ColumnDecoder {
    pub fn new(data_type: &DataType) -> Self {
        let numeric = Numeric::of(data_type);
        let data_type = encoded_type(data_type);
        let values = numbers::decoder(data_type).or_else(|| strings::decoder(data_type));
        let values = values.unwrap_or_else(|| ipc::decoder(data_type));
        Self { values, numeric, validity: BooleanBufferBuilder::new(0), rows: 0 }
    }

    /// Returns what the rows take once decoded.
    pub fn push(&mut self, input: &mut Input, rows: usize) -> Result<usize> {
        let validity = match input.byte()? {
            0 => Validity { rows, valid_rows: rows, bitmap: &[] },
            1 => {
                let (bitmap, valid_rows) = input.bitmap(rows)?;
                self.validity.append_n(self.rows - self.validity.len(), true);
                self.validity.append_packed_range(0..rows, bitmap);
                Validity { rows, valid_rows, bitmap }
            }
            _ => return Err(damaged("a column has an unknown kind of nulls")),
        };
        self.rows += rows;
        self.values.push(input, validity)
    }

    pub fn finish(&mut self) -> Result<Column> {
        let rows = std::mem::take(&mut self.rows);
        let nulls = (!self.validity.is_empty()).then(|| {
            self.validity.append_n(rows - self.validity.len(), true);
            NullBuffer::new(self.validity.finish())
        });
        let values = self.values.finish(nulls.filter(|nulls| nulls.null_count() > 0))?;
        let Some(numeric) = self.numeric else { return Ok(values) };
        let values = values.flatten()?;
        let nulls = values.nulls().cloned();
        let members = vec![Extension::Numeric(numeric).member()];
        Ok(Column::Flat(Arc::new(StructArray::try_new(members.into(), vec![values], nulls)?)))
    }
}
