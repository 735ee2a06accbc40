//! A lane is a list of 64-bit integers, each stored as `(value - base) / step` in `width` bits:
//!
//! ```text
//! width: u8, base: zigzag LEB128, step: LEB128, then the bits, least significant first
//! ```
//!
//! The step finds whole seconds among microseconds, and whole units among decimals. A lane of equal values has no step
//! and no bits. If the width's top bit is set, the bits are `skewed` codes of up to that width.

use crossdock_protocol::Result;

use super::skewed::{self, Classes};
use super::wire::{Input, SLACK_BYTES, damaged, put_number, put_signed};

/// A wider value might not fit one load, at a bit offset of up to 7. It takes all 64 bits instead.
pub const WIDEST_PACKED: u32 = 56;
const STEP_SAMPLES: usize = 16;
const SKEWED: u8 = 0x80;

/// How the values of a lane are turned into codes.
pub struct Packing {
    base: i64,
    step: Divisor,
    width: u32,
    /// From the least value to the greatest.
    span: u64,
}

impl Packing {
    pub fn of(values: &[i64]) -> Self {
        let (least, greatest) = bounds(values);
        let offset = |value: i64| value.wrapping_sub(least) as u64;
        let mut common = offset(greatest);
        for &value in values.iter().step_by(values.len() / STEP_SAMPLES + 1) {
            if common <= 1 {
                return Self::new(least, greatest, Divisor::ONE);
            }
            common = greatest_common_divisor(common, offset(value));
        }
        let mut step = Divisor::new(common.max(1));
        // Evenly spaced samples of a steady clock share factors that the rows between them lack.
        while step.value > 1
            && let Some(&other) = values.iter().find(|&&value| !step.divides(offset(value)))
        {
            step = Divisor::new(greatest_common_divisor(step.value, offset(other)));
        }
        Self::new(least, greatest, step)
    }

    /// Whether any one of its values can be subtracted from any other without overflow.
    pub fn has_differences(&self) -> bool {
        i64::try_from(self.span).is_ok()
    }

    /// For differences between this packing's values, which share its step.
    pub fn for_differences(&self, differences: &[i64]) -> Self {
        let (least, greatest) = bounds(differences);
        Self::new(least, greatest, self.step)
    }

    fn new(base: i64, greatest: i64, step: Divisor) -> Self {
        let span = greatest.wrapping_sub(base) as u64;
        let bits = u64::BITS - step.divide(span).leading_zeros();
        Self { base, step, width: if bits > WIDEST_PACKED { u64::BITS } else { bits }, span }
    }

    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// The width that would do for these of its values.
    pub fn width_of(&self, values: &[i64]) -> usize {
        Self::new(self.base, bounds(values).1, self.step).width()
    }

    /// Appends a lane of the values, and leaves them changed.
    pub fn write(&self, values: &mut [i64], output: &mut Vec<u8>) {
        let Self { base, step, width, .. } = *self;
        if width == 0 {
            output.push(0);
            return put_signed(output, base);
        }
        let codes: &mut [u64] = bytemuck::cast_slice_mut(values);
        match step.value {
            1 => codes.iter_mut().for_each(|code| *code = code.wrapping_sub(base as u64)),
            _ => codes.iter_mut().for_each(|code| *code = step.divide(code.wrapping_sub(base as u64))),
        }
        let classes = Classes::choose(codes, width);
        output.push(if classes.is_some() { width as u8 | SKEWED } else { width as u8 });
        put_signed(output, base);
        put_number(output, step.value);
        match classes {
            Some(classes) => classes.write(codes, width, output),
            None => pack(codes, width, output),
        }
    }
}

fn bounds(values: &[i64]) -> (i64, i64) {
    let first = values.first().copied().unwrap_or_default();
    values.iter().fold((first, first), |(least, greatest), &value| (least.min(value), greatest.max(value)))
}

