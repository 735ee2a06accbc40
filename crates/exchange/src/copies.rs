//! The exchange data that one worker holds: its own segments, and the parts that others push to it.
//!
//! Copies are written to files that have no name, so they vanish with their process and a restarted
//! worker has no stale ones. The kernel's page cache keeps them in memory that is spare, outside the
//! worker's ceiling. They count against the limit on spill files, and leave half of it to those.

use std::collections::HashMap;
use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result, SegmentId, StageId};
use crossdock_resources::{Scratch, ScratchFile};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Writes to one file take turns in the kernel, so a large stage is spread over several.
const MAX_FILES_PER_STAGE: usize = 4;
const BYTES_BEFORE_ANOTHER_FILE: u64 = 8 << 20;

const LOCK_PATIENCE: Duration = Duration::from_millis(50);

pub struct Copies {
    scratch: Arc<Scratch>,
    /// Never locked while a file is made, written or closed.
    stages: Mutex<HashMap<StageId, StageCopies>>,
    /// Bounds the whole segments that are in memory on their way to or from the store, in bytes.
    buffers: Semaphore,
    buffer_bytes: u32,
}

struct StageCopies {
    files: Vec<Arc<ScratchFile>>,
    writes: usize,
    bytes: u64,
    /// For each segment, the ranges of it that are here.
    segments: HashMap<SegmentId, Vec<(Range<u32>, Region)>>,
    discarded: CancellationToken,
    _discard_on_drop: DropGuard,
}

/// Some bytes of a file. They stay readable for as long as this is held.
#[derive(Clone)]
pub(crate) struct Region {
    file: Arc<ScratchFile>,
    offset: u64,
    pub(crate) bytes: usize,
}

impl Copies {
    /// Uploads and restores may hold `buffer_bytes` of memory, or one segment if that is larger.
    pub fn new(scratch: Arc<Scratch>, buffer_bytes: u64) -> Arc<Self> {
        let buffer_bytes = buffer_bytes.min(1 << 30) as u32;
        let buffers = Semaphore::new(buffer_bytes as usize);
        Arc::new(Self { scratch, stages: Mutex::default(), buffers, buffer_bytes })
    }

    /// The stages of which anything is held or being uploaded.
    ///
    /// This and [`Self::discard`] do nothing if the lock is not soon free. Its holder may have crashed or be
    /// waiting for memory, and their caller has heartbeats to send. It asks again with the next one.
    pub fn stages(&self) -> Vec<StageId> {
        self.stages.try_lock_for(LOCK_PATIENCE).map_or(Vec::new(), |held| held.keys().copied().collect())
    }

    /// Closing a large file takes a while, so the caller chooses the thread that drops what is returned.
    pub fn discard(&self, stages: &[StageId]) -> impl Send + use<> {
        let mut held = self.stages.try_lock_for(LOCK_PATIENCE);
        stages.iter().filter_map(|stage| held.as_mut()?.remove(stage)).collect::<Vec<_>>()
    }

    pub(crate) fn discarded(&self, stage: StageId) -> CancellationToken {
        self.stages.lock().entry(stage).or_default().discarded.clone()
    }

    pub(crate) async fn borrow_buffer(&self, bytes: u32) -> SemaphorePermit<'_> {
        self.buffers.acquire_many(bytes.min(self.buffer_bytes)).await.expect("the semaphore is never closed")
    }

    pub(crate) fn find(&self, segment: SegmentId, wanted: Range<u32>) -> Option<Region> {
        let stages = self.stages.lock();
        let ranges = stages.get(&segment.attempt.task.stage)?.segments.get(&segment)?;
        let (range, region) =
            ranges.iter().find(|(range, _)| range.start <= wanted.start && wanted.end <= range.end)?;
        Some(region.slice((wanted.start - range.start) as usize, wanted.len()))
    }

    /// Keeps a whole segment. It blocks on the disk.
    pub(crate) fn keep(&self, segment: SegmentId, chunks: &[Bytes]) -> Result<()> {
        let bytes: usize = chunks.iter().map(Bytes::len).sum();
        let region = self.allocate(segment, bytes)?;
        let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
        region.file.write_at(region.offset, &mut slices)?;
        self.publish(segment, std::slice::from_ref(&(0..bytes as u32)), &region);
        Ok(())
    }

    pub(crate) fn check_room(&self, bytes: usize) -> Result<()> {
        if !self.scratch.would_stay_half_empty(bytes as u64) {
            return Err(ErrorKind::DiskFull.with("there is no room for a copy"));
        }
        Ok(())
    }

    /// Room for some of a segment. Nobody reads it until it is [published](Self::publish).
    pub(crate) fn allocate(&self, segment: SegmentId, bytes: usize) -> Result<Region> {
        self.check_room(bytes)?;
        let stage = segment.attempt.task.stage;
        let existing = self.stages.lock().entry(stage).or_default().next_file(bytes);
        let file = match existing {
            Some(file) => file,
            None => {
                let file = Arc::new(self.scratch.file()?);
                self.stages.lock().entry(stage).or_default().files.push(file.clone());
                file
            }
        };
        let offset = file.reserve(bytes as u64)?;
        Ok(Region { file, offset, bytes })
    }

    /// `region` now holds these ranges of the segment, back to back.
    pub(crate) fn publish(&self, segment: SegmentId, ranges: &[Range<u32>], region: &Region) {
        let mut stages = self.stages.lock();
        let held = stages.entry(segment.attempt.task.stage).or_default().segments.entry(segment).or_default();
        let mut position = 0;
        for range in ranges {
            held.push((range.clone(), region.slice(position, range.len())));
            position += range.len();
        }
    }
}

impl Default for StageCopies {
    fn default() -> Self {
        let discarded = CancellationToken::new();
        let _discard_on_drop = discarded.clone().drop_guard();
        Self { files: Vec::new(), writes: 0, bytes: 0, segments: HashMap::new(), discarded, _discard_on_drop }
    }
}

impl StageCopies {
    /// `None` if it is time for another file.
    fn next_file(&mut self, bytes: usize) -> Option<Arc<ScratchFile>> {
        let files = self.files.len();
        let wants_another =
            files < MAX_FILES_PER_STAGE && self.bytes >= files as u64 * BYTES_BEFORE_ANOTHER_FILE;
        self.writes += 1;
        self.bytes += bytes as u64;
        if wants_another { None } else { Some(self.files[self.writes % files].clone()) }
    }
}

impl Region {
    pub(crate) fn slice(&self, start: usize, bytes: usize) -> Self {
        assert!(start + bytes <= self.bytes, "a slice lies within its region");
        Self { file: self.file.clone(), offset: self.offset + start as u64, bytes }
    }

    /// Fills `buffer` from `position` on.
    pub(crate) fn read_into(&self, position: usize, buffer: &mut [u8]) -> Result<()> {
        self.file.read_at(self.offset + position as u64, buffer)
    }

    pub(crate) fn read(&self) -> Result<Bytes> {
        self.file.read_vec_at(self.offset, self.bytes).map(Bytes::from)
    }

    pub(crate) fn write(&self, position: usize, bytes: &[u8]) -> Result<()> {
        assert!(position + bytes.len() <= self.bytes, "a write lies within its region");
        self.file.write_at(self.offset + position as u64, &mut [IoSlice::new(bytes)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_does_not_wait_for_a_lock_that_a_crashed_thread_holds() {
        let copies = Copies::new(Scratch::new(std::env::temp_dir(), 0), 0);
        std::mem::forget(copies.stages.lock());
        assert!(copies.stages().is_empty());
        drop(copies.discard(&[]));
    }
}
