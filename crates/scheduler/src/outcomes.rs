//! What follows when an attempt ends: a winner, another attempt, or the end of the query.
//!
//! Each way of ending has a budget of its own, so that trouble of one kind never uses up the
//! patience meant for another. Operators and cloud providers kill workers in any order that they
//! please, so a task is blamed for deaths only if they go on while it runs alone and no other worker dies,
//! or if the kernel keeps killing the workers that run nothing else.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{AttemptId, Error, ErrorKind, TaskId, WorkerId};

use crate::stage::Winner;
use crate::task::{Outage, Task};
use crate::timers::WORKER_PATIENCE;
use crate::worker::{Attempt, Reach, Worker};
use crate::{AttemptCause, AttemptState, Command, Failure, Output, Scheduler, WorkerSpec};

/// Of errors that may be the worker's own, such as a full disk. Even on one worker a task is tried this often.
const MIN_FAILURES: usize = 4;

/// One crash may be the fault of the machine. This many are the fault of the task.
const MAX_CRASHES: u32 = 2;

/// Of workers that died under a quarantined task while no other did, and of all that died under one task.
const MAX_LONE_DEATHS: u32 = 8;
const MAX_DEATHS: u32 = 100;
const QUARANTINE_PAUSE: Duration = Duration::from_secs(1);

/// Of workers that the kernel killed for want of memory under a quarantined task.
const MAX_LONE_OOM_KILLS: usize = 2;
/// The cause of a death is of use until this many more workers have died.
pub const REMEMBERED_DEATHS: usize = 1024;

/// It grows with each failure of an outage, up to the second.
const STORE_BACKOFF: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));

/// An attempt that took longer to fail had been trying a store that answers probes, so its worker may be at fault.
const KNOWN_OUTAGE_FAILS_WITHIN: Duration = Duration::from_secs(10);

/// The bound on endings that no other budget stops.
const MAX_RETRIES: u32 = 1000;

impl Scheduler {
    pub(crate) fn finish(
        &mut self,
        worker: WorkerId,
        id: AttemptId,
        outcome: Result<Output, Failure>,
        cpu: Duration,
    ) {
        let taken = self.pool.change(worker, |worker| {
            let index = worker.attempts.iter().position(|attempt| attempt.id == id)?;
            Some(worker.attempts.swap_remove(index))
        });
        let Some(attempt) = taken.flatten() else { return };
        let may_win = self.may_win(id);
        let state = match outcome.as_ref().map_err(|failure| failure.error.kind) {
            _ if !may_win => AttemptState::Stopped,
            Ok(_) => AttemptState::Committed,
            // That is no effect of a stop, and its task may not get to say so again for minutes.
            Err(ErrorKind::StoreUnavailable) => AttemptState::Failed,
            // Whatever else it says will show again, if it was not an effect of the stop.
            Err(_) if attempt.preempted => AttemptState::Stopped,
            // We did not stop it, so its worker did: the lease ran out, or it is shutting down.
            Err(ErrorKind::Cancelled | ErrorKind::Superseded) => AttemptState::Lost,
            Err(_) => AttemptState::Failed,
        };
        self.close(&attempt, state, cpu);
        match (state, outcome) {
            _ if !may_win => {}
            (_, Ok(output)) => self.commit(&attempt, worker, output, cpu),
            (AttemptState::Failed, Err(failure)) => self.recover(&attempt, worker, failure),
            (AttemptState::Lost, _) => self.retry_freely(id.task, AttemptCause::WorkerLost),
            _ => self.retry(id.task, AttemptCause::Preempted),
        }
        self.review(id.query());
        if state == AttemptState::Committed {
            self.continue_turn(id.query(), worker);
        }
        self.review_claim(worker);
    }

    /// False once its task has had a winner, or has been told to start over.
    fn may_win(&mut self, id: AttemptId) -> bool {
        self.task(id.task).is_some_and(|task| task.running.iter().any(|&(running, _)| running == id))
    }

