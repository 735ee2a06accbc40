//! The runs of one stage that are in the store, and which of their partitions a worker gives up first.
//!
//! A run's data is ordered by partition, so it is evicted a range of partitions at a time. What stays is then the whole
//! input of some tasks, which need not ask the store at all, and not a little of the input of every task.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::boundary::SegmentKey;
use crate::range_set::RangeSet;
use crate::run::{PartHead, Run};

/// A run's wanted partitions are evicted in about this many steps.
const STEPS: u32 = 8;

/// The kinds of partition, in the order in which they are evicted.
#[derive(Clone, Copy)]
pub(super) enum Tier {
    /// Readers look for it on another worker. This copy was made only to outlast that one.
    Backup,
    /// Its readers have finished.
    Finished,
    /// A task is going to read it here.
    Wanted,
}

pub(super) struct SavedRun {
    pub(super) run: Arc<Run>,
    pub(super) heads: Vec<PartHead>,
    /// What is left of it among the regions.
    pub(super) stored_bytes: usize,
    wanted: RangeSet<u32>,
    step: u32,
}

#[derive(Default)]
pub(super) struct SavedRuns {
    with_backups: VecDeque<SavedRun>,
    /// Those that may have partitions which are `finished`.
    unswept: VecDeque<SavedRun>,
    /// The others, by where their partitions end. Equal ones are in the order of their objects, so that a reader gets
    /// the evicted ones with one request. The run's address only makes the key unique.
    swept: BTreeMap<(u32, Option<SegmentKey>, usize), SavedRun>,
    finished: RangeSet<u32>,
    phase: Phase,
}

/// How a stage's output stands on this worker.
#[derive(Clone, Copy, Default)]
pub(super) enum Phase {
    #[default]
    Growing,
    /// Wanted partitions have been evicted, and none has been finished since.
    Crowded,
    BeingRead,
}

impl SavedRun {
    pub(super) fn new(
        run: Arc<Run>,
        heads: Vec<PartHead>,
        stored_bytes: usize,
        wanted: RangeSet<u32>,
    ) -> Self {
        let step = wanted.ranges().map(|range| range.len() as u32).sum::<u32>().div_ceil(STEPS);
        Self { run, heads, stored_bytes, wanted, step }
    }

    fn held(&self) -> RangeSet<u32> {
        partitions_of(&self.heads).without(&self.run.evicted.lock())
    }

    fn end(&self) -> u32 {
        self.wanted.ranges().next_back().map_or(0, |last| last.end)
    }

    pub(super) fn is_spent(&self) -> bool {
        self.wanted.is_empty()
    }

    pub(super) fn give_up_all(&mut self) {
        self.wanted = RangeSet::default();
    }

    /// Evicts the partitions that are no longer wanted, and returns how many bytes that freed. It may block on the disk.
    pub(super) fn trim(&mut self) -> usize {
        if self.held() == self.wanted {
            return 0;
        }
        let freed_bytes = self.run.keep_only(&self.heads, &self.wanted);
        self.stored_bytes -= freed_bytes;
        freed_bytes
    }
}

impl SavedRuns {
    pub(super) fn phase(&self) -> Phase {
        self.phase
    }

    pub(super) fn add(&mut self, saved: SavedRun) {
        if saved.held() != saved.wanted {
            self.with_backups.push_back(saved);
        } else if saved.wanted.without(&self.finished) != saved.wanted {
            self.unswept.push_back(saved);
        } else {
            let first_segment = saved.heads.first().map(|head| head.segment);
            self.swept.insert((saved.end(), first_segment, Arc::as_ptr(&saved.run).addr()), saved);
        }
    }

    pub(super) fn note_finished(&mut self, partitions: &RangeSet<u32>) {
        self.phase = Phase::BeingRead;
        self.finished = self.finished.with(partitions);
        self.unswept.extend(std::mem::take(&mut self.swept).into_values());
    }

    /// Takes out a run that is to lose its partitions of this `tier`. The caller trims it, and adds it again unless it
    /// is spent.
    pub(super) fn take(&mut self, tier: Tier) -> Option<SavedRun> {
        let mut saved = match tier {
            Tier::Backup => self.with_backups.pop_front()?,
            Tier::Finished => self.unswept.pop_front()?,
            Tier::Wanted => {
                let (_, mut saved) = self.swept.pop_last()?;
                self.phase = Phase::Crowded;
                let end = saved.end();
                saved.wanted = saved.wanted.without(&(end.saturating_sub(saved.step)..end).into());
                saved
            }
        };
        saved.wanted = saved.wanted.without(&self.finished);
        Some(saved)
    }
}

pub(super) fn partitions_of(heads: &[PartHead]) -> RangeSet<u32> {
    heads.iter().map(|head| head.partitions.clone()).collect()
}
