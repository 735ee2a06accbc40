//! Estimates how long one store will take over this node's large reads, so that each can go to the quicker copy.
//!
//! Stores differ in speed, and a scan that reads every file from its home waits for the slowest. A node of a large
//! cluster meets each store only a few times, so the estimate must be of use after a fraction of one read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What was measured counts half as much after this much more measuring, so that a sudden stall shows soon.
const BUSY_HALF_LIFE: Duration = Duration::from_millis(250);
/// The same while nothing is read. So a store that was slow is tried again.
const IDLE_HALF_LIFE: Duration = Duration::from_secs(2);
/// Each store is credited with this much time at the usual rate, which is all that is known of a new one.
const CREDITED_TIME: Duration = Duration::from_millis(20);
/// The share of the usual rate that each finished read decides.
const USUAL_RATE_SMOOTHING: f64 = 0.1;

/// Another store is quicker if it saves this factor and then this time, which a new connection may cost.
const QUICKER_BY: (f64, Duration) = (1.5, Duration::from_millis(50));

/// In bytes a second, from one store. It depends on this node's own link, of which a process has one.
static USUAL_RATE: Mutex<f64> = Mutex::new(100e6);

tokio::task_local! {
    static FOLLOWED: Arc<Claim>;
}

#[derive(Clone)]
pub(crate) struct Backlog(Arc<Mutex<State>>);

struct State {
    /// The bytes that each claim still waits for, oldest first.
    owed: BTreeMap<u64, u64>,
    claims: u64,
    received_bytes: f64,
    /// For how many seconds some bytes were owed.
    busy: f64,
    updated: Instant,
    usual_rate: &'static Mutex<f64>,
}

/// One read's place in a backlog, which it leaves on drop.
pub(crate) struct Claim {
    backlog: Backlog,
    number: u64,
    last_received: Mutex<Option<Instant>>,
}

impl Backlog {
    pub fn new() -> Self {
        Self::with(&USUAL_RATE, Instant::now())
    }

    fn with(usual_rate: &'static Mutex<f64>, updated: Instant) -> Self {
        let owed = BTreeMap::new();
        let state = State { owed, claims: 0, received_bytes: 0.0, busy: 0.0, updated, usual_rate };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn claim(&self, bytes: u64, now: Instant) -> Arc<Claim> {
        let mut state = self.0.lock();
        state.update(now);
        state.claims += 1;
        let number = state.claims;
        state.owed.insert(number, bytes);
        Arc::new(Claim { backlog: self.clone(), number, last_received: Mutex::default() })
    }

    /// How long a new read of `bytes` would take.
    pub fn time_for(&self, bytes: u64, now: Instant) -> Duration {
        self.0.lock().time_for(u64::MAX, bytes, now)
    }
}

/// Whether a read that needs `here` had better go where it needs `there`.
pub(crate) fn is_worth_moving(here: Duration, there: Duration) -> bool {
    here > there.mul_f64(QUICKER_BY.0) + QUICKER_BY.1
}

/// Some bytes have arrived for the read that is being [followed](Claim::follow).
pub(crate) fn note_received(bytes: usize) {
    let _ = FOLLOWED.try_with(|claim| claim.note_received(bytes as u64, Instant::now()));
}

impl Claim {
    pub fn follow<F: Future>(self: Arc<Self>, read: F) -> impl Future<Output = F::Output> {
        FOLLOWED.scope(self, read)
    }

    /// Older claims are taken to be served first. A read that has stalled, however small its rest, is taken to stay so
    /// for half as long again.
    pub fn time_left(&self, now: Instant) -> Duration {
        let mut state = self.backlog.0.lock();
        if state.owed.contains_key(&self.number) {
            let stalled = self.last_received.lock().map_or(Duration::ZERO, |last| now - last);
            state.time_for(self.number, 0, now).max(stalled / 2)
        } else {
            Duration::ZERO
        }
    }

    fn note_received(&self, bytes: u64, now: Instant) {
        let mut state = self.backlog.0.lock();
        state.update(now);
        let Some(owed) = state.owed.get_mut(&self.number) else { return };
        *owed = owed.saturating_sub(bytes);
        *self.last_received.lock() = Some(now);
        let is_whole = *owed == 0;
        state.received_bytes += bytes as f64;
        if is_whole {
            state.owed.remove(&self.number);
            let rate = state.rate();
            let mut usual = state.usual_rate.lock();
            *usual += USUAL_RATE_SMOOTHING * (rate - *usual);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut state = self.backlog.0.lock();
        state.update(Instant::now());
        state.owed.remove(&self.number);
    }
}

impl State {
    fn update(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.updated);
        self.updated += passed;
        let half_life = if self.owed.is_empty() { IDLE_HALF_LIFE } else { BUSY_HALF_LIFE };
        let decay = 0.5_f64.powf(passed.div_duration_f64(half_life));
        self.received_bytes *= decay;
        self.busy = self.busy * decay + if self.owed.is_empty() { 0.0 } else { passed.as_secs_f64() };
    }

