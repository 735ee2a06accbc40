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

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::messages::UploadScope;
use crossdock_protocol::{AttemptId, Error, ErrorKind, QueryId, TaskId, WorkerId};

use crate::query::Query;
use crate::stage::Demand;
use crate::timers::STORE_PATIENCE;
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
    /// It is old, or a client waits for it.
    is_due: bool,
    /// A reader has failed on it, so others wait until it is in the store.
    is_doubted: bool,
    upload: Upload,
    /// When an upload of it first failed, and when one last did.
    failures: Option<(Instant, Instant)>,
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

    fn needs_upload(&self) -> bool {
        self.needs_whole_upload() || !self.failing.is_empty()
    }

    fn needs_whole_upload(&self) -> bool {
        self.is_due || self.is_doubted || self.producer_reach > Reach::Full
    }

    fn scope_for(&self, uploader: WorkerId) -> UploadScope {
        let are_few = self.failing.len() + self.stored_parts.len() <= MAX_PARTS.min(self.replicas.len() / 3);
        // After a failure the whole is tried, since that can also be gathered from the replicas.
        let may_be_parts = are_few && uploader == self.producer && self.failures.is_none();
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
            is_due: false,
            is_doubted: false,
            upload: Upload::NotDue,
            failures: None,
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

    /// Does nothing if a worker that is able to upload the output has it in hand.
    fn queue_upload(&mut self, task: TaskId) {
        let now = self.now;
        let Some(output) = self.unstored(task) else { return };
        let (current, producer) = (output.uploader(), output.producer);
        let is_pausing = output.failures.is_some_and(|(_, last)| now - last < UPLOAD_RETRY_PAUSE);
        let can_upload = |worker: WorkerId| self.pool.get(worker).is_some_and(Worker::can_upload);
        if is_pausing || current.is_some_and(can_upload) {
            return;
        }
        let uploader = if can_upload(producer) { Some(producer) } else { self.deputy_uploader(task) };
        let Some(uploader) = uploader else { return };
        self.unstored(task).expect("it was found above").upload = Upload::Queued(uploader);
        self.pool.change(uploader, |worker| worker.queued_uploads.push_back(task));
        self.start_uploads(uploader);
    }

    /// A worker to gather and upload an output whose producer cannot.
    ///
    /// A replica is preferred, since it is never on the producer's machine. A worker there may share the
    /// producer's trouble, and would then report the output as lost.
    fn deputy_uploader(&self, task: TaskId) -> Option<WorkerId> {
        let output = &self.queries[&task.stage.query].stages[&task.stage.number].unstored[&task.number];
        let is_replica = |worker: &Worker| output.replicas.binary_search(&worker.spec.id).is_ok();
        let able = self.pool.iter().filter(|worker| worker.can_upload() && worker.reach == Reach::Full);
        let uploads = |worker: &Worker| worker.uploads.len() + worker.queued_uploads.len();
        able.min_by_key(|worker| (!is_replica(worker), uploads(worker))).map(|worker| worker.spec.id)
    }

    fn start_uploads(&mut self, id: WorkerId) {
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
            let scope = output.scope_for(id);
            self.pool.change(id, |worker| worker.uploads.push((attempt, scope.clone())));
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
        let output = self.unstored(task).expect("the winner is not stored");
        if output.upload != Upload::Running(worker) {
            return;
        }
        let first_failure = output.failures.map_or(now, |(first, _)| first);
        output.failures = Some((first_failure, now));
        output.upload = Upload::NotDue;
        match error.kind {
            ErrorKind::Corrupt => self.withdraw(task),
            kind if kind != ErrorKind::DiskFull && now - first_failure < STORE_PATIENCE => {}
            _ => self.fail_query(task.stage.query, error.context(format!("stage {}", task.stage.number))),
        }
    }

    fn unstored(&mut self, task: TaskId) -> Option<&mut Unstored> {
        self.stage(task.stage)?.unstored.get_mut(&task.number)
    }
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
            oldest = oldest.min(finished(output));
            output.is_due |= awaited.contains(number) || now - finished(output) >= UPLOAD_AGE;
            if output.needs_upload() {
                due.push(stage.spec.id.task(task));
            }
        }
    }
    (due, oldest)
}
