//! Identifiers, such as `Customer#000012345` or `2024-07-A1F3-0099`: strings of one length that differ only in some
//! decimal or hexadecimal digits. Each is held as one integer, with four bits for a digit.
//!
//! The digits must lie within a window of 16 bytes. Any other byte of the window counts as the digit zero.

use std::sync::Arc;

use arrow::array::{Array, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};

use crate::integers::Integers;

const WINDOW_BYTES: usize = 16;
/// A shorter string lies wholly in its view, where it is as cheap to move and compare as a number.
const MIN_BYTES: usize = MAX_INLINE_VIEW_LEN as usize + 1;
const MAX_BYTES: usize = 2 * WINDOW_BYTES;
/// Strings are converted this many at a time, in a buffer that stays in the nearest cache.
const STEP_ROWS: usize = 128;
const SAMPLE_ROWS: usize = 32;

type Window = [u8; WINDOW_BYTES];

/// Under equal templates, strings compare as their numbers do when those are taken as unsigned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Template {
    /// The string whose digits are all zero, padded with zero bytes. It is UTF-8.
    zero: [u8; MAX_BYTES],
    length: usize,
    /// One bit for each byte of a string, set if the byte is a digit.
    digits: u32,
    /// The letter that stands for ten.
    ten: u8,
}

impl Template {
    /// A template that all of `sample` fits. Similar samples give equal templates, since a position that could be a
    /// digit counts as one even if it does not vary.
    pub fn infer(sample: &[&[u8]]) -> Option<Self> {
        let first = *sample.first()?;
        if !Self::allows_length(first.len()) || sample.iter().any(|string| string.len() != first.len()) {
            return None;
        }
        let positions = |test: &dyn Fn(u8, u8) -> bool| {
            let found =
                (0..first.len()).filter(|&at| sample.iter().any(|string| test(string[at], first[at])));
            found.fold(0_u32, |mask, at| mask | 1 << at)
        };
        let varying = positions(&|byte, first| byte != first);
        [(b'A', 0), (b'A', 6), (b'a', 6)].into_iter().find_map(|(ten, letters)| {
            let others = positions(&|byte, _| !byte.is_ascii_digit() && byte.wrapping_sub(ten) >= letters);
            let possible = !others & u32::MAX >> (MAX_BYTES - first.len());
            let digits = possible & u32::MAX << window_start(possible);
            Self::new(first, digits, ten).filter(|_| varying & !digits == 0)
        })
    }

    pub fn allows_length(length: usize) -> bool {
        (MIN_BYTES..=MAX_BYTES).contains(&length)
    }

    fn new(example: &[u8], digits: u32, ten: u8) -> Option<Self> {
        let is_valid = Self::allows_length(example.len())
            && matches!(ten, b'A' | b'a')
            && (1..=example.len()).contains(&digits_end(digits))
            && digits.trailing_zeros() as usize >= window_start(digits);
        let byte =
            |at: usize| if digits >> at & 1 == 1 { b'0' } else { example.get(at).copied().unwrap_or(0) };
        let zero = std::array::from_fn(byte);
        (is_valid && str::from_utf8(&zero).is_ok()).then_some(Self {
            zero,
            length: example.len(),
            digits,
            ten,
        })
    }

    /// The length of every string.
    pub fn length(&self) -> usize {
        self.length
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let literals = (0..self.length).filter(|at| self.digits >> at & 1 == 0).map(|at| self.zero[at]);
        self.digits.to_le_bytes().into_iter().chain([self.ten]).chain(literals).collect()
    }