    pub(crate) fn lose_worker(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.remove(id) else { return };
        self.health.remove(id);
        let is_quarantined = |attempt: &Attempt| {
            self.queries[&attempt.id.query()].unsettled(attempt.id.task).is_some_and(Task::is_quarantined)
        };
        if !worker.attempts.iter().any(is_quarantined) {
            self.last_unexplained_death = Some(self.now);
        }
        for attempt in &worker.attempts {
            let could_have_won = self.may_win(attempt.id);
            self.close(attempt, AttemptState::Lost, attempt.weighed);
            if could_have_won {
                self.retry_after_death(attempt, &worker.spec);
            }
        }
        if let Some(claim) = worker.claim {
            self.enqueue(claim.task);
        }
        // Workers that go while they have nothing are being restarted by an operator, which says nothing of the risk.
        let mut stages = self.queries.values().flat_map(|query| query.stages.values());
        let was_in_use = !worker.attempts.is_empty() || stages.any(|stage| stage.ledger.may_rely_on(id));
        if was_in_use && !worker.health.draining {
            let is_repairing = self.stages_under_repair().next().is_some();
            self.losses.note(worker.spec.machine, self.pool.capacity().workers + 1, is_repairing, self.now);
        }
        self.reconsider_copies(Some(id));
    }

    pub(crate) fn note_oom_kill(&mut self, worker: WorkerId) {
        self.oom_killed.insert(worker);
        if self.oom_killed.len() > REMEMBERED_DEATHS {
            self.oom_killed.pop_first();
        }
    }

    fn retry_after_death(&mut self, attempt: &Attempt, worker: &WorkerSpec) {
        let id = attempt.id.task;
        let have_others_died =
            self.last_unexplained_death.is_some_and(|death| death + QUARANTINE_PAUSE >= attempt.started);
        let task = self.queries.get_mut(&id.stage.query).and_then(|query| query.task(id));
        let task = task.expect("the task is unsettled");
        task.note_death(worker, have_others_died, &self.oom_killed);
        // It may be the worker that keeps dying. That one is always idle, and so would get the task again.
        if task.is_suspect() {
            task.note_setback(worker);
        }
        // One host may be short of memory whatever it runs.
        let homes = &task.lone_oom_kills;
        let has_tried_elsewhere = homes.iter().any(|home| *home != homes[0])
            || self.pool.iter().all(|other| homes.contains(&other.spec.home));
        if homes.len() >= MAX_LONE_OOM_KILLS && has_tried_elsewhere {
            let message =
                format!("the kernel keeps killing the workers that run task {id}, for want of memory");
            let hint = "Lower the workers' --memory, or give their machines more.";
            self.fail_query(id.stage.query, ErrorKind::OutOfMemory.with(message).with_hint(hint));
        } else if task.lone_deaths >= MAX_LONE_DEATHS || task.deaths >= MAX_DEATHS {
            let message = format!("{} workers have died while they ran task {id}", task.deaths);
            let hint = "If the kernel killed them, leave it more memory beside the workers' --memory.";
            self.fail_query(id.stage.query, ErrorKind::NotEnoughWorkers.with(message).with_hint(hint));
        } else if task.is_quarantined() {
            self.retry_after(QUARANTINE_PAUSE, id, AttemptCause::WorkerLost);
        } else {
            self.retry(id, AttemptCause::WorkerLost);
        }
    }

    /// Takes an attempt that has left its worker off the books.
    fn close(&mut self, attempt: &Attempt, state: AttemptState, cpu: Duration) {
        let id = attempt.id;
        self.commands.push(Command::Ended { attempt: id, state });
        self.admission.note_return(id);
        let query = self.queries.get_mut(&id.query()).expect("a query outlasts its attempts");
        query.running -= 1;
        query.cpu += cpu;
        self.shares.give_back(id.query(), attempt.counted_bytes);
        if let Some(task) = query.task(id.task) {
            task.running.retain(|&(running, _)| running != id);
            if attempt.preempted {
                task.waiting_since = None;
            }
        }
        self.forget_if_drained(id.query());
    }

