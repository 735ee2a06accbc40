//! A task that has begun and has no winner: its attempts, and the trouble that it has had.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crossdock_protocol::{AttemptId, Weight, WorkerId};

use crate::claims::CLAIM_PATIENCE;
use crate::preemption::LONG_WAIT;
use crate::timers::STORE_PATIENCE;
use crate::worker::Need;
use crate::{AttemptCause, WorkerSpec};

/// How much more memory an attempt gets each time that its task has run out.
const GROWTH: u64 = 3;

/// An attempt whose stalls are reported further apart than this has computed in between.
const STALL_GAP: Duration = Duration::from_secs(10);

/// A task that has stalled on a worker for longer than it would wait for a store is taken to hang there.
const HUNG_AFTER: Duration = STORE_PATIENCE.saturating_add(STALL_GAP);

/// After this many workers have died under a task, it gets no duplicate for being slow.
const DEATHS_BEFORE_SUSPICION: u32 = 3;

/// After this many it runs alone, so that further deaths harm no other task and implicate none.
const DEATHS_BEFORE_QUARANTINE: u32 = 24;
/// The same, of the workers that are known to have been killed for want of memory.
const OOM_KILLS_BEFORE_QUARANTINE: u32 = 2;

/// Failures for want of a store that are further apart than this belong to different outages, unless the store is
/// known to have been down in between. A task may wait far longer than this for its next slot.
const OUTAGE_GAP: Duration = Duration::from_secs(60);
const MIN_OUTAGE_FAILURES: u32 = 4;

/// Work that meets this many outages, and never gets through between them, will go on so.
const MAX_OUTAGES: u32 = 8;

#[derive(Default)]
pub(crate) struct Task {
    /// The attempts that may still win.
    pub(crate) running: Vec<(AttemptId, WorkerId)>,
    /// Those that have stopped making progress. They may still win, but nothing waits for them.
    pub(crate) stalled: Vec<AttemptId>,
    /// By a worker's [`WorkerSpec::home`] and its memory, which outlast a restart.
    stalls: BTreeMap<(u64, u64), Stall>,
    /// Set from when another attempt is asked for until it starts or proves unnecessary.
    pub(crate) wanted: Option<AttemptCause>,
    /// Set while it has had trouble and waits for a suitable worker. An attempt that fails does not end the
    /// wait, or the task would queue anew, for every try, behind long ones that have started meanwhile.
    pub(crate) waiting_since: Option<Instant>,
    /// The largest grant that has proved too small.
    pub(crate) outgrown_bytes: Option<u64>,
    /// The grant with which it would write the same output as before, if that matters.
    pub(crate) winning_bytes: Option<u64>,
    /// Those that count against it: where and when.
    pub(crate) failures: Vec<(WorkerId, Instant)>,
    /// The workers on which it has failed, stalled or kept dying, the latest last. Each has its id and its
    /// [`WorkerSpec::home`], by which it is still known after a restart.
    setbacks: Vec<(WorkerId, u64)>,
    pub(crate) outage: Option<Outage>,
    /// How many workers have reported that it crashed them.
    pub(crate) crashes: u32,
    /// How many workers have died under it without a report.
    pub(crate) deaths: u32,
    /// Those of them that ran nothing else, while no other worker died.
    pub(crate) lone_deaths: u32,
    /// The dead workers of which no cause is known so far. Those on which it ran alone have their [`WorkerSpec::home`].
    unexplained_deaths: Vec<(WorkerId, Option<u64>)>,
    /// How many are known to have been killed for want of memory, and the homes of those that ran nothing else.
    oom_kills: u32,
    pub(crate) lone_oom_kills: Vec<u64>,
    /// How often it has been retried for reasons that no other budget counts.
    pub(crate) free_retries: u32,
    /// The longest that one of its attempts had run when it was preempted.
    pub(crate) longest_preempted: Duration,
    /// The first sound workers on which it had run long when it was preempted.
    long_on: Vec<WorkerId>,
    /// How often it had had its [`Self::long_turn`] by then, and when it last had.
    long_turns: u32,
    pub(crate) long_turn_ended: Option<Instant>,
    /// It has waited for a warm worker once, and does not do so again.
    pub(crate) has_waited: bool,
}

