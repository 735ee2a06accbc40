//! Decides which entries the disk tier and the column cache keep: those that have been read most, lately.
//!
//! Each read adds to an entry's score, and scores halve every [`HALF_LIFE`]. That is the LRFU policy.
//! Scores are also kept for entries that are not cached ("ghosts"). As in TinyLFU, a newcomer is admitted
//! only if it clearly outscores all that it would evict. So a scan of any size displaces only what has
//! long been idle, and a loop that is larger than the cache keeps a steady part of itself.
//!
//! All scores decay at the same rate, so their order never changes while nothing is read. An entry's
//! *rank* is the logarithm of its score plus the number of half-lives so far, which needs no updating.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use crossdock_protocol::Deletion;

use super::{Key, ScanKind};

const HALF_LIFE: Duration = Duration::from_secs(30 * 60);

/// A little more than one read by a full scan earns, so such a scan writes nothing the first time.
const MIN_SCORE: f64 = 1.1;

/// By how much a newcomer's rank must pass those that it evicts. It is a factor of 1.4 in score.
const MARGIN: f64 = 0.5;

/// What an entry takes of memory, with the slack in the tables that hold it.
const ENTRY_MEMORY_BYTES: usize = 160;

pub(super) struct Ranking {
    limit_bytes: u64,
    /// For cached entries, and as many again for ghosts.
    max_entries: usize,
    entries: HashMap<Key, Entry>,
    cached: BTreeSet<(Rank, Key)>,
    ghosts: BTreeSet<(Rank, Key)>,
    bytes: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    rank: Rank,
    /// `None` for a ghost.
    bytes: Option<u32>,
}

/// The bits of a float that is never negative, which sort as the float does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(u64);

impl Rank {
    /// `score` is at least 1.
    fn of(score: f64, now: Duration) -> Self {
        Self((score.log2() + now.div_duration_f64(HALF_LIFE)).to_bits())
    }

    fn value(self) -> f64 {
        f64::from_bits(self.0)
    }

    fn score(self, now: Duration) -> f64 {
        (self.value() - now.div_duration_f64(HALF_LIFE)).exp2()
    }
}

