//! Tells a cluster that was founded by accident, on stores that had come back empty.
//!
//! A cluster's id says at which addresses it was founded. So a node that remembers another cluster at our addresses is
//! no stray that was pointed at the wrong coordinator: one of the two clusters has taken the other's place. For its
//! first day of service, a cluster assumes that it is the intruder unless there is evidence to the contrary.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::ClusterId;
use crossdock_storage::Storage;
use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid};
use xxhash_rust::xxh3::xxh3_64;

use crate::Shared;
use crate::history::now_ms;
use crate::root::Root;

/// A cluster that has served for this long was meant to be new.
const PROBATION_HOURS: u32 = 24;
/// Bounds the root's size.
const MAX_WORKERS: usize = 1024;

/// A part of the root of a young cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Probation {
    /// They are counted as they pass, since the time of day may be wrong or jump.
    hours_served: u32,
    /// The name of every worker that has ever joined.
    workers: BTreeSet<String>,
}

impl Probation {
    pub fn note_workers(&mut self, names: &BTreeSet<String>) {
        self.workers.extend(names.iter().take(MAX_WORKERS.saturating_sub(self.workers.len())).cloned());
    }
}

/// A UUID of version 7, whose last 32 bits are a hash of the stores' addresses.
pub(crate) fn new_cluster(storage: &Storage) -> ClusterId {
    let mut bytes: [u8; 10] = rand::random();
    let place = xxh3_64(storage.urls().collect::<Vec<_>>().join(",").as_bytes()) as u32;
    bytes[6..].copy_from_slice(&place.to_be_bytes());
    ClusterId(Builder::from_unix_timestamp_millis(now_ms() as u64, &bytes).into_uuid())
}

/// Whether the cluster of `root` may have been founded in the place of `theirs`. A standby remembers that, or else the
/// `worker` of that name.
pub(crate) fn may_have_displaced(root: &Root, theirs: ClusterId, worker: Option<&str>) -> bool {
    let (Some(probation), Some((our_time, our_place)), Some((their_time, their_place))) =
        (&root.probation, origin(root.cluster.0), origin(theirs.0))
    else {
        return false;
    };
    // A worker that was ours has joined the other cluster since, unless it has been given back an earlier disk.
    let was_ours = worker.is_some_and(|name| probation.workers.contains(name));
    our_place == their_place && !(was_ours && our_time < their_time)
}

/// The milliseconds after 1970, and the hash. The ids of earlier versions are wholly random.
fn origin(id: Uuid) -> Option<(i64, u32)> {
    (id.get_version_num() == 7).then(|| ((id.as_u128() >> 80) as i64, id.as_u128() as u32))
}

/// Returns once the probation is over.
pub(crate) async fn serve_probation(shared: Arc<Shared>) {
    while shared.ledger.root().probation.is_some() {
        tokio::time::sleep(Duration::from_hours(1)).await;
        let count = shared.ledger.commit_at_once(|root| {
            root.probation.iter_mut().for_each(|probation| probation.hours_served += 1);
            root.probation.take_if(|probation| probation.hours_served >= PROBATION_HOURS);
            Ok(())
        });
        // An hour that is not counted only makes it longer.
        count.await.ok();
    }
}
