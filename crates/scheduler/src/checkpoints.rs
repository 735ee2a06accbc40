//! Decides when output that still has both of its copies goes to the store.
//!
//! It goes when a client waits for it, when workers run short of room, or when the risk pays for it: when the work
//! that is expected to be lost without a checkpoint exceeds the work of making one. Work is counted in the
//! seconds for which it takes a slot. No task ever waits for a checkpoint.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crossdock_protocol::QueryId;

use crate::Scheduler;
use crate::ledger::Span;
use crate::query::Query;
use crate::risk::Hazard;
use crate::stage::{Demand, Stage};

/// Saving this many bytes takes as much from a worker as running a task for a second.
const SAVED_BYTES_PER_SECOND: f64 = 200e6;

/// What an object costs besides its bytes, including the requests of those who may read it.
const OBJECT_SECONDS: f64 = 0.1;

/// A query that is younger than this will probably end before a checkpoint could make any room.
const MIN_AGE_TO_MAKE_ROOM: Duration = Duration::from_millis(200);

/// Each checkpoint takes a survey of every band, so even work that is very dear is not saved more often than this.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// After a save, workers take this long to hear of it and to say whether they are still short of room.
const EVICTION_DELAY: Duration = Duration::from_millis(300);

impl Scheduler {
    /// Due every tick.
    pub(crate) fn consider_checkpoints(&mut self, id: QueryId) {
        let now = self.now;
        let Some(query) = self.queries.get_mut(&id) else { return };
        if query.stages.values().all(|stage| stage.ledger.unstored.is_empty()) {
            return;
        }
        let hazard = self.losses.hazard(now);
        let workers = self.pool.capacity().workers;
        let is_news_under_way = query.last_saved.is_some_and(|then| now - then < EVICTION_DELAY);
        let must_make_room =
            self.is_short_of_room && !is_news_under_way && now - query.started >= MIN_AGE_TO_MAKE_ROOM;
        // A query that has run for some time is expected to need its outputs for as long again.
        let time_left = time_in_sight(query, self.pool.capacity().cores).max(now - query.started);
        for (number, loss_per_second) in expected_losses(query, hazard) {
            let stage = query.stages.get_mut(&number).expect("it has just been listed");
            let is_saving = !stage.ledger.due.is_disjoint(&stage.ledger.unstored);
            if (must_make_room && !is_saving) || pays(stage, loss_per_second, time_left, workers, now) {
                stage.save_all(now);
            }
        }
    }
}

/// How long the tasks that wait would take on all of the `cores`.
fn time_in_sight(query: &Query, cores: u32) -> Duration {
    let work = |stage: &Stage| stage.mean_elapsed().unwrap_or_default() * stage.waiting_tasks();
    query.stages.values().map(work).sum::<Duration>() / cores.max(1)
}

/// For each needed stage that has winners which no checkpoint covers: the work that they are expected to cost in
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
        let uncovered = stage.ledger.unstored.difference_len(&stage.ledger.due) as f64;
        if stage.demand != Demand::Needed || uncovered == 0.0 {
            continue;
        }
        // If any output comes out differently, all of the readers start over. They are taken to cost as much as it did.
        let restarts = if stage.spec.is_reproducible { 0.0 } else { hazard.incidents_per_second };
        losses.push((number, uncovered * winner_seconds * (hazard.share_per_second + restarts)));
    }
    losses
}

fn pays(stage: &Stage, loss_per_second: f64, time_left: Duration, workers: u32, now: Instant) -> bool {
    let ledger = &stage.ledger;
    let uncovered = ledger.unstored.difference_len(&ledger.due);
    let byte_seconds = (uncovered * ledger.bytes_per_winner(&Span::Whole)) as f64 / SAVED_BYTES_PER_SECOND;
    let objects =
        u64::from(workers).max(ledger.band_count()).min(uncovered * u64::from(ledger.layout.shards));
    let object_seconds = objects as f64 * OBJECT_SECONDS;
    let is_worthwhile = loss_per_second * time_left.as_secs_f64() > byte_seconds + object_seconds;
    // While more winners are coming, waiting makes for fewer objects. As in Young's formula, the wait ends when the
    // risk that it has run equals what the objects cost.
    let waited = now - stage.last_checkpoint;
    let risk_run = loss_per_second * waited.as_secs_f64() / 2.0;
    is_worthwhile && (stage.is_complete() || (risk_run > object_seconds && waited >= MIN_INTERVAL))
}
