//! The bytes of a block, as they are put together and taken apart.

use arrow::buffer::BooleanBuffer;
use crossdock_protocol::{Error, ErrorKind, Result};

/// Values are moved with 8-byte loads and stores, so a block ends with this much padding.
pub const SLACK_BYTES: usize = 8;

pub fn damaged(reason: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("a block is damaged: {reason}"))
}

/// Appends flags that begin at the start of their buffer, and have only zeros after them.
pub fn put_bitmap(output: &mut Vec<u8>, flags: &BooleanBuffer) {
    output.extend_from_slice(&flags.values()[..flags.len().div_ceil(8)]);
}

/// LEB128.
pub fn put_number(output: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// Zigzag, so that a small negative number is short too.
pub fn put_signed(output: &mut Vec<u8>, number: i64) {
    put_number(output, ((number << 1) ^ (number >> 63)) as u64);
}

/// What is left of a block. Nothing in it is trusted, though its checksum has passed.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(|| damaged("it ends early"))
    }

    /// Takes `length` bytes, but also returns the `SLACK_BYTES` after them.
    pub fn take_with_slack(&mut self, length: usize) -> Result<&'a [u8]> {
        let with_slack = Input(self.0).take(length.saturating_add(SLACK_BYTES))?;
        self.take(length)?;
        Ok(with_slack)
    }

    /// A bitmap of `rows` bits, and how many of them are set.
    pub fn bitmap(&mut self, rows: usize) -> Result<(&'a [u8], usize)> {
        let bitmap = self.take(rows.div_ceil(8))?;
        if bitmap.get(rows / 8).is_some_and(|last| last >> (rows % 8) != 0) {
            return Err(damaged("a bitmap has too many rows"));
        }
        Ok((bitmap, words_of(bitmap).map(|word| word.count_ones() as usize).sum()))
    }

    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
    }

    pub fn signed(&mut self) -> Result<i64> {
        self.number().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    pub fn number(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(damaged("a number is too long"))
    }
}

/// The last word is filled up with zeros.
pub fn words_of(bitmap: &[u8]) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator {
    bitmap.chunks(8).map(|bytes| match bytes.try_into() {
        Ok(whole) => u64::from_le_bytes(whole),
        Err(_) => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    })
}

pub fn capacity_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}

/// A buffer of the batch being decoded. It starts with the same capacity for each batch, so that the allocator can hand
/// back the buffer of an earlier one, which is still in the cache.
pub struct Growing<T> {
    values: Vec<T>,
    capacity: usize,
}

impl<T> Default for Growing<T> {
    fn default() -> Self {
        Self { values: Vec::new(), capacity: 0 }
    }
}

impl<T> Growing<T> {
    pub fn get(&mut self) -> &mut Vec<T> {
        if self.values.capacity() == 0 {
            self.values.reserve(self.capacity);
        }
        &mut self.values
    }

    /// Shrinking a buffer copies it, so up to a quarter is left spare. An operator that keeps it can make that copy.
    pub fn finish(&mut self) -> Vec<T> {
        let length = self.values.len();
        if length > self.capacity || length < self.values.capacity() / 4 * 3 {
            self.capacity = length + length / 16;
            self.values.shrink_to_fit();
        }
        std::mem::take(&mut self.values)
    }
}
