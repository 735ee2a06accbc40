//! Passes over a copy that was damaged before its store took its checksums.
//!
//! A store that has lost a file's checksums takes them again from what it finds. Another tool's file has none inside,
//! so only another store's can show the damage.

use crossdock_protocol::{ErrorKind, Result};
use futures::future::{BoxFuture, join};
use object_store::{Attribute, GetOptions};

use crate::progress::Direction;
use crate::wire::{FINGERPRINT_METADATA, LATE_METADATA};
use crate::{Storage, TABLES_FOLDER, may_be_reused};

/// Identifies the bytes of which a store has taken its checksums, whatever has become of them since.
pub struct Fingerprint {
    pub hash: String,
    /// Whether they were taken from the disk, and not as the file arrived.
    pub is_late: bool,
}

impl PartialEq for Fingerprint {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Storage {
    /// That of a table file on a single store. `None` if the store lacks the file, or keeps no checksums of it.
    pub async fn fingerprint(&self, path: &str) -> Result<Option<Fingerprint>> {
        self.fingerprint_in(self.home_of(path), path).await
    }

    async fn fingerprint_in(&self, position: usize, path: &str) -> Result<Option<Fingerprint>> {
        let (shard, location) = (&self.shards[position], crate::parse(path)?);
        let head = || async {
            let object = match shard.objects.get_opts(&location, GetOptions::new().with_head(true)).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found?,
            };
            let metadata = |name: &'static str| object.attributes.get(&Attribute::Metadata(name.into()));
            let is_late = metadata(LATE_METADATA).is_some();
            Ok(metadata(FINGERPRINT_METADATA).map(|hash| Fingerprint { hash: hash.to_string(), is_late }))
        };
        shard.retry(self.read(0), path, head).await
    }

    /// Whether only the checksums of the store at `position` protect its copy of `path`.
    pub(crate) fn relies_on_store(&self, position: usize, path: &str) -> bool {
        self.shards[position].bulk.is_some() && path.starts_with(TABLES_FOLDER) && may_be_reused(path)
    }

    /// A handle that reads `path` only from the store at `position`. It still refuses a copy that another contradicts.
    pub fn copy_at(&self, position: usize, path: &str) -> Self {
        match self.relies_on_store(position, path) {
            true => Self { only_place: Some(position), ..self.clone() },
            false => self.store(position),
        }
    }

    /// Reads the copy at `position`, and fails with `Corrupt` if nothing vouches for it and another contradicts it.
    pub(crate) async fn read_unless_contradicted<'a, T>(
        &self,
        position: usize,
        path: &str,
        read: &(dyn Fn(usize) -> BoxFuture<'a, Result<Option<T>>> + Sync),
    ) -> Result<Option<T>> {
        let (found, own) = join(read(position), self.fingerprint_in(position, path)).await;
        let (Some(found), own) = (found?, own?) else { return Ok(None) };
        let other =
            self.holders_of(path).find(|&other| other != position && self.relies_on_store(other, path));
        let Some(other) = other.filter(|_| own.as_ref().is_none_or(|own| own.is_late)) else {
            return Ok(Some(found));
        };
        let better = async {
            match (own, self.fingerprint_in(other, path).await.ok().flatten()) {
                (Some(own), Some(theirs)) if own != theirs => {
                    let error = ErrorKind::Corrupt.with(format!("the two copies of {path} differ"));
                    Err(error.with_hint("Delete the damaged one from its store's folder."))
                }
                (None, Some(_)) => Ok(read(other).await.ok().flatten()),
                _ => Ok(None),
            }
        };
        tokio::select! {
            biased;
            () = self.shards[other].until_away(Direction::Read) => Ok(Some(found)),
            better = better => Ok(better?.or(Some(found))),
        }
    }
}
