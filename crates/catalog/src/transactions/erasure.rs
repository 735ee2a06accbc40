//! Takes the last traces of deleted rows out of a table's current version, so that expiring the others erases them.
//!
//! A snapshot records each file that it has removed, with the bounds of its columns and its partition. The manifest list
//! sums up those partitions. Other engines find their conflicts by these records, so they are written whole, and can only be
//! left behind by a later snapshot. An equality delete file has values too, and may outlast all the files that it applied to.

use std::collections::HashSet;
use std::sync::Arc;

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::Result;
use crossdock_table_format::file_changes::Removals;
use iceberg::spec::{FormatVersion, ManifestFile};

use crate::root_driver::interruption::staying_interruptible;
use crate::root_driver::ledger::TableTurn;
use crate::transactions::draft::Draft;
use crate::transactions::transaction::Changes;
use crate::{Catalog, DataFile};

impl Catalog {
    /// The URLs of the files that hold a row which even the table's oldest version has deleted.
    pub async fn files_with_expired_rows(&self, folder: &str) -> Result<HashSet<Arc<str>>> {
        let Some(name) = self.shared.ledger.root().name_of(folder) else { return Ok(HashSet::new()) };
        let pointer = self.pointer(&name)?;
        let metadata = self.shared.files.metadata(&pointer.metadata).await?;
        let Some(oldest) = metadata.snapshots().min_by_key(|snapshot| snapshot.sequence_number()) else {
            return Ok(HashSet::new());
        };
        let oldest = TableRef { version: Some(AsOf::Number(oldest.snapshot_id())), ..name };
        let files = self.pin_pointer(pointer, &oldest).await?.data_files(None).await?;
        Ok(files.into_iter().filter(|file| file.deleted.by_position > 0).map(|file| file.url).collect())
    }

    /// Commits a version with the same rows and no such traces, if the current one has any. The caller has the `turn` of the
    /// table in `folder`.
    pub(crate) async fn drop_traces_of_deleted_rows(&self, turn: &TableTurn<'_>, folder: &str) -> Result<()> {
        let root = self.shared.ledger.root();
        let Some((name, pointer)) = root.name_of(folder).zip(root.pointer_in(folder)) else { return Ok(()) };
        let files = self.shared.files.using_recent();
        let metadata = files.current_metadata(&pointer.metadata).await?;
        // No statement can delete from a table of the first format version.
        let snapshot = metadata.current_snapshot().filter(|_| metadata.format_version() != FormatVersion::V1);
        let Some(snapshot) = snapshot else { return Ok(()) };

        let table = self.pin_pointer(pointer.clone(), &name).await?;
        let has_only_unused_deletes =
            table.has_delete_files() && !table.data_files(None).await?.iter().any(DataFile::has_deletes);
        let manifests = files.counted_manifest_list(snapshot).await?;
        if !has_only_unused_deletes && !manifests.iter().any(ManifestFile::has_deleted_files) {
            return Ok(());
        }
        let mut draft = Draft::new(folder.to_owned(), &metadata);
        draft.has_snapshot = true;
        draft.removals = Arc::new(Removals {
            is_erasure: true,
            drops_delete_files: has_only_unused_deletes,
            ..Removals::default()
        });
        let changes = Changes { drafts: [(folder.to_owned(), Arc::new(draft))].into(), ..Changes::default() };
        staying_interruptible(self.commit_in_turn(turn, &changes, &Default::default())).await
    }
}
