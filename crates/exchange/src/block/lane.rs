//! A lane is a list of 64-bit integers, each stored as `(value - base) / step` in `width` bits:
//!
//! ```text
//! width: u8, base: zigzag LEB128, step: LEB128, then the bits
//! ```
//!
//! The step finds whole seconds among microseconds, and whole units among decimals. A lane of equal values has no step
//! and no bits. If the width's top bit is set, the bits are `skewed` codes of up to that width.

use crossdock_batch::{Bounds, Step, extend_mapped, update_values};
use crossdock_protocol::Result;

use super::bits::{WIDEST_PACKED, pack, unpack};
use super::skewed::{self, Classes};
use super::wire::{Input, put_number, put_signed};

const SKEWED: u8 = 0x80;

/// How the values of a lane are turned into codes.
pub struct Packing {
    base: i64,
    step: Step,
    width: u32,
    /// From the least value to the greatest.
    span: u64,
}

impl Packing {
    pub fn of(values: &[i64]) -> Self {
        let bounds = Bounds::of(values);
        Self::new(bounds.min, bounds.max, Step::of(values, bounds))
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

    fn new(base: i64, greatest: i64, step: Step) -> Self {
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
