//! Orders rows by byte-string keys, of which none is a prefix of another.
//!
//! Most bits of an encoded key are the same in every row: null markers, the high bits of integers,
//! shared prefixes. So the first 96 bits that do differ are packed above the row's id in one 128-bit
//! entry, and the entries are radix sorted as plain numbers. Rows that then tie are treated the same
//! way from where the packing stopped. The cost hardly depends on the types or on the input's order.

use std::ops::Range;

use crossdock_keys::prefetch;
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::gather::PREFETCH_DISTANCE;

/// A row's id in the low 32 bits. The rest is this module's to use.
pub(super) type Entry = u128;

const PREFIX_BITS: u32 = 96;

/// How far ahead one round looks for bits that differ.
const WINDOW_WORDS: usize = 6;

/// Up to this many rows are simply compared.
const FEW_KEYS: usize = 16;
const FEW_ENTRIES: usize = 16;

/// More buckets than this would not all stay in the first-level cache.
const MAX_RADIX_BITS: u32 = 11;

pub(super) fn sort<'a>(
    entries: &mut [Entry],
    key: impl Fn(u32) -> Key<'a>,
    resources: &Resources,
) -> Result<()> {
    let mut scratch = vec![0; entries.len()];
    // Ranges of entries whose keys agree before some offset.
    let mut tied: Vec<(Range<usize>, usize)> = vec![(0..entries.len(), 0)];
    while let Some((range, offset)) = tied.pop() {
        let entries = &mut entries[range.clone()];
        let (window, longest) = Window::survey(entries, offset, &key, resources)?;
        for chunk in entries.chunks_mut(BATCH_ROWS) {
            resources.check()?;
            chunk.iter_mut().for_each(|entry| {
                *entry = window.prefix(key(*entry as u32).words_at(offset)) << 32 | (*entry as u32 as Entry)
            });
        }
        radix_sort(entries, &mut scratch[..range.len()], resources)?;
        if window.end >= longest {
            continue;
        }
        let mut start = range.start;
        for tie in entries.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
            if tie.len() > FEW_KEYS {
                tied.push((start..start + tie.len(), window.end));
            } else if tie.len() > 1 {
                resources.check()?;
                tie.sort_unstable_by_key(|&entry| key(entry as u32).own_bytes());
            }
            start += tie.len();
        }
    }
    Ok(())
}

/// The bits of a stretch of the keys that go into the entries.
struct Window {
    /// The index of each word that has any, and a mask of them.
    words: Vec<(usize, u64)>,
    /// Keys with equal prefixes agree before this offset.
    end: usize,
}

impl Window {
    /// Also returns the length of the longest key.
    fn survey<'a>(
        entries: &[Entry],
        offset: usize,
        key: impl Fn(u32) -> Key<'a>,
        resources: &Resources,
    ) -> Result<(Self, usize)> {
        let first = entries.first().map_or([0; WINDOW_WORDS], |&entry| key(entry as u32).words_at(offset));
        let mut differing = [0; WINDOW_WORDS];
        let mut longest = 0;
        for chunk in entries.chunks(BATCH_ROWS) {
            resources.check()?;
            for (position, &entry) in chunk.iter().enumerate() {
                // After the first round, the keys of neighbouring entries lie anywhere.
                if let Some(&ahead) = chunk.get(position + PREFETCH_DISTANCE).filter(|_| offset > 0) {
                    let ahead = key(ahead as u32).bytes;
                    prefetch(ahead, offset);
                    prefetch(ahead, offset + 8 * WINDOW_WORDS - 1);
                }
                let key = key(entry as u32);
                longest = key.length.max(longest);
                let words = key.words_at(offset);
                for index in 0..WINDOW_WORDS {
                    differing[index] |= words[index] ^ first[index];
                }
            }
        }
        Ok((Self::choose(differing.map(u64::from_be), offset), longest))
    }

    fn choose(differing: [u64; WINDOW_WORDS], offset: usize) -> Self {
        let mut window = Self { words: Vec::new(), end: offset + 8 * WINDOW_WORDS };
        let mut room = PREFIX_BITS;
        for (index, all) in differing.into_iter().enumerate().filter(|&(_, all)| all != 0) {
            let mut mask = all;
            while mask.count_ones() > room {
                mask &= mask - 1;
            }
            room -= mask.count_ones();
            window.words.push((index, mask));
            if mask != all {
                window.end = offset + 8 * index + (all ^ mask).leading_zeros() as usize / 8;
                break;
            }
        }
        window
    }

    #[inline(always)]
    fn prefix(&self, words: [u64; WINDOW_WORDS]) -> u128 {
        self.words.iter().fold(0, |prefix, &(index, mask)| {
            prefix << mask.count_ones() | u128::from(extract_bits(u64::from_be(words[index]), mask))
        })
    }
}

