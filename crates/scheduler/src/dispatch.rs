//! Starts waiting tasks wherever there is room.
//!
//! A task that needs more room than any worker has free, or that must avoid the workers that have
//! room, claims a worker and starts when that one has drained enough. Attempts never wait for each
//! other, so every claim is met in the end.

use std::cmp::Reverse;
use std::time::Duration;

use crossdock_protocol::{QueryId, TaskId, WorkerId};

use crate::affinity::Choice;
use crate::fairness::Lane;
use crate::homes;
use crate::stage::Task;
use crate::worker::{Attempt, Claim, Grant, Need, Worker};
use crate::{AttemptCause, Command, Scheduler, WorkerState};

/// How long a task that has failed waits for a worker on which it has not.
const OTHER_WORKER_PATIENCE: Duration = Duration::from_secs(10);

/// The same if there is no such worker, since one may be about to reconnect.
const SAME_WORKER_PAUSE: Duration = Duration::from_secs(1);

impl Scheduler {
    pub(crate) fn dispatch(&mut self) {
        self.serve_waiting_tasks();
        for lane in Lane::ALL {
            // These queries wait for workers that have no room. Others get their turns meanwhile.
            let mut passed_over = Vec::new();
            while self.pool.has_room(lane) {
                let Some(id) = self.turns[lane as usize].next(lane) else { break };
                let Some(task) = self.take_work(id, lane) else {
                    let query = &self.queries[&id];
                    self.turns[lane as usize].update(query.user, id, None, query.running);
                    passed_over.push(id);
                    continue;
                };
                if self.may_start(task) {
                    self.place(task, lane);
                }
                self.requeue(id);
            }
            passed_over.into_iter().for_each(|id| self.requeue(id));
        }
    }

    /// Tasks that wait for a warm worker have had their turn, so they go before any other.
    fn serve_waiting_tasks(&mut self) {
        for worker in self.affinities.awaited_workers() {
            while let Some(id) = self.affinities.take_due(worker, &self.pool, self.now) {
                if self.may_start(id) {
                    self.start_or_enqueue(id, worker);
                }
                self.requeue(id.stage.query);
            }
        }
    }

    /// For a task that has waited for `worker`. If that has no room yet, the task runs elsewhere.
    fn start_or_enqueue(&mut self, id: TaskId, worker: WorkerId) {
        let is_express = self.queries[&id.stage.query].lane == Lane::Express;
        match self.pool.open_worker(worker, Lane::Express).filter(|_| is_express) {
            Some(open) => self.start(id, worker, open.grant_for(Need::Usual(Lane::Express))),
            None if is_express && self.pool.has_room(Lane::Express) => self.place(id, Lane::Express),
            None => self.enqueue(id),
        }
    }

    /// A retry that this returns may have been settled since it was asked for.
    fn take_work(&mut self, id: QueryId, lane: Lane) -> Option<TaskId> {
        let query = self.queries.get_mut(&id).expect("a query in line is live");
        if let Some(retry) = query.retries.pop_front() {
            return Some(retry);
        }
        query.stages.values_mut().filter(|stage| stage.may_begin()).find_map(|stage| {
            let task = homes::next_task(stage, &self.pool, lane, self.now)?;
            Some(stage.begin(task, self.now))
        })
    }

    /// A task that is wanted, but whose inputs are being recomputed, goes back in its stage's line.
    fn may_start(&mut self, id: TaskId) -> bool {
        if !self.still_wanted(id) {
            return false;
        }
        let stage = self.stage(id.stage).expect("the task is wanted");
        if !stage.is_runnable() {
            stage.put_in_line(id.number);
        }
        stage.is_runnable()
    }

    /// Asks for another attempt, unless one is on its way or a sound one is running.
    pub(crate) fn retry(&mut self, id: TaskId, cause: AttemptCause) {
        if self.want(id, cause) {
            self.enqueue(id);
        }
    }

    /// Whether the caller must now see to it that the task is enqueued.
    pub(crate) fn want(&mut self, id: TaskId, cause: AttemptCause) -> bool {
        let Some(task) = self.task(id).filter(|task| task.wanted.is_none()) else { return false };
        task.wanted = Some(cause);
        self.still_wanted(id)
    }

    pub(crate) fn enqueue(&mut self, id: TaskId) {
        if let Some(query) = self.live_query(id.stage.query) {
            query.retries.push_back(id);
            self.requeue(id.stage.query);
        }
    }

    /// A task may get its winner while it waits, or its silent worker may speak again.
    fn still_wanted(&mut self, id: TaskId) -> bool {
        let Some(task) = self.queries.get_mut(&id.stage.query).and_then(|query| query.task(id)) else {
            return false;
        };
        if task.running.iter().any(|&(_, worker)| self.pool.get(worker).is_some_and(Worker::is_responsive)) {
            task.wanted = None;
        }
        task.wanted.is_some()
    }

