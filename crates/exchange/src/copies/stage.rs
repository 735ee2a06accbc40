//! What a worker holds of one stage's output, and which of that it may evict.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use crossdock_protocol::Holding;
use futures::future::{BoxFuture, Shared};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::merge::has_small_extents;
use super::saved::{Phase, SavedRun, SavedRuns, Tier, partitions_of};
use crate::index::{Index, overlap};
use crate::range_set::RangeSet;
use crate::regions::StageBytes;
use crate::run::{PartHead, Run};

/// About how much memory it takes to keep track of a run, and of each of its parts.
const RUN_OVERHEAD_BYTES: usize = 384;
const PART_OVERHEAD_BYTES: usize = 112;

/// Why a worker holds a run.
///
/// Readers will look for the `wanted` partitions here. The rest are only a backup of another worker's copy.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Role {
    /// It is a segment that this worker produced.
    Row { wanted: RangeSet<u32>, progress: Progress },
    /// Its producer pushed it here.
    Pushed { wanted: RangeSet<u32>, progress: Progress },
    /// It has shards of which this worker has become the home.
    Gathered,
    /// It is an object from the store, which this worker serves to its readers.
    Restored,
}

/// How far the attempt that sends a run has come. Only the output of a finished task can be saved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Running,
    /// It has written all of its rows.
    Finished,
}

/// The index of an object, once a reader has downloaded it.
pub(crate) type ObjectSlot = Arc<OnceCell<Arc<Index>>>;

/// The download of an object, for which any number of callers can wait.
pub(crate) type Restoration = Shared<BoxFuture<'static, ()>>;

/// The numbers of a task and of its attempt.
pub(crate) type AttemptKey = (u32, u32);

pub(super) struct StageCopies {
    pub(super) bytes: StageBytes,
    pub(super) index: Index,
    /// The runs that have something which is not in the store.
    pinned: Vec<KeptRun>,
    /// The pinned bytes of each attempt whose task is not known to have finished.
    unfinished: BTreeMap<AttemptKey, usize>,
    pub(super) evictable: SavedRuns,
    /// By their paths, each with what it takes.
    pub(super) objects: HashMap<String, (ObjectSlot, Size)>,
    /// The objects that this worker has written.
    pub(super) saved: Vec<Holding>,
    pub(super) restorations: HashMap<String, Restoration>,
    pub(super) has_saves: bool,
    pub(super) has_evicted: bool,
    /// What has been added since small runs were last merged.
    pub(super) unmerged_bytes: usize,
    pub(super) usage: Usage,
    pub(super) discarded: CancellationToken,
    _discard_on_drop: DropGuard,
}

struct KeptRun {
    run: Arc<Run>,
    heads: Vec<PartHead>,
    wanted: RangeSet<u32>,
    size: Size,
    is_mergeable: bool,
    /// Its partitions that are not known to be in the store.
    unsaved: Vec<(AttemptKey, Range<u32>)>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    /// What is among the regions, in memory or on disk.
    pub(super) stored_bytes: usize,
    /// What can only be in memory.
    pub(super) index_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub(super) pinned: Size,
    /// The stored bytes among `pinned` that no save can free, since their tasks are still running.
    pub(super) unfinished_bytes: usize,
    pub(super) evictable: Size,
}

impl Size {
    pub(super) fn of_run(parts: usize, stored_bytes: usize) -> Self {
        Self { stored_bytes, index_bytes: RUN_OVERHEAD_BYTES + parts * PART_OVERHEAD_BYTES }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.stored_bytes += other.stored_bytes;
        self.index_bytes += other.index_bytes;
    }

    fn subtract(&mut self, other: Self) {
        self.stored_bytes -= other.stored_bytes;
        self.index_bytes -= other.index_bytes;
    }
}

