//! One stage: which of its tasks wait, which are being tried, and which have a winner.
//!
//! A task is in exactly one of those states, but for one case: a task that is being tried may also
//! wait, if it needs another attempt and its inputs are being recomputed. When a winner's output is
//! lost or deleted, its task waits again. Whether it then runs depends on whether anyone needs it.

pub(crate) mod image;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, Fingerprint, Layout, TaskId, WorkerId};
use roaring::RoaringBitmap;

use crate::due::Reason;
use crate::job::Job;
use crate::ledger::Ledger;
use crate::locality::Locality;
use crate::task::Task;
use crate::{AttemptCause, StageSpec};

/// Bounds on the guess at a task's cost. Even a tiny task takes a slot, and a wild guess must not
/// put its user at the back of the queue for good.
const GUESSED_TASK_CPU: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(2));

pub(crate) struct Stage {
    pub(crate) spec: StageSpec,
    /// No stage that is added from now on reads this one.
    pub(crate) released: bool,
    pub(crate) demand: Demand,
    pub(crate) locality: Locality,
    /// Whether every input is complete and can be read.
    pub(crate) has_inputs: bool,
    /// The store has lost some of its output. More may be missing, which shows only when it is read.
    pub(crate) is_damaged: bool,
    /// The tasks that have begun and have no winner.
    pub(crate) unsettled: BTreeMap<u32, Task>,
    pub(crate) ledger: Ledger,
    /// The copies that are being made of its output, by their numbers.
    pub(crate) jobs: BTreeMap<u64, Job>,
    /// Its objects with lower ids have been discarded.
    pub(crate) first_object: u64,
    /// The winners that have reached the store since workers were last told.
    pub(crate) newly_saved: RoaringBitmap,
    pub(crate) last_checkpoint: Instant,
    /// A client gets no rows until its output is in the store.
    pub(crate) is_awaited: bool,
    /// When a task last began, or the inputs last became ready.
    pub(crate) last_begun: Instant,
    /// By task, and may be empty: the worker that holds most of its input.
    homes: Vec<Option<WorkerId>>,
    /// The tasks that may begin, by the worker that holds their input. `None` stands for any worker.
    waiting: BTreeMap<Option<WorkerId>, BTreeSet<u32>>,
    histories: Vec<History>,
    winners: Winners,
    /// One more than the highest task that has begun.
    begun: u32,
    is_complete: bool,
    /// How many tasks made up the output when the stage was last complete.
    output_tasks: Option<u32>,
}

/// What the rest of the query wants of a stage's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Demand {
    /// A task will read it, so whatever is missing must be computed.
    Needed,
    /// It has been read, but what was made from it could still be lost.
    Kept,
    /// It can be deleted.
    Unneeded,
}

/// What is remembered of a task even when it has no attempt and no winner.
#[derive(Clone, Default)]
pub(crate) struct History {
    pub(crate) attempts: u32,
    /// Of the latest winner, which other tasks may have read.
    pub(crate) fingerprint: Option<Fingerprint>,
    /// How often its output was in the store and could not be read all the same.
    pub(crate) damages: u32,
    /// How often it was given up with the store that held it.
    pub(crate) lost_stores: u32,
    /// A winner on a lost store, to go back to if a new output contradicts rows that the client has.
    pub(crate) set_aside: Option<Winner>,
    /// The largest grant that proved too small before its latest winner. A recomputation begins above it.
    outgrown_bytes: Option<u64>,
    /// The grant of its latest winner.
    pub(crate) winning_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Winner {
    pub(crate) attempt: AttemptId,
    /// Its place in the stage's log.
    pub(crate) position: u32,
    pub(crate) rows: u64,
    /// When the output was last known to have reached the store or the coordinator.
    pub(crate) stored_at: Option<Instant>,
}

#[derive(Default)]
struct Winners {
    by_task: BTreeMap<u32, Winner>,
    rows: u64,
    /// The unbroken run of tasks from task 0 that have a winner, and its rows.
    leading: u32,
    leading_rows: u64,
    /// Of every attempt that has ever won.
    commits: u32,
    cpu: Duration,
    elapsed: Duration,
}

impl Winners {
    fn add(&mut self, winner: Winner) {
        self.by_task.insert(winner.attempt.task.number, winner);
        self.rows += winner.rows;
        while let Some(next) = self.by_task.get(&self.leading) {
            self.leading += 1;
            self.leading_rows += next.rows;
        }
    }

