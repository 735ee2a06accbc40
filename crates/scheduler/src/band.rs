//! Who holds some neighbouring shards of a stage's output, and how well that protects them.

use std::collections::BTreeMap;
use std::ops::Range;

use crossdock_protocol::{Holder, Holding, WinnerSet, WorkerId};
use itertools::Itertools;
use roaring::{MultiOps, RoaringBitmap};

use crate::WorkerSpec;
use crate::pool::Pool;
use crate::worker::Reach;

/// Every reader is sent its shard's holdings. One whose set of winners takes more than this is said to have all that
/// lie between its first and its last, and its own index says which it really has.
const MAX_EXACT_BYTES: usize = 512;

/// A run of shards that are all held alike. Every set in it is of positions in the stage's log.
#[derive(Clone, Default)]
pub(crate) struct Band {
    pub(crate) shards: Range<u32>,
    /// The winners whose cells each worker has, apart from the rows that it produced.
    pub(crate) held: BTreeMap<WorkerId, Held>,
    /// The winners whose cells were not pushed to the band's home.
    pub(crate) strayed: RoaringBitmap,
    /// The objects in the store, by the id of the order that wrote each.
    pub(crate) objects: Vec<(u64, WinnerSet)>,
    /// The winners that are in any of `objects`.
    pub(crate) saved: RoaringBitmap,
    /// The winners that are on their way to the store.
    pub(crate) saving: RoaringBitmap,
    /// Whether a worker is gathering some of its cells.
    pub(crate) is_gathering: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Held {
    pub(crate) winners: WinnerSet,
    /// False if the worker has only strays, which readers know of from the log.
    pub(crate) is_listed: bool,
}

/// The winners that have at least one copy of each grade. Each set includes those before it.
#[derive(Default)]
pub(crate) struct Cover {
    /// These have copies on two machines that can be relied on.
    pub(crate) twice: RoaringBitmap,
    /// These have a copy that can be relied on.
    pub(crate) once: RoaringBitmap,
    /// These have a copy that other workers can fetch.
    pub(crate) served: RoaringBitmap,
    /// These have a copy that its holder could still save.
    pub(crate) present: RoaringBitmap,
}

/// The producers' own copies, which count towards every band.
#[derive(Default)]
pub(crate) struct Rows {
    pub(crate) by_producer: BTreeMap<WorkerId, RoaringBitmap>,
    by_machine: BTreeMap<u64, RoaringBitmap>,
    /// The rows of all that are in `by_producer`.
    all: RoaringBitmap,
    /// As of the last [`Self::refresh`], with later rows taken to be sound.
    cover: Cover,
}

impl Cover {
    /// Notes a copy that cannot be relied on for long, or at all.
    fn add_failing(&mut self, winners: &RoaringBitmap, reach: Reach) {
        if reach <= Reach::Leaving {
            self.served |= winners;
        }
        if reach <= Reach::Isolated {
            self.present |= winners;
        }
    }

    /// Adds up the sound copies on two different sets of machines.
    fn merge(self, other: Self) -> Self {
        let twice = (&self.once & &other.once) | self.twice | other.twice;
        Self { twice, once: self.once | other.once, ..self }
    }
}

impl Rows {
    pub(crate) fn add(&mut self, position: u32, producer: &WorkerSpec) {
        self.by_producer.entry(producer.id).or_default().insert(position);
        self.by_machine.entry(producer.machine).or_default().insert(position);
        self.all.insert(position);
        self.cover.once.insert(position);
    }

    /// Takes account of the producers that have failed or recovered.
    pub(crate) fn refresh(&mut self, pool: &Pool) {
        for (_, rows) in self.by_producer.extract_if(.., |&id, _| pool.get(id).is_none()) {
            self.all -= rows;
        }
        self.cover = Cover { once: self.all.clone(), ..Cover::default() };
        for worker in pool.iter().filter(|worker| worker.reach != Reach::Full) {
            if let Some(rows) = self.by_producer.get(&worker.spec.id) {
                self.cover.once -= rows;
                self.cover.add_failing(rows, worker.reach);
            }
        }
    }