    /// `None` if the bytes are not those of a template.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (digits, rest) = bytes.split_first_chunk()?;
        let (&ten, literals) = rest.split_first()?;
        let digits = u32::from_le_bytes(*digits);
        let length = literals.len() + digits.count_ones() as usize;
        let mut literals = literals.iter().copied();
        let byte_at =
            |at: usize| if digits.unbounded_shr(at as u32) & 1 == 1 { Some(b'0') } else { literals.next() };
        Self::new(&(0..length).map(byte_at).collect::<Option<Vec<u8>>>()?, digits, ten)
    }

    /// `None` if the string does not fit.
    pub fn parse(&self, string: &[u8]) -> Option<i64> {
        let mut numbers = Vec::new();
        self.parse_all([string].into_iter(), &mut numbers).then(|| numbers[0])
    }

    /// Appends the strings' numbers, and returns whether they all fit. If not, what was appended means nothing.
    #[inline]
    pub fn parse_all<'a>(
        &self,
        mut strings: impl ExactSizeIterator<Item = &'a [u8]>,
        numbers: &mut Vec<i64>,
    ) -> bool {
        let length = self.length;
        let [head, tail, window] =
            [0, length.saturating_sub(WINDOW_BYTES), window_start(self.digits)].map(|start| self.span(start));
        let zeros = u128::from_le_bytes([b'0'; WINDOW_BYTES]) & !window.digits;
        let mut windows = [[0; WINDOW_BYTES]; STEP_ROWS];
        numbers.reserve(strings.len());
        while strings.len() > 0 {
            let windows = &mut windows[..strings.len().min(STEP_ROWS)];
            let mut head_changes = 0;
            let mut tail_changes = 0;
            for (digits, string) in windows.iter_mut().zip(&mut strings) {
                if string.len() != length {
                    return false;
                }
                head_changes |= head.read(string) ^ head.zero;
                tail_changes |= tail.read(string) ^ tail.zero;
                *digits = (window.read(string) & window.digits | zeros).to_le_bytes();
            }
            if head_changes & !head.digits != 0
                || tail_changes & !tail.digits != 0
                || !self.pack(windows, numbers)
            {
                return false;
            }
        }
        true
    }

    /// Appends each window's number, and returns whether all their bytes were digits.
    fn pack(&self, windows: &[Window], numbers: &mut Vec<i64>) -> bool {
        let bytes = windows.as_flattened();
        let mut packed = [[0; 8]; STEP_ROWS];
        for (byte, &pair) in packed.as_flattened_mut().iter_mut().zip(bytes.as_chunks().0) {
            // Letters have bit 6 set, and their low bits count from one.
            let pair = u16::from_le_bytes(pair);
            let nibbles = (pair & 0x0f0f) + 9 * (pair >> 6 & 0x0101);
            *byte = (nibbles << 4 | nibbles >> 8) as u8;
        }
        let shift = self.unused_bits();
        numbers
            .extend(packed[..windows.len()].iter().map(|&bytes| (u64::from_be_bytes(bytes) >> shift) as i64));
        let excess = |byte: u8| {
            byte.wrapping_sub(b'0').saturating_sub(9).min(byte.wrapping_sub(self.ten).saturating_sub(5))
        };
        bytes.iter().fold(0, |any, &byte| any | excess(byte)) == 0
    }

    /// The inverse of [`Self::pack`].
    fn unpack(&self, numbers: &[i64], windows: &mut [Window; STEP_ROWS]) {
        let shift = self.unused_bits();
        let mut packed = [[0; 8]; STEP_ROWS];
        packed.iter_mut().zip(numbers).for_each(|(bytes, number)| *bytes = (number << shift).to_be_bytes());
        let bytes = windows[..numbers.len()].as_flattened_mut();
        for (pair, &byte) in bytes.as_chunks_mut().0.iter_mut().zip(packed.as_flattened()) {
            *pair = ((u16::from(byte) >> 4 | u16::from(byte) << 8) & 0x0f0f).to_le_bytes();
        }
        let letters = self.ten - 10;
        bytes.iter_mut().for_each(|nibble| *nibble += if *nibble < 10 { b'0' } else { letters });
    }

    pub fn spell(&self, numbers: &Integers) -> StringViewArray {
        let spell = |numbers: &[i64]| self.spell_bytes(numbers);
        // SAFETY: the strings are too long to be inlined. They are UTF-8: `zero` is, and only ASCII replaces its ASCII digits.
        unsafe { strings_of_one_length(self.length, &numbers.to_i64(), spell, numbers.nulls().cloned()) }
    }

    /// The strings, one directly after another.
    pub fn spell_bytes(&self, numbers: &[i64]) -> Vec<u8> {
        let window = self.span(window_start(self.digits));
        let literals = window.zero & !window.digits;
        let mut windows = [[0; WINDOW_BYTES]; STEP_ROWS];
        // Each string is written with its padding, which the next one overwrites.
        let mut bytes = vec![0; numbers.len() * self.length + MAX_BYTES];
        let mut end = 0;
        for numbers in numbers.chunks(STEP_ROWS) {
            self.unpack(numbers, &mut windows);
            for &digits in &windows[..numbers.len()] {
                let string = &mut bytes[end..end + MAX_BYTES];
                string.copy_from_slice(&self.zero);
                let filled = u128::from_le_bytes(digits) & window.digits | literals;
                string[window.start..][..WINDOW_BYTES].copy_from_slice(&filled.to_le_bytes());
                end += self.length;
            }
        }
        bytes.truncate(end);
        bytes
    }

    /// The bits of the window's number that follow the last digit. They are shifted out, to keep numbers small.
    fn unused_bits(&self) -> usize {
        4 * WINDOW_BYTES.saturating_sub(digits_end(self.digits))
    }

    fn span(&self, start: usize) -> Span {
        let mask = std::array::from_fn(|at| if self.digits >> (start + at) & 1 == 1 { u8::MAX } else { 0 });
        let zero = std::array::from_fn(|at| self.zero[start + at]);
        Span { start, zero: u128::from_le_bytes(zero), digits: u128::from_le_bytes(mask) }
    }
}

