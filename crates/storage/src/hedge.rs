//! Hedged reads: a second request for the few that a distant store is slow to answer.
//!
//! Neither kind of hedge fetches a body twice, so they add nothing to a link that is already full.
//! - If the *head* of an answer is later than 95% of recent ones, the request is sent again. The first head to
//!   arrive wins, and the other connection is closed. A short query waits for the slowest of a dozen requests, so
//!   each of those is sent again as soon as it is later than the median, and then once more.
//! - If a *body* arrives far more slowly than the others on the same link, the rest is asked for on a new connection.
//!
//! Both compare with this node's other requests, so a full link, which slows them all, sets off neither.
//! Both draw on a budget, which requests earn and which throttling empties.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SAMPLES: usize = 128;
/// Until there are this many samples, the delay is a policy's `first_delay`.
const MIN_SAMPLES: usize = 20;
/// A store that answers sooner than this is late only because some machine is busy.
const MIN_DELAY: Duration = Duration::from_millis(25);

/// Says how eagerly a request is hedged, as one of its extensions.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Urgency {
    #[default]
    Usual,
    Interactive,
}

struct Policy {
    /// A request is late once it has taken longer than this many percent of recent ones.
    percentile: usize,
    first_delay: Duration,
    max_hedges_of_a_request: usize,
    hedges_earned_by_a_request: f64,
    max_saved_hedges: f64,
}

/// By [`Urgency`].
const POLICIES: [Policy; 2] = [
    Policy {
        percentile: 95,
        first_delay: Duration::from_millis(150),
        max_hedges_of_a_request: 1,
        hedges_earned_by_a_request: 0.07,
        max_saved_hedges: 8.0,
    },
    Policy {
        percentile: 50,
        first_delay: Duration::from_millis(40),
        max_hedges_of_a_request: 2,
        hedges_earned_by_a_request: 0.8,
        max_saved_hedges: 64.0,
    },
];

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
    /// By [`Urgency`].
    budgets: [f64; 2],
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
        let budgets = POLICIES.map(|policy| policy.max_saved_hedges / 2.0);
        let state = State { latencies: VecDeque::with_capacity(SAMPLES), budgets };
        Self { state: Mutex::new(state), bodies: 0.into(), received_bytes: 0.into() }
    }

    /// Calls `send`, and again if that is slow. Fails only if every call that was made fails.
    pub async fn race<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        urgency: Urgency,
        send: impl Fn() -> F,
    ) -> Result<T, E> {
        let began = Instant::now();
        let policy = &POLICIES[urgency as usize];
        let delay = self.state.lock().delay(policy);
        let mut hedges_left = policy.max_hedges_of_a_request;
        let mut calls = FuturesUnordered::from_iter([send()]);
        loop {
            tokio::select! {
                biased;
                Some(outcome) = calls.next() => if outcome.is_ok() || calls.is_empty() {
                    return outcome.inspect(|_| self.state.lock().record(urgency, began.elapsed()));
                },
                () = sleep(delay), if hedges_left > 0 => {
                    hedges_left -= 1;
                    calls.extend(self.spend(urgency).then(&send));
                }
            }
        }
    }

    /// A store that is throttling us needs no extra requests.
    pub fn hold_back(&self) {
        self.state.lock().budgets.fill(-1.0);
    }

    pub fn follow_body(&self) -> Progress<'_> {
        self.bodies.fetch_add(1, Relaxed);
        Progress { hedger: self, own_bytes: 0, total_bytes_before: self.received_bytes.load(Relaxed) }
    }

    fn spend(&self, urgency: Urgency) -> bool {
        let budget = &mut self.state.lock().budgets[urgency as usize];
        let can_afford = *budget >= 1.0;
        if can_afford {
            *budget -= 1.0;
        }
        can_afford
    }
}

impl State {
    fn delay(&self, policy: &Policy) -> Duration {
        if self.latencies.len() < MIN_SAMPLES {
            return policy.first_delay;
        }
        let mut latencies = Vec::from_iter(self.latencies.iter().copied());
        let rank = latencies.len() * policy.percentile / 100 - 1;
        MIN_DELAY.max(*latencies.select_nth_unstable(rank).1)
    }

    fn record(&mut self, urgency: Urgency, latency: Duration) {
        if self.latencies.len() == SAMPLES {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
        // Every request earns for the usual budget, since any body may lag.
        for (budget, policy) in self.budgets[..=urgency as usize].iter_mut().zip(&POLICIES) {
            *budget = (*budget + policy.hedges_earned_by_a_request).min(policy.max_saved_hedges);
        }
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
        lags && self.hedger.spend(Urgency::Usual)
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
        assert_eq!(Hedger::new().race(Urgency::Usual, send).await, Ok(2));
    }

    #[tokio::test]
    async fn an_interactive_request_outlasts_a_hedge_that_fails() {
        let calls = Cell::new(0);
        let send = || async {
            match calls.replace(calls.get() + 1) {
                0 => std::future::pending().await,
                1 => Err(()),
                hedge => Ok(hedge),
            }
        };
        assert_eq!(Hedger::new().race(Urgency::Interactive, send).await, Ok(2));
    }

    #[tokio::test]
    async fn when_every_request_is_slow_the_budget_bounds_the_hedges() {
        let hedger = Hedger::new();
        let calls = Cell::new(0);
        let send = || async {
            calls.set(calls.get() + 1);
            tokio::time::sleep(3 * POLICIES[0].first_delay).await;
            Ok::<_, ()>(())
        };
        for (urgency, most_calls) in [(Urgency::Usual, 218), (Urgency::Interactive, 392)] {
            calls.set(0);
            futures::future::join_all((0..200).map(|_| hedger.race(urgency, send))).await;
            assert!(calls.get() <= most_calls, "{}", calls.get());
        }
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
