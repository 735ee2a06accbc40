//! Gives each distinct key a number, in order of first appearance.
//!
//! Keys are packed into words and stored by number, and [`Buckets`] finds the numbers. A key that is just one long string
//! has been looked up already, to pack it. So its number is kept beside the string, and not in the buckets.

use std::ops::Range;

use arrow::datatypes::DataType;
use crossdock_batch::{Column, Runs};
use crossdock_keys::{has_variants, prefetch};
use crossdock_protocol::Result;

use super::first_values::FirstValues;
use super::key_layout::KeyLayout;
use super::key_strings::long_string;
use crate::buckets::{Buckets, PASS_ROWS, hash_words, wrong_guesses};

pub(super) struct KeyTable {
    layout: KeyLayout,
    /// The words of each group's key in turn.
    keys: Vec<u64>,
    buckets: Buckets,
    packed: Vec<u64>,
    /// Whether most keys of the last pass were new. Guessing the groups of such keys only takes time.
    expects_new_keys: bool,
    /// For each column that has variants.
    firsts: Vec<(usize, FirstValues)>,
}

#[inline(always)]
fn same(left: &[u64], right: &[u64]) -> bool {
    left.iter().zip(right).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
}

/// Looks `keys` up one by one. `held` has `len` keys, and then room for all of these.
#[inline(always)]
fn add_keys<'a>(
    buckets: &mut Buckets,
    held: &mut [u64],
    len: &mut usize,
    keys: impl Iterator<Item = (&'a [u64], u64)>,
    groups: &mut [u32],
) {
    for ((key, hash), group) in keys.zip(groups) {
        let words = key.len();
        let has_key = |group: u32| same(key, &held[group as usize * words..][..words]);
        *group = buckets.find_or_insert(hash, *len as u32, has_key);
        held[*len * words..][..words].copy_from_slice(key);
        *len += usize::from(*group as usize == *len);
    }
}

impl KeyTable {
    pub fn new(types: &[DataType]) -> Result<Self> {
        let varied = (0..types.len()).filter(|&column| has_variants(&types[column]));
        Ok(Self {
            firsts: varied.map(|column| (column, FirstValues::default())).collect(),
            layout: KeyLayout::new(types)?,
            keys: Vec::new(),
            buckets: Buckets::default(),
            packed: Vec::new(),
            expects_new_keys: false,
        })
    }

    pub fn len(&self) -> usize {
        self.keys.len() / self.layout.words
    }

    /// The most that room for one more group can cost, apart from long strings.
    pub fn group_bytes(&self) -> usize {
        size_of::<u64>() * self.layout.most_words + Buckets::BYTES_PER_KEY
    }

    pub fn memory_bytes(&self) -> usize {
        // The words for nulls count before they are needed, since they are then added to every key at once.
        size_of::<u64>() * self.keys.capacity() / self.layout.words * self.layout.most_words
            + self.buckets.memory_bytes()
            + self.firsts.iter().map(|(_, firsts)| firsts.memory_bytes()).sum::<usize>()
            + self.layout.memory_bytes()
    }

    /// Makes room for `groups` in all.
    pub fn grow(&mut self, groups: usize) {
        self.keys.reserve_exact(groups * self.layout.words - self.keys.len());
        // The old index is freed before the new one is allocated.
        self.buckets = Buckets::default();
        self.buckets = Buckets::new(groups);
        let words = self.layout.words;
        if self.layout.dictionary_of_whole_keys().is_some() {
            for (key, group) in self.keys.chunks_exact(words).zip(0..) {
                if long_string(key).is_none() {
                    self.buckets.insert(hash_words(key), group);
                }
            }
            return;
        }
        let mut hashes = [0; PASS_ROWS];
        for (keys, first) in self.keys.chunks(PASS_ROWS * words).zip((0..).step_by(PASS_ROWS)) {
            self.hash_and_prefetch(words, keys, &mut hashes);
            for (&hash, group) in hashes[..keys.len() / words].iter().zip(first..) {
                self.buckets.insert(hash, group);
            }
        }
    }

    fn add_null_words(&mut self) {
        let groups = self.len();
        let old_words = self.layout.words;
        let capacity = self.keys.capacity() / old_words;
        let words = self.layout.most_words;
        self.layout.words = words;
        self.keys.reserve_exact(capacity * words - self.keys.len());
        self.keys.resize(groups * words, 0);
        for group in (0..groups).rev() {
            self.keys.copy_within(group * old_words..(group + 1) * old_words, group * words);
            self.keys[group * words..][old_words..words].fill(0);
        }
        self.grow(capacity);
    }

    #[inline(always)]
    fn hash_and_prefetch(&self, words: usize, keys: &[u64], hashes: &mut [u64; PASS_ROWS]) {
        for (key, hash) in keys.chunks_exact(words).zip(hashes) {
            *hash = hash_words(key);
            self.buckets.prefetch(*hash);
        }
    }

    /// Sets `groups` to the number of each row's key. There must be room for every row to be new.
    pub fn find_or_add(&mut self, columns: &[Column], groups: &mut Vec<u32>) -> Result<()> {
        let Some(runs) = Runs::of(columns) else { return self.find_or_add_each(columns, groups) };
        self.find_or_add_each(&runs.collapse(columns)?, groups)?;
        *groups = runs.expand(groups);
        Ok(())
    }

