//! Which stores hold an object.
//!
//! An object's *home* is the store that its path hashes to. Its *places* are its home and the next two stores in the
//! list. It is written to the first places that answer: two of them for a file of a table or of the audit trail, and
//! one for the spool. Readers look in the same order, and a deletion goes to every place. Anything else, such as the
//! catalog's root, has only its home.
//!
//! The catalog may *exclude* a store that is away, and tells every node so. That store then misses writes and
//! deletions. It is not listed, and it answers for no name that may have been used again, until it has caught up.

use crossdock_protocol::Result;
use uuid::Uuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::shard::Shard;
use crate::wire::SPOOL;
use crate::{HISTORY_FOLDER, Storage, TABLES_FOLDER};

/// Stores that are at least this far apart in the list have no object in common.
pub const MAX_PLACES: usize = 3;

/// So many stores, from the first, hold the catalog's root. None of them is ever excluded.
pub const ROOT_STORES: usize = 2;

/// Each of our own writes has a folder that is named by a UUID, and no commit may bring back a file that has left one.
/// Other tools may use a deleted file's name again.
pub fn may_be_reused(path: &str) -> bool {
    must_last(path) && path.split('/').nth(2).is_none_or(|folder| Uuid::try_parse(folder).is_err())
}

fn must_last(path: &str) -> bool {
    matches!(path.split('/').next(), Some(TABLES_FOLDER | HISTORY_FOLDER))
}

pub(crate) fn is_spooled(path: &str) -> bool {
    path.split('/').next() == Some(SPOOL)
}

impl Storage {
    /// The positions of the stores that may hold `path`, its home first.
    pub fn places_of(&self, path: &str) -> Vec<usize> {
        let stores = self.shards.len();
        let count = if must_last(path) || is_spooled(path) { stores.min(MAX_PLACES) } else { 1 };
        (0..stores).cycle().skip(self.home_of(path)).take(count).collect()
    }

    /// The positions of the stores that should hold `path` now: its first places that are not excluded.
    pub fn holders_of(&self, path: &str) -> impl Iterator<Item = usize> + use<> {
        let mut places = self.places_of(path);
        places.retain(|&position| !self.is_excluded(position));
        places.into_iter().take(self.copies_of(path))
    }

    pub(crate) fn copies_of(&self, path: &str) -> usize {
        if must_last(path) { self.shards.len().min(2) } else { 1 }
    }

    /// Names that differ only in a leading number, such as a load's files or a stage's segments, are
    /// dealt to the stores in turn. By hash alone, the fullest of 100 stores would get 18 of 1,000
    /// files, and a scan would wait for it.
    pub(crate) fn home_of(&self, path: &str) -> usize {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        let rest = name.trim_start_matches(|character: char| character.is_ascii_digit());
        let (turn, rest) =
            name[..name.len() - rest.len()].parse::<u32>().map_or((0, name), |turn| (turn, rest));
        let first = xxh3_64_with_seed(rest.as_bytes(), xxh3_64(folder.as_bytes())) >> 1;
        ((first + u64::from(turn)) % self.shards.len() as u64) as usize
    }

    /// A handle for one store alone reaches that store even while it is excluded.
    pub fn is_excluded(&self, position: usize) -> bool {
        self.shards.len() > 1 && *self.shards[position].is_excluded.borrow()
    }

    pub fn excluded_stores(&self) -> Vec<usize> {
        (0..self.shards.len()).filter(|&position| self.is_excluded(position)).collect()
    }

    pub fn set_excluded(&self, position: usize, is_excluded: bool) {
        let shard = &self.shards[position];
        shard.is_excluded.send_replace(is_excluded);
        if !is_excluded {
            shard.superseded.lock().clear();
        }
    }

    /// From now on, a store that could be excluded only counts as away if it answers with another disk. Whoever may
    /// exclude it must heed [`Self::until_disk_is_replaced`].
    pub fn outlasting_new_disks(self) -> Self {
        let stores = self.shards.iter().skip(ROOT_STORES).filter_map(|shard| shard.bulk.as_ref());
        stores.for_each(|bulk| bulk.identity().allow_replacement());
        self
    }

    /// Returns once the store at `position` has last answered with a disk that is not the expected one.
    pub async fn until_disk_is_replaced(&self, position: usize) {
        match &self.shards[position].bulk {
            Some(bulk) => bulk.identity().until_replaced().await,
            None => std::future::pending().await,
        }
    }

    /// A handle with connections of its own, for whichever disk the store at `position` has now.
    pub fn present_disk(&self, position: usize) -> Result<Self> {
        Ok(Self::connect(&[self.shards[position].url.clone()], &self.secret)?.encrypting(self.is_encrypted()))
    }

    /// Expects the disk with that `identity` at `position`. Its store must be excluded, or have caught up.
    pub fn accept_disk(&self, position: usize, identity: u64) {
        self.shards[position].bulk.iter().for_each(|bulk| bulk.identity().accept(identity));
    }

    /// Whether this process has written `path` since the store at `position` was excluded, so that a file of that name
    /// on that store may be an earlier one.
    pub fn is_superseded(&self, position: usize, path: &str) -> bool {
        self.shards[position].superseded.lock().contains(&xxh3_64(path.as_bytes()))
    }

    /// Call it before a write of `path` can land.
    pub(crate) fn note_write(&self, path: &str) {
        for position in self.places_of(path) {
            if self.is_excluded(position) && may_be_reused(path) {
                self.shards[position].superseded.lock().insert(xxh3_64(path.as_bytes()));
            }
        }
    }

    /// Runs a `request` to the store at `position`. If that store is excluded, now or meanwhile, the answer is empty.
    pub(crate) async fn unless_excluded<T: Default>(
        &self,
        position: usize,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            () = self.shards[position].until_excluded(), if self.shards.len() > 1 => Ok(T::default()),
            outcome = request => outcome,
        }
    }
}

impl Shard {
    pub async fn until_excluded(&self) {
        // The sender is our own, so the channel cannot close.
        _ = self.is_excluded.subscribe().wait_for(|&is_excluded| is_excluded).await;
    }
}
