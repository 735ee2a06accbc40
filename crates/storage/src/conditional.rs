//! Writes that succeed only if nobody else got there first.
//!
//! A write whose answer is lost may have landed, and its retry would then fail the condition
//! against itself. So after a retry the object is read back. If it holds our bytes, we won. If it
//! holds others, ours may have landed and been replaced since, and the outcome is reported as
//! unknown (`StoreUnavailable`). So is any other failure after a try that got no answer, since that try
//! may still be on its way. Every other kind of error therefore means that nothing was written.
//! **Rival writers must never write identical bytes**; a random token in the object ensures that.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use http::header::IF_MATCH;
use object_store::client::HttpRequestBody;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};

use crate::retry::Demand;
use crate::shard::Shard;
use crate::{Storage, parse};

const REREADS: usize = 2;
const REREAD_PAUSE: Duration = Duration::from_millis(20);

/// Identifies one write of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(UpdateVersion);

impl Version {
    /// Which life of one of our stores gave this version. `None` for another service.
    pub fn incarnation(&self) -> Option<u64> {
        crate::wire::incarnation_of(self.0.e_tag.as_ref()?)
    }
}

/// An object as it was at one moment. Its name may since have been given to another.
pub struct Sighting {
    storage: Storage,
    path: String,
    /// The position of each store that had it, and its tag there.
    copies: Vec<(usize, Option<String>)>,
}

impl Sighting {
    /// Those of the stores that had the object, in the order of its places.
    pub(crate) fn positions(&self) -> impl Iterator<Item = usize> {
        self.copies.iter().map(|&(position, _)| position)
    }

    /// Leaves the copies on the stores at these positions out of the deletion.
    pub(crate) fn spare(&mut self, positions: &[usize]) {
        self.copies.retain(|(position, _)| !positions.contains(position));
    }

    /// Spares an object that has been written under the same name since. An S3 service cannot tell one with the same
    /// bytes, and some take no condition on a delete. Returns whether a try went unanswered, and so may yet arrive.
    pub async fn delete(&self) -> Result<bool> {
        let was_unanswered = AtomicBool::new(false);
        let deletions = self.copies.iter().map(|(position, tag)| {
            let shard = &self.storage.shards[*position];
            self.storage.unless_lost(*position, self.delete_copy(shard, tag.as_deref(), &was_unanswered))
        });
        join_all(deletions).await.into_iter().collect::<Result<()>>()?;
        Ok(was_unanswered.into_inner())
    }

    async fn delete_copy(&self, shard: &Shard, tag: Option<&str>, was_unanswered: &AtomicBool) -> Result<()> {
        let explain = |error| {
            let error = shard.explain(&self.path, &error);
            was_unanswered.fetch_or(error.kind == ErrorKind::StoreUnavailable, Relaxed);
            error
        };
        if let Some((bucket, tag)) = shard.bucket.as_ref().zip(tag) {
            let location = parse(&format!("{}{}", bucket.key_prefix, self.path))?;
            let request = http::Request::delete("/").header(IF_MATCH, tag).body(HttpRequestBody::empty());
            let request = request.map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
            let delete = || bucket.send(shard, request.clone(), &location, Vec::new()).map_err(explain);
            match shard.persist(self.storage.write(0), delete).await {
                Err(error) if error.kind == ErrorKind::Configuration => {}
                outcome => return outcome.map(drop),
            }
        }
        let location = parse(&self.path)?;
        shard.persist(self.storage.write(0), || shard.objects.delete(&location).map_err(explain)).await
    }
}

impl Storage {
    /// Notes which object is at `path` now, so that it can be deleted however much later.
    pub async fn sight(&self, path: &str) -> Result<Sighting> {
        let looks = self.places_of(path).into_iter().map(|position| {
            let look = self.find_in(position, path).map_ok(move |found| Some((position, found?.e_tag)));
            self.unless_excluded(position, look)
        });
        let copies = try_join_all(looks).await?.into_iter().flatten().collect();
        Ok(Sighting { storage: self.clone(), path: path.to_owned(), copies })
    }

