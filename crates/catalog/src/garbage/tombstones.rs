//! Remembers which files of a dropped table have been deleted from a bucket, so that none is deleted twice.
//!
//! The table's folder is watched for an hour, for the files of stalled writers. That is also the hour in which an operator
//! who regrets the drop copies a backup into the bucket, which unlike our stores is never stopped for that. Until the
//! root is copied too, only its name tells a restored file from a late one: we have deleted it before.

use std::collections::HashSet;

use crossdock_protocol::Result;
use crossdock_storage::Storage;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const TOMBSTONES_FOLDER: &str = "catalog/dropped";

/// The hashes of the paths that have been deleted for one drop.
pub(crate) struct Tombstone {
    store: Storage,
    path: String,
    deleted: HashSet<[u8; 8]>,
}

impl Tombstone {
    /// The `revision` of the drop is part of the name, since a table that was restored may be dropped again.
    pub async fn read(storage: &Storage, table_folder: &str, revision: u64) -> Result<Self> {
        let store = storage.store(0);
        let path = format!("{TOMBSTONES_FOLDER}/{}@{revision}", table_folder.replace('/', "@"));
        let (bytes, _) = store.get_versioned(&path).await?.unzip();
        let deleted = bytes.unwrap_or_default().as_chunks().0.iter().copied().collect();
        Ok(Self { store, path, deleted })
    }

    pub fn contains(&self, path: &str) -> bool {
        self.deleted.contains(&hash_of(path))
    }

    /// Call it once the files at `paths` have been deleted.
    pub async fn add(mut self, paths: &[String]) -> Result<()> {
        self.deleted.extend(paths.iter().map(|path| hash_of(path)));
        self.store.put(&self.path, self.deleted.into_iter().flatten().collect()).await
    }
}

/// The folder of each table that has a tombstone, with the tombstone's path.
pub(crate) async fn list(storage: &Storage) -> Result<Vec<(String, String)>> {
    let folder_of = |path: &str| {
        let (folder, revision) = path.strip_prefix(TOMBSTONES_FOLDER)?.strip_prefix('/')?.rsplit_once('@')?;
        revision.parse::<u64>().is_ok().then(|| folder.replace('@', "/"))
    };
    let files = storage.store(0).list(TOMBSTONES_FOLDER).await?;
    Ok(files.into_iter().filter_map(|file| Some((folder_of(&file.path)?, file.path))).collect())
}

fn hash_of(path: &str) -> [u8; 8] {
    xxh3_64(path.as_bytes()).to_le_bytes()
}
