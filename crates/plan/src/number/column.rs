//! Reads and writes arrays of a [`Numeric`] type.
//!
//! A value's bytes are its scale, in two bytes with the high one first, and then its units, signed and with the low
//! byte first. Units of up to 23 digits take ten bytes, so that the whole value lies inside its view.
//! The scale needs ten bits. The six above them hold the value's [`Mark`].
//!
//! A value also has a *key*, whose bytes are equal and sort as the numbers do: a tag for its sign, the place of its point,
//! and its digits without trailing zeros, two to a byte. No scale begins with such a tag, so a key can be read as a value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, StructArray, make_view};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{DataType, Decimal128Type};
use crossdock_protocol::{ErrorKind, Result};
use num_bigint::BigInt;

use super::{MAX_DIGITS, Number, Small};
use crate::{Extension, Numeric, PLAIN_SCALE};

const INLINE_BYTES: u32 = 12;
/// The bits of a view that lie below its units: the length and the scale.
const UNITS_SHIFT: u32 = 48;
/// A sum of squares is the longest value. Another program's bytes are cut to this, which bounds the work on them.
const MAX_LENGTH: u32 = 2 * MAX_DIGITS;

const SCALE_BITS: u32 = 10;
/// Given places are counted only up to this many, which no column has.
const MAX_GIVEN_PLACES: u32 = 39;

const RECENT_KEYS: usize = 1024;

const NEGATIVE: u8 = 0xfd;
const ZERO: u8 = 0xfe;
const POSITIVE: u8 = 0xff;

/// What is known of one value of an inexact type. A sum has the greatest of its terms' marks, if one of them is inexact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// The value comes from a quotient, or from another operation that rounds.
    #[default]
    Rounded,
    /// The value is a sum with a term that 16 places would make zero. So it may be tiny though nothing has cancelled.
    TinyTerm,
    /// The value is a sum with an exact term of this many places, which are more than 16.
    GivenPlaces(u32),
    /// Somebody gave all the value's digits, or it is a sum or a product of such values.
    Exact,
}

impl Mark {
    /// The two bytes that a value with this mark and `scale` begins with.
    #[inline(always)]
    fn head(self, scale: u32) -> [u8; 2] {
        let code = match self {
            Self::Rounded => 0,
            Self::TinyTerm => 1,
            Self::Exact => 2,
            Self::GivenPlaces(places) => Some(places.min(scale).min(MAX_GIVEN_PLACES))
                .filter(|&places| places > PLAIN_SCALE as u32)
                .unwrap_or(0),
        };
        ((code << SCALE_BITS | scale) as u16).to_be_bytes()
    }
}

