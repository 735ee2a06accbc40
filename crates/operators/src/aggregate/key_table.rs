//! Gives each distinct key a number, in order of first appearance.
//!
//! Keys are packed into words and stored by number. An open-addressed index holds only 32 bits for
//! each: the number, and in the bits that it does not need, part of the key's hash.
//!
//! A batch is looked up in passes: hash, find a likely group, compare keys. Each pass asks for the
//! memory that the next will need, so that cache misses overlap. New keys take a slower path.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType};
use crossdock_keys::prefetch;
use crossdock_protocol::Result;

use super::dictionary::Dictionary;
use super::key_layout::KeyLayout;

/// Few enough rows that what one pass touches is still in the nearest cache for the next.
const PASS_ROWS: usize = 256;

pub(super) struct KeyTable {
    layout: KeyLayout,
    /// The words of each group's key in turn.
    keys: Vec<u64>,
    /// Zero if free. Otherwise the low bits are the group's number plus one. At most half are used.
    slots: Vec<u32>,
    packed: Vec<u64>,
    /// For each interval column, each group's first value. Its key says 30 days for a month.
    intervals: Vec<(usize, Vec<IntervalMonthDayNano>)>,
}

#[inline(always)]
fn hash(key: &[u64]) -> u64 {
    let mixed = key.iter().fold(0x243f_6a88_85a3_08d3, |hash: u64, &word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    });
    mixed.wrapping_mul(0xd6e8_feb8_6659_fd93)
}

#[inline(always)]
fn same(left: &[u64], right: &[u64]) -> bool {
    left.iter().zip(right).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
}

/// Where a hash's search starts, and the bits that its slot has above the group's number.
#[inline(always)]
fn home(hash: u64, mask: u32) -> (usize, u32) {
    ((hash >> (32 + mask.leading_zeros())) as usize, (hash as u32 ^ (hash >> 32) as u32) & !mask)
}

impl KeyTable {
    pub const MOST_GROUPS: usize = 1 << 28;

    pub fn new(types: &[DataType]) -> Result<Self> {
        let intervals =
            types.iter().enumerate().filter(|(_, data_type)| matches!(data_type, DataType::Interval(_)));
        let intervals = intervals.map(|(column, _)| (column, Vec::new())).collect();
        Ok(Self {
            intervals,
            layout: KeyLayout::new(types)?,
            keys: Vec::new(),
            slots: Vec::new(),
            packed: Vec::new(),
        })
    }

    pub fn len(&self) -> usize {
        self.keys.len() / self.layout.words
    }

    /// The most that room for one more group can cost, apart from long strings.
    pub fn group_bytes(&self) -> usize {
        size_of::<u64>() * self.layout.words + 4 * size_of::<u32>()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<u64>() * self.keys.capacity()
            + size_of_val(&self.slots[..])
            + 2 * size_of::<IntervalMonthDayNano>() * self.intervals.len() * self.len()
            + self.layout.dictionary.memory_bytes()
    }

    /// Makes room for `groups` in all.
    pub fn grow(&mut self, groups: usize) {
        self.keys.reserve_exact(groups * self.layout.words - self.keys.len());
        let slots = (2 * groups).next_power_of_two();
        if slots <= self.slots.len() {
            return;
        }
        self.slots = Vec::new();
        self.slots = vec![0; slots];
        let mask = slots as u32 - 1;
        // The earliest groups, which tend to be the busiest, get the slots where searches start.
        let (words, mut hashes, mut numbers) = (self.layout.words, [0; PASS_ROWS], 1..);
        for keys in self.keys.chunks(PASS_ROWS * words) {
            self.hash_and_prefetch(words, keys, &mut hashes);
            for (&hash, number) in hashes[..keys.len() / words].iter().zip(&mut numbers) {
                let (mut slot, tag) = home(hash, mask);
                while self.slots[slot] != 0 {
                    slot = (slot + 1) & mask as usize;
                }
                self.slots[slot] = tag | number;
            }
        }
    }

