//! Writes that succeed only if nobody else got there first.
//!
//! A write whose answer is lost may have landed, and its retry would then fail the condition
//! against itself. So after a retry the object is read back. If it holds our bytes, we won. If it
//! holds others, ours may have landed and been replaced since, and the outcome is reported as
//! unknown (`StoreUnavailable`). `Conflict` therefore always means that nothing was written.
//! **Rival writers must never write identical bytes**; a random token in the object ensures that.

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};

use crate::Storage;

/// Identifies one write of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(UpdateVersion);

impl Storage {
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
        let mut tries = 0;
        let write = || {
            tries += 1;
            shard.objects.put_opts(&location, bytes.clone().into(), mode.clone().into())
        };
        match shard.retry(self.write(0), path, write).await {
            Ok(written) => Ok(Version(UpdateVersion { e_tag: written.e_tag, version: None })),
            Err(error) if error.kind == ErrorKind::Conflict && tries > 1 => {
                match self.get_versioned(path).await? {
                    Some((found, version)) if found == bytes => Ok(version),
                    _ => Err(ErrorKind::StoreUnavailable.with(format!(
                        "store {} failed while {path} was written, and it is not known whether the write landed",
                        shard.url
                    ))),
                }
            }
            Err(error) => Err(error),
        }
    }
}
