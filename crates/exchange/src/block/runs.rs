//! Run-length encoding. Sorted rows have runs in their key and in every column that depends on it.
//!
//! A byte says whether runs are used. If so, a bitmap follows that marks each value that differs from the next, and
//! only those values and the last are stored after it.

use crossdock_batch::{compress_in_place, extend_repeated, flags_of_pairs};
use crossdock_protocol::Result;

use super::wire::{Input, damaged, put_bitmap};

const MIN_VALUES: usize = 16;
/// Runs are judged by this many pairs of neighbours, in `PROBE_GROUPS` places.
const PROBES: usize = 64;
const PROBE_GROUPS: usize = 8;
/// The bitmap takes a bit a value, and decoding takes longer, so they must save this many bits a value.
const MIN_SAVED_BITS: usize = 3;
const MIN_VALUE_BITS: usize = 8;

/// Writes the runs of `values`, each of which would take about `value_bits`, and keeps only those still to be written.
pub fn collapse<T: bytemuck::Pod>(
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
    let last = values.len() - 1;
    let last_value = values[last];
    let ends = flags_of_pairs(&values[..last], &values[1..], |value, next| !are_equal(value, next));
    put_bitmap(output, &ends);
    values.truncate(last);
    compress_in_place(values, &ends);
    values.push(last_value);
}

/// Out of `PROBES`.
fn count_repeats<T: Copy>(values: &[T], are_equal: impl Fn(T, T) -> bool) -> usize {
    let length = PROBES / PROBE_GROUPS + 1;
    let groups =
        (0..PROBE_GROUPS).map(|group| &values[group * (values.len() - length) / PROBE_GROUPS..][..length]);
    groups.map(|group| group.windows(2).filter(|pair| are_equal(pair[0], pair[1])).count()).sum()
}

/// Appends `rows` values. `read` appends as many as it is asked for, and each stands for a run.
pub fn expand<T: bytemuck::Pod>(
    input: &mut Input,
    rows: usize,
    values: &mut Vec<T>,
    read: impl FnOnce(&mut Input, usize, &mut Vec<T>) -> Result<()>,
) -> Result<()> {
    if input.byte()? == 0 {
        return read(input, rows, values);
    }
    let last = rows.checked_sub(1).ok_or_else(|| damaged("it has runs but no rows"))?;
    let (bitmap, ends) = input.bitmap(last)?;
    let mut runs = Vec::new();
    read(input, ends + 1, &mut runs)?;
    values.reserve(rows);
    extend_repeated(values, &runs, bitmap, last);
    values.push(runs[ends]);
    Ok(())
}
