//! The column cache: decoded column chunks in memory, so that a scan which comes back to them decodes no Parquet.
//!
//! An entry is a file's own column, and nothing that a query has computed. It is admitted at its second read at the
//! earliest, so a cold scan pays nothing, and by the same [`Ranking`] as on the disk, so a large scan cannot flush the rest.
//! The memory is only lent. `journal/the-column-cache.md` has the alternatives and the measurements.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_protocol::Deletion;
use parking_lot::Mutex;

use super::ranking::Ranking;
use super::{Key, ScanKind};
use crate::packed::PackedChunk;

/// No chunk may take more than one part in this many.
const MIN_CHUNKS: usize = 16;
/// The ranking takes real memory that is never shed, so it gets only one part in this many.
const RANKING_DIVISOR: usize = 32;
/// Long enough for a thread that holds the lock, and lacks only a core, to get one.
const SHEDDING_TIMEOUT: Duration = Duration::from_millis(500);
/// Heavy queries are expected to need again what they have needed within one or two such periods.
const ROOM_PERIOD: Duration = Duration::from_secs(120);

pub struct ColumnCache {
    largest_chunk_bytes: usize,
    began: Instant,
    state: Mutex<State>,
}

struct State {
    chunks: HashMap<Key, Arc<PackedChunk>>,
    ranking: Ranking,
    /// What the rest of the process leaves to the cache at present.
    room_bytes: u64,
    least_room: RecentMinimum,
}

/// The least of the values in this period of [`ROOM_PERIOD`] and the one before.
struct RecentMinimum {
    period: u64,
    current: u64,
    previous: u64,
}

pub(crate) enum Lookup {
    Hit(Arc<PackedChunk>),
    /// The cache would take the chunk.
    Wanted,
    Unwanted,
}

impl ColumnCache {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let ranking_bytes = limit_bytes / RANKING_DIVISOR;
        let ranking = Ranking::new((limit_bytes - ranking_bytes) as u64, ranking_bytes);
        Arc::new(Self {
            largest_chunk_bytes: (limit_bytes / MIN_CHUNKS).min(u32::MAX as usize),
            began: Instant::now(),
            state: Mutex::new(State {
                chunks: HashMap::new(),
                ranking,
                room_bytes: u64::MAX,
                least_room: RecentMinimum { period: 0, current: u64::MAX, previous: u64::MAX },
            }),
        })
    }

    /// How many column chunks it holds.
    pub fn chunks(&self) -> usize {
        self.state.lock().chunks.len()
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().ranking.bytes()
    }

    /// Keeps the cache within `bytes`, as well as within its limit. This does nothing while another thread holds the
    /// lock, since that one may be waiting for memory. So the caller repeats it.
    pub fn set_room(&self, bytes: u64) {
        if let Some(mut state) = self.state.try_lock() {
            state.room_bytes = bytes;
            state.least_room.record(bytes, self.began.elapsed());
            state.shrink_to(bytes);
        }
    }

    /// Gives up the half that is read least. Returns false if nothing could be given. It does not wait long for the
    /// lock, whose holder may be waiting for the very memory that the caller is trying to find.
    pub fn shed(&self) -> bool {
        let Some(mut state) = self.state.try_lock_for(SHEDDING_TIMEOUT) else { return false };
        let before = state.ranking.bytes();
        state.shrink_to(before / 2);
        before > 0
    }

    pub(crate) fn largest_chunk_bytes(&self) -> usize {
        self.largest_chunk_bytes
    }

    /// Counts as one read of the chunk, whether or not it is there.
    pub(crate) fn find(&self, key: Key, expected_bytes: usize, kind: ScanKind) -> Lookup {
        let now = self.began.elapsed();
        let state = &mut *self.state.lock();
        let was_read_before = state.ranking.knows(key);
        state.ranking.record_read(key, kind, now);
        match state.chunks.get(&key) {
            Some(chunk) => Lookup::Hit(chunk.clone()),
            None if was_read_before && self.price_of(state, key, expected_bytes, kind).is_some() => {
                Lookup::Wanted
            }
            None => Lookup::Unwanted,
        }
    }

    pub(crate) fn wants(&self, key: Key, expected_bytes: usize, kind: ScanKind) -> bool {
        self.price_of(&self.state.lock(), key, expected_bytes, kind).is_some()
    }

    /// The cache takes the chunk if that is worth what it has to evict.
    pub(crate) fn offer(&self, key: Key, chunk: &Arc<PackedChunk>, kind: ScanKind) {
        let state = &mut *self.state.lock();
        let Some(victims) = self.price_of(state, key, chunk.bytes(), kind) else { return };
        victims.into_iter().for_each(|victim| state.evict(victim));
        state.ranking.mark_cached(key, chunk.bytes() as u32, self.began.elapsed());
        state.chunks.insert(key, chunk.clone());
    }

    /// Drops the columns of files that have been deleted.
    pub fn forget_files(&self, files: &Deletion) {
        let state = &mut *self.state.lock();
        for (key, _) in state.ranking.forget_files(files) {
            state.chunks.remove(&key);
        }
    }

    pub(crate) fn forget(&self, key: Key) {
        self.state.lock().evict(key);
    }

    fn price_of(&self, state: &State, key: Key, bytes: usize, kind: ScanKind) -> Option<Vec<Key>> {
        if bytes > self.largest_chunk_bytes {
            return None;
        }
        // A heavy query scans while its exchanges are still empty. If it filled the present room, it would evict its own
        // columns a moment later, in every run.
        let room_bytes = if kind == ScanKind::Short { state.room_bytes } else { state.least_room.get() };
        state.ranking.price_of(key, bytes as u32, room_bytes, self.began.elapsed())
    }
}

impl RecentMinimum {
    fn record(&mut self, value: u64, now: Duration) {
        let period = now.as_secs() / ROOM_PERIOD.as_secs();
        if period != self.period {
            *self = Self { period, current: value, previous: self.current };
        }
        self.current = self.current.min(value);
    }

    fn get(&self) -> u64 {
        self.current.min(self.previous)
    }
}

impl State {
    fn evict(&mut self, key: Key) {
        self.ranking.evict(key);
        self.chunks.remove(&key);
    }

    fn shrink_to(&mut self, bytes: u64) {
        while self.ranking.bytes() > bytes
            && let Some(lowest) = self.ranking.lowest()
        {
            self.evict(lowest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_is_remembered_for_at_least_one_period_and_at_most_two() {
        let mut room = RecentMinimum { period: 0, current: 10, previous: u64::MAX };
        for (periods, least) in [(0.9, 10), (1.0, 10), (1.9, 10), (2.0, 50)] {
            room.record(50, ROOM_PERIOD.mul_f64(periods));
            assert_eq!(room.get(), least);
        }
    }

    #[test]
    fn giving_way_does_not_wait_for_a_thread_that_waits_for_memory() {
        let cache = ColumnCache::new(1 << 20);
        let key = Key([0; 16], Default::default());
        cache.find(key, 1, ScanKind::Short);
        cache.offer(key, &Arc::default(), ScanKind::Short);
        let held_by_an_attempt = cache.state.lock();
        let (sender, has_shed) = std::sync::mpsc::sync_channel(1);
        let shedding = cache.clone();
        std::thread::spawn(move || {
            shedding.set_room(0);
            sender.send(shedding.shed())
        });
        assert_eq!(has_shed.recv_timeout(std::time::Duration::from_secs(30)), Ok(false));
        drop(held_by_an_attempt);
        assert!(cache.shed());
        assert_eq!(cache.chunks(), 0);
    }
}
