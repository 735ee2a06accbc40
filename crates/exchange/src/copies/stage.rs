//! What a worker holds of one stage's output, and which of that it may evict.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use crossdock_protocol::Holding;
use futures::future::{BoxFuture, Shared};
use tokio::sync::OnceCell;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::index::{Index, overlap};
use crate::regions::StageBytes;
use crate::run::{PartHead, Run};

/// About how much memory it takes to keep track of a run, and of each of its parts.
const RUN_OVERHEAD_BYTES: usize = 320;
const PART_OVERHEAD_BYTES: usize = 112;

/// Why a worker holds a run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// It is a segment that this worker produced. Other workers would read it, so it is evicted first.
    Row,
    /// It has shards that this worker's own tasks are likely to read.
    Cells,
    /// It is an object from the store, which this worker serves to its readers.
    Restored,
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
    evictable_rows: Vec<KeptRun>,
    evictable_cells: Vec<KeptRun>,
    /// By their paths, each with what it takes.
    pub(super) objects: HashMap<String, (ObjectSlot, Size)>,
    /// The objects that this worker has written.
    pub(super) saved: Vec<Holding>,
    pub(super) restorations: HashMap<String, Restoration>,
    pub(super) has_evicted: bool,
    pub(super) usage: Usage,
    pub(super) discarded: CancellationToken,
    _discard_on_drop: DropGuard,
}

struct KeptRun {
    run: Arc<Run>,
    heads: Vec<PartHead>,
    role: Role,
    size: Size,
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
    pub(super) evictable: Size,
}

/// The kinds of thing that can be evicted, in the order in which they are.
#[derive(Clone, Copy)]
pub(super) enum Victim {
    Run(Role),
    ObjectIndex,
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
            evictable_rows: Vec::new(),
            evictable_cells: Vec::new(),
            objects: HashMap::new(),
            saved: Vec::new(),
            restorations: HashMap::new(),
            has_evicted: false,
            usage: Usage::default(),
            _discard_on_drop: discarded.clone().drop_guard(),
            discarded,
        }
    }

    pub(super) fn add(&mut self, heads: Vec<PartHead>, run: Arc<Run>, stored_bytes: usize, role: Role) {
        self.index.insert(&heads, &run);
        let size = Size::of_run(heads.len(), stored_bytes);
        if role == Role::Restored {
            self.usage.evictable.add(size);
            return self.evictable(role).push(KeptRun { run, heads, role, size, unsaved: Vec::new() });
        }
        self.usage.pinned.add(size);
        let name = |head: &PartHead| ((head.segment.task, head.segment.attempt), head.partitions.clone());
        let unsaved = heads.iter().map(name).collect();
        self.pinned.push(KeptRun { run, heads, role, size, unsaved });
    }

    /// These partitions are in the store, for the attempt that is given for each task. Its earlier attempts have lost.
    pub(super) fn mark_saved(&mut self, attempts: &HashMap<u32, u32>, saved: &Range<u32>) {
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
        for kept in self.pinned.extract_if(.., is_all_saved).collect::<Vec<_>>() {
            self.usage.pinned.subtract(kept.size);
            self.usage.evictable.add(kept.size);
            self.evictable(kept.role).push(kept);
        }
    }

    fn evictable(&mut self, role: Role) -> &mut Vec<KeptRun> {
        match role {
            Role::Row => &mut self.evictable_rows,
            Role::Cells | Role::Restored => &mut self.evictable_cells,
        }
    }

    /// Dropping what is returned frees its room, which may block on the disk.
    pub(super) fn evict(&mut self, victim: Victim) -> Option<Box<dyn Send>> {
        match victim {
            Victim::Run(role) => {
                let kept = self.evictable(role).pop()?;
                self.index.remove(&kept.heads, &kept.run);
                self.usage.evictable.subtract(kept.size);
                self.has_evicted = true;
                Some(Box::new(kept))
            }
            Victim::ObjectIndex => {
                let (_, (slot, size)) =
                    self.objects.extract_if(|_, (_, size)| size.index_bytes > 0).next()?;
                self.usage.evictable.subtract(size);
                Some(Box::new(slot))
            }
        }
    }
}