/// For how long a task's attempts on one worker have not computed, and the latest report of that.
struct Stall {
    length: Duration,
    attempt: AttemptId,
    reported: Instant,
}

impl Task {
    pub(crate) fn new(cause: AttemptCause, outgrown_bytes: Option<u64>) -> Self {
        Self { wanted: Some(cause), outgrown_bytes, ..Self::default() }
    }

    /// Whether any worker with room will do for it.
    pub(crate) fn is_plain(&self) -> bool {
        !self.is_large() && !self.has_had_setback()
    }

    /// Whether it needs more than a slot.
    pub(crate) fn is_large(&self) -> bool {
        !matches!(self.need(Weight::LEAST), Need::Usual(_))
    }

    /// How long the task waits for an attempt to end by itself.
    pub(crate) fn patience(&self) -> Duration {
        if self.is_large() { CLAIM_PATIENCE } else { LONG_WAIT }
    }

    /// Whether it may be what kills its workers.
    pub(crate) fn is_suspect(&self) -> bool {
        self.crashes > 0 || self.deaths >= DEATHS_BEFORE_SUSPICION
    }

    /// It gets only one. And that one might miss the same store, or kill another worker.
    pub(crate) fn may_be_duplicated(&self) -> bool {
        self.running.len() == 1 && self.wanted.is_none() && self.outage.is_none() && !self.is_suspect()
    }

    /// A long run on one worker says nothing of the others, since that one may be slow and have finished nothing yet.
    pub(crate) fn is_long_on(&self, worker: WorkerId) -> bool {
        self.long_on.len() >= 2 || self.long_on.contains(&worker)
    }

    /// How long it may keep an overdue query waiting.
    pub(crate) fn long_turn(&self) -> Duration {
        LONG_WAIT * (1 << self.long_turns)
    }

    pub(crate) fn is_quarantined(&self) -> bool {
        self.deaths >= DEATHS_BEFORE_QUARANTINE || self.oom_kills >= OOM_KILLS_BEFORE_QUARANTINE
    }

    /// The cause of a death is learned only when its worker restarts. It is counted here, at a later death, so that the
    /// task's need does not change while it waits in a queue.
    pub(crate) fn note_death(
        &mut self,
        worker: &WorkerSpec,
        have_others_died: bool,
        oom_killed: &BTreeSet<WorkerId>,
    ) {
        self.unexplained_deaths.push((worker.id, self.is_quarantined().then_some(worker.home)));
        self.lone_deaths += u32::from(self.deaths >= DEATHS_BEFORE_QUARANTINE && !have_others_died);
        self.deaths += 1;
        for (_, home) in self.unexplained_deaths.extract_if(.., |(dead, _)| oom_killed.contains(dead)) {
            self.oom_kills += 1;
            self.lone_oom_kills.extend(home);
        }
    }

    pub(crate) fn need(&self, weight: Weight) -> Need {
        match self.outgrown_bytes.map(|bytes| bytes * GROWTH).max(self.winning_bytes) {
            _ if self.is_quarantined() => Need::Alone,
            Some(bytes) => Need::AtLeast(bytes),
            None => Need::Usual(weight),
        }
    }

    pub(crate) fn note_stall(&mut self, attempt: AttemptId, worker: &WorkerSpec, now: Instant) {
        let first = Stall { length: Duration::ZERO, attempt, reported: now };
        let stall = self.stalls.entry((worker.home, worker.grantable_bytes)).or_insert(first);
        let length = match now - stall.reported {
            gap if gap > STALL_GAP && stall.attempt == attempt => Duration::ZERO,
            // Between two attempts the worker may restart, or hang under another task.
            gap => stall.length + gap.min(HUNG_AFTER / 2),
        };
        *stall = Stall { length, attempt, reported: now };
    }

