//! Where outputs really are, cell by cell: on their producers, at homes and spares, and in the store.
//!
//! A reader finds a cell only where it has been told to look, and a worker evicts whatever it may.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use crossdock_protocol::{
    AttemptId, CopyTarget, ErrorKind, Holder, Holding, Location, StageId, Stray, WinnerSet, WorkerId,
};
use crossdock_scheduler::Event;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{FAULTS_END, Happening, Harm, World};
use crate::simulation::rows::{Reading, StageRows};
use crate::simulation::selections::Division;

/// How many of an input's tasks a reader really looks for, which keeps large runs quick.
const SAMPLED_INPUTS: u32 = 12;

/// A copy on a worker ends with that worker's registration.
pub(super) struct Copies {
    /// What the output's entry in the log says.
    location: Location,
    cells: Vec<(Holder, Range<u32>)>,
    /// Who has saved which shards.
    savers: Vec<(WorkerId, Range<u32>)>,
}

/// What an attempt has been told of one of its inputs. Of all that it has selected, it looks for one shard of some tasks.
pub(super) struct Input {
    pub(super) rows: Rc<StageRows>,
    pub(super) reading: Reading,
    shard: u32,
    tasks: Range<u32>,
    holdings: Vec<Holding>,
}

#[derive(Clone, Debug)]
pub(super) struct CopyOrder {
    pub(super) stage: StageId,
    pub(super) id: u64,
    pub(super) shards: Range<u32>,
    pub(super) winners: WinnerSet,
    pub(super) sources: Vec<Holding>,
    pub(super) target: CopyTarget,
}

impl World {
    /// The machine that a worker is on.
    pub(super) fn site(&self, index: usize) -> usize {
        index / self.scenario.workers_per_machine
    }

    /// Does what a writer does.
    pub(super) fn place_output(
        &mut self,
        index: usize,
        attempt: AttemptId,
        segments: u32,
        homes: &[WorkerId],
        may_push: bool,
    ) -> Location {
        let producer = self.machines[index].registration.unwrap();
        let shards = self.scheduler.layout(attempt.task.stage).shards;
        let is_small = self.random.random_ratio(1, 4);
        let hot_shard = self.random.random_range(0..4 * shards);
        let spare = self.machines.choose(&mut self.random).unwrap().registration;
        let takes_it = |worker: &WorkerId| {
            self.site(self.hosts[worker.0 as usize]) != self.site(index) && self.reaches(index, *worker)
        };
        let spare = spare.filter(takes_it);
        let home_of = |shard| {
            homes
                .get(shard as usize)
                .copied()
                .filter(|home| !is_small && shard != hot_shard && takes_it(home))
        };
        let mut cells = vec![(Holder::Worker(producer), 0..shards)];
        let mut strays = Vec::new();
        let mut first = 0;
        for run in Vec::from_iter((0..shards).map(home_of)).chunk_by(PartialEq::eq) {
            let shards = first..first + run.len() as u32;
            first = shards.end;
            cells.extend(run[0].or(spare).map(|holder| (Holder::Worker(holder), shards.clone())));
            if run[0].is_none() {
                strays.push(Stray { shards, holder: spare });
            }
        }
        let is_stored = !may_push || (spare.is_none() && !strays.is_empty());
        let location = Location { segments, inline: None, is_stored, producer: Some(producer), strays };
        if is_stored {
            self.store.insert(attempt);
        } else {
            self.copies.insert(attempt, Copies { location: location.clone(), cells, savers: Vec::new() });
        }
        location
    }

    pub(super) fn describe_input(&self, attempt: AttemptId, division: &Division) -> Input {
        let selection = &division.selections[attempt.task.number as usize];
        let rows = self.queries[&attempt.query()].outputs[&selection.stage.number].clone();
        let layout = self.scheduler.layout(selection.stage);
        let total = rows.total(layout.partitions).wrapping_mul(division.readers_per_row.into());
        let reading = Reading { checksum: rows.checksum(selection), total };

        let turn = attempt.task.number;
        let shards = layout.shards_of(selection.partitions.clone());
        let shard = shards.start + turn * 7 % shards.len() as u32;
        let selected = selection.producers[0].tasks_among(rows.winners.len() as u32);
        let count = selected.len() as u32;
        let sampled = if self.scenario.is_partitioned { count } else { SAMPLED_INPUTS };
        let first = selected.start + if count > sampled { turn % count } else { 0 };
        let tasks = first..selected.end.min(first + sampled);
        let holdings = self.scheduler.holdings(selection.stage, shard..shard + 1, || tasks.clone());
        Input { rows, reading, shard, tasks, holdings }
    }

    fn reaches(&self, from: usize, worker: WorkerId) -> bool {
        let has_disk = |index: usize| self.machines[index].harm != Some(Harm::HungDisk);
        self.machine_of(worker).is_some_and(|to| has_disk(to) && (from == to || self.are_connected(from, to)))
    }

    /// Fails with the error that a reader would report.
    fn fetch(
        &self,
        reader: usize,
        output: AttemptId,
        position: u32,
        shard: u32,
        holdings: &[Holding],
    ) -> Result<(), ErrorKind> {
        if self.store.contains(&output) {
            return Ok(());
        }
        let is_on_lost_store = self.partial.on_lost_store.contains(&output);
        let mut error = if is_on_lost_store { ErrorKind::StoreUnavailable } else { ErrorKind::Corrupt };
        let Copies { location, cells, .. } = self.copies.get(&output).ok_or(error)?;
        let stray = location.strays.iter().find(|stray| stray.shards.contains(&shard));
        let logged =
            [location.producer, stray.and_then(|stray| stray.holder)].map(|id| id.map(Holder::Worker));
        for &(holder, _) in cells.iter().filter(|(_, shards)| shards.contains(&shard)) {
            let names_it = |holding: &Holding| {
                holding.holder == holder
                    && holding.shards.contains(&shard)
                    && holding.winners.contains(position)
            };
            match holder {
                _ if !logged.contains(&Some(holder)) && !holdings.iter().any(names_it) => {}
                Holder::Worker(worker) if self.reaches(reader, worker) => return Ok(()),
                Holder::Object(id) if self.partial.lost_objects.contains(&id) => {
                    error = ErrorKind::StoreUnavailable
                }
                Holder::Object(id) if self.objects.contains_key(&id) => return Ok(()),
                _ => {}
            }
        }
        Err(error)
    }

