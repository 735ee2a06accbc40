//! A copy of the stores at new addresses, with an operator who mistypes lists and lends nodes from one side to the other.

use crossdock_commit::{
    Head, Layout, ListedStore, Record, RecoveryPlan, Relocation, StoreAddress, StoreList,
};
use crossdock_protocol::{Checkpoint, ClusterId, Timeline};
use rand::Rng;
use rand::seq::IndexedRandom;
use uuid::Uuid;

use crate::checker::Violation;
use crate::coordinator::Role;
use crate::stores::Disk;
use crate::workers::Worker;
use crate::world::{Defect, World};

/// The copy's numbers, and so its coordinators' ids, begin here.
const FIRST_NUMBER_OF_A_COPY: u64 = 1 << 40;

/// The side on which a store runs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Original,
    Copy,
}

/// The addresses and marks of both sides' stores, by side and position.
struct Machines([Vec<(StoreAddress, Timeline, Record)>; 2]);

impl Machines {
    fn new(layout: Layout, is_backup_old: bool) -> Self {
        let count = if layout == Layout::Mirrored { 2 } else { 1 };
        let name =
            |side: &str, position: usize| (layout != Layout::Bucket).then(|| format!("{side}{position}"));
        let record = Record::Addresses((0..count).map(|position| name("original", position)).collect());
        let copied = if is_backup_old { Record::Earlier { looks_copied: None } } else { record.clone() };
        Self([("original", record), ("copy", copied)].map(|(side, record)| {
            let address = |position| name(side, position).map_or(StoreAddress::Service, StoreAddress::Own);
            (0..count).map(|position| (address(position), Timeline::FIRST, record.clone())).collect()
        }))
    }

    fn list(&self, sides: &[Side]) -> StoreList {
        let stores = sides.iter().enumerate().map(|(position, &side)| {
            let (address, timeline, record) = self.0[side as usize][position].clone();
            ListedStore { address, mark: Some((timeline, record)) }
        });
        StoreList(stores.collect())
    }

    /// Does as `crossdock recover` does, but dies after so many `writes`. Returns whether it has succeeded.
    fn recover(&mut self, sides: &[Side], relocation: Relocation, fresh: Timeline, writes: usize) -> bool {
        let list = self.list(sides);
        let Ok(plan) = list.plan_recovery(relocation, &Head::first(ClusterId(Uuid::nil()))) else {
            return false;
        };
        let told = |store: &ListedStore| match &store.address {
            StoreAddress::Own(address) => Some(address.clone()),
            _ => None,
        };
        let addresses = Record::Addresses(list.0.iter().map(told).collect());
        let mut writes = 0..writes;
        for (position, &side) in sides.iter().enumerate().filter(|_| plan == RecoveryPlan::Fork) {
            let Some(_) = writes.next() else { return false };
            self.0[side as usize][position].1 = fresh;
        }
        for (position, &side) in sides.iter().enumerate().filter(|_| plan != RecoveryPlan::Accept) {
            let Some(_) = writes.next() else { return false };
            self.0[side as usize][position].2 = addresses.clone();
        }
        true
    }

    fn is_usable(&self, sides: &[Side]) -> bool {
        matches!(self.list(sides).check(), Ok(None))
    }
}

impl World {
    /// Backs this calm cluster up, and starts the copy beside it. Each side then has a storm, and meets the other's nodes.
    pub fn hold_a_drill(&mut self, seed: u64) {
        let backup = self.disks();
        self.expect_writes("after the backup", |_| {});
        let timeline = self.fumble_until_recovered();
        let mut copy = self.copy_of(backup, timeline, seed);
        copy.storm();
        copy.calm_down();
        let lent = copy.workers[0].remembered;
        // A restore gives up every memory below its revision, of any timeline.
        if !copy.marks.contains("a restore") {
            copy.expect_to_be_stopped_by(self.witnessed.iter().copied().max_by_key(|commit| commit.revision));
        }
        self.checker.violation = self.checker.violation.or(copy.checker.violation);

        self.storm();
        self.calm_down();
        self.outlast_a_visitor(lent);
    }

