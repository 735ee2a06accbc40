//! Values of a fixed width, as one lane of their bits. Those of 128 bits may have a second lane for
//! what the first does not imply, so a decimal that fits 64 bits costs no more than an integer.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use crossdock_protocol::Result;

use super::column::{ValueDecoder, ValueEncoder, for_each_null};
use super::lane::{Integer, Packing};
use super::wire::{Growing, Input, Parts, capacity_bytes};
use super::{damaged, differences, runs};

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType) -> Option<Box<dyn ValueEncoder>> {
    let widen: Widen = match (width_of(data_type)?, data_type.is_unsigned_integer()) {
        _ if *data_type == DataType::Boolean => {
            |array, values| values.add(|| array.as_boolean().values().iter().map(i64::from))
        }
        (1, true) => widen::<u8>,
        (2, true) => widen::<u16>,
        (4, true) => widen::<u32>,
        (1, false) => widen::<i8>,
        (2, false) => widen::<i16>,
        (4, false) => widen::<i32>,
        (8, _) => widen::<i64>,
        _ => return Some(Box::new(WideEncoder::default())),
    };
    Some(Box::new(NarrowEncoder { widen, values: Staged::default() }))
}

pub fn decoder(data_type: &DataType) -> Option<Box<dyn ValueDecoder>> {
    fn of<T: Native>(data_type: &DataType) -> Box<dyn ValueDecoder> {
        Box::new(NumberDecoder::<T> { data_type: data_type.clone(), values: Growing::default() })
    }
    Some(match width_of(data_type)? {
        1 => of::<i8>(data_type),
        2 => of::<i16>(data_type),
        4 => of::<i32>(data_type),
        8 => of::<i64>(data_type),
        _ => of::<i128>(data_type),
    })
}

fn width_of(data_type: &DataType) -> Option<usize> {
    if *data_type == DataType::Boolean {
        Some(1)
    } else {
        data_type.primitive_width().filter(|&width| width <= 16)
    }
}

type Widen = fn(&ArrayRef, &mut Staged);

/// An interval of days and milliseconds is aligned only as its halves are, hence the bytes.
fn widen<T: bytemuck::Pod + Into<i64>>(array: &ArrayRef, values: &mut Staged) {
    let data = array.to_data();
    let natives = || bytes_of(&data, size_of::<T>()).chunks_exact(size_of::<T>());
    values.add(|| natives().map(|bytes| bytemuck::pod_read_unaligned::<T>(bytes).into()));
}

fn bytes_of(data: &ArrayData, width: usize) -> &[u8] {
    &data.buffers()[0][data.offset() * width..][..data.len() * width]
}

/// The values of a chunk. They outgrow a core's cache, so they take 32 bits each for as long as all fit.
#[derive(Default)]
struct Staged {
    small: Values<i32>,
    large: Values<i64>,
    /// Stays set from one chunk to the next.
    is_large: bool,
}

impl Staged {
    fn len(&self) -> usize {
        self.small.values.len() + self.large.values.len()
    }

    fn add<I: Iterator<Item = i64>>(&mut self, values: impl Fn() -> I) {
        if !self.is_large {
            let (start, mut misfits) = (self.len(), 0);
            self.small.values.extend(values().map(|value| {
                misfits |= value.wrapping_sub(i32::MIN.into()) as u64 >> 32;
                value as i32
            }));
            if misfits == 0 {
                return;
            }
            let Values { values, has_valid } = std::mem::take(&mut self.small);
            self.large =
                Values { values: values[..start].iter().map(|&value| value.into()).collect(), has_valid };
            self.is_large = true;
        }
        self.large.values.extend(values());
    }

    fn hide_nulls(&mut self, start: usize, nulls: Option<&NullBuffer>) {
        if self.is_large { self.large.hide_nulls(start, nulls) } else { self.small.hide_nulls(start, nulls) }
    }

    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) {
        if self.is_large { self.large.encode(blocks, parts) } else { self.small.encode(blocks, parts) }
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.small.values) + capacity_bytes(&self.large.values)
    }
}

/// A null takes the value of another row, so that it never widens the lane.
#[derive(Default)]
struct Values<T> {
    values: Vec<T>,
    has_valid: bool,
}

impl<T: Integer> Values<T> {
    /// The values from `start` on have just been added.
    fn hide_nulls(&mut self, start: usize, nulls: Option<&NullBuffer>) {
        if !self.has_valid {
            let first_valid = nulls.map_or(Some(0), |nulls| nulls.valid_indices().next());
            let filler = first_valid.and_then(|row| self.values.get(start + row)).copied();
            self.has_valid = filler.is_some();
            let leading_nulls = first_valid.map_or(self.values.len(), |row| start + row);
            self.values[..leading_nulls].fill(filler.unwrap_or_default());
        }
        if let Some(nulls) = nulls {
            let (filler, added) = (self.values[0], &mut self.values[start..]);
            for_each_null(nulls, |row| added[row] = filler);
        }
    }

    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) {
        write(&self.values, blocks, parts);
        self.values.clear();
        self.has_valid = false;
    }
}

