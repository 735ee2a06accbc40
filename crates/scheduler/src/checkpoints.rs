//! Decides when output that still has both of its copies goes to the store.
//!
//! It goes when a client waits for it, when workers would run out of room, or when the risk pays for it: when the work
//! that is expected to be lost without a checkpoint exceeds the work of making one. Work is counted in the
//! seconds for which it takes a slot. A checkpoint is called off once its reason has passed.
//! No task ever waits for a checkpoint.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::QueryId;
use roaring::RoaringBitmap;

use crate::Scheduler;
use crate::due::Reason;
use crate::ledger::{Ledger, Span};
use crate::query::Query;
use crate::risk::Hazard;
use crate::stage::{Demand, Stage};

/// A save shares its worker's link with the tasks. This is the part of its time that it takes from one of them.
const INTERFERENCE: f64 = 0.25;

/// The speed of saves is judged by about this many of their latest bytes. At first those are taken to need that long.
const MEASURED_BYTES: f64 = 100e6;
const UNMEASURED_SECONDS: f64 = 2.0;
const SLOWEST_BYTES_PER_SECOND: f64 = 5e6;

/// Room is made by the queries that have at least this part of what the largest has outside the store.
const ROOM_DIVISOR: u64 = 4;

/// Saves for room begin once it is less than this part of what is to come. That is soon enough for them to free the
/// rest, and a guess that is a little too high costs nothing.
const LEAST_ROOM_FOR_WHAT_COMES: f64 = 0.75;

/// A round of saves for room begins once this part of what could be saved is not in an earlier round.
const ROUND_DIVISOR: u64 = 3;

/// What an object costs besides its bytes, including the requests of those who may read it.
const OBJECT_SECONDS: f64 = 0.1;

/// A query that is younger than this will probably end before a checkpoint could make any room.
const MIN_AGE_TO_MAKE_ROOM: Duration = Duration::from_millis(200);

/// Each checkpoint takes a survey of every band, so even work that is very dear is not saved more often than this.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// After a save, workers take this long to hear of it and to say whether they are still short of room.
const EVICTION_DELAY: Duration = Duration::from_millis(300);

/// How fast one save gets on, as a moving average.
pub(crate) struct SaveSpeed {
    seconds_per_byte: f64,
}

/// What decides whether a checkpoint pays, besides the stage itself.
#[derive(Clone, Copy)]
struct Prospect {
    /// How long the output is expected to be needed.
    time_left: Duration,
    workers: u32,
    cost_per_byte: f64,
}

impl Default for SaveSpeed {
    fn default() -> Self {
        Self { seconds_per_byte: UNMEASURED_SECONDS / MEASURED_BYTES }
    }
}

impl SaveSpeed {
    /// An outage must not make saving seem so dear that it is never tried again, so very slow saves count as less slow.
    pub(crate) fn record(&mut self, bytes: u64, elapsed: Duration) {
        let seconds = (elapsed.as_secs_f64() - OBJECT_SECONDS).max(0.0);
        let seconds_per_byte = (seconds / bytes.max(1) as f64).min(1.0 / SLOWEST_BYTES_PER_SECOND);
        let weight = (bytes as f64 / MEASURED_BYTES).min(0.5);
        self.seconds_per_byte += weight * (seconds_per_byte - self.seconds_per_byte);
    }
}

impl Scheduler {
    /// Due every tick. Saving a small query would cost it many objects, and make next to no room.
    pub(crate) fn make_room(&mut self) {
        self.is_short_of_room = self.would_run_out_of_room();
        if !self.is_short_of_room {
            let stages = self.queries.values_mut().flat_map(|query| query.stages.values_mut());
            return stages.for_each(|stage| stage.ledger.due.call_off(Reason::Room));
        }
        let now = self.now;
        let is_news_under_way =
            |query: &Query| query.last_saved.is_some_and(|then| now - then < EVICTION_DELAY);
        // What a query has just saved still takes room, until the workers have heard of it.
        let room_from = |query: &Query| match is_news_under_way(query) {
            true => bytes_of(query, |ledger| ledger.unstored.len() + ledger.saved.len()),
            false => evictable_by_saving(query),
        };
        let most_bytes = self.queries.values().map(room_from).max().unwrap_or(0);
        for query in self.queries.values_mut() {
            let is_large = evictable_by_saving(query) >= most_bytes / ROOM_DIVISOR;
            if is_news_under_way(query) || !is_large || now - query.started < MIN_AGE_TO_MAKE_ROOM {
                continue;
            }
            save_for_room(query, now);
        }
    }

