//! What is remembered of a query, its stages and its tasks.
//!
//! Only tasks that have begun and have no winner yet take any room, so a stage of a million tasks
//! costs no more to add or to run than a small one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, TaskId, UserId, WorkerId};

use crate::admission::Standing;
use crate::fairness::Lane;
use crate::suspicion::Suspicion;
use crate::worker::Need;
use crate::{AttemptCause, StageSpec};

/// A query that has used this much CPU, or is about to, leaves the express lane.
const HEAVY_CPU: Duration = Duration::from_secs(1);

/// One that would have the whole cluster busy for this long is large, and needs admission.
const LARGE_CPU_PER_CORE: Duration = Duration::from_millis(250);
const MIN_LARGE_CPU: Duration = Duration::from_secs(5);

/// Bounds on the guess at a task's cost. Even a tiny task takes a slot, and a wild guess must not
/// put its user at the back of the queue for good.
const GUESSED_TASK_CPU: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(2));

pub(crate) struct Query {
    pub(crate) user: UserId,
    pub(crate) lane: Lane,
    pub(crate) standing: Standing,
    pub(crate) started: Instant,
    /// Of attempts that have reported.
    pub(crate) cpu: Duration,
    /// Attempts that hold a slot, stopped ones too.
    pub(crate) running: u32,
    /// An ended query is kept until `running` is 0.
    pub(crate) ended: bool,
    /// Those whose output has not been deleted.
    pub(crate) stages: BTreeMap<u32, Stage>,
    /// Tasks that need another attempt. They go before those that have had none.
    pub(crate) retries: VecDeque<TaskId>,
}

pub(crate) struct Stage {
    pub(crate) spec: StageSpec,
    pub(crate) released: bool,
    pub(crate) unsettled: BTreeMap<u32, Task>,
    complete: bool,
    /// Tasks begin in order, and this many have.
    begun: u32,
    winners: Winners,
}

#[derive(Default)]
struct Winners {
    count: u32,
    rows: u64,
    cpu: Duration,
    elapsed: Duration,
    /// The unbroken run of committed tasks from task 0, and its rows.
    leading: u32,
    leading_rows: u64,
    /// The rows of committed tasks beyond that run.
    ahead: BTreeMap<u32, u64>,
}

#[derive(Default)]
pub(crate) struct Task {
    pub(crate) attempts: u32,
    pub(crate) running: Vec<(AttemptId, WorkerId)>,
    /// Set from when another attempt is asked for until it starts or proves unnecessary.
    pub(crate) wanted: Option<AttemptCause>,
    /// Set once the usual share will not do.
    pub(crate) need: Option<Need>,
    /// Set once a worker has died while running it.
    pub(crate) suspicion: Option<Suspicion>,
    /// Those that count against it: where and when.
    pub(crate) failures: Vec<(WorkerId, Instant)>,
    /// When it first failed for want of a store, and how often it has.
    pub(crate) store_failures: Option<(Instant, usize)>,
}

impl Query {
    pub(crate) fn new(user: UserId, now: Instant) -> Self {
        Self {
            user,
            lane: Lane::Express,
            standing: Standing::Small,
            started: now,
            cpu: Duration::ZERO,
            running: 0,
            ended: false,
            stages: BTreeMap::new(),
            retries: VecDeque::new(),
        }
    }

    fn cpu_in_sight(&self) -> Duration {
        self.cpu + self.stages.values().map(Stage::cpu_in_sight).sum::<Duration>()
    }

    pub(crate) fn is_heavy(&self) -> bool {
        self.cpu_in_sight() > HEAVY_CPU
    }

    pub(crate) fn is_large(&self, cluster_cores: u32) -> bool {
        self.cpu_in_sight() > (LARGE_CPU_PER_CORE * cluster_cores).max(MIN_LARGE_CPU)
    }

    /// Whether it has done all that it may until its client reads on.
    pub(crate) fn awaits_client(&self) -> bool {
        self.stages
            .values()
            .any(|stage| stage.spec.horizon.is_some() && stage.unsettled.is_empty() && !stage.may_begin())
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.retries.is_empty() || self.stages.values().any(Stage::may_begin)
    }