/// # Safety
/// `spell` must give one UTF-8 string of `length` bytes for each value, and that must be too long for a view to hold.
/// `nulls` must have a bit for each value.
pub(crate) unsafe fn strings_of_one_length<T>(
    length: usize,
    values: &[T],
    spell: impl Fn(&[T]) -> Vec<u8>,
    nulls: Option<NullBuffer>,
) -> StringViewArray {
    let mut views = Vec::with_capacity(values.len());
    let buffer_of = |(index, values): (usize, &[T])| {
        let bytes = spell(values);
        let common = (index as u128) << 64 | length as u128;
        views.extend(bytes.chunks_exact(length).enumerate().map(|(row, string)| {
            let prefix = u32::from_le_bytes([string[0], string[1], string[2], string[3]]);
            ((row * length) as u128) << 96 | u128::from(prefix) << 32 | common
        }));
        Buffer::from(bytes)
    };
    // A view's offset has 31 bits.
    let buffers: Arc<[Buffer]> =
        values.chunks(i32::MAX as usize / length).enumerate().map(buffer_of).collect();
    // SAFETY: each view has the length, the first bytes and the place of a string in `buffers`.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers, nulls) }
}

fn digits_end(digits: u32) -> usize {
    (u32::BITS - digits.leading_zeros()) as usize
}

fn window_start(digits: u32) -> usize {
    digits_end(digits).saturating_sub(WINDOW_BYTES)
}

/// Sixteen bytes of a template.
struct Span {
    start: usize,
    zero: u128,
    /// All bits are set in the bytes that are digits.
    digits: u128,
}

impl Span {
    /// The same bytes of a string. A string of under 16 bytes has only the span that starts at zero, and is padded.
    #[inline(always)]
    fn read(&self, string: &[u8]) -> u128 {
        if let Some(bytes) = string[self.start..].first_chunk() {
            return u128::from_le_bytes(*bytes);
        }
        let half = |bytes: Option<&[u8; 8]>| bytes.map_or(0, |&bytes| u128::from(u64::from_le_bytes(bytes)));
        half(string.first_chunk()) | half(string.last_chunk()) << (8 * (string.len() - 8))
    }
}

/// Strings that all fit one template.
#[derive(Clone, Debug)]
pub struct Templated {
    pub(crate) template: Arc<Template>,
    pub(crate) numbers: Integers,
}

impl Templated {
    /// `None` unless all the strings fit the template of a sample of them.
    pub fn of(strings: &StringViewArray) -> Option<Self> {
        let step = strings.len().div_ceil(SAMPLE_ROWS).max(1);
        let sampled = (0..strings.len()).step_by(step).filter(|&row| strings.is_valid(row));
        let sample: Vec<_> = sampled.map(|row| strings.value(row).as_bytes()).collect();
        Self::under(Arc::new(Template::infer(&sample)?), strings)
    }

    /// `None` unless all the strings fit `template`.
    pub fn under(template: Arc<Template>, strings: &StringViewArray) -> Option<Self> {
        let filler = &template.zero[..template.length];
        let mut numbers = Vec::new();
        let all_fit = template
            .parse_all(strings.iter().map(|string| string.map_or(filler, str::as_bytes)), &mut numbers);
        all_fit.then(|| Self { numbers: Integers::measured(numbers, strings.nulls().cloned()), template })
    }

    pub fn template(&self) -> &Arc<Template> {
        &self.template
    }

    pub fn numbers(&self) -> &Integers {
        &self.numbers
    }
}
