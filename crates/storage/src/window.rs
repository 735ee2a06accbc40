//! Keeps only as many bytes in flight as the link can carry in a short time.
//!
//! Requests beyond that gain nothing. They share the same link, so they all end late. Worse, they fill
//! the queue in front of it until packets are dropped, and TCP then waits out its timers while the link
//! stands idle. They also put that queue in the way of short queries.
//!
//! The window is the measured rate times a target latency. While requests end sooner than the target,
//! it therefore grows by that factor in each round trip, and it stops growing when the link is full.
//!
//! A request counts those of a lower weight only in proportion to their weight. So it starts at once, and they then
//! hold back until it has ended. But every weight keeps a part of the window.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossdock_protocol::Weight;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::limiter::Waiter;

/// A measured rate counts half as much after this long, so that the window follows a link that slows down.
const RATE_HALF_LIFE: Duration = Duration::from_secs(1);

/// If each connection is slow by itself, the window allows this many times the connections that the rate needs.
const PROBING_FACTOR: f64 = 1.3;

/// A request that shows no progress for this many times as long as the window should take stops counting, since it is
/// probably stuck.
const OVERDUE_FACTOR: f64 = 4.0;

/// Every weight may fill one part in this many of the window. If a request is larger than that, it may start once it
/// has waited for this many times the target latency.
const FLOOR_PARTS: u32 = 4;

tokio::task_local! {
    static FOLLOWED: Progress;
}

/// When a request last made progress. `None` while it waits for its turn elsewhere.
type Progress = Arc<Mutex<Option<Instant>>>;

pub struct Window {
    target_latency: Duration,
    first_bytes: u64,
    state: Mutex<State>,
    /// The requests of each weight queue for its lock, which is fair. The first in line holds it.
    queues: [tokio::sync::Mutex<()>; Weight::COUNT],
    queued_bytes: AtomicU64,
    released: Notify,
}

struct State {
    in_flight: Vec<Flight>,
    admitted: u64,
    delivered_bytes: u64,
    /// The highest recent rates, in bytes a second: of all requests together, and of a single one.
    total_rate: f64,
    single_rate: f64,
    measured: Instant,
}

#[derive(Clone)]
struct Flight {
    number: u64,
    weight: Weight,
    bytes: u64,
    began: Instant,
    progress: Progress,
    delivered_bytes_before: u64,
}

/// One request's place in the window, which is given back on drop.
pub struct Place<'a> {
    window: &'a Window,
    flight: Flight,
}

impl Window {
    /// The window begins at `first_bytes`, and never falls below half of that.
    pub fn new(target_latency: Duration, first_bytes: u64) -> Self {
        let state = State {
            in_flight: Vec::new(),
            admitted: 0,
            delivered_bytes: 0,
            total_rate: 0.0,
            single_rate: 0.0,
            measured: Instant::now(),
        };
        Self {
            target_latency,
            first_bytes,
            state: Mutex::new(state),
            queues: Default::default(),
            queued_bytes: AtomicU64::new(0),
            released: Notify::new(),
        }
    }

