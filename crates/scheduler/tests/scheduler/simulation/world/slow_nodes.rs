//! Machines that are slow but answer, and sound ones that may look so. Only in these runs do workers report their pace.
//!
//! Alone, the slow ones must be left out soon and return once mended, and no sound one may ever be suspected. Beside
//! other faults, some machines also measure nonsense. Suspicions are then often wrong, which must cost only time.

use std::time::Duration;

use crossdock_protocol::WorkerId;
use crossdock_protocol::messages::{Calls, HEARTBEAT_INTERVAL, Pace, ProbeTimes};
use crossdock_scheduler::{Event, WorkerState};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{FAULTS_END, Happening, World};
use crate::simulation::Slowness;

const FOUND_WITHIN: Duration = Duration::from_secs(2);
const RETURNS_WITHIN: Duration = Duration::from_secs(12);
const MENDED_AT: Duration = Duration::from_secs(15);

const LINK_BYTES_PER_HEARTBEAT: f32 = 10e6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    Sound,
    /// Its processor and its link are two and a half times slower.
    Smaller,
    /// Everybody waits for it, since its link is full.
    HotHome,
    /// Everybody waits for it, since it is making room.
    Full,
    /// It loses the packets of one caller.
    BadPath,
    Pausing,
    Starved,
    NarrowLink,
    /// Only the length of its attempts shows it, and only if a duplicate finds an idle core.
    Throttled,
    Erratic,
}

#[derive(Default)]
pub(super) struct SlowNodes {
    /// By machine, with when it begins. Faults end at `MENDED_AT`.
    conditions: Vec<(Condition, Duration)>,
    /// Every machine is starved and pauses.
    is_overloaded: bool,
}

impl Condition {
    fn is_fault(self) -> bool {
        matches!(self, Self::Pausing | Self::Starved | Self::NarrowLink | Self::Throttled)
    }

    fn slowdown(self) -> f32 {
        match self {
            Self::Smaller => 2.5,
            _ if self.is_fault() => 20.0,
            _ => 1.0,
        }
    }
}

impl World {
    pub(super) fn draw_slow_nodes(&mut self, slowness: Slowness) {
        use Condition::*;
        let count = self.machines.len();
        let is_alone = slowness == Slowness::Alone;
        self.slow_nodes.is_overloaded = is_alone && self.random.random_ratio(1, 5);
        let (faults, most_faults) = match slowness {
            _ if self.slow_nodes.is_overloaded => (&[][..], 0),
            Slowness::Alone => (&[Pausing, Starved, NarrowLink, Throttled][..], (count - 1) / 2),
            Slowness::BesideOtherFaults => {
                (&[Pausing, Starved, NarrowLink, Throttled, Erratic, Erratic][..], count)
            }
        };
        let faulty = self.random.random_range(0..=most_faults);
        for index in 0..count {
            let choices =
                if index < faulty { faults } else { &[Sound, Sound, Smaller, HotHome, Full, BadPath] };
            let onset = (FAULTS_END / 2).mul_f64(self.random.random());
            self.slow_nodes.conditions.push((*choices.choose(&mut self.random).unwrap(), onset));
        }
        self.slow_nodes.conditions.shuffle(&mut self.random);
    }

    /// Whether the run must go on, to show that the mended return.
    pub(super) fn awaits_slow_nodes(&self) -> bool {
        self.scenario.slowness == Some(Slowness::Alone) && self.now <= MENDED_AT + 2 * RETURNS_WITHIN
    }

    fn condition(&self, index: usize) -> Condition {
        let (condition, onset) = self.slow_nodes.conditions[index];
        let is_mended = condition.is_fault() && self.now >= MENDED_AT;
        if self.now < onset || is_mended { Condition::Sound } else { condition }
    }

    /// How long an attempt takes. Unlike in other runs, a task takes about as long each time.
    pub(super) fn attempt_time(&mut self, index: usize, task_time: Duration) -> Duration {
        task_time.mul_f32(self.condition(index).slowdown() * self.random.random_range(0.9..1.1))
    }

