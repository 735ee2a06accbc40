//! Follows each output that only workers hold, until it is in the object store or no longer needed.
//!
//! Such an output has two copies on different machines: its producer has the whole, and replicas on
//! other workers add up to the whole again. It is uploaded
//!
//! - at once, if it is left with one copy, if a reader cannot read it, or if a client waits for it;
//! - otherwise when it is a few seconds old, so that a short query ends without any upload and a
//!   long one never has much to redo. If uploads fall further behind, the query waits for them.
//!
//! If it has lost only a few of many replicas, just their parts are uploaded, and it stays as it is.
//! An output that has lost both copies of some part is handed to `recovery`.
//!
//! Its producer is asked first. If that cannot upload, fails, or does not get on, other workers are asked
//! in turn. One that cannot gather the output reports it as lost, so every upload comes to an end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::messages::UploadScope;
use crossdock_protocol::{AttemptId, Error, ErrorKind, QueryId, TaskId, WorkerId};

use crate::pool::Pool;
use crate::query::Query;
use crate::stage::Demand;
use crate::task::Outage;
use crate::worker::{Reach, Worker};
use crate::{Command, Copies, Scheduler};

/// An output that is still needed at this age is uploaded.
const UPLOAD_AGE: Duration = Duration::from_secs(8);

/// While a query has an output of this age outside the store, it starts no more tasks.
const MAX_UNSTORED_AGE: Duration = Duration::from_secs(10);

/// The rest wait here, where they cost nothing if they turn out not to be needed.
const UPLOADS_PER_WORKER: usize = 4;

/// Each lost replica's part takes a request. With more of them than this, or than a third, the whole is uploaded.
const MAX_PARTS: usize = 8;

const UPLOAD_RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The same if the store was full.
const FULL_STORE_PAUSE: Duration = Duration::from_secs(5);

/// For this long after a holder was silent, an uploader that misses a part may simply not have asked it.
const SILENCE_MARGIN: Duration = Duration::from_secs(4);
const MAX_MISSES_AFTER_SILENCE: usize = 20;

/// A worker that has uploads, and has completed none for this long, has them ordered from others too.
const UPLOADER_PATIENCE: Duration = Duration::from_secs(5);

/// So has a single upload that takes this long. Both double for each worker that has taken too long.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(30);
const MAX_DOUBLINGS: usize = 3;

/// An output that only workers hold.
pub(crate) struct Unstored {
    committed: Instant,
    producer: WorkerId,
    /// Sorted.
    replicas: Vec<WorkerId>,
    /// The worst that the producer, and any of the replicas, has been since the commit.
    producer_reach: Reach,
    replica_reach: Reach,
    /// The replicas that can no longer be relied on: those whose parts are not in the store, and those whose are.
    failing: BTreeMap<WorkerId, Reach>,
    stored_parts: Vec<WorkerId>,
    is_old: bool,
    /// A client gets no rows until it is in the store.
    is_awaited: bool,
    /// A reader has failed on it, so others wait until it is in the store.
    is_doubted: bool,
    upload: Upload,
    /// When `upload` was last ordered.
    ordered: Instant,
    /// The workers that have failed to upload it, or took too long.
    tried: Vec<WorkerId>,
    /// How many of them took too long.
    slow_tries: usize,
    /// How often a part was missed while a holder had been silent.
    misses: usize,
    /// No other worker is asked before this time, unless the one that has it in hand is lost.
    paused_until: Instant,
    outage: Option<Outage>,
    /// The store had no room for it, and its query goes on without the precaution.
    was_refused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Upload {
    NotDue,
    Queued(WorkerId),
    Running(WorkerId),
}

impl Unstored {
    pub(crate) fn is_readable(&self) -> bool {
        !self.is_doubted && self.producer_reach.min(self.replica_reach) <= Reach::Leaving
    }

    /// Whether some part of it has no copy that could still be read or uploaded.
    fn is_lost(&self) -> bool {
        self.producer_reach == Reach::Gone && self.failing.values().any(|&reach| reach > Reach::Leaving)
    }

    fn is_held_by(&self, worker: WorkerId) -> bool {
        worker == self.producer || self.replicas.binary_search(&worker).is_ok()
    }

    fn needs_upload(&self) -> bool {
        self.needs_whole_upload() || !self.failing.is_empty()
    }

    fn needs_whole_upload(&self) -> bool {
        self.is_old || self.is_awaited || self.is_doubted || self.producer_reach > Reach::Full
    }

    fn scope_for(&self, uploader: WorkerId) -> UploadScope {
        let are_few = self.failing.len() + self.stored_parts.len() <= MAX_PARTS.min(self.replicas.len() / 3);
        // After a failure the whole is tried, since that can also be gathered from the replicas.
        let may_be_parts = are_few && uploader == self.producer && self.tried.is_empty();
        if may_be_parts && !self.needs_whole_upload() {
            UploadScope::PartsOn(self.failing.keys().copied().collect())
        } else {
            UploadScope::Whole { stored_parts: self.stored_parts.clone() }
        }
    }

