//! Values of a fixed width, as `integers`. Up to 64 bits, a first byte says whether those are the values' own bits,
//! `quotients` or `doubles`. Values of 128 bits may have a second list for what the first does not imply, so a decimal
//! that fits 64 bits costs no more than an integer.

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{Column, Integers, Values, Width, is_narrowable};
use crossdock_protocol::Result;

use super::doubles::{self, Decimals};
use super::integers;
use super::quotients::{self, Partitioner};
use super::records::FieldValues;
use super::values::{BlockFields, Hints, Validity, ValueDecoder, ValueEncoder, measure};
use super::wire::{Growing, Input, damaged};

const PLAIN: u8 = 0;
const QUOTIENTS: u8 = 1;
const DOUBLES: u8 = 2;

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType, hints: Hints) -> Option<Box<dyn ValueEncoder>> {
    let widen: Widen = match (width_of(data_type)?, data_type.is_unsigned_integer()) {
        (1, true) => widen::<u8>,
        (2, true) => widen::<u16>,
        (4, true) => widen::<u32>,
        (1, false) => widen::<i8>,
        (2, false) => widen::<i16>,
        (4, false) => widen::<i32>,
        (8, _) => widen::<i64>,
        _ => return Some(Box::new(WideEncoder)),
    };
    let is_double = *data_type == DataType::Float64;
    Some(Box::new(NarrowEncoder { widen, is_double, partitioner: hints.partitioner }))
}

pub fn decoder(data_type: &DataType) -> Option<Box<dyn ValueDecoder>> {
    fn of<T: Width + bytemuck::Pod>(data_type: &DataType) -> Box<dyn ValueDecoder> {
        Box::new(NarrowDecoder::<T> { data_type: data_type.clone(), values: Growing::default() })
    }
    Some(match width_of(data_type)? {
        ..=4 => of::<i32>(data_type),
        8 => of::<i64>(data_type),
        _ => {
            Box::new(WideDecoder { data_type: data_type.clone(), low: Growing::default(), high: Vec::new() })
        }
    })
}

fn width_of(data_type: &DataType) -> Option<usize> {
    data_type.primitive_width().filter(|&width| width <= 16)
}

type Widen = fn(&ArrayRef) -> Values;

/// An interval of days and milliseconds is aligned only as its halves are, hence the bytes.
fn widen<T: bytemuck::Pod + Into<i64>>(array: &ArrayRef) -> Values {
    let data = array.to_data();
    let natives = bytes_of(&data, size_of::<T>()).chunks_exact(size_of::<T>());
    Vec::<i64>::from_iter(natives.map(|bytes| bytemuck::pod_read_unaligned::<T>(bytes).into())).into()
}

fn bytes_of(data: &ArrayData, width: usize) -> &[u8] {
    &data.buffers()[0][data.offset() * width..][..data.len() * width]
}

struct NarrowEncoder {
    widen: Widen,
    is_double: bool,
    partitioner: Option<Partitioner>,
}

impl ValueEncoder for NarrowEncoder {
    fn fields(&self) -> usize {
        1
    }

    fn push(&mut self, column: &Column) -> Result<Vec<FieldValues>> {
        let nulls = column.nulls();
        let values = match column.integers() {
            Some(integers) => integers.values().clone(),
            None => (self.widen)(&column.flatten()?),
        };
        if self.partitioner.is_none() {
            return Ok(vec![FieldValues::of(values, nulls.as_ref())]);
        }
        // Rows are sorted by their key's field, so even what it holds for a null must follow from the values.
        let keys = Integers::measured(values, nulls);
        Ok(vec![FieldValues::Varying(keys.values().clone(), keys.bounds())])
    }

    fn write(&mut self, mut fields: BlockFields, output: &mut Vec<u8>) -> Result<()> {
        let values = fields.get(0);
        if let Some(partitioner) = self.partitioner {
            output.push(QUOTIENTS);
            partitioner.write(values, output);
        } else if self.is_double
            && let Some(decimals) = Decimals::of(values)
        {
            output.push(DOUBLES);
            decimals.write(output);
        } else {
            output.push(PLAIN);
            integers::write(values, output);
        }
        Ok(())
    }
}