    pub(super) fn report_pace(&mut self, index: usize, worker: WorkerId) {
        use Condition::*;
        let condition = match self.condition(index) {
            Erratic => *[Sound, Pausing, Pausing, Starved].choose(&mut self.random).unwrap(),
            condition => condition,
        };
        let is_overloaded = self.slow_nodes.is_overloaded;
        let is_late = |other: usize| match self.condition(other) {
            _ if other == index => false,
            BadPath => index == (other + 1) % self.machines.len(),
            condition => matches!(condition, HotHome | Full | NarrowLink),
        };
        let late = (0..self.machines.len()).filter(|&other| is_late(other));
        let late = Vec::from_iter(late.filter_map(|other| self.machines[other].registration));
        // The shuffle comes in bursts, between which all wait for the homes that are behind.
        let is_burst = self.now.as_millis() % 1000 < 200;
        let link_share = match condition {
            NarrowLink => 0.05,
            HotHome => 1.0,
            Smaller if is_burst => 0.4,
            _ if is_burst => 1.0,
            _ => 0.05,
        };
        let pauses = condition == Pausing || is_overloaded;
        let slowdown = if condition == Starved || is_overloaded { 20.0 } else { 1.0 };
        let pace = Pace {
            interval: HEARTBEAT_INTERVAL * if pauses { 2 } else { 1 },
            cpu: Duration::from_millis(5),
            slowdown: Some(slowdown * if condition == Smaller { 2.5 } else { 1.0 }),
            link_bytes: (link_share * LINK_BYTES_PER_HEARTBEAT) as u64,
            calls: Calls {
                late_count: late.len() as u32,
                late,
                prompt_count: self.machines.len() as u32,
                received: 1,
                has_held_any: condition == Full,
            },
        };
        self.send_up(index, Event::Paced { worker, pace });
    }

    pub(super) fn run_probe(&mut self, index: usize, worker: WorkerId) {
        let condition = self.condition(index);
        let usual = Duration::from_millis(30);
        let slowed = |is_slowed| if is_slowed { usual.mul_f32(condition.slowdown()) } else { usual };
        let processor = slowed(condition != Condition::NarrowLink);
        let network = slowed(matches!(condition, Condition::NarrowLink | Condition::Smaller));
        let times = ProbeTimes { processor, disk: Duration::ZERO, network };
        self.after(processor + network, Happening::Up(Event::Probed { worker, times }, self.now));
    }

    /// Due after every tick.
    pub(super) fn check_slow_nodes(&mut self) {
        let workers = Vec::from_iter(self.scheduler.workers());
        for symptom in workers.iter().filter_map(|worker| worker.symptom) {
            self.checker.count(symptom.name());
        }
        if self.scenario.slowness != Some(Slowness::Alone) {
            return;
        }
        let active = workers.iter().filter(|worker| worker.state == WorkerState::Active).count();
        assert!(2 * active >= workers.len(), "fewer than half are in use: {workers:?}");
        // Otherwise most probes for comparison may run on a slow worker that has not been found.
        let conditions = self.slow_nodes.conditions.iter();
        let has_true_baseline =
            conditions.filter(|(condition, _)| *condition == Condition::Throttled).count() < 2;
        // So many late homes are congestion, in which no link is judged.
        let conditions = self.slow_nodes.conditions.iter().map(|(condition, _)| condition);
        let late = conditions
            .filter(|it| matches!(it, Condition::HotHome | Condition::Full | Condition::NarrowLink));
        let is_congested = late.count() > 8;
        for worker in workers {
            let (condition, onset) = self.slow_nodes.conditions[self.hosts[worker.id.0 as usize]];
            let is_left_out = worker.state == WorkerState::Slow;
            let may_be_out =
                condition.is_fault() && (onset..MENDED_AT + 2 * RETURNS_WITHIN).contains(&self.now);
            let is_plain = condition.is_fault() && condition != Condition::Throttled;
            let is_found = is_plain && !(is_congested && condition == Condition::NarrowLink);
            let must_be_out =
                is_found && has_true_baseline && (onset + FOUND_WITHIN..MENDED_AT).contains(&self.now);
            let must_be_back = is_plain && self.now > MENDED_AT + RETURNS_WITHIN;
            assert!(!is_left_out || may_be_out, "{condition:?} was taken for a fault: {worker:?}");
            assert!(is_left_out || !must_be_out, "{condition:?} is still in use: {worker:?}");
            assert!(!is_left_out || !must_be_back, "{condition:?} has not returned: {worker:?}");
        }
    }
}