/// Appends the bits alone. Every code must fit `width`, which is not zero.
pub fn pack(codes: &[u64], width: u32, output: &mut Vec<u8>) {
    if width > WIDEST_PACKED {
        return output.extend(codes.iter().flat_map(|code| code.to_le_bytes()));
    }
    let start = output.len();
    let length = (codes.len() * width as usize).div_ceil(8);
    output.resize(start + length + SLACK_BYTES, 0);
    let packed = &mut output[start..];
    // Narrow codes are joined several to a word first, which takes fewer steps than one at a time.
    match width {
        ..=7 => pack_groups::<8>(codes, width, packed),
        8..=14 => pack_groups::<4>(codes, width, packed),
        15..=28 => pack_groups::<2>(codes, width, packed),
        _ => pack_groups::<1>(codes, width, packed),
    }
    output.truncate(start + length);
}

#[inline(never)]
fn pack_groups<const GROUP: usize>(codes: &[u64], width: u32, packed: &mut [u8]) {
    let join = |codes: &[u64]| codes.iter().rev().fold(0, |word, &code| (word << width) | code);
    let (groups, rest) = codes.as_chunks::<GROUP>();
    let words = groups.iter().map(|group| (join(group), u64::from(width) * GROUP as u64));
    concatenate(words.chain([(join(rest), 0)]), packed);
}

/// Writes words one directly after another. Each comes with its width, which is at most [`WIDEST_PACKED`].
#[inline(always)]
pub fn concatenate(words: impl Iterator<Item = (u64, u64)>, packed: &mut [u8]) {
    let mut pending = 0u64;
    let mut end = 0u64;
    words.for_each(move |(word, width)| {
        let byte = end as usize / 8;
        pending |= word << (end % 8);
        packed[byte..byte + 8].copy_from_slice(&pending.to_le_bytes());
        pending >>= (end % 8 + width) & !7;
        end += width;
    });
}

/// Appends the `count` values of a lane.
pub fn read<T: Copy>(
    input: &mut Input,
    count: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    let kind = input.byte()?;
    let base = input.signed()?;
    if kind == 0 {
        values.resize(values.len() + count, convert(base));
        return Ok(());
    }
    let step = input.number()?;
    let width = u32::from(kind & !SKEWED);
    let value_of = move |code: u64| base.wrapping_add(code.wrapping_mul(step) as i64);
    match step {
        _ if kind & SKEWED != 0 => {
            let codes = skewed::read(input, count, width)?;
            match step {
                1 => values.extend(codes.iter().map(move |&code| convert(base.wrapping_add(code as i64)))),
                _ => values.extend(codes.iter().map(move |&code| convert(value_of(code)))),
            }
            Ok(())
        }
        1 => unpack(input, count, width, values, move |code| convert(base.wrapping_add(code as i64))),
        _ => unpack(input, count, width, values, move |code| convert(value_of(code))),
    }
}

/// The inverse of [`pack`].
pub fn unpack<T>(
    input: &mut Input,
    count: usize,
    width: u32,
    values: &mut Vec<T>,
    convert: impl Fn(u64) -> T,
) -> Result<()> {
    let bits = input.take_with_slack((count * width as usize).div_ceil(8))?;
    match width {
        1..=7 => unpack_groups::<8, T>(bits, count, width as usize, values, convert),
        8..=14 => unpack_groups::<4, T>(bits, count, width as usize, values, convert),
        15..=28 => unpack_groups::<2, T>(bits, count, width as usize, values, convert),
        u64::BITS => values
            .extend(bits.as_chunks().0[..count].iter().map(move |&bytes| convert(u64::from_le_bytes(bytes)))),
        29..=WIDEST_PACKED => unpack_groups::<1, T>(bits, count, width as usize, values, convert),
        _ => return Err(damaged("a lane has an unknown width")),
    }
    Ok(())
}

/// One load brings in a whole group.
#[inline(never)]
fn unpack_groups<const GROUP: usize, T>(
    bits: &[u8],
    count: usize,
    width: usize,
    values: &mut Vec<T>,
    convert: impl Fn(u64) -> T,
) {
    let mask = u64::MAX >> (64 - width);
    let end = values.len() + count;
    values.extend((0..count.div_ceil(GROUP)).flat_map(move |group| {
        let bit = group * GROUP * width;
        let word =
            u64::from_le_bytes(bits[bit / 8..bit / 8 + 8].try_into().expect("eight bytes")) >> (bit % 8);
        std::array::from_fn::<T, GROUP, _>(|index| convert((word >> (index * width)) & mask))
    }));
    values.truncate(end);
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
