//! Judges the scheduler by its events and commands alone. It shares no code or state with it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use crossdock_protocol::{AttemptId, ErrorKind, QueryId, StageId, TaskId, WorkerId};
use crossdock_scheduler::{AttemptState, Command, Event, StageSpec};

/// How often each thing worth testing came about.
pub type Coverage = BTreeMap<&'static str, u64>;

pub const MUST_HAPPEN: [&str; 15] = [
    "worker lost",
    "worker silent",
    "store unreachable",
    "straggler",
    "preemption",
    "out of memory",
    "failure",
    "success after the winner",
    "report of an attempt that had ended",
    "stage ended early",
    "stage deleted",
    "query queued",
    "query refused memory",
    "query convicted",
    "worker expelled",
];

#[derive(Default)]
pub struct Checker {
    pub coverage: Coverage,
    digest: DefaultHasher,
    workers: BTreeMap<WorkerId, Worker>,
    started: BTreeSet<AttemptId>,
    running: BTreeMap<AttemptId, Running>,
    stages: BTreeMap<StageId, Stage>,
    winners: BTreeMap<TaskId, (AttemptId, u64)>,
    /// `true` once ended. Removed once drained.
    queries: BTreeMap<QueryId, bool>,
}

struct Worker {
    free_bytes: u64,
    takes_work: bool,
}

struct Running {
    worker: WorkerId,
    memory_bytes: u64,
    stopped: bool,
}

struct Stage {
    spec: StageSpec,
    released: bool,
    complete: bool,
    deleted: bool,
}

impl Checker {
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    fn count(&mut self, what: &'static str) {
        *self.coverage.entry(what).or_default() += 1;
    }

    pub fn observe(&mut self, event: &Event, commands: &[Command]) {
        self.count("events");
        self.note(event);
        commands.iter().for_each(|command| self.judge(event, command));
        // Whatever has just become useless must have been stopped in the same step.
        let whole_query = |query: QueryId| (query.stage(0).task(0), query.stage(u32::MAX).task(u32::MAX));
        let ended = if let Event::QueryEnded(query) = event { Some(whole_query(*query)) } else { None };
        let settled = commands.iter().filter_map(|command| match *command {
            Command::Ended { attempt, state: AttemptState::Committed } => Some((attempt.task, attempt.task)),
            Command::StageComplete { stage, .. } => Some((stage.task(0), stage.task(u32::MAX))),
            Command::Fail { query, .. } => Some(whole_query(query)),
            _ => None,
        });
        for (first, last) in settled.chain(ended) {
            for (attempt, running) in self.running.range(first.attempt(0)..=last.attempt(u32::MAX)) {
                assert!(running.stopped, "{attempt} was not stopped");
            }
        }
    }

    pub fn finish(&self) {
        assert!(self.running.is_empty(), "never ended: {:?}", self.running.keys());
        assert!(self.queries.is_empty(), "never drained: {:?}", self.queries.keys());
    }

    /// Whether the task's result can still matter.
    pub fn is_wanted(&self, task: TaskId) -> bool {
        self.queries.get(&task.stage.query) == Some(&false)
            && !self.stages[&task.stage].complete
            && !self.winners.contains_key(&task)
    }

