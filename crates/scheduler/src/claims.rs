//! Places tasks that have had trouble. That is rare, so this may look at every worker.
//!
//! A task that needs more room than any worker has free, or that must avoid the workers that have
//! room, claims a worker and starts when that one has drained enough. A claim keeps all but short tasks
//! away, so it has a deadline. It moves if another worker gets room first, and at the deadline it
//! asks for a turn, by the rule in `overdue`. If that is not allowed or does not help, it opens the worker again.

use std::cmp::Reverse;
use std::time::Duration;

use crossdock_protocol::{TaskId, WorkerId};

use crate::task::Task;
use crate::worker::{Claim, Need, Worker};
use crate::{Scheduler, WorkerState};

/// How long a task waits before it runs again on a worker on which it has failed.
const SAME_WORKER_PAUSE: Duration = Duration::from_secs(1);

const CLAIM_MOVES_AFTER: Duration = Duration::from_secs(1);
pub(crate) const CLAIM_PATIENCE: Duration = Duration::from_secs(10);

/// How long a worker stays open to others before a task whose claim has lapsed may make another.
const LAPSED_CLAIM_PAUSE: Duration = Duration::from_secs(10);

impl Scheduler {
    pub(crate) fn place_with_care(&mut self, id: TaskId, need: Need) {
        let now = self.now;
        let waiting_since = *self.task(id).expect("the task is wanted").waiting_since.get_or_insert(now);
        let Some(worker) = self.choose_with_care(id, need) else {
            self.delayed.insert((self.now, id));
            return;
        };
        let (worker_id, grant) = (worker.spec.id, worker.grant_for(need));
        if worker.has_room(grant) {
            self.start(id, worker_id, grant);
        } else {
            let since = worker.claim.map_or(now, |claim| claim.since);
            let claim = Claim { task: id, need, waiting_since, since, has_preempted: false };
            self.make_claim(worker_id, claim);
        }
    }

    /// A task whose claim this replaces goes back in line.
    pub(crate) fn make_claim(&mut self, worker: WorkerId, claim: Claim) {
        let displaced = self.pool.change(worker, |worker| worker.claim.replace(claim)).flatten();
        self.delayed.extend(displaced.map(|claim| (self.now, claim.task)));
    }

    pub(crate) fn note_setback(&mut self, id: TaskId, worker: WorkerId) {
        let task = self.queries.get_mut(&id.stage.query).and_then(|query| query.task(id));
        if let (Some(task), Some(worker)) = (task, self.pool.get(worker)) {
            task.note_setback(&worker.spec);
        }
    }

    /// The most memory that the task can hope for. A worker on which it hangs has none to offer.
    pub(crate) fn most_bytes_for(&self, task: &Task) -> u64 {
        let others = self.pool.iter().filter(|worker| !task.hangs_on(&worker.spec, self.now));
        let largest = others.map(|worker| worker.spec.grantable_bytes).max();
        let hangs_anywhere = self.pool.iter().any(|worker| task.hangs_on(&worker.spec, self.now));
        largest.filter(|_| hangs_anywhere).unwrap_or(u64::MAX).min(self.largest_worker.0)
    }

