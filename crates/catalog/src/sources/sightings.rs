//! Notices the changes outside the cluster that leave no date: a deleted object, a long upload that ends, and a table
//! that is renamed.
//!
//! They show only beside an earlier look, so the coordinator remembers its last at each folder and attached table. A
//! change lies somewhere between two looks. So it may have come after any snapshot that is older than the second.

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Beyond this, the places that were seen longest ago are forgotten.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Sightings(Mutex<Places>);

#[derive(Default)]
struct Places {
    by_hash: HashMap<u64, Sighting>,
    bytes: usize,
}

struct Sighting {
    /// Hashed and sorted.
    names: Vec<u64>,
    /// What has an earlier date should have been there.
    complete_until_ms: i64,
    seen: Instant,
    noticed: Option<Instant>,
}

impl Sightings {
    /// Notes all that has just been `found` in a `place`: names, each with the date at which it should have appeared, if
    /// it has one. Returns when a change without a date was last noticed there.
    pub fn see<'a>(
        &self,
        place: &str,
        found: impl Iterator<Item = (&'a str, Option<i64>)>,
        complete_until_ms: i64,
    ) -> Option<Instant> {
        let mut found: Vec<_> = found.map(|(name, date_ms)| (xxh3_64(name.as_bytes()), date_ms)).collect();
        found.sort_unstable();
        let mut new = Sighting {
            names: found.iter().map(|&(name, _)| name).collect(),
            complete_until_ms,
            seen: Instant::now(),
            noticed: None,
        };
        let place = xxh3_64(place.as_bytes());
        let mut places = self.0.lock();
        if let Some(old) = places.by_hash.remove(&place) {
            let is_gone = |name| new.names.binary_search(name).is_err();
            let is_late = |(name, date_ms): &(u64, Option<i64>)| {
                date_ms.is_some_and(|date_ms| date_ms < old.complete_until_ms)
                    && old.names.binary_search(name).is_err()
            };
            let has_changed = old.names.iter().any(is_gone) || found.iter().any(is_late);
            new.noticed = if has_changed { Some(Instant::now()) } else { old.noticed };
            places.bytes -= old.bytes();
        }
        places.keep(place, new)
    }

    /// Like [`Self::see`], for a place whose names become known a few at a time. It adds those that were `found`.
    /// If the look has shown `all` that can be there, any other has gone.
    pub fn see_some(&self, place: &str, found: &[&str], all: Option<&[&str]>) -> Option<Instant> {
        let hash = |name: &&str| xxh3_64(name.as_bytes());
        let place = hash(&place);
        let mut new =
            Sighting { names: Vec::new(), complete_until_ms: 0, seen: Instant::now(), noticed: None };
        let mut places = self.0.lock();
        if let Some(old) = places.by_hash.remove(&place) {
            places.bytes -= old.bytes();
            new = Sighting { seen: new.seen, ..old };
        }
        if let Some(all) = all {
            let all: HashSet<_> = all.iter().map(hash).collect();
            if new.names.extract_if(.., |name| !all.contains(name)).count() > 0 {
                new.noticed = Some(Instant::now());
            }
        }
        new.names.extend(found.iter().map(hash));
        new.names.sort_unstable();
        new.names.dedup();
        if new.names.is_empty() && new.noticed.is_none() {
            return None;
        }
        places.keep(place, new)
    }
}

impl Places {
    /// Returns when a change was last noticed.
    fn keep(&mut self, place: u64, sighting: Sighting) -> Option<Instant> {
        let noticed = sighting.noticed;
        self.bytes += sighting.bytes();
        self.by_hash.insert(place, sighting);
        if self.bytes > MAX_BYTES {
            self.forget_older_half();
        }
        noticed
    }

    fn forget_older_half(&mut self) {
        let mut times: Vec<_> = self.by_hash.values().map(|sighting| sighting.seen).collect();
        times.sort_unstable();
        self.by_hash.retain(|_, sighting| sighting.seen >= times[times.len() / 2]);
        self.bytes = self.by_hash.values().map(Sighting::bytes).sum();
    }
}

impl Sighting {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + size_of_val(&self.names[..])
    }
}