    fn commit(&mut self, attempt: &Attempt, worker: WorkerId, output: Output, cpu: Duration) {
        let id = attempt.id.task;
        let elapsed = self.now - attempt.started;
        if let Some(warmth) = attempt.warmth.filter(|_| attempt.grant.weight.is_short()) {
            self.affinities.record_time(warmth, elapsed, cpu);
        }
        self.pool.change(worker, |host| host.note_win(elapsed, cpu));
        self.compare_with_rivals(attempt, worker);
        let winner = self.log_winner(attempt, worker, &output);
        let stage = self.stage(id.stage).expect("the task is unsettled");
        stage.history(id.number).winning_bytes = attempt.grant.bytes;
        let task = stage.commit(winner, cpu, elapsed);
        self.stop_attempts(task);
        self.admission.note_progress(id.stage.query, self.now);
        let query = self.queries.get_mut(&id.stage.query).expect("the task was unsettled");
        query.slot_time_at_progress = query.slot_time;
        self.hangs.forget(&self.pool.get(worker).expect("it has just reported").spec);
        self.compare_output(id, output.fingerprint);
        self.complete_if_due(id.stage);
    }

    /// A holder of the output may have failed already. If so, the next review finds out what that has cost.
    fn log_winner(&mut self, attempt: &Attempt, worker: WorkerId, output: &Output) -> Winner {
        let id = attempt.id.task;
        let location = &output.location;
        let query = self.queries.get_mut(&id.stage.query).expect("the task is unsettled");
        let mut holders = location.strays.iter().map(|stray| stray.holder).chain([location.producer]);
        let is_sound = |holder: Option<WorkerId>| {
            holder.and_then(|id| self.pool.get(id)).is_some_and(|holder| holder.reach == Reach::Full)
        };
        let stage = query.stages.get_mut(&id.stage.number).expect("the task is unsettled");
        let homes = query.homes.get(&stage.spec.partitions);
        let has_sound_homes = homes.is_none_or(|homes| Arc::ptr_eq(&homes.by_shard, &attempt.homes));
        let producer = &self.pool.get(worker).expect("it has just reported").spec;
        let position = stage.ledger.append(id.number, producer, output, &attempt.homes);
        if location.is_stored {
            stage.newly_saved.insert(position);
        } else if location.is_unstored() && stage.is_awaited {
            stage.save_all(crate::due::Reason::Awaited, self.now);
        } else if location.is_unstored() && !(has_sound_homes && holders.all(is_sound)) {
            stage.ledger.backlog.everything = true;
        }
        let stored_at = (!location.is_unstored()).then_some(self.now);
        Winner { attempt: attempt.id, position, rows: output.rows, stored_at }
    }

    fn recover(&mut self, attempt: &Attempt, worker: WorkerId, failure: Failure) {
        let Failure { error, unreadable_input } = failure;
        let id = attempt.id.task;
        let task = self.queries.get_mut(&id.stage.query).and_then(|query| query.task(id));
        if let (Some(task), Some(host)) = (task, self.pool.get(worker)) {
            task.forget_stalls_on(&host.spec, attempt.id);
        }
        if error.kind == ErrorKind::StoreUnavailable {
            if self.now - attempt.started > KNOWN_OUTAGE_FAILS_WITHIN {
                self.note_setback(id, worker);
            }
            return self.wait_for_store(id, worker, unreadable_input, error);
        }
        if let Some(input) = unreadable_input {
            self.doubt_input(attempt, input, error);
            return match self.pause_before_rereading(input) {
                Some(pause) => self.retry_after(pause, id, AttemptCause::InputLost),
                None => self.retry_freely(id, AttemptCause::InputLost),
            };
        }
        if error.kind != ErrorKind::OutOfMemory {
            self.note_setback(id, worker);
        }
        let now = self.now;
        let task = self.queries[&id.stage.query].unsettled(id).expect("the task is unsettled");
        let largest_bytes = self.most_bytes_for(task);
        let task = self.task(id).expect("the task is unsettled");
        match error.kind {
            // A query is refused memory only by the largest worker.
            ErrorKind::OutOfMemory if attempt.grant.is_alone() && attempt.grant.bytes >= largest_bytes => {}
            ErrorKind::OutOfMemory => {
                task.outgrown_bytes = task.outgrown_bytes.max(Some(attempt.grant.bytes));
                return self.retry(id, AttemptCause::OutOfMemory);
            }
            ErrorKind::CrashesWorkers => {
                task.crashes += 1;
                task.failures.push((worker, now));
                if task.crashes < MAX_CRASHES {
                    return self.retry(id, AttemptCause::Failure);
                }
            }
            // One worker may have a wrong key, though the others have the right one.
            kind if kind.retry_may_help()
                || matches!(kind, ErrorKind::Configuration | ErrorKind::StoreLostData) =>
            {
                task.failures.push((worker, now));
                self.pool.change(worker, Worker::note_trouble);
                if !self.fails_everywhere(id) {
                    return self.retry(id, AttemptCause::Failure);
                }
            }
            // The statement or its data is at fault, and where that showed is of no interest.
            _ => return self.fail_query(id.stage.query, error),
        }
        self.fail_task(id, error);
    }

