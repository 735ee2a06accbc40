//! Who holds some neighbouring shards of a stage's output, and how well that protects them.

use std::collections::BTreeMap;
use std::ops::Range;

use crossdock_protocol::{Holder, Holding, WinnerSet, WorkerId};
use itertools::Itertools;
use roaring::RoaringBitmap;

use crate::pool::Pool;
use crate::worker::Reach;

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

/// What the producers' own copies cover. It is the same for every band.
#[derive(Default)]
pub(crate) struct Rows {
    cover: Cover,
    /// The rows that can be relied on, by machine.
    by_machine: BTreeMap<u64, RoaringBitmap>,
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

    /// Sorts copies into the failing ones, which it notes, and the sound ones, which it returns by machine.
    fn sort_out<'a>(
        &mut self,
        copies: impl Iterator<Item = (WorkerId, &'a RoaringBitmap)>,
        pool: &Pool,
    ) -> BTreeMap<u64, RoaringBitmap> {
        let mut by_machine = BTreeMap::<u64, RoaringBitmap>::new();
        for (id, winners) in copies {
            match pool.get(id) {
                Some(worker) if worker.reach == Reach::Full => {
                    *by_machine.entry(worker.spec.machine).or_default() |= winners;
                }
                Some(worker) => self.add_failing(winners, worker.reach),
                None => {}
            }
        }
        by_machine
    }
}

impl Rows {
    pub(crate) fn new(by_producer: &BTreeMap<WorkerId, RoaringBitmap>, pool: &Pool) -> Self {
        let mut cover = Cover::default();
        let by_machine = cover.sort_out(by_producer.iter().map(|(&id, winners)| (id, winners)), pool);
        by_machine.values().for_each(|winners| cover.once |= winners);
        Self { cover, by_machine }
    }

    pub(crate) fn on_machine(&self, machine: u64) -> Option<&RoaringBitmap> {
        self.by_machine.get(&machine)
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
        self.objects.push((id, winners.clone()));
        self.saved |= &**winners;
        self.saved.optimize();
    }

    /// Counts the copies on workers. Objects are left out.
    pub(crate) fn cover(&self, rows: &Rows, pool: &Pool) -> Cover {
        let mut cover = Cover { once: rows.cover.once.clone(), ..Cover::default() };
        let copies = self.held.iter().map(|(&id, held)| (id, &*held.winners));
        for (machine, mut winners) in cover.sort_out(copies, pool) {
            if let Some(produced_there) = rows.on_machine(machine) {
                winners -= produced_there;
            }
            cover.twice |= &cover.once & &winners;
            cover.once |= winners;
        }
        cover.served |= &cover.once | &rows.cover.served;
        cover.present |= &cover.served | &rows.cover.present;
        cover
    }

    /// Workers come before objects, and sound workers before failing ones.
    pub(crate) fn holdings(&self, pool: &Pool) -> impl Iterator<Item = Holding> {
        let listed = self.held.iter().filter(|(_, held)| held.is_listed);
        let connected = listed.filter_map(|(&id, held)| Some((pool.get(id)?.reach, id, &held.winners)));
        let workers = connected
            .sorted_by_key(|&(reach, ..)| reach)
            .map(|(_, id, winners)| (Holder::Worker(id), winners));
        let objects = self.objects.iter().map(|(id, winners)| (Holder::Object(*id), winners));
        workers.chain(objects).map(|(holder, winners)| Holding {
            holder,
            shards: self.shards.clone(),
            winners: winners.clone(),
        })
    }
}