    /// There is room in `lane`.
    fn place(&mut self, id: TaskId, lane: Lane) {
        let stage = &self.queries[&id.stage.query].stages[&id.stage.number];
        let task = &stage.unsettled[&id.number];
        let need = task.need.unwrap_or(Need::Usual(lane));
        let chosen = if task.need.is_none() && task.failures.is_empty() {
            let home = stage.home(id.number).and_then(|home| self.pool.open_worker(home, lane));
            let choice = match (home, stage.affinity(id.number)) {
                (Some(home), _) => Choice::Start(home),
                (None, Some(affinity)) => {
                    self.affinities.choose(affinity, &self.pool, lane, !task.has_waited)
                }
                (None, None) => Choice::Anywhere,
            };
            match choice {
                Choice::Start(worker) => Some(worker),
                Choice::WaitFor(worker) => return self.wait_for(worker, id),
                Choice::Anywhere => self.pool.open(lane).next(),
            }
        } else {
            self.choose_with_care(task, need)
        };
        let Some(worker) = chosen else {
            self.delayed.insert((self.now, id));
            return;
        };
        let (worker_id, grant) = (worker.spec.id, worker.grant_for(need));
        if worker.has_room(grant) {
            self.start(id, worker_id, grant);
        } else {
            self.pool.change(worker_id, |worker| worker.claim = Some(Claim { task: id, need }));
        }
    }

    fn wait_for(&mut self, worker: WorkerId, id: TaskId) {
        self.task(id).expect("the task is wanted").has_waited = true;
        self.affinities.wait_for(worker, id, self.now);
    }

    /// For a task that has had trouble. That is rare, so this may look at every worker.
    fn choose_with_care(&self, task: &Task, need: Need) -> Option<&Worker> {
        let failures = |worker: &Worker| task.failures.iter().filter(|(on, _)| *on == worker.spec.id).count();
        // A broken worker fails fast, so it is always free. Another is worth waiting for.
        let most_failures = match task.failures.last().map(|&(_, at)| self.now - at) {
            Some(waited) if waited < SAME_WORKER_PAUSE => 0,
            Some(waited) if waited < OTHER_WORKER_PATIENCE => {
                self.pool.iter().map(failures).min().unwrap_or(0)
            }
            _ => usize::MAX,
        };
        let free =
            self.pool.iter().filter(|worker| worker.state == WorkerState::Active && worker.claim.is_none());
        free.filter(|worker| failures(worker) <= most_failures).min_by_key(|worker| {
            let grant = worker.grant_for(need);
            // A query is refused memory only by the largest worker.
            let size = Reverse(if grant.alone { grant.bytes } else { u64::MAX });
            (failures(worker), size, !worker.has_room(grant), worker.attempts.len())
        })
    }

    /// Meets, drops or passes on a worker's claim, if it has one and the time has come.
    pub(crate) fn review_claim(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.get(id) else { return };
        let Some(Claim { task, need }) = worker.claim else { return };
        let (grant, active) = (worker.grant_for(need), worker.state == WorkerState::Active);
        let has_room = worker.has_room(grant);
        let wanted = self.may_start(task);
        if wanted && active && !has_room {
            return;
        }
        self.pool.change(id, |worker| worker.claim = None);
        if wanted && active {
            self.start(task, id, grant);
        } else if wanted {
            self.enqueue(task);
        }
    }

    pub(crate) fn start(&mut self, id: TaskId, worker: WorkerId, grant: Grant) {
        let query = self.queries.get_mut(&id.stage.query).expect("the task is wanted");
        let stage = query.stages.get_mut(&id.stage.number).expect("the task is wanted");
        let prepaid = stage.cpu_per_task();
        let warmth = stage.affinity(id.number).map(|affinity| self.affinities.record_read(affinity, worker));
        let attempt = id.attempt(stage.history(id.number).attempts);
        stage.history(id.number).attempts += 1;
        let task = query.task(id).expect("the task is wanted");
        let cause = task.wanted.take().expect("the task is wanted");
        task.running.push((attempt, worker));
        query.running += 1;
        self.last_staffed = self.now;
        if grant.lane == Lane::Bulk {
            self.last_bulk_start = self.now;
        }
        self.turns[query.lane as usize].charge(query.user, id.stage.query, prepaid, Default::default());
        let lane = query.lane;
        let priority = self.pool.change(worker, |worker| {
            assert!(worker.has_room(grant), "{attempt} does not fit on {}", worker.spec.id);
            worker.attempts.push(Attempt {
                id: attempt,
                grant,
                started: self.now,
                prepaid,
                preempted: false,
                warmth,
            });
            worker.priority(lane)
        });
        let (memory_bytes, priority) = (grant.bytes, priority.expect("the worker is in the pool"));
        self.commands.push(Command::Start { worker, attempt, cause, memory_bytes, priority });
    }
}
