//! UUIDs in their usual text form, as two integers each.
//!
//! ```text
//! the letter that stands for ten: u8, `runs`, the first halves as `integers`, and then the second halves
//! ```

use crossdock_batch::vectorized;
use crossdock_protocol::Result;

use super::hexadecimal::{TENS, digit_of};
use super::views::{Text, check_size};
use crate::block::wire::{Input, damaged};
use crate::block::{integers, runs};

pub const LENGTH: usize = 36;
const NIL: &[u8; LENGTH] = b"00000000-0000-0000-0000-000000000000";
const DASHES: [usize; 4] = [8, 13, 18, 23];
/// For each group of digits: where it starts in the text, where among the 32 digits, and how many it has.
const GROUPS: [(usize, usize, usize); 5] = [(0, 0, 8), (9, 8, 4), (14, 12, 4), (19, 16, 4), (24, 20, 12)];
/// Strings are converted this many at a time, in a buffer that stays in the nearest cache.
const STEP_ROWS: usize = 64;

type Digits = [u8; 32];

/// The letter that stands for ten in these strings, if they are UUIDs.
pub fn ten_of(sample: &[&[u8]]) -> u8 {
    let is_upper_case = sample.iter().any(|string| string.iter().take(LENGTH).any(u8::is_ascii_uppercase));
    TENS[usize::from(!is_upper_case)]
}

/// Returns the rows' first halves and their second, if all are UUIDs or null.
pub fn parse<'a>(
    mut strings: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
    ten: u8,
) -> Option<[Vec<i64>; 2]> {
    let mut halves = [(); 2].map(|()| Vec::with_capacity(strings.len()));
    let mut digits = [Digits::default(); STEP_ROWS];
    let mut packed = [[[0; 8]; 2]; STEP_ROWS];
    while strings.len() > 0 {
        let count = strings.len().min(STEP_ROWS);
        let mut has_dashes = true;
        for (digits, string) in digits.iter_mut().zip(&mut strings) {
            let string: &[u8; LENGTH] = string.unwrap_or(NIL).try_into().ok()?;
            for (place, first_digit, count) in GROUPS {
                digits[first_digit..][..count].copy_from_slice(&string[place..][..count]);
            }
            has_dashes = DASHES.iter().fold(has_dashes, |all, &place| all & (string[place] == b'-'));
        }
        if !has_dashes
            || !pack(digits[..count].as_flattened(), ten, packed.as_flattened_mut().as_flattened_mut())
        {
            return None;
        }
        for (half, numbers) in halves.iter_mut().enumerate() {
            numbers.extend(packed[..count].iter().map(|row| i64::from_be_bytes(row[half])));
        }
    }
    Some(halves)
}

/// Appends the strings, one directly after another.
pub fn spell(numbers: &[[i64; 2]], ten: u8, bytes: &mut Vec<u8>) {
    let mut packed = [[[0; 8]; 2]; STEP_ROWS];
    let mut digits = [Digits::default(); STEP_ROWS];
    for numbers in numbers.chunks(STEP_ROWS) {
        packed.iter_mut().zip(numbers).for_each(|(packed, row)| *packed = row.map(i64::to_be_bytes));
        unpack(packed.as_flattened().as_flattened(), ten, digits[..numbers.len()].as_flattened_mut());
        let start = bytes.len();
        bytes.resize(start + numbers.len() * LENGTH, b'-');
        for (string, digits) in bytes[start..].as_chunks_mut::<LENGTH>().0.iter_mut().zip(&digits) {
            for (place, first_digit, count) in GROUPS {
                string[place..][..count].copy_from_slice(&digits[first_digit..][..count]);
            }
        }
    }
}

/// Two digits to a byte, the first above the second, so that a counter's numbers are close together.
/// Returns whether all were digits.
fn pack(digits: &[u8], ten: u8, packed: &mut [u8]) -> bool {
    vectorized(
        #[inline(always)]
        move || {
            for (packed, &pair) in packed.iter_mut().zip(digits.as_chunks().0) {
                let pair = u16::from_le_bytes(pair);
                // Letters have bit 6 set, and their low bits count from one.
                let values = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
                *packed = (values << 4 | values >> 8) as u8;
            }
            let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6);
            digits.iter().fold(true, |all, &byte| all & is_digit(byte))
        },
    )
}

fn unpack(packed: &[u8], ten: u8, digits: &mut [u8]) {
    vectorized(
        #[inline(always)]
        move || {
            for (pair, &byte) in digits.as_chunks_mut().0.iter_mut().zip(packed) {
                *pair = ((u16::from(byte) >> 4 | u16::from(byte) << 8) & 0x0f0f).to_le_bytes();
            }
            digits.iter_mut().for_each(|digit| *digit = digit_of(*digit, ten));
        },
    );
}

pub fn write(mut numbers: Vec<[i64; 2]>, ten: u8, output: &mut Vec<u8>) {
    output.push(ten);
    // Runs are found here and not by `integers`, so that the reader makes each run's string only once.
    runs::collapse(&mut numbers, 128, |left, right| left == right, output);
    for half in 0..2 {
        integers::write(&mut numbers.iter().map(|row| row[half]).collect(), output);
    }
}

/// Appends `rows` strings to `text`, and views of them to `views`.
pub fn read(input: &mut Input, rows: usize, views: &mut Vec<u128>, text: &mut Text) -> Result<()> {
    let ten = input.byte()?;
    if !TENS.contains(&ten) {
        return Err(damaged("UUIDs have unknown digits"));
    }
    runs::expand(input, rows, views, |input, rows, views| {
        let firsts = integers::read_new(input, rows)?;
        let numbers: Vec<[i64; 2]> =
            firsts.into_iter().zip(integers::read_new(input, rows)?).map(Into::into).collect();
        let bytes = text.bytes.get();
        let start = bytes.len();
        check_size(start + rows * LENGTH)?;
        spell(&numbers, ten, bytes);
        views.extend(bytes[start..].as_chunks::<LENGTH>().0.iter().enumerate().map(|(row, string)| {
            let head = u32::from_le_bytes([string[0], string[1], string[2], string[3]]);
            ((start + row * LENGTH) as u128) << 96 | u128::from(head) << 32 | LENGTH as u128
        }));
        text.note(&views[views.len() - rows..], LENGTH);
        Ok(())
    })
}
