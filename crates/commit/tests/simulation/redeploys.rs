//! A cluster of pods on a bucket. Workers never return, and coordinators stand by for each other with their volumes.
//!
//! The bucket goes back to any state, with every worker gone. Only two cases are left out, which no rule could tell from a
//! plain restart: a listed volume goes back with it, or the next to serve had not yet been listed there.

use crossdock_commit::{Event, Notice, Origin, PeerEvent, Volume};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use uuid::Uuid;

use crate::coordinator::{Role, address};
use crate::stores::{Root, Store};
use crate::workers::Worker;
use crate::world::{COORDINATORS, Defect, Life, Peer, World};

/// It is given a coordinator's machine, drawn at random.
type Fault = fn(&mut World, usize);

const RESTARTS: [Fault; 7] = [
    World::stop_coordinator,
    World::cut_power,
    World::stand_by,
    World::take_the_lease,
    World::take_the_lease,
    |world, machine| world.tell_leader(world.life(machine), Event::Peer(PeerEvent::Resigned)),
    |world, _| world.replace_workers(),
];

impl World {
    pub fn with_volumes(mut self) -> Self {
        self.has_volumes = true;
        self.start_coordinator(0);
        self
    }

    /// A volume that remembers nothing gets a new id.
    pub fn open_volume(&mut self, machine: usize) -> Option<Volume> {
        if !self.has_volumes {
            return None;
        }
        let fresh = Volume { id: Uuid::from_u128(self.fresh_number().into()), name: address(machine) };
        let node = &mut self.coordinators[machine];
        node.volume.take_if(|_| node.remembered.is_none());
        Some(node.volume.get_or_insert(fresh).clone())
    }

    pub fn sync(&mut self, life: Life, notice: Notice) {
        if self.term(life).is_none() {
            return;
        }
        let node = &mut self.coordinators[life.machine];
        node.remembered = Some(notice.checkpoint);
        if self.defect != Some(Defect::VolumeIsNotSynced) {
            node.synced = node.remembered;
        }
        match node.followers {
            Some(_) => node.unrecorded = Some(notice),
            None => self.tell_leader(life, Event::Synced { round: notice.round }),
        }
    }

    /// The standbys that reach the bucket answer the coordinator on `machine`. If that serves, they learn its latest commit.
    pub fn call_the_roll(&mut self, machine: usize) {
        let Some(own) = self.coordinators[machine].volume.clone() else { return };
        if self.lease.is_some() && !self.holds_the_lease(machine) {
            return;
        }
        let is_in_reach =
            |machine: usize| self.reaches(machine, Peer::Store(0)) && !self.coordinators[machine].is_paused;
        let is_answering = |other: &usize| {
            self.coordinators[*other].standby.is_some() && is_in_reach(*other) && is_in_reach(machine)
        };
        let mut present = vec![own];
        for other in (0..COORDINATORS).filter(is_answering).collect::<Vec<_>>() {
            self.watch(other, machine);
            if self.lease.is_some() {
                self.note_roll_answer(other, machine);
            }
            let standby = &mut self.coordinators[other];
            let (Some(volume), Some(remembered)) = (standby.volume.clone(), standby.remembered) else {
                continue;
            };
            standby.synced = standby.synced.or(standby.remembered);
            if self.defect == Some(Defect::StandbysAreNotListed) {
                continue;
            }
            if let Role::Starting(candidate, _) = &mut self.coordinators[machine].role {
                candidate.hear_standby(volume.clone(), Some(remembered));
            }
            present.push(volume);
        }
        let present = present.into_iter().map(|volume| (volume.id, volume.name)).collect();
        self.tell_leader(self.life(machine), Event::Peer(PeerEvent::VolumesPresent(present)));
    }

    fn watch(&mut self, standby: usize, holder: usize) {
        let Some(served) = self.term(self.life(holder)).map(|term| term.leader.head().checkpoint()) else {
            return;
        };
        let root = self.stores[0].disk.clone().unwrap();
        let node = &mut self.coordinators[standby];
        if node.remembered.is_some_and(|own| !root.ancestry.contains(&own)) {
            // It takes the lease, so that its own start is refused.
            return;
        }
        node.standby = Some(Origin::Standby);
        if node.remembered.is_none_or(|own| own.revision < served.revision) && self.rng.random() {
            node.remembered = Some(served);
        }
    }

    pub fn has_lost_a_volume(&self) -> bool {
        let kept = self.coordinators.iter().filter(|node| node.remembered.is_some());
        let kept: Vec<_> = kept.filter_map(|node| Some(node.volume.as_ref()?.id)).collect();
        self.stores[0].disk.iter().flat_map(|root| root.head.volumes().keys()).any(|id| !kept.contains(id))
    }