impl StageCopies {
    pub(super) fn new(bytes: StageBytes) -> Self {
        let discarded = CancellationToken::new();
        Self {
            bytes,
            index: Index::default(),
            pinned: Vec::new(),
            unfinished: BTreeMap::new(),
            evictable: SavedRuns::default(),
            objects: HashMap::new(),
            saved: Vec::new(),
            restorations: HashMap::new(),
            has_saves: false,
            has_evicted: false,
            unmerged_bytes: 0,
            usage: Usage::default(),
            _discard_on_drop: discarded.clone().drop_guard(),
            discarded,
        }
    }

    pub(super) fn add(&mut self, heads: Vec<PartHead>, run: Arc<Run>, stored_bytes: usize, role: Role) {
        self.index.insert(&heads, &run);
        let size = Size::of_run(heads.len(), stored_bytes);
        let held = partitions_of(&heads);
        let (wanted, may_merge, progress) = match role {
            Role::Row { wanted, progress } => (wanted, false, Some(progress)),
            Role::Pushed { wanted, progress } => (wanted, true, Some(progress)),
            Role::Gathered => (held.clone(), true, None),
            Role::Restored => {
                self.usage.evictable.add(size);
                return self.evictable.add(SavedRun::new(run, heads, stored_bytes, held));
            }
        };
        let wanted = held.without(&held.without(&wanted));
        self.usage.pinned.add(size);
        if let (Some(progress), Some(PartHead { segment, .. })) = (progress, heads.first()) {
            let attempt = (segment.task, segment.attempt);
            match progress {
                Progress::Running => {
                    *self.unfinished.entry(attempt).or_default() += stored_bytes;
                    self.usage.unfinished_bytes += stored_bytes;
                }
                Progress::Finished => self.note_finished(attempt),
            }
        }
        let name = |head: &PartHead| ((head.segment.task, head.segment.attempt), head.partitions.clone());
        let unsaved = heads.iter().map(name).collect();
        let is_mergeable = may_merge && has_small_extents(&heads, stored_bytes);
        self.unmerged_bytes += if is_mergeable { stored_bytes } else { 0 };
        self.pinned.push(KeptRun { run, heads, wanted, size, is_mergeable, unsaved });
    }

    /// Saving this attempt's output also frees that of its task's earlier attempts.
    fn note_finished(&mut self, (task, attempt): AttemptKey) {
        let finished = self.unfinished.extract_if((task, 0)..=(task, attempt), |_, _| true);
        self.usage.unfinished_bytes -= finished.map(|(_, bytes)| bytes).sum::<usize>();
    }

    /// The room that should be left for more pinned runs, beside this stage's. With less, some should be saved.
    pub(super) fn headroom_bytes(&self) -> usize {
        let pinned_bytes = self.usage.pinned.stored_bytes;
        match self.evictable.phase() {
            // Saves take a while to make room.
            Phase::Growing => pinned_bytes / 2,
            // Half of what is pinned is backups, and each of their bytes now has another read back from the store.
            Phase::Crowded => 2 * pinned_bytes,
            // No more is coming, and it may well be deleted before it has to be saved.
            Phase::BeingRead => pinned_bytes / 8,
        }
    }

    /// Chooses small runs on the disk that add up to `bytes`, or none. No run is chosen twice.
    pub(super) fn choose_to_merge(&mut self, bytes: usize) -> Option<Vec<(Vec<PartHead>, Arc<Run>)>> {
        let is_suitable = |kept: &&mut KeptRun| {
            kept.is_mergeable && 4 * kept.size.stored_bytes < bytes && kept.run.entries.borrow().is_none()
        };
        let mut candidates = self.pinned.iter_mut().filter(is_suitable);
        let mut chosen = Vec::new();
        let mut chosen_bytes = 0;
        while chosen_bytes < bytes {
            let kept = candidates.next()?;
            chosen_bytes += kept.size.stored_bytes + kept.size.index_bytes;
            chosen.push(kept);
        }
        let take = |kept: &mut KeptRun| {
            kept.is_mergeable = false;
            (kept.heads.clone(), kept.run.clone())
        };
        Some(chosen.into_iter().map(take).collect())
    }