    pub(crate) fn waiting_tasks(&self) -> u32 {
        let fresh = self.stages.values().map(|stage| stage.allowed().saturating_sub(stage.begun));
        self.retries.len() as u32 + fresh.sum::<u32>()
    }

    /// A retry that this returns may have been settled since it was asked for.
    pub(crate) fn take_work(&mut self) -> Option<TaskId> {
        let fresh = || self.stages.values_mut().find(|stage| stage.may_begin()).map(Stage::begin);
        self.retries.pop_front().or_else(fresh)
    }

    pub(crate) fn task(&mut self, id: TaskId) -> Option<&mut Task> {
        self.stages.get_mut(&id.stage.number)?.unsettled.get_mut(&id.number)
    }

    /// Forgets a stage whose readers all have their winners, and so will never be run again.
    pub(crate) fn take_unneeded_stage(&mut self) -> Option<u32> {
        let is_read =
            |number| self.stages.values().any(|stage| !stage.complete && stage.spec.inputs.contains(number));
        let (&number, _) = self
            .stages
            .iter()
            .find(|(number, stage)| stage.released && stage.complete && !is_read(number))?;
        self.stages.remove(&number);
        Some(number)
    }
}

impl Stage {
    pub(crate) fn new(spec: StageSpec) -> Self {
        Self {
            spec,
            released: false,
            unsettled: BTreeMap::new(),
            complete: false,
            begun: 0,
            winners: Winners::default(),
        }
    }

    /// How many tasks may have begun by now.
    fn allowed(&self) -> u32 {
        let wanted = match self.spec.enough_rows {
            _ if self.complete => 0,
            None => u32::MAX,
            Some(enough) if self.winners.rows >= enough => 0,
            // The first task often has enough, so start with few and widen quickly.
            Some(_) => self.winners.count.saturating_mul(8).saturating_add(2),
        };
        self.spec.tasks.min(self.spec.horizon.unwrap_or(u32::MAX)).min(wanted)
    }

    pub(crate) fn may_begin(&self) -> bool {
        self.begun < self.allowed()
    }

    fn begin(&mut self) -> TaskId {
        let number = self.begun;
        self.begun += 1;
        self.unsettled.insert(number, Task { wanted: Some(AttemptCause::First), ..Task::default() });
        self.spec.id.task(number)
    }

    pub(crate) fn affinity(&self, task: u32) -> Option<u64> {
        *self.spec.affinity.get(task as usize)?
    }

    pub(crate) fn cpu_per_task(&self) -> Duration {
        let guess = self.spec.task_cpu.clamp(GUESSED_TASK_CPU.0, GUESSED_TASK_CPU.1);
        self.winners.cpu.checked_div(self.winners.count).unwrap_or(guess)
    }

    /// How long a winner took on average, once at least half of the begun tasks have one.
    pub(crate) fn usual_elapsed(&self) -> Option<Duration> {
        self.winners.elapsed.checked_div(self.winners.count).filter(|_| 2 * self.winners.count >= self.begun)
    }

    fn cpu_in_sight(&self) -> Duration {
        self.cpu_per_task() * self.allowed().saturating_sub(self.winners.count)
    }

    /// Records the task's winner, and returns what was known of the task.
    pub(crate) fn commit(&mut self, number: u32, rows: u64, cpu: Duration, elapsed: Duration) -> Task {
        let task = self.unsettled.remove(&number).expect("a task has only one winner");
        let winners = &mut self.winners;
        winners.count += 1;
        winners.rows += rows;
        winners.cpu += cpu;
        winners.elapsed += elapsed;
        winners.ahead.insert(number, rows);
        while let Some(rows) = winners.ahead.remove(&winners.leading) {
            winners.leading += 1;
            winners.leading_rows += rows;
        }
        task
    }

    /// If the stage has just become complete: how many tasks make up its output, and those that
    /// were begun in vain. Only leading tasks count, so that an ordered stage yields its first rows.
    pub(crate) fn complete(&mut self) -> Option<(u32, BTreeMap<u32, Task>)> {
        let has_enough = self.spec.enough_rows.is_some_and(|enough| self.winners.leading_rows >= enough);
        if self.complete || !(has_enough || self.winners.leading == self.spec.tasks) {
            return None;
        }
        self.complete = true;
        Some((self.winners.leading, std::mem::take(&mut self.unsettled)))
    }
}
