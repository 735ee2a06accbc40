//! Starts waiting tasks wherever there is room.

use std::cmp::Reverse;

use crossdock_protocol::{AttemptId, QueryId, TaskId, WorkerId};
use itertools::Itertools;

use crate::affinity::Choice;
use crate::fairness::Lane;
use crate::locality;
use crate::preemption::BILLING_PERIOD;
use crate::stage::Stage;
use crate::worker::{Attempt, Grant, Need, Worker};
use crate::{AttemptCause, Command, Scheduler};

/// A wide stage begins over several steps, so that leases are renewed in between. Each lane may issue this many commands.
const STARTS_PER_STEP: usize = 2048;

impl Scheduler {
    pub(crate) fn dispatch(&mut self) {
        self.serve_waiting_tasks();
        for lane in Lane::ALL {
            // These queries wait for workers that have no room. Others get their turns meanwhile.
            let mut passed_over = Vec::new();
            let most_commands = self.commands.len() + STARTS_PER_STEP;
            while self.pool.has_room(lane) && self.commands.len() < most_commands {
                let Some(id) = self.turns[lane as usize].next(lane) else { break };
                let Some(task) = self.take_work(id, lane) else {
                    let query = &self.queries[&id];
                    self.turns[lane as usize].update(query.team.id, id, None, query.running);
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

    pub(crate) fn take_back_grant(&mut self, worker: WorkerId, attempt: AttemptId) {
        self.pool.change(worker, |host| host.note_flushing(attempt));
        if self.task(attempt.task).is_some() {
            self.continue_turn(attempt.query(), worker);
        }
        self.review_claim(worker);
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
    pub(crate) fn take_work(&mut self, id: QueryId, lane: Lane) -> Option<TaskId> {
        let query = self.queries.get_mut(&id).expect("a query in line is live");
        if let Some(retry) = query.retries.pop_front() {
            return Some(retry);
        }
        let awaits_downloads = |stage: &Stage| self.is_download_bound && stage.is_cold_scan(lane);
        // Of several such scans, the one with the smallest tasks goes last, so that the workers finish together.
        let rank = |stage: &&mut Stage| awaits_downloads(stage).then_some(Reverse(stage.spec.task_cpu));
        query.stages.values_mut().filter(|stage| stage.may_begin()).sorted_by_key(rank).find_map(|stage| {
            let task = match awaits_downloads(stage) {
                true => locality::next_download(stage, &self.pool)?,
                false => locality::next_task(stage, &self.pool, lane, self.now)?,
            };
            Some(stage.begin(task, self.now))
        })
    }

    /// A task that is wanted goes back in its stage's line if its inputs are being recomputed.
    pub(crate) fn may_start(&mut self, id: TaskId) -> bool {
        if !self.still_wanted(id) {
            return false;
        }
        let stage = self.stage(id.stage).expect("the task is wanted");
        let may_start = stage.is_runnable();
        if !may_start {
            stage.put_in_line(id.number);
        }
        may_start
    }

    /// Asks for another attempt, unless one is on its way or a sound one is running.
    pub(crate) fn retry(&mut self, id: TaskId, cause: AttemptCause) {
        if self.want(id, cause) {
            self.enqueue(id);
        }
    }

    /// Whether the caller must now see to it that the task is enqueued.
    pub(crate) fn want(&mut self, id: TaskId, cause: AttemptCause) -> bool {
        let Some(task) = self.task(id) else { return false };
        let is_on_its_way = task.wanted.is_some();
        // Silence is only a suspicion, so whatever is learned before the attempt starts replaces it as the cause.
        if matches!(task.wanted, None | Some(AttemptCause::WorkerSilent)) {
            task.wanted = Some(cause);
        }
        !is_on_its_way && self.still_wanted(id)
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
        let is_sound = |(attempt, worker): &(AttemptId, WorkerId)| {
            !task.stalled.contains(attempt) && self.pool.get(*worker).is_some_and(Worker::is_responsive)
        };
        if task.running.iter().any(is_sound) {
            task.wanted = None;
        }
        task.wanted.is_some()
    }

    /// There is room in `lane`.
    fn place(&mut self, id: TaskId, lane: Lane) {
        self.ask_for_winning_memory(id, lane);
        let stage = &self.queries[&id.stage.query].stages[&id.stage.number];
        let task = &stage.unsettled[&id.number];
        if !task.is_plain() {
            return self.place_with_care(id, task.need(lane));
        }
        let mut home = stage.home(id.number).and_then(|home| self.pool.open_worker(home, lane));
        if self.is_download_bound && stage.is_cold_scan(lane) {
            home = locality::downloader(id.stage.query, home, &self.pool);
        }
        let choice = match (home, stage.affinity(id.number)) {
            (Some(home), _) => Choice::Start(home),
            (None, Some(affinity)) => self.affinities.choose(affinity, &self.pool, lane, !task.has_waited),
            (None, None) => Choice::Anywhere,
        };
        let worker = match choice {
            Choice::Start(worker) => worker,
            Choice::WaitFor(worker) => return self.wait_for(worker, id),
            Choice::Anywhere => self.pool.open(lane).next().expect("the lane has room"),
        };
        self.start(id, worker.spec.id, worker.grant_for(Need::Usual(lane)));
    }

    fn wait_for(&mut self, worker: WorkerId, id: TaskId) {
        self.task(id).expect("the task is wanted").has_waited = true;
        self.affinities.wait_for(worker, id, self.now);
    }

    pub(crate) fn start(&mut self, id: TaskId, worker: WorkerId, grant: Grant) {
        let query = self.queries.get_mut(&id.stage.query).expect("the task is wanted");
        let homes = query.homes_of(id.stage.number);
        let stage = query.stages.get_mut(&id.stage.number).expect("the task is wanted");
        // Nothing is refunded, so a guess that is far too high must not be billed in full.
        let prepaid = stage.cpu_per_task().min(BILLING_PERIOD);
        let warmth = stage.affinity(id.number).map(|affinity| self.affinities.record_read(affinity, worker));
        let attempt = id.attempt(query.first_attempt + stage.history(id.number).attempts);
        stage.history(id.number).attempts += 1;
        let task = query.task(id).expect("the task is wanted");
        let cause = task.wanted.take().expect("the task is wanted");
        task.running.push((attempt, worker));
        query.running += 1;
        self.last_staffed = self.now;
        self.last_answered = self.now;
        self.last_start[grant.lane as usize] = self.now;
        self.turns[query.lane as usize].charge(query.team.id, id.stage.query, prepaid);
        let lane = query.lane;
        let priority = self.pool.change(worker, |worker| {
            assert!(worker.has_room(grant), "{attempt} does not fit on {}", worker.spec.id);
            worker.attempts.push(Attempt {
                id: attempt,
                grant,
                started: self.now,
                prepaid,
                stopped: None,
                preempted: false,
                is_flushing: false,
                warmth,
                homes: homes.clone(),
            });
            if grant.lane == Lane::Bulk {
                worker.last_bulk_start = self.now;
            }
            worker.priority(lane)
        });
        let (memory_bytes, priority) = (grant.bytes, priority.expect("the worker is in the pool"));
        self.commands.push(Command::Start { worker, attempt, cause, memory_bytes, priority, homes });
    }
}
