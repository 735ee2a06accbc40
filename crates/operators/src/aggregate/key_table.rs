//! Gives each distinct key a number, in order of first appearance.
//!
//! Keys are packed into words and stored by number. The index holds only 32 bits for each: the number,
//! and in the bits that it does not need, part of the key's hash. Its buckets of eight are searched
//! all at once, so that the length of a search is not a branch to be guessed.
//!
//! A batch is looked up in passes: hash, find a likely group, compare keys. Each pass asks for the
//! memory that the next will need, so that cache misses overlap. New keys take a slower path.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use crossdock_keys::{has_variants, prefetch};
use crossdock_protocol::Result;

use super::dictionary::Dictionary;
use super::first_values::FirstValues;
use super::key_layout::KeyLayout;

/// Few enough rows that what one pass touches is still in the nearest cache for the next.
const PASS_ROWS: usize = 256;

const BUCKET_SLOTS: usize = 8;

pub(super) struct KeyTable {
    layout: KeyLayout,
    /// The words of each group's key in turn.
    keys: Vec<u64>,
    /// At most half of all slots are used.
    buckets: Vec<Bucket>,
    packed: Vec<u64>,
    /// For each column that has variants.
    firsts: Vec<(usize, FirstValues)>,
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

/// A slot is zero if it is free. Otherwise its bits under the table's mask are a group's number plus
/// one, and the others are a tag from the key's hash. Slots fill in order, then the next bucket does.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([u32; BUCKET_SLOTS]);

impl Bucket {
    /// The least group whose slot has this tag, or else a number no less than the mask.
    #[inline(always)]
    fn likely_group(&self, tag: u32) -> u32 {
        self.0.iter().fold(u32::MAX, |least, slot| least.min((slot ^ tag).wrapping_sub(1)))
    }

    /// `false` if it is full.
    #[inline(always)]
    fn push(&mut self, slot: u32) -> bool {
        let used: u32 = self.0.iter().map(|&slot| u32::from(slot != 0)).sum();
        self.0.get_mut(used as usize).map(|free| *free = slot).is_some()
    }
}

/// The bucket at which a hash's search starts, and its tag.
#[inline(always)]
fn home(hash: u64, mask: u32) -> (usize, u32) {
    (
        (hash >> (32 + mask.leading_zeros())) as usize / BUCKET_SLOTS,
        (hash as u32 ^ (hash >> 32) as u32) & !mask,
    )
}

impl KeyTable {
    pub const MAX_GROUPS: usize = 1 << 28;

