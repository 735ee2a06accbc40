//! The storm, and the calm phases after it.
//!
//! The storm does anything but what no system could survive. Stores lose an acknowledged write only while a worker that
//! they list remembers more, and workers keep their disks while a replaced store may still be served. A bucket goes
//! back only while no coordinator runs, and never to where a coordinator's memory ends.

use crossdock_commit::{Event, Layout, PeerEvent, Restore};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::Violation;
use crate::coordinator::Role;
use crate::stores::{Disk, Root, Store};
use crate::world::{COORDINATORS, Defect, Peer, World};

/// It is given a coordinator's machine and a worker, both drawn at random.
type Fault = fn(&mut World, usize, usize);

const RESIGNATION: Fault =
    |world, machine, _| world.tell_leader(world.life(machine), Event::Peer(PeerEvent::Resigned));

const FAULTS: [Fault; 16] = [
    |world, machine, _| world.start_coordinator(machine),
    |world, machine, _| world.stop_coordinator(machine),
    |world, machine, _| world.wipe_coordinator(machine),
    |world, machine, _| world.coordinators[machine].is_paused ^= true,
    |world, _, worker| world.stop_worker(worker, false),
    |world, _, worker| world.swap_workers_disk(worker),
    |world, _, worker| world.remove_worker(worker),
    |world, _, _| world.start_workers(),
    |world, machine, _| world.cut_off(machine),
    |world, _, _| world.heal(),
    |world, _, _| world.take_snapshot(),
    |world, _, _| world.put_back_a_snapshot(),
    |world, _, _| world.give_disks(world.disks()),
    |world, _, _| world.harm_one_store(),
    |world, _, _| world.replace_first_store(),
    |world, _, _| world.split_brain(),
];

const CALM_STEPS: usize = 20_000;

impl World {
    /// Each run leaves out about half of the kinds of fault, so that the others can pile up.
    pub fn storm(&mut self) {
        let kinds = self.resigns.then_some(RESIGNATION).into_iter().chain(FAULTS);
        let faults: Vec<_> = kinds.filter(|_| self.rng.random()).collect();
        self.run(300);
        for _ in 0..30 {
            let machine = self.rng.random_range(0..COORDINATORS);
            let worker = self.rng.random_range(0..self.workers.len());
            faults.choose(&mut self.rng).into_iter().for_each(|fault| fault(self, machine, worker));
            self.linger();
        }
    }

    pub fn linger(&mut self) {
        let steps = *[0, 10, 100, 400].choose(&mut self.rng).unwrap();
        self.run(steps);
    }

    fn wipe_coordinator(&mut self, machine: usize) {
        self.stop_coordinator(machine);
        self.coordinators[machine].remembered = None;
        self.start_coordinator(machine);
    }

    /// The worker restarts with an older disk, or an empty one.
    fn swap_workers_disk(&mut self, worker: usize) {
        self.stop_worker(worker, false);
        let is_served = |store| {
            let mut coordinators = self.coordinators.iter();
            coordinators.any(|coordinator| {
                coordinator.first_store == store && !matches!(coordinator.role, Role::Stopped)
            })
        };
        let is_replaced_store_served = (0..self.first_store).any(is_served);
        let node = &mut self.workers[worker];
        if !node.is_key_witness && !is_replaced_store_served {
            let latest = std::mem::replace(&mut node.remembered, node.backup);
            node.backup = latest.filter(|_| self.rng.random());
        }
        self.start_worker(worker);
    }

    fn remove_worker(&mut self, worker: usize) {
        let is_retiring = self.rng.random();
        self.stop_worker(worker, is_retiring);
        self.workers[worker].is_gone_for_good |= worker > 0 && self.rng.random_ratio(1, 3);
    }