    fn fail_task(&mut self, id: TaskId, error: Error) {
        self.fail_query(id.stage.query, error.context(format!("stage {}", id.stage.number)));
    }

    /// Whether the task has failed on more than half of the workers, or for a while on all that can run it.
    fn fails_everywhere(&self, id: TaskId) -> bool {
        let task = self.queries[&id.stage.query].unsettled(id).expect("the task is unsettled");
        if task.failures.len() < MIN_FAILURES {
            return false;
        }
        let has_failed = |worker: &Worker| task.has_failed_on(worker.spec.id);
        let failed = self.pool.iter().filter(|worker| has_failed(worker)).count();
        let has_waited = self.now - task.failures[MIN_FAILURES - 1].1 > WORKER_PATIENCE;
        2 * failed > self.pool.capacity().workers as usize
            || (has_waited && self.large_enough_for(task).all(has_failed))
            || task.failures.len() >= MAX_RETRIES as usize
    }

    /// An attempt has failed for want of a store, which may have held the output of `input`.
    fn wait_for_store(&mut self, id: TaskId, worker: WorkerId, input: Option<AttemptId>, error: Error) {
        let now = self.now;
        let down_since = self.pool.get(worker).and_then(Worker::store_down_since);
        let task = self.task(id).expect("the task is unsettled");
        let outage = Outage::after_failure(task.outage, now, down_since);
        task.outage = Some(outage);
        // A worker that misses a store, and does not count as cut off for that, misses one that is down for everyone.
        let is_down = self.pool.get(worker).is_some_and(|worker| worker.health.reaches_stores);
        if let Some(input) = input.filter(|_| is_down)
            && self.do_without_store(input, outage, down_since)
        {
            self.task(id).expect("the task is unsettled").outage = None;
            return self.retry_freely(id, AttemptCause::InputLost);
        }
        if outage.exhausts_patience() {
            return self.fail_task(id, error);
        }
        let pause = (STORE_BACKOFF.0 * outage.failures).min(STORE_BACKOFF.1);
        if outage.failures > 1 {
            let query = self.live_query(id.stage.query).expect("the task is unsettled");
            // A little longer than the pause, so that the next failure finds it still parked.
            query.parked_until = query.parked_until.max(Some(now + pause + STORE_BACKOFF.0));
        }
        self.retry_after(pause, id, AttemptCause::StoreUnreachable);
    }

    /// For an ending that was not the task's fault.
    fn retry_freely(&mut self, id: TaskId, cause: AttemptCause) {
        let Some(task) = self.task(id) else { return };
        task.free_retries += 1;
        if task.free_retries >= MAX_RETRIES {
            let message =
                format!("task {id} was started {MAX_RETRIES} times, and no worker lasted through it");
            return self.fail_query(id.stage.query, ErrorKind::NotEnoughWorkers.with(message));
        }
        self.retry(id, cause);
    }

    fn retry_after(&mut self, pause: Duration, id: TaskId, cause: AttemptCause) {
        if self.want(id, cause) {
            self.delayed.insert((self.now + pause, id));
        }
    }
}