    /// The rows on `machine` that can be relied on.
    pub(crate) fn on_machine(&self, machine: u64) -> RoaringBitmap {
        self.by_machine.get(&machine).map_or_else(RoaringBitmap::new, |rows| rows & &self.cover.once)
    }
}

impl Band {
    pub(crate) fn new(shards: Range<u32>) -> Self {
        Self { shards, ..Self::default() }
    }

    pub(crate) fn add_copy(&mut self, worker: WorkerId, winners: &RoaringBitmap) {
        let held = self.held.entry(worker).or_default();
        *held.winners |= winners;
        held.winners.optimize();
        held.is_listed = true;
    }

    pub(crate) fn add_object(&mut self, id: u64, winners: &WinnerSet) {
        self.objects.push((id, as_listed(winners)));
        self.saved |= &**winners;
        self.saved.optimize();
    }

    /// Those of `winners` that still have both of the copies with which they were committed.
    pub(crate) fn unharmed(&self, winners: &RoaringBitmap, rows: &Rows, pool: &Pool) -> RoaringBitmap {
        let has_failed = |id: WorkerId| pool.get(id).is_none_or(|worker| worker.reach != Reach::Full);
        let harmed = self.held.iter().filter(|(id, _)| has_failed(**id)).map(|(_, held)| &*held.winners);
        (winners & &rows.cover.once) - MultiOps::union(harmed)
    }

    /// Counts the copies that workers have of `winners`.
    pub(crate) fn cover(&self, winners: &RoaringBitmap, rows: &Rows, pool: &Pool) -> Cover {
        let mut cover = Cover {
            twice: RoaringBitmap::new(),
            once: &rows.cover.once & winners,
            served: &rows.cover.served & winners,
            present: &rows.cover.present & winners,
        };
        let mut by_machine = BTreeMap::<u64, RoaringBitmap>::new();
        for (worker, held) in self.held.iter().filter_map(|(&id, held)| Some((pool.get(id)?, held))) {
            let held = &*held.winners & winners;
            match worker.reach {
                _ if held.is_empty() => {}
                Reach::Full => *by_machine.entry(worker.spec.machine).or_default() |= held,
                reach => cover.add_failing(&held, reach),
            }
        }
        let apart_from_rows =
            |(machine, held)| Cover { once: held - rows.on_machine(machine), ..Cover::default() };
        // A band may have thousands of holders, and adding them one by one would take quadratic time.
        let held = by_machine.into_iter().map(apart_from_rows).tree_reduce(Cover::merge);
        cover = cover.merge(held.unwrap_or_default());
        cover.served |= &cover.once;
        cover.present |= &cover.served;
        cover
    }

    pub(crate) fn holdings(&self, pool: &Pool) -> impl Iterator<Item = Holding> {
        self.workers(pool).chain(self.objects_where(|_| true))
    }

    /// Sound workers come before failing ones.
    pub(crate) fn workers(&self, pool: &Pool) -> impl Iterator<Item = Holding> {
        let listed = self.held.iter().filter(|(_, held)| held.is_listed);
        let connected = listed.filter_map(|(&id, held)| Some((pool.get(id)?.reach, id, &held.winners)));
        connected
            .sorted_by_key(|&(reach, ..)| reach)
            .map(|(_, id, winners)| self.holding(Holder::Worker(id), &as_listed(winners)))
    }

    pub(crate) fn objects_where(
        &self,
        is_wanted: impl Fn(&RoaringBitmap) -> bool,
    ) -> impl Iterator<Item = Holding> {
        let wanted = self.objects.iter().filter(move |(_, winners)| is_wanted(winners));
        wanted.map(|(id, winners)| self.holding(Holder::Object(*id), winners))
    }

    fn holding(&self, holder: Holder, winners: &WinnerSet) -> Holding {
        Holding { holder, shards: self.shards.clone(), winners: winners.clone() }
    }
}

fn as_listed(winners: &WinnerSet) -> WinnerSet {
    let ends = winners.min().zip(winners.max()).filter(|_| winners.serialized_size() > MAX_EXACT_BYTES);
    let Some((first, last)) = ends else { return winners.clone() };
    let mut listed = WinnerSet::default();
    listed.insert_range(first..=last);
    listed.optimize();
    listed
}
