//! The scheduler, and what its commands act on, behind one lock.
//!
//! Whoever has news takes the lock, tells the scheduler, and carries out its commands at once by
//! queueing messages and waking queries. So a task starts without any thread being woken to decide
//! it, and a stop is always queued before any later lease.

use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossdock_planner::Stage;
use crossdock_protocol::messages::{Assignment, Heartbeat, Registration, ToWorker, Usage, Welcome};
use crossdock_protocol::{
    AttemptId, Epoch, Error, ErrorKind, Manifest, Profile, QueryId, Result, StageId, WorkerId,
};
use crossdock_scheduler::{AttemptState, Capacity, Command, Event, Scheduler, StageSpec, WorkerSpec};
use crossdock_storage::Storage;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use xxhash_rust::xxh3::xxh3_64;

use crate::WorkerStatus;
use crate::connections::Outgoing;
use crate::janitor::{Chore, Chores};
use crate::record::{Record, Report};
use crate::registry::Registry;
use crate::run::Run;

/// Queries that are running or queued. Past this they are refused, unless their user has only a few.
const MAX_QUERIES: usize = 1000;
const FEW_QUERIES: usize = 4;

/// What all queries' manifests, inline outputs and lists of files may take. Past the first, outputs
/// go to the spool however small. Past the second, the query that holds most fails.
const INLINE_UNTIL_BYTES: u64 = 512 << 20;
const MAX_HELD_BYTES: u64 = 2 << 30;

/// With more workers, a consumer would talk to each for a few kilobytes, where one request to each
/// store fetches the same.
const MAX_HOLDERS: usize = 64;

pub(crate) struct Control {
    pub(crate) registry: Registry,
    chores: Chores,
    storage: Storage,
    state: Mutex<State>,
}

struct State {
    scheduler: Scheduler,
    peers: BTreeMap<WorkerId, Peer>,
    workers_seen: u64,
    /// Kept until their last attempt has reported.
    runs: HashMap<QueryId, Run>,
    held_bytes: u64,
}

struct Peer {
    registration: Registration,
    joined: SystemTime,
    resident_bytes: u64,
    outbox: mpsc::Sender<Outgoing>,
    /// Closes the connection, even in the middle of a write.
    expelled: CancellationToken,
    _expel_on_drop: DropGuard,
}

impl Control {
    pub(crate) fn new(epoch: Epoch, chores: Chores, storage: Storage) -> Self {
        let state = State {
            scheduler: Scheduler::new(Instant::now()),
            peers: BTreeMap::new(),
            workers_seen: 0,
            runs: HashMap::new(),
            held_bytes: 0,
        };
        Self { registry: Registry::new(epoch), chores, storage, state: Mutex::new(state) }
    }

    pub(crate) fn tick(&self) {
        self.apply(&mut self.state.lock(), Event::Tick, None);
    }

    pub(crate) fn join(
        &self,
        registration: Registration,
        outbox: mpsc::Sender<Outgoing>,
        expelled: CancellationToken,
        welcome: impl FnOnce(WorkerId) -> Welcome,
    ) -> WorkerId {
        let state = &mut *self.state.lock();
        let is_same = |peer: &Peer| peer.registration.incarnation == registration.incarnation;
        if let Some((&earlier, _)) = state.peers.iter().find(|(_, peer)| is_same(peer)) {
            self.remove_worker(state, earlier);
        }
        state.workers_seen += 1;
        let id = WorkerId(state.workers_seen);
        let Registration { cores, grantable_bytes, .. } = registration;
        let spec = WorkerSpec { id, home: xxh3_64(registration.host.as_bytes()), cores, grantable_bytes };
        let peer = Peer {
            registration,
            joined: SystemTime::now(),
            resident_bytes: 0,
            outbox,
            _expel_on_drop: expelled.clone().drop_guard(),
            expelled,
        };
        state.peers.insert(id, peer);
        state.send(id, Outgoing::Message(ToWorker::Welcome(welcome(id))));
        self.apply(state, Event::WorkerJoined(spec), None);
        id
    }

    pub(crate) fn leave(&self, worker: WorkerId) {
        self.remove_worker(&mut self.state.lock(), worker);
    }

    fn remove_worker(&self, state: &mut State, worker: WorkerId) {
        state.peers.remove(&worker);
        self.apply(state, Event::WorkerLeft(worker), None);
    }

