//! The time of day, for dates that are stored and for decisions that cannot be undone.
//!
//! This machine's clock may be wrong, or may jump. There are two other opinions: the `Date` of the stores' answers,
//! and an earlier reading plus the time that has passed since, which no jump changes.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use http::HeaderMap;
use parking_lot::Mutex;

/// Clocks that differ by less than this agree. Iceberg allows as much between two writers.
pub const TOLERANCE: Duration = Duration::from_secs(60);
const MAX_WORKERS_HEARD: usize = 1000;

static READINGS: LazyLock<Mutex<Readings>> = LazyLock::new(|| {
    let at_start = Reading::of(SystemTime::now());
    Mutex::new(Readings { at_start, confirmed: None, of_store: None, steady: at_start })
});

static WORKERS: Mutex<Workers> = Mutex::new(Workers { clocks: BTreeMap::new(), majority: None });

/// They decide between this machine and the stores, if those have never agreed.
struct Workers {
    /// By the worker's name.
    clocks: BTreeMap<String, Reading>,
    /// The stores' time, if more workers agree with that than with this machine.
    majority: Option<Reading>,
}

struct Readings {
    at_start: Reading,
    /// This machine's clock when a store last agreed with it.
    confirmed: Option<Reading>,
    of_store: Option<Reading>,
    steady: Reading,
}

/// What some clock showed at an instant.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    time: SystemTime,
    taken: Instant,
}

impl Reading {
    fn of(time: SystemTime) -> Self {
        Self { time, taken: Instant::now() }
    }

    /// The `Date` of an answer that has just come. It is cut to whole seconds, so the sender's clock is a little further on.
    pub fn of_answer(headers: &HeaderMap) -> Option<Self> {
        let date = headers.get(http::header::DATE)?.to_str().ok()?;
        Some(Self::of(chrono::DateTime::parse_from_rfc2822(date).ok()?.into()))
    }

    /// What the same clock shows at another instant, unless it jumps in between.
    pub fn at(self, instant: Instant) -> SystemTime {
        self.time + instant.saturating_duration_since(self.taken)
            - self.taken.saturating_duration_since(instant)
    }

    fn carried_forward(self) -> SystemTime {
        self.at(Instant::now())
    }
}

/// This machine's clock, unless the other two opinions both say that it has jumped, or the workers side with the stores.
pub fn now() -> SystemTime {
    let (own, readings) = (SystemTime::now(), READINGS.lock());
    match [readings.confirmed, readings.of_store].map(|reading| reading.map(Reading::carried_forward)) {
        [Some(confirmed), Some(store)] if agree(confirmed, store) && !agree(own, confirmed) => confirmed,
        [None, _] => WORKERS.lock().majority.map_or(own, Reading::carried_forward),
        _ => own,
    }
}

/// Takes the time that a worker has shown as it joined.
pub fn note_worker(name: &str, time: SystemTime) {
    let mut readings = READINGS.lock();
    let (None, Some(store)) = (readings.confirmed, readings.of_store) else { return };
    let Workers { clocks, majority } = &mut *WORKERS.lock();
    if clocks.len() < MAX_WORKERS_HEARD {
        clocks.insert(name.to_owned(), Reading::of(time));
    }
    let agreeing =
        |with| clocks.values().map(|clock| clock.carried_forward()).filter(move |&time| agree(time, with));
    let store = store.carried_forward();
    // Every reading is a little behind, having been delayed or cut to seconds.
    let best = || Reading::of(agreeing(store).fold(store, SystemTime::max));
    let is_outvoted = agreeing(store).count() > agreeing(SystemTime::now()).count();
    if is_outvoted != majority.is_some() {
        *majority = is_outvoted.then(best);
        readings.steady = majority.unwrap_or(readings.at_start);
    }
}

/// A time that has surely come, whichever clock is wrong. Nothing is deleted for its age by any other.
pub fn earliest() -> SystemTime {
    let (own, readings) = (SystemTime::now(), READINGS.lock());
    let others = readings.of_store.into_iter().chain([readings.at_start]);
    others.map(Reading::carried_forward).fold(own, SystemTime::min)
}

/// The time from which a thing's age is counted. [`earliest`] may jump ahead to it, once clocks that had all gone
/// back are put right.
pub fn latest() -> SystemTime {
    let present = latest_shown();
    present.max(READINGS.lock().at_start.carried_forward())
}

/// [`now`], but until a store has once agreed with this machine either may be behind, and it is the later of the two.
pub fn latest_shown() -> SystemTime {
    let present = now();
    let readings = READINGS.lock();
    let of_store = readings.of_store.filter(|_| readings.confirmed.is_none());
    of_store.map_or(present, |store| store.carried_forward().max(present))
}

/// The time by which tokens age. It need not be the time of day, but it is the same on a coordinator and its standbys.
/// It follows a jump of this machine's clock only if a store confirms it, as after the machine was suspended.
/// A clock that was wrong from the start counts only until it is put right, or the workers side with the stores.
pub fn steady() -> SystemTime {
    READINGS.lock().steady.carried_forward()
}

/// Sets [`steady`] on a standby to what the serving coordinator has just shown.
pub fn follow_steady(time: SystemTime) {
    let mut readings = READINGS.lock();
    if !agree(time, readings.steady.carried_forward()) {
        readings.steady = Reading::of(time);
    }
}

/// Takes the time from an answer of one of the cluster's stores.
pub(crate) fn note_answer(of_store: Reading) {
    let mut readings = READINGS.lock();
    let own = Reading::of(SystemTime::now());
    readings.of_store = Some(of_store);
    if !agree(own.time, of_store.time) {
        return;
    }
    match readings.confirmed.replace(own).map(|before| own.time.duration_since(before.at(own.taken))) {
        Some(Ok(ahead)) => readings.steady.time += ahead,
        Some(Err(behind)) => readings.steady.time -= behind.duration(),
        None => readings.steady = own,
    }
}

fn agree(left: SystemTime, right: SystemTime) -> bool {
    left.duration_since(right).unwrap_or_else(|behind| behind.duration()) < TOLERANCE
}