/// The values of an array of decimals, or of a [`Numeric`] type. What a null row gives means nothing.
#[derive(Clone, Copy)]
pub enum Numbers<'a> {
    Fixed { units: &'a [i128], scale: u32 },
    Varying(&'a BinaryViewArray),
}

impl<'a> Numbers<'a> {
    pub fn of(array: &'a dyn Array) -> Result<Self> {
        match array.data_type() {
            &DataType::Decimal128(_, scale @ 0..) => Ok(Self::Fixed {
                units: array.as_primitive::<Decimal128Type>().values(),
                scale: scale as u32,
            }),
            numeric if Numeric::of(numeric).is_some() => {
                Ok(Self::Varying(array.as_struct().column(0).as_binary_view()))
            }
            other => Err(ErrorKind::Internal.with(format!("{other} is not numeric"))),
        }
    }

    #[inline(always)]
    pub fn small(self, row: usize) -> Option<Small> {
        let values = match self {
            Self::Fixed { units, scale } => return Some(Small { units: units[row], scale }),
            Self::Varying(values) => values,
        };
        let view = values.views()[row];
        let head = u32::from(((view >> 32) as u16).swap_bytes());
        let scale = head % (1 << SCALE_BITS);
        let units = match view as u32 {
            INLINE_BYTES => view as i128 >> UNITS_SHIFT,
            _ => i128::from_le_bytes(values.value(row).get(2..)?.try_into().ok()?),
        };
        (scale <= MAX_DIGITS && head >> 8 < NEGATIVE.into()).then_some(Small { units, scale })
    }

    pub fn get(self, row: usize) -> Number {
        let bytes = match self {
            Self::Fixed { units, scale } => return Small { units: units[row], scale }.into(),
            Self::Varying(values) => values.value(row),
        };
        match bytes[..bytes.len().min(MAX_LENGTH as usize)] {
            [tag @ NEGATIVE..=POSITIVE, ref key @ ..] => number_of_key(tag, key).unwrap_or_default(),
            [high, low, ref units @ ..] => Number {
                units: BigInt::from_signed_bytes_le(units),
                scale: u32::from(u16::from_be_bytes([high, low]) % (1 << SCALE_BITS)).min(MAX_LENGTH),
            },
            _ => Number::default(),
        }
    }

    /// Only the values of an inexact type have a mark that means anything.
    #[inline(always)]
    pub fn mark(self, row: usize) -> Mark {
        let Self::Varying(values) = self else { return Mark::Exact };
        match u32::from(((values.views()[row] >> 32) as u16).swap_bytes()) >> SCALE_BITS {
            1 => Mark::TinyTerm,
            2 => Mark::Exact,
            places @ 3..=MAX_GIVEN_PLACES => Mark::GivenPlaces(places),
            _ => Mark::Rounded,
        }
    }

    /// A quick test, which most quotients pass: the mark is [`Mark::Rounded`], and 16 places would not make the value zero.
    #[inline(always)]
    pub fn is_rounded_and_not_tiny(self, row: usize) -> bool {
        let Self::Varying(values) = self else { return false };
        let view = values.views()[row];
        // With that mark, the head is just the scale. Eight more places take under 32 bits of the units.
        let head = ((view >> 32) as u16).swap_bytes();
        let is_large = !(-1..=0).contains(&((view as i128 >> (UNITS_SHIFT + 32)) as i64));
        (view as u32 == INLINE_BYTES) & (head <= PLAIN_SCALE as u16 + 8 * u16::from(is_large))
    }

    /// Calls `visit` with a value's units, as signed digits, and its scale.
    fn with_digits<T>(self, row: usize, visit: impl FnOnce(&str, u32) -> T) -> T {
        if let Some(small) = self.small(row) {
            return visit(itoa::Buffer::new().format(small.units), small.scale);
        }
        let number = self.get(row);
        visit(&number.units.to_string(), number.scale)
    }

    pub fn write_text(self, row: usize, text: &mut String) -> std::fmt::Result {
        self.with_digits(row, |units, scale| super::write_text(units, scale, text))
    }

    /// An array of the same type, with each value's key. The type must be a [`Numeric`].
    pub fn keys(array: &dyn Array, numeric: Numeric) -> ArrayRef {
        let values = array.as_struct().column(0).as_binary_view();
        let numbers = Numbers::Varying(values);
        let mut builder = NumbersBuilder::with_capacity(array.len());
        let mut key = Vec::new();
        // Values that are grouped by tend to repeat. These are the views of some, each with the view of its key.
        let mut recent = vec![(0, 0); (array.len() / 8).next_power_of_two().min(RECENT_KEYS)];
        let mask = recent.len() - 1;
        for (row, &view) in values.views().iter().enumerate() {
            let is_inline = view as u32 == INLINE_BYTES;
            let hash = ((view >> UNITS_SHIFT) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
                >> (64 - RECENT_KEYS.ilog2());
            let known = &mut recent[hash as usize & mask];
            if array.is_null(row) {
                builder.push_bytes(&[]);
            } else if is_inline && known.0 == view {
                builder.views.push(known.1);
            } else {
                key.clear();
                numbers.with_digits(row, |units, scale| write_key(units, scale, &mut key));
                builder.push_bytes(&key);
                *known = (view, builder.views[row]);
            }
        }
        builder.finish(numeric, array.nulls().cloned())
    }
}

/// Each digit is written as one more than it is, and a zero ends them.
fn write_key(units: &str, scale: u32, key: &mut Vec<u8>) {
    let (tag, mask, digits) = match units.as_bytes() {
        [b'-', digits @ ..] => (NEGATIVE, u8::MAX, digits),
        digits => (POSITIVE, 0, digits),
    };
    let Some(last) = digits.iter().rposition(|&digit| digit != b'0') else { return key.push(ZERO) };
    let point = (0x8000 + digits.len() - scale as usize) as u16;
    let half = |place: usize| if place <= last { digits[place] - b'0' + 1 } else { 0 };
    key.push(tag);
    key.extend(point.to_be_bytes().map(|byte| byte ^ mask));
    key.extend((0..last.div_ceil(2) + 1).map(|pair| (half(2 * pair) << 4 | half(2 * pair + 1)) ^ mask));
}

fn number_of_key(tag: u8, key: &[u8]) -> Option<Number> {
    let (sign, mask) = if tag == NEGATIVE { ("-", u8::MAX) } else { ("", 0) };
    let mut bytes = key.iter().map(|byte| byte ^ mask);
    let point = i32::from(u16::from_be_bytes([bytes.next()?, bytes.next()?])) - 0x8000;
    let halves = bytes.flat_map(|byte| [byte >> 4, byte & 15]);
    let digits: String = halves.map_while(|half| Some(char::from(b'0' + half.checked_sub(1)?))).collect();
    Number::parse(&format!("{sign}.{digits}e{point}"))
}

pub struct NumbersBuilder {
    views: Vec<u128>,
    long_values: Vec<u8>,
}

impl NumbersBuilder {
    pub fn with_capacity(rows: usize) -> Self {
        Self { views: Vec::with_capacity(rows), long_values: Vec::new() }
    }

    #[inline(always)]
    pub fn push_small(&mut self, small: Small) {
        self.push_small_marked(small, Mark::Rounded);
    }

    #[inline(always)]
    pub fn push_small_marked(&mut self, Small { units, scale }: Small, mark: Mark) {
        let scale = mark.head(scale);
        if units << UNITS_SHIFT >> UNITS_SHIFT == units {
            let head = u128::from(u16::from_le_bytes(scale)) << 32 | u128::from(INLINE_BYTES);
            return self.views.push((units as u128) << UNITS_SHIFT | head);
        }
        let mut bytes = [0; 18];
        bytes[..2].copy_from_slice(&scale);
        bytes[2..].copy_from_slice(&units.to_le_bytes());
        self.push_bytes(&bytes);
    }

    pub fn push(&mut self, number: &Number) {
        self.push_marked(number, Mark::Rounded);
    }

    pub fn push_marked(&mut self, number: &Number, mark: Mark) {
        match number.small() {
            Some(small) => self.push_small_marked(small, mark),
            None => {
                self.push_bytes(&[&mark.head(number.scale)[..], &number.units.to_signed_bytes_le()].concat())
            }
        }
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        self.views.push(make_view(bytes, 0, self.long_values.len() as u32));
        if bytes.len() > INLINE_BYTES as usize {
            self.long_values.extend_from_slice(bytes);
        }
    }

    /// A null row must have been given some value too.
    pub fn finish(self, numeric: Numeric, nulls: Option<NullBuffer>) -> ArrayRef {
        assert!(u32::try_from(self.long_values.len()).is_ok(), "the numbers of one array take over 4 GiB");
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == self.views.len()), "a row has no number");
        let buffers =
            Vec::from_iter((!self.long_values.is_empty()).then(|| Buffer::from_vec(self.long_values)));
        // SAFETY: Each view holds its bytes or points at them in the one buffer, and there is a null bit for each.
        let values =
            unsafe { BinaryViewArray::new_unchecked(self.views.into(), buffers.into(), nulls.clone()) };
        let members = vec![Extension::Numeric(numeric).member()];
        Arc::new(StructArray::new(members.into(), vec![Arc::new(values)], nulls))
    }
}
