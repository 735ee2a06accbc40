//! What the coordinator holds for a query that runs on workers: its stages and their winners'
//! manifests, with an account of the memory and the spool that they take.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crossdock_planner::Stage;
use crossdock_protocol::{AttemptId, ErrorKind, Extent, Manifest, Result, Segment, StageId};
use crossdock_scheduler::AttemptCause;
use tokio::sync::Notify;

use crate::record::Record;

/// A stage's inline output passes through here once for each task that reads it, so it must stay
/// small. Each task of a wide stage still gets a little: that is often all that it produces.
const INLINE_STAGE_BYTES: u32 = 2 << 20;
const INLINE_WIDE_STAGE_BYTES: u32 = 16 << 20;
const INLINE_TASK_BYTES: (u32, u32) = (16 << 10, 1 << 20);

pub(crate) struct Run {
    pub(crate) record: Arc<Record>,
    /// Signalled when there may be something to take.
    pub(crate) news: Arc<Notify>,
    stages: BTreeMap<u32, StageRun>,
    /// Complete, and not yet taken by the planner.
    completed: Vec<(StageId, Vec<Arc<Manifest>>)>,
    /// What running attempts have spooled.
    running: HashMap<AttemptId, u64>,
    running_bytes: u64,
    plan_bytes: u64,
    spool_limit_bytes: u64,
    first_attempt_bytes: u64,
    stopped: bool,
    /// Whether an attempt that ended before `stop` may have written to the spool.
    dirty: bool,
}

struct StageRun {
    stage: Arc<Stage>,
    /// By task, until they are taken.
    winners: BTreeMap<u32, Arc<Manifest>>,
    /// Known once it is complete.
    tasks: Option<u32>,
    held_bytes: u64,
    spooled_bytes: u64,
    dirty: bool,
}

/// The next part of a query's result.
pub(crate) enum Delivery {
    Outputs(Vec<Arc<Manifest>>),
    End,
}

impl Run {
    pub(crate) fn new(
        record: Arc<Record>,
        plan_bytes: u64,
        spool_limit_bytes: u64,
        first_attempt_bytes: u64,
    ) -> Self {
        Self {
            record,
            news: Arc::default(),
            stages: BTreeMap::new(),
            completed: Vec::new(),
            running: HashMap::new(),
            running_bytes: 0,
            plan_bytes,
            spool_limit_bytes,
            first_attempt_bytes,
            stopped: false,
            dirty: false,
        }
    }

    pub(crate) fn held_bytes(&self) -> u64 {
        self.plan_bytes + self.stages.values().map(|stage| stage.held_bytes).sum::<u64>()
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped
    }

    pub(crate) fn stop(&mut self) {
        self.dirty |= self.stages.values().any(|stage| stage.tasks != Some(stage.stage.task_count()));
        (self.stopped, self.plan_bytes) = (true, 0);
        self.stages.clear();
        self.completed.clear();
    }

    /// False for most short queries, which spares the stores a request. The sweeper catches any mistake.
    pub(crate) fn may_have_spooled(&self) -> bool {
        self.dirty
    }

    pub(crate) fn check_spool(&self) -> Result<()> {
        let committed_bytes: u64 = self.stages.values().map(|stage| stage.spooled_bytes).sum();
        if committed_bytes + self.running_bytes <= self.spool_limit_bytes {
            return Ok(());
        }
        let message =
            format!("the query has spooled more than its limit of {} MiB", self.spool_limit_bytes >> 20);
        Err(ErrorKind::DiskFull
            .with(message)
            .with_hint("Check that every join has its condition, or raise the coordinator's --spool-limit."))
    }

    pub(crate) fn add_stage(&mut self, stage: Arc<Stage>) {
        let (winners, number) = (BTreeMap::new(), stage.id.number);
        let run = StageRun { stage, winners, tasks: None, held_bytes: 0, spooled_bytes: 0, dirty: false };
        self.stages.insert(number, run);
    }

    pub(crate) fn has_stage(&self, id: StageId) -> bool {
        self.stages.contains_key(&id.number)
    }

    /// How much of its grant an attempt may use.
    pub(crate) fn usable_bytes(&self, cause: AttemptCause, granted_bytes: u64) -> u64 {
        if cause == AttemptCause::First { granted_bytes.min(self.first_attempt_bytes) } else { granted_bytes }
    }