    #[inline(always)]
    fn hash_and_prefetch(&self, words: usize, keys: &[u64], hashes: &mut [u64; PASS_ROWS]) {
        let mask = self.slots.len() as u32 - 1;
        for (key, hashed) in keys.chunks_exact(words).zip(hashes) {
            *hashed = hash(key);
            prefetch(&self.slots, home(*hashed, mask).0);
        }
    }

    /// Sets `groups` to the number of each row's key. There must be room for every row to be new.
    pub fn find_or_add(&mut self, columns: &[ArrayRef], groups: &mut Vec<u32>) -> Result<()> {
        let mut packed = std::mem::take(&mut self.packed);
        self.layout.pack(columns, &mut packed)?;
        groups.resize(columns[0].len(), 0);
        let words = self.layout.words;
        for (keys, groups) in packed.chunks(PASS_ROWS * words).zip(groups.chunks_mut(PASS_ROWS)) {
            // Each arm is compiled for its own width.
            match words {
                1 => self.look_up(1, keys, groups),
                2 => self.look_up(2, keys, groups),
                3 => self.look_up(3, keys, groups),
                4 => self.look_up(4, keys, groups),
                _ => self.look_up(words, keys, groups),
            }
        }
        self.packed = packed;
        for (column, firsts) in &mut self.intervals {
            for (&group, &value) in
                groups.iter().zip(columns[*column].as_primitive::<IntervalMonthDayNanoType>().values())
            {
                firsts.extend((group as usize == firsts.len()).then_some(value));
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn look_up(&mut self, words: usize, keys: &[u64], groups: &mut [u32]) {
        let mask = self.slots.len() as u32 - 1;
        let mut hashes = [0; PASS_ROWS];
        if self.keys.is_empty() {
            self.probe(&keys[..words], hash(&keys[..words]));
        }
        self.hash_and_prefetch(words, keys, &mut hashes);
        let slots = self.slots.as_slice();
        for (group, &hash) in groups.iter_mut().zip(&hashes) {
            let (mut slot, tag) = home(hash, mask);
            while (slots[slot] ^ tag > mask) & (slots[slot] != 0) {
                slot = (slot + 1) & mask as usize;
            }
            // Without a likely group, the first is as good a guess as any, and is in cache.
            *group = (slots[slot] & mask).saturating_sub(1);
            prefetch(&self.keys, *group as usize * words);
        }
        let (mut wrong, mut wrong_count) = ([0u8; PASS_ROWS], 0);
        for (row, (key, &group)) in keys.chunks_exact(words).zip(&*groups).enumerate() {
            wrong[wrong_count % PASS_ROWS] = row as u8;
            wrong_count += usize::from(!same(key, &self.keys[group as usize * words..][..words]));
        }
        for row in wrong[..wrong_count].iter().map(|&row| usize::from(row)) {
            groups[row] = self.probe(&keys[row * words..][..words], hashes[row]);
        }
    }

    #[inline(always)]
    fn probe(&mut self, key: &[u64], hash: u64) -> u32 {
        let (words, mask) = (key.len(), self.slots.len() as u32 - 1);
        let (mut slot, tag) = home(hash, mask);
        loop {
            let group = (self.slots[slot] ^ tag).wrapping_sub(1);
            if self.slots[slot] == 0 {
                self.keys.extend_from_slice(key);
                let number = (self.keys.len() / words) as u32;
                self.slots[slot] = tag | number;
                return number - 1;
            }
            if group < mask && same(key, &self.keys[group as usize * words..][..words]) {
                return group;
            }
            slot = (slot + 1) & mask as usize;
        }
    }

    pub fn keys(&self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut columns = self
            .layout
            .unpack(&self.keys[groups.start * self.layout.words..groups.end * self.layout.words])?;
        for (column, firsts) in &self.intervals {
            let (values, nulls) = (firsts[groups.clone()].to_vec(), columns[*column].nulls().cloned());
            columns[*column] = Arc::new(IntervalMonthDayNanoArray::new(values.into(), nulls));
        }
        Ok(columns)
    }

    pub fn clear(&mut self) {
        self.intervals.iter_mut().for_each(|(_, firsts)| *firsts = Vec::new());
        (self.keys, self.slots, self.layout.dictionary) = (Vec::new(), Vec::new(), Dictionary::default());
    }
}
