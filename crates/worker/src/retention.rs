//! Deletes the copies that no coordinator has claimed for [`GRACE_PERIOD`].
//!
//! Copies outlast a lease and a registration, so that a coordinator which wakes up, or its successor, can use them.
//! Each lease claims all that the worker holds, but for the queries that it lists as unclaimed. The worker keeps the
//! time by itself, so no series of failovers can extend it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use crossdock_protocol::QueryId;
use crossdock_protocol::messages::GRACE_PERIOD;
use tokio::time::{Instant, sleep};

use crate::Worker;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Retention {
    lease_end: Instant,
    /// For each unclaimed query, the end of the last lease that claimed it.
    unclaimed: HashMap<QueryId, Instant>,
}

impl Retention {
    pub(crate) fn new(now: Instant) -> Self {
        Self { lease_end: now, unclaimed: HashMap::new() }
    }

    pub(crate) fn note_lease(&mut self, lease_end: Instant, unclaimed: &[QueryId]) {
        self.unclaimed = unclaimed.iter().map(|&query| (query, self.claimed_until(query))).collect();
        self.lease_end = lease_end;
    }

    fn claimed_until(&self, query: QueryId) -> Instant {
        self.unclaimed.get(&query).copied().unwrap_or(self.lease_end)
    }

    fn has_expired(&self, query: QueryId, now: Instant) -> bool {
        now > self.claimed_until(query) + GRACE_PERIOD
    }
}

pub(crate) async fn keep_deleting_expired_copies(worker: &Worker) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        let mut stages = worker.copies.stages();
        stages.retain(|stage| worker.retention.lock().has_expired(stage.query, Instant::now()));
        if !stages.is_empty() {
            tracing::info!(stages = stages.len(), "deleting copies that nobody has claimed");
            worker.discard(&stages);
        }
    }
}

#[cfg(test)]
mod tests {
    use crossdock_protocol::Epoch;

    use super::*;

    #[test]
    fn only_a_lease_that_claims_a_query_extends_its_grace_period() {
        let [adopted, orphan] = [1, 2].map(|number| QueryId { epoch: Epoch(1), number });
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut retention = Retention::new(start);
        assert!(!retention.has_expired(orphan, at(44)));
        assert!(retention.has_expired(orphan, at(46)));

        retention.note_lease(at(30), &[adopted, orphan]);
        retention.note_lease(at(40), &[orphan]);
        assert!(retention.has_expired(orphan, at(46)));
        assert!(!retention.has_expired(adopted, at(84)));
        assert!(retention.has_expired(adopted, at(86)));
    }
}
