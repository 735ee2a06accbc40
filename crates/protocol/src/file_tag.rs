//! Short names for table files, by which workers are told to drop deleted files from their caches.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The hash of the name of a file's folder, and then that of its own name. A collision only costs a cache miss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileTag(pub u64);

/// All of these are set for a file outside the cluster's tables. Such a file is never deleted alone.
const NAME_BITS: u64 = u32::MAX as u64;

/// Files whose rows no cache may keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deletion {
    Of(HashSet<FileTag>),
    /// Any file of the cluster's tables whose tag lies in `range`, unless it is among the `existing` ones.
    AllBut {
        range: std::ops::RangeInclusive<FileTag>,
        existing: HashSet<FileTag>,
    },
}

impl Deletion {
    pub fn includes(&self, file: FileTag) -> bool {
        match self {
            Self::Of(tags) => tags.contains(&file) || tags.contains(&FileTag(file.0 & !NAME_BITS)),
            Self::AllBut { range, existing } => {
                file.0 & NAME_BITS != NAME_BITS && range.contains(&file) && !existing.contains(&file)
            }
        }
    }
}

impl FileTag {
    /// A file's path and its URL have the same tag.
    pub fn of(path: &str) -> Self {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        // A table's folder is `tables/`, followed by a UUID without hyphens.
        let mut steps = folder.split('/').zip(folder.split('/').skip(1));
        let is_in_table = steps.any(|(parent, child)| parent == "tables" && child.len() == 32);
        let name = if is_in_table { xxh3_64(name.as_bytes()) & NAME_BITS } else { NAME_BITS };
        Self(Self::of_folder(folder).0 | name)
    }

    /// The result stands for all the files that lie directly in the folder.
    pub fn of_folder(path: &str) -> Self {
        let name = path.rsplit('/').next().unwrap_or(path);
        Self(xxh3_64(name.as_bytes()) & !NAME_BITS)
    }
}
