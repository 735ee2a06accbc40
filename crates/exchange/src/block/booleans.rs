//! Booleans. A byte says whether all are false, all are true, or a bitmap follows. That has a bit for every row, and
//! a null counts as false.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use crossdock_batch::Column;
use crossdock_protocol::Result;

use super::records::FieldValues;
use super::values::{BlockFields, Validity, ValueDecoder, ValueEncoder};
use super::wire::{Input, damaged, put_bitmap};

const ALL_FALSE: u8 = 0;
const ALL_TRUE: u8 = 1;
const BITMAP: u8 = 2;

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType) -> Option<Box<dyn ValueEncoder>> {
    (*data_type == DataType::Boolean).then(|| Box::new(BooleanEncoder) as _)
}

pub fn decoder(data_type: &DataType) -> Option<Box<dyn ValueDecoder>> {
    (*data_type == DataType::Boolean).then(|| Box::new(BooleanDecoder(BooleanBufferBuilder::new(0))) as _)
}

struct BooleanEncoder;

impl ValueEncoder for BooleanEncoder {
    fn fields(&self) -> usize {
        1
    }

    fn push(&mut self, column: &Column) -> Result<Vec<FieldValues>> {
        Ok(vec![FieldValues::Flags(column.rows_that_are(true)?)])
    }

    fn write(&mut self, fields: BlockFields, output: &mut Vec<u8>) -> Result<()> {
        match fields.picked.flags_unless_all_set(0) {
            None => output.push(ALL_TRUE),
            Some(flags) if flags.count_set_bits() == 0 => output.push(ALL_FALSE),
            Some(flags) => {
                output.push(BITMAP);
                put_bitmap(output, &flags);
            }
        }
        Ok(())
    }
}

struct BooleanDecoder(BooleanBufferBuilder);

impl ValueDecoder for BooleanDecoder {
    fn push(&mut self, input: &mut Input, Validity { rows, .. }: Validity) -> Result<usize> {
        match input.byte()? {
            ALL_FALSE => self.0.append_n(rows, false),
            ALL_TRUE => self.0.append_n(rows, true),
            BITMAP => self.0.append_packed_range(0..rows, input.bitmap(rows)?.0),
            _ => return Err(damaged("booleans have an unknown encoding")),
        }
        Ok(rows)
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<Column> {
        Ok(Column::Flat(Arc::new(BooleanArray::new(self.0.finish(), nulls))))
    }
}