impl Ranking {
    pub fn new(limit_bytes: u64, memory_bytes: usize) -> Self {
        Self {
            limit_bytes,
            max_entries: memory_bytes / ENTRY_MEMORY_BYTES / 2,
            entries: HashMap::new(),
            cached: BTreeSet::new(),
            ghosts: BTreeSet::new(),
            bytes: 0,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// `None` unless the entry is cached.
    pub fn bytes_of(&self, key: Key) -> Option<u32> {
        self.entries.get(&key)?.bytes
    }

    /// Whether the entry is cached, or is a ghost.
    pub fn knows(&self, key: Key) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn record_read(&mut self, key: Key, kind: ScanKind, now: Duration) {
        let weight = match kind {
            ScanKind::Short => 4.0,
            ScanKind::Filtered => 2.0,
            ScanKind::Full => 1.0,
        };
        let before = self.take(key);
        let score = weight + before.map_or(0.0, |entry| entry.rank.score(now));
        self.put(key, Entry { rank: Rank::of(score, now), bytes: before.and_then(|entry| entry.bytes) });
    }

    /// The entries that must be evicted for this one to be cached, or `None` if it is not worth that.
    /// All entries together must stay within `room_bytes`, as well as within the limit.
    pub fn price_of(&self, key: Key, bytes: u32, room_bytes: u64, now: Duration) -> Option<Vec<Key>> {
        let entry = self.entries.get(&key)?;
        if entry.bytes.is_some() || entry.rank.score(now) < MIN_SCORE {
            return None;
        }
        let mut lowest = self.cached.iter();
        let mut victims = Vec::new();
        let mut total_bytes = self.bytes + u64::from(bytes);
        let limit_bytes = self.limit_bytes.min(room_bytes);
        while total_bytes > limit_bytes || self.cached.len() - victims.len() >= self.max_entries {
            let &(rank, victim) = lowest.next()?;
            if rank.value() + MARGIN > entry.rank.value() {
                return None;
            }
            total_bytes -= u64::from(self.bytes_of(victim)?);
            victims.push(victim);
        }
        Some(victims)
    }

    /// The caller has made room.
    pub fn mark_cached(&mut self, key: Key, bytes: u32, now: Duration) {
        let rank = self.take(key).map_or(Rank::of(MIN_SCORE, now), |entry| entry.rank);
        self.put(key, Entry { rank, bytes: Some(bytes) });
    }

    /// Makes the entry a ghost. Returns its size, if it was cached.
    pub fn evict(&mut self, key: Key) -> Option<u32> {
        let entry = self.take(key)?;
        self.put(key, Entry { bytes: None, ..entry });
        entry.bytes
    }

    /// Forgets entries and ghosts alike, so that a write which is still queued is refused too. Returns the cached ones
    /// with their sizes.
    pub fn forget_files(&mut self, files: &Deletion) -> Vec<(Key, u32)> {
        let keys: Vec<_> = self.entries.keys().filter(|key| key.is_of(files)).copied().collect();
        keys.into_iter().filter_map(|key| Some((key, self.take(key)?.bytes?))).collect()
    }

    pub fn lowest(&self) -> Option<Key> {
        self.cached.first().map(|&(_, key)| key)
    }

    fn take(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.order_of(&entry).remove(&(entry.rank, key));
        self.bytes -= entry.bytes.map_or(0, u64::from);
        Some(entry)
    }

    fn put(&mut self, key: Key, entry: Entry) {
        self.bytes += entry.bytes.map_or(0, u64::from);
        self.order_of(&entry).insert((entry.rank, key));
        self.entries.insert(key, entry);
        if self.ghosts.len() > self.max_entries
            && let Some((_, forgotten)) = self.ghosts.pop_first()
        {
            self.entries.remove(&forgotten);
        }
    }

    fn order_of(&mut self, entry: &Entry) -> &mut BTreeSet<(Rank, Key)> {
        if entry.bytes.is_some() { &mut self.cached } else { &mut self.ghosts }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cache with room for 100 entries, and a clock that moves a millisecond for each read.
    struct Simulation {
        ranking: Ranking,
        now: Duration,
    }

    impl Simulation {
        fn new() -> Self {
            Self { ranking: Ranking::new(100, 1 << 18), now: Duration::ZERO }
        }

        /// Returns how many of the reads were hits.
        fn read(&mut self, numbers: std::ops::Range<u128>, kind: ScanKind) -> usize {
            numbers
                .filter(|number| self.read_one(Key(number.to_le_bytes(), Default::default()), kind))
                .count()
        }

        fn read_one(&mut self, key: Key, kind: ScanKind) -> bool {
            self.now += Duration::from_millis(1);
            self.ranking.record_read(key, kind, self.now);
            let is_hit = self.ranking.bytes_of(key).is_some();
            if let Some(victims) = self.ranking.price_of(key, 1, u64::MAX, self.now) {
                for victim in victims {
                    self.ranking.evict(victim);
                }
                self.ranking.mark_cached(key, 1, self.now);
            }
            assert!(self.ranking.bytes() <= 100 && self.ranking.entries.len() <= 2048);
            is_hit
        }
    }

    #[test]
    fn large_scans_do_not_evict_what_short_queries_read() {
        let mut cache = Simulation::new();
        cache.read(0..80, ScanKind::Short);
        cache.read(1000..50_000, ScanKind::Filtered);
        for _ in 0..3 {
            cache.read(60_000..60_500, ScanKind::Full);
        }
        assert_eq!(cache.read(0..80, ScanKind::Short), 80);
    }

    #[test]
    fn a_full_scan_is_cached_only_when_it_is_repeated() {
        let mut cache = Simulation::new();
        cache.read(0..50, ScanKind::Full);
        assert_eq!(cache.ranking.bytes(), 0);
        cache.read(0..50, ScanKind::Full);
        assert_eq!(cache.read(0..50, ScanKind::Full), 50);
    }

    #[test]
    fn a_loop_larger_than_the_cache_keeps_a_part_of_itself() {
        let mut cache = Simulation::new();
        cache.read(0..300, ScanKind::Filtered);
        for _ in 0..5 {
            assert_eq!(cache.read(0..300, ScanKind::Filtered), 100);
        }
    }

    #[test]
    fn yesterdays_favourites_give_way_to_todays() {
        let mut cache = Simulation::new();
        for _ in 0..1000 {
            cache.read(0..100, ScanKind::Short);
        }
        cache.now += Duration::from_secs(12 * 3600);
        cache.read(100..200, ScanKind::Short);
        assert_eq!(cache.read(100..200, ScanKind::Short), 100);
    }
}