    /// Whether a worker that is short of room lacks it for its share of what the running stages have yet to write.
    fn would_run_out_of_room(&self) -> bool {
        let stages = self.queries.values().flat_map(|query| query.stages.values());
        let coming_bytes = LazyCell::new(|| stages.map(bytes_to_come).fold(0, u64::saturating_add));
        let all_cores = f64::from(self.pool.capacity().cores.max(1));
        self.pool.iter().filter(|worker| worker.health.is_short_of_room).any(|worker| {
            // It gets one share as a producer, and one as a home.
            let share_bytes = 2.0 * *coming_bytes as f64 * f64::from(worker.spec.cores) / all_cores;
            worker.room_bytes as f64 <= LEAST_ROOM_FOR_WHAT_COMES * share_bytes
        })
    }

    /// Due every tick.
    pub(crate) fn consider_checkpoints(&mut self, id: QueryId) {
        let now = self.now;
        let Some(query) = self.queries.get_mut(&id) else { return };
        if query.stages.values().all(|stage| stage.ledger.unstored.is_empty()) {
            return;
        }
        let capacity = self.pool.capacity();
        let prospect = Prospect {
            // A stage that has run for some time is expected to need its inputs and outputs for as long again.
            time_left: time_in_sight(query, capacity.cores.max(query.running))
                .max(now - query.last_stage_added),
            workers: capacity.workers,
            cost_per_byte: self.save_speed.seconds_per_byte * INTERFERENCE,
        };
        for (number, winner_loss) in expected_losses(query, self.losses.hazard(now)) {
            let stage = query.stages.get_mut(&number).expect("it has just been listed");
            if pays(stage, winner_loss, prospect, now) {
                stage.save_all(Reason::Risk, now);
            } else if prospect.gain_per_winner(stage, winner_loss) < 0.0 {
                stage.ledger.due.call_off(Reason::Risk);
            }
        }
    }
}

impl Prospect {
    /// The work that saving one winner is expected to spare, less that of saving its bytes.
    fn gain_per_winner(self, stage: &Stage, winner_loss: f64) -> f64 {
        let bytes = stage.ledger.bytes_per_winner(&Span::Whole);
        winner_loss * self.time_left.as_secs_f64() - bytes as f64 * self.cost_per_byte
    }
}

/// Begins another round of saves, without waiting for the slowest home to finish the last one. Readers pay a request for
/// each round, so an unfinished stage takes part only if its new output is not far smaller than another's.
fn save_for_room(query: &mut Query, now: Instant) {
    let bytes = |stage: &Stage, winners: u64| winners * stage.ledger.bytes_per_winner(&Span::Whole);
    let savable_bytes: u64 = query.stages.values().map(|stage| bytes(stage, savable(stage).len())).sum();
    let new_bytes = |stage: &Stage| bytes(stage, savable(stage).difference_len(&stage.ledger.due));
    let all_new_bytes: u64 = query.stages.values().map(new_bytes).sum();
    let most_new_bytes = query.stages.values().map(new_bytes).max().unwrap_or(0);
    let is_due = all_new_bytes * ROUND_DIVISOR >= savable_bytes;
    for stage in query.stages.values_mut() {
        stage.ledger.has_overflowed = true;
        let least_bytes = if stage.is_complete() { 0 } else { most_new_bytes / ROUND_DIVISOR };
        if is_due && new_bytes(stage) > least_bytes {
            stage.save_all(Reason::Room, now);
        }
    }
}

