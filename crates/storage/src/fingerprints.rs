//! Passes over a copy that was damaged before its store took its checksums.
//!
//! A store that has lost a file's checksums takes them again from what it finds. Another tool's file has none inside,
//! so only another store's can show the damage. Such a copy is served only once it has been compared with that twin.
//! If they agree, both stores record it, and from then on each can serve the file alone.

use crossdock_protocol::{Error, ErrorKind, Result};
use futures::future::{BoxFuture, join};
use object_store::{Attribute, GetOptions};

use crate::progress::Direction;
use crate::wire::{FINGERPRINT_METADATA, LATE_METADATA};
use crate::{Storage, TABLES_FOLDER, may_be_reused};

/// Identifies the bytes of which a store has taken its checksums, whatever has become of them since.
pub struct Fingerprint {
    pub hash: String,
    /// Whether they were taken from the disk, and not as the file arrived, and no other copy has confirmed them.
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

    /// Reads the copy at `position`. If its checksums are late, it fails with `Corrupt` if the twin differs, and with
    /// `StoreUnavailable` if a store that may have the twin is away.
    pub(crate) async fn read_unless_contradicted<'a, T>(
        &self,
        position: usize,
        path: &str,
        read: &(dyn Fn(usize) -> BoxFuture<'a, Result<Option<T>>> + Sync),
    ) -> Result<Option<T>> {
        let (found, own) = join(read(position), self.fingerprint_in(position, path)).await;
        let (Some(found), own) = (found?, own?) else { return Ok(None) };
        match own {
            Some(own) if own.is_late => self.compare(path, position, &own).await?,
            Some(_) => {}
            // This store can take no checksums of the file, so a copy that has them is better.
            None => {
                for twin in self.places_of_twin(position, path) {
                    let checked = async {
                        self.fingerprint_in(twin, path).await.ok()??;
                        read(twin).await.ok()?
                    };
                    if let Some(checked) = self.unless_away(twin, checked).await.flatten() {
                        return Ok(Some(checked));
                    }
                }
            }
        }
        Ok(Some(found))
    }

    /// The twin moves to a spare place while a store is excluded. That store counts too, since it may hold the only sound copy.
    fn places_of_twin(&self, position: usize, path: &str) -> Vec<usize> {
        let mut places = self.places_of(path);
        places.retain(|&other| other != position && self.relies_on_store(other, path));
        places
    }

    async fn unless_away<T>(&self, position: usize, request: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.shards[position].until_away(Direction::Read) => None,
            answer = request => Some(answer),
        }
    }

    /// Succeeds if another copy agrees with the late checksums of that at `position`, or if no store has another.
    async fn compare(&self, path: &str, position: usize, own: &Fingerprint) -> Result<()> {
        let mut outcome = Ok(());
        for twin in self.places_of_twin(position, path) {
            match self.unless_away(twin, self.fingerprint_in(twin, path)).await {
                Some(Ok(Some(theirs))) if theirs == *own => {
                    for bulk in [position, twin].into_iter().filter_map(|at| self.shards[at].bulk.as_ref()) {
                        // A store that cannot record it, as on a full disk, has its copy compared at the next read too.
                        self.unless_away(twin, bulk.confirm(path, &own.hash)).await;
                    }
                    return Ok(());
                }
                Some(Ok(Some(_))) => outcome = Err(contradicted(path)),
                Some(Ok(None)) => {}
                Some(Err(_)) | None => outcome = outcome.and(Err(uncompared(path))),
            }
        }
        outcome
    }
}

fn contradicted(path: &str) -> Error {
    ErrorKind::Corrupt
        .with(format!("the two copies of {path} differ"))
        .with_hint("Delete the damaged one from its store's folder.")
}

fn uncompared(path: &str) -> Error {
    ErrorKind::StoreUnavailable
        .with(format!("{path} had lost its checksums, and the store with its other copy is away"))
        .with_hint(
            "Start that store again, so that the two can be compared. If its disk is lost, start it empty.",
        )
}
