//! Finds out whether a commit that an earlier coordinator may have sent to another catalog has landed.

use std::collections::HashSet;

use crossdock_plan::Origin;
use crossdock_protocol::Result;
use iceberg::spec::{FormatVersion, TableMetadata};

use crate::Catalog;
use crate::transactions::continuity::CommitReceipt;

impl Catalog {
    /// Returns `None` if the table's history no longer tells.
    pub(crate) async fn has_commit_landed(&self, receipt: &CommitReceipt) -> Result<Option<bool>> {
        let Origin::Catalog(_) = &receipt.table.origin else { return Ok(None) };
        let Some(table) = self.catalog_of(&receipt.table)?.current_metadata(&receipt.table).await? else {
            return Ok(receipt.uuid.is_none().then_some(false));
        };
        if table.snapshot_by_id(receipt.snapshot_id).is_some() {
            return Ok(Some(true));
        }
        let is_absent = receipt.uuid == Some(table.uuid())
            && table.format_version() != FormatVersion::V1
            && has_all_snapshots_after(&table, receipt.last_sequence);
        Ok(is_absent.then_some(false))
    }
}

/// Each sequence number is given once, so no commit has expired if snapshots have all the later ones.
pub(crate) fn has_all_snapshots_after(table: &TableMetadata, sequence: i64) -> bool {
    let taken: HashSet<_> = table.snapshots().map(|snapshot| snapshot.sequence_number()).collect();
    (sequence + 1..=table.last_sequence_number()).all(|number| taken.contains(&number))
}
