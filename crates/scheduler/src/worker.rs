//! One worker's slots and memory.
//!
//! Memory is divided so that neither lane can shut the other out: bulk attempts leave a reserve for
//! express ones, and express attempts always leave one bulk share. While express attempts mostly wait for the store,
//! they need more slots than cores. They then get the slots that the bulk lane has beyond the cores, and beside bulk
//! attempts they get smaller shares.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_protocol::messages::Priority;
use crossdock_protocol::{AttemptId, TaskId, WorkerId};

use crate::affinity::Warmth;
use crate::fairness::Lane;
use crate::health::Symptom;
use crate::transfer::Orders;
use crate::{Health, TICK, WorkerLoad, WorkerSpec, WorkerState};

/// Operators are built to work in this much, spilling if they must.
const MIN_SHARE_BYTES: u64 = 48 << 20;

/// Bulk attempts give up their cores to a burst of short queries. One that lasts this long is a
/// flood, which would starve them.
const FLOOD_AFTER: Duration = Duration::from_secs(2);

/// A flood is over once the cores have been free of it for this long.
const FLOOD_EBB: Duration = Duration::from_secs(1);

/// An express scan that was off its core for this long, and for most of its time, has waited for a distant store.
const STORE_WAIT: Duration = Duration::from_millis(25);
/// The express lane stays wide for this long after such a scan.
const WIDENING: Duration = Duration::from_secs(10);
/// On a smaller worker, the slot that the bulk lane would lose is over a fifth of its slots.
const MIN_CORES_TO_WIDEN: u32 = 4;

/// A task that takes this many times its CPU time was held up, and perhaps by its worker.
const SLOW_FACTOR: u32 = 5;

/// A failure or a stall counts as this much lost time.
const TROUBLE_LAG: Duration = Duration::from_secs(1);

/// A sound worker has lately lost no more time than this, and has been connected for that long.
const MAX_LAG: Duration = Duration::from_secs(3);
const PROBATION: Duration = Duration::from_secs(30);

pub(crate) struct Worker {
    pub(crate) spec: WorkerSpec,
    pub(crate) state: WorkerState,
    pub(crate) health: Health,
    /// When the number of stores that it misses last changed.
    pub(crate) stores_changed: Instant,
    pub(crate) reach: Reach,
    pub(crate) last_heard: Instant,
    /// When it was last found silent. Other workers do not ask it for copies then, nor for a while after.
    pub(crate) last_silent: Option<Instant>,
    /// Whether any of its attempts has been reported as stalled.
    pub(crate) has_stalled: bool,
    /// Whether one has also ignored a stop.
    pub(crate) has_hung: bool,
    /// In the future if workers have kept hanging on its machine.
    pub(crate) sits_out_until: Instant,
    pub(crate) orders: Orders,
    pub(crate) attempts: Vec<Attempt>,
    pub(crate) last_bulk_start: Instant,
    /// A task that starts here as soon as there is room. Other bulk tasks stay away until then.
    pub(crate) claim: Option<Claim>,
    layout: Layout,
    /// How much longer the express lane stays wide.
    widening_left: Duration,
    joined: Instant,
    /// Rises while express attempts have every core, and falls while they do not.
    express_pressure: Duration,
    /// The time that its latest attempts have lost. Each that wins makes the earlier ones count less.
    lag: Duration,
}

/// How far the copies of outputs on a worker can be relied on, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Full,
    /// It serves them, but slowly or not for long.
    Leaving,
    /// Other workers cannot fetch them, but it can still upload its own.
    Isolated,
    Gone,
}

