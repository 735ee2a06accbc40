//! Makes an earlier version of a table its current one again.

use std::time::Duration;

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{MAIN_BRANCH, Snapshot, TableMetadata};

use crate::commit_dates::{CommitDate, TableKey};
use crate::files::refused;
use crate::layout::{built, changing_at};
use crate::metadata::main_branch;
use crate::names::changed_meanwhile;
use crate::past_types::DatedColumns;
use crate::version::find_snapshot;
use crate::{Transaction, column_types, past_types};

impl Transaction {
    /// It commits by itself. The later versions stay until they expire, so this can be undone in the same way.
    pub async fn roll_back_table(&self, name: &TableRef, version: &AsOf) -> Result<()> {
        let catalog = &self.catalog;
        let (turn, pointers) = &catalog.turn_at(&[name]).await?;
        let pointer = &pointers[0];
        if self.folder_of(name).as_ref() != Some(&pointer.folder) {
            return Err(changed_meanwhile(name));
        }
        let attempt = |date: CommitDate| async move {
            let mut update = catalog.begin_update(name, pointer).await?;
            let before = &update.before;
            let snapshot = find_snapshot(before, version)?;
            check_rows_still_fit(before, snapshot)?;
            let previous = catalog.shared.files.storage.url_of(&pointer.metadata);
            let builder =
                changing_at(date.milliseconds.max(before.last_updated_ms()), before.clone(), Some(previous))?;
            let after = built(builder.set_ref(MAIN_BRANCH, main_branch(before, snapshot.snapshot_id())?))?;
            update.write(catalog, after).await?;
            let commit = turn.commit(std::slice::from_ref(&update.path), |root| {
                let fixed = date.fix()?;
                update.apply(catalog, root, Duration::ZERO).map(|()| fixed)
            });
            commit.await.map(drop)
        };
        catalog.shared.commit_dates.commit([TableKey::Folder(pointer.folder.clone())].into(), attempt).await
    }
}

/// The table keeps its present columns. Old rows may not meet a new limit, and have no values for a column that has
/// taken the place of another.
fn check_rows_still_fit(metadata: &TableMetadata, snapshot: &Snapshot) -> Result<()> {
    let then = snapshot.schema(metadata).map_err(refused)?;
    let mut fields = metadata.current_schema().as_struct().fields().iter();
    let has_replaced_column =
        fields.any(|field| then.field_by_id(field.id).is_none() && then.field_by_name(&field.name).is_some());
    // Earlier builds did not record that a column had no limit, only that the columns had changed.
    let has_changed = DatedColumns::last_within(metadata, snapshot.timestamp_ms()..=i64::MAX)?.is_some();
    let may_have_new_limit = has_changed && !column_types::limits(metadata.properties()).is_empty();
    if has_replaced_column
        || !crate::column_fit::still_fits(&then, metadata)
        || may_have_new_limit
        || past_types::restored(metadata, snapshot.sequence_number())?.is_some()
    {
        let error = ErrorKind::Unsupported
            .with("the table's columns have changed, and that version's rows may not fit them");
        return Err(error.with_hint("Use INSERT OVERWRITE with a query FOR VERSION AS OF that version."));
    }
    Ok(())
}
