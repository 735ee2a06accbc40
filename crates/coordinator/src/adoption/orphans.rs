//! The long queries that earlier coordinators have left, until they are adopted or their grace period ends.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use crossdock_catalog::Inheritance;
use crossdock_protocol::messages::GRACE_PERIOD;
use crossdock_protocol::{Epoch, QueryId, UserId};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use super::checkpoint::Progress;

/// Holding it keeps the table versions that the query had pinned.
pub struct Orphan {
    pub query: QueryId,
    /// The first of the queries that have adopted each other's work.
    pub run: QueryId,
    pub user_id: UserId,
    /// See [`crate::Resumable::description`].
    pub statement: serde_json::Value,
    /// How many queries that statement had begun before this one.
    pub ordinal: u32,
    /// See [`crossdock_catalog::Table::as_measured_at`].
    pub(crate) measured_ms: Option<u64>,
    pub inheritance: Inheritance,
    /// The query that adopts it takes this, so a run goes on at most once in each epoch.
    pub(crate) progress: Mutex<Option<Progress>>,
}

pub(crate) struct Orphans {
    epoch: Epoch,
    /// Cancelled once the checkpoints have been read, or given up.
    pub(crate) loaded: CancellationToken,
    /// What the workers have remembered of cancels, when they registered.
    pub(crate) cancelled_writes: Mutex<HashSet<Uuid>>,
    by_run: Mutex<BTreeMap<QueryId, Arc<Orphan>>>,
}

impl Orphans {
    pub(crate) fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            loaded: CancellationToken::new(),
            cancelled_writes: Mutex::default(),
            by_run: Mutex::default(),
        }
    }

    pub(crate) fn add(&self, orphan: Orphan) {
        self.by_run.lock().insert(orphan.run, Arc::new(orphan));
    }

    pub(crate) fn remove(&self, run: QueryId) {
        self.by_run.lock().remove(&run);
    }

    pub(crate) fn all(&self) -> Vec<Arc<Orphan>> {
        self.by_run.lock().values().cloned().collect()
    }

    /// Whether the exchange data of this run may yet be adopted.
    pub(crate) fn keeps(&self, run: QueryId) -> bool {
        run.epoch < self.epoch && (!self.loaded.is_cancelled() || self.by_run.lock().contains_key(&run))
    }
}

/// Tells the client of a query that has a checkpoint how to go on.
pub(crate) fn advice(query: QueryId) -> String {
    let seconds = GRACE_PERIOD.as_secs();
    format!(
        "Its finished work is kept for {seconds} s. A job goes on by itself. Otherwise send the statement again, with the rest of its transaction, or go on with the same table versions: RESUME QUERY '{query}'"
    )
}