    /// Waits until a request that moves `bytes` may be sent.
    pub async fn admit(&self, weight: Weight, bytes: u64) -> Place<'_> {
        let _waiter = Waiter::count_in(&self.queued_bytes, bytes);
        let _first_in_line = self.queues[weight.index()].lock().await;
        let first_since = Instant::now();
        loop {
            let released = self.released.notified();
            if let Some(flight) = self.try_start(weight, bytes, first_since, Instant::now()) {
                return Place { window: self, flight };
            }
            // Time alone can make room, since requests become overdue.
            let _ = timeout(self.target_latency, released).await;
        }
    }

    /// Whether the requests that are queued or in flight need longer than `duration`. It is `None` if there are none.
    /// It never waits for a lock, since a heartbeat asks.
    pub(crate) fn has_backlog_of(&self, duration: Duration) -> Option<bool> {
        let state = self.state.try_lock()?;
        let in_flight_bytes: u64 = state.in_flight.iter().map(|flight| flight.bytes).sum();
        let bytes = in_flight_bytes + self.queued_bytes.load(Relaxed);
        (bytes > 0)
            .then(|| state.total_rate > 0.0 && bytes as f64 > state.total_rate * duration.as_secs_f64())
    }

    fn try_start(&self, weight: Weight, bytes: u64, first_since: Instant, now: Instant) -> Option<Flight> {
        let state = &mut *self.state.lock();
        let target = self.target_latency.as_secs_f64();
        let connections = PROBING_FACTOR * state.total_rate / state.single_rate.max(1.0);
        let least_bytes = if state.total_rate > 0.0 { self.first_bytes / 2 } else { self.first_bytes };
        let window_bytes =
            (state.total_rate * target).max(connections * bytes as f64).max(least_bytes as f64);
        // Until something is known, the link is taken to carry the first window in the target time.
        let rate = if state.total_rate > 0.0 { state.total_rate } else { window_bytes / target };
        let counts = |flight: &&Flight| {
            let expected = target.max(window_bytes.max(flight.bytes as f64) / rate);
            flight.progress.lock().is_none_or(|last| (now - last).as_secs_f64() < OVERDUE_FACTOR * expected)
        };
        let (mut own_bytes, mut weighted_bytes) = (0, 0);
        for flight in state.in_flight.iter().filter(counts) {
            own_bytes += if flight.weight == weight { flight.bytes } else { 0 };
            weighted_bytes +=
                flight.bytes * u64::from(flight.weight.min(weight).get()) / u64::from(weight.get());
        }
        let is_owed = (own_bytes + bytes) as f64 <= window_bytes / f64::from(FLOOR_PARTS)
            || (own_bytes == 0 && now - first_since >= FLOOR_PARTS * self.target_latency);
        if weighted_bytes as f64 >= window_bytes && !is_owed {
            return None;
        }
        state.admitted += 1;
        let flight = Flight {
            number: state.admitted,
            weight,
            bytes,
            began: now,
            progress: Arc::new(Mutex::new(Some(now))),
            delivered_bytes_before: state.delivered_bytes,
        };
        state.in_flight.push(flight.clone());
        Some(flight)
    }
}

/// Runs a request that may have a `place`. It is not taken to be stuck while it calls [`note_progress`].
pub(crate) fn follow<F: Future>(
    place: Option<&Place<'_>>,
    request: F,
) -> impl Future<Output = F::Output> + use<F> {
    let progress = place.map_or_else(Progress::default, |place| place.flight.progress.clone());
    *progress.lock() = Some(Instant::now());
    FOLLOWED.scope(progress, request)
}

/// Some bytes of the request that is being [followed](follow) have arrived.
pub(crate) fn note_progress() {
    let _ = FOLLOWED.try_with(|progress| *progress.lock() = Some(Instant::now()));
}

