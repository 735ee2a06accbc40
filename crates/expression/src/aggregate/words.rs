//! The fixed-width part of every call's state, laid out group by group.
//!
//! With many groups, updating a state means waiting for memory. When a group's states are side by
//! side, one cache line serves eight calls, and it can be asked for before the first needs it.

use arrow::buffer::BooleanBuffer;
use crossdock_keys::prefetch;

use super::{for_each_row, reserve_for};

/// A table smaller than this is in the cache already.
pub(super) const CACHED_BYTES: usize = 256 << 10;

const WORDS_IN_A_CACHE_LINE: usize = 8;

#[derive(Default)]
pub(super) struct WordTable {
    empty_group: Vec<i64>,
    words: Vec<i64>,
}

impl WordTable {
    /// Widens every group, of which there are none yet. Returns where the new words begin.
    pub fn add_words(&mut self, empty: Vec<i64>) -> usize {
        let first = self.empty_group.len();
        self.empty_group.extend(empty);
        first
    }

    pub fn reserve(&mut self, groups: usize) {
        reserve_for(&mut self.words, groups * self.empty_group.len());
    }

    pub fn grow(&mut self, groups: usize) {
        let (start, end) = (self.words.len(), groups * self.empty_group.len());
        if start < end {
            self.words.extend(&self.empty_group);
            while self.words.len() < end {
                let count =
                    (self.words.len() - start).min(end - self.words.len()).min(256 * self.empty_group.len());
                self.words.extend_from_within(start..start + count);
            }
        }
    }

    pub fn starting_at(&mut self, first_word: usize) -> Words<'_> {
        Words { words: self.words.get_mut(first_word..).unwrap_or_default(), stride: self.empty_group.len() }
    }

    pub fn clear(&mut self) {
        self.words = Vec::new();
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<i64>() * self.words.capacity()
    }
}

/// One function's words in every group.
pub(super) struct Words<'a> {
    words: &'a mut [i64],
    stride: usize,
}

impl Words<'_> {
    #[inline(always)]
    pub fn first(&mut self, group: usize) -> &mut i64 {
        &mut self.words[group * self.stride]
    }

    #[inline(always)]
    pub fn several(&mut self, group: usize, count: usize) -> &mut [i64] {
        &mut self.words[group * self.stride..][..count]
    }

    /// For a function that is made of others: the words of the one that starts at `first_word`.
    pub fn starting_at(&mut self, first_word: usize) -> Words<'_> {
        Words { words: self.words.get_mut(first_word..).unwrap_or_default(), stride: self.stride }
    }

    /// Starts to bring these groups into the cache.
    #[inline]
    pub fn prefetch(&self, groups: &[u32]) {
        let stride = self.stride;
        if size_of_val(self.words) > CACHED_BYTES {
            // A group may straddle lines unless its width divides theirs.
            let last = (!WORDS_IN_A_CACHE_LINE.is_multiple_of(stride)).then_some(stride - 1);
            for word in (0..stride).step_by(WORDS_IN_A_CACHE_LINE).chain(last) {
                groups.iter().for_each(|&group| prefetch(self.words, group as usize * stride + word));
            }
        }
    }

    pub fn group_count(&self) -> usize {
        self.words.len().div_ceil(self.stride.max(1))
    }

    pub fn has_one_group(&self) -> bool {
        self.words.len() <= self.stride
    }
}

/// Like [`Words::prefetch`], for states that a function holds itself.
pub(super) fn prefetch_states<T>(states: &[T], groups: &[u32]) {
    if size_of_val(states) > CACHED_BYTES {
        groups.iter().for_each(|&group| prefetch(states, group as usize));
    }
}

/// Calls `visit` with each wanted row and its group's state, which it has prefetched some rows earlier.
#[inline(always)]
pub(super) fn for_each_state<T>(
    states: &mut [T],
    groups: &[u32],
    wanted: Option<&BooleanBuffer>,
    mut visit: impl FnMut(usize, &mut T),
) {
    const PREFETCH_ROWS: usize = 48;
    for_each_row(
        groups,
        wanted,
        #[inline(always)]
        |row, group| {
            prefetch(states, groups.get(row + PREFETCH_ROWS).map_or(0, |&later| later as usize));
            visit(row, &mut states[group]);
        },
    );
}