pub(crate) struct Attempt {
    pub(crate) id: AttemptId,
    pub(crate) grant: Grant,
    pub(crate) started: Instant,
    /// What its query has been billed for it so far.
    pub(crate) prepaid: Duration,
    /// When it was first told to stop.
    pub(crate) stopped: Option<Instant>,
    /// It was stopped to make room, so its task still needs running.
    pub(crate) preempted: bool,
    /// It has returned its grant, and is only sending the last of its output.
    pub(crate) is_flushing: bool,
    /// `None` unless it reads a table.
    pub(crate) warmth: Option<Warmth>,
    /// Where it pushes each shard.
    pub(crate) homes: Arc<[WorkerId]>,
}

#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub(crate) lane: Lane,
    pub(crate) bytes: u64,
    /// Nothing else runs on the worker meanwhile.
    pub(crate) alone: bool,
}

/// What a task asks of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// The lane's usual share.
    Usual(Lane),
    /// This many bytes, or the whole worker if its bulk lane has fewer.
    AtLeast(u64),
    /// The whole worker.
    Alone,
}

#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) task: TaskId,
    pub(crate) need: Need,
    /// When its task began to wait for a worker, and when this worker was closed to others.
    pub(crate) waiting_since: Instant,
    pub(crate) since: Instant,
    /// The attempts that were in its way have been told to stop.
    pub(crate) has_preempted: bool,
}

/// By lane.
struct Layout {
    slots: [usize; 2],
    share_bytes: [u64; 2],
    limit_bytes: [u64; 2],
}

impl Layout {
    fn new(cores: u32, grantable: u64) -> Self {
        let cores = u64::from(cores.max(1));
        let least = MIN_SHARE_BYTES.min(grantable / 2).max(1);
        // Attempts wait for I/O now and then, and a slot is empty for a round trip after each.
        let bulk_slots = cores + cores.div_ceil(4);
        // A worker too small for a reserve keeps its cores busy instead. Express tasks then go first.
        let reserve = Some(grantable.saturating_sub(bulk_slots * least).min((grantable / 5).max(least)))
            .filter(|&reserve| reserve >= least)
            .unwrap_or(0);
        let bulk_share = ((grantable - reserve) / bulk_slots).max(least);
        let express_share = (reserve / cores).clamp(least, bulk_share);
        Self {
            slots: [2 * cores as usize, bulk_slots as usize],
            share_bytes: [express_share, bulk_share],
            limit_bytes: [grantable.saturating_sub(bulk_share), grantable - reserve],
        }
    }

    fn with_wide_express_lane(self, cores: u32) -> Self {
        Self { slots: [4 * cores as usize, cores as usize], ..self }
    }
}

impl Worker {
    pub(crate) fn new(spec: WorkerSpec, now: Instant) -> Self {
        let layout = Layout::new(spec.cores, spec.grantable_bytes);
        Self {
            spec,
            state: WorkerState::Active,
            health: Health::WELL,
            reach: Reach::Full,
            stores_changed: now,
            last_heard: now,
            last_silent: None,
            has_stalled: false,
            has_hung: false,
            sits_out_until: now,
            orders: Orders::new(now),
            attempts: Vec::new(),
            last_bulk_start: now,
            claim: None,
            layout,
            widening_left: Duration::ZERO,
            joined: now,
            express_pressure: Duration::ZERO,
            lag: Duration::ZERO,
        }
    }

    pub(crate) fn load(&self, symptom: Option<Symptom>) -> WorkerLoad {
        let symptom = symptom.filter(|_| self.state == WorkerState::Slow);
        let (attempts, granted_bytes) = (self.attempts.len() as u32, self.granted_bytes());
        WorkerLoad {
            id: self.spec.id,
            state: self.state,
            symptom,
            health: self.health,
            attempts,
            granted_bytes,
        }
    }

    pub(crate) fn bulk_share_bytes(&self) -> u64 {
        self.layout.share_bytes[Lane::Bulk as usize]
    }

