//! Faults that take only a part of a node's abilities, and never end.
//!
//! Up to half of the workers are harmed for good. Besides, any two may be cut off from each other, they may
//! differ in size, a second store may be lost, and one user's tasks may never end. In some runs that store returns
//! after all, once a query has found that it cannot do without it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crossdock_protocol::{AttemptId, ErrorKind, QueryId, TaskId, UserId, WorkerId};
use crossdock_scheduler::{AttemptState, Command, Event, LOST_STORE_PATIENCE, STORE_PATIENCE};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::{FAULTS_END, Happening, Harm, World};
use crate::simulation::queries::Flaw;
use crate::simulation::rows::Variation;

/// As on a real worker: how often a stalled attempt is reported, and how long one may ignore a stop.
const STALL_PERIOD: Duration = Duration::from_secs(3);
const WATCHDOG_PATIENCE: Duration = Duration::from_secs(30);

const LONG_TASK: Duration = Duration::from_secs(2);

const RUNAWAY_USER: UserId = UserId(9);

#[derive(Default)]
pub(super) struct PartialFaults {
    /// Pairs of machines, the lower first.
    cuts: BTreeSet<(usize, usize)>,
    /// One machine has this many times the usual memory.
    large_machine: Option<(usize, u64)>,
    is_large_machine_harmed: bool,
    /// How many of the queries, in a hundred, never end.
    runaway_percent: u32,
    has_second_store: bool,
    /// When each attempt at a long task started.
    long_attempts: BTreeMap<AttemptId, Duration>,
    /// How many winners each long task has had.
    long_winners: BTreeMap<TaskId, u32>,
    /// When their first winners ran, and their second if a store has been lost: in order, and without overlaps.
    long_spells: Vec<Range<Duration>>,
    pub(super) is_second_store_lost: bool,
    pub(super) on_lost_store: BTreeSet<AttemptId>,
    /// Those of them that would not be swept if the store returned.
    pub(super) on_lost_disk: BTreeSet<AttemptId>,
    pub(super) lost_objects: BTreeSet<u64>,
    store_lost_at: Option<Duration>,
    pub(super) set_aside: BTreeSet<AttemptId>,
    reinstated: BTreeSet<AttemptId>,
    /// The outputs of which a client had some rows when their store was lost.
    partly_sent: BTreeMap<TaskId, AttemptId>,
}

impl PartialFaults {
    /// For how long some long task was being done. A few hundred of those on one slot outlast the deadline even if
    /// nothing ever waits in vain, so this is added to it. Waiting earns no time, and work in parallel counts once.
    pub(super) fn long_work(&self) -> Duration {
        self.long_spells.iter().map(|spell| spell.end - spell.start).sum()
    }

    fn add_long_spell(&mut self, mut spell: Range<Duration>) {
        while let Some(earlier) = self.long_spells.pop_if(|earlier| earlier.end >= spell.start) {
            spell.start = spell.start.min(earlier.start);
        }
        self.long_spells.push(spell);
    }
}

impl World {
    pub(super) fn draw_partial_faults(&mut self) {
        use Harm::*;
        let harms = [
            Crashed,
            Paused,
            Slow,
            Deaf,
            NoStore,
            NoPeers,
            Broken,
            HungDisk,
            HungDisk,
            HungUploads,
            HungUploads,
            NoStoreNorPeers,
            WrongKey,
            Flapping,
        ];
        let count = self.machines.len();
        let mut machines: Vec<_> = (0..count).collect();
        machines.shuffle(&mut self.random);
        let common = *harms.choose(&mut self.random).unwrap();
        let harmed = if self.random.random() { count / 2 } else { self.random.random_range(0..=count / 2) };
        for &machine in &machines[..harmed] {
            let harm = if self.random.random() { common } else { *harms.choose(&mut self.random).unwrap() };
            self.within(FAULTS_END, Happening::Inflict(machine, harm));
        }
        let cut_percent = *[0, 0, 30, 100].choose(&mut self.random).unwrap();
        let pairs = (0..count).flat_map(|second| (0..second).map(move |first| (first, second)));
        self.partial.cuts = pairs.filter(|_| self.random.random_ratio(cut_percent, 100)).collect();
        if cut_percent == 0 && self.random.random() {
            self.partial.is_large_machine_harmed = self.scenario.spares_nobody && harmed > 0;
            let large = if self.partial.is_large_machine_harmed { 0 } else { count - 1 };
            self.partial.large_machine = Some((machines[large], 4));
        }
        self.partial.runaway_percent = *[0, 0, 20, 60].choose(&mut self.random).unwrap();
        self.partial.has_second_store = self.random.random_ratio(1, 3);
        if self.partial.has_second_store {
            self.within(2 * FAULTS_END, Happening::LoseSecondStore);
        }
    }

