//! A hash table of row numbers, four bytes a slot, with linear probing.
//!
//! The bits of a slot that the row number does not need hold a tag from the hash, so a key is
//! compared about once for each match and almost never otherwise. A batch is looked up in rounds
//! that have no branches to mispredict, after all its first slots have been fetched together.

use crossdock_keys::prefetch;

use crate::gather::prefetched;

/// Leaves at least four bits for the tag.
pub(super) const MAX_ROWS: usize = (1 << 28) - 1;

pub(super) const NO_ROW: u32 = u32::MAX;

/// Few enough that their keys stay in the nearest cache until they are compared.
const COMPARED_ROWS: usize = 128;

pub(super) struct Slots {
    slots: Vec<u32>,
    /// All ones, and greater than any row's number.
    row_mask: u32,
}

impl Slots {
    pub const BYTES_PER_ROW: usize = 3 * size_of::<u32>();

    pub fn new(rows: usize) -> Self {
        let row_mask = (rows + 1).next_power_of_two() as u32 - 1;
        Self { slots: vec![NO_ROW; 3 * rows + 1], row_mask }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
    }

    /// The first row that was inserted with this key, which is `row` if the key is new.
    #[inline]
    pub fn insert(&mut self, hash: u64, row: u32, has_key: impl Fn(u32) -> bool) -> u32 {
        let (slot, first) = self.search(hash, has_key);
        if first != NO_ROW {
            return first;
        }
        self.slots[slot] = self.tag(hash) | row;
        row
    }

    /// Asks for the slot of a hash that will soon be inserted.
    #[inline]
    pub fn expect(&self, hash: Option<&u64>) {
        prefetch(&self.slots, hash.map_or(0, |&hash| self.home(hash)));
    }

    /// The row that has each hash's key, or `NO_ROW`. `same_key` takes a position in `hashes` and a row.
    /// `ask_for` is told of rows, and of `NO_ROW`s, shortly before their keys are compared.
    pub fn find(
        &self,
        hashes: &[u64],
        ask_for: impl Fn(&[u32]),
        same_key: impl Fn(usize, u32) -> bool,
    ) -> Vec<u32> {
        let mut found = prefetched(hashes, |hash| (&self.slots, self.home(hash)));
        let mut unsettled = vec![0_u32; hashes.len()];
        let mut count = 0;
        for (position, (&hash, found)) in hashes.iter().zip(found.iter_mut()).enumerate() {
            unsettled[count] = position as u32;
            count += usize::from(self.inspect(*found, hash, found));
        }
        let mut distance = 0;
        while count > 0 {
            distance += 1;
            for index in 0..std::mem::take(&mut count) {
                let position = unsettled[index] as usize;
                let hash = hashes[position];
                unsettled[count] = position as u32;
                let slot = self.wrapped(self.home(hash) + distance);
                count += usize::from(self.inspect(self.slots[slot], hash, &mut found[position]));
            }
        }
        for (rows, first) in found.chunks_mut(COMPARED_ROWS).zip((0..).step_by(COMPARED_ROWS)) {
            ask_for(rows);
            for (row, position) in rows.iter_mut().zip(first..) {
                if *row != NO_ROW && !same_key(position, *row) {
                    *row = self.search(hashes[position], |row| same_key(position, row)).1;
                }
            }
        }
        found
    }

    /// Notes the slot's row if its tag is right. Returns whether the search must go on.
    fn inspect(&self, entry: u32, hash: u64, found: &mut u32) -> bool {
        let row = entry ^ self.tag(hash);
        let tagged = row < self.row_mask;
        *found = std::hint::select_unpredictable(tagged, row, NO_ROW);
        !tagged & (entry != NO_ROW)
    }

    /// The slot and row that have the key, or the empty slot where it belongs.
    fn search(&self, hash: u64, has_key: impl Fn(u32) -> bool) -> (usize, u32) {
        let mut slot = self.home(hash);
        while self.slots[slot] != NO_ROW {
            let row = self.slots[slot] ^ self.tag(hash);
            if row < self.row_mask && has_key(row) {
                return (slot, row);
            }
            slot = self.wrapped(slot + 1);
        }
        (slot, NO_ROW)
    }

    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    fn wrapped(&self, slot: usize) -> usize {
        if slot >= self.slots.len() { slot - self.slots.len() } else { slot }
    }

    fn tag(&self, hash: u64) -> u32 {
        hash as u32 & !self.row_mask
    }
}