    fn note(&mut self, worker: WorkerId, reach: Reach) {
        if worker == self.producer {
            self.producer_reach = self.producer_reach.max(reach);
        }
        if reach == Reach::Full || self.replicas.binary_search(&worker).is_err() {
            return;
        }
        self.replica_reach = self.replica_reach.max(reach);
        if !self.stored_parts.contains(&worker) {
            let worst = self.failing.entry(worker).or_insert(reach);
            *worst = reach.max(*worst);
        }
    }

    /// Whether `uploader`, which has it in hand, is taking too long.
    fn is_overdue(&self, uploader: &Worker, now: Instant) -> bool {
        let factor = 1 << self.slow_tries.min(MAX_DOUBLINGS);
        match self.upload {
            Upload::Running(_) if is_stuck(uploader, now) => now - self.ordered > UPLOADER_PATIENCE * factor,
            Upload::Running(_) => now - self.ordered > UPLOAD_PATIENCE * factor,
            Upload::NotDue | Upload::Queued(_) => is_stuck(uploader, now),
        }
    }

    /// How well `worker` is placed to gather it. Lower is better.
    ///
    /// A replica is never on the producer's machine. A worker there may share the producer's trouble, and would
    /// then report the output as lost. So would an isolated worker, unless it holds the whole.
    fn distance(&self, worker: &Worker) -> u8 {
        let id = worker.spec.id;
        match (self.replicas.binary_search(&id).is_ok(), worker.reach) {
            _ if id == self.producer => 0,
            (true, Reach::Full) => 1,
            (true, _) if self.replicas.len() == 1 => 2,
            (false, Reach::Full) => 3,
            _ => 4,
        }
    }

    fn uploader(&self) -> Option<WorkerId> {
        match self.upload {
            Upload::NotDue => None,
            Upload::Queued(worker) | Upload::Running(worker) => Some(worker),
        }
    }
}

impl Scheduler {
    /// Begins to follow an output that has just been committed. A holder may be gone already.
    pub(crate) fn follow_output(&mut self, task: TaskId, producer: WorkerId, copies: Copies) {
        let reach = |worker: &WorkerId| self.pool.get(*worker).map_or(Reach::Gone, |worker| worker.reach);
        let holders: Vec<_> = copies.replicas.iter().map(|replica| (*replica, reach(replica))).collect();
        let mut output = Unstored {
            committed: self.now,
            producer,
            producer_reach: reach(&producer),
            replica_reach: Reach::Full,
            replicas: copies.replicas,
            failing: BTreeMap::new(),
            stored_parts: Vec::new(),
            is_old: false,
            is_awaited: false,
            is_doubted: false,
            upload: Upload::NotDue,
            ordered: self.now,
            tried: Vec::new(),
            slow_tries: 0,
            misses: 0,
            paused_until: self.now,
            outage: None,
            was_refused: false,
        };
        holders.into_iter().for_each(|(replica, reach)| output.note(replica, reach));
        let (is_lost, needs_upload) = (output.is_lost(), output.needs_upload());
        let stage = self.stage(task.stage).expect("the task has just been committed");
        stage.unstored.insert(task.number, output);
        if is_lost {
            self.withdraw(task);
        } else if needs_upload {
            self.queue_upload(task);
        }
    }

    /// The copies on `worker` can no longer be relied on as before.
    pub(crate) fn discount_copies(&mut self, worker: WorkerId, reach: Reach) {
        for id in self.live_query_ids() {
            let query = self.queries.get_mut(&id).expect("the query is live");
            query.homes.values_mut().for_each(|homes| homes.replace(&self.pool, worker));
            let mut lost = Vec::new();
            for stage in query.stages.values_mut() {
                stage.forget_home(worker);
                for (&task, output) in &mut stage.unstored {
                    output.note(worker, reach);
                    if output.is_lost() {
                        lost.push(stage.spec.id.task(task));
                    }
                }
            }
            lost.into_iter().for_each(|task| self.withdraw(task));
            self.review(id);
            self.schedule_uploads(id);
        }
    }

    /// A reader could not read this output.
    pub(crate) fn doubt(&mut self, task: TaskId) {
        if let Some(output) = self.unstored(task) {
            output.is_doubted = true;
            self.queue_upload(task);
        }
    }

