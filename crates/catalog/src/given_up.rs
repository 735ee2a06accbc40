//! Deletes the files of the writes that a restore has given up, so that an expiry erases their rows too.
//!
//! A backup is copied into a bucket beside the later files, and the restored root knows nothing of those. They stay until
//! versions of their table next expire, so that a restore which was a mistake destroys nothing by itself.

use std::collections::BTreeMap;

use crossdock_protocol::Result;
use crossdock_storage::may_be_reused;

use crate::Shared;
use crate::foreign_files::FileSet;
use crate::sweep::{Chore, delete_waste_in};

/// Returns whether the table has no such writes left. The expiry at `revision` has deleted all of its own waste.
pub(crate) async fn delete_writes(shared: &Shared, table_folder: &str, revision: u64) -> Result<bool> {
    let Shared { files, ledger, writers, .. } = shared;
    // A write is in the root before it has any file. So a root that is taken after the listing knows all of this history's.
    let listed = files.storage.list(table_folder).await?;
    let root = ledger.root();
    let awaits_expiry =
        root.chores.values().any(|chore| chore.expiry_in(table_folder).is_some_and(|at| at != revision));
    let Some(pointer) = root.pointer_in(table_folder).filter(|_| !awaits_expiry) else { return Ok(false) };
    let live = FileSet::of_table(files, &pointer.metadata).await?;
    let metadata = files.metadata(&pointer.metadata).await?;
    let logged = FileSet::of(metadata.metadata_log().iter().map(|entry| entry.metadata_file.as_str()));

    let mut is_needed = BTreeMap::<String, bool>::new();
    for file in listed.iter().filter(|file| !may_be_reused(&file.path)) {
        let folder = file.path.split('/').take(3).collect::<Vec<_>>().join("/");
        *is_needed.entry(folder).or_default() |= live.contains(&file.path) || logged.contains(&file.path);
    }
    for (folder, is_needed) in is_needed {
        if !is_needed && !root.chores.contains_key(&folder) && !writers.is_using(&folder) {
            delete_waste_in(shared, &folder, &Chore::Abandoned).await?;
        }
    }
    Ok(true)
}
