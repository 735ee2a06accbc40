//! What a transaction has read of an attached table. A statement that discards the table's rows requires that it still holds.

use std::collections::BTreeSet;

use crossdock_plan::AsOf;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use serde_json::Value;

use super::AttachedWrite;

/// Each branch with every snapshot at which it was found. A later read never hides an earlier one, so a branch that
/// was found at two snapshots has changed for good.
#[derive(Clone, Default)]
pub(crate) struct BranchesRead(BTreeSet<(String, Option<i64>)>);

impl BranchesRead {
    pub fn note_main(&mut self, snapshot: Option<i64>) {
        self.0.insert((MAIN_BRANCH.to_owned(), snapshot));
    }

    /// Notes a read of `snapshot` as `version`, when the table had `metadata`. A user who names an earlier version may
    /// mean to give up the rows that came before this read, but not those that come after it.
    pub fn note_version(&mut self, version: &AsOf, snapshot: Option<i64>, metadata: &Value) {
        self.note_main(metadata["current-snapshot-id"].as_i64().filter(|&id| id != -1));
        for (name, reference) in metadata["refs"].as_object().into_iter().flatten() {
            let is_read = match version {
                AsOf::Reference(named) => **named == **name,
                AsOf::Number(_) => reference["snapshot-id"].as_i64() == snapshot,
                AsOf::Time(_) => false,
            };
            if is_read && reference["type"] == "branch" {
                self.0.insert((name.clone(), snapshot));
            }
        }
    }

    /// Moves the main branch on to the `snapshot` of the transaction's own `write`, unless another came between.
    pub fn follow(&mut self, write: &AttachedWrite, snapshot: Option<i64>) {
        let before = self.0.len();
        self.0.retain(|(branch, read)| branch != MAIN_BRANCH || !write.follows(*read));
        if self.0.len() < before {
            self.note_main(snapshot);
        }
    }

    pub fn are_unchanged_in(&self, table: &TableMetadata) -> bool {
        self.0.iter().all(|(branch, read)| match branch.as_str() {
            MAIN_BRANCH => *read == table.current_snapshot_id(),
            _ => *read == table.snapshot_for_ref(branch).map(|head| head.snapshot_id()),
        })
    }
}