/// What a stage's unfinished tasks will leave on workers, if they are like the finished ones.
fn bytes_to_come(stage: &Stage) -> u64 {
    if stage.demand != Demand::Needed || stage.spec.horizon.is_some() || stage.is_complete() {
        return 0;
    }
    u64::from(stage.spec.tasks - stage.winner_count()) * stage.ledger.bytes_per_winner(&Span::Whole)
}

/// The winners that a checkpoint would put in the store.
fn savable(stage: &Stage) -> RoaringBitmap {
    match stage.demand {
        Demand::Needed => &stage.ledger.unstored - &stage.ledger.incomplete,
        Demand::Kept | Demand::Unneeded => RoaringBitmap::new(),
    }
}

/// The bytes of copies that a checkpoint would let go. They include inputs that are kept only until then.
fn evictable_by_saving(query: &Query) -> u64 {
    if query.stages.values().all(|stage| savable(stage).is_empty()) {
        return 0;
    }
    bytes_of(query, |ledger| ledger.unstored.len())
}

fn bytes_of(query: &Query, count_winners: fn(&Ledger) -> u64) -> u64 {
    let bytes = |stage: &Stage| count_winners(&stage.ledger) * stage.ledger.bytes_per_winner(&Span::Whole);
    query.stages.values().map(bytes).sum()
}

/// How long the tasks that wait would take in so many `slots`.
fn time_in_sight(query: &Query, slots: u32) -> Duration {
    let work = |stage: &Stage| stage.mean_elapsed().unwrap_or_default() * stage.waiting_tasks();
    query.stages.values().map(work).sum::<Duration>() / slots.max(1)
}

/// For each needed stage that has winners outside the store: the work that each of them is expected to cost in
/// each second that passes.
fn expected_losses(query: &Query, hazard: Hazard) -> Vec<(u32, f64)> {
    let mut losses = Vec::new();
    // By stage: the work of making all that it has outside the store again, from what is in the store.
    let mut work_at_stake = BTreeMap::new();
    for (&number, stage) in &query.stages {
        let unstored = stage.ledger.unstored.len() as f64;
        let tasks = f64::from(stage.spec.tasks.max(1));
        let task_seconds = stage.mean_elapsed().unwrap_or_default().as_secs_f64();
        // An incident takes the same share of the inputs, which must then be made again first.
        let input_seconds: f64 = stage.spec.inputs.iter().filter_map(|input| work_at_stake.get(input)).sum();
        let winner_seconds = task_seconds + input_seconds / tasks;
        work_at_stake.insert(number, unstored * winner_seconds);
        if stage.demand != Demand::Needed || unstored == 0.0 {
            continue;
        }
        // If any output comes out differently, all of the readers start over. They are taken to cost as much as it did.
        let restarts = if stage.spec.is_reproducible { 0.0 } else { hazard.incidents_per_second };
        losses.push((number, winner_seconds * (hazard.share_per_second + restarts)));
    }
    losses
}

fn pays(stage: &Stage, winner_loss: f64, prospect: Prospect, now: Instant) -> bool {
    let ledger = &stage.ledger;
    let uncovered = ledger.unstored.difference_len(&ledger.due);
    // Faults cut a home's shards into many bands, but it saves neighbouring ones together.
    let objects = u64::from(prospect.workers).min(uncovered * u64::from(ledger.layout.shards));
    let object_seconds = objects as f64 * OBJECT_SECONDS;
    let is_worthwhile = uncovered as f64 * prospect.gain_per_winner(stage, winner_loss) > object_seconds;
    // While more winners are coming, waiting makes for fewer objects. As in Young's formula, the wait ends when the
    // risk that it has run equals what the objects cost.
    let waited = now - stage.last_checkpoint;
    let risk_run = uncovered as f64 * winner_loss * waited.as_secs_f64() / 2.0;
    is_worthwhile && (stage.is_complete() || (risk_run > object_seconds && waited >= MIN_INTERVAL))
}
