//! A lane is a list of 64-bit integers, each stored as `(value - base) / step` in `width` bits:
//!
//! ```text
//! width: u8, base: zigzag LEB128, step: LEB128, then the bits
//! ```
//!
//! The step finds whole seconds among microseconds, and whole units among decimals. A lane of equal values has no step
//! and no bits. If the width's top bit is set, the bits are `skewed` codes of up to that width.

use crossdock_batch::{Bounds, extend_mapped, update_values, vectorized};
use crossdock_protocol::Result;

use super::bits::{WIDEST_PACKED, pack, unpack};
use super::skewed::{self, Classes};
use super::wire::{Input, put_number, put_signed};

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
        let Bounds { min: least, max: greatest } = Bounds::of(values);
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
            && !step.divides_all(values, least)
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
        let bounds = Bounds::of(differences);
        Self::new(bounds.min, bounds.max, self.step)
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
        Self::new(self.base, Bounds::of(values).max, self.step).width()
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
            1 => update_values(codes, move |code| code.wrapping_sub(base as u64)),
            _ => update_values(codes, move |code| step.divide(code.wrapping_sub(base as u64))),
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

/// Appends the `count` values of a lane.
pub fn read<T: Copy>(
    input: &mut Input,
    count: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T + Copy,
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
                1 => extend_mapped(values, &codes, move |code| convert(base.wrapping_add(code as i64))),
                _ => extend_mapped(values, &codes, move |code| convert(value_of(code))),
            }
            Ok(())
        }
        1 => unpack(input, count, width, values, move |code| convert(base.wrapping_add(code as i64))),
        _ => unpack(input, count, width, values, move |code| convert(value_of(code))),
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
    #[inline(always)]
    fn divide(self, number: u64) -> u64 {
        number.wrapping_mul(self.inverse_of_rest).rotate_right(self.twos)
    }

    /// Whether it divides each value's distance from `base`.
    fn divides_all(self, values: &[i64], base: i64) -> bool {
        vectorized(
            #[inline(always)]
            move || {
                let mut greatest = 0;
                for value in values {
                    greatest = self.divide(value.wrapping_sub(base) as u64).max(greatest);
                }
                greatest <= self.greatest_quotient
            },
        )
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
