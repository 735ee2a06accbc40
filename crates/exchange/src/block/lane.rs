//! A lane is a list of 64-bit integers, each stored as `(value - base) / step` in `width` bits:
//!
//! ```text
//! width: u8, base: zigzag LEB128, step: LEB128, then the bits, least significant first
//! ```
//!
//! The step finds whole seconds among microseconds, and whole units among decimals. A lane of
//! equal values has no bits at all.

use crossdock_protocol::Result;

use super::damaged;
use super::wire::{Input, put_number, put_signed};

/// Values are moved with 8-byte loads and stores, so a block ends with this much padding.
pub const SLACK_BYTES: usize = 8;
/// A wider value might not fit one load, at a bit offset of up to 7. It takes all 64 bits instead.
const WIDEST_PACKED: u32 = 56;
const STEP_SAMPLES: usize = 16;

pub trait Integer: Copy + Default + Ord + Into<i64> {}

impl Integer for i32 {}
impl Integer for i64 {}

/// How the values of a chunk are packed, in all its blocks.
pub struct Packing {
    base: i64,
    step: Divisor,
    width: u32,
    /// From the least value to the greatest.
    span: u64,
}

impl Packing {
    pub fn of(values: &[impl Integer]) -> Self {
        let (least, greatest) = bounds(values);
        let offset = |value: i64| value.wrapping_sub(least) as u64;
        let offsets = || values.iter().map(|&value| offset(value.into()));
        let samples =
            values.iter().step_by(values.len() / STEP_SAMPLES + 1).map(|&value| offset(value.into()));
        let mut step = Divisor::new(samples.fold(offset(greatest), greatest_common_divisor).max(1));
        // Evenly spaced samples of a steady clock share factors that the rows between them lack.
        while step.value > 1
            && let Some(other) = offsets().find(|&offset| !step.divides(offset))
        {
            step = Divisor::new(greatest_common_divisor(step.value, other));
        }
        Self::new(least, greatest, step)
    }

    pub fn between(least: i64, greatest: i64) -> Self {
        Self::new(least, greatest, Divisor::ONE)
    }

    /// For distances between this packing's values, which share its step unless they overflow.
    pub fn of_distances(&self, distances: &[i64]) -> Option<Self> {
        let (least, greatest) = bounds(distances);
        i64::try_from(self.span).is_ok().then(|| Self::new(least, greatest, self.step))
    }

    fn new(base: i64, greatest: i64, step: Divisor) -> Self {
        let span = greatest.wrapping_sub(base) as u64;
        let bits = u64::BITS - step.divide(span).leading_zeros();
        Self { base, step, width: if bits > WIDEST_PACKED { u64::BITS } else { bits }, span }
    }

    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// Appends a lane of the values of `rows`.
    pub fn write(&self, rows: &[u32], value: impl Fn(usize) -> i64, output: &mut Vec<u8>) {
        output.push(self.width as u8);
        put_signed(output, self.base);
        put_number(output, self.step.value);
        let (base, step) = (self.base, self.step);
        let offset = |row: u32| value(row as usize).wrapping_sub(base) as u64;
        match step.value {
            1 => pack(rows, offset, self.width, output),
            _ => pack(rows, |row| step.divide(offset(row)), self.width, output),
        }
    }
}

fn bounds(values: &[impl Integer]) -> (i64, i64) {
    let first = values.first().copied().unwrap_or_default();
    let (least, greatest) =
        values.iter().fold((first, first), |(low, high), &value| (low.min(value), high.max(value)));
    (least.into(), greatest.into())
}

/// Appends the bits alone. Every code must fit `width`.
pub fn pack(rows: &[u32], code: impl Fn(u32) -> u64, width: u32, output: &mut Vec<u8>) {
    let (start, length) = (output.len(), (rows.len() * width as usize).div_ceil(8));
    output.resize(start + length + SLACK_BYTES, 0);
    let packed = &mut output[start..];
    // Narrow codes are joined several to a word first, which takes fewer steps than one at a time.
    match width {
        0 => {}
        1..=7 => pack_groups::<8>(rows, code, width, packed),
        8..=14 => pack_groups::<4>(rows, code, width, packed),
        15..=28 => pack_groups::<2>(rows, code, width, packed),
        29..=WIDEST_PACKED => pack_groups::<1>(rows, code, width, packed),
        _ => packed
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(rows)
            .for_each(|(word, &row)| *word = code(row).to_le_bytes()),
    }
    output.truncate(start + length);
}

