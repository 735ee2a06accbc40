//! Turns what a task names (a stage, partitions and a version of the log) into the segments that it must read.

use std::ops::Range;
use std::sync::Arc;

use crossdock_protocol::{
    ErrorKind, Holding, Input, Layout, Result, Selection, StageId, Winner, WinnerSet, WorkerId,
};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::boundary::SegmentKey;
use crate::index::overlap;

/// As much of a stage's log of winners as this node has been told. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Log {
    winners: Arc<Vec<Winner>>,
    /// The table for the version that was last asked for. All of a stage's readers usually share it.
    latest: Arc<Mutex<Arc<Latest>>>,
}

/// The position of each task's latest entry in one version of a log.
#[derive(Default)]
struct Latest {
    version: u32,
    by_task: Vec<Option<u32>>,
}

/// Some partitions of some winners' segments, in the order in which they are read, and the holdings that have them.
#[derive(Clone)]
pub struct Source {
    pub(crate) stage: StageId,
    pub(crate) layout: Layout,
    pub(crate) partitions: Range<u32>,
    pub(crate) holdings: Vec<Holding>,
    pub(crate) has_many_readers: bool,
    log: Arc<Vec<Winner>>,
    /// Positions in the log, each with the segments that are wanted of it.
    chosen: Arc<[(u32, Range<u32>)]>,
}

/// Some partitions of one segment.
#[derive(Clone)]
pub(crate) struct Want {
    /// The position of the segment's winner in the log.
    pub(crate) winner: u32,
    pub(crate) segment: SegmentKey,
    pub(crate) partitions: Range<u32>,
}

impl Log {
    /// About what an entry takes in a worker's memory, with its strays and its place in a reader's tables.
    pub const ENTRY_BYTES: u64 = size_of::<Winner>() as u64 + 48;

    pub fn version(&self) -> u32 {
        self.winners.len() as u32
    }

    pub fn extend(&mut self, winners: impl IntoIterator<Item = Winner>) {
        Arc::make_mut(&mut self.winners).extend(winners);
        self.latest = Arc::default();
    }

    pub(crate) fn get(&self, position: u32) -> Result<&Winner> {
        let winner = self.winners.get(position as usize);
        winner.ok_or_else(|| ErrorKind::Internal.with(format!("the log of winners lacks entry {position}")))
    }

    fn latest_at(&self, version: u32) -> Result<Arc<Latest>> {
        let known = self.latest.lock().clone();
        if known.version == version {
            return Ok(known);
        }
        let mut by_task = Vec::new();
        for position in 0..version {
            let task = self.get(position)?.task as usize;
            by_task.resize(by_task.len().max(task + 1), None);
            by_task[task] = Some(position);
        }
        let latest = Arc::new(Latest { version, by_task });
        *self.latest.lock() = latest.clone();
        Ok(latest)
    }
}

impl Source {
    /// Fails if one of the selected tasks has no winner: that is never taken for an empty output.
    pub fn new(log: &Log, input: Input, selection: &Selection) -> Result<Self> {
        let latest = log.latest_at(input.version)?;
        let mut chosen = Vec::new();
        for producers in &selection.producers {
            for task in producers.tasks_among(input.tasks) {
                let Some(&Some(position)) = latest.by_task.get(task as usize).filter(|_| task < input.tasks)
                else {
                    return Err(
                        ErrorKind::Internal.with(format!("task {} has no winner", input.stage.task(task)))
                    );
                };
                chosen.push((position, producers.segments.clone()));
            }
        }
        if selection.stage != input.stage || selection.partitions.end > input.layout.partitions {
            let Selection { stage, partitions, .. } = selection;
            return Err(
                ErrorKind::Internal.with(format!("the input lacks partitions {partitions:?} of {stage}"))
            );
        }
        Ok(Self::assemble(log, input, selection.partitions.clone(), chosen))
    }

    /// Partitions that many tasks read are fetched from their producers, since they would swamp the link of their one home.
    pub fn with_many_readers(self, has_many_readers: bool) -> Self {
        Self { has_many_readers, ..self }
    }

    /// The whole outputs of `winners`, in the order given. The holdings name them by their positions in that list.
    pub fn of_winners(stage: StageId, layout: Layout, winners: Vec<Winner>, holdings: Vec<Holding>) -> Self {
        let log = Log { winners: Arc::new(winners), ..Log::default() };
        let input = Input { stage, version: log.version(), tasks: 0, layout, holdings };
        Self::assemble(&log, input, 0..layout.partitions, every_segment_of(0..log.version()))
    }

    /// Some shards of some entries of the log, in the order of their tasks.
    pub(crate) fn of_shards(
        log: &Log,
        input: Input,
        shards: Range<u32>,
        winners: &WinnerSet,
    ) -> Result<Self> {
        winners.max().map(|last| log.get(last)).transpose()?;
        let mut chosen = every_segment_of(winners.iter());
        chosen.sort_by_key(|&(position, _)| log.winners[position as usize].task);
        let partitions = input.layout.partitions_of(shards);
        Ok(Self::assemble(log, input, partitions, chosen))
    }

    fn assemble(log: &Log, input: Input, partitions: Range<u32>, mut chosen: Vec<(u32, Range<u32>)>) -> Self {
        let Input { stage, layout, mut holdings, .. } = input;
        let shards = layout.shards_of(partitions.clone());
        holdings.retain(|holding| !overlap(&holding.shards, &shards).is_empty());
        if partitions.is_empty() {
            chosen.clear();
        }
        Self {
            stage,
            layout,
            partitions,
            holdings,
            has_many_readers: false,
            log: log.winners.clone(),
            chosen: chosen.into(),
        }
    }

    pub(crate) fn winner(&self, position: u32) -> &Winner {
        &self.log[position as usize]
    }

    pub(crate) fn producers(&self) -> impl Iterator<Item = WorkerId> {
        self.chosen.iter().filter_map(|&(position, _)| self.winner(position).location.producer)
    }

    pub(crate) fn has_many_producers(&self) -> bool {
        const FEW_PRODUCERS: usize = 32;
        self.producers().unique().nth(FEW_PRODUCERS).is_some()
    }

    pub(crate) fn wants(&self) -> impl Iterator<Item = Want> + Send + use<> {
        let source = self.clone();
        (0..self.chosen.len()).flat_map(move |choice| {
            let (winner, segments) = source.chosen[choice].clone();
            let &Winner { task, attempt, ref location, .. } = source.winner(winner);
            let partitions = source.partitions.clone();
            overlap(&segments, &(0..location.segments)).map(move |number| Want {
                winner,
                segment: SegmentKey { task, attempt, number },
                partitions: partitions.clone(),
            })
        })
    }
}

fn every_segment_of(positions: impl Iterator<Item = u32>) -> Vec<(u32, Range<u32>)> {
    positions.map(|position| (position, 0..u32::MAX)).collect()
}