    /// The leading tasks must have that many rows.
    fn fewest_tasks_with(&self, rows: u64) -> u32 {
        let mut missing = rows;
        let is_needed = |winner: &&Winner| {
            let is_needed = missing > 0;
            missing = missing.saturating_sub(winner.rows);
            is_needed
        };
        self.by_task.values().take_while(is_needed).count() as u32
    }
}

/// A stage has just become complete.
pub(crate) struct Completion {
    /// The output is that of this many tasks, from task 0.
    pub(crate) tasks: u32,
    /// Whether the stage was complete before, with another number of tasks.
    pub(crate) has_changed: bool,
    /// The tasks that were begun in vain.
    pub(crate) abandoned: Vec<Task>,
}

impl Stage {
    pub(crate) fn new(spec: StageSpec, locality: Locality, layout: Layout, now: Instant) -> Self {
        let mut stage = Self {
            released: false,
            demand: Demand::Needed,
            locality,
            has_inputs: false,
            is_damaged: false,
            unsettled: BTreeMap::new(),
            ledger: Ledger::new(layout),
            jobs: BTreeMap::new(),
            first_object: 0,
            newly_saved: RoaringBitmap::new(),
            last_checkpoint: now,
            is_awaited: false,
            homes: Vec::new(),
            last_begun: now,
            waiting: BTreeMap::new(),
            histories: vec![History::default(); spec.tasks as usize],
            winners: Winners::default(),
            begun: 0,
            is_complete: false,
            output_tasks: None,
            spec,
        };
        (0..stage.spec.tasks).for_each(|task| stage.put_in_line(task));
        stage
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether every task of a reader could fetch its part of the output now, and should.
    pub(crate) fn is_readable(&self) -> bool {
        self.is_complete && self.ledger.unreadable.is_empty() && !self.ledger.compaction.is_running()
    }

    /// Whether the output is complete, and would outlast any number of workers.
    pub(crate) fn is_safe(&self) -> bool {
        self.is_complete && self.ledger.unstored.is_empty()
    }

    pub(crate) fn is_runnable(&self) -> bool {
        self.demand == Demand::Needed && self.has_inputs
    }

    pub(crate) fn has_output(&self) -> bool {
        !self.winners.by_task.is_empty() || !self.unsettled.is_empty()
    }

    pub(crate) fn winner(&self, task: u32) -> Option<Winner> {
        self.winners.by_task.get(&task).copied()
    }

    pub(crate) fn tasks_without_winners(&self) -> impl Iterator<Item = u32> {
        let mut won = self.winners.by_task.keys().peekable();
        (0..self.spec.tasks).filter(move |task| won.next_if_eq(&task).is_none())
    }

    /// The tasks whose winners' output is in the store or the coordinator.
    pub(crate) fn stored_tasks(&self) -> Vec<u32> {
        let stored = self.winners.by_task.iter().filter(|(_, winner)| winner.stored_at.is_some());
        stored.map(|(&task, _)| task).collect()
    }

    /// The positions of these tasks' winners. It is `None` if they are so many that listing them would not pay.
    pub(crate) fn few_positions(&self, tasks: Range<u32>) -> Option<RoaringBitmap> {
        let are_few = tasks.len() <= self.spec.tasks as usize / 4;
        are_few.then(|| self.winners.by_task.range(tasks).map(|(_, winner)| winner.position).collect())
    }

    /// Whether this entry of the log is its task's winner, and is in the store or the coordinator.
    pub(crate) fn is_stored(&self, position: u32) -> bool {
        let winner = self.winner(self.ledger.task(position));
        winner.is_some_and(|winner| winner.position == position && winner.stored_at.is_some())
    }

    pub(crate) fn history(&mut self, task: u32) -> &mut History {
        &mut self.histories[task as usize]
    }

    /// The tasks below this number may begin.
    fn allowed(&self) -> u32 {
        let wanted = match self.spec.enough_rows {
            _ if self.is_complete || self.demand != Demand::Needed => 0,
            None => u32::MAX,
            // Only leading tasks count, so the gaps among those that have begun must still be filled.
            Some(enough) if self.winners.rows >= enough => self.begun,
            // The first task often has enough, so start with few and widen quickly.
            Some(_) => self.begun.max(self.winner_count().saturating_mul(8).saturating_add(2)),
        };
        self.spec.tasks.min(self.spec.horizon.unwrap_or(u32::MAX)).min(wanted)
    }

    pub(crate) fn winner_count(&self) -> u32 {
        self.winners.by_task.len() as u32
    }

    /// How many tasks could begin if their inputs were ready.
    pub(crate) fn waiting_tasks(&self) -> u32 {
        self.allowed().saturating_sub(self.winner_count() + self.unsettled.len() as u32)
    }

    pub(crate) fn may_begin(&self) -> bool {
        self.is_runnable() && self.lines().next().is_some()
    }

    /// For each worker that has tasks which may begin, the first of them and the number that wait.
    pub(crate) fn lines(&self) -> impl Iterator<Item = (Option<WorkerId>, u32, usize)> {
        let allowed = self.allowed();
        self.waiting.iter().filter_map(move |(&home, tasks)| {
            let first = *tasks.first()?;
            (first < allowed).then_some((home, first, tasks.len()))
        })
    }

    pub(crate) fn line_count(&self) -> usize {
        self.waiting.len()
    }

    /// The first task that may begin of those whose input is on `home`.
    pub(crate) fn first_in_line(&self, home: Option<WorkerId>) -> Option<u32> {
        let first = *self.waiting.get(&home)?.first()?;
        (first < self.allowed()).then_some(first)
    }

    pub(crate) fn home(&self, task: u32) -> Option<WorkerId> {
        *self.homes.get(task as usize)?
    }

    pub(crate) fn put_in_line(&mut self, task: u32) {
        self.waiting.entry(self.home(task)).or_default().insert(task);
    }

    fn take_from_line(&mut self, task: u32) {
        let home = self.home(task);
        let Some(line) = self.waiting.get_mut(&home) else { return };
        line.remove(&task);
        if line.is_empty() {
            self.waiting.remove(&home);
        }
    }

    pub(crate) fn set_homes(&mut self, homes: Vec<Option<WorkerId>>) {
        self.homes = homes;
        std::mem::take(&mut self.waiting).into_values().flatten().for_each(|task| self.put_in_line(task));
    }

    /// Lets the tasks whose input was on `worker` run anywhere, and has the output surveyed.
    pub(crate) fn note_failure(&mut self, worker: WorkerId) {
        self.ledger.note_failure(worker);
        for home in self.homes.iter_mut().filter(|home| **home == Some(worker)) {
            *home = None;
        }
        if let Some(tasks) = self.waiting.remove(&Some(worker)) {
            self.waiting.entry(None).or_default().extend(tasks);
        }
    }

    pub(crate) fn begin(&mut self, task: u32, now: Instant) -> TaskId {
        self.take_from_line(task);
        self.begun = self.begun.max(task + 1);
        self.last_begun = now;
        let is_first = self.history(task).attempts == 0;
        let cause = if is_first { AttemptCause::First } else { AttemptCause::Recomputation };
        let outgrown_bytes = self.history(task).outgrown_bytes;
        self.unsettled.entry(task).or_insert_with(|| Task::new(cause, outgrown_bytes));
        self.spec.id.task(task)
    }

    pub(crate) fn affinity(&self, task: u32) -> Option<u64> {
        *self.spec.affinity.get(task as usize)?
    }

    pub(crate) fn cpu_per_task(&self) -> Duration {
        let guess = self.spec.task_cpu.clamp(GUESSED_TASK_CPU.0, GUESSED_TASK_CPU.1);
        self.winners.cpu.checked_div(self.winners.commits).unwrap_or(guess)
    }

    /// How long a winner took on average.
    pub(crate) fn mean_elapsed(&self) -> Option<Duration> {
        self.winners.elapsed.checked_div(self.winners.commits)
    }

    /// The same, once at least half of the tasks that have begun have a winner.
    pub(crate) fn usual_elapsed(&self) -> Option<Duration> {
        self.mean_elapsed().filter(|_| self.winner_count() as usize >= self.unsettled.len())
    }

    pub(crate) fn cpu_in_sight(&self) -> Duration {
        self.cpu_per_task() * self.allowed().saturating_sub(self.winner_count())
    }

    /// Records the task's winner, and returns what was known of the task.
    pub(crate) fn commit(&mut self, winner: Winner, cpu: Duration, elapsed: Duration) -> Task {
        let number = winner.attempt.task.number;
        let task = self.unsettled.remove(&number).expect("a task has only one winner at a time");
        self.take_from_line(number);
        self.history(number).outgrown_bytes = task.outgrown_bytes;
        self.winners.add(winner);
        self.winners.commits += 1;
        self.winners.cpu += cpu;
        self.winners.elapsed += elapsed;
        task
    }

    pub(crate) fn set_aside(&self) -> impl Iterator<Item = AttemptId> {
        self.histories.iter().filter_map(|history| Some(history.set_aside?.attempt))
    }

    /// Gives a task without a winner the one that was set aside. Returns the task if it was being tried.
    pub(crate) fn reinstate(&mut self, task: u32) -> Option<Task> {
        let winner = self.history(task).set_aside.take().expect("a winner was set aside");
        self.take_from_line(task);
        let position = self.ledger.append_again(winner.position);
        self.winners.add(Winner { position, ..winner });
        self.unsettled.remove(&task)
    }

    pub(crate) fn mark_stored(&mut self, position: u32, now: Instant) {
        self.ledger.close(position);
        self.ledger.saved.insert(position);
        self.newly_saved.insert(position);
        let task = self.ledger.task(position);
        self.winners.by_task.entry(task).and_modify(|winner| winner.stored_at = Some(now));
    }

    /// Has all the winners that it has now put in the store.
    pub(crate) fn save_all(&mut self, reason: Reason, now: Instant) {
        self.ledger.due.add(reason, &self.ledger.unstored);
        self.ledger.backlog.everything = true;
        self.last_checkpoint = now;
    }

    /// False once the job's winners are all stored or lost, or nothing is going to read them.
    pub(crate) fn has_use_for(&self, job: u64) -> bool {
        let has_winners = |job: &Job| !job.transfer.winners.is_disjoint(&self.ledger.unstored);
        self.demand == Demand::Needed && self.jobs.get(&job).is_some_and(has_winners)
    }

    /// Whatever the job has left undone is planned anew.
    pub(crate) fn drop_job(&mut self, job: u64) {
        if let Some(Job { transfer, .. }) = self.jobs.remove(&job) {
            transfer.mark(&mut self.ledger, false);
            self.ledger.revisit(&transfer.span);
        }
    }

    /// Forgets the task's winner, and puts the task back in line.
    pub(crate) fn withdraw(&mut self, task: u32) {
        let winners = &mut self.winners;
        let winner = winners.by_task.remove(&task).expect("only a winner is withdrawn");
        winners.rows -= winner.rows;
        if task < winners.leading {
            let behind: u64 = winners.by_task.range(task..winners.leading).map(|(_, other)| other.rows).sum();
            winners.leading_rows -= winner.rows + behind;
            winners.leading = task;
            self.is_complete = false;
        }
        self.ledger.close(winner.position);
        self.put_in_line(task);
    }

    /// Forgets every winner, every attempt, and the objects before `next_object`. Returns the tasks that were being tried.
    pub(crate) fn reset(&mut self, next_object: u64) -> Vec<Task> {
        self.is_complete = false;
        self.begun = 0;
        // A winner that was set aside may be in any of the objects.
        if self.set_aside().next().is_none() {
            self.ledger.clear();
            self.jobs.clear();
            self.first_object = next_object;
        }
        self.newly_saved.clear();
        self.abandon_from(0)
    }

    /// Forgets what readers may have seen, because they have all been reset.
    pub(crate) fn forget_fingerprints(&mut self) {
        for history in &mut self.histories {
            history.fingerprint = None;
            history.set_aside = None;
        }
        self.output_tasks = None;
    }

    fn abandon_from(&mut self, first: u32) -> Vec<Task> {
        let won: Vec<u32> = self.winners.by_task.range(first..).map(|(&task, _)| task).collect();
        // From the last, so that the leading run shrinks by one task at a time.
        won.into_iter().rev().for_each(|task| self.withdraw(task));
        let tried = self.unsettled.split_off(&first);
        tried.keys().for_each(|&task| self.put_in_line(task));
        tried.into_values().collect()
    }

    /// `None` unless the stage has just got what it needs. Only leading tasks count, so that an
    /// ordered stage yields its first rows. It keeps as few of them as have enough rows. Then the
    /// output does not depend on which task finished first, and is the same if it is computed again.
    pub(crate) fn complete(&mut self) -> Option<Completion> {
        let enough = self.spec.enough_rows.filter(|&enough| self.winners.leading_rows >= enough);
        if self.is_complete || (enough.is_none() && self.winners.leading < self.spec.tasks) {
            return None;
        }
        let tasks = enough.map_or(self.spec.tasks, |rows| self.winners.fewest_tasks_with(rows));
        let abandoned = self.abandon_from(tasks);
        self.is_complete = true;
        self.ledger.post();
        let has_changed = self.output_tasks.is_some_and(|before| before != tasks);
        self.output_tasks = Some(tasks);
        self.begun = tasks;
        Some(Completion { tasks, has_changed, abandoned })
    }
}
