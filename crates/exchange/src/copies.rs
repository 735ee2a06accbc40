//! The exchange data that one worker holds: its own segments, and the parts that others push to it.
//!
//! This is only their index. The bytes are [`crate::regions`].

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result, SegmentId, StageId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::regions::{Region, RegionStore, StageBytes};

const LOCK_PATIENCE: Duration = Duration::from_millis(50);

pub struct Copies {
    store: Arc<RegionStore>,
    /// Never locked while a file is made, written or closed.
    stages: Mutex<HashMap<StageId, StageCopies>>,
    /// Bounds the whole segments that are in memory on their way to or from the store, in bytes.
    buffers: Semaphore,
    buffer_bytes: u32,
}

struct StageCopies {
    bytes: StageBytes,
    /// For each segment, the ranges of it that are here.
    segments: HashMap<SegmentId, Vec<(Range<u32>, Region)>>,
    discarded: CancellationToken,
    _discard_on_drop: DropGuard,
}

impl Copies {
    /// Uploads and restores may hold `buffer_bytes` of memory, or one segment if that is larger.
    pub fn new(store: Arc<RegionStore>, buffer_bytes: u64) -> Arc<Self> {
        let buffer_bytes = buffer_bytes.min(1 << 30) as u32;
        let buffers = Semaphore::new(buffer_bytes as usize);
        Arc::new(Self { store, stages: Mutex::default(), buffers, buffer_bytes })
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
        self.with_stage(stage, |copies| copies.discarded.clone())
    }

    pub(crate) fn bytes_of(&self, stage: StageId) -> StageBytes {
        self.with_stage(stage, |copies| copies.bytes.clone())
    }

    fn with_stage<T>(&self, stage: StageId, work: impl FnOnce(&mut StageCopies) -> T) -> T {
        work(self.stages.lock().entry(stage).or_insert_with(|| StageCopies::new(self.store.stage())))
    }

    pub(crate) async fn borrow_buffer(&self, bytes: u32) -> SemaphorePermit<'_> {
        self.buffers.acquire_many(bytes.min(self.buffer_bytes)).await.expect("the semaphore is never closed")
    }

    pub(crate) fn find(&self, segment: SegmentId, wanted: Range<u32>) -> Option<Region> {
        let stages = self.stages.lock();
        let ranges = stages.get(&segment.attempt.task.stage)?.segments.get(&segment)?;
        let (range, region) =
            ranges.iter().find(|(range, _)| range.start <= wanted.start && wanted.end <= range.end)?;
        Some(region.slice((wanted.start - range.start) as usize..(wanted.end - range.start) as usize))
    }

    /// Keeps a whole segment. It blocks on the disk.
    pub(crate) fn keep(&self, segment: SegmentId, chunks: &[Bytes]) -> Result<()> {
        let region = self.bytes_of(segment.attempt.task.stage).append(chunks)?;
        self.publish(segment, std::slice::from_ref(&(0..region.len() as u32)), &region);
        Ok(())
    }

    pub(crate) fn check_room(&self, bytes: usize) -> Result<()> {
        if !self.store.has_room(bytes) {
            return Err(ErrorKind::DiskFull.with("there is no room for a copy"));
        }
        Ok(())
    }

    /// `region` now holds these ranges of the segment, back to back.
    pub(crate) fn publish(&self, segment: SegmentId, ranges: &[Range<u32>], region: &Region) {
        self.with_stage(segment.attempt.task.stage, |copies| {
            let held = copies.segments.entry(segment).or_default();
            let mut position = 0;
            for range in ranges {
                held.push((range.clone(), region.slice(position..position + range.len())));
                position += range.len();
            }
        });
    }
}

impl StageCopies {
    fn new(bytes: StageBytes) -> Self {
        let discarded = CancellationToken::new();
        let _discard_on_drop = discarded.clone().drop_guard();
        Self { bytes, segments: HashMap::new(), discarded, _discard_on_drop }
    }
}

#[cfg(test)]
mod tests {
    use crossdock_resources::Scratch;

    use super::*;

    #[test]
    fn a_heartbeat_does_not_wait_for_a_lock_that_a_crashed_thread_holds() {
        let copies = Copies::new(RegionStore::new(Scratch::new(std::env::temp_dir(), 0)), 0);
        std::mem::forget(copies.stages.lock());
        assert!(copies.stages().is_empty());
        drop(copies.discard(&[]));
    }
}