    /// An attempt that was not computing says nothing of how long the task takes. But its worker may hang, and
    /// the next attempt there might again be preempted before it counts as late.
    pub(crate) fn note_preemption(
        &mut self,
        attempt: AttemptId,
        worker: &WorkerSpec,
        is_sound: bool,
        elapsed: Duration,
        now: Instant,
    ) {
        let is_its_stall = |stall: &Stall| stall.attempt == attempt && now - stall.reported <= STALL_GAP;
        if self.stalls.values().any(is_its_stall) {
            return self.note_setback(worker);
        }
        if elapsed >= self.patience() && is_sound {
            if !self.is_long_on(worker.id) {
                self.long_on.push(worker.id);
            }
            if elapsed >= self.long_turn() {
                self.long_turns += 1;
                self.long_turn_ended = Some(now);
            }
            // Its other attempt may have seemed stuck only because the task is long. A real stall is reported again.
            self.stalled.clear();
        }
        self.longest_preempted = self.longest_preempted.max(elapsed);
    }

    /// `attempt` has come to an end there by itself. If it had stalled first, it was a store that held it up, and
    /// probably the others too.
    pub(crate) fn forget_stalls_on(&mut self, worker: &WorkerSpec, attempt: AttemptId) {
        let stall = self.stalls.remove(&(worker.home, worker.grantable_bytes));
        if stall.is_some_and(|stall| stall.attempt == attempt) {
            self.stalls.clear();
        }
    }

    pub(crate) fn hangs_on(&self, worker: &WorkerSpec, now: Instant) -> bool {
        self.stalls.get(&(worker.home, worker.grantable_bytes)).is_some_and(|stall| {
            let has_resumed = self.runs_on(worker.id) && now - stall.reported > STALL_GAP;
            stall.length >= HUNG_AFTER && !has_resumed
        })
    }

    pub(crate) fn runs_on(&self, worker: WorkerId) -> bool {
        self.running.iter().any(|&(_, host)| host == worker)
    }

    pub(crate) fn has_failed_on(&self, worker: WorkerId) -> bool {
        self.failures.iter().any(|&(host, _)| host == worker)
    }

    pub(crate) fn note_setback(&mut self, worker: &WorkerSpec) {
        self.setbacks.retain(|&(id, _)| id != worker.id);
        self.setbacks.push((worker.id, worker.home));
    }

    pub(crate) fn has_had_setback(&self) -> bool {
        !self.setbacks.is_empty()
    }

    pub(crate) fn has_had_setback_on(&self, worker: &WorkerSpec) -> bool {
        self.setbacks.iter().any(|&(id, _)| id == worker.id)
    }

    /// Lowest for the worker where its trouble is longest past, so that each gets a turn.
    pub(crate) fn aversion_to(&self, worker: &WorkerSpec) -> (Option<usize>, Option<usize>) {
        let on_its_host = self.setbacks.iter().rposition(|&(_, home)| home == worker.home);
        (on_its_host, self.setbacks.iter().rposition(|&(id, _)| id == worker.id))
    }
}

/// The latest run of failures for want of a store, of one task or one upload.
#[derive(Clone, Copy)]
pub(crate) struct Outage {
    first_failure: Instant,
    last_failure: Instant,
    pub(crate) failures: u32,
    pub(crate) earlier_outages: u32,
    /// Whether the store is known to have been down since the first failure, so that more tries would prove nothing.
    is_certain: bool,
}

impl Outage {
    /// What `before` becomes with one more failure.
    pub(crate) fn after_failure(before: Option<Self>, now: Instant, down_since: Option<Instant>) -> Self {
        let was_down_at = |time| down_since.is_some_and(|since| since <= time);
        match before {
            Some(outage) if now - outage.last_failure <= OUTAGE_GAP || was_down_at(outage.last_failure) => {
                let is_certain = was_down_at(outage.first_failure);
                Self { last_failure: now, failures: outage.failures + 1, is_certain, ..outage }
            }
            _ => {
                let earlier_outages = before.map_or(0, |outage| outage.earlier_outages + 1);
                Self {
                    first_failure: now,
                    last_failure: now,
                    failures: 1,
                    earlier_outages,
                    is_certain: false,
                }
            }
        }
    }

    pub(crate) fn length(self) -> Duration {
        self.last_failure - self.first_failure
    }

    pub(crate) fn exhausts_patience(self) -> bool {
        (self.length() >= STORE_PATIENCE && (self.is_certain || self.failures >= MIN_OUTAGE_FAILURES))
            || self.earlier_outages >= MAX_OUTAGES
    }
}