    fn rate(&self) -> f64 {
        let credited = CREDITED_TIME.as_secs_f64();
        (self.received_bytes + *self.usual_rate.lock() * credited) / (self.busy + credited)
    }

    /// For the claims up to `last`, and `more_bytes`.
    fn time_for(&mut self, last: u64, more_bytes: u64, now: Instant) -> Duration {
        self.update(now);
        let bytes = more_bytes + self.owed.range(..=last).map(|(_, bytes)| bytes).sum::<u64>();
        Duration::from_secs_f64(bytes as f64 / self.rate().max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_BYTES: u64 = 4 << 20;
    const STEP: Duration = Duration::from_millis(50);

    /// The time lies so far ahead that the real clock, which a dropped claim reads, changes nothing.
    fn two_stores() -> (Backlog, Backlog, Instant) {
        let (usual_rate, now) = (&*Box::leak(Box::new(Mutex::new(100e6))), Instant::now() + 100_000 * STEP);
        (Backlog::with(usual_rate, now), Backlog::with(usual_rate, now), now)
    }

    /// Returns after how many steps a read that arrives at `rate` would move to an idle store, if it does.
    fn steps_until_move(here: &Backlog, there: &Backlog, rate: f64, now: &mut Instant) -> Option<u32> {
        let claim = here.claim(READ_BYTES, *now);
        for step in 1.. {
            *now += STEP;
            claim.note_received((rate * STEP.as_secs_f64()) as u64, *now);
            match claim.time_left(*now) {
                Duration::ZERO => break,
                left if is_worth_moving(left, there.time_for(READ_BYTES, *now)) => return Some(step),
                _ => {}
            }
        }
        None
    }

    #[test]
    fn a_slow_store_is_left_within_one_read_and_tried_again_later() {
        let (slow, other, mut now) = two_stores();
        assert_eq!(steps_until_move(&other, &slow, 50e6, &mut now), None);
        assert_eq!(steps_until_move(&slow, &other, 1e6, &mut now), Some(2));
        let is_avoided =
            |now| is_worth_moving(slow.time_for(READ_BYTES, now), other.time_for(READ_BYTES, now));
        assert!(is_avoided(now));
        assert!(!is_avoided(now + 10 * IDLE_HALF_LIFE));
    }

    #[test]
    fn a_store_that_stalls_after_a_long_quick_run_is_left_within_a_second() {
        let (first, second, mut now) = two_stores();
        (0..100).for_each(|_| assert_eq!(steps_until_move(&first, &second, 90e6, &mut now), None));
        assert!(steps_until_move(&first, &second, 0.0, &mut now).is_some_and(|steps| steps <= 20));
    }

    #[test]
    fn a_read_that_stalls_just_before_its_end_moves() {
        let (here, there, now) = two_stores();
        let claim = here.claim(READ_BYTES, now);
        claim.note_received(READ_BYTES - 100, now + STEP);
        let moves_at = |now| is_worth_moving(claim.time_left(now), there.time_for(READ_BYTES, now));
        assert_eq!([3, 10].map(|steps| moves_at(now + steps * STEP)), [false, true]);
    }

    #[test]
    fn reads_stay_once_the_nodes_own_link_is_known_to_be_slow() {
        let (first, second, mut now) = two_stores();
        for _ in 0..50 {
            let claim = first.claim(READ_BYTES, now);
            now += Duration::from_secs(2);
            claim.note_received(READ_BYTES, now);
        }
        assert_eq!(steps_until_move(&first, &second, 2e6, &mut now), None);
    }

    #[test]
    fn a_read_waits_for_older_ones_only() {
        let (backlog, _, now) = two_stores();
        let claims = [(); 3].map(|()| backlog.claim(READ_BYTES, now));
        let times = claims.each_ref().map(|claim| claim.time_left(now));
        assert!(times[0] < times[1] && times[1] < times[2] && times[2] < backlog.time_for(READ_BYTES, now));
        drop(claims);
        assert_eq!(backlog.time_for(READ_BYTES, now), times[0]);
    }
}
