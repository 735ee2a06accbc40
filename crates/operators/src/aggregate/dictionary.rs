//! Numbers the distinct long strings among a table's keys, so that every key has a fixed width.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};

#[derive(Default)]
pub(super) struct Dictionary {
    bytes: Vec<u8>,
    /// Each string's hash, and its place in `bytes`.
    entries: HashTable<Entry>,
    hasher: DefaultHashBuilder,
    pub longest_bytes: usize,
}

struct Entry {
    hash: u32,
    length: u32,
    start: usize,
}

/// The table wants well-mixed bits at both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Dictionary {
    /// Equal strings get the same number.
    #[inline]
    pub fn number(&mut self, string: &[u8]) -> usize {
        self.longest_bytes = self.longest_bytes.max(string.len());
        let (hash, bytes) = (self.hasher.hash_one(string) as u32, &mut self.bytes);
        let matches =
            |entry: &Entry| entry.hash == hash && bytes[entry.start..][..entry.length as usize] == *string;
        let entry = self.entries.entry(widen(hash), matches, |entry| widen(entry.hash));
        let add = || {
            bytes.extend_from_slice(string);
            Entry { hash, length: string.len() as u32, start: bytes.len() - string.len() }
        };
        entry.or_insert_with(add).get().start
    }

    pub fn string(&self, number: usize, length: usize) -> &[u8] {
        &self.bytes[number..][..length]
    }

    /// Includes the room that each part needs to double into.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity().max(2 * self.bytes.len())
            + self.entries.allocation_size().max(3 * size_of::<Entry>() * self.entries.len())
    }
}
