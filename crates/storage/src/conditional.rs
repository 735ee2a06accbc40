//! Writes that succeed only if nobody else got there first.
//!
//! A write whose answer is lost may have landed, and its retry would then fail the condition
//! against itself. So after a retry the object is read back. If it holds our bytes, we won. If it
//! holds others, ours may have landed and been replaced since, and the outcome is reported as
//! unknown (`StoreUnavailable`). So is any other failure after a try that got no answer, since that try
//! may still be on its way. Every other kind of error therefore means that nothing was written.
//! **Rival writers must never write identical bytes**; a random token in the object ensures that.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};

use crate::Storage;

/// Identifies one write of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(UpdateVersion);

impl Version {
    /// Which life of one of our stores gave this version. `None` for another service.
    pub fn incarnation(&self) -> Option<u64> {
        crate::wire::incarnation_of(self.0.e_tag.as_ref()?)
    }
}

impl Storage {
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
        let (shard, location) = self.locate(path)?;
        let read = || async {
            let object = match shard.objects.get(&location).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found?,
            };
            let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
            Ok(Some((object.bytes().await?, Version(version))))
        };
        shard.retry(self.read(0), path, read).await
    }

    pub async fn put_if_absent(&self, path: &str, bytes: Bytes) -> Result<Version> {
        self.put_if(path, bytes, PutMode::Create).await
    }

    pub async fn put_if_unchanged(&self, path: &str, bytes: Bytes, version: &Version) -> Result<Version> {
        self.put_if(path, bytes, PutMode::Update(version.0.clone())).await
    }

    async fn put_if(&self, path: &str, bytes: Bytes, mode: PutMode) -> Result<Version> {
        let (shard, location) = self.locate(path)?;
        let was_unanswered = AtomicBool::new(false);
        let write = || async {
            let written = shard.objects.put_opts(&location, bytes.clone().into(), mode.clone().into()).await;
            written.map_err(|error| shard.explain(path, &error)).inspect_err(|error| {
                was_unanswered.fetch_or(error.kind == ErrorKind::StoreUnavailable, Relaxed);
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
        {
            return Ok(version);
        }
        Err(ErrorKind::StoreUnavailable.with(format!(
            "store {} failed while {path} was written, and it is not known whether the write landed: {}",
            shard.url, error.message
        )))
    }
}
