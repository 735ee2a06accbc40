//! Duplicates attempts that take too long on workers which seem well.
//!
//! An attempt that is slow gets one duplicate, on an idle core: it may be the task that is slow.
//! An attempt that also uses no CPU is stalled, as on a disk that hangs. Its task goes back in line
//! for another worker, and does so again for as long as its attempts stall.

use std::collections::VecDeque;
use std::time::Duration;

use crossdock_protocol::{AttemptId, WorkerId};

use crate::fairness::Lane;
use crate::stage::Stage;
use crate::worker::Attempt;
use crate::{AttemptCause, Scheduler};

/// A straggler has taken this many times as long as its stage's winners, and `STRAGGLER_SLACK` more.
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_SLACK: Duration = Duration::from_millis(500);

/// How long any attempt may take before it is duplicated, when there are no winners to compare with.
const STRAGGLER_WITHOUT_PEERS: Duration = Duration::from_secs(10);

/// When more than a few tasks are all slow, the work or the stores are the likely cause, and twice the
/// attempts would make them slower still. They get this long.
const STRAGGLER_IN_A_CROWD: Duration = Duration::from_secs(60);
const FEW_TASKS: usize = 4;

impl Scheduler {
    pub(crate) fn duplicate_stragglers(&mut self) {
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
            let task = self.queries[&id.stage.query].unsettled(id).expect("a straggler is unsettled");
            let suitable = |(index, &worker): (usize, &WorkerId)| {
                let host = self.pool.get(worker).filter(|_| worker != slow)?;
                let grant = host.grant_for(task.need(Lane::Bulk));
                let is_suitable =
                    !grant.alone && host.has_room(grant) && !task.has_had_setback_on(&host.spec);
                is_suitable.then_some((index, worker, grant))
            };
            let Some((index, worker, grant)) = idle.iter().enumerate().find_map(suitable) else { continue };
            idle.remove(index);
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
        let task = stage.unsettled.get(&id.number);
        let may_duplicate =
            task.is_some_and(|task| task.may_be_duplicated() && task.running[0].0 == attempt.id);
        may_duplicate && stage.is_runnable() && elapsed > time_limit(stage, stage.usual_elapsed())
    }

    pub(crate) fn note_stall(&mut self, worker: WorkerId, id: AttemptId) {
        self.pool.change(worker, |host| {
            host.has_stalled = true;
            host.note_trouble();
        });
        let Some(host) = self.pool.get(worker) else { return };
        let Some(attempt) = host.attempts.iter().find(|attempt| attempt.id == id) else { return };
        let query = self.queries.get_mut(&id.query()).expect("a query outlasts its attempts");
        let Some(stage) = query.stages.get_mut(&id.task.stage.number) else { return };
        let is_late = self.now - attempt.started > time_limit(stage, stage.mean_elapsed());
        let Some(task) = stage.unsettled.get_mut(&id.task.number) else { return };
        task.note_stall(id, &host.spec, self.now);
        if is_late && task.running.contains(&(id, worker)) && !task.stalled.contains(&id) {
            task.stalled.push(id);
            self.note_setback(id.task, worker);
            self.retry(id.task, AttemptCause::Straggler);
        }
    }
}

/// How long an attempt of `stage` may take, if its winners took `usual`.
fn time_limit(stage: &Stage, usual: Option<Duration>) -> Duration {
    match usual {
        Some(usual) => usual * STRAGGLER_FACTOR + STRAGGLER_SLACK,
        None if stage.unsettled.len() > FEW_TASKS => STRAGGLER_IN_A_CROWD,
        None => STRAGGLER_WITHOUT_PEERS,
    }
}
