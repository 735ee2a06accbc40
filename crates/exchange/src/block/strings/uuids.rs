//! UUIDs in their usual text form, as two integers each.
//!
//! ```text
//! the letter that stands for ten: u8, `runs`, the first halves as `integers`, and then the second halves
//! ```

use crossdock_batch::{map_pairs, map_values};
use crossdock_protocol::Result;

use super::hexadecimal::TENS;
use crate::block::wire::{Input, damaged};
use crate::block::{integers, runs};

/// The values' first halves, and their second.
pub fn split(values: &[u128]) -> [Vec<i64>; 2] {
    let halves = bytemuck::cast::<u128, [i64; 2]>;
    [map_values(values, move |value| halves(value)[0]), map_values(values, move |value| halves(value)[1])]
}

pub fn join(firsts: &[i64], seconds: &[i64]) -> Vec<u128> {
    map_pairs(firsts, seconds, |first, second| bytemuck::cast([first, second]))
}

pub fn write(mut values: Vec<u128>, ten: u8, output: &mut Vec<u8>) {
    output.push(ten);
    // Runs are found here and not by `integers`, so that both halves share their bitmap.
    runs::collapse(&mut values, 128, |left, right| left == right, output);
    for mut half in split(&values) {
        integers::write(&mut half, output);
    }
}

/// Appends `rows` values, and returns the letter that stands for ten.
pub fn read(input: &mut Input, rows: usize, values: &mut Vec<u128>) -> Result<u8> {
    let ten = input.byte()?;
    if !TENS.contains(&ten) {
        return Err(damaged("UUIDs have unknown digits"));
    }
    runs::expand(input, rows, values, |input, rows, values| {
        let firsts = integers::read_new(input, rows)?;
        values.append(&mut join(&firsts, &integers::read_new(input, rows)?));
        Ok(())
    })?;
    Ok(ten)
}
