//! Identifiers: strings of one length that differ only in some decimal or hexadecimal digits. Each becomes one or two
//! integers as it arrives, while it is in the cache. A [`Pattern`] says where the digits are.
//!
//! A `list` would hold such strings whole until the chunk ends, and could not see that they count upwards.
//!
//! ```text
//! length: u8, one of the strings as an example, `runs`, and then `integers` for each 16 digits
//! ```

use std::marker::PhantomData;

use crossdock_protocol::Result;

use super::hexadecimal::{TENS, digit_of, value_of};
use super::list::List;
use super::{NULL, Text, Views, check_size};
use crate::block::wire::{Input, capacity_bytes};
use crate::block::{damaged, integers, runs};

const TAIL_BYTES: usize = 16;
/// No pattern is this long.
const TOO_MANY_BYTES: usize = 40;
/// Strings are converted so many at a time, in a buffer that stays in the nearest cache.
const STEP_ROWS: usize = 256;

/// The digits of one integer.
pub type Digits = [u8; TAIL_BYTES];

/// What some strings have in common, apart from the digits of `N` integers.
pub trait Pattern<const N: usize>: Copy {
    fn of(example: &[u8]) -> Option<Self>;

    fn length(self) -> usize;

    /// The letter that stands for ten.
    fn ten(self) -> u8;

    /// Copies what should be digits. Returns whether the rest of the string fits.
    fn extract(self, string: &[u8], digits: &mut [Digits; N]) -> bool;

    /// The inverse of `extract`. Returns the string's first four bytes.
    fn fill(self, digits: &[Digits; N], string: &mut [u8]) -> u32;
}

/// Serial numbers, such as `Customer#000012345`: 16 to 32 bytes, which differ only in the last 16.
#[derive(Clone, Copy)]
pub struct Serial {
    length: usize,
    /// The bytes before the tail, and a mask of them.
    head: u128,
    head_mask: u128,
    /// XOR with this turns whatever is not a digit in the example's tail into a zero digit, and back.
    punctuation: u128,
    ten: u8,
}

impl Pattern<1> for Serial {
    fn of(example: &[u8]) -> Option<Self> {
        let missing_bytes = (2 * TAIL_BYTES).checked_sub(example.len())?;
        let (head, tail) = ends_of(example)?;
        let head_mask = u128::MAX.unbounded_shr(8 * missing_bytes as u32);
        let tail = tail.to_le_bytes();
        let ten = TENS[usize::from(tail.iter().any(|byte| (b'a'..=b'f').contains(byte)))];
        let punctuation =
            tail.map(|byte| if digit_of(value_of(byte), ten) == byte { 0 } else { byte ^ b'0' });
        let punctuation = u128::from_le_bytes(punctuation);
        Some(Self { length: example.len(), head: head & head_mask, head_mask, punctuation, ten })
    }

    fn length(self) -> usize {
        self.length
    }

    fn ten(self) -> u8 {
        self.ten
    }

    fn extract(self, string: &[u8], digits: &mut [Digits; 1]) -> bool {
        let Some((head, tail)) = ends_of(&string[..self.length]) else { return false };
        digits[0] = (tail ^ self.punctuation).to_le_bytes();
        head & self.head_mask == self.head
    }

    fn fill(self, digits: &[Digits; 1], string: &mut [u8]) -> u32 {
        let tail = u128::from_le_bytes(digits[0]) ^ self.punctuation;
        string[..TAIL_BYTES].copy_from_slice(&self.head.to_le_bytes());
        string[self.length - TAIL_BYTES..].copy_from_slice(&tail.to_le_bytes());
        self.head as u32 | (tail as u32).unbounded_shl(8 * (self.length - TAIL_BYTES) as u32)
    }
}

/// The first 16 bytes and the last, which may overlap.
fn ends_of(string: &[u8]) -> Option<(u128, u128)> {
    Some((u128::from_le_bytes(*string.first_chunk()?), u128::from_le_bytes(*string.last_chunk()?)))
}

/// Appends numbers for each of at most `STEP_ROWS` rows, and those of `filler` for a null. Returns whether all fit.
fn parse<const N: usize>(
    pattern: impl Pattern<N>,
    rows: Views,
    filler: &[u8],
    numbers: &mut Vec<[i64; N]>,
) -> bool {
    let mut digits = [[[0; TAIL_BYTES]; N]; STEP_ROWS];
    let mut all_fit = true;
    for (view, digits) in rows.views.iter().zip(&mut digits) {
        let string = match *view as u32 as usize == pattern.length() {
            true => rows.bytes_from(view),
            false if *view == NULL => filler,
            false => return false,
        };
        all_fit &= pattern.extract(string, digits);
    }
    let count = rows.views.len();
    let mut packed = [[[0; 8]; N]; STEP_ROWS];
    let are_digits =
        pack(digits[..count].as_flattened(), pattern.ten(), packed.as_flattened_mut().as_flattened_mut());
    numbers.extend(packed[..count].iter().map(|row| row.map(i64::from_be_bytes)));
    are_digits && all_fit
}