    /// A wide express lane is short of memory only beside bulk attempts. Otherwise a smaller share would spill for nothing.
    fn express_share_bytes(&self) -> u64 {
        let share = self.layout.share_bytes[Lane::Express as usize];
        let is_cramped = !self.widening_left.is_zero() && self.in_lane(Lane::Bulk, |_| true).0 > 0;
        if is_cramped { (share / 2).max(MIN_SHARE_BYTES.min(share)) } else { share }
    }

    /// Since when a store has been down for everyone, if this worker knows of one.
    pub(crate) fn store_down_since(&self) -> Option<Instant> {
        (self.health.reaches_stores && self.health.missed_stores > 0).then_some(self.stores_changed)
    }

    /// Whether its attempts can be expected to finish.
    pub(crate) fn is_responsive(&self) -> bool {
        matches!(self.state, WorkerState::Active | WorkerState::Draining)
    }

    /// False if its latest attempts have been slow, have stalled or have failed, or if it may be one that keeps restarting.
    pub(crate) fn is_sound(&self, now: Instant) -> bool {
        self.lag <= MAX_LAG && self.has_lasted(now)
    }

    pub(crate) fn has_lasted(&self, now: Instant) -> bool {
        now - self.joined >= PROBATION
    }

    pub(crate) fn note_win(&mut self, elapsed: Duration, cpu: Duration) {
        self.lag = (self.lag * 7 / 8 + elapsed).saturating_sub(cpu * SLOW_FACTOR);
    }