    /// Returns the copy's timeline.
    fn fumble_until_recovered(&mut self) -> Timeline {
        let is_backup_old = self.rng.random_ratio(1, 3);
        let mut machines = Machines::new(self.layout, is_backup_old);
        let count = machines.0[0].len();
        let (original, copy) = (vec![Side::Original; count], vec![Side::Copy; count]);
        // Nothing tells a bucket from its copy, so there the operator must make no mistake.
        for _ in 0..if self.layout == Layout::Bucket { 0 } else { self.rng.random_range(0..8) } {
            let sides: Vec<_> =
                (0..count).map(|_| *[Side::Original, Side::Copy].choose(&mut self.rng).unwrap()).collect();
            let relocation = *[Relocation::Unsaid, Relocation::Copied].choose(&mut self.rng).unwrap();
            let (fresh, writes) = (self.fresh_timeline(), self.rng.random_range(0..=2 * count));
            if !machines.recover(&sides, relocation, fresh, writes) && sides == copy {
                self.marks.insert("a fork that was refused or cut short");
            }
            let is_mixed = sides != original && sides != copy;
            let is_unforked = !is_backup_old && machines.0[1][0].1 == Timeline::FIRST;
            if is_mixed && machines.is_usable(&sides) || is_unforked && machines.is_usable(&copy) {
                self.checker.violation.get_or_insert(Violation::CopyPassesForOriginal);
            }
        }
        let needs_word = is_backup_old || self.layout == Layout::Bucket;
        let relocation = if needs_word { Relocation::Copied } else { Relocation::Unsaid };
        let fresh = self.fresh_timeline();
        if !machines.recover(&copy, relocation, fresh, usize::MAX) || !machines.is_usable(&copy) {
            self.checker.violation.get_or_insert(Violation::NoProgress("recovering the copy"));
        }
        if !machines.is_usable(&original) || machines.0[0].iter().any(|(_, timeline, _)| !timeline.is_first())
        {
            self.checker.violation.get_or_insert(Violation::OriginalWasChanged);
        }
        if self.defect == Some(Defect::CopyKeepsTimeline) { Timeline::FIRST } else { machines.0[1][0].1 }
    }

    fn fresh_timeline(&mut self) -> Timeline {
        Timeline(Uuid::from_u128(self.fresh_number().into()))
    }

    fn copy_of(&self, backup: [Disk; 2], timeline: Timeline, seed: u64) -> Self {
        let mut copy = Self::new(!seed, None);
        (copy.layout, copy.timeline, copy.last_number) = (self.layout, timeline, FIRST_NUMBER_OF_A_COPY);
        copy.give_disks(backup);
        copy.recovery = copy.survey().accepted();
        let kept = &copy.survey().latest().unwrap().clone().writes;
        copy.checker.acknowledged =
            self.checker.acknowledged.iter().copied().filter(|write| kept.contains(write)).collect();
        copy.start_coordinator(0);
        if copy.rng.random() {
            // The storm may put this back: the marks have forked, and the root has not.
            copy.take_snapshot();
        }
        copy.expect_writes("on the copy", |_| {});
        copy
    }

    fn add_visitor(&mut self, memory: Option<Checkpoint>) {
        self.workers.push(Worker::visitor(memory));
        self.start_workers();
    }

    /// A worker of the original remembers what the copy lacks, and the copy may have been started by mistake.
    fn expect_to_be_stopped_by(&mut self, memory: Option<Checkpoint>) {
        self.add_visitor(memory);
        self.run(3000);
        if matches!(self.coordinators[0].role, Role::Leading(_)) {
            self.checker.violation.get_or_insert(Violation::WitnessWasDismissed);
        }
    }

    /// The original needs no operator for a worker of the copy, whatever else it has forgotten.
    fn outlast_a_visitor(&mut self, memory: Option<Checkpoint>) {
        self.add_visitor(memory);
        self.run(1000);
        self.expect_writes("beside a worker of the copy", |_| {});
        self.scale_down_and_start_from_the_stores();
    }
}