    pub fn new(types: &[DataType]) -> Result<Self> {
        let varied = (0..types.len()).filter(|&column| has_variants(&types[column]));
        Ok(Self {
            firsts: varied.map(|column| (column, FirstValues::default())).collect(),
            layout: KeyLayout::new(types)?,
            keys: Vec::new(),
            buckets: Vec::new(),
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
            + size_of_val(&self.buckets[..])
            + self.firsts.iter().map(|(_, firsts)| firsts.memory_bytes()).sum::<usize>()
            + self.layout.dictionary.memory_bytes()
    }

    /// Makes room for `groups` in all.
    pub fn grow(&mut self, groups: usize) {
        self.keys.reserve_exact(groups * self.layout.words - self.keys.len());
        let buckets = (2 * groups).div_ceil(BUCKET_SLOTS).next_power_of_two();
        if buckets <= self.buckets.len() {
            return;
        }
        self.buckets = Vec::new();
        self.buckets = vec![Bucket::default(); buckets];
        let mask = self.mask();
        let (words, mut hashes, mut numbers) = (self.layout.words, [0; PASS_ROWS], 1..);
        for keys in self.keys.chunks(PASS_ROWS * words) {
            self.hash_and_prefetch(words, keys, &mut hashes);
            for (&hash, number) in hashes[..keys.len() / words].iter().zip(&mut numbers) {
                let (mut bucket, tag) = home(hash, mask);
                while !self.buckets[bucket].push(tag | number) {
                    bucket = (bucket + 1) % buckets;
                }
            }
        }
    }

    #[inline(always)]
    fn mask(&self) -> u32 {
        (self.buckets.len() * BUCKET_SLOTS - 1) as u32
    }

    #[inline(always)]
    fn hash_and_prefetch(&self, words: usize, keys: &[u64], hashes: &mut [u64; PASS_ROWS]) {
        let mask = self.mask();
        for (key, hashed) in keys.chunks_exact(words).zip(hashes) {
            *hashed = hash(key);
            prefetch(&self.buckets, home(*hashed, mask).0);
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
        self.firsts.iter_mut().try_for_each(|(column, firsts)| firsts.add(&columns[*column], groups))
    }

    #[inline(always)]
    fn look_up(&mut self, words: usize, keys: &[u64], groups: &mut [u32]) {
        let mask = self.mask();
        let mut hashes = [0; PASS_ROWS];
        if self.keys.is_empty() {
            self.probe(&keys[..words], hash(&keys[..words]));
        }
        self.hash_and_prefetch(words, keys, &mut hashes);
        for (group, &hash) in groups.iter_mut().zip(&hashes) {
            let (bucket, tag) = home(hash, mask);
            let guess = self.buckets[bucket].likely_group(tag);
            // Without a likely group, the first is as good a guess as any, and is in cache.
            *group = std::hint::select_unpredictable(guess < mask, guess, 0);
            prefetch(&self.keys, *group as usize * words);
        }
        let (mut wrong, mut wrong_count) = ([0u8; PASS_ROWS], 0);
        for (row, (key, &group)) in keys.chunks_exact(words).zip(&*groups).enumerate() {
            wrong[wrong_count % PASS_ROWS] = row as u8;
            wrong_count += usize::from(!same(key, &self.keys[group as usize * words..][..words]));
        }
        for row in wrong[..wrong_count].iter().map(|&row| usize::from(row)) {
            let key = &keys[row * words..][..words];
            // In a table that is stored in order of its key, a new key comes several times in a row.
            let repeats = row > 0 && same(key, &keys[(row - 1) * words..][..words]);
            groups[row] = if repeats { groups[row - 1] } else { self.probe(key, hashes[row]) };
        }
    }

    #[inline(always)]
    fn probe(&mut self, key: &[u64], hash: u64) -> u32 {
        let (words, mask) = (key.len(), self.mask());
        let (mut index, tag) = home(hash, mask);
        loop {
            let bucket = &mut self.buckets[index];
            if bucket.likely_group(tag) < mask {
                let mut groups = bucket.0.iter().map(|slot| (slot ^ tag).wrapping_sub(1));
                let is_match =
                    |&group: &u32| group < mask && same(key, &self.keys[group as usize * words..][..words]);
                if let Some(group) = groups.find(is_match) {
                    return group;
                }
            }
            let group = (self.keys.len() / words) as u32;
            if bucket.push(tag | (group + 1)) {
                self.keys.extend_from_slice(key);
                return group;
            }
            index = (index + 1) & (self.buckets.len() - 1);
        }
    }

    /// The first of `groups`, as many as have no more than `bytes` of strings in their keys.
    pub fn groups_within(&self, groups: Range<usize>, bytes: usize) -> Range<usize> {
        let keys = &self.keys[groups.start * self.layout.words..groups.end * self.layout.words];
        groups.start..groups.start + self.layout.keys_within(keys, bytes)
    }

    pub fn keys(&self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut columns = self
            .layout
            .unpack(&self.keys[groups.start * self.layout.words..groups.end * self.layout.words])?;
        for (column, firsts) in &self.firsts {
            columns[*column] = firsts.of(groups.clone())?;
        }
        Ok(columns)
    }

    pub fn clear(&mut self) {
        self.firsts.iter_mut().for_each(|(_, firsts)| *firsts = FirstValues::default());
        (self.keys, self.buckets, self.layout.dictionary) = (Vec::new(), Vec::new(), Dictionary::default());
    }
}
