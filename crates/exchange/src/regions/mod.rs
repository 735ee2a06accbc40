//! Holds the bytes of a worker's copies: in memory while there is room, and otherwise on disk.
//!
//! Memory is a write-back cache of the disk. Every append reserves its place in a file, but is written there only if
//! it does not fit in memory, or when running attempts need that memory. So a copy can always give way, and whether a
//! worker has room for one does not depend on what else it is running.
//!
//! The files have no name, so they vanish with their process. They count against the limit on spill files. An append
//! is freed when the last [`Region`] of it is dropped, and parts of it may be evicted before that.
//! This module does not know what the bytes are.

mod extent;
mod region;

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Scratch;
use extent::{Buffer, Extent, Files, Memory, Slot};
pub(crate) use region::Region;

/// Copies that fill the disk leave this much of it free, or a 32nd of the limit if that is less. The table cache leaves
/// more, so it gives way first.
const FREE_DISK_BYTES: u64 = 1 << 30;

/// There is one for each worker process.
pub struct RegionStore {
    scratch: Arc<Scratch>,
    memory: Arc<Memory>,
    /// The latest write to the disk failed. Copies could not give way, so none is taken into memory.
    is_disk_failing: AtomicBool,
    /// What spills and copies may take together. It is below the limit if other files have taken the disk.
    room_bytes: AtomicU64,
}

/// Appends the copies of one stage. They share a few files, which are closed with the last of them.
#[derive(Clone)]
pub(crate) struct StageBytes {
    store: Arc<RegionStore>,
    files: Arc<Files>,
}

/// An append whose bytes are still arriving.
pub(crate) struct RegionWriter {
    store: Arc<RegionStore>,
    slot: Slot,
    /// `None` if the bytes go straight to the disk.
    buffer: Option<Buffer>,
    bytes_on_disk: usize,
}

impl RegionStore {
    /// It keeps nothing in memory until it is [given a limit](Self::limit_memory).
    pub fn new(scratch: Arc<Scratch>) -> Arc<Self> {
        Arc::new(Self {
            room_bytes: AtomicU64::new(scratch.limit_bytes()),
            scratch,
            memory: Arc::default(),
            is_disk_failing: AtomicBool::new(false),
        })
    }

    pub(crate) fn stage(self: &Arc<Self>) -> StageBytes {
        StageBytes { store: self.clone(), files: Arc::default() }
    }

    pub(crate) fn scratch(&self) -> &Scratch {
        &self.scratch
    }

    pub(crate) fn room_bytes(&self) -> u64 {
        self.room_bytes.load(Relaxed)
    }

    pub(crate) fn has_room(&self, bytes: usize) -> bool {
        self.scratch.used_bytes() + bytes as u64 <= self.room_bytes()
    }

    /// The lower half of the limit is always there to be tried, since what must be kept may need it.
    pub fn note_free_disk(&self, free_bytes: u64) {
        let limit_bytes = self.scratch.limit_bytes();
        let unavailable_bytes = self.memory_bytes() + FREE_DISK_BYTES.min(limit_bytes / 32);
        let room_bytes = (self.scratch.used_bytes() + free_bytes).saturating_sub(unavailable_bytes);
        self.room_bytes.store(room_bytes.clamp(limit_bytes / 2, limit_bytes), Relaxed);
    }

    /// The memory that copies take, including any that a reader or a transfer still holds.
    pub fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// Sets the limit, and writes the oldest copies to the disk until the rest fit. It blocks on the disk.
    pub fn limit_memory(&self, bytes: u64) -> Result<()> {
        self.memory.set_limit(bytes);
        while self.memory.used_bytes() > bytes {
            let Some(oldest) = self.memory.oldest() else { break };
            self.note_write(oldest.write_back())?;
        }
        Ok(())
    }

    /// Whether a lower limit would free any memory.
    pub fn has_copies_in_memory(&self) -> bool {
        self.memory.has_extents()
    }

