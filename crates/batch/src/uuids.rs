//! Strings that are UUIDs in their usual form, held in 16 bytes each. As text with its view, one takes 52.

use arrow::array::{Array, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use crate::compress::{compress, filter_nulls};
use crate::flags::{only_if_any, slice_nulls};
use crate::take::take_values;
use crate::template::strings_of_one_length;
use crate::vectors::vectorized;

const LENGTH: usize = 36;
const NIL: &[u8; LENGTH] = b"00000000-0000-0000-0000-000000000000";
const DASHES: [usize; 4] = [8, 13, 18, 23];
/// For each group of digits: where it starts in the text, where among the 32 digits, and how many it has.
const GROUPS: [(usize, usize, usize); 5] = [(0, 0, 8), (9, 8, 4), (14, 12, 4), (19, 16, 4), (24, 20, 12)];
/// Strings are converted this many at a time, in a buffer that stays in the nearest cache.
const STEP_ROWS: usize = 64;

type Digits = [u8; 32];

/// Under one `ten`, two strings are equal exactly if their values are. The values' order means nothing: each is the
/// number of the first 16 digits, followed in memory by that of the others.
#[derive(Clone, Debug)]
pub struct Uuids {
    ten: u8,
    values: ScalarBuffer<u128>,
    nulls: Option<NullBuffer>,
}

impl Uuids {
    pub const LENGTH: usize = LENGTH;

    /// `ten` is the letter that stands for ten.
    pub fn new(ten: u8, values: impl Into<ScalarBuffer<u128>>, nulls: Option<NullBuffer>) -> Self {
        let values = values.into();
        assert!(matches!(ten, b'A' | b'a') && nulls.as_ref().is_none_or(|nulls| nulls.len() == values.len()));
        Self { ten, values, nulls: only_if_any(nulls) }
    }

    /// `None` unless all the strings are UUIDs in the case of the first few.
    pub fn of(strings: &StringViewArray) -> Option<Self> {
        let sample: Vec<_> = strings.iter().flatten().take(STEP_ROWS).map(str::as_bytes).collect();
        Self::under(Self::ten_of(&sample), strings)
    }

    /// `None` unless all the strings are UUIDs with this letter for ten.
    pub fn under(ten: u8, strings: &StringViewArray) -> Option<Self> {
        let values = Self::parse(strings.iter().map(|string| string.map(str::as_bytes)), ten)?;
        Some(Self::new(ten, values, strings.nulls().cloned()))
    }

    pub fn ten(&self) -> u8 {
        self.ten
    }

    pub fn values(&self) -> &ScalarBuffer<u128> {
        &self.values
    }

    /// `None` if no row is null.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    /// The letter that stands for ten in these strings, if they are UUIDs.
    pub fn ten_of(sample: &[&[u8]]) -> u8 {
        let is_upper_case =
            sample.iter().any(|string| string.iter().take(LENGTH).any(u8::is_ascii_uppercase));
        if is_upper_case { b'A' } else { b'a' }
    }

    /// Returns the rows' values, if all are UUIDs or null.
    pub fn parse<'a>(
        mut strings: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
        ten: u8,
    ) -> Option<Vec<u128>> {
        let mut values = Vec::new();
        let mut digits = [Digits::default(); STEP_ROWS];
        let mut packed = [[[0; 8]; 2]; STEP_ROWS];
        while strings.len() > 0 {
            let count = strings.len().min(STEP_ROWS);
            let mut has_dashes = true;
            for (digits, string) in digits.iter_mut().zip(&mut strings) {
                let string: &[u8; LENGTH] = string.unwrap_or(NIL).try_into().ok()?;
                for (place, first_digit, count) in GROUPS {
                    digits[first_digit..][..count].copy_from_slice(&string[place..][..count]);
                }
                has_dashes = DASHES.iter().fold(has_dashes, |all, &place| all & (string[place] == b'-'));
            }
            if !has_dashes
                || !pack(digits[..count].as_flattened(), ten, packed.as_flattened_mut().as_flattened_mut())
            {
                return None;
            }
            values.reserve_exact(count + strings.len());
            values.extend(
                packed[..count].iter().map(|row| bytemuck::cast::<_, u128>(row.map(i64::from_be_bytes))),
            );
        }
        Some(values)
    }

    /// The strings, one directly after another.
    pub fn spell(numbers: &[u128], ten: u8) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(numbers.len() * LENGTH);
        let mut packed = [[[0; 8]; 2]; STEP_ROWS];
        let mut digits = [Digits::default(); STEP_ROWS];
        for numbers in numbers.chunks(STEP_ROWS) {
            packed.iter_mut().zip(numbers).for_each(|(packed, &value)| {
                *packed = bytemuck::cast::<_, [i64; 2]>(value).map(i64::to_be_bytes)
            });
            unpack(packed.as_flattened().as_flattened(), ten, digits[..numbers.len()].as_flattened_mut());
            let start = bytes.len();
            bytes.resize(start + numbers.len() * LENGTH, b'-');
            for (string, digits) in bytes[start..].as_chunks_mut::<LENGTH>().0.iter_mut().zip(&digits) {
                for (place, first_digit, count) in GROUPS {
                    string[place..][..count].copy_from_slice(&digits[first_digit..][..count]);
                }
            }
        }
        bytes
    }

    pub(crate) fn flatten(&self) -> StringViewArray {
        let spell = |values: &[u128]| Self::spell(values, self.ten);
        // SAFETY: each value is spelled as this many ASCII digits and dashes, and has a bit in the nulls.
        unsafe { strings_of_one_length(LENGTH, &self.values, spell, self.nulls.clone()) }
    }

    pub(crate) fn take_with_nulls(&self, rows: &[u32], nulls: Option<NullBuffer>) -> Self {
        Self::new(self.ten, take_values(&self.values, rows), nulls)
    }

    pub(crate) fn filter(&self, flags: &BooleanBuffer) -> Self {
        Self::new(self.ten, compress(&self.values, flags), filter_nulls(self.nulls(), flags))
    }

    pub(crate) fn slice(&self, first: usize, rows: usize) -> Self {
        Self::new(self.ten, self.values.slice(first, rows), slice_nulls(self.nulls(), first, rows))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.values.inner().capacity() + self.nulls().map_or(0, |nulls| nulls.buffer().capacity())
    }
}

/// Two digits to a byte, the first above the second, so that a counter's numbers are close together.
/// Returns whether all were digits.
fn pack(digits: &[u8], ten: u8, packed: &mut [u8]) -> bool {
    vectorized(
        #[inline(always)]
        move || {
            for (packed, &pair) in packed.iter_mut().zip(digits.as_chunks().0) {
                let pair = u16::from_le_bytes(pair);
                // Letters have bit 6 set, and their low bits count from one.
                let values = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
                *packed = (values << 4 | values >> 8) as u8;
            }
            let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6);
            digits.iter().fold(true, |all, &byte| all & is_digit(byte))
        },
    )
}

fn unpack(packed: &[u8], ten: u8, digits: &mut [u8]) {
    vectorized(
        #[inline(always)]
        move || {
            for (pair, &byte) in digits.as_chunks_mut().0.iter_mut().zip(packed) {
                *pair = ((u16::from(byte) >> 4 | u16::from(byte) << 8) & 0x0f0f).to_le_bytes();
            }
            digits.iter_mut().for_each(|digit| *digit += if *digit < 10 { b'0' } else { ten - 10 });
        },
    );
}