    /// Fails if the service takes a write whose condition does not hold. Some accept the headers and ignore them.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        const PATH: &str = "catalog/conditions";
        let (shard, location) = self.locate(PATH)?;
        if shard.bucket.is_none() || shard.bulk.is_some() {
            return Ok(());
        }
        self.put(PATH, "probe".into()).await?;
        let stale = UpdateVersion { e_tag: Some(format!("\"{:032}\"", 0)), version: None };
        for (header, mode) in [("If-None-Match", PutMode::Create), ("If-Match", PutMode::Update(stale))] {
            let write = || shard.objects.put_opts(&location, "probe".into(), mode.clone().into());
            match shard.retry(self.write(0), PATH, write).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                Err(error) => return Err(error),
                Ok(_) => {
                    let message = format!(
                        "store {} ignores {header}, so two coordinators could overwrite each other's commits",
                        shard.url
                    );
                    return Err(ErrorKind::Configuration
                        .with(message)
                        .with_hint("Use a service that supports conditional writes."));
                }
            }
        }
        Ok(())
    }

    /// `None` if there is no such object.
    pub async fn get_versioned(&self, path: &str) -> Result<Option<(Bytes, Version)>> {
        self.get_unless_known(path, None, Demand { has_other_copies: false, ..self.read(0) }).await
    }

    /// Like [`Self::get_versioned`], for an object that has a checksum, and a copy on any second store. One that the disk
    /// fails to read time after time, while it takes writes, comes back empty, so that it is replaced like a damaged one.
    /// The store sends no bytes if it still has the `known` version.
    pub async fn get_again(
        &self,
        path: &str,
        known: Option<&(Bytes, Version)>,
    ) -> Result<Option<(Bytes, Version)>> {
        self.get_or_empty(path, known, self.read(0)).await
    }

    /// Like [`Self::get_versioned`], for an object whose content may be lost. One that is unreadable comes back empty.
    pub async fn get_dispensable(&self, path: &str) -> Result<Option<(Bytes, Version)>> {
        self.get_or_empty(path, None, Demand { has_other_copies: true, ..self.read(0) }).await
    }

    async fn get_or_empty(
        &self,
        path: &str,
        known: Option<&(Bytes, Version)>,
        demand: Demand,
    ) -> Result<Option<(Bytes, Version)>> {
        let mut versions = Vec::new();
        loop {
            match self.get_unless_known(path, known, demand).await {
                Err(error) if error.kind == ErrorKind::Io => {}
                outcome => return outcome,
            }
            self.until_disk_works(self.locate(path)?.0).await?;
            let Some(found) = self.find(path).await? else { return Ok(None) };
            let version = Version(UpdateVersion { e_tag: found.e_tag, version: None });
            versions.retain(|earlier| *earlier == version);
            if versions.len() == REREADS {
                return Ok(Some((Bytes::new(), version)));
            }
            versions.push(version);
            tokio::time::sleep(REREAD_PAUSE).await;
        }
    }

    /// A disk that takes no write has failed as a whole. That is an outage, and says nothing of any one object.
    async fn until_disk_works(&self, shard: &Shard) -> Result<()> {
        const PATH: &str = "catalog/disk-probe";
        let (location, demand) = (parse(PATH)?, Demand { has_other_copies: false, ..self.write(0) });
        match shard.retry(demand, PATH, || shard.objects.put(&location, "probe".into())).await {
            Err(error) if error.kind != ErrorKind::DiskFull => Err(error),
            _ => Ok(()),
        }
    }

    async fn get_unless_known(
        &self,
        path: &str,
        known: Option<&(Bytes, Version)>,
        demand: Demand,
    ) -> Result<Option<(Bytes, Version)>> {
        let (shard, location) = self.locate(path)?;
        let read = || async {
            let if_none_match = known.and_then(|(_, version)| version.0.e_tag.clone());
            let options = object_store::GetOptions { if_none_match, ..Default::default() };
            let object = match shard.objects.get_opts(&location, options).await {
                Err(object_store::Error::NotModified { .. }) if known.is_some() => return Ok(known.cloned()),
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found?,
            };
            let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
            Ok(Some((object.bytes().await?, Version(version))))
        };
        shard.retry(demand, path, read).await
    }

    pub async fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<Version> {
        self.put_if(path, bytes, None).await
    }

    /// The new version is of the same incarnation as `version`, so no caller carries on past a restart unawares.
    pub async fn put_if_unchanged(&self, path: &str, bytes: Bytes, version: &Version) -> Result<Version> {
        self.put_if(path, bytes, Some(version)).await
    }

    async fn put_if(&self, path: &str, bytes: Bytes, expected: Option<&Version>) -> Result<Version> {
        let mode = expected.map_or(PutMode::Create, |version| PutMode::Update(version.0.clone()));
        let (shard, location) = self.locate(path)?;
        let was_unanswered = AtomicBool::new(false);
        let write = || async {
            let written = shard.objects.put_opts(&location, bytes.clone().into(), mode.clone().into()).await;
            written.map_err(|error| shard.explain(path, &error)).inspect_err(|error| {
                // A 503 looks like throttling, but can come from a gateway that has passed the write on.
                let may_land = matches!(error.kind, ErrorKind::StoreUnavailable | ErrorKind::Overloaded);
                was_unanswered.fetch_or(may_land, Relaxed);
            })
        };
        let error = match shard.persist(self.write(0), write).await {
            Ok(written) => return Ok(Version(UpdateVersion { e_tag: written.e_tag, version: None })),
            Err(error) => error,
        };
        if !was_unanswered.load(Relaxed) || error.kind == ErrorKind::StoreUnavailable {
            return Err(error);
        }
        if error.kind == ErrorKind::Conflict
            && let Ok(Some((found, version))) = self.get_versioned(path).await
            && found == bytes
            && expected.is_none_or(|expected| expected.incarnation() == version.incarnation())
        {
            return Ok(version);
        }
        Err(ErrorKind::StoreUnavailable.with(format!(
            "store {} failed while {path} was written, and it is not known whether the write landed: {}",
            shard.url, error.message
        )))
    }
}