    /// Returns the attempt's stage, and how much of its output may skip the spool.
    pub(crate) fn attempt_started(&mut self, attempt: AttemptId) -> (Arc<Stage>, u32) {
        self.running.insert(attempt, 0);
        let stage = self.stages[&attempt.task.stage.number].stage.clone();
        let (tasks, (least, most)) = (stage.task_count().max(1), INLINE_TASK_BYTES);
        (stage, (INLINE_STAGE_BYTES / tasks).clamp(least, most).min(INLINE_WIDE_STAGE_BYTES / tasks))
    }

    pub(crate) fn attempt_spooled(&mut self, attempt: AttemptId, bytes: u64) {
        if let Some(known) = self.running.get_mut(&attempt) {
            self.running_bytes = self.running_bytes - std::mem::replace(known, bytes) + bytes;
        }
    }

    pub(crate) fn attempt_ended(&mut self, attempt: AttemptId, winner: Option<Arc<Manifest>>) {
        self.running_bytes -= self.running.remove(&attempt).unwrap_or(0);
        let dirty = winner.as_ref().is_none_or(|manifest| spooled_bytes(manifest) > 0);
        self.dirty |= dirty;
        let Some(stage) = self.stages.get_mut(&attempt.task.stage.number) else { return };
        stage.dirty |= dirty;
        let Some(manifest) = winner else { return };
        stage.held_bytes += held_bytes(&manifest);
        stage.spooled_bytes += spooled_bytes(&manifest);
        stage.winners.insert(attempt.task.number, manifest);
        if stage.stage.is_result {
            self.news.notify_one();
        }
    }

    pub(crate) fn complete_stage(&mut self, id: StageId, tasks: u32) {
        let Some(stage) = self.stages.get_mut(&id.number) else { return };
        stage.tasks = Some(tasks);
        if !stage.stage.is_result {
            let winners = std::mem::take(&mut stage.winners);
            let manifests = (0..tasks).map(|task| winners[&task].clone());
            self.completed.push((id, manifests.collect()));
        }
        self.record.stage_ended(id);
        self.news.notify_one();
    }

    pub(crate) fn take_completed(&mut self) -> Option<Vec<(StageId, Vec<Arc<Manifest>>)>> {
        (!self.completed.is_empty()).then(|| std::mem::take(&mut self.completed))
    }

    /// The outputs of up to `most` result tasks from `first` on. `None` if `first` has no winner yet.
    pub(crate) fn take_results(&mut self, id: StageId, first: u32, most: u32) -> Option<Delivery> {
        let stage = self.stages.get_mut(&id.number)?;
        let end = stage.tasks.unwrap_or(u32::MAX).min(first + most);
        let outputs: Vec<_> = (first..end).map_while(|task| stage.winners.remove(&task)).collect();
        match outputs.is_empty() {
            true => (stage.tasks == Some(first)).then_some(Delivery::End),
            false => Some(Delivery::Outputs(outputs)),
        }
    }

    pub(crate) fn forget_outputs(&mut self, id: StageId, outputs: &[Arc<Manifest>]) {
        let Some(stage) = self.stages.get_mut(&id.number) else { return };
        for manifest in outputs {
            stage.held_bytes -= held_bytes(manifest);
            stage.spooled_bytes -= spooled_bytes(manifest);
        }
    }

    /// Returns whether the stage may have written to the spool.
    pub(crate) fn forget_stage(&mut self, id: StageId) -> bool {
        self.stages.remove(&id.number).is_some_and(|stage| stage.dirty)
    }
}

fn held_bytes(manifest: &Manifest) -> u64 {
    let of_segment = |segment: &Segment| {
        let loose =
            segment.fences.iter().chain(&segment.inline).map(|bytes| size_of_val(bytes) + bytes.len());
        size_of::<Segment>() + segment.ends.len() * size_of::<Extent>() + loose.sum::<usize>()
    };
    (size_of::<Manifest>() + manifest.segments.iter().map(of_segment).sum::<usize>()) as u64
}

pub(crate) fn spooled_bytes(manifest: &Manifest) -> u64 {
    let spooled = manifest.segments.iter().filter(|segment| segment.inline.is_none());
    spooled.map(|segment| u64::from(segment.size().bytes)).sum()
}
