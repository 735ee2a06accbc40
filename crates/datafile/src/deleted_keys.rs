//! The keys of a list of equality delete files, each with the newest file that has it.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub(crate) struct DeletedKeys {
    /// The encoded keys, one after another.
    bytes: Vec<u8>,
    entries: HashTable<Entry>,
}

struct Entry {
    start: u32,
    end: u32,
    newest_file: u32,
}

impl Entry {
    fn key_in<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

impl DeletedKeys {
    pub fn insert(&mut self, key: &[u8], file: u32) {
        let Self { bytes, entries } = self;
        let hash = xxh3_64(key);
        if let Some(entry) = entries.find_mut(hash, |entry| entry.key_in(bytes) == key) {
            entry.newest_file = entry.newest_file.max(file);
            return;
        }
        let start = bytes.len() as u32;
        bytes.extend_from_slice(key);
        let entry = Entry { start, end: bytes.len() as u32, newest_file: file };
        entries.insert_unique(hash, entry, |entry| xxh3_64(entry.key_in(bytes)));
    }

    pub fn newest_file(&self, key: &[u8]) -> Option<usize> {
        let entry = self.entries.find(xxh3_64(key), |entry| entry.key_in(&self.bytes) == key)?;
        Some(entry.newest_file as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.entries.allocation_size()
    }
}
