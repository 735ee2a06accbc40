//! Serial numbers: strings of one length that differ only in their last 16 bytes, and there only in
//! decimal or hexadecimal digits. Each becomes one integer as it arrives, while it is in the cache.
//!
//! A `list` stores such strings in as few bytes. But it holds them whole until the chunk ends, and
//! then reads them twice from beyond the cache (`journal/the-exchange.md`).
//!
//! ```text
//! length: u8, one of the strings as an example, `runs` of the integers
//! ```

use crossdock_protocol::Result;

use super::hexadecimal::{TENS, digit_of, value_of};
use super::list::List;
use super::{NULL, Views, check_size};
use crate::block::wire::{Input, Parts, capacity_bytes};
use crate::block::{damaged, differences, numbers, runs};

const TAIL_BYTES: usize = 16;
/// What comes before the tail is compared with one load.
const MAX_BYTES: usize = 2 * TAIL_BYTES;
/// Strings are converted so many at a time, in a buffer that stays in the nearest cache.
const STEP_ROWS: usize = 256;
/// A null takes as many bits as any other row, where in a list it takes next to none.
const MIN_ROWS_FOR_EACH_NULL: usize = 16;

type Tail = [u8; TAIL_BYTES];

/// What the strings have in common, as one of them shows it.
#[derive(Clone, Copy)]
struct Pattern {
    length: usize,
    /// The bytes before the tail, and a mask of them.
    head: u128,
    head_mask: u128,
    /// XOR with this turns whatever is not a digit in the example's tail into a zero digit, and back.
    punctuation: u128,
    /// The letter that stands for ten.
    ten: u8,
}

impl Pattern {
    fn of(example: &[u8]) -> Option<Self> {
        let (head, tail) = ends_of(example).filter(|_| example.len() <= MAX_BYTES)?;
        let head_mask = u128::MAX.unbounded_shr(8 * (MAX_BYTES - example.len()) as u32);
        let tail = tail.to_le_bytes();
        let ten = TENS[usize::from(tail.iter().any(|byte| (b'a'..=b'f').contains(byte)))];
        let punctuation =
            tail.map(|byte| if digit_of(value_of(byte), ten) == byte { 0 } else { byte ^ b'0' });
        let punctuation = u128::from_le_bytes(punctuation);
        Some(Self { length: example.len(), head: head & head_mask, head_mask, punctuation, ten })
    }

    /// Appends a number for each of at most `STEP_ROWS` rows, and `filler` for a null. Returns
    /// whether they all fit the pattern.
    fn parse(self, rows: Views, filler: &[u8], numbers: &mut Vec<i64>) -> bool {
        let (mut tails, mut other_heads) = ([[0; TAIL_BYTES]; STEP_ROWS], 0);
        for (view, digits) in rows.views.iter().zip(&mut tails) {
            let string = match *view as u32 as usize == self.length {
                true => rows.bytes_from(view),
                false if *view == NULL => filler,
                false => return false,
            };
            let Some((head, tail)) = ends_of(&string[..self.length]) else { return false };
            other_heads |= head ^ self.head;
            *digits = (tail ^ self.punctuation).to_le_bytes();
        }
        let (tails, mut packed) = (&tails[..rows.views.len()], [[0; 8]; STEP_ROWS]);
        let are_digits = pack(tails, self.ten, packed.as_flattened_mut());
        numbers.extend(packed[..tails.len()].iter().map(|&bytes| i64::from_be_bytes(bytes)));
        are_digits && other_heads & self.head_mask == 0
    }

    /// Appends the strings to `bytes`, and views of them, with `bytes` as buffer 0, to `views`.
    fn format(self, numbers: &[[u8; 8]], views: &mut Vec<u128>, bytes: &mut Vec<u8>) -> Result<()> {
        let Self { length, head, punctuation, ten, .. } = self;
        check_size(bytes.len() + numbers.len() * length)?;
        let mut tails = [[0; TAIL_BYTES]; STEP_ROWS];
        for numbers in numbers.chunks(STEP_ROWS) {
            unpack(numbers.as_flattened(), ten, &mut tails);
            let start = bytes.len();
            bytes.resize(start + numbers.len() * length, 0);
            let strings = bytes[start..].chunks_exact_mut(length).zip(&tails).enumerate();
            views.extend(strings.map(move |(row, (string, &digits))| {
                let tail = u128::from_le_bytes(digits) ^ punctuation;
                string[..TAIL_BYTES].copy_from_slice(&head.to_le_bytes());
                string[length - TAIL_BYTES..].copy_from_slice(&tail.to_le_bytes());
                let first_four = head as u32 | (tail as u32).unbounded_shl(8 * (length - TAIL_BYTES) as u32);
                ((start + row * length) as u128) << 96 | u128::from(first_four) << 32 | length as u128
            }));
        }
        Ok(())
    }
}