    pub fn cut_off(&mut self, machine: usize) {
        let stores = (0..self.stores.len()).map(Peer::Store);
        let workers = (0..self.workers.len()).map(Peer::Worker);
        for peer in stores.chain(workers).chain((0..COORDINATORS).map(Peer::Coordinator)) {
            self.cuts.extend(self.rng.random::<bool>().then_some((machine, peer)));
        }
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.stores.iter_mut().for_each(|store| store.is_up = true);
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.is_paused = false);
    }

    /// A leader sleeps while a successor serves with some of the workers. It wakes to stores that show no successor.
    fn split_brain(&mut self) {
        let is_leading = |machine: &usize| matches!(self.coordinators[*machine].role, Role::Leading(_));
        let Some(old) = (0..COORDINATORS).find(is_leading) else { return };
        let new = (old + 1) % COORDINATORS;
        self.coordinators[old].is_paused = true;
        self.cuts.insert((new, Peer::Coordinator(old)));
        for worker in 0..self.workers.len() {
            self.cuts.insert((if self.rng.random() { old } else { new }, Peer::Worker(worker)));
        }
        self.linger();
        let snapshot = self.disks();
        if self.rng.random_ratio(1, 3) {
            self.cuts.insert((old, Peer::Store(1)));
            self.replace_first_store();
        }
        self.start_coordinator(new);
        self.run(300);
        self.linger();
        self.put_back(snapshot);
        for worker in 0..self.workers.len() {
            if self.rng.random() {
                self.swap_workers_disk(worker);
                self.cuts.remove(&(old, Peer::Worker(worker)));
            }
        }
        self.coordinators[old].is_paused = false;
    }

    pub fn disks(&self) -> [Disk; 2] {
        [self.first_store, 1].map(|store| self.stores[store].disk.clone())
    }

    pub fn give_disks(&mut self, [first, second]: [Disk; 2]) {
        self.restart_store(self.first_store, first);
        self.restart_store(1, second);
    }

    fn restart_store(&mut self, store: usize, disk: Disk) {
        if self.layout == Layout::Bucket && store == 0 {
            return self.fill_bucket(disk);
        }
        let incarnation = self.fresh_number();
        self.trace(format_args!("store {store} restarts as {incarnation} with {disk:?}"));
        self.stores[store] = Store::start(disk, incarnation);
    }

    fn fill_bucket(&mut self, disk: Disk) {
        let bucket = &mut self.stores[0];
        (bucket.is_up, bucket.is_service) = (true, true);
        let Some(root) =
            disk.filter(|root| bucket.disk.as_ref().is_none_or(|held| held.ancestry != root.ancestry))
        else {
            return;
        };
        self.trace(format_args!("the bucket is put back to {root:?}"));
        for machine in 0..COORDINATORS {
            self.stop_coordinator(machine);
            let remembered = &mut self.coordinators[machine].remembered;
            match self.defect {
                Some(Defect::VolumeGoesBackWithBucket) => *remembered = Some(root.head.checkpoint()),
                _ => _ = remembered.take_if(|commit| root.ancestry.contains(commit)),
            }
        }
        self.recovery = None;
        self.stores[0] = Store::start(Some(root), self.fresh_number());
        self.stores[0].is_service = true;
    }

    pub fn take_snapshot(&mut self) {
        self.snapshots.push(self.disks());
    }

    /// Whether `root` has every write that has been acknowledged, or is about to be.
    fn is_complete(&self, root: &Root) -> bool {
        let pending = self.coordinators.iter().filter_map(|coordinator| match &coordinator.role {
            Role::Leading(term) => term.proposal?.0,
            _ => None,
        });
        self.checker.acknowledged.iter().copied().chain(pending).all(|write| root.writes.contains(&write))
    }

    fn put_back_a_snapshot(&mut self) {
        self.snapshots.choose(&mut self.rng).cloned().into_iter().for_each(|disks| self.put_back(disks));
    }

    fn put_back(&mut self, disks: [Disk; 2]) {
        let Some(root) = disks[0].as_ref().filter(|_| self.first_store == 0) else { return };
        if disks[1].as_ref().is_some_and(|copy| !root.ancestry.contains(&copy.head.checkpoint())) {
            return;
        }
        if !self.is_complete(root) {
            let mut workers = self.workers.iter_mut().enumerate();
            let witness = workers.find(|(number, worker)| {
                root.head.workers.contains_key(&format!("worker{number}"))
                    && worker.remembered.is_some_and(|commit| !root.ancestry.contains(&commit))
            });
            let Some((_, witness)) = witness else { return };
            witness.is_key_witness = true;
            self.marks.insert("a loss of acknowledged writes");
        }
        self.displaced_disks.push(self.disks());
        self.give_disks(disks);
    }

    fn holds_acknowledged_writes(&self, disks: &[Disk; 2]) -> bool {
        disks.iter().flatten().any(|root| self.has_acknowledged_writes(root))
    }

    fn has_acknowledged_writes(&self, root: &Root) -> bool {
        self.checker.acknowledged.iter().all(|write| root.writes.contains(write))
    }

    /// One store stops, or restarts. If the other can stand in for it, its disk may be empty or older.
    fn harm_one_store(&mut self) {
        let slot = self.rng.random_range(0..2);
        let store = [self.first_store, 1][slot];
        let other =
            self.disks()[1 - slot].clone().filter(|other| self.first_store == 0 && self.is_complete(other));
        match (self.rng.random_range(0..3), other) {
            (0, _) => self.stores[store].is_up = false,
            (1, Some(other)) if self.layout == Layout::Mirrored => {
                let older = self.snapshots.choose(&mut self.rng).and_then(|disks| disks[slot].clone());
                self.restart_store(
                    store,
                    older.filter(|older| other.ancestry.contains(&older.head.checkpoint())),
                );
            }
            _ => self.restart_store(store, self.stores[store].disk.clone()),
        }
    }

    /// The old one keeps running, for the coordinators that were given it.
    fn replace_first_store(&mut self) {
        if self.displaced_disks.is_empty()
            && self.stores[1].disk.as_deref().is_some_and(|copy| self.has_acknowledged_writes(copy))
        {
            let store = Store::start(None, self.fresh_number());
            self.marks.insert("a replaced first store");
            self.trace(format_args!("the first store is replaced"));
            self.first_store = self.stores.len();
            self.stores.push(store);
        }
    }

    /// Every fault is mended. The operator steps in only if a worker or a volume is gone for good, or a start was refused.
    pub fn calm_down(&mut self) {
        self.heal();
        self.start_workers();
        self.run(1000);
        let leave = if self.has_volumes { Self::stand_by } else { Self::stop_coordinator };
        (1..COORDINATORS).for_each(|machine| leave(self, machine));
        let has_resigned = self.term(self.life(0)).is_some_and(|term| term.leader.next_head().has_resigned);
        if has_resigned || self.coordinators[0].first_store != self.first_store {
            self.stop_coordinator(0);
        }
        self.expect_writes("after the storm", Self::operate);
        self.tell_leader(self.life(0), Event::Peer(PeerEvent::UnlistAbsentWorkers));
        self.run(1000);
    }

    fn operate(&mut self) {
        let refused_revision = self.refused_revision.take();
        if !self.holds_acknowledged_writes(&self.disks()) {
            let latest = self.displaced_disks.iter().rfind(|disks| self.holds_acknowledged_writes(disks));
            self.give_disks(latest.expect("some disk has every acknowledged write").clone());
        } else if !self.has_acknowledged_writes(self.survey().latest().unwrap()) {
            // A coordinator that slept for long has left an abandoned root on an emptied second store.
            self.restart_store(1, None);
        } else if let Some(given_up) = refused_revision {
            self.restore = Some(Restore { given_up, fresh_revision: self.fresh_number() });
        }
        // A predecessor whose first store was replaced, and that listed no worker, can be fenced only by its own answer.
        let term = self.term(self.life(0));
        let lacks_workers = term.is_some_and(|term| {
            term.leader.unfenced_predecessors().iter().any(|earlier| earlier.workers.is_empty())
        });
        if lacks_workers
            || self.has_lost_a_volume()
            || self.workers.iter().any(|worker| worker.is_gone_for_good)
        {
            self.marks.insert("a recovery");
            self.recovery = self.survey().accepted();
            self.tell_leader(self.life(0), Event::Recovered(self.recovery.clone().unwrap()));
        }
    }

    /// They go while the stores are down, so that no commit can take them off the list. No operator is needed.
    pub fn lose_half_of_the_workers(&mut self) {
        let life = self.life(0);
        let running: Vec<_> =
            (0..self.workers.len()).filter(|&worker| self.workers[worker].process.is_some()).collect();
        self.give_disks(self.disks());
        self.stores[1].is_up = false;
        for &worker in &running[..running.len() / 2] {
            self.stop_worker(worker, false);
            self.workers[worker].is_gone_for_good = true;
        }
        self.run(200);
        let reads = self.checker.reads;
        self.expect("reads without the second store", |_| {}, |world| world.checker.reads > reads);
        self.heal();
        self.expect_writes("on half of the workers", |_| {});
        if self.life(0) != life {
            self.checker.violation.get_or_insert(Violation::NoProgress("the leader had to restart"));
        }
    }

    /// No operator is needed for this either.
    pub fn scale_down_and_start_from_the_stores(&mut self) {
        let own = self.workers.iter().filter(|worker| !worker.is_visitor).count();
        for worker in 0..own {
            if self.rng.random() {
                self.stop_worker(worker, true);
                self.workers[worker].is_gone_for_good = true;
            }
        }
        self.run(1000);
        self.wipe_coordinator(0);
        for worker in 0..own {
            self.stop_worker(worker, false);
            self.workers[worker].remembered = None;
        }
        self.give_disks(self.disks());
        self.start_workers();
        self.expect_writes("from the stores alone", |_| {});
    }

    pub fn expect_writes(&mut self, phase: &'static str, operator: fn(&mut Self)) {
        let (writes, reads) = (self.checker.acknowledged.len(), self.checker.reads);
        self.expect(phase, operator, |world| {
            world.checker.acknowledged.len() > writes + 2 && world.checker.reads > reads
        });
    }

    fn expect(&mut self, phase: &'static str, operator: fn(&mut Self), is_done: impl Fn(&Self) -> bool) {
        for _ in 0..CALM_STEPS / 100 {
            if self.checker.violation.is_some() {
                return;
            }
            operator(self);
            if matches!(self.coordinators[0].role, Role::Stopped) {
                self.start_coordinator(0);
            }
            self.run(100);
            let life = self.life(0);
            let mut running =
                self.workers.iter().filter(|worker| worker.process.is_some() && !worker.is_visitor);
            if running.all(|worker| worker.link.is_some_and(|(leader, _)| leader == life)) && is_done(self) {
                return;
            }
        }
        self.checker.violation.get_or_insert(Violation::NoProgress(phase));
    }
}
