//! One block's worth of integers, through three layers that each apply only where they pay:
//!
//! 1. `runs`: a run of equal values is stored once.
//! 2. Delta encoding: each value is stored as its distance from the one before. Rows often come in the order of a
//!    clock, a counter or a sorted key. A byte says whether it is used. If so, the first value follows.
//! 3. A `lane` holds what is left.

use crossdock_batch::map_pairs;
use crossdock_protocol::Result;

use super::lane::{self, Packing};
use super::runs;
use super::wire::{Input, damaged, put_signed};

/// Delta encoding is judged by this many values from the middle of a block.
const TRIAL_VALUES: usize = 32;
const MIN_SAVED_BITS: usize = 3;

/// Appends the values, and leaves them changed.
pub fn write(values: &mut Vec<i64>, output: &mut Vec<u8>) {
    let packing = Packing::of(values);
    runs::collapse(values, packing.width(), |left, right| left == right, output);
    let uses_deltas = deltas_pay(values, &packing);
    output.push(uses_deltas.into());
    if !uses_deltas {
        return packing.write(values, output);
    }
    put_signed(output, values[0]);
    let mut deltas = map_pairs(&values[1..], values, i64::wrapping_sub);
    packing.for_differences(&deltas).write(&mut deltas, output);
}

fn deltas_pay(values: &[i64], packing: &Packing) -> bool {
    if values.len() < TRIAL_VALUES || packing.width() < MIN_SAVED_BITS || !packing.has_differences() {
        return false;
    }
    let trial = &values[(values.len() - TRIAL_VALUES) / 2..][..TRIAL_VALUES];
    let deltas: [i64; TRIAL_VALUES - 1] = std::array::from_fn(|index| trial[index + 1] - trial[index]);
    // The block's own width may be due to a few outliers, which a lane stores cheaply.
    packing.for_differences(&deltas).width() + MIN_SAVED_BITS <= packing.width_of(trial)
}

/// Appends `count` values.
pub fn read<T: bytemuck::Pod>(
    input: &mut Input,
    count: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T + Copy,
) -> Result<()> {
    runs::expand(input, count, values, |input, count, values| {
        if input.byte()? == 0 {
            return lane::read(input, count, values, convert);
        }
        let delta_count = count.checked_sub(1).ok_or_else(|| damaged("it has deltas but no rows"))?;
        let mut deltas = Vec::with_capacity(count + 8);
        deltas.push(input.signed()?);
        lane::read(input, delta_count, &mut deltas, std::convert::identity)?;
        let mut value = 0i64;
        values.extend(deltas.iter().map(move |&delta| {
            value = value.wrapping_add(delta);
            convert(value)
        }));
        Ok(())
    })
}

pub fn read_new(input: &mut Input, count: usize) -> Result<Vec<i64>> {
    let mut values = Vec::with_capacity(count + 8);
    read(input, count, &mut values, std::convert::identity)?;
    Ok(values)
}