#[inline(never)]
fn pack_groups<const GROUP: usize>(rows: &[u32], code: impl Fn(u32) -> u64, width: u32, packed: &mut [u8]) {
    let join = |rows: &[u32]| rows.iter().rev().fold(0, |word, &row| (word << width) | code(row));
    let (groups, rest) = rows.as_chunks::<GROUP>();
    let (mut pending, mut pending_bits, mut position) = (0, 0, 0);
    for group in groups {
        pending |= join(group) << pending_bits;
        packed[position..position + 8].copy_from_slice(&pending.to_le_bytes());
        pending_bits += width * GROUP as u32;
        position += pending_bits as usize / 8;
        pending >>= pending_bits & !7;
        pending_bits &= 7;
    }
    packed[position..position + 8].copy_from_slice(&(pending | join(rest) << pending_bits).to_le_bytes());
}

/// A lane being read.
pub struct Lane<'a> {
    base: i64,
    step: u64,
    width: usize,
    rows: usize,
    /// With the slack after them.
    bits: &'a [u8],
}

impl<'a> Lane<'a> {
    pub fn read(input: &mut Input<'a>, rows: usize) -> Result<Self> {
        let (width, base, step) = (u32::from(input.byte()?), input.signed()?, input.number()?);
        if width > WIDEST_PACKED && width != u64::BITS {
            return Err(damaged("a lane has an unknown width"));
        }
        let length = (rows * width as usize).div_ceil(8);
        let bits = Input(input.0).take(length + SLACK_BYTES)?;
        input.take(length)?;
        Ok(Self { base, step, width: width as usize, rows, bits })
    }

    pub fn unpack<T: Copy>(&self, output: &mut Vec<T>, convert: impl Fn(i64) -> T) {
        let (base, step) = (self.base, self.step);
        match step {
            _ if self.width == 0 => output.resize(output.len() + self.rows, convert(base)),
            1 => self.unpack_codes(output, |code| convert(base.wrapping_add(code as i64))),
            _ => self.unpack_codes(output, |code| convert(base.wrapping_add(code.wrapping_mul(step) as i64))),
        }
    }

    fn unpack_codes<T>(&self, output: &mut Vec<T>, convert: impl Fn(u64) -> T) {
        match self.width {
            ..=7 => self.unpack_groups::<8, T>(output, convert),
            8..=14 => self.unpack_groups::<4, T>(output, convert),
            15..=28 => self.unpack_groups::<2, T>(output, convert),
            _ => self.unpack_groups::<1, T>(output, convert),
        }
    }

    /// One load brings in a whole group.
    #[inline(never)]
    fn unpack_groups<const GROUP: usize, T>(&self, output: &mut Vec<T>, convert: impl Fn(u64) -> T) {
        let Self { width, rows, bits, .. } = *self;
        let (mask, end) = (u64::MAX >> (64 - width), output.len() + rows);
        output.extend((0..rows.div_ceil(GROUP)).flat_map(move |group| {
            let bit = group * GROUP * width;
            let word =
                u64::from_le_bytes(bits[bit / 8..bit / 8 + 8].try_into().expect("eight bytes")) >> (bit % 8);
            std::array::from_fn::<T, GROUP, _>(|index| convert((word >> (index * width)) & mask))
        }));
        output.truncate(end);
    }
}

/// Exact division as a multiplication by the inverse modulo 2^64 (Granlund and Montgomery, 1994).
#[derive(Clone, Copy)]
struct Divisor {
    value: u64,
    twos: u32,
    inverse_of_rest: u64,
    greatest_quotient: u64,
}

impl Divisor {
    const ONE: Self = Self { value: 1, twos: 0, inverse_of_rest: 1, greatest_quotient: u64::MAX };

    fn new(value: u64) -> Self {
        let (twos, odd) = (value.trailing_zeros(), value >> value.trailing_zeros());
        // An odd number is its own inverse in 3 bits, and each of Newton's steps doubles the bits.
        let newton = |inverse: u64, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
        Self { value, twos, inverse_of_rest: (0..5).fold(odd, newton), greatest_quotient: u64::MAX / value }
    }

    /// Right only for a multiple.
    fn divide(self, number: u64) -> u64 {
        number.wrapping_mul(self.inverse_of_rest).rotate_right(self.twos)
    }

    fn divides(self, number: u64) -> bool {
        self.divide(number) <= self.greatest_quotient
    }
}

fn greatest_common_divisor(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}