    pub(crate) fn hear(&self, worker: WorkerId, heartbeat: Heartbeat) {
        let Heartbeat { number, resident_bytes, unreachable_stores, draining, spooled_bytes, kept_stages } =
            heartbeat;
        let reaches_stores = !self.storage.is_cut_off(&unreachable_stores);
        let state = &mut *self.state.lock();
        state.peers.entry(worker).and_modify(|peer| peer.resident_bytes = resident_bytes);
        state.send(worker, Outgoing::Message(ToWorker::Lease { heartbeat: number }));
        self.apply(state, Event::Heartbeat { worker, reaches_stores, draining }, None);
        let is_over =
            |stage: &StageId| !state.runs.get(&stage.query).is_some_and(|run| run.has_stage(*stage));
        let stages: Vec<_> = kept_stages.into_iter().filter(is_over).collect();
        if !stages.is_empty() {
            state.send(worker, Outgoing::Message(ToWorker::Discard { stages }));
        }
        for (attempt, bytes) in spooled_bytes {
            state.change_run(attempt.query(), |run| run.attempt_spooled(attempt, bytes));
            self.enforce_limits(state, attempt.query());
        }
    }

    pub(crate) fn finish(
        &self,
        worker: WorkerId,
        attempt: AttemptId,
        outcome: Result<Manifest>,
        usage: Usage,
        profile: Profile,
    ) {
        let rows = outcome.as_ref().map(Manifest::rows).map_err(Error::clone);
        let event = Event::Finished { worker, attempt, outcome: rows, cpu: usage.cpu };
        let state = &mut *self.state.lock();
        self.apply(state, event, Some(Report { outcome: outcome.map(Arc::new), usage, profile }));
        self.enforce_limits(state, attempt.query());
    }

    pub(crate) fn workers(&self) -> Vec<WorkerStatus> {
        let state = self.state.lock();
        let statuses = state.scheduler.workers().filter_map(|load| {
            let peer = state.peers.get(&load.id)?;
            Some(WorkerStatus {
                id: load.id,
                host: peer.registration.host.clone(),
                state: load.state,
                cores: peer.registration.cores,
                running_attempts: load.attempts,
                budget_bytes: peer.registration.budget_bytes,
                granted_bytes: load.granted_bytes,
                resident_bytes: peer.resident_bytes,
                joined: peer.joined,
            })
        });
        statuses.collect()
    }

    pub(crate) fn capacity(&self) -> Capacity {
        self.state.lock().scheduler.capacity()
    }

    /// Lets a query in, or refuses it.
    pub(crate) fn admit(&self, run: Run) -> Result<()> {
        let (state, record) = (&mut *self.state.lock(), run.record.clone());
        // A cancel marks the record and then takes this lock, so it cannot slip between.
        record.check()?;
        let own = || state.runs.values().filter(|run| run.record.user_id == record.user_id).count();
        if state.runs.len() >= MAX_QUERIES && own() >= FEW_QUERIES {
            let message = format!("the queue is full: {} queries are running or waiting", state.runs.len());
            return Err(ErrorKind::Overloaded.with(message).with_hint("Try again in a moment."));
        }
        state.held_bytes += run.held_bytes();
        state.runs.insert(record.id, run);
        self.apply(state, Event::QueryStarted { query: record.id, user: record.user_id }, None);
        self.enforce_limits(state, record.id);
        Ok(())
    }

    pub(crate) fn add_stage(&self, stage: Arc<Stage>, horizon: Option<u32>) {
        let spec = StageSpec {
            id: stage.id,
            tasks: stage.task_count(),
            // About a nanosecond for each decoded byte.
            task_cpu: Duration::from_nanos(stage.work_bytes / u64::from(stage.task_count().max(1))),
            inputs: stage.inputs.iter().map(|input| input.number).collect(),
            enough_rows: stage.enough_rows,
            horizon,
            affinity: (0..stage.task_count()).map(|task| stage.affinity(task)).collect(),
        };
        let state = &mut *self.state.lock();
        state.change_run(stage.id.query, |run| run.add_stage(stage));
        self.apply(state, Event::StageAdded(spec), None);
    }

    pub(crate) fn release(&self, stage: StageId) {
        self.apply(&mut self.state.lock(), Event::StageReleased(stage), None);
    }

    /// The client has read some of the result, so more may be made.
    pub(crate) fn consume(&self, stage: StageId, read: &[Arc<Manifest>], horizon: u32) {
        let spooled =
            read.iter().flat_map(|manifest| &manifest.segments).filter(|segment| segment.inline.is_none());
        spooled.for_each(|segment| self.chores.add(Chore::Segment(segment.id)));
        let state = &mut *self.state.lock();
        state.change_run(stage.query, |run| run.forget_outputs(stage, read));
        self.apply(state, Event::HorizonMoved { stage, horizon }, None);
    }

    /// `None` if the query has ended.
    pub(crate) fn with_run<T>(&self, query: QueryId, look: impl FnOnce(&mut Run) -> T) -> Option<T> {
        self.state.lock().change_run(query, look)
    }

    /// Returns whether this was the query's ending. Only the first counts.
    pub(crate) fn end(&self, record: &Arc<Record>, outcome: Result<()>) -> bool {
        let ended = self.registry.end(record, outcome);
        if ended {
            self.stop_run(&mut self.state.lock(), record.id);
        }
        ended
    }

