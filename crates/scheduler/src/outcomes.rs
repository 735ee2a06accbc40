//! What follows when an attempt ends: a winner, another attempt, or the end of the query.
//!
//! Each way of ending has a budget of its own, so that trouble of one kind never uses up the
//! patience meant for another. A task is never blamed for a worker that merely dies under it, since
//! operators and cloud providers kill workers in any order that they please.

use std::time::Duration;

use crossdock_protocol::{AttemptId, ErrorKind, TaskId, WorkerId};

use crate::fairness::Lane;
use crate::stage::Winner;
use crate::timers::STORE_PATIENCE;
use crate::worker::{Attempt, Need, Reach};
use crate::{AttemptCause, AttemptState, Command, Failure, Output, Scheduler};

/// Of errors that may be the worker's own, such as a full disk. Each is tried on another worker.
const MAX_FAILURES: usize = 4;

/// One crash may be the fault of the machine. This many are the fault of the task.
const MAX_CRASHES: u32 = 2;

const STORE_BACKOFF: Duration = Duration::from_millis(250);

/// The bound on attempts whose endings no other budget counts.
const MAX_ATTEMPTS: u32 = 1000;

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
            Err(ErrorKind::Cancelled) if attempt.preempted => AttemptState::Stopped,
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
        self.review_claim(worker);
    }

    /// False once its task has had a winner, or has been told to start over.
    fn may_win(&mut self, id: AttemptId) -> bool {
        self.task(id.task).is_some_and(|task| task.running.iter().any(|&(running, _)| running == id))
    }

    pub(crate) fn lose_worker(&mut self, id: WorkerId) {
        let Some(worker) = self.pool.remove(id) else { return };
        for attempt in &worker.attempts {
            let could_have_won = self.may_win(attempt.id);
            self.close(attempt, AttemptState::Lost, attempt.prepaid);
            if could_have_won {
                self.retry_freely(attempt.id.task, AttemptCause::WorkerLost);
            }
        }
        if let Some(claim) = worker.claim {
            self.enqueue(claim.task);
        }
        self.discount_copies(id, Reach::Gone);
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

    fn commit(&mut self, attempt: &Attempt, worker: WorkerId, output: Output, cpu: Duration) {
        let id = attempt.id.task;
        let elapsed = self.now - attempt.started;
        if let Some(warmth) = attempt.warmth.filter(|_| attempt.grant.lane == Lane::Express) {
            self.affinities.record_time(warmth, elapsed, cpu);
        }
        let stored_at = output.copies.is_none().then_some(self.now);
        let winner = Winner { attempt: attempt.id, rows: output.rows, stored_at };
        let task = self.stage(id.stage).expect("the task is unsettled").commit(winner, cpu, elapsed);
        self.stop_attempts(task);
        if let Some(copies) = output.copies {
            self.follow_output(id, worker, copies);
        }
        self.compare_output(id, output.fingerprint);
        self.complete_if_due(id.stage);
    }

    fn recover(&mut self, attempt: &Attempt, worker: WorkerId, failure: Failure) {
        let Failure { error, unreadable_input } = failure;
        let id = attempt.id.task;
        if let Some(input) = unreadable_input {
            self.doubt_input(attempt, input, error);
            return match self.pause_before_rereading(input) {
                Some(pause) => self.retry_after(pause, id, AttemptCause::InputLost),
                None => self.retry_freely(id, AttemptCause::InputLost),
            };
        }
        let now = self.now;
        let task = self.task(id).expect("the task is unsettled");
        match error.kind {
            ErrorKind::OutOfMemory if !attempt.grant.alone => {
                task.need = Some(Need::MoreThan(attempt.grant.bytes));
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
            ErrorKind::CrashesWorkers => {
                task.crashes += 1;
                task.failures.push((worker, now));
                if task.crashes < MAX_CRASHES {
                    return self.retry(id, AttemptCause::Failure);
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

    /// For an ending that was not the task's fault.
    fn retry_freely(&mut self, id: TaskId, cause: AttemptCause) {
        if self.stage(id.stage).is_some_and(|stage| stage.history(id.number).attempts >= MAX_ATTEMPTS) {
            let message =
                format!("task {id} was started {MAX_ATTEMPTS} times, and no worker lasted through it");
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
