//! Strings one after another, less the prefix that they share:
//!
//! ```text
//! prefix length: u8, prefix, a lane of the remaining lengths, the remaining bytes (see `hexadecimal`)
//! ```

use arrow::array::MAX_INLINE_VIEW_LEN;
use crossdock_protocol::Result;

use super::{NULL, Views, check_size, hexadecimal};
use crate::block::damaged;
use crate::block::lane::{Lane, Packing};
use crate::block::wire::{Input, capacity_bytes};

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
    starts: Vec<u32>,
    lengths: Vec<u32>,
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

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.bytes) + capacity_bytes(&self.offsets)
    }

    pub fn get(&self, row: usize) -> &[u8] {
        match self.common_length() {
            Some(length) => &self.bytes[row * length..][..length],
            None => &self.bytes[self.offsets[row] as usize..self.offsets[row + 1] as usize],
        }
    }

    /// A null equals an empty string. Beside one of those there is no prefix, so both are stored alike.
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

    /// Appends the given rows as a list, given [`Self::prefix`]. A null comes back as the prefix.
    pub fn write(&self, rows: &[u32], prefix: &[u8], scratch: &mut Scratch, output: &mut Vec<u8>) {
        output.push(prefix.len() as u8);
        output.extend_from_slice(prefix);
        let prefix = prefix.len();
        let Scratch { starts, lengths, gathered } = scratch;
        let gathered = if let Some(length) = self.common_length() {
            let rest = length - prefix;
            Packing::between(rest as i64, rest as i64).write(rows, |_| rest as i64, output);
            let spans = rows.iter().map(move |&row| (row as usize * length + prefix, rest));
            gather(&self.bytes, spans, rest * rows.len(), gathered)
        } else {
            self.find(rows, prefix as u32, starts, lengths);
            // The block's own bounds: a few nulls elsewhere in the chunk should not widen its lane.
            let (shortest, longest) = (lengths.iter().copied().min(), lengths.iter().copied().max());
            let packing = Packing::between(shortest.unwrap_or(0).into(), longest.unwrap_or(0).into());
            packing.write(lengths, |length| length as i64, output);
            let spans =
                starts.iter().zip(&*lengths).map(|(&start, &length)| (start as usize, length as usize));
            gather(&self.bytes, spans, lengths.iter().sum::<u32>() as usize, gathered)
        };
        hexadecimal::write(gathered, output);
    }

    /// Where the rows' strings lie, less the prefix.
    fn find(&self, rows: &[u32], prefix: u32, starts: &mut Vec<u32>, lengths: &mut Vec<u32>) {
        starts.resize(rows.len(), 0);
        lengths.resize(rows.len(), 0);
        let offsets = self.offsets.as_slice();
        for ((&row, start), length) in rows.iter().zip(starts).zip(lengths) {
            let span = &offsets[row as usize..row as usize + 2];
            (*start, *length) = (span[0] + prefix, (span[1] - span[0]).saturating_sub(prefix));
        }
    }

    /// With one, a string is found without a look at `offsets`, which would be a cache miss.
    fn common_length(&self) -> Option<usize> {
        (self.shortest == self.longest && !self.any_null).then_some(self.longest)
    }

    /// What every string that is not null begins with: only ASCII, so that it is valid text by itself.
    /// This reads all the strings in order, which also brings them into the cache for `write`.
    pub fn prefix(&self) -> &[u8] {
        let mut starts =
            self.offsets.windows(2).filter(|span| span[0] < span[1]).map(|span| span[0] as usize);
        let Some(first) = starts.next() else { return &[] };
        // A head may run into the next string, but the prefix is no longer than the shortest.
        let head = head_at(&self.bytes, first);
        let not_ascii = head & u128::from_le_bytes([0x80; MAX_PREFIX_BYTES]);
        let unusable = starts.fold(not_ascii, |bits, start| bits | (head ^ head_at(&self.bytes, start)));
        &self.bytes[first..][..(unusable.trailing_zeros() as usize / 8).min(self.shortest)]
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
    /// Appends the strings to `bytes`, and views of them, with `bytes` as buffer 0, to `views`.
    /// Returns the longest one's length.
    pub fn read(
        &mut self,
        input: &mut Input,
        rows: usize,
        views: &mut Vec<u128>,
        bytes: &mut Vec<u8>,
    ) -> Result<usize> {
        let (mut head, prefix) = ([0; MAX_PREFIX_BYTES], usize::from(input.byte()?));
        head.get_mut(..prefix)
            .ok_or_else(|| damaged("a prefix is too long"))?
            .copy_from_slice(input.take(prefix)?);
        self.lengths.clear();
        Lane::read(input, rows)?.unpack(&mut self.lengths, |length| length as u32);
        let total: usize = self.lengths.iter().map(|&length| length as usize).sum();
        let mut rests = hexadecimal::read(input, total, &mut self.scratch)?;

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
        Ok(self.lengths.iter().copied().max().map_or(0, |longest| longest as usize + prefix))
    }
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