    /// Fails every query, now and from now on.
    pub(crate) fn close(&self, reason: Error) {
        for record in self.registry.close(reason.clone()) {
            self.end(&record, Err(reason.clone()));
        }
    }

    fn stop_run(&self, state: &mut State, query: QueryId) {
        if state.change_run(query, Run::stop).is_some() {
            self.apply(state, Event::QueryEnded(query), None);
        }
    }

    fn fail(&self, state: &mut State, query: QueryId, error: Error) {
        state.change_run(query, |run| self.registry.end(&run.record, Err(error)));
        self.stop_run(state, query);
    }

    fn enforce_limits(&self, state: &mut State, query: QueryId) {
        if let Some(Err(error)) = state.change_run(query, |run| run.check_spool()) {
            self.fail(state, query, error);
        }
        if state.held_bytes > MAX_HELD_BYTES
            && let Some((&largest, run)) = state.runs.iter().max_by_key(|(_, run)| run.held_bytes())
        {
            let needs = run.held_bytes() >> 20;
            let message =
                format!("out of memory: the coordinator holds {needs} MiB to keep track of this query");
            let hint = "Read fewer files, or try again when fewer large queries are running.";
            self.fail(state, largest, ErrorKind::OutOfMemory.with(message).with_hint(hint));
        }
    }

    /// `report` goes with a `Finished` event.
    fn apply(&self, state: &mut State, event: Event, mut report: Option<Report>) {
        let commands = catch_unwind(AssertUnwindSafe(|| state.scheduler.handle(Instant::now(), event)));
        // With its invariants broken the scheduler might pick two winners. A successor starts clean.
        for command in commands.unwrap_or_else(|_| std::process::abort()) {
            match command {
                Command::Start { worker, attempt, cause, memory_bytes, priority } => {
                    let may_inline = state.held_bytes < INLINE_UNTIL_BYTES;
                    let Some(run) = state.runs.get_mut(&attempt.query()) else { continue };
                    let (stage, inline_bytes) = run.attempt_started(attempt);
                    let memory_bytes = run.usable_bytes(cause, memory_bytes);
                    run.record.attempt_started(attempt, worker, cause, memory_bytes);
                    let inline_bytes = if may_inline { inline_bytes } else { 0 };
                    let assignment = Assignment {
                        attempt,
                        task: Default::default(),
                        memory_bytes,
                        inline_bytes,
                        may_keep: !stage.is_result && state.peers.len() <= MAX_HOLDERS,
                        priority,
                    };
                    state.send(worker, Outgoing::Start(assignment, stage));
                }
                Command::Stop { worker, attempt } => {
                    state.send(worker, Outgoing::Message(ToWorker::Stop { attempt }));
                }
                Command::Expel(worker) => drop(state.peers.remove(&worker)),
                Command::Ended { attempt, state: ending } => {
                    state.attempt_ended(attempt, ending, report.take())
                }
                Command::StageComplete { stage, tasks } => {
                    state.change_run(stage.query, |run| run.complete_stage(stage, tasks));
                }
                Command::Delete(stage) => {
                    if state.change_run(stage.query, |run| run.forget_stage(stage)) == Some(true) {
                        self.chores.add(Chore::Stage(stage));
                    }
                }
                Command::Queued(query) => _ = state.change_run(query, |run| run.record.set_queued(true)),
                Command::Fail { query, error } => {
                    state.change_run(query, |run| {
                        self.registry.end(&run.record, Err(error));
                        run.stop();
                    });
                }
                Command::Drained(query) => {
                    if state.runs.remove(&query).is_some_and(|run| run.may_have_spooled()) {
                        self.chores.add(Chore::Query(query));
                    }
                }
            }
        }
    }
}

impl State {
    /// A worker that reads nothing for so long is as good as gone.
    fn send(&self, worker: WorkerId, message: Outgoing) {
        if let Some(peer) = self.peers.get(&worker)
            && peer.outbox.try_send(message).is_err()
        {
            peer.expelled.cancel();
        }
    }

    /// The way to change a query that has not ended, since it keeps `held_bytes` true.
    fn change_run<T>(&mut self, query: QueryId, change: impl FnOnce(&mut Run) -> T) -> Option<T> {
        let run = self.runs.get_mut(&query).filter(|run| !run.is_stopped())?;
        self.held_bytes -= run.held_bytes();
        let result = change(run);
        self.held_bytes += run.held_bytes();
        Some(result)
    }

    fn attempt_ended(&mut self, attempt: AttemptId, ending: AttemptState, report: Option<Report>) {
        let Some(run) = self.runs.get(&attempt.query()) else { return };
        run.record.attempt_ended(attempt, ending, report.as_ref());
        let winner =
            report.filter(|_| ending == AttemptState::Committed).and_then(|report| report.outcome.ok());
        self.change_run(attempt.query(), |run| run.attempt_ended(attempt, winner));
    }
}
