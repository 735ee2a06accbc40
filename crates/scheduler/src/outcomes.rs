//! What follows when an attempt ends: a winner, another attempt, or the end of the query.
//!
//! Each way of ending has a budget of its own, so that trouble of one kind never uses up the
//! patience meant for another.

use std::time::Duration;

use crossdock_protocol::{AttemptId, Error, ErrorKind, TaskId, WorkerId};

use crate::suspicion::{Suspicion, Verdict};
use crate::timers::STORE_PATIENCE;
use crate::worker::{Attempt, Need};
use crate::{AttemptCause, AttemptState, Command, Scheduler, WorkerState};

/// Of errors that may be the worker's own, such as a full disk. Each is tried on another worker.
const MAX_FAILURES: usize = 4;

/// A suspect waits this long before it runs again, to let a failure of many workers pass.
const SUSPECT_PAUSE: Duration = Duration::from_millis(300);

const STORE_BACKOFF: Duration = Duration::from_millis(250);

/// The bound on attempts whose endings no other budget counts.
const MAX_ATTEMPTS: u32 = 1000;

impl Scheduler {
    pub(crate) fn finish(
        &mut self,
        worker: WorkerId,
        id: AttemptId,
        outcome: Result<u64, Error>,
        cpu: Duration,
    ) {
        let taken = self.pool.change(worker, |worker| {
            let index = worker.attempts.iter().position(|attempt| attempt.id == id)?;
            Some(worker.attempts.swap_remove(index))
        });
        let Some(attempt) = taken.flatten() else { return };
        let state = match &outcome {
            _ if self.task(id.task).is_none() => AttemptState::Stopped,
            Ok(_) => AttemptState::Committed,
            Err(error) if error.kind == ErrorKind::Cancelled && attempt.preempted => AttemptState::Stopped,
            // We did not stop it, so its worker did: the lease ran out, or it is shutting down.
            Err(error) if matches!(error.kind, ErrorKind::Cancelled | ErrorKind::Superseded) => {
                AttemptState::Lost
            }
            Err(_) => AttemptState::Failed,
        };
        self.close(&attempt, state, cpu);
        match (state, outcome) {
            (AttemptState::Committed, Ok(rows)) => self.commit(&attempt, rows, cpu),
            (AttemptState::Failed, Err(error)) => self.recover(&attempt, worker, error),
            (AttemptState::Lost, _) => self.retry_lost(id.task),
            _ => self.retry(id.task, AttemptCause::Preempted),
        }
        self.review_claim(worker);
        self.requeue(id.query());
    }

    pub(crate) fn lose_worker(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.remove(id) else { return };
        // No task is to blame if the worker fell silent first, or if we did and its lease lapsed.
        let died = worker.state == WorkerState::Active && !self.may_have_let_leases_lapse();
        let is_suspect = |attempt: &Attempt| {
            self.task(attempt.id.task)
                .is_some_and(|task| task.suspicion.as_ref().is_some_and(Suspicion::is_suspect))
        };
        if died && !worker.attempts.iter().any(is_suspect) {
            self.deaths.record(self.now);
        }
        for attempt in &worker.attempts {
            self.close(attempt, AttemptState::Lost, attempt.prepaid);
            if died {
                self.blame(attempt);
            } else {
                self.retry_lost(attempt.id.task);
            }
        }
        if let Some(claim) = worker.claim {
            self.enqueue(claim.task);
        }
    }

    /// Takes an attempt that has left its worker off the books.
    fn close(&mut self, attempt: &Attempt, state: AttemptState, cpu: Duration) {
        let id = attempt.id;
        self.commands.push(Command::Ended { attempt: id, state });
        let query = self.queries.get_mut(&id.query()).expect("a query outlasts its attempts");
        query.running -= 1;
        query.cpu += cpu;
        self.turns[query.lane as usize].charge(query.user, id.query(), cpu, attempt.prepaid);
        if let Some(task) = query.task(id.task) {
            task.running.retain(|&(running, _)| running != id);
        }
        self.forget_if_drained(id.query());
    }

    fn commit(&mut self, attempt: &Attempt, rows: u64, cpu: Duration) {
        let (id, elapsed) = (attempt.id.task, self.now - attempt.started);
        let stage = self.live_query(id.stage.query).and_then(|query| query.stages.get_mut(&id.stage.number));
        let task = stage.expect("the task is unsettled").commit(id.number, rows, cpu, elapsed);
        self.stop_attempts(task);
        self.complete_if_due(id.stage);
    }

    fn recover(&mut self, attempt: &Attempt, worker: WorkerId, error: Error) {
        let (id, now) = (attempt.id.task, self.now);
        let task = self.task(id).expect("the task is unsettled");
        match error.kind {
            ErrorKind::OutOfMemory if !attempt.grant.alone => {
                if task.need != Some(Need::Alone) {
                    task.need = Some(Need::MoreThan(attempt.grant.bytes));
                }
                return self.retry(id, AttemptCause::OutOfMemory);
            }
            ErrorKind::OutOfMemory => {}
            ErrorKind::StoreUnavailable => {
                let (since, failures) = task.store_failures.get_or_insert((now, 0));
                *failures += 1;
                // A long task may meet two short outages, far apart.
                if now - *since < STORE_PATIENCE || *failures < MAX_FAILURES {
                    return self.retry_after(STORE_BACKOFF, id, AttemptCause::StoreUnreachable);
                }
            }
            kind if kind.retry_may_help() => {
                task.failures.push((worker, now));
                if task.failures.len() < MAX_FAILURES {
                    return self.retry(id, AttemptCause::Failure);
                }
            }
            // The statement or its data is at fault, and where that showed is of no interest.
            _ => return self.fail_query(id.stage.query, error),
        }
        self.fail_query(id.stage.query, error.context(format!("stage {}", id.stage.number)));
    }

    fn retry_lost(&mut self, id: TaskId) {
        if self.task(id).is_some_and(|task| task.attempts >= MAX_ATTEMPTS) {
            let message =
                format!("task {id} was started {MAX_ATTEMPTS} times, and no worker lasted through it");
            return self.fail_query(id.stage.query, ErrorKind::NotEnoughWorkers.with(message));
        }
        self.retry(id, AttemptCause::WorkerLost);
    }

    /// The attempt's worker died under it.
    fn blame(&mut self, attempt: &Attempt) {
        let (id, survivors) = (attempt.id.task, self.pool.capacity().workers);
        let exposure = self.now - attempt.started + SUSPECT_PAUSE;
        let chance = attempt.grant.alone.then(|| self.deaths.chance(self.now, exposure, survivors + 1));
        let Some(task) = self.task(id) else { return };
        let suspicion = task.suspicion.get_or_insert_with(|| Suspicion::new(survivors + 1));
        match suspicion.add_loss(chance, survivors) {
            Verdict::Retry => self.retry_lost(id),
            Verdict::RunAlone => {
                task.need = Some(Need::Alone);
                self.retry_after(SUSPECT_PAUSE, id, AttemptCause::WorkerLost);
            }
            Verdict::Guilty => {
                let losses = suspicion.losses;
                let message =
                    format!("{losses} workers died while running task {id}, the last with nothing beside it");
                let error =
                    ErrorKind::CrashesWorkers.with(message).with_hint("The workers' logs may say why.");
                self.fail_query(id.stage.query, error);
            }
        }
    }

    fn retry_after(&mut self, pause: Duration, id: TaskId, cause: AttemptCause) {
        if self.want(id, cause) {
            self.delayed.insert((self.now + pause, id));
        }
    }
}