    fn find_or_add_each(&mut self, columns: &[Column], groups: &mut Vec<u32>) -> Result<()> {
        if self.layout.lacks_room_for_nulls(columns) {
            self.add_null_words();
        }
        let mut packed = std::mem::take(&mut self.packed);
        // Two entries for each group that has room take a small part of the memory that is left for growth.
        let most_entries = 2 * self.keys.capacity() / self.layout.words;
        self.layout.pack(columns, most_entries, &mut packed)?;
        groups.resize(columns[0].len(), 0);
        let words = self.layout.words;
        for (keys, groups) in packed.chunks(PASS_ROWS * words).zip(groups.chunks_mut(PASS_ROWS)) {
            let held_words = self.keys.len();
            match words {
                _ if self.layout.dictionary_of_whole_keys().is_some() => self.look_up_strings(keys, groups),
                1 => self.look_up::<1>(keys, groups),
                2 => self.look_up::<2>(keys, groups),
                3 => self.look_up::<3>(keys, groups),
                4 => self.look_up::<4>(keys, groups),
                _ => self.look_up::<0>(keys, groups),
            }
            self.expects_new_keys = 2 * (self.keys.len() - held_words) > keys.len();
        }
        self.packed = packed;
        self.firsts
            .iter_mut()
            .try_for_each(|(column, firsts)| firsts.add(&columns[*column].flatten()?, groups))
    }

    /// This is compiled for each usual width of key. Zero stands for any other.
    #[inline(never)]
    fn look_up<const WORDS: usize>(&mut self, keys: &[u64], groups: &mut [u32]) {
        let words = if WORDS == 0 { self.layout.words } else { WORDS };
        let mut hashes = [0; PASS_ROWS];
        self.hash_and_prefetch(words, keys, &mut hashes);
        if self.expects_new_keys {
            let mut len = self.keys.len() / words;
            self.keys.resize(self.keys.len() + keys.len(), 0);
            add_keys(
                &mut self.buckets,
                &mut self.keys,
                &mut len,
                keys.chunks_exact(words).zip(hashes),
                groups,
            );
            return self.keys.truncate(len * words);
        }
        if self.keys.is_empty() {
            self.probe(&keys[..words], hashes[0]);
        }
        let held = self.keys.as_slice();
        self.buckets.guess(&hashes, groups, 0, 0, |group| prefetch(held, group as usize * words));
        let has_key = |row: usize, group: u32| {
            same(&keys[row * words..][..words], &held[group as usize * words..][..words])
        };
        wrong_guesses(groups, has_key).for_each(
            #[inline(always)]
            |row| {
                let key = &keys[row * words..][..words];
                // In a table that is stored in order of its key, a new key comes several times in a row.
                let repeats = row > 0 && same(key, &keys[(row - 1) * words..][..words]);
                groups[row] = if repeats { groups[row - 1] } else { self.probe(key, hashes[row]) };
            },
        );
    }

    /// For keys that are one string each, of which some are long.
    #[inline(never)]
    fn look_up_strings(&mut self, keys: &[u64], groups: &mut [u32]) {
        let keys = keys.as_chunks::<2>().0;
        let dictionary = self.layout.dictionary_of_whole_keys().expect("the keys are strings");
        for key in keys {
            match long_string(key) {
                Some(number) => dictionary.prefetch(number),
                None => self.buckets.prefetch(hash_words(key)),
            }
        }
        for (key, group) in keys.iter().zip(groups) {
            let new = (self.keys.len() / key.len()) as u32;
            let has_key = |group: u32| same(key, &self.keys[group as usize * key.len()..][..key.len()]);
            *group = match long_string(key) {
                Some(number) => dictionary.group_or_insert(number, new),
                None => self.buckets.find_or_insert(hash_words(key), new, has_key),
            };
            if *group == new {
                self.keys.extend_from_slice(key);
            }
        }
    }

    #[inline(always)]
    fn probe(&mut self, key: &[u64], hash: u64) -> u32 {
        let words = key.len();
        let new = (self.keys.len() / words) as u32;
        let has_key = |group: u32| same(key, &self.keys[group as usize * words..][..words]);
        let group = self.buckets.find_or_insert(hash, new, has_key);
        if group == new {
            self.keys.extend_from_slice(key);
        }
        group
    }

    /// The first of `groups`, as many as have no more than `bytes` of strings in their keys.
    pub fn groups_within(&self, groups: Range<usize>, bytes: usize) -> Range<usize> {
        let keys = &self.keys[groups.start * self.layout.words..groups.end * self.layout.words];
        groups.start..groups.start + self.layout.keys_within(keys, bytes)
    }

    pub fn column_count(&self) -> usize {
        self.layout.column_count()
    }

    /// The values that `groups` have in one column of their keys.
    pub fn column(&self, column: usize, groups: Range<usize>) -> Result<Column> {
        if let Some((_, firsts)) = self.firsts.iter().find(|(varied, _)| *varied == column) {
            return firsts.of(groups).map(Column::Flat);
        }
        let keys = &self.keys[groups.start * self.layout.words..groups.end * self.layout.words];
        self.layout.unpack(column, keys).map(Column::narrow_if_possible)
    }

    pub fn clear(&mut self) {
        self.firsts.iter_mut().for_each(|(_, firsts)| *firsts = FirstValues::default());
        self.keys = Vec::new();
        self.buckets = Buckets::default();
        self.layout.clear();
    }
}