    /// The active workers that have more memory than the task has outgrown. The largest is always among them.
    pub(crate) fn large_enough_for(&self, task: &Task) -> impl Iterator<Item = &Worker> + use<'_> {
        let least_bytes = task.outgrown_bytes.map_or(0, |bytes| self.most_bytes_for(task).min(bytes + 1));
        self.active_workers().filter(move |worker| worker.spec.grantable_bytes >= least_bytes)
    }

    /// Of the workers that could run the task, those on which it has had the least trouble. A broken worker
    /// fails fast, so it is always free. Another is worth waiting for.
    pub(crate) fn best_workers_for(&self, task: &Task) -> Vec<&Worker> {
        let mut workers: Vec<_> =
            self.large_enough_for(task).filter(|worker| !task.runs_on(worker.spec.id)).collect();
        let is_too_small = |worker: &Worker| task.winning_bytes > Some(worker.spec.grantable_bytes);
        let rank = |worker: &Worker| (task.aversion_to(&worker.spec), is_too_small(worker));
        let best = workers.iter().map(|worker| rank(worker)).min();
        workers.retain(|worker| Some(rank(worker)) == best);
        workers
    }

    fn choose_with_care(&self, id: TaskId, need: Need) -> Option<&Worker> {
        let task = self.queries[&id.stage.query].unsettled(id).expect("the task is wanted");
        let has_just_failed = task.failures.last().is_some_and(|&(_, at)| self.now - at < SAME_WORKER_PAUSE);
        // Or a few tasks that keep claiming a worker could keep another from it for ever.
        let is_far_junior = |claim: Claim| {
            task.waiting_since.is_some_and(|since| since + CLAIM_PATIENCE < claim.waiting_since)
        };
        let free = self.best_workers_for(task).into_iter().filter(|worker| {
            worker.claim.is_none_or(is_far_junior) && !(has_just_failed && task.has_failed_on(worker.spec.id))
        });
        free.min_by_key(|worker| {
            let grant = worker.grant_for(need);
            let size = Reverse(if grant.is_alone() { grant.bytes } else { u64::MAX });
            let has_long_attempt =
                worker.attempts.iter().any(|attempt| self.now - attempt.started > CLAIM_PATIENCE);
            // Ids rise, so the lowest is that of the worker which has lasted longest.
            let youth = task.is_suspect().then_some(worker.spec.id);
            (youth, size, !worker.has_room(grant), has_long_attempt, worker.attempts.len())
        })
    }

    /// Meets, drops or passes on a worker's claim, if it has one and the time has come.
    pub(crate) fn review_claim(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.get(id) else { return };
        let Some(Claim { task, need, .. }) = worker.claim else { return };
        let (grant, active) = (worker.grant_for(need), worker.state == WorkerState::Active);
        // A worker may go in and out of doubt, and a claim that began anew each time would never reach its deadline.
        let is_worth_waiting = match worker.state {
            WorkerState::Active => !worker.has_room(grant),
            WorkerState::Silent | WorkerState::CutOff => true,
            WorkerState::Hanging | WorkerState::Slow | WorkerState::Draining => false,
        };
        let wanted = self.may_start(task);
        if wanted && is_worth_waiting {
            return;
        }
        self.pool.change(id, |worker| worker.claim = None);
        if wanted && active {
            self.start(task, id, grant);
        } else if wanted {
            self.enqueue(task);
        }
    }

    /// Due every tick. Sees to a claim that is still waiting for its worker to drain.
    pub(crate) fn press_claim(&mut self, id: WorkerId) {
        self.review_claim(id);
        let Some(worker) = self.pool.get(id) else { return };
        let Some(claim) = worker.claim.filter(|claim| self.now - claim.since >= CLAIM_MOVES_AFTER) else {
            return;
        };
        let other = self.choose_with_care(claim.task, claim.need);
        if let Some(other) = other.filter(|other| other.has_room(other.grant_for(claim.need))) {
            let (other, grant) = (other.spec.id, other.grant_for(claim.need));
            self.pool.change(id, |worker| worker.claim = None);
            return self.start(claim.task, other, grant);
        }
        if self.now - claim.since < CLAIM_PATIENCE {
            return;
        }
        let task = self.queries[&claim.task.stage.query].unsettled(claim.task).expect("the task is wanted");
        if !claim.has_preempted
            && self.now - claim.waiting_since >= task.patience()
            && let Some(room) = self.room_for(claim.task, &[worker])
        {
            return self.begin_turn(claim.task, room);
        }
        self.pool.change(id, |worker| worker.claim = None);
        self.note_setback(claim.task, id);
        self.delayed.insert((self.now + LAPSED_CLAIM_PAUSE, claim.task));
    }
}
