//! Stores each value as its distance from the one before. Rows often arrive in the order of a clock
//! or a counter, and partitioning keeps that order within a block.
//!
//! A byte says whether distances are used. If so, the first value follows, and then a lane of the
//! distances. Otherwise a lane of the values does.

use std::borrow::Cow;

use crossdock_protocol::Result;

use super::damaged;
use super::lane::{Integer, Lane, Packing};
use super::wire::{Input, Parts, put_signed};

/// A chunk is judged by this many rows of one block, and a shorter block is not worth a try.
const TRIAL_ROWS: usize = 48;
const MIN_SAVED_BITS: usize = 3;

/// `packing` must be that of `values`.
pub fn write(blocks: &[Cow<[u32]>], values: &[impl Integer], packing: &Packing, parts: &mut Parts) {
    let mut distances = Vec::new();
    let trial = blocks.iter().find_map(|rows| rows.get(..TRIAL_ROWS));
    let is_promising = trial.is_some_and(|rows| measure(rows, values, packing, &mut distances).is_some());
    let longest = blocks.iter().map(|rows| rows.len()).max().filter(|_| is_promising);
    let positions: Vec<u32> = (0..longest.unwrap_or(0) as u32).collect();
    parts.add_round(blocks, |rows, output| {
        let is_tried = is_promising && rows.len() >= TRIAL_ROWS;
        let narrower = is_tried.then(|| measure(rows, values, packing, &mut distances)).flatten();
        output.push(narrower.is_some().into());
        let Some(narrower) = narrower else {
            return packing.write(rows, move |row| values[row].into(), output);
        };
        put_signed(output, values[rows[0] as usize].into());
        let distances = distances.as_slice();
        narrower.write(&positions[..distances.len()], move |position| distances[position], output);
    });
}

/// Finds the distances, and their packing if it is worth using.
fn measure(
    rows: &[u32],
    values: &[impl Integer],
    packing: &Packing,
    distances: &mut Vec<i64>,
) -> Option<Packing> {
    let mut previous = values[rows[0] as usize].into();
    distances.clear();
    distances.extend(rows[1..].iter().map(|&row| {
        let value: i64 = values[row as usize].into();
        value.wrapping_sub(std::mem::replace(&mut previous, value))
    }));
    packing.of_distances(distances).filter(|narrower| narrower.width() + MIN_SAVED_BITS <= packing.width())
}

pub fn read<T: Copy>(
    input: &mut Input,
    rows: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    if input.byte()? == 0 {
        return Lane::read(input, rows).map(|lane| lane.unpack(values, convert));
    }
    let count = rows.checked_sub(1).ok_or_else(|| damaged("it has distances but no rows"))?;
    let (mut distances, mut value) = (Vec::with_capacity(rows + 8), 0i64);
    distances.push(input.signed()?);
    Lane::read(input, count)?.unpack(&mut distances, |distance| distance);
    values.extend(distances.iter().map(move |&distance| {
        value = value.wrapping_add(distance);
        convert(value)
    }));
    Ok(())
}
