//! Strings one after another, less the prefix that they share:
//!
//! ```text
//! prefix length: u8, prefix, the remaining lengths as `integers`, the remaining bytes
//! ```
//!
//! Those bytes are raw, `hexadecimal` or `fsst`, as the byte before them says.

use arrow::array::MAX_INLINE_VIEW_LEN;
use crossdock_keys::{prefetch, same_bytes};
use crossdock_protocol::Result;

use super::fsst::{self, Symbols};
use super::hexadecimal::{self, TENS};
use super::views::{Text, Views, check_size};
use crate::block::integers;
use crate::block::wire::{Input, capacity_bytes, damaged};

const RAW: u8 = 0;
const FSST: u8 = 1;
const MAX_PREFIX_BYTES: usize = 16;
/// A short string is copied as this many bytes, which is two instructions where its exact length
/// would be a call. Every buffer that is copied into has this much room after its last string.
const STRIDE: usize = 64;

/// Where a string starts in a [`List`], and its length.
pub type Span = [i64; 2];

#[derive(Default)]
pub struct List {
    /// Longer than its strings, and never shortened, so that it is not zeroed again for each chunk.
    bytes: Vec<u8>,
    end: usize,
}

impl List {
    /// All the strings, one after another.
    pub fn text(&self) -> &[u8] {
        &self.bytes[..self.end]
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.bytes)
    }

    pub fn get(&self, [start, length]: Span) -> &[u8] {
        &self.bytes[start as usize..][..length as usize]
    }

    #[inline]
    pub fn are_equal(&self, span: Span, other: Span) -> bool {
        span[1] == other[1] && same_bytes(self.get(span), self.get(other))
    }

    pub fn clear(&mut self) {
        self.end = 0;
    }

    /// Returns where each string starts, and their lengths.
    pub fn add(&mut self, rows: &Views) -> Result<[Vec<i32>; 2]> {
        let lengths: Vec<i32> = rows.views.iter().map(|&view| view as i32).collect();
        let mut end = self.extend(lengths.iter().map(|&length| length as u32 as usize).sum())?;
        let bytes = self.bytes.as_mut_slice();
        let starts = rows.views.iter().map(move |view| {
            let start = end;
            let length = *view as u32 as usize;
            if length <= MAX_INLINE_VIEW_LEN as usize {
                bytes[start..start + 16].copy_from_slice(&(view >> 32).to_le_bytes());
            } else {
                copy(rows.bytes_from(view), length, &mut bytes[start..]);
            }
            end += length;
            start as i32
        });
        Ok([starts.collect(), lengths])
    }

    pub fn add_one(&mut self, value: &[u8]) -> Result<Span> {
        let start = self.extend(value.len())?;
        self.bytes[start..self.end].copy_from_slice(value);
        Ok([start as i64, value.len() as i64])
    }

    /// Appends the given strings as a list. `gathered` is only a buffer.
    pub fn write(&self, spans: &[Span], symbols: &Symbols, gathered: &mut Vec<u8>, output: &mut Vec<u8>) {
        let prefix = self.prefix(spans);
        output.push(prefix.len() as u8);
        output.extend_from_slice(prefix);
        let rests = spans
            .iter()
            .map(|&[start, length]| (start as usize + prefix.len(), length as usize - prefix.len()));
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

    /// Asks for the strings to be brought into the cache, many at a time.
    pub fn prefetch(&self, spans: &[Span]) {
        for &[start, length] in spans {
            prefetch(&self.bytes, start as usize);
            prefetch(&self.bytes, (start + length) as usize);
        }
    }

    /// What all these strings begin with.
    fn prefix(&self, spans: &[Span]) -> &[u8] {
        let Some(&[first, _]) = spans.first() else { return &[] };
        let head = head_at(&self.bytes, first as usize);
        let mut shared = MAX_PREFIX_BYTES as i64;
        for &[start, length] in spans {
            // A head may run into the next string, but the prefix is no longer than the shortest.
            let differing = head ^ head_at(&self.bytes, start as usize);
            shared = shared.min(length).min((differing.trailing_zeros() / 8).into());
            if shared == 0 {
                break;
            }
        }
        self.get([first, shared])
    }

    /// Makes room for more bytes, and returns where they start.
    fn extend(&mut self, bytes: usize) -> Result<usize> {
        let start = self.end;
        check_size(start + bytes)?;
        self.end += bytes;
        self.bytes.resize(self.bytes.len().max(self.end + STRIDE), 0);
        Ok(start)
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
