//! Decides when a request may start: fewer at once after the store says `SlowDown`, and urgent ones first.
//!
//! The limit is a congestion window, as in TCP. It shrinks by a fixed share when a request is throttled, and
//! grows a little with each that is not. Hundreds of nodes share one bucket's rate limit, so even one request
//! at a time from each can be too many. The window therefore goes below one, which means a pause before each request.
//!
//! Requests that are under way share the link equally. So while a request of a higher [`Priority`] is under way,
//! lower ones start only if few of their bytes are in flight. Every priority may always have one request, so none starves.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const MAX_WINDOW: f64 = 256.0;
/// At this window a node sends a request about every two seconds.
const MIN_WINDOW: f64 = 0.025;
const DECREASE_FACTOR: f64 = 0.7;
/// The window grows by about this share in each round trip.
const INCREASE_SHARE: f64 = 0.05;
/// The pause before each request is this long at a window of one half, and longer in proportion below that.
const PACING_UNIT: Duration = Duration::from_millis(50);
/// The window opens fully once nothing has been throttled for this long.
const THROTTLING_REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// What a priority may have in flight while a higher one is being served.
const YIELDING_BYTES: u64 = 8 << 20;
/// Background transfers share the link with traffic that this crate never sees, such as the exchange.
const BACKGROUND_BYTES: u64 = 64 << 20;

/// Whose request goes first when the store or the link cannot serve all at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// A short query's data, and metadata.
    #[default]
    Interactive,
    /// A large query's data.
    Bulk,
    /// Transfers that no query is waiting for.
    Background,
}

const PRIORITIES: usize = 3;

/// Admits the reads, or the writes, that one node sends to one store.
pub(crate) struct Limiter {
    state: Mutex<State>,
    /// The requests of each priority queue for its lock, which is fair. The first in line holds it.
    queues: [tokio::sync::Mutex<()>; PRIORITIES],
    /// How many requests are in each queue.
    waiting: [AtomicU64; PRIORITIES],
    released: Notify,
}

struct State {
    window: f64,
    last_decrease: Option<Instant>,
    in_flight: [Load; PRIORITIES],
}

#[derive(Clone, Copy, Default)]
struct Load {
    requests: usize,
    bytes: u64,
}

/// One request's place in the window, which is given back on drop.
pub(crate) struct Permit<'a> {
    limiter: &'a Limiter,
    priority: Priority,
    bytes: u64,
    admitted: Instant,
}

impl Limiter {
    pub fn new() -> Self {
        let state = State { window: MAX_WINDOW, last_decrease: None, in_flight: Default::default() };
        Self {
            state: Mutex::new(state),
            queues: Default::default(),
            waiting: Default::default(),
            released: Notify::new(),
        }
    }

    /// Waits until a request that moves `bytes` may be sent.
    pub async fn admit(&self, priority: Priority, bytes: u64) -> Permit<'_> {
        // A request takes no place in the queue unless it must wait. Otherwise two that merely arrive together would
        // queue, and if the second were then not polled for a while, it would hold up every later one.
        let is_first = self.waiting[priority as usize].load(Relaxed) == 0;
        let started = is_first.then(|| self.state.lock().try_start(priority, bytes)).flatten();
        let pause = match started {
            Some(pause) => pause,
            None => self.wait_in_line(priority, bytes).await,
        };
        let permit = Permit { limiter: self, priority, bytes, admitted: Instant::now() };
        if !pause.is_zero() {
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
        permit
    }

    async fn wait_in_line(&self, priority: Priority, bytes: u64) -> Duration {
        let _waiter = Waiter::count_in(&self.waiting[priority as usize], 1);
        let _first_in_line = self.queues[priority as usize].lock().await;
        loop {
            let released = self.released.notified();
            let started = self.state.lock().try_start(priority, bytes);
            match started {
                Some(pause) => return pause,
                None => released.await,
            }
        }
    }
}

/// Adds a waiting request's weight to a total until it is dropped.
pub(crate) struct Waiter<'a> {
    total: &'a AtomicU64,
    weight: u64,
}

impl<'a> Waiter<'a> {
    pub fn count_in(total: &'a AtomicU64, weight: u64) -> Self {
        total.fetch_add(weight, Relaxed);
        Self { total, weight }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.weight, Relaxed);
    }
}

