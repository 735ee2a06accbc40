//! Lets other Iceberg clients delete a table's files, but never one that a version still needs.
//!
//! A client that could delete a live file could also write another under its name, and one version
//! would then have two answers.

use std::collections::HashSet;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::Files;
use crate::sweep::Chore;
use crate::version::CONCURRENT_READS;
use crate::{Catalog, reused_names};

/// Hashes of files' names.
pub(crate) struct FileSet(HashSet<u64>);

impl Catalog {
    /// `path` lies in `table_folder`. Fails with `Forbidden` if the file is live.
    pub async fn delete_foreign_file(&self, table_folder: &str, path: &str) -> Result<()> {
        let files = &self.shared.files;
        // The long part is done first, and is then found in the cache while commits are held back.
        self.live_files_in(table_folder).await?;
        let _turn = self.shared.ledger.table_turn([table_folder.to_owned()].into()).await?;
        let live = self.live_files_in(table_folder).await?;
        // A table that was dropped without its files has no versions, but a query may still be reading one.
        let is_read = || self.shared.ledger.is_pinned_before(table_folder, u64::MAX);
        if live.is_none() && is_read() {
            return Ok(());
        }
        if live.is_some_and(|live| live.contains(&files.storage.url_of(path))) {
            return Err(ErrorKind::Forbidden.with(format!("{path} belongs to a version of its table")));
        }
        // Running queries may hold a version that has just gone. The sweeper deletes its files after them.
        let chores = &self.shared.ledger.root().chores;
        let is_dropped = matches!(chores.get(table_folder), Some(Chore::Dropped { .. }));
        if is_dropped || chores.values().any(|chore| chore.expiry_in(table_folder).is_some()) {
            return Ok(());
        }
        // An open transaction may have yet to read the metadata of its snapshot.
        if self.shared.ledger.is_pinned(path) {
            self.shared.writers.forget_metadata(table_folder, vec![files.storage.url_of(path)]);
            return Ok(());
        }
        reused_names::delete(vec![(files.storage.clone(), path.to_owned())], self.confirm_epoch()).await?;
        match files.storage.store_count() {
            1 => Ok(()),
            _ => self.shared.ledger.commit_deletions(|_| Ok(())).await,
        }
    }

    /// `None` if no table is in that folder.
    async fn live_files_in(&self, table_folder: &str) -> Result<Option<Arc<FileSet>>> {
        let root = self.shared.ledger.root();
        let Some(pointer) = root.pointer_in(table_folder) else { return Ok(None) };
        let load = FileSet::of_table(&self.shared.files, &pointer.metadata);
        self.shared.live_files.get_or_load(pointer.metadata.clone(), load).await.map(Some)
    }
}

impl FileSet {
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.map(|name| xxh3_64(name.as_bytes())).collect())
    }

    /// The URLs of every file that some version of a table needs.
    async fn of_table(files: &Files, metadata_path: &str) -> Result<Arc<Self>> {
        let metadata = files.metadata(metadata_path).await?;
        let mut live = Self(HashSet::new());
        live.insert(&files.storage.url_of(metadata_path));
        let mut lists = Vec::new();
        for snapshot in metadata.snapshots() {
            live.insert(snapshot.manifest_list());
            lists.push(files.manifest_list(snapshot));
        }
        let mut lists = stream::iter(lists).buffer_unordered(CONCURRENT_READS);
        while let Some(list) = lists.try_next().await? {
            for listed in list {
                if live.insert(&listed.manifest_path) {
                    let manifest = files.manifest(&listed).await?;
                    manifest.files.iter().for_each(|file| _ = live.insert(&file.url));
                }
            }
        }
        Ok(Arc::new(live))
    }

    fn insert(&mut self, url: &str) -> bool {
        self.0.insert(xxh3_64(url.as_bytes()))
    }

    pub fn contains(&self, url: &str) -> bool {
        self.0.contains(&xxh3_64(url.as_bytes()))
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * (size_of::<u64>() + 1)
    }
}
