//! A string's two words in a key: its view if it is short enough to be one, and otherwise its length and its number in
//! the table's [`Dictionary`].

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{Buffer, NullBuffer};
use crossdock_batch::{Column, flags_of, set_rows, take_values};
use crossdock_protocol::{ErrorKind, Result};

use super::dictionary::{Dictionary, PASS_STRINGS};
use crate::gather::PREFETCH_DISTANCE;

/// No string has this length.
pub(super) const NULL_STRING: u64 = u32::MAX as u64;

const RECENT_VIEWS: usize = 1024;

/// The number in the dictionary of the string that has these two words, if it is long.
#[inline(always)]
pub(super) fn long_string(words: &[u64]) -> Option<u32> {
    (words[0] as u32 > MAX_INLINE_VIEW_LEN && words[0] != NULL_STRING).then_some(words[1] as u32)
}

/// One string column of the keys that are being packed.
pub(super) struct StringWords<'a> {
    /// There are `words` words for each row, and the string's begin at `word`.
    pub keys: &'a mut [u64],
    pub words: usize,
    pub word: usize,
    pub dictionary: &'a mut Dictionary,
}

impl StringWords<'_> {
    /// The words of a null are left to the caller.
    pub fn pack(&mut self, strings: &BinaryViewArray) {
        let views = &strings.views()[..];
        let mut long_rows = self.pack_views(views, strings.nulls()).into_iter();
        if long_rows.len() == 0 {
            return;
        }
        // Rows that a join has repeated have the same views, so most of their strings need not be hashed.
        let mut recent = [(0, 0); RECENT_VIEWS];
        let place_in_recent =
            |view: u128| ((view >> 96) as usize).wrapping_mul(0x9e37_79b9) / 0x40_0000 % RECENT_VIEWS;
        let mut unknown_rows = Vec::with_capacity(PASS_STRINGS);
        while long_rows.len() > 0 {
            for row in long_rows.by_ref() {
                match recent[place_in_recent(views[row as usize])] {
                    (view, number) if view == views[row as usize] => self.set_number(row, number),
                    _ => unknown_rows.push(row),
                }
                if unknown_rows.len() == PASS_STRINGS {
                    break;
                }
            }
            let numbers = self.dictionary.number_rows(strings, &unknown_rows);
            for (row, number) in unknown_rows.drain(..).zip(numbers) {
                self.set_number(row, number);
                recent[place_in_recent(views[row as usize])] = (views[row as usize], number);
            }
        }
    }

    /// Gives each row its view, and returns the rows that have a long string.
    fn pack_views(&mut self, views: &[u128], nulls: Option<&NullBuffer>) -> Vec<u32> {
        for (key, &view) in self.keys.chunks_exact_mut(self.words).zip(views) {
            key[self.word..self.word + 2].copy_from_slice(&[view as u64, (view >> 64) as u64]);
        }
        let mut is_long = flags_of(views, |view| view as u32 > MAX_INLINE_VIEW_LEN);
        if let Some(nulls) = nulls {
            is_long &= nulls.inner();
        }
        set_rows(&is_long)
    }

    /// Only the length remains of the row's view.
    #[inline]
    fn set_number(&mut self, row: u32, number: u32) {
        let words = &mut self.keys[row as usize * self.words + self.word..][..2];
        words[0] &= u64::from(u32::MAX);
        words[1] = number.into();
    }
}

/// Remembers the number of each entry of a column's own dictionary, so that an entry is hashed only once.
#[derive(Default)]
pub(super) struct EntryNumbers {
    entries_id: Option<u64>,
    /// By code. It is zero until a row has used the entry.
    numbers: Vec<u32>,
}

impl EntryNumbers {
    /// Does what [`StringWords::pack`] does and returns true, unless the entries are too many or not flat.
    pub fn try_pack(
        &mut self,
        coded: &crossdock_batch::Dictionary,
        most_entries: usize,
        target: &mut StringWords,
    ) -> bool {
        let entries = match coded.entries().column() {
            Column::Flat(entries) if entries.len() <= most_entries => as_bytes(entries),
            _ => return false,
        };
        if self.entries_id.replace(coded.entries().id()) != self.entries_id {
            self.numbers = vec![0; entries.len()];
        }
        let long_rows = target.pack_views(&take_values(entries.views(), coded.codes()), coded.nulls());
        let long_codes = take_values(coded.codes(), &long_rows);
        // Any number keeps a code from being listed twice until its own is known.
        let is_new = |&code: &u32| {
            let number = &mut self.numbers[code as usize];
            std::mem::replace(number, 1.max(*number)) == 0
        };
        let new_codes: Vec<_> = long_codes.iter().copied().filter(is_new).collect();
        for codes in new_codes.chunks(PASS_STRINGS) {
            for (&code, number) in codes.iter().zip(target.dictionary.number_rows(&entries, codes)) {
                self.numbers[code as usize] = number;
            }
        }
        for (row, code) in long_rows.into_iter().zip(long_codes) {
            target.set_number(row, self.numbers[code as usize]);
        }
        true
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.numbers.as_slice())
    }
}

/// `strings` are views of text or of bytes.
pub(super) fn as_bytes(strings: &ArrayRef) -> BinaryViewArray {
    match strings.as_string_view_opt() {
        Some(text) => text.clone().to_binary_view(),
        None => strings.as_binary_view().clone(),
    }
}

/// A short string's words are its view already. A long one is copied out of the dictionary.
pub(super) fn unpack(
    words: impl Iterator<Item = [u64; 2]>,
    dictionary: &Dictionary,
) -> Result<BinaryViewArray> {
    let mut views: Vec<_> = words.map(|[low, high]| u128::from(low) | u128::from(high) << 64).collect();
    let nulls = NullBuffer::new(flags_of(&views, |view| view as u64 != NULL_STRING));
    set_rows(&!nulls.inner()).into_iter().for_each(|row| views[row as usize] = 0);
    let long_rows = set_rows(&flags_of(&views, |view| view as u32 > MAX_INLINE_VIEW_LEN));
    let long_bytes: u64 = long_rows.iter().map(|&row| views[row as usize] as u64).sum();
    if long_bytes > u64::from(u32::MAX) {
        return Err(ErrorKind::OutOfMemory.with("the keys of one batch of groups exceed 4 GiB"));
    }
    let mut buffer = Vec::with_capacity(long_bytes as usize);
    for (position, &row) in long_rows.iter().enumerate() {
        if let Some(&later) = long_rows.get(position + PREFETCH_DISTANCE) {
            dictionary.prefetch((views[later as usize] >> 64) as u32);
        }
        let view = &mut views[row as usize];
        let string = dictionary.string((*view >> 64) as u32);
        let prefix = u32::from_le_bytes(*string.first_chunk().expect("the string is long"));
        *view = (buffer.len() as u128) << 96 | u128::from(prefix) << 32 | string.len() as u128;
        buffer.extend_from_slice(string);
    }
    let nulls = (nulls.null_count() > 0).then_some(nulls);
    let buffers: Vec<_> = (!buffer.is_empty()).then(|| Buffer::from_vec(buffer)).into_iter().collect();
    // SAFETY: a short view is a copy of a valid one, and a long one was made for its place in the buffer.
    Ok(unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) })
}
