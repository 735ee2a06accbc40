//! Numbers the distinct long strings among a table's keys, so that every key has a fixed width.
//!
//! A large dictionary is mostly outside the cache. So strings are looked up many at a time, in passes
//! that each ask for the memory that the next will need: first the slots, then the stored strings.

use arrow::array::BinaryViewArray;
use crossdock_keys::{prefetch, same_bytes};
use xxhash_rust::xxh3::xxh3_64;

/// How many strings to look up at once.
pub(super) const PASS_STRINGS: usize = 128;

/// Strings are stored at multiples of this, so that a 32-bit number can address 32 GiB of them.
const ALIGNMENT: usize = 8;
/// A string's length and then its group, in 32 bits each.
const HEADER_BYTES: usize = 2 * size_of::<u32>();
const NO_GROUP: u32 = u32::MAX;
const LEAST_SLOTS: usize = 1 << 10;

/// A table is emptied before it takes this much, which keeps numbers within 32 bits.
pub(super) const MAX_BYTES: usize = 32 << 30;

#[derive(Default)]
pub(super) struct Dictionary {
    /// Each string after its header. A string's number says where it is, counting from one.
    bytes: Vec<u8>,
    /// Open addressing with linear probing, at most half full. The length is a power of two.
    slots: Vec<Slot>,
    len: usize,
    pub longest_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    /// Zero if the slot is free.
    number: u32,
}

impl Dictionary {
    /// The numbers of the strings in at most [`PASS_STRINGS`] rows. Equal strings get the same number, and none gets zero.
    pub fn number_rows(&mut self, column: &BinaryViewArray, rows: &[u32]) -> [u32; PASS_STRINGS] {
        let strings: Vec<_> = rows.iter().map(|&row| column.value(row as usize)).collect();
        self.make_room(self.len + strings.len());
        let mask = self.slots.len() - 1;
        let mut hashes = [0; PASS_STRINGS];
        strings.iter().for_each(|string| prefetch_lines(string, 0, string.len()));
        for (string, hash) in strings.iter().zip(&mut hashes) {
            *hash = xxh3_64(string) as u32;
            prefetch(&self.slots, *hash as usize & mask);
        }
        for (string, &hash) in strings.iter().zip(&hashes) {
            let slot = self.slots[hash as usize & mask];
            if slot.hash == hash && slot.number != 0 {
                prefetch_lines(&self.bytes, start_of(slot.number), HEADER_BYTES + string.len());
            }
        }
        let mut numbers = [0; PASS_STRINGS];
        for ((number, string), hash) in numbers.iter_mut().zip(strings).zip(hashes) {
            *number = self.find_or_add(string, hash);
        }
        numbers
    }

    pub fn prefetch(&self, number: u32) {
        prefetch(&self.bytes, start_of(number));
    }

    /// The group of a string that is a whole key. If it has none yet, it gets `new`, which is the highest so far.
    #[inline]
    pub fn group_or_insert(&mut self, number: u32, new: u32) -> u32 {
        let stored =
            self.bytes[..start_of(number) + HEADER_BYTES].last_chunk_mut().expect("a header comes first");
        let group = u32::from_le_bytes(*stored).min(new);
        *stored = group.to_le_bytes();
        group
    }

    #[inline]
    fn find_or_add(&mut self, string: &[u8], hash: u32) -> u32 {
        let mask = self.slots.len() - 1;
        let mut index = hash as usize & mask;
        while self.slots[index].number != 0 {
            let slot = self.slots[index];
            if slot.hash == hash && same_bytes(self.string(slot.number), string) {
                return slot.number;
            }
            index = (index + 1) & mask;
        }
        let number = u32::try_from(self.bytes.len() / ALIGNMENT + 1).expect("a full table has been emptied");
        self.bytes.extend_from_slice(&(u64::from(NO_GROUP) << 32 | string.len() as u64).to_le_bytes());
        self.bytes.extend_from_slice(string);
        self.bytes.resize(self.bytes.len().next_multiple_of(ALIGNMENT), 0);
        self.slots[index] = Slot { hash, number };
        self.len += 1;
        self.longest_bytes = self.longest_bytes.max(string.len());
        number
    }

    fn make_room(&mut self, strings: usize) {
        if 2 * strings < self.slots.len() {
            return;
        }
        let count = (2 * strings + 1).next_power_of_two().max(LEAST_SLOTS);
        let old = std::mem::replace(&mut self.slots, vec![Slot::default(); count]);
        for slot in old.into_iter().filter(|slot| slot.number != 0) {
            let mut index = slot.hash as usize & (count - 1);
            while self.slots[index].number != 0 {
                index = (index + 1) & (count - 1);
            }
            self.slots[index] = slot;
        }
    }

    #[inline]
    pub fn string(&self, number: u32) -> &[u8] {
        let (header, rest) =
            self.bytes[start_of(number)..].split_first_chunk().expect("a header comes first");
        &rest[..u64::from_le_bytes(*header) as u32 as usize]
    }

    /// Includes the room that each part needs to double into.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity().max(2 * self.bytes.len())
            + size_of::<Slot>() * self.slots.len().max(6 * self.len)
    }
}

fn start_of(number: u32) -> usize {
    (number as usize - 1) * ALIGNMENT
}

/// Asks for the first three cache lines of some bytes, or all if they have fewer.
#[inline(always)]
fn prefetch_lines(bytes: &[u8], start: usize, length: usize) {
    for offset in [0, 64, 128] {
        prefetch(bytes, start + offset.min(length.saturating_sub(1)));
    }
}