    /// Queues the uploads that are due, and holds the query back if they are far behind.
    pub(crate) fn schedule_uploads(&mut self, id: QueryId) {
        let now = self.now;
        let Some(query) = self.live_query(id) else { return };
        let (due, oldest) = due_uploads(query, now);
        let awaits_uploads = now - oldest > MAX_UNSTORED_AGE;
        let has_changed = query.awaits_uploads != awaits_uploads;
        query.awaits_uploads = awaits_uploads;
        due.into_iter().for_each(|task| self.queue_upload(task));
        if has_changed {
            self.requeue(id);
        }
    }

    /// Does nothing if a worker that is able to upload the output has it in hand, and is getting on.
    fn queue_upload(&mut self, task: TaskId) {
        let now = self.now;
        let stage = self
            .queries
            .get_mut(&task.stage.query)
            .and_then(|query| query.stages.get_mut(&task.stage.number));
        let Some(output) = stage.and_then(|stage| stage.unstored.get_mut(&task.number)) else { return };
        let current = output.uploader().and_then(|id| self.pool.get(id)).filter(|worker| worker.can_upload());
        let is_lost = output.uploader().is_some() && current.is_none();
        if (now < output.paused_until && !is_lost)
            || current.is_some_and(|worker| !output.is_overdue(worker, now))
        {
            return;
        }
        let Some(uploader) = choose_uploader(&self.pool, task, output, current.is_some(), now) else {
            output.paused_until = now + UPLOAD_RETRY_PAUSE;
            return;
        };
        if let Upload::Running(slow) = output.upload {
            output.tried.push(slow);
            output.slow_tries += 1;
        }
        output.upload = Upload::Queued(uploader);
        self.pool.change(uploader, |worker| worker.queued_uploads.push_back(task));
        self.start_uploads(uploader);
    }

    fn start_uploads(&mut self, id: WorkerId) {
        let now = self.now;
        while let Some(task) = self.pool.change(id, next_upload).flatten() {
            let running = self.pool.get(id).into_iter().flat_map(|worker| &worker.uploads);
            let orders: Vec<_> = running.map(|&(attempt, _)| attempt).collect();
            let Some(stage) = self.stage(task.stage) else { continue };
            let (demand, winner) = (stage.demand, stage.winner(task.number));
            let output = stage.unstored.get_mut(&task.number);
            let Some(output) = output.filter(|output| output.upload == Upload::Queued(id)) else { continue };
            if demand != Demand::Needed {
                output.upload = Upload::NotDue;
                continue;
            }
            // Two orders to one worker for the same output would get in each other's way.
            let attempt = winner.expect("an output has a winner").attempt;
            if orders.contains(&attempt) {
                output.upload = Upload::NotDue;
                continue;
            }
            output.upload = Upload::Running(id);
            output.ordered = now;
            let scope = output.scope_for(id);
            self.pool.change(id, |worker| {
                if worker.uploads.is_empty() {
                    worker.upload_progress = now;
                }
                worker.uploads.push((attempt, scope.clone()));
            });
            self.commands.push(Command::Upload { worker: id, attempt, scope });
        }
    }

    pub(crate) fn finish_upload(
        &mut self,
        worker: WorkerId,
        attempt: AttemptId,
        scope: UploadScope,
        outcome: Result<(), Error>,
    ) {
        let was_running = self.pool.change(worker, |worker| {
            let index = worker
                .uploads
                .iter()
                .position(|(upload, ordered)| *upload == attempt && *ordered == scope)?;
            if outcome.is_ok() {
                worker.upload_progress = self.now;
            }
            Some(worker.uploads.swap_remove(index))
        });
        if was_running.flatten().is_none() {
            return;
        }
        let task = attempt.task;
        let winner = self.stage(task.stage).and_then(|stage| stage.winner(task.number));
        if winner.is_some_and(|winner| winner.attempt == attempt && winner.stored_at.is_none()) {
            match (outcome, scope) {
                (Ok(()), UploadScope::Whole { .. }) => self.mark_stored(task),
                (Ok(()), UploadScope::PartsOn(replicas)) => self.mark_parts_stored(worker, task, replicas),
                (Err(error), _) => self.fail_upload(worker, task, error),
            }
            self.review(attempt.query());
        }
        self.start_uploads(worker);
    }

    fn mark_stored(&mut self, task: TaskId) {
        let now = self.now;
        self.stage(task.stage).expect("the task has a winner").mark_stored(task.number, now);
    }

    fn mark_parts_stored(&mut self, worker: WorkerId, task: TaskId, replicas: Vec<WorkerId>) {
        let output = self.unstored(task).expect("the winner is not stored");
        // An answer from a worker that had been given up may be to an earlier order than the latest.
        if output.upload != Upload::Running(worker) {
            return;
        }
        output.upload = Upload::NotDue;
        output.failing.retain(|replica, _| !replicas.contains(replica));
        output.stored_parts.extend(replicas);
    }

