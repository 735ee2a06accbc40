//! Doubles that began as decimals, such as prices and readings, are stored as those decimals' digits. This is the
//! main idea of ALP (Afroozeh, Kuffó and Boncz, 2023). A value is converted only if converting it back gives the same bits.
//!
//! ```text
//! exponent: u8, the digits as `integers`, the number of exceptions: LEB128, each one's row: LEB128, and bits: u64
//! ```

use crossdock_batch::{extend_mapped, flags_of, map_values};
use crossdock_protocol::Result;

use super::integers;
use super::wire::{Input, damaged, put_number};

const POWERS_OF_TEN: [f64; 13] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12];
const SAMPLES: usize = 16;
const MIN_VALUES_FOR_EACH_EXCEPTION: usize = 8;
/// Adding this rounds a double to an integer, and leaves that in the low bits. Unlike a cast, it is vectorised.
const ROUNDER: f64 = (3u64 << 51) as f64;
const MAX_DIGITS: u64 = 1 << 50;

/// A block's doubles as `digits / 10^exponent`.
pub struct Decimals {
    exponent: usize,
    digits: Vec<i64>,
    /// The rows that have no such form, with their bits.
    exceptions: Vec<(usize, i64)>,
}

impl Decimals {
    /// `None` if too many of the doubles, which are given by their bits, are no short decimals.
    pub fn of(doubles: &[i64]) -> Option<Self> {
        let exponent = choose_exponent(doubles)?;
        let power = POWERS_OF_TEN[exponent];
        let mut digits = map_values(doubles, move |bits| digits_of(bits, power));
        let fitting = flags_of(doubles, move |bits| fits(bits, power));
        let misfits = doubles.len() - fitting.count_set_bits();
        if misfits * MIN_VALUES_FOR_EACH_EXCEPTION > doubles.len() {
            return None;
        }
        let mut exceptions = Vec::with_capacity(misfits);
        if misfits > 0 {
            // An exception takes another row's digits, so that it does not widen the lane.
            let filler = digits[fitting.set_indices().next()?];
            exceptions.extend((!&fitting).set_indices().map(|row| (row, doubles[row])));
            exceptions.iter().for_each(|&(row, _)| digits[row] = filler);
        }
        Some(Self { exponent, digits, exceptions })
    }

    pub fn write(mut self, output: &mut Vec<u8>) {
        output.push(self.exponent as u8);
        integers::write(&mut self.digits, output);
        put_number(output, self.exceptions.len() as u64);
        for (row, bits) in self.exceptions {
            put_number(output, row as u64);
            output.extend_from_slice(&bits.to_le_bytes());
        }
    }
}

/// Appends `count` doubles, converted from their bits.
pub fn read<T>(
    input: &mut Input,
    count: usize,
    values: &mut Vec<T>,
    convert: impl Fn(i64) -> T,
) -> Result<()> {
    let power =
        *POWERS_OF_TEN.get(usize::from(input.byte()?)).ok_or_else(|| damaged("an exponent is too large"))?;
    let start = values.len();
    let convert = &convert;
    extend_mapped(values, &integers::read_new(input, count)?, move |digits| convert(bits_of(digits, power)));
    for _ in 0..input.number()? {
        let value = values[start..].get_mut(input.number()? as usize);
        let bits = i64::from_le_bytes(input.take(8)?.try_into().expect("eight bytes"));
        *value.ok_or_else(|| damaged("an exception has no row"))? = convert(bits);
    }
    Ok(())
}

/// The least exponent that suits nearly all of a sample.
fn choose_exponent(doubles: &[i64]) -> Option<usize> {
    let mut exponent = 0;
    let mut misfits = 0;
    for &bits in doubles.iter().step_by(doubles.len() / SAMPLES + 1) {
        match (exponent..POWERS_OF_TEN.len()).find(|&larger| fits(bits, POWERS_OF_TEN[larger])) {
            Some(larger) => exponent = larger,
            None if misfits < SAMPLES / 4 => misfits += 1,
            None => return None,
        }
    }
    Some(exponent)
}

fn fits(bits: i64, power: f64) -> bool {
    let digits = digits_of(bits, power);
    (digits.unsigned_abs() < MAX_DIGITS) & (bits_of(digits, power) == bits)
}

fn digits_of(bits: i64, power: f64) -> i64 {
    (f64::from_bits(bits as u64) * power + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

fn bits_of(digits: i64, power: f64) -> i64 {
    ((f64::from_bits(ROUNDER.to_bits().wrapping_add(digits as u64)) - ROUNDER) / power).to_bits() as i64
}
