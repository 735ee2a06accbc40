//! Tells a cluster that was founded by accident, on stores that had come back empty.
//!
//! A cluster's id says when it was founded, and at which addresses. So a node that remembers an earlier cluster at
//! our addresses is known to be a witness of a loss, and not a stray that was pointed at the wrong coordinator.

use std::time::Duration;

use crossdock_protocol::ClusterId;
use crossdock_storage::Storage;
use uuid::{Builder, Uuid};
use xxhash_rust::xxh3::xxh3_64;

use crate::history::now_ms;

/// A cluster that has been in use for this long was meant to be new.
const PROBATION: Duration = Duration::from_secs(24 * 60 * 60);

/// A UUID of version 7, whose last 32 bits are a hash of the stores' addresses.
pub(crate) fn new_cluster(storage: &Storage) -> ClusterId {
    let mut bytes: [u8; 10] = rand::random();
    let place = xxh3_64(storage.urls().collect::<Vec<_>>().join(",").as_bytes()) as u32;
    bytes[6..].copy_from_slice(&place.to_be_bytes());
    ClusterId(Builder::from_unix_timestamp_millis(now_ms() as u64, &bytes).into_uuid())
}

/// Whether `ours` is young, and was founded where `theirs` had been before it.
pub(crate) fn has_displaced(ours: ClusterId, theirs: ClusterId) -> bool {
    let (Some((our_time, our_place)), Some((their_time, their_place))) = (origin(ours.0), origin(theirs.0))
    else {
        return false;
    };
    our_place == their_place && their_time < our_time && now_ms() - our_time < PROBATION.as_millis() as i64
}

/// The milliseconds after 1970, and the hash. The ids of earlier versions are wholly random.
fn origin(id: Uuid) -> Option<(i64, u32)> {
    (id.get_version_num() == 7).then(|| ((id.as_u128() >> 80) as i64, id.as_u128() as u32))
}