/// A row's key, which is the first `length` of these bytes. Those after it let it be read in one fixed-size piece.
#[derive(Clone, Copy)]
pub(super) struct Key<'a> {
    pub bytes: &'a [u8],
    pub length: usize,
}

impl<'a> Key<'a> {
    fn own_bytes(self) -> &'a [u8] {
        &self.bytes[..self.length]
    }

    /// The bytes from `offset` on, in their order in memory, and with zeros past the key's end.
    #[inline(always)]
    fn words_at(self, offset: usize) -> [u64; WINDOW_WORDS] {
        const BYTES: usize = 8 * WINDOW_WORDS;
        static MASKS: [[u8; BYTES]; 2] = [[u8::MAX; BYTES], [0; BYTES]];
        let rest = self.bytes.get(offset..).unwrap_or_default();
        let mut padded;
        let bytes = match rest.first_chunk::<BYTES>() {
            Some(bytes) => bytes,
            None => {
                padded = [0; BYTES];
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            }
        };
        let mask = &MASKS.as_flattened()[BYTES - self.length.saturating_sub(offset).min(BYTES)..][..BYTES];
        let word = |bytes: &[u8], index: usize| u64::from_ne_bytes(bytes.as_chunks().0[index]);
        std::array::from_fn(|index| word(bytes, index) & word(mask, index))
    }
}

/// The bits of `word` that `mask` selects, moved together at the low end.
#[cfg(all(target_arch = "x86_64", target_feature = "bmi2"))]
fn extract_bits(word: u64, mask: u64) -> u64 {
    // SAFETY: this is compiled only for processors that have the instruction.
    unsafe { std::arch::x86_64::_pext_u64(word, mask) }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "bmi2")))]
fn extract_bits(word: u64, mut mask: u64) -> u64 {
    let (mut bits, mut filled) = (0, 0);
    while mask != 0 {
        let start = mask.trailing_zeros();
        let length = (mask >> start).trailing_ones();
        let stretch = u64::MAX >> (64 - length);
        bits |= (word >> start & stretch) << filled;
        filled += length;
        mask &= !(stretch << start);
    }
    bits
}

/// Most significant digit first. Scattering keeps the order within a bucket, so a bucket that came
/// sorted, as the rows of a hot key often do, is not touched again.
fn radix_sort(entries: &mut [Entry], scratch: &mut [Entry], resources: &Resources) -> Result<()> {
    if entries.len() <= FEW_ENTRIES {
        entries.sort_unstable();
        return Ok(());
    }
    if entries.is_sorted_by_key(|entry| entry >> 32) {
        return Ok(());
    }
    let differing = entries.iter().fold(0, |differing, entry| differing | (entry ^ entries[0]));
    let bits = MAX_RADIX_BITS.min(entries.len().ilog2() + 1);
    let shift = (differing.ilog2() + 1).saturating_sub(bits);
    let bucket = |entry: Entry| (entry >> shift) as usize & ((1 << bits) - 1);
    let mut ends = vec![0_u32; 1 << bits];
    entries.iter().for_each(|&entry| ends[bucket(entry)] += 1);
    ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for chunk in entries.chunks(BATCH_ROWS) {
        resources.check()?;
        for &entry in chunk {
            let end = &mut ends[bucket(entry)];
            scratch[*end as usize] = entry;
            *end += 1;
        }
    }
    let mut start = 0;
    let mut sorted = 0;
    for end in ends.into_iter().map(|end| end as usize) {
        if end - start > FEW_ENTRIES {
            copy_in_order(&scratch[sorted..start], &mut entries[sorted..start]);
            entries[start..end].copy_from_slice(&scratch[start..end]);
            radix_sort(&mut entries[start..end], &mut scratch[start..end], resources)?;
            sorted = end;
        }
        start = end;
    }
    copy_in_order(&scratch[sorted..], &mut entries[sorted..]);
    Ok(())
}

/// An insertion sort, for the buckets of a row or two in which the radix sort ends. It takes neighbouring buckets
/// together, since the end of each would be a branch that is mispredicted.
#[inline]
fn copy_in_order(from: &[Entry], to: &mut [Entry]) {
    for (mut place, &entry) in from.iter().enumerate() {
        while place > 0 && to[place - 1] > entry {
            to[place] = to[place - 1];
            place -= 1;
        }
        to[place] = entry;
    }
}
