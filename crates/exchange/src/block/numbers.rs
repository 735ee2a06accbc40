//! Values of a fixed width, as `integers`. Up to 64 bits, a first byte says whether those are the values' own bits,
//! `quotients` or `doubles`. Values of 128 bits may have a second list for what the first does not imply, so a decimal
//! that fits 64 bits costs no more than an integer.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use crossdock_protocol::Result;

use super::column::{Validity, ValueDecoder, ValueEncoder};
use super::doubles::{self, Decimals};
use super::quotients::{self, Partitioner};
use super::wire::{Growing, Input, capacity_bytes};
use super::{Hints, damaged, integers};

const PLAIN: u8 = 0;
const QUOTIENTS: u8 = 1;
const DOUBLES: u8 = 2;

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType, hints: Hints) -> Option<Box<dyn ValueEncoder>> {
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
    let is_double = *data_type == DataType::Float64;
    Some(Box::new(NarrowEncoder {
        widen,
        is_double,
        partitioner: hints.partitioner,
        values: Staged::default(),
    }))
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
    small: Vec<i32>,
    large: Vec<i64>,
    /// Stays set from one chunk to the next.
    is_large: bool,
    /// The values of the block being written.
    gathered: Vec<i64>,
}

impl Staged {
    fn len(&self) -> usize {
        self.small.len() + self.large.len()
    }

    fn add<I: Iterator<Item = i64>>(&mut self, values: impl Fn() -> I) {
        if !self.is_large {
            let start = self.len();
            let mut misfits = 0;
            self.small.extend(values().map(|value| {
                misfits |= value.wrapping_sub(i32::MIN.into()) as u64 >> 32;
                value as i32
            }));
            if misfits == 0 {
                return;
            }
            self.large = std::mem::take(&mut self.small)[..start].iter().map(|&value| value.into()).collect();
            self.is_large = true;
        }
        self.large.extend(values());
    }

    fn gather(&mut self, rows: &[u32]) -> &mut Vec<i64> {
        let (small, large) = (self.small.as_slice(), self.large.as_slice());
        self.gathered.clear();
        match self.is_large {
            true => self.gathered.extend(rows.iter().map(move |&row| large[row as usize])),
            false => self.gathered.extend(rows.iter().map(move |&row| i64::from(small[row as usize]))),
        }
        &mut self.gathered
    }

    fn clear(&mut self) {
        self.small.clear();
        self.large.clear();
    }

    fn staged_bytes(&self) -> usize {
        size_of_val(&self.small[..]) + size_of_val(&self.large[..])
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.small) + capacity_bytes(&self.large) + capacity_bytes(&self.gathered)
    }
}

struct NarrowEncoder {
    widen: Widen,
    is_double: bool,
    partitioner: Option<Partitioner>,
    values: Staged,
}

impl ValueEncoder for NarrowEncoder {
    fn push(&mut self, array: &ArrayRef, _: Option<&NullBuffer>) -> Result<()> {
        (self.widen)(array, &mut self.values);
        Ok(())
    }

    fn write(&mut self, rows: &[u32], output: &mut Vec<u8>) -> Result<()> {
        let values = self.values.gather(rows);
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

    fn clear(&mut self) {
        self.values.clear();
    }

    fn staged_bytes(&self) -> usize {
        self.values.staged_bytes()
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
    high: Vec<i64>,
}

impl ValueEncoder for WideEncoder {
    fn push(&mut self, array: &ArrayRef, _: Option<&NullBuffer>) -> Result<()> {
        let data = array.to_data();
        let halves =
            || bytes_of(&data, 16).as_chunks().0.iter().map(|&bytes| split(i128::from_ne_bytes(bytes)));
        if halves().fold(0, |any, (_, high)| any | high) != 0 {
            self.high.resize(self.low.len(), 0);
            self.high.extend(halves().map(|(_, high)| high));
        }
        self.low.add(|| halves().map(|(low, _)| low));
        Ok(())
    }

    fn write(&mut self, rows: &[u32], output: &mut Vec<u8>) -> Result<()> {
        integers::write(self.low.gather(rows), output);
        let highs = || rows.iter().map(|&row| self.high.get(row as usize).copied().unwrap_or(0));
        let has_high = !self.high.is_empty() && highs().any(|high| high != 0);
        output.push(has_high.into());
        if has_high {
            integers::write(&mut highs().collect(), output);
        }
        Ok(())
    }

    fn clear(&mut self) {
        self.low.clear();
        self.high.clear();
    }

    fn staged_bytes(&self) -> usize {
        self.low.staged_bytes() + size_of_val(&self.high[..])
    }

    fn memory_bytes(&self) -> usize {
        self.low.memory_bytes() + capacity_bytes(&self.high)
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
                read_narrow(input, rows, values, |value| value as Self)
            }
        }
    )*};
}

narrow!(i8, i16, i32, i64);

impl Native for i128 {
    fn unpack(input: &mut Input, rows: usize, values: &mut Vec<Self>) -> Result<()> {
        let start = values.len();
        integers::read(input, rows, values, i128::from)?;
        if input.byte()? != 0 {
            for (value, high) in values[start..].iter_mut().zip(integers::read_new(input, rows)?) {
                *value = value.wrapping_add(i128::from(high) << 64);
            }
        }
        Ok(())
    }
}

fn read_narrow<T: Copy>(
    input: &mut Input,
    rows: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    match input.byte()? {
        PLAIN => integers::read(input, rows, values, convert),
        QUOTIENTS => quotients::read(input, rows, values, convert),
        DOUBLES => doubles::read(input, rows, values, convert),
        _ => Err(damaged("numbers have an unknown encoding")),
    }
}

struct NumberDecoder<T> {
    data_type: DataType,
    values: Growing<T>,
}

impl<T: Native> ValueDecoder for NumberDecoder<T> {
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize> {
        T::unpack(input, validity.valid_rows, self.values.get())?;
        validity.spread(self.values.get());
        Ok(validity.rows * size_of::<T>())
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
