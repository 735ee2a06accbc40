//! Hedged reads: a second request for the few that a distant store is slow to answer.
//!
//! Neither kind of hedge fetches a body twice, so they add nothing to a link that is already full.
//! - If the *head* of an answer is later than 95% of recent ones, the request is sent again. The first head to
//!   arrive wins, and the other connection is closed.
//! - If a *body* arrives far more slowly than the others on the same link, the rest is asked for on a new connection.
//!
//! Both compare with this node's other requests, so a full link, which slows them all, sets off neither.
//! Both draw on one budget, which requests earn and which throttling empties.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

const SAMPLES: usize = 128;
/// Until there are this many samples, the delay is `FIRST_DELAY`.
const MIN_SAMPLES: usize = 20;
const FIRST_DELAY: Duration = Duration::from_millis(150);
/// A store that answers sooner than this is late only because some machine is busy.
const MIN_DELAY: Duration = Duration::from_millis(25);
const HEDGES_EARNED_BY_A_REQUEST: f64 = 0.07;
const MAX_SAVED_HEDGES: f64 = 8.0;

/// How often a body's progress is compared with the others'.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// A body lags if the others have got this many times as much, on average.
const LAG_FACTOR: u64 = 8;
/// A body with no others beside it lags if it gets less than this in an interval.
const LONE_BODY_BYTES: u64 = 64 << 10;

#[derive(Debug)]
pub(crate) struct Hedger {
    state: Mutex<State>,
    bodies: AtomicU64,
    /// Of all bodies so far.
    received_bytes: AtomicU64,
}

#[derive(Debug)]
struct State {
    latencies: VecDeque<Duration>,
    budget: f64,
}

/// Follows one body as it arrives.
pub(crate) struct Progress<'a> {
    hedger: &'a Hedger,
    /// Since the last comparison.
    own_bytes: u64,
    /// The hedger's total at the last comparison.
    total_bytes_before: u64,
}

impl Hedger {
    pub fn new() -> Self {
        let state = State { latencies: VecDeque::with_capacity(SAMPLES), budget: MAX_SAVED_HEDGES / 2.0 };
        Self { state: Mutex::new(state), bodies: 0.into(), received_bytes: 0.into() }
    }

    /// Calls `send`, and once more if that is slow. Fails only if every call that was made fails.
    pub async fn race<T, E, F: Future<Output = Result<T, E>>>(&self, send: impl Fn() -> F) -> Result<T, E> {
        let began = Instant::now();
        let delay = self.state.lock().delay();
        let mut first = pin!(send());
        let outcome = match timeout(delay, &mut first).await {
            Ok(outcome) => outcome,
            Err(_) if self.spend() => match select(first, pin!(send())).await {
                Either::Left((Err(_), other)) | Either::Right((Err(_), other)) => other.await,
                Either::Left((answer, _)) | Either::Right((answer, _)) => answer,
            },
            Err(_) => first.await,
        };
        if outcome.is_ok() {
            self.state.lock().record(began.elapsed());
        }
        outcome
    }

    /// A store that is throttling us needs no extra requests.
    pub fn hold_back(&self) {
        self.state.lock().budget = -1.0;
    }

    pub fn follow_body(&self) -> Progress<'_> {
        self.bodies.fetch_add(1, Relaxed);
        Progress { hedger: self, own_bytes: 0, total_bytes_before: self.received_bytes.load(Relaxed) }
    }

    fn spend(&self) -> bool {
        let mut state = self.state.lock();
        let can_afford = state.budget >= 1.0;
        if can_afford {
            state.budget -= 1.0;
        }
        can_afford
    }
}

impl State {
    fn delay(&self) -> Duration {
        if self.latencies.len() < MIN_SAMPLES {
            return FIRST_DELAY;
        }
        let mut latencies = Vec::from_iter(self.latencies.iter().copied());
        let rank = latencies.len() * 95 / 100 - 1;
        MIN_DELAY.max(*latencies.select_nth_unstable(rank).1)
    }

    fn record(&mut self, latency: Duration) {
        if self.latencies.len() == SAMPLES {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
        self.budget = (self.budget + HEDGES_EARNED_BY_A_REQUEST).min(MAX_SAVED_HEDGES);
    }
}

impl Progress<'_> {
    pub fn add(&mut self, bytes: usize) {
        self.own_bytes += bytes as u64;
        self.hedger.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Whether to give up this connection. Call it once in each [`PROGRESS_INTERVAL`].
    pub fn should_reconnect(&mut self) -> bool {
        let total_bytes = self.hedger.received_bytes.load(Relaxed);
        let own_bytes = std::mem::take(&mut self.own_bytes);
        let others_bytes = total_bytes - self.total_bytes_before - own_bytes;
        self.total_bytes_before = total_bytes;
        let lags = match self.hedger.bodies.load(Relaxed) - 1 {
            0 => own_bytes < LONE_BODY_BYTES,
            others => own_bytes * LAG_FACTOR < others_bytes / others,
        };
        lags && self.hedger.spend()
    }
}

impl Drop for Progress<'_> {
    fn drop(&mut self) {
        self.hedger.bodies.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_request_that_is_never_answered_is_overtaken() {
        let calls = Cell::new(0);
        let send = || async {
            calls.set(calls.get() + 1);
            if calls.get() == 1 {
                std::future::pending::<()>().await;
            }
            Ok::<_, ()>(calls.get())
        };
        assert_eq!(Hedger::new().race(send).await, Ok(2));
    }

    #[tokio::test]
    async fn when_every_request_is_slow_the_budget_bounds_the_hedges() {
        let hedger = Hedger::new();
        let calls = Cell::new(0);
        let send = || async {
            calls.set(calls.get() + 1);
            tokio::time::sleep(3 * FIRST_DELAY).await;
            Ok::<_, ()>(())
        };
        futures::future::join_all((0..200).map(|_| hedger.race(send))).await;
        assert!(calls.get() <= 218, "{}", calls.get());
    }

    #[test]
    fn only_a_body_that_is_slower_than_the_others_is_given_up() {
        let hedger = Hedger::new();
        let mut bodies: Vec<_> = (0..4).map(|_| hedger.follow_body()).collect();
        bodies.iter_mut().for_each(|body| body.add(1000));
        assert!(!bodies.iter_mut().any(Progress::should_reconnect));
        bodies.iter_mut().zip([1000, 90_000, 70_000, 80_000]).for_each(|(body, bytes)| body.add(bytes));
        let verdicts: Vec<_> = bodies.iter_mut().map(Progress::should_reconnect).collect();
        assert_eq!(verdicts, [true, false, false, false]);
    }
}
