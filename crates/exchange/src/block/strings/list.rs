//! Strings one after another, less the prefix that they share:
//!
//! ```text
//! prefix length: u8, prefix, the remaining lengths as `integers`, the remaining bytes
//! ```
//!
//! Those bytes are raw, `hexadecimal` or `fsst`, as the byte before them says.

use arrow::array::MAX_INLINE_VIEW_LEN;
use crossdock_protocol::Result;

use super::fsst::{self, Symbols};
use super::hexadecimal::{self, TENS};
use super::{NULL, Text, Views, check_size};
use crate::block::wire::{Input, capacity_bytes};
use crate::block::{damaged, integers};

const RAW: u8 = 0;
const FSST: u8 = 1;
const MAX_PREFIX_BYTES: usize = 16;
/// A short string is copied as this many bytes, which is one instruction where its exact length
/// would be a call. Every buffer that is copied into has this much room after its last string.
const STRIDE: usize = 32;

pub struct List {
    /// Longer than its strings, and never shortened, so that it is not zeroed again for each chunk.
    bytes: Vec<u8>,
    /// Where each string starts, and then where the last one ends.
    offsets: Vec<u32>,
    /// Of the strings that are not null.
    shortest: usize,
    longest: usize,
    any_null: bool,
}

/// Buffers that [`List::write`] uses again for each block.
#[derive(Default)]
pub struct Scratch {
    /// Each string's start and length.
    spans: Vec<(usize, usize)>,
    gathered: Vec<u8>,
}

impl Default for List {
    fn default() -> Self {
        let (bytes, offsets) = (Vec::new(), vec![0]);
        Self { bytes, offsets, shortest: usize::MAX, longest: 0, any_null: false }
    }
}

impl List {
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn bytes(&self) -> usize {
        self.offsets[self.len()] as usize
    }

    /// All the strings, one after another.
    pub fn text(&self) -> &[u8] {
        &self.bytes[..self.bytes()]
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.bytes) + capacity_bytes(&self.offsets)
    }

    pub fn get(&self, row: usize) -> &[u8] {
        let (start, length) = self.span_of(row);
        &self.bytes[start..start + length]
    }

    #[inline]
    pub fn are_equal(&self, row: usize, other: usize) -> bool {
        let (left, right) = (self.get(row), self.get(other));
        // Two overlapping loads from each save a call, for the lengths that identifiers have.
        match (
            left.first_chunk::<16>().zip(left.last_chunk::<16>()),
            right.first_chunk().zip(right.last_chunk()),
        ) {
            (Some(left_ends), Some(right_ends)) if left.len() <= 32 => {
                left.len() == right.len() && left_ends == right_ends
            }
            _ => left == right,
        }
    }

    pub fn clear(&mut self) {
        let (bytes, mut offsets) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.offsets));
        offsets.truncate(1);
        *self = Self { bytes, offsets, ..Self::default() };
    }

    pub fn add(&mut self, rows: Views) -> Result<()> {
        let mut end = self.bytes();
        self.make_room(rows.views.iter().map(|&view| (view != NULL).then_some(view as u32 as usize)))?;
        let bytes = self.bytes.as_mut_slice();
        self.offsets.extend(rows.views.iter().map(move |view| {
            let length = *view as u32 as usize;
            if length <= MAX_INLINE_VIEW_LEN as usize {
                bytes[end..end + 16].copy_from_slice(&(view >> 32).to_le_bytes());
            } else {
                copy(rows.bytes_from(view), length, &mut bytes[end..]);
            }
            end += length;
            end as u32
        }));
        Ok(())
    }

    /// `None` is a null.
    pub fn add_one(&mut self, value: Option<&[u8]>) -> Result<()> {
        let (start, bytes) = (self.bytes(), value.unwrap_or_default());
        self.make_room([value.map(<[u8]>::len)].into_iter())?;
        self.bytes[start..start + bytes.len()].copy_from_slice(bytes);
        self.offsets.push((start + bytes.len()) as u32);
        Ok(())
    }

    /// Appends the given rows as a list. A null comes back as an empty string.
    pub fn write(&self, rows: &[u32], symbols: &Symbols, scratch: &mut Scratch, output: &mut Vec<u8>) {
        let Scratch { spans, gathered } = scratch;
        spans.clear();
        spans.extend(rows.iter().map(|&row| self.span_of(row as usize)));
        let prefix = self.prefix(spans);
        output.push(prefix.len() as u8);
        output.extend_from_slice(prefix);
        let rests = spans.iter().map(|&(start, length)| (start + prefix.len(), length - prefix.len()));
        integers::write(&mut rests.clone().map(|(_, length)| length as i64).collect(), output);
        let text = gather(&self.bytes, rests.clone(), rests.map(|(_, length)| length).sum(), gathered);
        if hexadecimal::try_write(text, output) {
            return;
        }
        output.push(FSST);
        if !symbols.try_write(text, output) {
            output.pop();
            output.push(RAW);
            output.extend_from_slice(text);
        }
    }

    /// A string's start and length.
    fn span_of(&self, row: usize) -> (usize, usize) {
        match self.common_length() {
            Some(length) => (row * length, length),
            None => (self.offsets[row] as usize, (self.offsets[row + 1] - self.offsets[row]) as usize),
        }
    }

    /// With one, a string is found without a look at `offsets`, which would be a cache miss.
    fn common_length(&self) -> Option<usize> {
        (self.shortest == self.longest && !self.any_null).then_some(self.longest)
    }

    /// What all these strings begin with. Finding it also brings them into the cache, many at a time.
    fn prefix(&self, spans: &[(usize, usize)]) -> &[u8] {
        let Some(&(first, _)) = spans.first() else { return &[] };
        // A head may run into the next string, but the prefix is no longer than the shortest.
        let shortest = spans.iter().map(|&(_, length)| length).min().unwrap_or(0);
        let head = head_at(&self.bytes, first);
        let differing = spans.iter().fold(0, |bits, &(start, _)| bits | (head ^ head_at(&self.bytes, start)));
        &self.bytes[first..][..(differing.trailing_zeros() as usize / 8).min(shortest)]
    }

    /// For strings of these lengths, which are about to be added. `None` is a null.
    fn make_room(&mut self, lengths: impl Iterator<Item = Option<usize>>) -> Result<()> {
        let (mut end, mut shortest, mut longest, mut any_null) =
            (self.bytes(), self.shortest, self.longest, self.any_null);
        for length in lengths {
            end += length.unwrap_or(0);
            (shortest, longest) =
                (shortest.min(length.unwrap_or(usize::MAX)), longest.max(length.unwrap_or(0)));
            any_null |= length.is_none();
        }
        check_size(end)?;
        (self.shortest, self.longest, self.any_null) = (shortest, longest, any_null);
        self.bytes.resize(self.bytes.len().max(end + STRIDE), 0);
        Ok(())
    }
}

