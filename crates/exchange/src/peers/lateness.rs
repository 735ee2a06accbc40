//! Notes which workers keep this one's calls waiting, and whether this one keeps theirs waiting on purpose.
//!
//! Neither proves anything alone. The scheduler weighs what all workers say.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossdock_protocol::WorkerId;
use crossdock_protocol::messages::Calls;
use parking_lot::Mutex;

/// More than a push takes behind a full window, and less than TCP's shortest timeout for a lost packet.
const LATE_AFTER: Duration = Duration::from_millis(150);

/// The longest call that took more than this is logged, at most once in as long.
const LOGGED_AFTER: Duration = Duration::from_secs(1);

/// More than this many are not slow all at once, and a heartbeat must not grow with the cluster.
const MAX_NAMED_WORKERS: usize = 8;
/// A worker that has answered promptly shows for this long that our own end is well.
const PROMPT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lateness {
    calls: Mutex<OwnCalls>,
    received_calls: AtomicU32,
    held_calls: AtomicUsize,
    has_held_calls: AtomicBool,
}

#[derive(Default)]
struct OwnCalls {
    begun: u64,
    under_way: HashMap<u64, (WorkerId, Instant)>,
    /// Since the last report.
    ended_late: BTreeSet<WorkerId>,
    /// The workers whose latest answer was prompt, and when it came.
    prompt: HashMap<WorkerId, Instant>,
    /// Of the calls that have ended since the last one was logged.
    longest: Option<(Duration, WorkerId)>,
    logged: Option<Instant>,
}

/// A call that is under way until this is dropped.
pub(super) struct TimedCall<'a> {
    lateness: &'a Lateness,
    number: u64,
}

pub(super) struct HeldCall<'a>(&'a Lateness);

impl Lateness {
    pub(super) fn time_call(&self, worker: WorkerId) -> TimedCall<'_> {
        let calls = &mut *self.calls.lock();
        calls.begun += 1;
        calls.under_way.insert(calls.begun, (worker, Instant::now()));
        TimedCall { lateness: self, number: calls.begun }
    }

    /// What has happened since this was last asked.
    pub(super) fn take_report(&self) -> Calls {
        let calls = &mut *self.calls.lock();
        let mut late = std::mem::take(&mut calls.ended_late);
        let overdue = calls.under_way.values().filter(|(_, began)| began.elapsed() > LATE_AFTER);
        late.extend(overdue.map(|&(worker, _)| worker));
        let now = Instant::now();
        if calls.logged.is_none_or(|logged| now - logged >= LOGGED_AFTER)
            && let Some((took, worker)) = calls.longest.take().filter(|&(took, _)| took > LOGGED_AFTER)
        {
            tracing::info!(%worker, milliseconds = took.as_millis(), "a call to a worker was slow");
            calls.logged = Some(now);
        }
        calls.prompt.retain(|worker, answered| !late.contains(worker) && now - *answered < PROMPT_FOR);
        Calls {
            late_count: late.len() as u32,
            late: if late.len() <= MAX_NAMED_WORKERS { Vec::from_iter(late) } else { Vec::new() },
            prompt_count: calls.prompt.len() as u32,
            received: self.received_calls.swap(0, Relaxed),
            has_held_any: self.has_held_calls.swap(false, Relaxed) || self.held_calls.load(Relaxed) > 0,
        }
    }

    pub(super) fn note_received_call(&self) {
        self.received_calls.fetch_add(1, Relaxed);
    }

    /// Another worker's call waits here for room or for data, until the result is dropped.
    pub(super) fn hold_call(&self) -> HeldCall<'_> {
        self.held_calls.fetch_add(1, Relaxed);
        HeldCall(self)
    }
}

impl TimedCall<'_> {
    pub(super) fn answered(self) {
        let calls = &mut *self.lateness.calls.lock();
        let (worker, began) = calls.under_way[&self.number];
        if began.elapsed() > LATE_AFTER {
            calls.ended_late.insert(worker);
        } else {
            calls.prompt.insert(worker, Instant::now());
        }
    }
}

impl Drop for TimedCall<'_> {
    fn drop(&mut self) {
        let calls = &mut *self.lateness.calls.lock();
        let ended = calls.under_way.remove(&self.number).map(|(worker, began)| (began.elapsed(), worker));
        calls.longest = calls.longest.max(ended);
    }
}

impl Drop for HeldCall<'_> {
    fn drop(&mut self) {
        self.0.has_held_calls.store(true, Relaxed);
        self.0.held_calls.fetch_sub(1, Relaxed);
    }
}
