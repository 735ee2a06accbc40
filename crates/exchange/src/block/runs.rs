//! Stores a run of equal values once. Sorted rows have runs, and so has the partition of a hot key,
//! in the key and in every column that depends on it.
//!
//! A byte says whether runs are used. If so, a bitmap follows that marks each run's first row, and
//! the values that come after it are only those rows'.

use std::borrow::Cow;

use crossdock_protocol::Result;

use super::damaged;
use super::wire::{Input, Parts};

/// Runs are looked for only if at least half of this many rows repeat the one before.
const PROBES: usize = 8;
const MIN_ROWS: usize = 4 * PROBES;
/// The bitmap takes a bit a row, and decoding takes longer, so narrower values gain nothing.
const MIN_VALUE_BITS: usize = 8;

/// Writes each block's runs, and returns the rows whose values must be written after them.
pub fn collapse<'a>(
    blocks: &[&'a [u32]],
    value_bits: usize,
    are_equal: impl Fn(usize, usize) -> bool,
    parts: &mut Parts,
) -> Vec<Cow<'a, [u32]>> {
    let are_equal = |pair: &[u32]| are_equal(pair[0] as usize, pair[1] as usize);
    let has_runs = |rows: &[u32]| {
        let repeats = |probe: &usize| are_equal(&rows[probe * (rows.len() / PROBES)..][..2]);
        // Each probe misses the cache, and two are enough to dismiss most columns.
        (0..2).any(|probe| repeats(&probe)) && (0..PROBES).filter(repeats).count() >= PROBES / 2
    };
    let mut kept = Vec::with_capacity(blocks.len());
    parts.add_round(blocks, |rows, output| {
        let uses_runs = value_bits >= MIN_VALUE_BITS && rows.len() >= MIN_ROWS && has_runs(rows);
        output.push(uses_runs.into());
        kept.push(if uses_runs {
            Cow::Owned(mark(rows, are_equal, output))
        } else {
            Cow::Borrowed(blocks[kept.len()])
        });
    });
    kept
}

fn mark(rows: &[u32], are_equal: impl Fn(&[u32]) -> bool, output: &mut Vec<u8>) -> Vec<u32> {
    let mut firsts = Vec::new();
    for start in (0..rows.len()).step_by(64) {
        let end = rows.len().min(start + 64);
        let pairs = rows[start.max(1) - 1..end].windows(2);
        let mut word = pairs.rev().fold(0u64, |word, pair| word << 1 | u64::from(!are_equal(pair)));
        if start == 0 {
            word = word << 1 | 1;
        }
        output.extend_from_slice(&word.to_le_bytes());
        while word != 0 {
            firsts.push(rows[start + word.trailing_zeros() as usize]);
            word &= word - 1;
        }
    }
    firsts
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
    let bitmap: &[[u8; 8]] = input.take(8 * rows.div_ceil(64))?.as_chunks().0;
    let words = || bitmap.iter().map(|&word| u64::from_le_bytes(word));
    let count: usize = words().map(|word| word.count_ones() as usize).sum();
    if count > rows || words().next().is_none_or(|word| word & 1 == 0) {
        return Err(damaged("its runs do not cover its rows"));
    }
    let start = values.len();
    read(input, count, values)?;
    let firsts = values.split_off(start);
    let mut begun = 0;
    for (word, first_row) in words().zip((0..).step_by(64)) {
        let value = |bit: usize| firsts[begun + (word << (63 - bit)).count_ones() as usize - 1];
        values.extend((0..(rows - first_row).min(64)).map(value));
        begun += word.count_ones() as usize;
    }
    Ok(())
}