    /// An output of `input` that cannot be read, and why.
    pub(super) fn unreadable(&self, reader: usize, input: &Input) -> Option<(AttemptId, ErrorKind)> {
        let mut sample = input.tasks.clone().map(|task| &input.rows.winners[task as usize]);
        sample.find_map(|&(output, position)| {
            Some((output, self.fetch(reader, output, position, input.shard, &input.holdings).err()?))
        })
    }

    pub(super) fn begin_copy(&mut self, index: usize, worker: WorkerId, order: Rc<CopyOrder>) {
        let is_slow = self.machines[index].harm == Some(Harm::Slow);
        let longest = Duration::from_millis(if is_slow { 8000 } else { 100 });
        self.within(longest, Happening::CopyDone(worker, order));
    }

    pub(super) fn end_copy(&mut self, worker: WorkerId, order: Rc<CopyOrder>) {
        let Some(index) = self.machine_of(worker) else { return };
        let outcome = match (self.machines[index].harm, order.target) {
            (Some(Harm::Paused), _) => {
                return self.within(Duration::from_secs(1), Happening::CopyDone(worker, order));
            }
            (Some(Harm::HungDisk), _) | (Some(Harm::HungUploads), CopyTarget::Store) => return,
            (Some(Harm::NoStore | Harm::NoStoreNorPeers | Harm::Isolated), CopyTarget::Store) => {
                Err(ErrorKind::StoreUnavailable)
            }
            (Some(Harm::WrongKey), CopyTarget::Store) => Err(ErrorKind::Configuration),
            (Some(Harm::Broken), CopyTarget::Keep) => Err(ErrorKind::DiskFull),
            _ => Ok(self.copy(index, worker, &order)),
        };
        let outcome = outcome.map_err(|kind| kind.with("simulated"));
        self.send_up(index, Event::Copied { worker, id: order.id, outcome });
    }

    /// Returns the winners that were missed.
    fn copy(&mut self, index: usize, worker: WorkerId, order: &CopyOrder) -> WinnerSet {
        let mut missed = WinnerSet::default();
        for position in order.winners.iter() {
            let output = self.checker.logged(order.stage, position);
            let is_found = |shard| self.fetch(index, output, position, shard, &order.sources).is_ok();
            if !order.shards.clone().all(is_found) {
                missed.insert(position);
            } else if let Some(copies) = self.copies.get_mut(&output) {
                let holder = match order.target {
                    CopyTarget::Keep => Holder::Worker(worker),
                    CopyTarget::Store => Holder::Object(order.id),
                };
                copies.cells.push((holder, order.shards.clone()));
                copies
                    .savers
                    .extend((order.target == CopyTarget::Store).then(|| (worker, order.shards.clone())));
            }
        }
        if order.target == CopyTarget::Store && self.scheduler.needs_object(order.stage, order.id) {
            self.objects.insert(order.id, order.stage);
        }
        missed
    }

    pub(super) fn evict(&mut self, stage: StageId, winners: &WinnerSet) {
        for position in winners.iter() {
            if let Some(copies) = self.copies.get_mut(&self.checker.logged(stage, position)) {
                copies.cells.retain(|(holder, _)| matches!(holder, Holder::Object(_)));
            }
        }
    }

    /// A home gives up those cells of finished partitions that it has saved, though the rest of their rows may not be.
    pub(super) fn evict_partitions(&mut self, home: WorkerId, stage: StageId, partitions: &[Range<u32>]) {
        let layout = self.scheduler.layout(stage);
        let outputs = self.copies.iter_mut().filter(|(output, _)| output.task.stage == stage);
        for (_, Copies { cells, savers, .. }) in outputs {
            for shard in partitions.iter().flat_map(|partitions| layout.shards_of(partitions.clone())) {
                if !savers.iter().any(|(saver, shards)| *saver == home && shards.contains(&shard)) {
                    continue;
                }
                let is_held = |(holder, shards): &mut (Holder, Range<u32>)| {
                    *holder == Holder::Worker(home) && shards.contains(&shard)
                };
                for (holder, shards) in Vec::from_iter(cells.extract_if(.., is_held)) {
                    cells.extend([(holder, shards.start..shard), (holder, shard + 1..shards.end)]);
                }
            }
        }
    }

    pub(super) fn sweep_objects(&mut self) {
        self.objects.retain(|&id, &mut stage| self.scheduler.needs_object(stage, id));
    }

    /// Now and then takes every copy of one of these outputs, if it is in the store.
    pub(super) fn damage_the_store(&mut self, inputs: &[Input]) {
        let victim =
            inputs.choose(&mut self.random).and_then(|input| input.rows.winners.choose(&mut self.random));
        let is_due = self.now < FAULTS_END && self.random.random_ratio(1, 10);
        if let Some((victim, _)) = victim.filter(|(victim, _)| is_due && self.checker.is_stored(*victim)) {
            self.store.remove(victim);
            self.copies.remove(victim);
        }
    }
}