#[derive(Default)]
pub struct ListDecoder {
    lengths: Vec<u32>,
    scratch: Vec<u8>,
}

impl ListDecoder {
    /// Appends the strings to `text`, and views of them to `views`.
    pub fn read(
        &mut self,
        input: &mut Input,
        rows: usize,
        views: &mut Vec<u128>,
        text: &mut Text,
    ) -> Result<()> {
        let bytes = text.bytes.get();
        let (mut head, prefix) = ([0; MAX_PREFIX_BYTES], usize::from(input.byte()?));
        head.get_mut(..prefix)
            .ok_or_else(|| damaged("a prefix is too long"))?
            .copy_from_slice(input.take(prefix)?);
        self.lengths.clear();
        integers::read(input, rows, &mut self.lengths, |length| length as u32)?;
        let total: usize = self.lengths.iter().map(|&length| length as usize).sum();
        let mut rests = read_bytes(input, total, &mut self.scratch)?;

        let (start, end) = (bytes.len(), bytes.len() + total + rows * prefix);
        check_size(end)?;
        if prefix == 0 {
            bytes.extend_from_slice(rests);
            bytes.resize(end + STRIDE, 0);
        } else {
            bytes.resize(end + STRIDE, 0);
            let mut free = &mut bytes[start..];
            for length in self.lengths.iter().map(|&length| length as usize) {
                free[..MAX_PREFIX_BYTES].copy_from_slice(&head);
                copy(rests, length, &mut free[prefix..]);
                (rests, free) = (&rests[length..], &mut free[prefix + length..]);
            }
        }
        let (written, mut next) = (bytes.as_slice(), start);
        views.extend(self.lengths.iter().map(move |&length| {
            let (offset, length) = (next, length + prefix as u32);
            next += length as usize;
            view_of(head_at(written, offset), length, offset as u32)
        }));
        bytes.truncate(end);
        let longest = self.lengths.iter().copied().max().map_or(0, |longest| longest as usize + prefix);
        text.note(&views[views.len() - rows..], longest);
        Ok(())
    }
}

/// Gives back exactly `length` bytes.
fn read_bytes<'a, 'block: 'a>(
    input: &mut Input<'block>,
    length: usize,
    scratch: &'a mut Vec<u8>,
) -> Result<&'a [u8]> {
    match input.byte()? {
        RAW => return input.take(length),
        FSST => fsst::read(input, length, scratch)?,
        ten if TENS.contains(&ten) => hexadecimal::read(input, ten, length, scratch)?,
        _ => return Err(damaged("strings have an unknown encoding")),
    }
    Ok(scratch)
}

/// `spans` are starts and lengths, and the lengths add up to `total`.
#[inline(never)]
fn gather<'a>(
    bytes: &[u8],
    spans: impl Iterator<Item = (usize, usize)>,
    total: usize,
    scratch: &'a mut Vec<u8>,
) -> &'a [u8] {
    scratch.resize(scratch.len().max(total + STRIDE), 0);
    let mut free = scratch.as_mut_slice();
    for (start, length) in spans {
        copy(&bytes[start..], length, free);
        free = &mut free[length..];
    }
    &scratch[..total]
}

fn view_of(head: u128, length: u32, offset: u32) -> u128 {
    if length <= MAX_INLINE_VIEW_LEN {
        (head & !(u128::MAX << (8 * length))) << 32 | u128::from(length)
    } else {
        u128::from(offset) << 96 | u128::from(head as u32) << 32 | u128::from(length)
    }
}

fn head_at(bytes: &[u8], offset: usize) -> u128 {
    u128::from_le_bytes(bytes[offset..offset + 16].try_into().expect("sixteen bytes"))
}

/// Copies `length` bytes, and perhaps more.
#[inline(always)]
fn copy(from: &[u8], length: usize, to: &mut [u8]) {
    match (from.first_chunk::<STRIDE>(), to.first_chunk_mut::<STRIDE>()) {
        (Some(from), Some(to)) if length <= STRIDE => *to = *from,
        _ => copy_exactly(from, length, to),
    }
}

/// Kept apart, or the compiler merges both copies into one call with a variable length.
#[inline(never)]
fn copy_exactly(from: &[u8], length: usize, to: &mut [u8]) {
    to[..length].copy_from_slice(&from[..length]);
}