    fn fail_upload(&mut self, worker: WorkerId, task: TaskId, error: Error) {
        let now = self.now;
        let was_silent = |holder: &&Worker| {
            holder.reach <= Reach::Leaving
                && holder.last_silent.is_some_and(|then| now - then < SILENCE_MARGIN)
        };
        let passed_over: Vec<_> = self.pool.iter().filter(was_silent).map(|holder| holder.spec.id).collect();
        let output = self.unstored(task).expect("the winner is not stored");
        if output.upload != Upload::Running(worker) {
            return;
        }
        output.upload = Upload::NotDue;
        output.tried.push(worker);
        let may_be_whole = output.misses < MAX_MISSES_AFTER_SILENCE
            && passed_over.iter().any(|&holder| holder != worker && output.is_held_by(holder));
        let is_fatal = match error.kind {
            ErrorKind::Corrupt if may_be_whole => {
                output.misses += 1;
                output.paused_until = now + UPLOAD_RETRY_PAUSE;
                false
            }
            ErrorKind::Corrupt => return self.withdraw(task),
            ErrorKind::DiskFull => {
                output.was_refused = true;
                output.paused_until = now + FULL_STORE_PAUSE;
                output.is_awaited || !output.is_readable()
            }
            _ => {
                let outage = Outage::after_failure(output.outage, now, None);
                output.outage = Some(outage);
                output.paused_until = now + UPLOAD_RETRY_PAUSE;
                outage.exhausts_patience()
            }
        };
        if is_fatal {
            self.fail_query(task.stage.query, error.context(format!("stage {}", task.stage.number)));
        }
    }

    fn unstored(&mut self, task: TaskId) -> Option<&mut Unstored> {
        self.stage(task.stage)?.unstored.get_mut(&task.number)
    }
}

fn is_stuck(worker: &Worker, now: Instant) -> bool {
    !worker.uploads.is_empty() && now - worker.upload_progress > UPLOADER_PATIENCE
}

/// With `is_relief`, another worker is still trying, and only one that can begin at once is of use.
fn choose_uploader(
    pool: &Pool,
    task: TaskId,
    output: &Unstored,
    is_relief: bool,
    now: Instant,
) -> Option<WorkerId> {
    let load = |worker: &Worker| worker.uploads.len() + worker.queued_uploads.len();
    let is_able = |worker: &&Worker| {
        let can_begin = !is_stuck(worker, now) && load(worker) < UPLOADS_PER_WORKER;
        worker.can_upload()
            && (can_begin || !is_relief)
            && worker.uploads.iter().all(|(attempt, _)| attempt.task != task)
    };
    let tries = |worker: &Worker| output.tried.iter().filter(|&&id| id == worker.spec.id).count();
    let producer = pool.get(output.producer).filter(is_able);
    let usual = producer.filter(|producer| output.tried.is_empty() && !is_stuck(producer, now));
    let rank =
        |worker: &&Worker| (is_stuck(worker, now), tries(worker), output.distance(worker), load(worker));
    usual.or_else(|| pool.iter().filter(is_able).min_by_key(rank)).map(|worker| worker.spec.id)
}

fn next_upload(worker: &mut Worker) -> Option<TaskId> {
    let has_room = worker.uploads.len() < UPLOADS_PER_WORKER;
    if has_room { worker.queued_uploads.pop_front() } else { None }
}

/// The outputs that should be on their way to the store, and when the oldest work that is outside
/// the store was finished.
///
/// An output counts as being as old as the inputs that are kept for its sake. So it is the output
/// that is uploaded, which is usually far smaller, and the inputs are then deleted.
fn due_uploads(query: &mut Query, now: Instant) -> (Vec<TaskId>, Instant) {
    // A result that cannot be made in full before its client reads is held up by its inputs.
    let paced_result = query.result().filter(|result| result.spec.horizon < Some(result.spec.tasks));
    let awaited = paced_result.map_or(Vec::new(), |result| result.spec.inputs.clone());
    let mut due = Vec::new();
    let mut oldest = now;
    let mut kept_since = BTreeMap::new();
    for (number, stage) in &mut query.stages {
        let inherited = stage.spec.inputs.iter().filter_map(|input| kept_since.get(input)).copied().min();
        let finished = |output: &Unstored| output.committed.min(inherited.unwrap_or(now));
        if stage.demand == Demand::Kept {
            let since = stage.unstored.values().map(finished).min().or(inherited);
            kept_since.extend(since.map(|since| (*number, since)));
            continue;
        }
        for (&task, output) in &mut stage.unstored {
            if !output.was_refused {
                oldest = oldest.min(finished(output));
            }
            output.is_old |= now - finished(output) >= UPLOAD_AGE;
            output.is_awaited |= awaited.contains(number);
            if output.needs_upload() {
                due.push(stage.spec.id.task(task));
            }
        }
    }
    (due, oldest)
}
