//! Gives a finished file its name, in such a way that another process can find out whether that has happened.
//!
//! The destination cannot tell, since its owner may have taken the file away. Nor can a marker, since a crash may fall
//! between the two. So the very step that shows the file uses something up: a multipart upload, or a local file's old name.

use std::io;

use crossdock_protocol::Result;
use object_store::PutPayload;
use serde::{Deserialize, Serialize};

use crate::{Storage, local, parse};

const LEAST_PART_BYTES: u64 = 16 << 20;
/// S3 allows one more, which serves to ask whether an upload is open. That takes no right but the one to write.
const MAX_PARTS: usize = 9_999;

/// It is stored.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    from: String,
    to: String,
    /// A local file needs none.
    upload: Option<String>,
}

impl Handover {
    /// Both URLs are in one bucket. Nothing is visible yet.
    pub async fn prepare(storage: &Storage, from: &str, to: &str) -> Result<Self> {
        let (store, path) = storage.resolve(to)?;
        let (shard, location) = store.locate(path)?;
        let mut upload = None;
        if shard.root_url != local::BUCKET {
            upload =
                Some(shard.retry(store.write(0), path, || shard.objects.create_multipart(&location)).await?);
        }
        Ok(Self { from: from.to_owned(), to: to.to_owned(), upload })
    }

    /// The file's `bytes` pass through this node, since not every service can copy into a part.
    pub async fn complete(&self, storage: &Storage, bytes: u64) -> Result<()> {
        let Some(id) = &self.upload else { return storage.publish_file(&self.from, &self.to, true).await };
        let (store, source) = storage.resolve(&self.from)?;
        let path = storage.resolve(&self.to)?.1;
        let (shard, location) = (store.locate(source)?.0, parse(path)?);
        let part_bytes = bytes.div_ceil(MAX_PARTS as u64).max(LEAST_PART_BYTES);
        let mut parts = Vec::new();
        // An empty file has one part too.
        for (index, start) in (0..bytes.max(1)).step_by(part_bytes as usize).enumerate() {
            let end = bytes.min(start + part_bytes);
            let part = if bytes == 0 {
                PutPayload::new()
            } else {
                store.get_range(source, start..end).await?.into()
            };
            let send = || shard.objects.put_part(&location, id, index, part.clone());
            parts.push(shard.retry(store.write(end - start), path, send).await?);
        }
        let complete = || shard.objects.complete_multipart(&location, id, parts.clone());
        shard.retry(store.write(0), path, complete).await.map(drop)
    }

    /// Returns whether it was still to be completed. Only the first call can say so.
    pub async fn withdraw(&self, storage: &Storage) -> Result<bool> {
        let (store, source) = storage.resolve(&self.from)?;
        let Some(id) = &self.upload else {
            return match tokio::fs::remove_file(format!("/{source}")).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
                removed => Ok(removed.map(|()| true)?),
            };
        };
        let path = storage.resolve(&self.to)?.1;
        let (shard, location) = (store.locate(source)?.0, parse(path)?);
        let ask = || async {
            match shard.objects.put_part(&location, id, MAX_PARTS, PutPayload::from_static(b"?")).await {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                sent => sent.map(|_| true),
            }
        };
        // Some services confirm the abortion of an upload that has been completed.
        let is_open = shard.retry(store.write(0), path, ask).await?;
        let abort = || shard.objects.abort_multipart(&location, id);
        if is_open && let Err(error) = shard.retry(store.write(0), path, abort).await {
            tracing::warn!(%error, path, "cannot abort an unfinished upload");
        }
        Ok(is_open)
    }
}
