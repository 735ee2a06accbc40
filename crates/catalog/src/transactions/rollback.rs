//! Makes an earlier version of a table its current one again.

use std::time::Duration;

use crossdock_plan::{AsOf, Extension, SqlType, TableRef, innermost};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::builder::{built, changing_at};
use crossdock_table_format::errors::refused;
use crossdock_table_format::layout::columns_of;
use crossdock_table_format::metadata::main_branch;
use crossdock_table_format::names::{changed_meanwhile, quoted};
use crossdock_table_format::past_types::{self, DatedColumns};
use crossdock_table_format::version::find_snapshot;
use iceberg::spec::{MAIN_BRANCH, Schema, Snapshot, TableMetadata};
use parking_lot::Mutex;

use crate::Transaction;
use crate::transactions::commit_dates::{CommitDate, TableKey};
use crate::transactions::transaction::Watch;

impl Transaction {
    /// It commits by itself. The later versions stay until they expire, so this can be undone in the same way.
    pub async fn roll_back_table(&mut self, name: &TableRef, version: &AsOf) -> Result<()> {
        let (catalog, changes) = (&self.catalog.clone(), &self.changes.clone());
        let committed = &Mutex::new(None);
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
                changes.check_watched(root)?;
                let fixed = date.fix()?;
                update.apply(catalog, root, Duration::ZERO)?;
                *committed.lock() = root.pointer_in(&pointer.folder).cloned();
                Ok(fixed)
            });
            commit.await.map(drop)
        };
        catalog
            .shared
            .commit_dates
            .commit([TableKey::Folder(pointer.folder.clone())].into(), attempt)
            .await?;
        // A transaction does not conflict with its own change.
        if let (Some(watch), Some(after)) = (changes.watched.get(&pointer.folder), committed.lock().take()) {
            self.changes_mut()?
                .watched
                .insert(pointer.folder.clone(), Watch { pointer: after, ..watch.clone() });
        }
        Ok(())
    }

    /// For a transaction that keeps its snapshot after it has rolled the table back. That snapshot lacks its own change.
    pub fn note_outdated_by_rollback(&mut self, name: &TableRef) {
        let folder = self.folder_of(name);
        self.rolled_back.extend(folder);
    }

    pub(crate) fn check_not_outdated_by_rollback(&self, name: &TableRef, folder: &str) -> Result<()> {
        if name.version.is_none() && self.rolled_back.contains(folder) {
            let message =
                format!("this transaction's snapshot is older than its rollback of {}", quoted(name));
            let hint = "The rollback has committed. Send it by itself.";
            return Err(ErrorKind::Unsupported.with(message).with_hint(hint));
        }
        Ok(())
    }
}

/// The table keeps its present columns. Old rows may not meet a new limit, and have no values for a column that has
/// taken the place of another.
pub(crate) fn check_rows_still_fit(metadata: &TableMetadata, snapshot: &Snapshot) -> Result<()> {
    let then = snapshot.schema(metadata).map_err(refused)?;
    let mut fields = metadata.current_schema().as_struct().fields().iter();
    let has_replaced_column =
        fields.any(|field| then.field_by_id(field.id).is_none() && then.field_by_name(&field.name).is_some());
    if has_replaced_column
        || !crossdock_table_format::column_fit::still_fits(&then, metadata)
        || DatedColumns::may_hide_new_limit(metadata, snapshot.timestamp_ms())
        || has_narrower_type(metadata, snapshot, &then)?
    {
        let error = ErrorKind::Unsupported
            .with("the table's columns have changed, and that version's rows may not fit them");
        return Err(error.with_hint("Use INSERT OVERWRITE with a query FOR VERSION AS OF that version."));
    }
    Ok(())
}

/// Whether a column now refuses a value that it could hold in `snapshot`, whose schema is `then`.
fn has_narrower_type(metadata: &TableMetadata, snapshot: &Snapshot, then: &Schema) -> Result<bool> {
    let Some(past) = past_types::restored(metadata, snapshot.sequence_number())? else { return Ok(false) };
    let old_columns = columns_of(&past, then)?;
    Ok(columns_of(metadata, metadata.current_schema())?.iter().any(|new| {
        old_columns.iter().any(|old| old.field_id == new.field_id && !holds_all(&new.sql_type, &old.sql_type))
    }))
}

/// Iceberg's own types are only ever widened, so this compares what the properties add to them.
fn holds_all(new: &SqlType, old: &SqlType) -> bool {
    let has_fitting_kind = match [new, old].map(|of| Extension::of(innermost(&of.data_type))) {
        [None | Some(Extension::Varchar), _] | [Some(Extension::Char(_)), Some(Extension::Char(_))] => true,
        [new, old] => new == old,
    };
    has_fitting_kind && new.modifier.is_none_or(|limit| limit.holds(old.modifier))
}
