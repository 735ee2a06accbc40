//! One column of a block: a byte that says whether a validity bitmap follows, that bitmap, and
//! then the values that are not null, in the encoding for their type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, StructArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use crossdock_plan::{Extension, Numeric};
use crossdock_protocol::Result;

use super::wire::{Input, capacity_bytes, words_of};
use super::{Hints, damaged, ipc, numbers, strings};

pub trait ValueEncoder: Send {
    /// `nulls` is given only if it has any. What lies under them need not be kept.
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<()>;

    /// Called after the last push, with the number of blocks that are about to be written.
    fn prepare(&mut self, _blocks: usize) -> Result<()> {
        Ok(())
    }

    /// Appends the given rows of all that was pushed.
    fn write(&mut self, rows: &[u32], output: &mut Vec<u8>) -> Result<()>;

    /// Forgets the rows, but keeps its buffers.
    fn clear(&mut self);

    /// What the rows take here.
    fn staged_bytes(&self) -> usize;

    /// What its buffers take, full or not.
    fn memory_bytes(&self) -> usize;
}

pub trait ValueDecoder: Send {
    /// Reads a value for each valid row. Returns what the rows take once decoded.
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize>;

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<ArrayRef>;
}

/// Which of a block's rows have a value.
#[derive(Clone, Copy)]
pub struct Validity<'a> {
    pub rows: usize,
    pub valid_rows: usize,
    /// Empty if all are valid.
    bitmap: &'a [u8],
}

impl Validity<'_> {
    /// Moves the last `valid_rows` of `values` to their rows, and gives the rows between them the default.
    pub fn spread<T: Copy + Default>(self, values: &mut Vec<T>) {
        if self.valid_rows == self.rows {
            return;
        }
        let start = values.len() - self.valid_rows;
        values.resize(start + self.rows, T::default());
        let block = &mut values[start..];
        let mut unmoved = self.valid_rows;
        // From the last row backwards, so that no value is overwritten before it has moved.
        for (number, word) in words_of(self.bitmap).enumerate().rev() {
            let mut reversed = word.reverse_bits();
            while reversed != 0 {
                unmoved -= 1;
                block[64 * number + 63 - reversed.trailing_zeros() as usize] =
                    std::mem::take(&mut block[unmoved]);
                reversed &= reversed - 1;
            }
        }
    }
}

/// The type that is encoded. A [`Numeric`] travels as its bytes.
fn encoded_type(data_type: &DataType) -> &DataType {
    if Numeric::of(data_type).is_some() { &DataType::BinaryView } else { data_type }
}

pub struct ColumnEncoder {
    values: Box<dyn ValueEncoder>,
    /// IPC keeps its own nulls.
    keeps_validity: bool,
    /// Up to the last batch that had a null.
    validity: BooleanBufferBuilder,
    rows: usize,
    /// Those of the block being written.
    valid_rows: Vec<u32>,
}

impl ColumnEncoder {
    pub fn new(data_type: &DataType, hints: Hints) -> Self {
        let data_type = encoded_type(data_type);
        let values = numbers::encoder(data_type, hints).or_else(|| strings::encoder(data_type, hints));
        Self {
            keeps_validity: values.is_some(),
            values: values.unwrap_or_else(|| ipc::encoder(data_type)),
            validity: BooleanBufferBuilder::new(0),
            rows: 0,
            valid_rows: Vec::new(),
        }
    }

    pub fn push(&mut self, array: &ArrayRef) -> Result<()> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(nulls) = nulls.filter(|_| self.keeps_validity) {
            self.validity.append_n(self.rows - self.validity.len(), true);
            self.validity.append_buffer(nulls.inner());
        }
        self.rows += array.len();
        let wrapper = array.as_struct_opt().filter(|_| self.keeps_validity);
        self.values.push(wrapper.map_or(array, |wrapper| wrapper.column(0)), nulls)
    }

    pub fn prepare(&mut self, blocks: usize) -> Result<()> {
        if !self.validity.is_empty() {
            self.validity.append_n(self.rows - self.validity.len(), true);
        }
        self.values.prepare(blocks)
    }

    pub fn write(&mut self, rows: &[u32], output: &mut Vec<u8>) -> Result<()> {
        let start = output.len();
        if !self.validity.is_empty() {
            output.push(1);
            self.write_bitmap(rows, output);
            if self.valid_rows.len() < rows.len() {
                return self.values.write(&self.valid_rows, output);
            }
        }
        output.truncate(start);
        output.push(0);
        self.values.write(rows, output)
    }

    /// Also finds `valid_rows`.
    fn write_bitmap(&mut self, rows: &[u32], output: &mut Vec<u8>) {
        let validity = self.validity.as_slice();
        self.valid_rows.resize(rows.len(), 0);
        let valid_rows = self.valid_rows.as_mut_slice();
        let mut found = 0;
        for group in rows.chunks(64) {
            let mut word = 0;
            for (bit, &row) in group.iter().enumerate() {
                let is_valid = validity[row as usize / 8] >> (row % 8) & 1;
                word |= u64::from(is_valid) << bit;
                valid_rows[found] = row;
                found += usize::from(is_valid);
            }
            output.extend_from_slice(&word.to_le_bytes()[..group.len().div_ceil(8)]);
        }
        self.valid_rows.truncate(found);
    }

    pub fn clear(&mut self) {
        self.validity.truncate(0);
        self.rows = 0;
        self.values.clear();
    }

    pub fn staged_bytes(&self) -> usize {
        self.values.staged_bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.validity.capacity() / 8 + capacity_bytes(&self.valid_rows)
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

    pub fn finish(&mut self) -> Result<ArrayRef> {
        let rows = std::mem::take(&mut self.rows);
        let nulls = (!self.validity.is_empty()).then(|| {
            self.validity.append_n(rows - self.validity.len(), true);
            NullBuffer::new(self.validity.finish())
        });
        let values = self.values.finish(nulls.filter(|nulls| nulls.null_count() > 0))?;
        let Some(numeric) = self.numeric else { return Ok(values) };
        let nulls = values.nulls().cloned();
        Ok(Arc::new(StructArray::try_new(
            vec![Extension::Numeric(numeric).member()].into(),
            vec![values],
            nulls,
        )?))
    }
}
