//! Waits out a partition between the coordinator and all of its workers.
//!
//! If every worker falls silent, the fault is most likely on our side, and they still have their copies. Giving those up
//! would gain nothing, since nobody is left to make them again. So no worker is given up for a while.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crossdock_protocol::WorkerId;

use crate::pool::Pool;

/// It is less than the silence after which a worker's copies are given up.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// It covers a partition of 10 s. Commits wait meanwhile, since no worker can witness them.
const TIMEOUT: Duration = Duration::from_secs(11);
/// Once the network is back, every worker that is alive reconnects within this time of the first.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct NetworkPartition(Option<Wait>);

struct Wait {
    unheard: BTreeSet<WorkerId>,
    deadline: Instant,
}

impl NetworkPartition {
    /// While it is, workers that are back get no task. It would fail for want of the others' copies.
    pub(crate) fn is_suspected(&self) -> bool {
        self.0.as_ref().is_some_and(|wait| !wait.unheard.is_empty())
    }

    pub(crate) fn hear(&mut self, worker: WorkerId, now: Instant) {
        if let Some(wait) = &mut self.0 {
            wait.unheard.remove(&worker);
            wait.deadline = wait.deadline.min(now + RECONNECT_TIMEOUT);
        }
    }

    pub(crate) fn note_own_stall(&mut self, length: Duration) {
        if let Some(wait) = &mut self.0 {
            wait.deadline += length;
        }
    }

    /// Due every tick.
    pub(crate) fn update(&mut self, pool: &Pool, now: Instant) {
        if let Some(wait) = &mut self.0 {
            wait.unheard.retain(|&worker| pool.get(worker).is_some());
            self.0.take_if(|wait| wait.unheard.is_empty() || now >= wait.deadline);
        } else if pool.iter().all(|worker| now - worker.last_heard > SUSPECT_AFTER) {
            let unheard = pool.iter().map(|worker| worker.spec.id).collect();
            self.0 = Some(Wait { unheard, deadline: now + TIMEOUT });
        }
    }
}
