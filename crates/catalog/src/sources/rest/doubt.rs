//! Learns, after its writer has gone, whether a commit to another party's catalog landed.
//!
//! Each try claims a sequence number, and a table gives each number once. So when other snapshots have all of
//! them, no try has landed and none ever can.

use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::AttachedCatalog;
use crate::metadata;

/// A commit that has been sent, or is about to be.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SentCommit {
    pub table_uuid: Uuid,
    pub snapshot_id: i64,
    /// One for each try that has not been ruled out.
    pub sequence_numbers: Vec<i64>,
    /// The URLs of its manifests and their lists.
    pub files: Vec<String>,
}

pub(crate) enum Fate {
    /// A request may still be on its way. The table's next commit will tell.
    Undecided,
    NeverLands,
    /// It has landed, or the table or the versions that would tell are gone.
    MayHaveLanded,
}

impl AttachedCatalog {
    pub(crate) async fn fate_of(&self, name: &TableRef, commit: &SentCommit) -> Result<Fate> {
        let Some(mut loaded) = self.load(name).await? else { return Ok(Fate::MayHaveLanded) };
        let table = metadata::parse(&loaded.metadata)?;
        if table.uuid() != commit.table_uuid || table.snapshot_by_id(commit.snapshot_id).is_some() {
            return Ok(Fate::MayHaveLanded);
        }
        if commit.sequence_numbers.iter().any(|&number| number > table.last_sequence_number()) {
            return Ok(Fate::Undecided);
        }
        let is_taken = |&number: &i64| table.snapshots().any(|other| other.sequence_number() == number);
        if !commit.sequence_numbers.iter().all(is_taken) {
            return Ok(Fate::MayHaveLanded);
        }
        // A record from an old disk could lack a later try.
        if let Some(current) = table.current_snapshot() {
            let (files, _renewal) = self.files_of(name, &mut loaded).await?;
            let manifests = files.manifest_list(current).await?;
            if manifests.iter().any(|manifest| manifest.added_snapshot_id == commit.snapshot_id) {
                return Ok(Fate::MayHaveLanded);
            }
        }
        Ok(Fate::NeverLands)
    }
}
