//! A lasting partition of the workers into groups, all of which reach the coordinator.
//!
//! Each worker keeps a peer, so none reports that it is isolated. In half of the runs one group loses the store too.
//! Readers look for every output that they need, and the fetches that fail must not grow with the number of those.

use std::collections::BTreeMap;

use crossdock_protocol::TaskId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Harm, World};
use crate::simulation::queries::Flaw;

/// Of one task. On a real network each may take a timeout of several seconds.
const MAX_FAILED_FETCHES: u32 = 12;

#[derive(Default)]
pub(super) struct Partition {
    /// By machine. It is empty until the partition begins.
    groups: Vec<usize>,
    failed_fetches: BTreeMap<TaskId, u32>,
}

impl Partition {
    pub(super) fn separates(&self, one: usize, other: usize) -> bool {
        self.groups.get(one) != self.groups.get(other)
    }
}

impl World {
    pub(super) fn split_workers(&mut self) {
        let machines = self.machines.len();
        let count = self.random.random_range(2..=machines / 2);
        self.partition.groups = (0..machines).map(|machine| machine % count).collect();
        self.partition.groups.shuffle(&mut self.random);
        // The last group is the smallest, so at least half of the workers keep the store.
        let storeless = self.random.random::<bool>().then_some(count - 1);
        for machine in 0..machines {
            if Some(self.partition.groups[machine]) == storeless {
                self.harm(machine, Harm::NoStore);
            }
        }
    }

    pub(super) fn count_failed_fetch(&mut self, task: TaskId) {
        // Such a query's fetches fail without any partition.
        if self.queries[&task.stage.query].flaw == Some(Flaw::LosesStoredData) {
            return;
        }
        self.checker.count("fetch across a partition");
        let count = self.partition.failed_fetches.entry(task).or_default();
        *count += 1;
        assert!(*count <= MAX_FAILED_FETCHES, "{task} has failed to fetch its input {count} times");
    }
}
