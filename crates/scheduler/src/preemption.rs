//! Keeps long attempts from holding the cluster against other queries.
//!
//! Sharing normally happens as slots come free, many times a second. But some tasks cannot be cut
//! small, such as those of a runaway cross join, and their slots may not come free for hours.

use std::cmp::Reverse;
use std::time::Duration;

use crate::fairness::Lane;
use crate::worker::Attempt;
use crate::{Command, Scheduler, WorkerState};

/// An attempt that has run this long since it was last billed is billed again. If it is in the
/// express lane it was misjudged, and gives its slot back.
const BILLING_PERIOD: Duration = Duration::from_secs(2);

/// With no bulk slot coming free for this long, some are taken back.
const STANDSTILL: Duration = Duration::from_secs(3);

impl Scheduler {
    pub(crate) fn bill_long_attempts(&mut self) {
        let now = self.now;
        let is_due = |attempt: &Attempt| now - attempt.started > attempt.prepaid + BILLING_PERIOD;
        let hosts = self.pool.iter().filter(|host| host.is_responsive() && host.attempts.iter().any(is_due));
        let mut bills = Vec::new();
        for id in hosts.map(|host| host.spec.id).collect::<Vec<_>>() {
            self.pool.change(id, |host| {
                for attempt in host.attempts.iter_mut().filter(|attempt| is_due(attempt)) {
                    attempt.grant.lane = Lane::Bulk;
                    attempt.prepaid += BILLING_PERIOD;
                    bills.push(attempt.id.query());
                }
            });
        }
        for id in bills {
            self.make_bulk(id);
            let user = self.queries[&id].user;
            self.turns[Lane::Bulk as usize].charge(user, id, BILLING_PERIOD, Duration::ZERO);
        }
    }

    /// Evens out the query whose turn it is and the one with the most attempts. The latter keeps
    /// its oldest, so it loses least and is sure to get on.
    pub(crate) fn preempt(&mut self) {
        if self.now - self.last_bulk_start < STANDSTILL {
            return;
        }
        let Some(starved) = self.turns[Lane::Bulk as usize].next(Lane::Bulk).map(|id| &self.queries[&id])
        else {
            return;
        };
        let live = self.queries.iter().filter(|(_, query)| !query.ended);
        let Some((&hog, query)) = live.max_by_key(|(_, query)| query.running) else { return };
        let count = ((query.running - starved.running) / 2).min(starved.waiting_tasks());
        let hosts = self.pool.iter().filter(|host| host.state == WorkerState::Active);
        let mut victims: Vec<_> = hosts
            .flat_map(|host| host.attempts.iter().map(|attempt| (attempt, host.spec.id)))
            .filter(|(attempt, _)| attempt.id.query() == hog && !attempt.preempted)
            .map(|(attempt, host)| (Reverse((attempt.started, attempt.id)), host))
            .collect();
        victims.sort_unstable();
        let count = (count as usize).min(victims.len() / 2);
        for (Reverse((_, id)), worker) in victims.into_iter().take(count) {
            self.pool.change(worker, |host| {
                host.attempts
                    .iter_mut()
                    .filter(|attempt| attempt.id == id)
                    .for_each(|attempt| attempt.preempted = true);
            });
            self.commands.push(Command::Stop { worker, attempt: id });
        }
        self.last_bulk_start = self.now;
    }
}