    pub(super) fn grantable_bytes(&self, index: usize) -> u64 {
        let large = self.partial.large_machine.filter(|&(large, _)| large == index);
        self.shape.1 * large.map_or(1, |(_, factor)| factor)
    }

    /// Returns the query's user, if its flaw calls for a special one.
    pub(super) fn add_partial_flaw(&mut self, id: QueryId) -> Option<UserId> {
        if !self.scenario.has_partial_faults {
            return None;
        }
        let query = self.queries.get_mut(&id).unwrap();
        if self.random.random_ratio(1, 20) {
            query.task_time = query.task_time.max(LONG_TASK);
        }
        // The first query is always finite, so that there is something to wait for.
        if id.number > 0 && self.random.random_ratio(self.partial.runaway_percent, 100) {
            query.flaw = Some(Flaw::NeverEnds);
            self.cancel_runaways_if_alone();
            return (!self.scenario.spares_nobody).then_some(RUNAWAY_USER);
        }
        if self.partial.has_second_store && self.random.random_ratio(1, 4) {
            query.flaw = Some(Flaw::NeedsSecondStore);
        } else if query.flaw == Some(Flaw::CrashesWorkers) {
            // It would take more than the half of the workers that may be harmed.
            query.flaw = None;
        }
        None
    }

    pub(super) fn note_long_work(&mut self, command: &Command) {
        match *command {
            Command::Start { attempt, .. }
                if self.scenario.has_partial_faults
                    && self.queries[&attempt.query()].task_time >= LONG_TASK =>
            {
                self.partial.long_attempts.insert(attempt, self.now);
            }
            Command::Ended { attempt, state: AttemptState::Committed } => {
                let Some(started) = self.partial.long_attempts.remove(&attempt) else { return };
                let winners = self.partial.long_winners.entry(attempt.task).or_default();
                *winners += 1;
                if *winners <= 1 + u32::from(self.partial.store_lost_at.is_some()) {
                    self.partial.add_long_spell(started..self.now);
                }
            }
            _ => {}
        }
    }

    /// Queries that never end are cancelled only once every other has ended.
    pub(super) fn cancel_runaways_if_alone(&mut self) {
        let is_runaway = |flaw| flaw == Some(Flaw::NeverEnds);
        let runaways = self.queries.iter().filter(|(_, query)| !query.ended && is_runaway(query.flaw));
        let runaways: Vec<_> = runaways.map(|(&id, _)| id).collect();
        if runaways.len() as u64 == self.unfinished {
            runaways.into_iter().for_each(|id| self.after(Duration::ZERO, Happening::Cancel(id)));
        }
    }

    pub(super) fn deserves(&self, id: QueryId, kind: ErrorKind) -> bool {
        let query = &self.queries[&id];
        // No well worker could run it, so the error is for want of memory, or is that of the harmed one.
        if let Some((large, _)) = self.partial.large_machine.filter(|_| self.partial.is_large_machine_harmed)
            && query.deserves(ErrorKind::OutOfMemory, self.shape.1)
            && matches!(
                (kind, self.machines[large].harm),
                (ErrorKind::OutOfMemory, _)
                    | (ErrorKind::DiskFull, Some(Harm::Broken))
                    | (ErrorKind::Configuration, Some(Harm::WrongKey))
                    | (ErrorKind::NotEnoughWorkers, Some(Harm::Flapping))
            )
        {
            return true;
        }
        // Its client has rows, and what the lost store held has come out differently.
        let is_contradicted = self.has_store_been_lost_for(STORE_PATIENCE)
            && self.partial.reinstated.iter().any(|attempt| attempt.query() == id)
            && query.consumed > 0
            && query.variations.iter().any(|&variation| variation != Variation::None);
        // The large machine cannot be known of before it has first joined.
        let large = self.partial.large_machine.filter(|_| self.now > Duration::from_millis(100));
        let grantable_bytes = large.map_or(self.shape.1, |(index, _)| self.grantable_bytes(index));
        (kind == ErrorKind::StoreUnavailable && is_contradicted) || query.deserves(kind, grantable_bytes)
    }

    /// It takes half of what is in the spool. Later outputs go to the first store.
    pub(super) fn lose_second_store(&mut self) {
        self.partial.is_second_store_lost = true;
        self.partial.on_lost_store = self.store.extract_if(.., |_| self.random.random()).collect();
        self.partial.on_lost_disk = self.partial.on_lost_store.clone();
        self.partial.store_lost_at = Some(self.now);
        self.partial.lost_objects = self.objects.keys().copied().filter(|_| self.random.random()).collect();
    }

