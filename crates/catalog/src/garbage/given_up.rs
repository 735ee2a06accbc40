//! Finds the writes that a restore has given up, whose rows no expiry can erase.
//!
//! A backup is copied into a bucket beside the later files, and the restored root knows nothing of those. Only a listing
//! shows them, and nothing is deleted on the word of a listing. So they are named, and the operator deletes them.

use std::collections::BTreeSet;

use crossdock_protocol::{Epoch, ErrorKind, Result};
use crossdock_table_format::errors::unless_gone;
use itertools::Itertools;

use crate::Catalog;
use crate::garbage::sweep::{Chore, holds_rows};
use crate::other_clients::foreign_files::{FileSet, write_folder_of};

const MAX_NAMED_FOLDERS: usize = 100;

impl Catalog {
    /// Fails while the table in `table_folder` has such writes.
    pub async fn check_no_write_was_given_up(&self, table_folder: &str) -> Result<()> {
        if !self.was_restored_since(Epoch(0)) {
            return Ok(());
        }
        let mut folders = self.unnamed_writes(table_folder).await?;
        if !folders.is_empty() {
            // The sweeper may have deleted a folder, and forgotten it, between the listing and the look at the root.
            folders = &folders & &self.unnamed_writes(table_folder).await?;
        }
        if folders.is_empty() {
            return Ok(());
        }
        // A successor's writes are in no version that this coordinator knows.
        self.shared.ledger.confirm_current().await?;
        let named = folders.iter().take(MAX_NAMED_FOLDERS).map(|folder| format!("{folder}/")).join(", ");
        let rest = match folders.len().saturating_sub(MAX_NAMED_FOLDERS) {
            0 => String::new(),
            count => format!(", and {count} more"),
        };
        let message = format!(
            "a restore has left writes that no version names, and no expiry would erase: {named}{rest}"
        );
        let hint = "Nothing has expired. If the restore is final, delete these folders from the store, and call this again.";
        Err(ErrorKind::HasDependents.with(message).with_hint(hint))
    }

    /// A folder counts as needed by what the metadata names. The listing may lack files, so it cannot be asked that.
    async fn unnamed_writes(&self, table_folder: &str) -> Result<BTreeSet<String>> {
        let files = &self.shared.files;
        // A write is in the root before it has any file. So a root that is taken after the listing knows all of its own.
        let listed = files.storage.list(table_folder).await?;
        let root = self.shared.ledger.root();
        let Some(pointer) = root.pointer_in(table_folder) else { return Ok(BTreeSet::new()) };
        let metadata = files.metadata(&pointer.metadata).await?;
        let logged = metadata.metadata_log().iter().map(|entry| entry.metadata_file.as_str());
        let mut named = vec![FileSet::of_table(files, &pointer.metadata).await?, FileSet::of(logged).into()];
        for (before, chore) in &root.chores {
            if let Chore::Expired { successor, table_folder: folder, .. } = chore
                && folder == table_folder
            {
                named.extend(unless_gone(self.expired_files(table_folder, before, successor).await)?);
            }
        }
        // A manifest has the bounds of its files' columns.
        let with_values = listed.iter().filter(|file| holds_rows(&file.path) || file.path.ends_with(".avro"));
        let is_known = |folder: &str| {
            root.chores.contains_key(folder)
                || self.shared.writers.is_using(folder)
                || named.iter().any(|files| files.has_a_file_in(folder))
        };
        let folders = with_values.filter_map(|file| write_folder_of(&file.path));
        Ok(folders.filter(|folder| !is_known(folder)).map(str::to_owned).collect())
    }
}