/// A value is `low + (high << 64)`, with both halves signed.
struct WideEncoder;

impl ValueEncoder for WideEncoder {
    fn fields(&self) -> usize {
        2
    }

    fn push(&mut self, column: &Column) -> Result<Vec<FieldValues>> {
        if let Some(low) = column.integers() {
            return Ok(vec![FieldValues::of(low.values().clone(), low.nulls()), FieldValues::Constant(0)]);
        }
        let data = column.flatten()?.to_data();
        let halves = bytes_of(&data, 16).as_chunks().0.iter().map(|&bytes| split(i128::from_ne_bytes(bytes)));
        let (low, high): (Vec<i64>, Vec<i64>) = halves.unzip();
        Ok([low, high].map(|half| FieldValues::of(half, data.nulls())).into())
    }

    fn write(&mut self, mut fields: BlockFields, output: &mut Vec<u8>) -> Result<()> {
        integers::write(fields.get(0), output);
        let has_high = fields.constant(1) != Some(0);
        output.push(has_high.into());
        if has_high {
            integers::write(fields.get(1), output);
        }
        Ok(())
    }
}

fn split(value: i128) -> (i64, i64) {
    let low = value as i64;
    (low, ((value >> 64) as i64).wrapping_sub(low >> 63))
}

struct NarrowDecoder<T> {
    data_type: DataType,
    values: Growing<T>,
}

impl<T: Width + bytemuck::Pod> ValueDecoder for NarrowDecoder<T> {
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize> {
        validity.read(self.values.get(), |rows, values| match input.byte()? {
            PLAIN => integers::read(input, rows, values, T::truncate),
            QUOTIENTS => quotients::read(input, rows, values, T::truncate),
            DOUBLES => doubles::read(input, rows, values, T::truncate),
            _ => Err(damaged("numbers have an unknown encoding")),
        })?;
        Ok(validity.rows * size_of::<T>())
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<Column> {
        let values = self.values.finish();
        if is_narrowable(&self.data_type) {
            return Ok(Column::narrow(self.data_type.clone(), measure(values, nulls)));
        }
        let rows = values.len();
        let buffer = match width_of(&self.data_type) {
            Some(1) => values.iter().map(|value| value.as_usize() as u8).collect(),
            Some(2) => values.iter().map(|value| value.as_usize() as u16).collect(),
            _ => Buffer::from_vec(values),
        };
        flat_column(&self.data_type, buffer, rows, nulls)
    }
}

struct WideDecoder {
    data_type: DataType,
    low: Growing<i64>,
    /// It reaches only as far as the last block that had high halves.
    high: Vec<i64>,
}

impl ValueDecoder for WideDecoder {
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize> {
        let read = |input: &mut Input, half: &mut Vec<i64>| {
            validity.read(half, |rows, half| integers::read(input, rows, half, std::convert::identity))
        };
        let start = self.low.get().len();
        read(input, self.low.get())?;
        if input.byte()? != 0 {
            self.high.resize(start, 0);
            read(input, &mut self.high)?;
        }
        Ok(validity.rows * size_of::<i128>())
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<Column> {
        let low = measure(self.low.finish(), nulls.clone());
        let mut high = std::mem::take(&mut self.high);
        if let DataType::Decimal128(precision, _) = self.data_type
            && high.is_empty()
            && u128::from(low.bounds().magnitude()) < 10u128.saturating_pow(precision.into())
        {
            return Ok(Column::narrow(self.data_type.clone(), low));
        }
        high.resize(low.len(), 0);
        let join = |(&low, high): (&i64, i64)| i128::from(low).wrapping_add(i128::from(high) << 64);
        let values: Vec<i128> = low.to_i64().iter().zip(high).map(join).collect();
        flat_column(&self.data_type, Buffer::from_vec(values), low.len(), nulls)
    }
}

fn flat_column(
    data_type: &DataType,
    values: Buffer,
    rows: usize,
    nulls: Option<NullBuffer>,
) -> Result<Column> {
    let data = ArrayData::builder(data_type.clone()).len(rows).add_buffer(values).nulls(nulls);
    Ok(make_array(data.build().map_err(damaged)?).into())
}