/// The first 16 bytes and the last, which may overlap.
fn ends_of(string: &[u8]) -> Option<(u128, u128)> {
    Some((u128::from_le_bytes(*string.first_chunk()?), u128::from_le_bytes(*string.last_chunk()?)))
}

/// Two digits to a byte, the first above the second, so that a counter's numbers are close together.
/// Returns whether all were digits.
fn pack(tails: &[Tail], ten: u8, packed: &mut [u8]) -> bool {
    let digits = tails.as_flattened();
    for (packed, &pair) in packed.iter_mut().zip(digits.as_chunks().0) {
        let pair = u16::from_le_bytes(pair);
        // Letters have bit 6 set, and their low bits count from one.
        let values = (pair & 0x0f0f) + (pair >> 6 & 0x0101) * 9;
        *packed = (values << 4 | values >> 8) as u8;
    }
    let is_digit = |byte: u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6);
    digits.iter().fold(true, |all, &byte| all & is_digit(byte))
}

fn unpack(packed: &[u8], ten: u8, tails: &mut [Tail]) {
    let digits = &mut tails.as_flattened_mut()[..2 * packed.len()];
    for (pair, &byte) in digits.as_chunks_mut().0.iter_mut().zip(packed) {
        *pair = ((u16::from(byte) >> 4 | u16::from(byte) << 8) & 0x0f0f).to_le_bytes();
    }
    digits.iter_mut().for_each(|digit| *digit = digit_of(*digit, ten));
}

/// The rows of a chunk, for as long as they all fit one pattern.
#[derive(Default)]
pub struct Serials {
    example: Vec<u8>,
    numbers: Vec<i64>,
}

impl Serials {
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.numbers)
    }

    /// Adds all the rows, of which `nulls` are null, or none of them.
    pub fn add(&mut self, rows: Views, nulls: usize) -> bool {
        if nulls * MIN_ROWS_FOR_EACH_NULL > rows.views.len() {
            return false;
        }
        if self.is_empty() {
            let Some(view) = rows.views.iter().find(|&&view| view != NULL) else { return false };
            // One byte too many is enough to have it refused.
            rows.bytes_from(view)[..(*view as u32 as usize).min(MAX_BYTES + 1)].clone_into(&mut self.example);
        }
        let (Some(pattern), start) = (Pattern::of(&self.example), self.numbers.len()) else { return false };
        let parse = |views| pattern.parse(Views { views, ..rows }, &self.example, &mut self.numbers);
        let all_fit = rows.views.chunks(STEP_ROWS).all(parse);
        if !all_fit {
            self.numbers.truncate(start);
        }
        all_fit
    }

    pub fn move_into(&mut self, list: &mut List) -> Result<()> {
        let Some(pattern) = Pattern::of(&self.example) else { return Ok(()) };
        for numbers in self.numbers.chunks(STEP_ROWS) {
            let numbers: Vec<_> = numbers.iter().map(|number| number.to_be_bytes()).collect();
            let (mut views, mut bytes) = (Vec::new(), Vec::new());
            pattern.format(&numbers, &mut views, &mut bytes)?;
            list.add(Views { views: &views, buffers: &[bytes.into()] })?;
        }
        self.numbers.clear();
        Ok(())
    }

    /// Writes the given rows, and forgets them all.
    pub fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) {
        parts.add_round(blocks, |_, output| {
            output.push(self.example.len() as u8);
            output.extend_from_slice(&self.example);
        });
        numbers::write(&self.numbers, blocks, parts);
        self.numbers.clear();
    }
}

/// Appends to `views` and `bytes` as a list's decoder does. Returns the strings' length.
pub fn read(input: &mut Input, rows: usize, views: &mut Vec<u128>, bytes: &mut Vec<u8>) -> Result<usize> {
    let length = usize::from(input.byte()?);
    let pattern =
        Pattern::of(input.take(length)?).ok_or_else(|| damaged("serial numbers have a wrong length"))?;
    runs::expand(input, rows, views, |input, rows, views| {
        let mut numbers = Vec::new();
        differences::read(input, rows, &mut numbers, i64::to_be_bytes)?;
        pattern.format(&numbers, views, bytes)
    })?;
    Ok(length)
}
