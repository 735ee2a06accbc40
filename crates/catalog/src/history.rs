//! A table's earlier versions: listing them, and forgetting them. [`crate::expiry`] deletes their files.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crossdock_plan::TableRef;
use crossdock_protocol::Result;

use crate::Catalog;
use crate::layout::built;

/// One entry of a table's history.
#[derive(Clone, Debug)]
pub struct PastVersion {
    pub number: i64,
    pub snapshot_id: i64,
    pub committed: SystemTime,
    pub operation: String,
    pub added_rows: Option<u64>,
    pub total_rows: Option<u64>,
    pub total_files: Option<u64>,
}

impl Catalog {
    /// Oldest first.
    pub async fn history(&self, name: &TableRef) -> Result<Vec<PastVersion>> {
        let pointer = self.pointer(name)?;
        let metadata = self.shared.files.metadata(&pointer.metadata).await?;
        let versions = metadata.snapshots().map(|snapshot| {
            let count = |name: &str| snapshot.summary().additional_properties.get(name)?.parse().ok();
            PastVersion {
                number: snapshot.sequence_number(),
                snapshot_id: snapshot.snapshot_id(),
                committed: UNIX_EPOCH + Duration::from_millis(snapshot.timestamp_ms().max(0) as u64),
                operation: snapshot.summary().operation.as_str().to_owned(),
                added_rows: count("added-records"),
                total_rows: count("total-records"),
                total_files: count("total-data-files"),
            }
        });
        let mut versions: Vec<_> = versions.collect();
        versions.sort_by_key(|version| (version.number, version.committed));
        Ok(versions)
    }

    /// Forgets all but the newest `keep` versions, and those that a branch or tag names. Returns how
    /// many went. Files that only they had are deleted once no query can be reading them.
    pub async fn expire_versions(&self, name: &TableRef, keep: usize) -> Result<usize> {
        let mut expired_count = 0;
        let update = self.update_table(name, |metadata, previous| {
            let json = serde_json::json!(metadata);
            let references = json["refs"].as_object().into_iter().flatten();
            let named: Vec<_> = references.map(|(_, reference)| reference["snapshot-id"].as_i64()).collect();
            let mut snapshots: Vec<_> = metadata.snapshots().collect();
            snapshots.sort_by_key(|snapshot| (snapshot.sequence_number(), snapshot.timestamp_ms()));
            let expired = snapshots.iter().rev().skip(keep).map(|snapshot| snapshot.snapshot_id());
            let expired: Vec<_> = expired
                .filter(|&id| !named.contains(&Some(id)) && metadata.current_snapshot_id() != Some(id))
                .collect();
            expired_count = expired.len();
            built(Ok(metadata.into_builder(Some(previous)).remove_snapshots(&expired)))
        });
        update.await?;
        Ok(expired_count)
    }
}
