//! What follows from time passing: silence, stragglers, and waits that have gone on too long.

use std::collections::VecDeque;
use std::time::Duration;

use crossdock_protocol::messages::LEASE;
use crossdock_protocol::{ErrorKind, TaskId, WorkerId};

use crate::fairness::Lane;
use crate::worker::{Attempt, Need, Reach, Worker};
use crate::{AttemptCause, Command, Health, Scheduler, WorkerState};

pub const TICK: Duration = Duration::from_millis(50);

/// A duplicate is always safe, so suspicion can be quick: a false alarm costs only some CPU.
const SILENT_AFTER: Duration = Duration::from_millis(500);

/// Giving up on a worker's copies costs uploads, and perhaps recomputation, so that waits longer.
const COPIES_LOST_AFTER: Duration = Duration::from_millis(1500);

/// By now the worker's lease has run out, so it has stopped its attempts or will when it wakes.
const EXPEL_AFTER: Duration = LEASE.saturating_add(Duration::from_secs(2));

/// A longer gap between ticks means that we stood still ourselves, which is not the workers' silence.
const OWN_STALL: Duration = Duration::from_millis(250);

/// A straggler has taken this many times as long as its stage's winners, and `STRAGGLER_SLACK` more.
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_SLACK: Duration = Duration::from_millis(500);

/// How long any attempt may take before it is duplicated, when there are no winners to compare with.
const STRAGGLER_WITHOUT_PEERS: Duration = Duration::from_secs(10);

/// When more than a few tasks are all slow, the work or the stores are the likely cause, and twice the
/// attempts would make them slower still. They get this long.
const STRAGGLER_IN_A_CROWD: Duration = Duration::from_secs(60);
const FEW_TASKS: usize = 4;

/// How long queries wait with no worker at all.
const WORKER_PATIENCE: Duration = Duration::from_secs(30);

/// How long queries wait for a store.
pub const STORE_PATIENCE: Duration = Duration::from_secs(120);

impl Scheduler {
    /// Returns whether the heartbeat has changed anything but the time.
    pub(crate) fn hear(&mut self, id: WorkerId, health: Health) -> bool {
        let before = self.pool.change(id, |worker| {
            let before = (worker.state, worker.health);
            worker.last_heard = self.now;
            worker.health = health;
            before
        });
        let Some(before) = before else { return false };
        let (state, reach) = match health {
            Health { reaches_peers: false, draining, reaches_stores } => {
                let state = match (reaches_stores && self.are_most_isolated(), draining) {
                    (false, _) => WorkerState::CutOff,
                    (true, true) => WorkerState::Draining,
                    (true, false) => WorkerState::Active,
                };
                (state, Reach::Isolated)
            }
            Health { reaches_stores: false, .. } => (WorkerState::CutOff, Reach::Full),
            Health { draining: true, .. } => (WorkerState::Draining, Reach::Leaving),
            Health { .. } => (WorkerState::Active, Reach::Full),
        };
        self.set_reach(id, reach);
        self.set_state(id, state);
        before != (state, health)
    }

    /// If so, the network does not let workers talk at all, and they exchange rows through the store.
    fn are_most_isolated(&self) -> bool {
        let isolated = self.pool.iter().filter(|worker| !worker.health.reaches_peers).count();
        2 * isolated > self.pool.capacity().workers as usize
    }

    fn set_reach(&mut self, id: WorkerId, reach: Reach) {
        let before = self.pool.change(id, |worker| std::mem::replace(&mut worker.reach, reach));
        if before.is_some_and(|before| before < reach) {
            self.discount_copies(id, reach);
        }
    }

    pub(crate) fn tick(&mut self) {
        let gap = self.now - std::mem::replace(&mut self.last_tick, self.now);
        for id in self.worker_ids() {
            if gap > OWN_STALL {
                self.pool.change(id, |worker| worker.last_heard = self.now.min(worker.last_heard + gap));
            }
            self.pool.change(id, Worker::gauge_pressure);
            self.check_silence(id);
            self.review_claim(id);
        }
        while let Some(&(_, task)) = self.delayed.first().filter(|(due, _)| *due <= self.now) {
            self.delayed.pop_first();
            self.enqueue(task);
        }
        for query in self.live_query_ids() {
            self.schedule_uploads(query);
        }
        self.bill_long_attempts();
        // Cores are idle only if they stay so after every waiting task has had its chance.
        self.dispatch();
        self.preempt();
        self.duplicate_stragglers();
        self.fail_the_unserved();
    }