    /// Puts a `merged` run in the place of the `old` ones, unless one of those has been saved or superseded meanwhile.
    pub(super) fn replace(
        &mut self,
        old: &[(Vec<PartHead>, Arc<Run>)],
        heads: Vec<PartHead>,
        merged: &Arc<Run>,
        stored_bytes: usize,
    ) {
        let addresses: HashSet<_> = old.iter().map(|(_, run)| Arc::as_ptr(run)).collect();
        let is_old = |kept: &KeptRun| addresses.contains(&Arc::as_ptr(&kept.run));
        let is_current = |kept: &&KeptRun| {
            is_old(kept) && kept.heads.iter().all(|head| self.index.leads_to(head, &kept.run))
        };
        if self.pinned.iter().filter(is_current).count() < old.len() {
            return;
        }
        let mut unsaved = Vec::new();
        let mut wanted = Vec::new();
        for kept in self.pinned.extract_if(.., |kept| is_old(kept)) {
            self.usage.pinned.subtract(kept.size);
            unsaved.extend(kept.unsaved);
            wanted.extend(kept.wanted.ranges());
        }
        self.index.insert(&heads, merged);
        let size = Size::of_run(heads.len(), stored_bytes);
        self.usage.pinned.add(size);
        self.pinned.push(KeptRun {
            run: merged.clone(),
            heads,
            wanted: wanted.into_iter().collect(),
            size,
            is_mergeable: false,
            unsaved,
        });
    }

    /// These partitions are in the store, for each task's winner. Its other attempts up to the given one have lost.
    pub(super) fn mark_saved(&mut self, attempts: &HashMap<u32, u32>, saved: &Range<u32>) {
        self.has_saves = true;
        attempts.iter().for_each(|(&task, &attempt)| self.note_finished((task, attempt)));
        let is_settled =
            |&(task, attempt): &AttemptKey| attempts.get(&task).is_some_and(|&won| attempt <= won);
        let is_all_saved = |kept: &mut KeptRun| {
            let affected: Vec<_> = kept.unsaved.extract_if(.., |(attempt, _)| is_settled(attempt)).collect();
            for (attempt, partitions) in affected {
                let rests =
                    [0..saved.start, saved.end..u32::MAX].map(|outside| overlap(&outside, &partitions));
                kept.unsaved
                    .extend(rests.into_iter().filter(|rest| !rest.is_empty()).map(|rest| (attempt, rest)));
            }
            kept.unsaved.is_empty()
        };
        for KeptRun { run, heads, wanted, size, .. } in self.pinned.extract_if(.., is_all_saved) {
            self.usage.pinned.subtract(size);
            self.usage.evictable.add(size);
            self.evictable.add(SavedRun::new(run, heads, size.stored_bytes, wanted));
        }
    }

    /// The run counts as held until it is [handed back](Self::note_trimmed).
    pub(super) fn take_to_trim(&mut self, tier: Tier) -> Option<SavedRun> {
        self.evictable.take(tier).inspect(|_| self.has_evicted = true)
    }

    /// Returns the run if it is spent. Dropping that may block on the disk.
    pub(super) fn note_trimmed(&mut self, saved: SavedRun, freed_bytes: usize) -> Option<SavedRun> {
        self.usage.evictable.stored_bytes -= freed_bytes;
        if !saved.is_spent() {
            self.evictable.add(saved);
            return None;
        }
        self.index.remove(&saved.heads, &saved.run);
        self.usage.evictable.subtract(Size::of_run(saved.heads.len(), saved.stored_bytes));
        Some(saved)
    }

    /// Evicts the index of an object that takes some of what `taken` measures. Dropping it may block on the disk.
    pub(super) fn evict_object(&mut self, taken: fn(&Size) -> usize) -> Option<ObjectSlot> {
        let (_, (slot, size)) = self.objects.extract_if(|_, (_, size)| taken(size) > 0).next()?;
        self.usage.evictable.subtract(size);
        Some(slot)
    }
}