    /// An attempt that runs alone keeps the worker to the end, so that a crash can only be its fault.
    pub(crate) fn note_flushing(&mut self, id: AttemptId) {
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.id == id) {
            attempt.is_flushing = !attempt.grant.alone;
        }
    }

    pub(crate) fn note_trouble(&mut self) {
        self.lag += TROUBLE_LAG;
    }

    /// About how often a bulk slot comes free here. On average, a running attempt is halfway through.
    pub(crate) fn bulk_start_interval(&self, now: Instant) -> Duration {
        let running =
            self.attempts.iter().filter(|attempt| attempt.grant.lane == Lane::Bulk && !attempt.is_flushing);
        let count = running.clone().count().max(1) as u32;
        let mean_age = running.map(|attempt| now - attempt.started).sum::<Duration>() / count;
        2 * mean_age / count
    }

    /// A short silence does not count, since moving a shard is dear.
    pub(crate) fn can_be_home(&self) -> bool {
        self.reach == Reach::Full && self.health.reaches_stores && self.state != WorkerState::Hanging
    }

    pub(crate) fn can_upload(&self) -> bool {
        self.reach != Reach::Gone && self.health.reaches_stores
    }

    /// Whether an attempt of `lane` would have a core to itself. Bulk attempts yield to express ones.
    pub(crate) fn has_idle_core(&self, lane: Lane) -> bool {
        let rivals = match lane {
            Lane::Express => self.in_lane(lane, |_| true).0,
            Lane::Bulk => self.grant_holders().count(),
        };
        rivals < self.spec.cores as usize
    }

    pub(crate) fn note_express_scan(&mut self, elapsed: Duration, cpu: Duration) {
        let WorkerSpec { cores, grantable_bytes, .. } = self.spec;
        if cores >= MIN_CORES_TO_WIDEN && elapsed > cpu + cpu.max(STORE_WAIT) {
            self.layout = Layout::new(cores, grantable_bytes).with_wide_express_lane(cores);
            self.widening_left = WIDENING;
        }
    }

    /// Due every tick.
    pub(crate) fn gauge_pressure(&mut self) {
        self.widening_left = self.widening_left.saturating_sub(TICK);
        if self.widening_left.is_zero() {
            self.layout = Layout::new(self.spec.cores, self.spec.grantable_bytes);
        }
        self.express_pressure = if self.has_idle_core(Lane::Express) {
            self.express_pressure.saturating_sub(TICK)
        } else {
            (self.express_pressure + TICK).min(FLOOD_AFTER + FLOOD_EBB)
        };
    }

    /// Of an attempt that starts here now, for a query in `lane`.
    pub(crate) fn priority(&self, lane: Lane) -> Priority {
        match lane {
            Lane::Express => Priority::Short,
            Lane::Bulk if self.express_pressure < FLOOD_AFTER => Priority::Yielding,
            Lane::Bulk => Priority::Level,
        }
    }

    /// Lower is better. `None` if there is no room for a usual attempt of `lane`.
    pub(crate) fn crowding(&self, lane: Lane) -> Option<u64> {
        // Express attempts may pass a claim only while it waits for bulk attempts anyway.
        let held =
            |claim: Claim| lane == Lane::Bulk || self.lane_has_room(self.grant_for(claim.need), |_| true);
        let open = self.state == WorkerState::Active && !self.claim.is_some_and(held);
        let per_core = |attempts: usize| ((attempts as u64) << 10) / u64::from(self.spec.cores.max(1));
        (open && self.has_room(self.grant_for(Need::Usual(lane)))).then(|| {
            (per_core(self.in_lane(lane, |_| true).0) << 32) + per_core(self.grant_holders().count())
        })
    }

    pub(crate) fn grant_for(&self, need: Need) -> Grant {
        let shared = |lane, bytes| Grant { lane, bytes, alone: false };
        match need {
            Need::Usual(Lane::Express) => shared(Lane::Express, self.express_share_bytes()),
            Need::Usual(Lane::Bulk) => shared(Lane::Bulk, self.bulk_share_bytes()),
            Need::AtLeast(bytes) if bytes <= self.layout.limit_bytes[Lane::Bulk as usize] => {
                shared(Lane::Bulk, bytes.max(self.bulk_share_bytes()))
            }
            Need::AtLeast(_) | Need::Alone => {
                Grant { lane: Lane::Bulk, bytes: self.spec.grantable_bytes, alone: true }
            }
        }
    }

    pub(crate) fn has_room(&self, grant: Grant) -> bool {
        self.has_room_beside(grant, |_| true)
    }

    /// Whether it would have room if it ran only the attempts that `stay`.
    pub(crate) fn has_room_beside(&self, grant: Grant, stays: impl Fn(&Attempt) -> bool) -> bool {
        let granted_bytes: u64 = Lane::ALL.into_iter().map(|lane| self.in_lane(lane, &stays).1).sum();
        self.lane_has_room(grant, stays) && granted_bytes + grant.bytes <= self.spec.grantable_bytes
    }

    /// An attempt that runs alone is entitled to the express reserve, and is no overflow.
    pub(crate) fn bulk_lane_overflows(&self, stays: impl Fn(&Attempt) -> bool) -> bool {
        let (attempts, bytes) = self.in_lane(Lane::Bulk, stays);
        let lane = Lane::Bulk as usize;
        attempts > 1 && (attempts > self.layout.slots[lane] || bytes > self.layout.limit_bytes[lane])
    }

    fn lane_has_room(&self, grant: Grant, stays: impl Fn(&Attempt) -> bool) -> bool {
        let ((attempts, bytes), lane) = (self.in_lane(grant.lane, stays), grant.lane as usize);
        if grant.alone {
            return attempts == 0;
        }
        attempts < self.layout.slots[lane] && bytes + grant.bytes <= self.layout.limit_bytes[lane]
    }

    /// The number of attempts, and their memory.
    fn in_lane(&self, lane: Lane, stays: impl Fn(&Attempt) -> bool) -> (usize, u64) {
        let counted = self.grant_holders().filter(|attempt| attempt.grant.lane == lane && stays(attempt));
        counted.fold((0, 0), |(attempts, bytes), attempt| (attempts + 1, bytes + attempt.grant.bytes))
    }

    fn granted_bytes(&self) -> u64 {
        self.grant_holders().map(|attempt| attempt.grant.bytes).sum()
    }

    fn grant_holders(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| !attempt.is_flushing)
    }
}
