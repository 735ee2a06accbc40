//! Decides which segments this worker keeps for others to read, and for how long.
//!
//! A copy costs a write to the local disk, and saves a trip over a store's link. That pays only when
//! the link is the limit, which an attempt can tell from how long it has waited. Copies last until
//! the coordinator says that their stage is over, or until the registration ends.

use std::collections::HashSet;

use bytes::Bytes;
use crossdock_exchange::spool;
use crossdock_protocol::{Holder, SegmentId, StageId};
use crossdock_resources::Resources;
use crossdock_store::{Shelf, ShelfConfig};
use parking_lot::Mutex;

use crate::{Worker, memory};

/// The waits of a smaller output say more about round trips than about bandwidth.
const MIN_SPOOLED_BYTES: u64 = 4 << 20;
/// Connections are served outside any attempt's grant, so a small worker takes few.
const BUDGET_FOR_EACH_CONNECTION_BYTES: u64 = 8 << 20;

pub(crate) struct Copies {
    shelf: Shelf,
    stages: Mutex<HashSet<StageId>>,
}

impl Copies {
    pub(crate) fn new(worker: &Worker, encrypted: bool) -> Self {
        let config = ShelfConfig {
            host: worker.config.host.clone(),
            folder: worker.config.spill_folder(),
            secret: worker.config.secret.clone(),
            encrypted,
            limit_bytes: worker.copies_limit_bytes,
            most_connections: (worker.config.memory_bytes / BUDGET_FOR_EACH_CONNECTION_BYTES) as usize,
        };
        Self { shelf: Shelf::new(config, worker.io.clone()), stages: Mutex::default() }
    }

    /// `resources` are those of the attempt that has just uploaded the segment.
    pub(crate) fn offer(&self, id: SegmentId, blocks: &[Bytes], resources: &Resources) -> Option<Holder> {
        if resources.spooled_bytes() < MIN_SPOOLED_BYTES || !resources.has_mostly_waited() {
            return None;
        }
        // The control thread takes the same locks, and a heartbeat must not wait for memory.
        memory::without_waiting(|| {
            let holder = self.shelf.keep(spool::segment_path(id), blocks)?;
            // In this order, a copy that just misses a `discard` is reported again.
            self.stages.lock().insert(id.attempt.task.stage);
            Some(holder)
        })
    }

    pub(crate) fn stages(&self) -> Vec<StageId> {
        self.stages.lock().iter().copied().collect()
    }

    pub(crate) fn discard(&self, stage: StageId) {
        self.stages.lock().remove(&stage);
        self.shelf.discard(&spool::stage_prefix(stage));
    }
}
