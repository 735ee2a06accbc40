//! One column of a block: a byte that says whether a validity bitmap follows, that bitmap, and
//! then the values in the encoding for their type.

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use crossdock_protocol::Result;

use super::wire::{Input, Parts, capacity_bytes};
use super::{damaged, ipc, lane, numbers, strings};

pub trait ValueEncoder: Send {
    /// `nulls` is given only if it has any. What lies under them need not be kept.
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<()>;

    /// Writes the given rows of all that was pushed, and forgets them.
    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) -> Result<()>;

    fn memory_bytes(&self) -> usize;
}

pub trait ValueDecoder: Send {
    /// Returns what the rows take once decoded.
    fn push(&mut self, input: &mut Input, rows: usize) -> Result<usize>;

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<ArrayRef>;
}

pub struct ColumnEncoder {
    values: Box<dyn ValueEncoder>,
    /// One byte for each row, up to the last batch that had a null. IPC keeps its own nulls.
    validity: Option<Vec<u8>>,
    rows: usize,
}

impl ColumnEncoder {
    pub fn new(data_type: &DataType) -> Self {
        match numbers::encoder(data_type).or_else(|| strings::encoder(data_type)) {
            Some(values) => Self { values, validity: Some(Vec::new()), rows: 0 },
            None => Self { values: ipc::encoder(data_type), validity: None, rows: 0 },
        }
    }

    pub fn push(&mut self, array: &ArrayRef) -> Result<()> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        if let (Some(validity), Some(nulls)) = (&mut self.validity, nulls) {
            validity.resize(self.rows + array.len(), 1);
            for_each_null(nulls, |row| validity[self.rows + row] = 0);
        }
        self.rows += array.len();
        self.values.push(array, nulls)
    }

    pub fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) -> Result<()> {
        match self.validity.as_mut().filter(|validity| !validity.is_empty()) {
            None => parts.add_round(blocks, |_, output| output.push(0)),
            Some(validity) => {
                validity.resize(self.rows, 1);
                let bytes = validity.as_slice();
                parts.add_round(blocks, |rows, output| {
                    output.push(1);
                    let start = output.len();
                    lane::pack(rows, move |row| bytes[row as usize].into(), 1, output);
                    // Null keys all go to one partition, and so do the nulls that come with them.
                    if output[start..].iter().map(|byte| byte.count_ones() as usize).sum::<usize>()
                        == rows.len()
                    {
                        output.truncate(start - 1);
                        output.push(0);
                    }
                });
                validity.clear();
            }
        }
        self.rows = 0;
        self.values.encode(blocks, parts)
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.validity.as_ref().map_or(0, capacity_bytes)
    }
}

pub struct ColumnDecoder {
    values: Box<dyn ValueDecoder>,
    /// Up to the last block that had a bitmap.
    validity: BooleanBufferBuilder,
    rows: usize,
}

impl ColumnDecoder {
    pub fn new(data_type: &DataType) -> Self {
        let values = numbers::decoder(data_type).or_else(|| strings::decoder(data_type));
        let values = values.unwrap_or_else(|| ipc::decoder(data_type));
        Self { values, validity: BooleanBufferBuilder::new(0), rows: 0 }
    }

    /// Returns what the rows take once decoded.
    pub fn push(&mut self, input: &mut Input, rows: usize) -> Result<usize> {
        match input.byte()? {
            0 => {}
            1 => {
                self.validity.append_n(self.rows - self.validity.len(), true);
                self.validity.append_packed_range(0..rows, input.take(rows.div_ceil(8))?);
            }
            _ => return Err(damaged("a column has an unknown kind of nulls")),
        }
        self.rows += rows;
        self.values.push(input, rows)
    }

    pub fn finish(&mut self) -> Result<ArrayRef> {
        let rows = std::mem::take(&mut self.rows);
        let nulls = (!self.validity.is_empty()).then(|| {
            self.validity.append_n(rows - self.validity.len(), true);
            NullBuffer::new(self.validity.finish())
        });
        self.values.finish(nulls.filter(|nulls| nulls.null_count() > 0))
    }
}

pub fn for_each_null(nulls: &NullBuffer, visit: impl FnMut(usize)) {
    (!nulls.inner()).set_indices().for_each(visit);
}