    fn check_silence(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.get(id) else { return };
        let silence = self.now - worker.last_heard;
        if silence > SILENT_AFTER {
            self.set_state(id, WorkerState::Silent);
        }
        if silence > COPIES_LOST_AFTER {
            self.set_reach(id, Reach::Gone);
        }
        if silence > EXPEL_AFTER {
            self.commands.push(Command::Expel(id));
            self.lose_worker(id);
        }
    }

    /// The attempts of a worker in doubt keep running and may still win, but each gets a duplicate.
    fn set_state(&mut self, id: WorkerId, state: WorkerState) {
        let Some(worker) = self.pool.get(id).filter(|worker| worker.state != state) else { return };
        let tasks: Vec<TaskId> = worker.attempts.iter().map(|attempt| attempt.id.task).collect();
        let reaches_stores = worker.health.reaches_stores;
        self.pool.change(id, |worker| worker.state = state);
        self.review_claim(id);
        let cause = match state {
            WorkerState::Active | WorkerState::Draining => return,
            WorkerState::Silent => AttemptCause::WorkerSilent,
            WorkerState::CutOff if reaches_stores => AttemptCause::PeersUnreachable,
            WorkerState::CutOff => AttemptCause::StoreUnreachable,
        };
        tasks.into_iter().for_each(|task| self.retry(task, cause));
    }

    fn duplicate_stragglers(&mut self) {
        let open = self.pool.open(Lane::Bulk);
        let mut idle: VecDeque<_> =
            open.filter(|worker| worker.has_idle_core(Lane::Bulk)).map(|worker| worker.spec.id).collect();
        if idle.is_empty() {
            return;
        }
        let stragglers = self.pool.iter().flat_map(|worker| {
            let late = worker.attempts.iter().filter(|attempt| self.is_straggler(attempt));
            late.map(|attempt| (attempt.id.task, worker.spec.id))
        });
        // Each worker takes one. If it has more idle cores, it takes another at the next tick.
        for (id, slow) in stragglers.collect::<Vec<_>>() {
            let other = idle.iter().position(|&worker| worker != slow).and_then(|index| idle.remove(index));
            let Some(worker) = other.and_then(|worker| self.pool.get(worker)) else { continue };
            let (worker, grant) = (worker.spec.id, worker.grant_for(Need::Usual(Lane::Bulk)));
            self.task(id).expect("a straggler is unsettled").wanted = Some(AttemptCause::Straggler);
            self.start(id, worker, grant);
        }
    }

    fn is_straggler(&self, attempt: &Attempt) -> bool {
        let (id, elapsed) = (attempt.id.task, self.now - attempt.started);
        if elapsed <= STRAGGLER_SLACK {
            return false;
        }
        let Some(stage) = self.queries[&id.stage.query].stages.get(&id.stage.number) else { return false };
        // A task that has had trouble is left alone: a duplicate would only meet the same trouble.
        let is_plain = stage.unsettled.get(&id.number).is_some_and(|task| {
            matches!(task.running[..], [(only, _)] if only == attempt.id)
                && task.wanted.is_none()
                && task.need.is_none()
                && task.failures.is_empty()
        });
        let limit = stage.usual_elapsed().map(|usual| usual * STRAGGLER_FACTOR + STRAGGLER_SLACK);
        let is_crowd = stage.unsettled.len() > FEW_TASKS;
        is_plain
            && stage.is_runnable()
            && elapsed
                > limit.unwrap_or(if is_crowd { STRAGGLER_IN_A_CROWD } else { STRAGGLER_WITHOUT_PEERS })
    }

    fn fail_the_unserved(&mut self) {
        if self.pool.iter().any(|worker| worker.state == WorkerState::Active) {
            self.last_staffed = self.now;
            return;
        }
        let (kind, patience, what, hint) =
            if self.pool.iter().any(|worker| worker.state == WorkerState::CutOff) {
                (
                    ErrorKind::StoreUnavailable,
                    STORE_PATIENCE,
                    "reach the stores",
                    "Check that the stores are running.",
                )
            } else {
                (
                    ErrorKind::NotEnoughWorkers,
                    WORKER_PATIENCE,
                    "take tasks",
                    "Start workers, or see system.workers.",
                )
            };
        let unserved = self.queries.iter().filter(|(_, query)| {
            let is_waiting = query.has_work() || query.awaits_uploads;
            !query.ended && is_waiting && self.now - self.last_staffed.max(query.started) > patience
        });
        for id in unserved.map(|(&id, _)| id).collect::<Vec<_>>() {
            let message = format!("no worker has been able to {what} for {} s", patience.as_secs());
            self.fail_query(id, kind.with(message).with_hint(hint));
        }
    }
}
