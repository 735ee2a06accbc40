//! Where outputs are: on their producers, in parts on other machines, and in the store.

use std::rc::Rc;
use std::time::Duration;

use crossdock_protocol::messages::UploadScope;
use crossdock_protocol::{AttemptId, ErrorKind, WorkerId};
use crossdock_scheduler::{Copies, Event};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{FAULTS_END, Happening, Harm, World};
use crate::simulation::rows::StageRows;

/// Each output is pushed in this many parts.
const PARTS: usize = 3;

/// How many of an input's tasks a reader really looks for, which keeps large runs quick.
const SAMPLED_INPUTS: usize = 12;

/// The registrations that were given an output. A copy ends with its registration.
pub(super) struct Holders {
    producer: WorkerId,
    replicas: [WorkerId; PARTS],
    /// The replicas whose parts have been uploaded by themselves.
    stored_parts: Vec<WorkerId>,
}

impl World {
    /// The machine that a worker is on.
    pub(super) fn site(&self, index: usize) -> usize {
        index / self.scenario.workers_per_machine
    }

    /// Does what a writer does. `None` if the output went to the store.
    pub(super) fn place_output(
        &mut self,
        index: usize,
        attempt: AttemptId,
        may_push: bool,
    ) -> Option<Copies> {
        let producer = self.machines[index].registration.unwrap();
        let homes = self.scheduler.homes(attempt.task.stage);
        let mut replicas = Vec::new();
        for _ in 0..PARTS {
            let spare = self.random.random_range(0..self.machines.len());
            let offers = [homes.choose(&mut self.random).copied(), self.machines[spare].registration];
            let is_elsewhere =
                |worker: &WorkerId| self.site(self.hosts[worker.0 as usize]) != self.site(index);
            let mut offers = offers.into_iter().flatten().filter(is_elsewhere);
            replicas.extend(offers.find(|&worker| self.reaches(index, worker)));
        }
        let Some(parts) = <[WorkerId; PARTS]>::try_from(&replicas[..]).ok().filter(|_| may_push) else {
            self.store.insert(attempt);
            return None;
        };
        self.holders.insert(attempt, Holders { producer, replicas: parts, stored_parts: Vec::new() });
        replicas.sort_unstable();
        replicas.dedup();
        Some(Copies { replicas })
    }

    fn reaches(&self, from: usize, worker: WorkerId) -> bool {
        let has_disk = |index: usize| self.machines[index].harm != Some(Harm::HungDisk);
        self.machine_of(worker).is_some_and(|to| has_disk(to) && (from == to || self.are_connected(from, to)))
    }

    fn can_read(&self, reader: usize, output: AttemptId, part: usize) -> bool {
        let is_served = |holders: &Holders| {
            self.reaches(reader, holders.producer) || self.reaches(reader, holders.replicas[part])
        };
        self.store.contains(&output) || self.holders.get(&output).is_some_and(is_served)
    }

    /// An output of `input` whose part for `attempt` cannot be read.
    pub(super) fn unreadable(
        &self,
        reader: usize,
        attempt: AttemptId,
        input: &StageRows,
    ) -> Option<AttemptId> {
        let task = attempt.task.number as usize;
        let first = task % input.winners.len().max(1);
        let mut sample =
            input.winners.iter().cycle().skip(first).take(input.winners.len().min(SAMPLED_INPUTS));
        sample.find(|&&output| !self.can_read(reader, output, task % PARTS)).copied()
    }

    pub(super) fn begin_upload(
        &mut self,
        index: usize,
        worker: WorkerId,
        attempt: AttemptId,
        scope: UploadScope,
    ) {
        let is_slow = self.machines[index].harm == Some(Harm::Slow);
        let longest = Duration::from_millis(if is_slow { 8000 } else { 100 });
        self.within(longest, Happening::UploadDone(worker, attempt, scope));
    }

    fn can_gather(&self, uploader: usize, output: AttemptId, scope: &UploadScope) -> bool {
        let Some(holders) = self.holders.get(&output) else { return false };
        let UploadScope::Whole { stored_parts } = scope else {
            return self.machine_of(holders.producer) == Some(uploader);
        };
        assert!(
            stored_parts.iter().all(|part| holders.stored_parts.contains(part)),
            "a part is not in the store"
        );
        (0..PARTS).all(|part| {
            self.can_read(uploader, output, part) || stored_parts.contains(&holders.replicas[part])
        })
    }

    pub(super) fn end_upload(&mut self, worker: WorkerId, attempt: AttemptId, scope: UploadScope) {
        let Some(index) = self.machine_of(worker) else { return };
        let outcome = match self.machines[index].harm {
            Some(Harm::Paused) => {
                return self.within(Duration::from_secs(1), Happening::UploadDone(worker, attempt, scope));
            }
            Some(Harm::HungDisk | Harm::HungUploads) => return,
            Some(Harm::NoStore | Harm::NoStoreNorPeers | Harm::Isolated) => Err(ErrorKind::StoreUnavailable),
            Some(Harm::WrongKey) => Err(ErrorKind::Configuration),
            _ if self.can_gather(index, attempt, &scope) => Ok(()),
            _ => Err(ErrorKind::Corrupt),
        };
        match scope.clone() {
            _ if outcome.is_err() => {}
            UploadScope::PartsOn(replicas) => {
                self.holders.get_mut(&attempt).unwrap().stored_parts.extend(replicas)
            }
            UploadScope::Whole { .. } => _ = self.store.insert(attempt),
        }
        let outcome = outcome.map_err(|kind| kind.with("simulated"));
        self.send_up(index, Event::Uploaded { worker, attempt, scope, outcome });
    }

    /// Now and then takes every copy of one of these outputs, if it is in the store.
    pub(super) fn damage_the_store(&mut self, inputs: &[Rc<StageRows>]) {
        let victim = inputs.choose(&mut self.random).and_then(|input| input.winners.choose(&mut self.random));
        let is_due = self.now < FAULTS_END && self.random.random_ratio(1, 10);
        if let Some(victim) = victim.filter(|victim| is_due && self.store.contains(victim)) {
            self.store.remove(victim);
            self.holders.remove(victim);
        }
    }
}