impl State {
    /// Counts the request as started if there is room for it, and returns how long it must pause first.
    fn try_start(&mut self, priority: Priority, bytes: u64) -> Option<Duration> {
        if self.last_decrease.is_some_and(|when| when.elapsed() > THROTTLING_REMEMBERED_FOR) {
            self.last_decrease = None;
            self.window = MAX_WINDOW;
        }
        if !self.has_room(priority, bytes) {
            return None;
        }
        let load = &mut self.in_flight[priority as usize];
        load.requests += 1;
        load.bytes += bytes;
        Some(PACING_UNIT.mul_f64((1.0 / self.window - 1.0).max(0.0)))
    }

    fn has_room(&self, priority: Priority, bytes: u64) -> bool {
        let own = self.in_flight[priority as usize];
        let ahead: usize = self.in_flight[..priority as usize].iter().map(|load| load.requests).sum();
        let byte_limit = match priority {
            _ if ahead > 0 => YIELDING_BYTES,
            Priority::Background => BACKGROUND_BYTES,
            Priority::Interactive | Priority::Bulk => u64::MAX,
        };
        let fits_window = (ahead + own.requests + 1) as f64 <= self.window;
        own.requests == 0 || (fits_window && own.bytes + bytes <= byte_limit)
    }
}

impl Permit<'_> {
    pub fn succeeded(self) {
        let state = &mut *self.limiter.state.lock();
        state.window = (state.window + INCREASE_SHARE * state.window.min(1.0)).min(MAX_WINDOW);
    }

    pub fn throttled(self) {
        let state = &mut *self.limiter.state.lock();
        // A request from before the last decrease says nothing about the window as it is now.
        if state.last_decrease.is_some_and(|when| when > self.admitted) {
            return;
        }
        let in_flight: usize = state.in_flight.iter().map(|load| load.requests).sum();
        state.window = (state.window.min(in_flight as f64) * DECREASE_FACTOR).max(MIN_WINDOW);
        state.last_decrease = Some(Instant::now());
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.limiter.state.lock();
        let load = &mut state.in_flight[self.priority as usize];
        load.requests -= 1;
        load.bytes -= self.bytes;
        drop(state);
        self.limiter.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Takes every permit that is to be had without waiting.
    fn fill(limiter: &Limiter, priority: Priority, bytes: u64) -> Vec<Permit<'_>> {
        let admit = || tokio::task::unconstrained(limiter.admit(priority, bytes)).now_or_never();
        std::iter::from_fn(admit).collect()
    }

    #[test]
    fn requests_that_arrive_together_do_not_queue_while_there_is_room() {
        let limiter = Limiter::new();
        let is_admitted_at_once = |_| limiter.admit(Priority::Interactive, 0).now_or_never().is_some();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert!((0..100_000).all(is_admitted_at_once)));
            }
        });
    }

    #[tokio::test]
    async fn the_window_shrinks_once_for_a_burst_of_refusals_and_grows_back() {
        let limiter = Limiter::new();
        fill(&limiter, Priority::Bulk, 0).into_iter().for_each(Permit::throttled);
        assert_eq!(fill(&limiter, Priority::Bulk, 0).len(), 179);
        for _ in 0..10 {
            fill(&limiter, Priority::Bulk, 0).into_iter().for_each(Permit::succeeded);
        }
        assert_eq!(fill(&limiter, Priority::Bulk, 0).len(), 256);
    }

    #[tokio::test]
    async fn a_single_request_at_a_time_is_paced_if_it_is_still_throttled() {
        let limiter = Limiter::new();
        for _ in 0..3 {
            limiter.admit(Priority::Bulk, 0).await.throttled();
        }
        let began = Instant::now();
        limiter.admit(Priority::Bulk, 0).await;
        assert!(began.elapsed() > PACING_UNIT / 2);
    }

    #[tokio::test]
    async fn a_short_query_never_queues_behind_a_large_one_which_then_holds_back() {
        let limiter = Limiter::new();
        let large = fill(&limiter, Priority::Bulk, 4 << 20);
        let short = fill(&limiter, Priority::Interactive, 0);
        assert_eq!((large.len(), short.len()), (256, 256));
        drop((large, short));

        let _short = limiter.admit(Priority::Interactive, 0).await;
        assert_eq!(fill(&limiter, Priority::Bulk, 4 << 20).len(), 2);
        assert_eq!(fill(&limiter, Priority::Background, 100 << 20).len(), 1);
    }
}
