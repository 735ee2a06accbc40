//! Finds out whether a commit that an earlier coordinator may have sent to another catalog has landed.

use std::collections::HashSet;

use crossdock_plan::Origin;
use crossdock_protocol::Result;
use iceberg::spec::FormatVersion;

use crate::Catalog;
use crate::continuity::CommitReceipt;

impl Catalog {
    /// Returns `None` if the table's history no longer tells.
    pub(crate) async fn has_commit_landed(&self, receipt: &CommitReceipt) -> Result<Option<bool>> {
        let Origin::Catalog(catalog) = &receipt.table.origin else { return Ok(None) };
        let Some(table) = self.attached(catalog)?.current_metadata(&receipt.table).await? else {
            return Ok(receipt.uuid.is_none().then_some(false));
        };
        if table.snapshot_by_id(receipt.snapshot_id).is_some() {
            return Ok(Some(true));
        }
        // Each sequence number is given once, so the commit is absent if other snapshots have all the later ones.
        let taken: HashSet<_> = table.snapshots().map(|snapshot| snapshot.sequence_number()).collect();
        let is_absent = receipt.uuid == Some(table.uuid())
            && table.format_version() != FormatVersion::V1
            && (receipt.last_sequence + 1..=table.last_sequence_number())
                .all(|number| taken.contains(&number));
        Ok(is_absent.then_some(false))
    }
}