    /// Drops about `bytes` of the oldest copies in memory without writing them, for when the disk is full or too slow.
    /// Their readers get an error, and turn to another copy. It never waits. Returns whether any was dropped.
    pub fn drop_from_memory(&self, bytes: u64) -> bool {
        let mut dropped_bytes = 0;
        while dropped_bytes < bytes {
            let Some(oldest) = self.memory.oldest() else { break };
            dropped_bytes += oldest.lose() as u64;
        }
        dropped_bytes > 0
    }

    fn note_write(&self, outcome: Result<()>) -> Result<()> {
        self.is_disk_failing.store(outcome.is_err(), Relaxed);
        outcome
    }
}

impl StageBytes {
    /// Stores `chunks` back to back. It may block on the disk. Do not call it on an attempt's own thread, or that
    /// attempt and its successors would be charged for the copy's memory.
    pub(crate) fn append(&self, chunks: &[Bytes]) -> Result<Region> {
        self.begin(chunks.iter().map(Bytes::len).sum())?.fill(chunks)
    }

    /// Makes room for exactly `bytes`. The error is `DiskFull` if there is none.
    pub(crate) fn begin(&self, bytes: usize) -> Result<RegionWriter> {
        self.try_begin(bytes)?.ok_or_else(|| ErrorKind::DiskFull.with("there is no room for a copy"))
    }

    /// The same, but it returns `None` if there is no room.
    pub(crate) fn try_begin(&self, bytes: usize) -> Result<Option<RegionWriter>> {
        let store = self.store.clone();
        if !store.has_room(bytes) {
            return Ok(None);
        }
        let Some(slot) = self.files.reserve(&store.scratch, bytes)? else { return Ok(None) };
        let may_use_memory = bytes > 0 && !store.is_disk_failing.load(Relaxed);
        let buffer = if may_use_memory { store.memory.allocate(bytes) } else { None };
        Ok(Some(RegionWriter { store, slot, buffer, bytes_on_disk: 0 }))
    }
}

impl RegionWriter {
    /// The bytes so far, if they stay in memory. The caller may add to them in place of [`Self::write`].
    pub(crate) fn buffer(&mut self) -> Option<&mut Vec<u8>> {
        self.buffer.as_mut().map(|buffer| &mut buffer.bytes)
    }

