//! Has outputs that went straight to the store merged by partition before they are read.
//!
//! A producer without peers or without room stores its own segments. Each then has a small piece for every reader, and
//! S3 takes a request for each piece. So workers are ordered to merge many such outputs into one object, and the
//! stage's readers wait for that (`journal/overflow.md`).
//!
//! The outputs are safe in the store already, so compaction only saves requests. Each winner is tried once, and an order
//! that fails or is slow is given up.

use std::ops::Range;
use std::time::Instant;

use crossdock_protocol::{CopyTarget, Layout, StageId, WinnerSet, WorkerId};
use roaring::RoaringBitmap;

use crate::job::ORDER_PATIENCE;
use crate::pool::Pool;
use crate::repair::MAX_OBJECT_BYTES;
use crate::stage::Demand;
use crate::transfer::{JobId, Transfer, Urgency};
use crate::worker::Worker;
use crate::{Output, Scheduler, WorkerState};

/// Merging fewer segments than this would not save enough requests to pay for moving their bytes again.
const MIN_FAN_IN: u64 = 8;

/// Compaction takes three requests for each segment, so an output with fewer partitions than this is left alone.
const MIN_PARTITIONS: u32 = 8;

/// A worker reads about this part of its grantable memory at a time, up to the second number.
const BATCH_MEMORY_DIVISOR: u64 = 48;
const MAX_BATCH_BYTES: u64 = 16 << 20;

/// A worker holds this many bytes for each partition of each segment that it merges, in this part of its memory.
const INDEX_ENTRY_BYTES: u64 = 100;
const INDEX_MEMORY_DIVISOR: u64 = 64;

/// What is left to do for one stage.
#[derive(Default)]
pub(crate) struct Compaction {
    /// The stored winners that have not been put in a group.
    waiting: RoaringBitmap,
    /// Groups of winners, each with the shards that one order is to merge.
    planned: Vec<(WinnerSet, Range<u32>)>,
    /// The orders that readers wait for.
    running: Vec<(WorkerId, u64)>,
    /// These are totals over all stored winners.
    winners: u64,
    segments: u64,
    bytes: u64,
}

impl Compaction {
    pub(crate) fn add(&mut self, position: u32, output: &Output) {
        self.waiting.insert(position);
        self.winners += 1;
        self.segments += u64::from(output.location.segments);
        self.bytes += output.bytes;
    }

    pub(crate) fn remove(&mut self, position: u32) {
        self.waiting.remove(position);
        for (winners, _) in &mut self.planned {
            winners.remove(position);
        }
        self.planned.retain(|(winners, _)| !winners.is_empty());
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    fn forget_ended_orders(&mut self, pool: &Pool, now: Instant) {
        self.running.retain(|&(worker, id)| {
            let Some(worker) = pool.get(worker).filter(|worker| worker.is_responsive()) else { return false };
            let Some(order) = worker.orders.running.iter().find(|order| order.id == id) else { return false };
            !worker.orders.is_stuck(now) && now - order.given <= ORDER_PATIENCE + worker.orders.allowance()
        });
    }

    /// Returns how many segments `worker` should merge into one object.
    ///
    /// Each batch takes a request to every segment, so merging `n` costs `n * segment / batch` requests for each. The
    /// readers then make `partitions / n` for each. The sum is least when the two are equal.
    fn best_fan_in(&self, layout: Layout, worker: &Worker) -> u64 {
        let partitions = u64::from(layout.partitions);
        let memory_bytes = worker.spec.grantable_bytes;
        let batch_bytes = (memory_bytes / BATCH_MEMORY_DIVISOR).min(MAX_BATCH_BYTES);
        let segment_bytes = (self.bytes / self.segments).max(1);
        let affordable = memory_bytes / INDEX_MEMORY_DIVISOR / (partitions * INDEX_ENTRY_BYTES);
        (partitions * batch_bytes / segment_bytes).isqrt().min(affordable)
    }

    /// Plans the next group, if enough winners are waiting. Fewer will do once no more are coming.
    fn plan_group(&mut self, layout: Layout, worker: &Worker, is_complete: bool) {
        let wanted = self.best_fan_in(layout, worker) * self.winners / self.segments;
        let count = wanted.min(self.waiting.len());
        let segments = count * self.segments / self.winners;
        if segments < MIN_FAN_IN || (count < wanted && !is_complete) {
            return;
        }
        let winners: WinnerSet = self.waiting.iter().take(count as usize).collect();
        self.waiting -= &*winners;
        let objects = (self.bytes / self.winners * count).div_ceil(MAX_OBJECT_BYTES).max(1);
        let width = layout.shards.div_ceil(objects as u32);
        for first in (0..layout.shards).step_by(width as usize).rev() {
            self.planned.push((winners.clone(), first..layout.shards.min(first + width)));
        }
    }
}

impl Scheduler {
    /// This is due every tick, and when the stage becomes complete. It returns whether the last order has just ended,
    /// in which case the caller must [`Self::review`] the query.
    pub(crate) fn compact(&mut self, id: StageId) -> bool {
        let now = self.now;
        let stage = self.queries.get_mut(&id.query).and_then(|query| query.stages.get_mut(&id.number));
        let Some(stage) = stage else { return false };
        let ledger = &mut stage.ledger;
        let compaction = &mut ledger.compaction;
        let was_running = compaction.is_running();
        compaction.forget_ended_orders(&self.pool, now);
        let has_work = !compaction.waiting.is_empty() || !compaction.planned.is_empty();
        // While workers have room, producers serve their outputs, or other workers restore them.
        let pays = self.compacts && ledger.has_overflowed && ledger.layout.partitions >= MIN_PARTITIONS;
        if has_work && pays && stage.demand == Demand::Needed {
            let is_free =
                |worker: &&Worker| worker.state == WorkerState::Active && worker.orders.can_begin(now);
            let free = self.pool.iter_from(self.last_copy_number).filter(is_free);
            for worker in Vec::from_iter(free.map(|worker| worker.spec.id)) {
                if !self.order_compaction(id, worker) {
                    break;
                }
            }
        }
        was_running && !self.stage(id).expect("the query is live").ledger.compaction.is_running()
    }

    /// Returns false if there is nothing to order.
    fn order_compaction(&mut self, id: StageId, worker: WorkerId) -> bool {
        let query = self.queries.get_mut(&id.query).expect("the query is live");
        let stage = query.stages.get_mut(&id.number).expect("the stage has been added");
        let is_complete = stage.is_complete();
        let ledger = &mut stage.ledger;
        if ledger.compaction.planned.is_empty() {
            let worker = self.pool.get(worker).expect("the worker has just been listed");
            ledger.compaction.plan_group(ledger.layout, worker, is_complete);
        }
        let Some((winners, shards)) = ledger.compaction.planned.pop() else { return false };
        let span = ledger.split(shards);
        let transfer = Transfer {
            bytes: winners.len() * ledger.bytes_per_winner(&span),
            span,
            winners,
            target: CopyTarget::Store,
            urgency: Urgency::Checkpoint,
            first_choice: Some(worker),
        };
        // No job has this number, so nothing takes the order up again if it fails.
        self.last_copy_number += 1;
        let job = JobId { number: self.last_copy_number, stage: id };
        let order = self.send_order(worker, job, transfer, Vec::new());
        self.stage(id).expect("the query is live").ledger.compaction.running.push((worker, order));
        true
    }
}