/// Writes each block's rows of `values`, as `runs` of `differences`.
pub fn write(values: &[impl Integer], blocks: &[&[u32]], parts: &mut Parts) {
    let packing = Packing::of(values);
    let blocks =
        runs::collapse(blocks, packing.width(), move |row, other| values[row] == values[other], parts);
    differences::write(&blocks, values, &packing, parts);
}

struct NarrowEncoder {
    widen: Widen,
    values: Staged,
}

impl ValueEncoder for NarrowEncoder {
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<()> {
        let start = self.values.len();
        (self.widen)(array, &mut self.values);
        self.values.hide_nulls(start, nulls);
        Ok(())
    }

    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) -> Result<()> {
        self.values.encode(blocks, parts);
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.values.memory_bytes()
    }
}

/// A value is `low + (high << 64)`, with both halves signed.
#[derive(Default)]
struct WideEncoder {
    low: Staged,
    /// Only up to the last batch in which any was not zero.
    high: Values<i64>,
}

impl ValueEncoder for WideEncoder {
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<()> {
        let (data, start) = (array.to_data(), self.low.len());
        let halves =
            || bytes_of(&data, 16).as_chunks().0.iter().map(|&bytes| split(i128::from_ne_bytes(bytes)));
        let any_high = halves().fold(0, |any, (_, high)| any | high);
        self.low.add(|| halves().map(|(low, _)| low));
        self.low.hide_nulls(start, nulls);
        if any_high != 0 {
            self.high.values.resize(start, 0);
            self.high.values.extend(halves().map(|(_, high)| high));
            nulls.into_iter().for_each(|nulls| for_each_null(nulls, |row| self.high.values[start + row] = 0));
        }
        Ok(())
    }

    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) -> Result<()> {
        let (rows, has_high) = (self.low.len(), !self.high.values.is_empty());
        self.low.encode(blocks, parts);
        parts.add_round(blocks, |_, output| output.push(has_high.into()));
        if has_high {
            self.high.values.resize(rows, 0);
            self.high.encode(blocks, parts);
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.low.memory_bytes() + capacity_bytes(&self.high.values)
    }
}

fn split(value: i128) -> (i64, i64) {
    let low = value as i64;
    (low, ((value >> 64) as i64).wrapping_sub(low >> 63))
}

trait Native: ArrowNativeType {
    fn unpack(input: &mut Input, rows: usize, values: &mut Vec<Self>) -> Result<()>;
}

macro_rules! narrow {
    ($($native:ty),*) => {$(
        impl Native for $native {
            fn unpack(input: &mut Input, rows: usize, values: &mut Vec<Self>) -> Result<()> {
                unpack(input, rows, values, |value| value as Self)
            }
        }
    )*};
}

narrow!(i8, i16, i32, i64);

impl Native for i128 {
    fn unpack(input: &mut Input, rows: usize, values: &mut Vec<Self>) -> Result<()> {
        let start = values.len();
        unpack(input, rows, values, i128::from)?;
        if input.byte()? != 0 {
            let mut highs = Vec::new();
            unpack(input, rows, &mut highs, |high| i128::from(high) << 64)?;
            values[start..].iter_mut().zip(highs).for_each(|(value, high)| *value = value.wrapping_add(high));
        }
        Ok(())
    }
}

fn unpack<T: Copy>(
    input: &mut Input,
    rows: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    runs::expand(input, rows, values, |input, rows, values| differences::read(input, rows, values, convert))
}

struct NumberDecoder<T> {
    data_type: DataType,
    values: Growing<T>,
}

impl<T: Native> ValueDecoder for NumberDecoder<T> {
    fn push(&mut self, input: &mut Input, rows: usize) -> Result<usize> {
        T::unpack(input, rows, self.values.get()).map(|()| rows * size_of::<T>())
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let values = self.values.finish();
        let rows = values.len();
        let buffer = match self.data_type {
            DataType::Boolean => {
                BooleanBuffer::collect_bool(rows, |row| values[row] != T::default()).into_inner()
            }
            _ => Buffer::from_vec(values),
        };
        let data = ArrayData::builder(self.data_type.clone()).len(rows).add_buffer(buffer).nulls(nulls);
        Ok(make_array(data.build().map_err(damaged)?))
    }
}