/// Appends the strings to `bytes`, and views of them, with `bytes` as buffer 0, to `views`.
fn format<const N: usize>(
    pattern: impl Pattern<N>,
    numbers: &[[i64; N]],
    views: &mut Vec<u128>,
    bytes: &mut Vec<u8>,
) -> Result<()> {
    let length = pattern.length();
    check_size(bytes.len() + numbers.len() * length)?;
    let mut packed = [[[0; 8]; N]; STEP_ROWS];
    let mut digits = [[[0; TAIL_BYTES]; N]; STEP_ROWS];
    for numbers in numbers.chunks(STEP_ROWS) {
        packed.iter_mut().zip(numbers).for_each(|(packed, row)| *packed = row.map(i64::to_be_bytes));
        unpack(
            packed[..numbers.len()].as_flattened().as_flattened(),
            pattern.ten(),
            digits.as_flattened_mut(),
        );
        let start = bytes.len();
        bytes.resize(start + numbers.len() * length, 0);
        let strings = bytes[start..].chunks_exact_mut(length).zip(&digits).enumerate();
        views.extend(strings.map(move |(row, (string, digits))| {
            let first_four = pattern.fill(digits, string);
            ((start + row * length) as u128) << 96 | u128::from(first_four) << 32 | length as u128
        }));
    }
    Ok(())
}

/// Two digits to a byte, the first above the second, so that a counter's numbers are close together.
/// Returns whether all were digits.
fn pack(digits: &[Digits], ten: u8, packed: &mut [u8]) -> bool {
    let digits = digits.as_flattened();
    for (packed, &pair) in packed.iter_mut().zip(digits.as_chunks().0) {
        let pair = u16::from_le_bytes(pair);
        // Letters have bit 6 set, and their low bits count from one.
        let values = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
        *packed = (values << 4 | values >> 8) as u8;
    }
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6);
    digits.iter().fold(true, |all, &byte| all & is_digit(byte))
}

fn unpack(packed: &[u8], ten: u8, digits: &mut [Digits]) {
    let digits = &mut digits.as_flattened_mut()[..2 * packed.len()];
    for (pair, &byte) in digits.as_chunks_mut().0.iter_mut().zip(packed) {
        *pair = ((u16::from(byte) >> 4 | u16::from(byte) << 8) & 0x0f0f).to_le_bytes();
    }
    digits.iter_mut().for_each(|digit| *digit = digit_of(*digit, ten));
}

/// The rows of a chunk, for as long as they all fit one pattern.
pub struct Identifiers<P, const N: usize> {
    example: Vec<u8>,
    numbers: Vec<[i64; N]>,
    pattern: PhantomData<P>,
}

impl<P, const N: usize> Default for Identifiers<P, N> {
    fn default() -> Self {
        Self { example: Vec::new(), numbers: Vec::new(), pattern: PhantomData }
    }
}

impl<P: Pattern<N>, const N: usize> Identifiers<P, N> {
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    pub fn clear(&mut self) {
        self.numbers.clear();
    }

    pub fn staged_bytes(&self) -> usize {
        size_of_val(&self.numbers[..])
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.numbers)
    }

    /// Adds all the rows, or none of them.
    pub fn add(&mut self, rows: Views) -> bool {
        if self.is_empty() {
            let Some(view) = rows.views.iter().find(|&&view| view != NULL) else { return false };
            rows.bytes_from(view)[..(*view as u32 as usize).min(TOO_MANY_BYTES)]
                .clone_into(&mut self.example);
        }
        let Some(pattern) = P::of(&self.example) else { return false };
        let start = self.numbers.len();
        let parse = |views| parse(pattern, Views { views, ..rows }, &self.example, &mut self.numbers);
        let all_fit = rows.views.chunks(STEP_ROWS).all(parse);
        if !all_fit {
            self.numbers.truncate(start);
        }
        all_fit
    }

    pub fn move_into(&mut self, list: &mut List) -> Result<()> {
        let Some(pattern) = P::of(&self.example) else { return Ok(()) };
        for numbers in self.numbers.chunks(STEP_ROWS) {
            let (mut views, mut bytes) = (Vec::new(), Vec::new());
            format(pattern, numbers, &mut views, &mut bytes)?;
            list.add(Views { views: &views, buffers: &[bytes.into()] })?;
        }
        self.numbers.clear();
        Ok(())
    }

    pub fn write(&self, rows: &[u32], output: &mut Vec<u8>) {
        output.push(self.example.len() as u8);
        output.extend_from_slice(&self.example);
        let mut numbers: Vec<[i64; N]> = rows.iter().map(|&row| self.numbers[row as usize]).collect();
        // Runs are found here and not by `integers`, so that the reader makes each run's string only once.
        runs::collapse(&mut numbers, 64 * N, |left, right| left == right, output);
        for part in 0..N {
            integers::write(&mut numbers.iter().map(|row| row[part]).collect(), output);
        }
    }

    /// Appends `rows` strings.
    pub fn read(input: &mut Input, rows: usize, views: &mut Vec<u128>, text: &mut Text) -> Result<()> {
        let length = usize::from(input.byte()?);
        let pattern = P::of(input.take(length)?).ok_or_else(|| damaged("identifiers have a wrong length"))?;
        runs::expand(input, rows, views, |input, rows, views| {
            let mut numbers = vec![[0; N]; rows];
            for part in 0..N {
                numbers
                    .iter_mut()
                    .zip(integers::read_new(input, rows)?)
                    .for_each(|(row, number)| row[part] = number);
            }
            format(pattern, &numbers, views, text.bytes.get())?;
            text.note(&views[views.len() - rows..], length);
            Ok(())
        })
    }
}