    pub(super) fn regain_second_store(&mut self) {
        self.partial.is_second_store_lost = false;
        self.partial.on_lost_store.clear();
        self.partial.lost_objects.clear();
        self.store.append(&mut self.partial.on_lost_disk);
    }

    fn has_store_been_lost_for(&self, length: Duration) -> bool {
        self.partial.store_lost_at.is_some_and(|lost_at| self.now >= lost_at + length)
    }

    pub(super) fn reinstate(&mut self, attempt: AttemptId) {
        self.partial.set_aside.remove(&attempt);
        self.partial.reinstated.insert(attempt);
        // These draws have a generator of their own, so that they do not shift the run's other draws.
        let mut random =
            StdRng::seed_from_u64(self.scenario.seed ^ (self.partial.reinstated.len() as u64) << 40);
        if random.random_ratio(1, 4) {
            self.after((STORE_PATIENCE / 2).mul_f64(random.random()), Happening::RegainSecondStore);
        }
    }

    /// Does what the coordinator does before it sends the rows of this `winner` of a result, and says whether it may.
    pub(super) fn can_send(&mut self, winner: AttemptId) -> bool {
        let task = winner.task;
        let is_reinstated = self.partial.reinstated.contains(&winner);
        if self.partial.on_lost_store.contains(&winner) {
            if task.number % 2 == 1 {
                self.partial.partly_sent.insert(task, winner);
            }
            if self.has_store_been_lost_for(LOST_STORE_PATIENCE) {
                let error = ErrorKind::StoreUnavailable.with("simulated");
                self.tell(Event::ResultUnreadable { attempt: winner, error });
                if self.checker.winner(task) == Some(winner)
                    && self.deserves(winner.query(), ErrorKind::StoreUnavailable)
                {
                    self.end_query(winner.query());
                }
            }
            return false;
        }
        let differs = |sent: &AttemptId| self.outputs[sent].fingerprint != self.outputs[&winner].fingerprint;
        if self.partial.partly_sent.get(&task).is_some_and(differs) {
            self.tell(Event::ResultContradicted { task, error: ErrorKind::Corrupt.with("simulated") });
            return false;
        }
        if is_reinstated {
            self.checker.count("reinstated result read");
        }
        true
    }

    pub(super) fn are_connected(&self, one: usize, other: usize) -> bool {
        let is_apart = |index: usize| {
            let harm = self.machines[index].harm;
            matches!(harm, Some(Harm::NoPeers | Harm::NoStoreNorPeers | Harm::Isolated | Harm::Paused))
        };
        !is_apart(one)
            && !is_apart(other)
            && !self.partition.separates(one, other)
            && !self.partial.cuts.contains(&(one.min(other), one.max(other)))
    }

    /// Whether the machine would find that no other answers. One that has no work never asks.
    pub(super) fn is_isolated(&self, index: usize) -> bool {
        let harm = self.machines[index].harm;
        if !self.scenario.has_partial_faults {
            return harm == Some(Harm::NoPeers);
        }
        let is_idle = harm == Some(Harm::NoStore);
        let is_peer = |&other: &usize| other != index && self.machines[other].registration.is_some();
        let mut peers = (0..self.machines.len()).filter(is_peer).peekable();
        !is_idle && peers.peek().is_some() && !peers.any(|other| self.are_connected(index, other))
    }

    /// Whether an attempt whose time has come hangs or computes on instead. If so, its next moment is scheduled.
    pub(super) fn goes_on(
        &mut self,
        index: usize,
        worker: WorkerId,
        attempt: AttemptId,
        memory_bytes: u64,
    ) -> bool {
        let Some(&stopped) = self.machines[index].attempts.get(&attempt) else { return false };
        let is_first_task = (attempt.task.stage.number, attempt.task.number) == (0, 0);
        let never_ends = is_first_task && self.queries[&attempt.query()].flaw == Some(Flaw::NeverEnds);
        let stage = &self.queries[&attempt.query()].stages[attempt.task.stage.number as usize];
        let hangs = match self.machines[index].harm {
            Some(Harm::HungDisk) => true,
            Some(Harm::HungUploads) => !stopped && stage.horizon.is_some(),
            _ => false,
        };
        if hangs && stopped {
            self.after(WATCHDOG_PATIENCE, Happening::Restart(worker));
        } else if hangs {
            self.after(STALL_PERIOD, Happening::Up(Event::Stalled { worker, attempt }, self.now));
            self.after(STALL_PERIOD, Happening::AttemptDone(worker, attempt, memory_bytes));
        }
        hangs || (never_ends && !stopped)
    }
}
