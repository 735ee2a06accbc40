//! What a transaction has read of an attached table. A statement that discards the table's rows requires that it still holds.

use std::collections::BTreeSet;

use crossdock_plan::{AsOf, TableRef};
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use serde_json::Value;
use uuid::Uuid;

use super::AttachedWrite;
use crate::Transaction;

/// Each branch with every snapshot at which it was found. A later read never hides an earlier one, so a branch that
/// was found at two snapshots has changed for good.
#[derive(Clone, Default)]
pub(crate) struct BranchesRead {
    heads: BTreeSet<(String, Option<i64>)>,
    /// Of the tables that had the name.
    uuids: BTreeSet<Uuid>,
}

impl Transaction {
    /// What was read under `name`, or of the table with that `uuid` under any name. A catalog may be attached twice.
    pub(crate) fn branches_read(&self, name: &TableRef, uuid: Uuid) -> Option<BranchesRead> {
        let reads = self.reads.lock();
        let of_table = reads.attached.iter().filter(|(read_as, read)| *read_as == name || read.is_of(uuid));
        of_table.map(|(_, read)| read.clone()).reduce(|mut all, read| {
            all.heads.extend(read.heads);
            all
        })
    }

    /// Keeps a `write` of this transaction, which has left its table at `snapshot`, from counting as another's.
    pub(crate) fn follow_own_write(&self, name: &TableRef, write: &AttachedWrite, snapshot: Option<i64>) {
        let uuid = write.table.base.uuid();
        let mut reads = self.reads.lock();
        if let Some(own) = reads.created_attached.get_mut(&uuid)
            && write.parents().all(|parent| own.contains(&parent))
        {
            own.extend(snapshot);
        }
        for (read_as, read) in &mut reads.attached {
            if read_as == name || read.is_of(uuid) {
                read.follow(write, snapshot);
            }
        }
    }
}

impl BranchesRead {
    pub fn note_table(&mut self, uuid: Uuid) {
        self.uuids.insert(uuid);
    }

    fn is_of(&self, uuid: Uuid) -> bool {
        !uuid.is_nil() && self.uuids.contains(&uuid)
    }

    pub fn note_main(&mut self, snapshot: Option<i64>) {
        self.heads.insert((MAIN_BRANCH.to_owned(), snapshot));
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
                self.heads.insert((name.clone(), snapshot));
            }
        }
    }

    /// Moves the main branch on to the `snapshot` of the transaction's own `write`, unless another came between.
    fn follow(&mut self, write: &AttachedWrite, snapshot: Option<i64>) {
        let before = self.heads.len();
        self.heads.retain(|(branch, read)| branch != MAIN_BRANCH || !write.follows(*read));
        if self.heads.len() < before {
            self.note_main(snapshot);
        }
    }

    pub fn are_unchanged_in(&self, table: &TableMetadata) -> bool {
        self.heads.iter().all(|(branch, read)| match branch.as_str() {
            MAIN_BRANCH => *read == table.current_snapshot_id(),
            _ => *read == table.snapshot_for_ref(branch).map(|head| head.snapshot_id()),
        })
    }
}