    pub fn is_connected(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker)
    }

    pub fn winner(&self, task: TaskId) -> Option<AttemptId> {
        self.winners.get(&task).map(|&(attempt, _)| attempt)
    }

    fn attempts_of(&self, query: QueryId) -> impl Iterator<Item = (&AttemptId, &Running)> {
        self.running.range(query.stage(0).task(0).attempt(0)..).take_while(move |(id, _)| id.query() == query)
    }

    fn note(&mut self, event: &Event) {
        match event {
            Event::WorkerJoined(spec) => {
                self.workers.insert(spec.id, Worker { free_bytes: spec.grantable_bytes, takes_work: true });
            }
            Event::WorkerLeft(worker) => _ = self.workers.remove(worker),
            Event::Heartbeat { worker, reaches_stores, draining } => {
                self.workers
                    .entry(*worker)
                    .and_modify(|worker| worker.takes_work = *reaches_stores && !draining);
            }
            Event::Finished { attempt, .. } if !self.running.contains_key(attempt) => {
                self.count("report of an attempt that had ended");
            }
            Event::Finished { attempt, outcome: Ok(_), .. } if self.winners.contains_key(&attempt.task) => {
                self.count("success after the winner");
            }
            Event::QueryStarted { query, .. } => _ = self.queries.insert(*query, false),
            Event::StageAdded(spec) => {
                let stage = Stage { spec: spec.clone(), released: false, complete: false, deleted: false };
                self.stages.insert(spec.id, stage);
            }
            Event::StageReleased(stage) => {
                _ = self.stages.entry(*stage).and_modify(|stage| stage.released = true)
            }
            Event::QueryEnded(query) => _ = self.queries.entry(*query).and_modify(|ended| *ended = true),
            Event::Tick | Event::Finished { .. } | Event::HorizonMoved { .. } => {}
        }
    }

    fn judge(&mut self, event: &Event, command: &Command) {
        match *command {
            Command::Start { worker, attempt, cause, memory_bytes, .. } => {
                self.count(cause.name());
                (attempt, worker, memory_bytes).hash(&mut self.digest);
                self.start(attempt, worker, memory_bytes);
            }
            Command::Stop { worker, attempt } => {
                // Wanted work may be stopped only to make room, and never all of a query's.
                let goes_on =
                    |(&other, running): (&AttemptId, &Running)| other != attempt && !running.stopped;
                let makes_room =
                    matches!(event, Event::Tick) && self.attempts_of(attempt.query()).any(goes_on);
                assert!(makes_room || !self.is_wanted(attempt.task), "{attempt} was stopped while wanted");
                let running = self.running.get_mut(&attempt).expect("only a running attempt is stopped");
                assert_eq!(running.worker, worker);
                running.stopped = true;
            }
            Command::Expel(worker) => {
                self.count("worker expelled");
                self.workers.remove(&worker);
            }
            Command::Ended { attempt, state } => self.end(event, attempt, state),
            Command::StageComplete { stage, tasks } => self.complete(stage, tasks),
            Command::Delete(stage) => self.delete(stage),
            Command::Queued(_) => self.count("query queued"),
            Command::Fail { query, ref error } => {
                assert_eq!(
                    self.queries.insert(query, true),
                    Some(false),
                    "{query} failed after it had ended"
                );
                match error.kind {
                    ErrorKind::OutOfMemory => self.count("query refused memory"),
                    ErrorKind::CrashesWorkers => self.count("query convicted"),
                    _ => self.count("query failed otherwise"),
                }
            }
            Command::Drained(query) => {
                assert_eq!(self.queries.remove(&query), Some(true), "{query} drained before it ended");
                assert!(self.attempts_of(query).next().is_none(), "{query} drained with attempts running");
            }
        }
    }

    fn start(&mut self, attempt: AttemptId, id: WorkerId, memory_bytes: u64) {
        assert!(self.started.insert(attempt), "the name {attempt} was used twice");
        assert!(self.is_wanted(attempt.task), "{attempt} was started for nothing");
        assert!(attempt.task.number < self.stages[&attempt.task.stage].spec.tasks, "{attempt} has no task");
        let worker = self.workers.get_mut(&id).filter(|worker| worker.takes_work);
        let worker = worker.unwrap_or_else(|| panic!("{id} cannot take {attempt}"));
        assert!(memory_bytes <= worker.free_bytes, "{id} has no memory for {attempt}");
        worker.free_bytes -= memory_bytes;
        self.running.insert(attempt, Running { worker: id, memory_bytes, stopped: false });
    }

    fn end(&mut self, event: &Event, attempt: AttemptId, state: AttemptState) {
        let running = self.running.remove(&attempt).unwrap_or_else(|| panic!("{attempt} ended twice"));
        let report = match event {
            Event::Finished { attempt: reported, outcome, .. } if *reported == attempt => Some(outcome),
            _ => None,
        };
        if let Some(worker) = self.workers.get_mut(&running.worker) {
            assert!(report.is_some(), "{attempt} was written off while it may hold memory");
            worker.free_bytes += running.memory_bytes;
        }
        if state == AttemptState::Committed {
            let Some(&Ok(rows)) = report else { panic!("{attempt} won without succeeding") };
            let earlier = self.winners.insert(attempt.task, (attempt, rows));
            assert!(earlier.is_none(), "{attempt} is a second winner");
        }
    }

    fn complete(&mut self, id: StageId, tasks: u32) {
        let rows_of =
            |task| self.winners.get(&id.task(task)).unwrap_or_else(|| panic!("{id} lacks task {task}")).1;
        let rows: u64 = (0..tasks).map(rows_of).sum();
        let stage = self.stages.get_mut(&id).unwrap();
        assert!(!std::mem::replace(&mut stage.complete, true), "{id} completed twice");
        if tasks != stage.spec.tasks {
            assert!(stage.spec.enough_rows.is_some_and(|enough| rows >= enough), "{id} ended short of rows");
            self.count("stage ended early");
        }
    }

    fn delete(&mut self, id: StageId) {
        let mut siblings = self.stages.range(id.query.stage(0)..=id.query.stage(u32::MAX));
        let is_read = siblings.any(|(_, stage)| !stage.complete && stage.spec.inputs.contains(&id.number));
        let stage = self.stages.get_mut(&id).unwrap();
        assert!(stage.released && stage.complete && !is_read, "{id} was deleted while still needed");
        assert!(!std::mem::replace(&mut stage.deleted, true), "{id} was deleted twice");
        self.count("stage deleted");
    }
}
