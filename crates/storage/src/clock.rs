//! The one time of day that a coordinator goes by.
//!
//! A machine's clock may be wrong, or may jump. So a coordinator reads the time once, as it takes over, and adds the
//! time that passes. It checks its machine against the `Date` of the first store's answers, and asks nobody else.

use std::time::{Duration, Instant, SystemTime};

use http::HeaderMap;
use parking_lot::Mutex;

/// Clocks that differ by less than this agree. Iceberg allows as much between two writers.
pub const TOLERANCE: Duration = Duration::from_secs(60);
/// A `Date` is cut to whole seconds.
const DATE_PRECISION: Duration = Duration::from_secs(1);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

static CLOCK: Mutex<Clock> = Mutex::new(Clock::UNSET);

/// The time of day. Once the clock has [started](start), it never goes back. Until then, it is this machine's.
pub fn now() -> SystemTime {
    CLOCK.lock().running.map_or_else(of_machine, Reading::carried_forward)
}

/// A time that has surely come, whichever clock is wrong. Nothing is deleted for its age by any other.
pub fn earliest() -> SystemTime {
    CLOCK.lock().earliest(of_machine())
}

/// Sets the clock for a takeover, after the first store has answered. Returns false, and logs both times, if that store
/// and this machine disagree, and no predecessor's time can be continued.
#[must_use]
pub fn start() -> bool {
    let mut clock = CLOCK.lock();
    let machine = of_machine();
    let Err(store) = clock.start(machine) else { return true };
    if clock.last_reminder.is_none_or(|last| last.elapsed() >= REMINDER_INTERVAL) {
        clock.last_reminder = Some(Instant::now());
        let [machine, store] = [machine, store].map(chrono::DateTime::<chrono::Utc>::from);
        tracing::warn!(%machine, %store, "waiting until this machine's clock and the first store's agree. Set the one that is wrong");
    }
    false
}

/// Moves the clock on to a `date` that a predecessor has stored, unless that is too far ahead to be true.
pub fn catch_up_with(date: SystemTime) {
    CLOCK.lock().catch_up_with(date);
}

/// Has a standby continue the `time` that the serving coordinator has just shown.
pub fn continue_from(time: SystemTime) {
    CLOCK.lock().continue_from(time);
}

/// Takes the time from an answer of the first store.
pub(crate) fn note_answer(of_store: Reading) {
    CLOCK.lock().note_answer(of_machine(), of_store);
}

#[expect(clippy::disallowed_methods, reason = "everything else reads the machine's clock through this")]
fn of_machine() -> SystemTime {
    SystemTime::now()
}

struct Clock {
    running: Option<Reading>,
    /// What `running` showed at the takeover. It follows no jump.
    at_takeover: Option<Reading>,
    of_store: Option<Reading>,
    last_reminder: Option<Instant>,
}

impl Clock {
    const UNSET: Self = Self { running: None, at_takeover: None, of_store: None, last_reminder: None };

    /// Fails with the store's time.
    fn start(&mut self, machine: SystemTime) -> Result<(), SystemTime> {
        let inherited = self.running.map(Reading::carried_forward);
        let store = self.of_store.map_or(machine, Reading::carried_forward);
        let time = match agree(machine, store) {
            true if machine >= store => machine,
            true => store + DATE_PRECISION,
            false => inherited.ok_or(store)?,
        };
        self.running = Some(Reading::of(time));
        inherited.into_iter().for_each(|time| self.catch_up_with(time));
        self.at_takeover = self.running;
        Ok(())
    }

    /// If any date were believed, one wrong start would be kept for ever.
    fn catch_up_with(&mut self, date: SystemTime) {
        if self.running.is_some_and(|running| agree(date, running.carried_forward())) {
            self.advance_to(date);
        }
    }

    /// Each `time` is a little old, so the latest of those that agree is the best.
    fn continue_from(&mut self, time: SystemTime) {
        self.running.take_if(|running| !agree(time, running.carried_forward()));
        self.running.get_or_insert(Reading::of(time));
        self.advance_to(time);
    }

    /// Follows a jump that both clocks have made, as after the machine was suspended.
    fn note_answer(&mut self, machine: SystemTime, of_store: Reading) {
        self.of_store = Some(of_store);
        if agree(machine, of_store.time) {
            self.advance_to(machine.min(of_store.time + DATE_PRECISION));
        }
    }

    fn advance_to(&mut self, time: SystemTime) {
        let later = Reading::of(time);
        if self.running.is_some_and(|running| running.at(later.taken) < time) {
            self.running = Some(later);
        }
    }

    fn earliest(&self, machine: SystemTime) -> SystemTime {
        let others = [self.at_takeover, self.of_store].into_iter().flatten();
        others.map(Reading::carried_forward).fold(machine, SystemTime::min)
    }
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

fn agree(left: SystemTime, right: SystemTime) -> bool {
    left.duration_since(right).unwrap_or_else(|behind| behind.duration()) < TOLERANCE
}