impl Place<'_> {
    /// The request is not sent yet, so it cannot be stuck until it is [followed](follow).
    pub(crate) fn note_waiting(&self) {
        *self.flight.progress.lock() = None;
    }

    /// The request's bytes have all arrived.
    pub fn delivered(self) {
        self.delivered_at(Instant::now());
    }

    fn delivered_at(self, now: Instant) {
        let state = &mut *self.window.state.lock();
        let Flight { bytes, began, delivered_bytes_before, .. } = self.flight;
        let decay = 0.5_f64.powf((now - state.measured).div_duration_f64(RATE_HALF_LIFE));
        // A link may pass a burst far faster than it can go on, so a very quick request proves only so much.
        let seconds = (now - began).max(self.window.target_latency / 4).as_secs_f64();
        state.delivered_bytes += bytes;
        let delivered_meanwhile = state.delivered_bytes - delivered_bytes_before;
        state.total_rate = (state.total_rate * decay).max(delivered_meanwhile as f64 / seconds);
        // A request among many is slow because of the others. To learn from it would widen the window for ever.
        let had_little_company = state.in_flight.len() <= 2 && delivered_meanwhile <= 2 * bytes;
        let single_decay = if had_little_company { decay } else { 1.0 };
        state.single_rate = (state.single_rate * single_decay).max(bytes as f64 / seconds);
        state.measured = now;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.state.lock().in_flight.retain(|flight| flight.number != self.flight.number);
        self.window.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Duration = Duration::from_millis(300);
    const REQUEST_BYTES: u64 = 4 << 20;

    fn start(window: &Window, now: Instant) -> Option<Flight> {
        window.try_start(Weight::LEAST, REQUEST_BYTES, now, now)
    }

    /// Sends as many requests as are admitted, round after round, and returns how many the last round had.
    fn settle(window: &Window, round_trip: impl Fn(usize) -> Duration) -> usize {
        let mut now = window.state.lock().measured;
        let mut count = 0;
        for _ in 0..20 {
            let flights: Vec<_> = std::iter::from_fn(|| start(window, now)).take(1000).collect();
            count = flights.len();
            now += round_trip(count);
            flights.into_iter().for_each(|flight| Place { window, flight }.delivered_at(now));
        }
        count
    }

    /// Each request takes `alone` by itself, and they share a link of so many bytes a second.
    fn link(alone: Duration, bytes_per_second: f64) -> impl Fn(usize) -> Duration {
        move |count| {
            alone.max(Duration::from_secs_f64(count as f64 * REQUEST_BYTES as f64 / bytes_per_second))
        }
    }

    #[test]
    fn the_window_fills_a_fast_link_and_does_not_flood_a_slow_one() {
        let window = Window::new(TARGET, REQUEST_BYTES);
        let near = Duration::from_millis(80);
        assert!((50..100).contains(&settle(&window, link(near, 1e9))));
        assert!((1..=3).contains(&settle(&window, link(near, 15e6))));
    }

    #[test]
    fn the_window_fills_the_link_even_if_every_request_takes_longer_than_the_target() {
        let window = Window::new(TARGET, REQUEST_BYTES);
        assert!(settle(&window, link(Duration::from_secs(1), 100e6)) >= 24);
    }

    #[tokio::test]
    async fn the_backlog_counts_requests_for_as_long_as_they_wait() {
        let window = Window::new(Duration::from_secs(3600), REQUEST_BYTES);
        window.state.lock().total_rate = 1.0;
        let has_backlog_of =
            |requests: u64| window.has_backlog_of(Duration::from_secs(requests * REQUEST_BYTES - 1));
        let _in_flight = window.admit(Weight::LEAST, 2 * REQUEST_BYTES).await;
        let mut waiting = Box::pin(window.admit(Weight::LEAST, REQUEST_BYTES));
        assert!(futures::poll!(&mut waiting).is_pending());
        assert_eq!([3, 4].map(has_backlog_of), [Some(true), Some(false)]);
        drop(waiting);
        assert_eq!([2, 3].map(has_backlog_of), [Some(true), Some(false)]);
    }

    #[test]
    fn a_greater_weight_starts_at_once_and_a_lower_one_keeps_a_part() {
        let now = Instant::now();
        let fill = |window: &Window, weight, waited| {
            std::iter::from_fn(|| window.try_start(weight, REQUEST_BYTES, now - waited, now)).count()
        };
        let (medium, wide) = (Weight::after(Duration::from_secs(4)), Window::new(TARGET, 16 * REQUEST_BYTES));
        assert_eq!([Weight::LEAST, medium].map(|weight| fill(&wide, weight, Duration::ZERO)), [16, 15]);
        wide.state.lock().in_flight.retain(|flight| flight.weight == medium);
        assert_eq!(fill(&wide, Weight::LEAST, Duration::ZERO), 4);

        let narrow = Window::new(TARGET, REQUEST_BYTES);
        assert_eq!([medium, Weight::LEAST].map(|weight| fill(&narrow, weight, Duration::ZERO)), [1, 0]);
        assert_eq!(fill(&narrow, Weight::LEAST, 4 * TARGET), 1);
    }

    #[test]
    fn a_request_that_is_stuck_does_not_hold_up_the_others_for_long() {
        let window = Window::new(TARGET, REQUEST_BYTES);
        let now = Instant::now();
        assert!(start(&window, now).is_some());
        assert!(start(&window, now + TARGET).is_none());
        assert!(start(&window, now + 5 * TARGET).is_some());
    }

    #[tokio::test]
    async fn a_request_that_waits_for_its_turn_or_is_merely_slow_keeps_its_place() {
        let window = Window::new(TARGET, REQUEST_BYTES);
        let place = window.admit(Weight::LEAST, REQUEST_BYTES).await;
        place.note_waiting();
        assert!(start(&window, Instant::now() + 100 * TARGET).is_none());
        let request = async {
            let now = Instant::now();
            *place.flight.progress.lock() = Some(now - 5 * TARGET);
            note_progress();
            assert!(start(&window, now).is_none());
            assert!(start(&window, Instant::now() + 5 * TARGET).is_some());
        };
        follow(Some(&place), request).await;
    }
}
