//! Short names for table files, by which workers are told to drop deleted files from their caches.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The hash of the name of a file's folder, and then that of its own name. A collision only costs a cache miss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileTag(pub u64);

const NAME_BITS: u64 = u32::MAX as u64;

impl FileTag {
    /// A file's path and its URL have the same tag.
    pub fn of(path: &str) -> Self {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        Self(Self::of_folder(folder).0 | (xxh3_64(name.as_bytes()) & NAME_BITS))
    }

    /// The result stands for all the files that lie directly in the folder.
    pub fn of_folder(path: &str) -> Self {
        let name = path.rsplit('/').next().unwrap_or(path);
        Self(xxh3_64(name.as_bytes()) & !NAME_BITS)
    }

    pub fn is_among(self, tags: &HashSet<Self>) -> bool {
        tags.contains(&self) || tags.contains(&Self(self.0 & !NAME_BITS))
    }
}
