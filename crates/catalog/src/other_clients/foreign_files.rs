//! Lets other Iceberg clients delete a table's files, but never one that a version still needs.
//!
//! A client that could delete a live file could also write another under its name, and one version
//! would then have two answers.

use std::collections::HashSet;
use std::sync::Arc;

use crossdock_protocol::Result;
use crossdock_storage::TABLES_FOLDER;
use crossdock_table_format::archive::Archive;
use crossdock_table_format::errors::unless_gone;
use crossdock_table_format::files::{Files, METADATA_SUFFIX};
use crossdock_table_format::limits::CONCURRENT_READS;
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::Catalog;
use crate::garbage::reused_names;
use crate::garbage::sweep::Chore;
use crate::paths::name_of;

/// In each table's folder, for the parts of unfinished uploads. Those can be replaced and deleted at any time.
pub const PARTS_FOLDER: &str = "uploads";

/// Hashes of files' [names](name_of), and of the folders of their writes.
pub(crate) struct FileSet(HashSet<u64>);

impl Catalog {
    /// `paths` lie in `table_folder`. Returns those that are refused because they are live.
    pub async fn delete_foreign_files(&self, table_folder: &str, paths: Vec<String>) -> Result<Vec<String>> {
        let storage = &self.shared.files.storage;
        // The long part is done first, and is then found in the cache while commits are held back.
        self.live_files_in(table_folder).await?;
        let _turn = self.shared.ledger.table_turn([table_folder.to_owned()].into()).await?;
        let live = self.live_files_in(table_folder).await?;
        // A table that was dropped without its files has no versions, but a query may still be reading one.
        let is_read = live.is_none() && self.shared.ledger.is_pinned_before(table_folder, u64::MAX);
        let root = self.shared.ledger.root();
        let is_dropped = matches!(root.chores.get(table_folder), Some(Chore::Dropped { .. }));
        let is_live = |path: &String| live.as_ref().is_some_and(|live| live.contains(&storage.url_of(path)));
        let (refused, mut waste): (Vec<_>, Vec<_>) = paths.into_iter().partition(is_live);
        if is_read || is_dropped {
            return Ok(refused);
        }
        // Running queries may hold a version that has just gone. The sweeper deletes its files after them, and finds
        // those by the table's earlier metadata.
        for (before, chore) in &root.chores {
            if let Chore::Expired { successor, table_folder: folder, .. } = chore
                && folder == table_folder
                && !waste.is_empty()
            {
                // If the sweeper is deleting what names them, they are not known.
                let expired = unless_gone(self.expired_files(table_folder, before, successor).await)?;
                let is_unexpired =
                    |path: &str| expired.as_ref().is_some_and(|expired| !expired.contains(path));
                waste.retain(|path| is_unexpired(path) && !path.ends_with(METADATA_SUFFIX));
            }
        }
        // An open transaction may have yet to read the metadata of its snapshot.
        for pinned in waste.extract_if(.., |path| self.shared.ledger.is_pinned(path)) {
            self.shared.writers.forget_metadata(table_folder, vec![storage.url_of(&pinned)]);
        }
        if !waste.is_empty() {
            reused_names::delete_from_table(storage, &waste, &self.shared.ledger).await?;
            if storage.store_count() > 1 {
                self.shared.ledger.commit_deletions(|_| Ok(())).await?;
            }
        }
        Ok(refused)
    }

    /// `None` if no table is in that folder.
    pub(crate) async fn live_files_in(&self, table_folder: &str) -> Result<Option<Arc<FileSet>>> {
        let root = self.shared.ledger.root();
        let Some(pointer) = root.pointer_in(table_folder) else { return Ok(None) };
        let load = FileSet::of_table(&self.shared.files, &pointer.metadata);
        self.shared.live_files.get_or_load(pointer.metadata.clone(), load).await.map(Some)
    }
}

impl FileSet {
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let mut set = Self(HashSet::new());
        names.for_each(|name| _ = set.insert(name));
        set
    }

    /// The URLs of every file that some version of a table needs.
    pub async fn of_table(files: &Files, metadata_path: &str) -> Result<Arc<Self>> {
        let (metadata, json) = files.metadata_with_json(metadata_path).await?;
        let mut live = Self(HashSet::new());
        for path in Archive::of(&json)?.paths().chain([metadata_path]) {
            live.insert(&files.storage.url_of(path));
        }
        let snapshots: Vec<_> = metadata.snapshots().collect();
        // Each group is read to its end before any manifest. A read that was set aside would keep its place in the
        // store's queue, and every later one would wait behind it.
        for group in snapshots.chunks(CONCURRENT_READS) {
            let mut lists = Vec::new();
            for snapshot in group {
                live.insert(snapshot.manifest_list());
                lists.push(files.manifest_list(snapshot));
            }
            let manifests: Vec<_> = try_join_all(lists).await?.into_iter().flatten().collect();
            for listed in manifests {
                if live.insert(&listed.manifest_path) {
                    let manifest = files.manifest(&listed).await?;
                    manifest.files.iter().for_each(|file| _ = live.insert(&file.url));
                }
            }
        }
        Ok(Arc::new(live))
    }

    fn insert(&mut self, url: &str) -> bool {
        self.0.extend(write_folder_of(name_of(url)).map(hash_of));
        self.0.insert(hash_of(url))
    }

    pub fn has_a_file_in(&self, write_folder: &str) -> bool {
        self.contains(write_folder)
    }

    pub fn contains(&self, url: &str) -> bool {
        self.0.contains(&hash_of(url))
    }

    pub fn memory_bytes(&self) -> usize {
        /// A cache holds the path of its metadata twice.
        const KEY_BYTES: usize = 512;
        KEY_BYTES + self.0.capacity() * (size_of::<u64>() + 1)
    }
}

/// `None` unless the file at `path` is of one of our own writes, each of which has a folder that is named by a UUID.
pub(crate) fn write_folder_of(path: &str) -> Option<&str> {
    let (end, _) = path.match_indices('/').nth(2)?;
    (path.starts_with(TABLES_FOLDER) && !crossdock_storage::may_be_reused(path)).then(|| &path[..end])
}

fn hash_of(url: &str) -> u64 {
    xxh3_64(name_of(url).as_bytes())
}
