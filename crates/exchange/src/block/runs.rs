//! Run-length encoding. Sorted rows have runs in their key and in every column that depends on it.
//!
//! A byte says whether runs are used. If so, a bitmap follows that marks each run's first value, and
//! only those values are stored after it.

use crossdock_protocol::Result;

use super::damaged;
use super::wire::{Input, words_of};

const MIN_VALUES: usize = 16;
/// Runs are judged by this many pairs of neighbours, in `PROBE_GROUPS` places.
const PROBES: usize = 64;
const PROBE_GROUPS: usize = 8;
/// The bitmap takes a bit a value, and decoding takes longer, so they must save this many bits a value.
const MIN_SAVED_BITS: usize = 3;
const MIN_VALUE_BITS: usize = 8;

/// Writes the runs of `values`, each of which would take about `value_bits`, and keeps only those still to be written.
pub fn collapse<T: Copy>(
    values: &mut Vec<T>,
    value_bits: usize,
    are_equal: impl Fn(T, T) -> bool,
    output: &mut Vec<u8>,
) {
    let uses_runs = value_bits >= MIN_VALUE_BITS
        && values.len() >= MIN_VALUES
        && count_repeats(values, &are_equal) * value_bits >= PROBES * MIN_SAVED_BITS;
    output.push(uses_runs.into());
    if !uses_runs {
        return;
    }
    let bitmap_start = output.len();
    let mut previous = values[0];
    let mut kept = 1;
    for start in (0..values.len()).step_by(64) {
        let mut word = u64::from(start == 0);
        for index in start.max(1)..values.len().min(start + 64) {
            let value = values[index];
            let begins_run = !are_equal(previous, value);
            word |= u64::from(begins_run) << (index - start);
            // Writing every value, and moving on only for some, avoids a branch that cannot be predicted.
            values[kept] = value;
            kept += usize::from(begins_run);
            previous = value;
        }
        output.extend_from_slice(&word.to_le_bytes());
    }
    output.truncate(bitmap_start + values.len().div_ceil(8));
    values.truncate(kept);
}

/// Out of `PROBES`.
fn count_repeats<T: Copy>(values: &[T], are_equal: impl Fn(T, T) -> bool) -> usize {
    let length = PROBES / PROBE_GROUPS + 1;
    let groups =
        (0..PROBE_GROUPS).map(|group| &values[group * (values.len() - length) / PROBE_GROUPS..][..length]);
    groups.map(|group| group.windows(2).filter(|pair| are_equal(pair[0], pair[1])).count()).sum()
}

/// Appends `rows` values. `read` appends as many as it is asked for, and each stands for a run.
pub fn expand<T: Copy>(
    input: &mut Input,
    rows: usize,
    values: &mut Vec<T>,
    read: impl FnOnce(&mut Input, usize, &mut Vec<T>) -> Result<()>,
) -> Result<()> {
    if input.byte()? == 0 {
        return read(input, rows, values);
    }
    let (bitmap, count) = input.bitmap(rows)?;
    if bitmap.first().is_none_or(|byte| byte & 1 == 0) {
        return Err(damaged("its runs do not cover its rows"));
    }
    let start = values.len();
    read(input, count, values)?;
    let firsts = values.split_off(start);
    let mut begun = 0;
    for (word, first_row) in words_of(bitmap).zip((0..).step_by(64)) {
        let value = |bit: usize| firsts[begun + (word << (63 - bit)).count_ones() as usize - 1];
        values.extend((0..(rows - first_row).min(64)).map(value));
        begun += word.count_ones() as usize;
    }
    Ok(())
}