    pub(crate) fn write(&mut self, slices: &mut [IoSlice<'_>]) -> Result<()> {
        if let Some(buffer) = self.buffer() {
            slices.iter().for_each(|slice| buffer.extend_from_slice(slice));
            return Ok(());
        }
        let position = self.bytes_on_disk;
        self.bytes_on_disk += slices.iter().map(|slice| slice.len()).sum::<usize>();
        self.store.note_write(self.slot.write(position, slices))
    }

    /// Writes all of the append's bytes at once.
    pub(crate) fn fill(mut self, chunks: &[Bytes]) -> Result<Region> {
        let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
        self.write(&mut slices)?;
        Ok(self.finish())
    }

    pub(crate) fn finish(mut self) -> Region {
        let bytes_in_memory = self.buffer().map_or(0, |buffer| buffer.len());
        let bytes = bytes_in_memory + self.bytes_on_disk;
        assert_eq!(bytes, self.slot.bytes, "an append fills the room that was made for it");
        Region::new(Extent::stored(self.slot, self.buffer), bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    fn store(disk_bytes: u64, memory_bytes: u64) -> Arc<RegionStore> {
        let store = RegionStore::new(Scratch::new(std::env::temp_dir(), disk_bytes));
        store.limit_memory(memory_bytes).unwrap();
        store
    }

    fn content(seed: u8) -> Bytes {
        (0..64 * KIB).map(|position| (position % 251) as u8 ^ seed).collect()
    }

    fn append(stage: &StageBytes, seed: u8) -> Result<Region> {
        stage.append(&[content(seed).slice(..1000), Bytes::new(), content(seed).slice(1000..)])
    }

    fn tiers(regions: &[Region]) -> String {
        regions.iter().map(|region| if region.borrow().is_some() { 'm' } else { 'd' }).collect()
    }

    #[test]
    fn copies_fill_the_memory_then_the_disk_and_the_oldest_give_way_first() {
        let store = store(u64::MAX, 200 * KIB);
        let stage = store.stage();
        let regions: Vec<_> = (0..5).map(|seed| append(&stage, seed).unwrap()).collect();
        for (limit, expected) in [(192, "mmmdd"), (64, "ddmdd"), (0, "ddddd")] {
            store.limit_memory(limit * KIB).unwrap();
            assert_eq!(tiers(&regions), expected);
            assert_eq!(store.memory_bytes(), limit * KIB);
            for (region, seed) in regions.iter().zip(0..) {
                assert_eq!(region.read().unwrap(), content(seed));
                assert_eq!(region.slice(900..5000).slice(7..300).read().unwrap(), content(seed)[907..1200]);
            }
        }
    }

    #[test]
    fn an_append_is_freed_with_its_last_region_and_leaves_its_neighbours_whole() {
        for memory_bytes in [0, u64::MAX] {
            let store = store(192 * KIB, memory_bytes);
            let stage = store.stage();
            let [first, second, third] = [1, 2, 3].map(|seed| append(&stage, seed).unwrap());
            let part = second.slice(5..10);
            drop(second);
            assert_eq!(append(&stage, 4).err().unwrap().kind, ErrorKind::DiskFull);
            drop(part);
            let fourth = append(&stage, 4).unwrap();
            assert_eq!([first, third, fourth].map(|region| region.read().unwrap()), [1, 3, 4].map(content));
            assert_eq!(store.memory_bytes(), 0);
            assert_eq!(store.scratch.used_bytes(), 0);
        }
    }

    #[test]
    fn evicted_bytes_are_free_at_once_and_reading_them_is_an_error() {
        for memory_bytes in [0, u64::MAX] {
            let store = store(u64::MAX, memory_bytes);
            let region = append(&store.stage(), 0).unwrap();
            assert_eq!(region.slice(100..65_536).keep_only(&(0..19_900).into()), 45_536);
            assert_eq!(region.keep_only(&(9000..30_000).into()), 9000);
            store.limit_memory(0).unwrap();
            assert_eq!(store.scratch.used_bytes(), 11_000);
            assert_eq!(region.slice(9000..20_000).read().unwrap(), content(0)[9000..20_000]);
            for evicted in [8999..9001, 19_999..20_001, 40_000..65_536] {
                assert_eq!(region.slice(evicted).read().unwrap_err().kind, ErrorKind::Corrupt);
            }
            let mut sent = [1; 100];
            region.read_into(19_950, &mut sent).unwrap();
            assert_eq!(sent, [0; 100]);
            drop(region);
            assert_eq!(store.scratch.used_bytes(), 0);
        }
    }

    #[test]
    fn copies_stop_short_of_a_disk_that_other_files_have_taken() {
        let store = store(3200 * KIB, 0);
        store.note_free_disk(2100 * KIB);
        assert!(store.has_room(2000 << 10) && !store.has_room(2001 << 10));
    }

    #[test]
    fn memory_counts_for_as_long_as_a_reader_holds_it_and_a_small_read_holds_none() {
        let store = store(u64::MAX, u64::MAX);
        let region = append(&store.stage(), 0).unwrap();
        let _small = region.slice(0..100).read().unwrap();
        let whole = region.read().unwrap();
        store.limit_memory(0).unwrap();
        assert_eq!(store.memory_bytes(), 64 * KIB);
        drop(whole);
        assert_eq!(store.memory_bytes(), 0);
    }

    #[test]
    fn a_copy_that_was_dropped_unwritten_is_an_error_and_never_zeros() {
        let store = store(u64::MAX, 128 * KIB);
        let stage = store.stage();
        let regions = [0, 1, 2].map(|seed| append(&stage, seed).unwrap());
        assert!(store.drop_from_memory(1));
        assert_eq!(regions[0].read().unwrap_err().kind, ErrorKind::Corrupt);
        assert_eq!(regions[1].read().unwrap(), content(1));
        assert_eq!(store.memory_bytes(), 64 * KIB);
    }
}
