//! Sums over every statement that this coordinator has ended. Unlike the history, they forget nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Payer, QueryState, QueryStatus};

/// Clients choose their applications' names, so only this many of each role's are told apart, by their first bytes.
const APPLICATIONS_PER_ROLE: usize = 20;
const APPLICATION_BYTES: usize = 63;
const OTHER_APPLICATIONS: &str = "other";

#[derive(Clone, Debug, Default)]
pub struct Bill {
    pub queries: u64,
    pub queued: Duration,
    pub cpu: Duration,
    pub memory_gib_seconds: f64,
}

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
    pub bills: BTreeMap<Payer, Bill>,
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
        let bill = self.bill_of(&query.payer);
        bill.queries += 1;
        bill.queued += query.queued;
        bill.cpu += query.usage.cpu;
        bill.memory_gib_seconds += query.memory_gib_seconds;
    }

    fn bill_of(&mut self, payer: &Payer) -> &mut Bill {
        let shortened = |name: &str| name[..name.floor_char_boundary(APPLICATION_BYTES)].into();
        let mut payer = Payer { application: payer.application.as_deref().map(shortened), ..payer.clone() };
        if !self.bills.contains_key(&payer) {
            let of_role = self.bills.range(Payer { application: None, ..payer.clone() }..);
            if of_role.take_while(|(known, _)| known.role == payer.role).count() >= APPLICATIONS_PER_ROLE {
                payer.application = Some(OTHER_APPLICATIONS.into());
            }
        }
        self.bills.entry(payer).or_default()
    }
}
