//! Sums over every statement that this coordinator has ended. Unlike the history, they forget nothing.

use std::time::Duration;

use crate::{QueryState, QueryStatus};

#[derive(Clone, Debug, Default)]
pub struct Totals {
    pub finished: u64,
    pub failed: u64,
    pub cancelled: u64,
    /// How many took no longer than each of [`Self::ELAPSED_BOUNDS_SECONDS`].
    pub elapsed_within: [u64; Self::ELAPSED_BOUNDS_SECONDS.len()],
    pub elapsed: Duration,
    pub queued: Duration,
    pub cpu: Duration,
    pub attempts: u64,
    pub committed_tasks: u64,
    pub input_bytes: u64,
    pub cached_bytes: u64,
    pub fetched_bytes: u64,
    pub network_wait: Duration,
    pub spooled_bytes: u64,
    pub spilled_bytes: u64,
    pub result_rows: u64,
}

impl Totals {
    pub const ELAPSED_BOUNDS_SECONDS: [f64; 11] =
        [0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0];

    pub(crate) fn add(&mut self, query: &QueryStatus) {
        match query.state {
            QueryState::Finished => self.finished += 1,
            QueryState::Cancelled => self.cancelled += 1,
            _ => self.failed += 1,
        }
        for (count, bound) in self.elapsed_within.iter_mut().zip(Self::ELAPSED_BOUNDS_SECONDS) {
            *count += u64::from(query.elapsed.as_secs_f64() <= bound);
        }
        self.elapsed += query.elapsed;
        self.queued += query.queued;
        self.cpu += query.usage.cpu;
        self.attempts += u64::from(query.attempts);
        self.committed_tasks += u64::from(query.committed_tasks);
        self.input_bytes += query.usage.input_bytes;
        self.cached_bytes += query.usage.cached_bytes;
        self.fetched_bytes += query.usage.fetched_bytes;
        self.network_wait += query.usage.network_wait;
        self.spooled_bytes += query.spooled_bytes;
        self.spilled_bytes += query.usage.spilled_bytes;
        self.result_rows += query.result_rows;
    }
}