    pub fn stand_by(&mut self, machine: usize) {
        self.stop_coordinator(machine);
        self.open_volume(machine);
        self.coordinators[machine].standby = Some(Origin::Folder);
    }

    /// Whoever was still starting finds the lease lost, and stands by.
    fn take_the_lease(&mut self, machine: usize) {
        for other in 0..COORDINATORS {
            if other != machine && matches!(self.coordinators[other].role, Role::Starting(..)) {
                self.stand_by(other);
            }
        }
        self.start_coordinator(machine);
    }

    fn cut_power(&mut self, machine: usize) {
        self.stop_coordinator(machine);
        self.coordinators[machine].remembered = self.coordinators[machine].synced;
    }

    fn empty_volume(&mut self, machine: usize) {
        self.stop_coordinator(machine);
        let oldest = self.stores[0].disk.as_ref().map(|root| root.ancestry[0]);
        let node = &mut self.coordinators[machine];
        node.remembered = oldest.filter(|_| self.defect == Some(Defect::EmptyVolumeKeepsItsId));
        node.synced = node.remembered;
    }

    /// Every worker is killed or drained, and up to two start under new names.
    fn replace_workers(&mut self) {
        for worker in 0..self.workers.len() {
            let is_retiring = self.rng.random();
            self.stop_worker(worker, is_retiring);
            self.workers[worker].is_gone_for_good = true;
        }
        for _ in 0..self.rng.random_range(0..3) {
            self.workers.push(Worker::default());
        }
        self.start_workers();
    }

    /// Returns once the first coordinator serves, and has listed the others.
    fn deploy(&mut self) {
        (1..COORDINATORS).for_each(|machine| self.stand_by(machine));
        self.expect_writes("at the first deployment", |_| {});
        self.run(1500);
    }

    pub fn redeploy_and_put_back(&mut self) {
        self.deploy();
        let mut snapshots = Vec::new();
        for _ in 0..40 {
            let machine = self.rng.random_range(0..COORDINATORS);
            match self.rng.random_range(0..12) {
                0 => self.empty_volume(machine),
                1 => self.cut_off(machine),
                2 => self.heal(),
                3 | 4 => snapshots.extend(self.stores[0].disk.clone()),
                5 => snapshots.choose(&mut self.rng).into_iter().for_each(|root| self.go_back_to(root)),
                _ => RESTARTS.choose(&mut self.rng).unwrap()(self, machine),
            }
            self.linger();
        }
    }

    fn go_back_to(&mut self, root: &std::sync::Arc<Root>) {
        let latest = self.stores[0].disk.clone().unwrap();
        let is_lost = |write: &&u64| !root.writes.contains(write);
        let Some(lost) = self.checker.acknowledged.iter().find(is_lost) else { return };
        // This is judged by who served, and not by what any volume holds.
        let served_on = self.acknowledged_on[lost];
        let is_witness =
            root.head.volumes().contains_key(&served_on) || self.defect == Some(Defect::StandbysAreNotListed);
        if !is_witness || !latest.ancestry.contains(&root.head.checkpoint()) {
            return;
        }
        self.marks.insert("a loss that only a volume remembers");
        (0..COORDINATORS).for_each(|machine| self.cut_power(machine));
        self.replace_workers();
        self.stores[0] = Store::start(Some(root.clone()), self.fresh_number());
        self.stores[0].is_service = true;
        self.heal();
        for _ in 0..6 {
            let machine = self.rng.random_range(0..COORDINATORS);
            [Self::stand_by, Self::take_the_lease].choose(&mut self.rng).unwrap()(self, machine);
            self.run(300);
        }
        (0..COORDINATORS).for_each(|machine| self.stop_coordinator(machine));
        self.stores[0] = Store::start(Some(latest), self.fresh_number());
        self.stores[0].is_service = true;
    }

    /// Nodes stop and start in any order. Once all are back, in any order, the cluster must serve.
    pub fn redeploy_without_an_operator(&mut self) {
        self.deploy();
        for _ in 0..3 {
            for _ in 0..10 {
                let machine = self.rng.random_range(0..COORDINATORS);
                RESTARTS.choose(&mut self.rng).unwrap()(self, machine);
                self.linger();
            }
            (0..COORDINATORS).for_each(|machine| self.cut_power(machine));
            self.replace_workers();
            self.workers.push(Worker::default());
            self.start_workers();
            let mut order: Vec<_> = (0..COORDINATORS).collect();
            order.shuffle(&mut self.rng);
            for machine in order {
                if machine == 0 {
                    self.take_the_lease(0)
                } else {
                    self.stand_by(machine)
                }
                self.linger();
            }
            self.expect_writes("after a redeployment", |_| {});
        }
    }
}
