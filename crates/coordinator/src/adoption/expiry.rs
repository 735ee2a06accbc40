//! Gives up each orphan one grace period after a successor first found it, however many have followed since.
//!
//! The store records when that was, by its own clock, since coordinators' clocks need not agree. If the record is lost
//! or that clock goes back, the grace period starts again. If the clock jumps ahead, only finished work is lost.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crossdock_protocol::messages::{GRACE_PERIOD, LEASE};
use crossdock_protocol::{ErrorKind, QueryId, Result};
use crossdock_storage::Storage;
use tokio::time::{Instant, sleep_until, timeout};

use crate::control::Control;

/// It is swept with the checkpoints once there are no orphans.
pub(super) const FIRST_SEEN_PATH: &str = "checkpoints/first-seen";

pub(super) async fn expire_orphans(control: &Control) {
    let mut queries: Vec<_> = control.orphans.all().iter().map(|orphan| orphan.query).collect();
    if queries.is_empty() {
        return;
    }
    let began = Instant::now();
    let latest = began + GRACE_PERIOD;
    let deadlines = match timeout(GRACE_PERIOD, record_deadlines(&control.storage, &queries)).await {
        Ok(Ok(deadlines)) => deadlines,
        outcome => {
            tracing::warn!(?outcome, "cannot tell how long earlier queries have been kept");
            HashMap::new()
        }
    };
    // The last orphan may have gone while the record was being written.
    control.note_garbage_checkpoint();
    let deadline_of = |query: &QueryId| deadlines.get(query).map_or(latest, |&deadline| deadline.min(latest));
    queries.sort_by_key(deadline_of);
    for query in queries {
        sleep_until(deadline_of(&query)).await;
        let orphan = control.orphans.all().into_iter().find(|orphan| orphan.query == query);
        let Some(orphan) = orphan else { continue };
        // A query that has claimed the progress early in a term waits for workers, and holds nothing until then.
        if orphan.progress.lock().take().is_none() {
            sleep_until(began + 2 * LEASE).await;
        }
        control.give_up(&orphan);
    }
}

/// Records the `queries` that no earlier coordinator has found, and returns when the grace period of each ends.
async fn record_deadlines(storage: &Storage, queries: &[QueryId]) -> Result<HashMap<QueryId, Instant>> {
    let stored = match storage.find(FIRST_SEEN_PATH).await? {
        Some(_) => storage.get(FIRST_SEEN_PATH).await?,
        None => Bytes::from_static(b"[]"),
    };
    let earlier: Vec<(QueryId, SystemTime)> = serde_json::from_slice(&stored).unwrap_or_default();
    let earlier: HashMap<_, _> = earlier.into_iter().collect();

    // A store tells its time only as the date of an object.
    storage.put(FIRST_SEEN_PATH, stored).await?;
    let written = storage.find(FIRST_SEEN_PATH).await?;
    let now = written.ok_or_else(|| ErrorKind::Io.with(format!("{FIRST_SEEN_PATH} was deleted")))?.modified;
    let start = Instant::now();

    let first_seen: Vec<_> =
        queries.iter().map(|query| (*query, earlier.get(query).map_or(now, |&seen| seen.min(now)))).collect();
    let json =
        serde_json::to_vec(&first_seen).map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
    storage.put(FIRST_SEEN_PATH, json.into()).await?;
    let time_left = |seen| GRACE_PERIOD.saturating_sub(now.duration_since(seen).unwrap_or(Duration::ZERO));
    Ok(first_seen.into_iter().map(|(query, seen)| (query, start + time_left(seen))).collect())
}
