//! Writes an object of any size while holding only a part or two of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use futures::future::try_join_all;
use http::Method;
use object_store::multipart::PartId;
use object_store::path::Path;
use object_store::signer::SignedUrlOptions;
use object_store::{MultipartId, ObjectStoreExt, PutPayload};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::retry::Demand;
use crate::shard::Shard;
use crate::{Priority, Storage};

/// S3's least size of a part. It grows as the object does, since S3 also allows only 10,000 parts.
const PART_BYTES: usize = 5 << 20;
const PARTS_OF_EACH_SIZE: usize = 1000;
/// Our stores drop an upload that nobody has touched for a while, taking its writer for dead.
/// Writing the last possible part, empty and never used, is such a touch.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);
const TOUCHED_PART: usize = 9999;
const SMALL_WRITE: Demand =
    Demand { priority: Priority::Bulk, is_write: true, bytes: 0, lost_store_patience: None };

/// Nothing is visible before [`Self::finish`], and dropping the upload removes its parts. It holds
/// about 10 MiB: one part being filled and one being sent.
pub struct Upload {
    storage: Storage,
    path: String,
    /// One for each store that must hold the object, its home first. They share their buffers.
    transfers: Vec<Transfer>,
}

/// An upload to one store.
struct Transfer {
    shard: Arc<Shard>,
    location: Path,
    /// That of a write of nothing.
    demand: Demand,
    pending: Vec<Bytes>,
    pending_bytes: usize,
    total_bytes: u64,
    /// `None` while the object may yet fit one request.
    multipart: Option<Multipart>,
}

struct Multipart {
    id: MultipartId,
    parts: Vec<PartId>,
    sending: Option<AbortOnDropHandle<Result<PartId>>>,
    finished: CancellationToken,
    _dropped: DropGuard,
}

impl Storage {
    pub fn upload(&self, path: &str) -> Result<Upload> {
        let location = crate::parse(path)?;
        let transfers = self.shards_holding(path).map(|shard| Transfer {
            shard: shard.clone(),
            location: location.clone(),
            demand: self.write(0),
            pending: Vec::new(),
            pending_bytes: 0,
            total_bytes: 0,
            multipart: None,
        });
        Ok(Upload { storage: self.clone(), path: path.to_owned(), transfers: transfers.collect() })
    }
}

impl Upload {
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        try_join_all(self.transfers.iter_mut().map(|transfer| transfer.write(bytes.clone()))).await.map(drop)
    }

    /// Returns the object's size.
    pub async fn finish(self) -> Result<u64> {
        Ok(try_join_all(self.transfers.into_iter().map(Transfer::finish)).await?[0])
    }

    /// A URL to which someone else may `PUT` the part with this index, instead of [`Self::write`].
    pub async fn presign_part(&mut self, index: usize) -> Result<String> {
        self.transfers[0].presign_part(index).await
    }

    /// Joins the parts that were sent to signed URLs, given the ETag that the store answered for each. Those URLs
    /// can change nothing afterwards. They all lead to the object's home, so its second copy is made from there.
    pub async fn finish_presigned(mut self, e_tags: Vec<String>, bytes: u64) -> Result<()> {
        self.transfers.swap_remove(0).finish_presigned(e_tags, bytes).await?;
        let Self { storage, path, .. } = &self;
        if let [home, second] = storage.holders_of(path).collect::<Vec<_>>()[..] {
            // The sender's word for the size is not taken.
            let stored = storage.store(home).find(path).await?.ok_or_else(|| crate::missing(path))?;
            storage.copy_between(home, second, path, stored.bytes).await?;
        }
        Ok(())
    }
}

impl Transfer {
    async fn write(&mut self, mut bytes: Bytes) -> Result<()> {
        self.total_bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            let parts = self.multipart.as_ref().map_or(0, |multipart| multipart.parts.len());
            let part_bytes = PART_BYTES << (parts / PARTS_OF_EACH_SIZE);
            if self.pending_bytes == part_bytes {
                self.send_part().await?;
                continue;
            }
            let taken = bytes.split_to(bytes.len().min(part_bytes - self.pending_bytes));
            self.pending_bytes += taken.len();
            self.pending.push(taken);
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<u64> {
        if self.multipart.is_some() {
            self.send_part().await?;
        }
        self.complete().await
    }

    async fn presign_part(&mut self, index: usize) -> Result<String> {
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => none.insert(Multipart::begin(&self.shard, &self.location, self.demand).await?),
        };
        let presigner = self.shard.presigner.as_ref().filter(|_| index < TOUCHED_PART);
        let presigner = presigner
            .ok_or_else(|| ErrorKind::Unsupported.with("that part cannot be sent to the store directly"))?;
        let query = [("partNumber", (index + 1).to_string()), ("uploadId", multipart.id.clone())];
        let options = SignedUrlOptions::new().with_query(query);
        presigner.url(Method::PUT, &self.location, &options).await
    }

    async fn finish_presigned(mut self, e_tags: Vec<String>, bytes: u64) -> Result<()> {
        let multipart = self
            .multipart
            .as_mut()
            .ok_or_else(|| ErrorKind::InvalidArgument.with("no part has been sent"))?;
        multipart.parts = e_tags.into_iter().map(|content_id| PartId { content_id }).collect();
        self.total_bytes = bytes;
        self.complete().await.map(drop)
    }

    async fn complete(mut self) -> Result<u64> {
        let demand = self.demand();
        let (objects, location, path) = (&self.shard.objects, &self.location, self.location.as_ref());
        let Some(multipart) = &mut self.multipart else {
            let payload = PutPayload::from_iter(self.pending);
            self.shard.retry(demand, path, || objects.put(location, payload.clone())).await?;
            return Ok(self.total_bytes);
        };
        multipart.collect_part().await?;
        let mut tries = 0;
        let complete = || {
            tries += 1;
            objects.complete_multipart(location, &multipart.id, multipart.parts.clone())
        };
        if let Err(error) = self.shard.retry(demand, path, complete).await {
            // The upload is also gone if an earlier try completed it and its answer was lost.
            let maybe_landed = error.kind == ErrorKind::Corrupt && tries > 1;
            if !maybe_landed
                || self.shard.retry(demand, path, || objects.head(location)).await?.size != self.total_bytes
            {
                return Err(error);
            }
        }
        multipart.finished.cancel();
        Ok(self.total_bytes)
    }

    /// That of sending what is pending.
    fn demand(&self) -> Demand {
        Demand { bytes: self.pending_bytes as u64, ..self.demand }
    }

    async fn send_part(&mut self) -> Result<()> {
        let demand = self.demand();
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => none.insert(Multipart::begin(&self.shard, &self.location, self.demand).await?),
        };
        multipart.collect_part().await?;
        let payload = PutPayload::from_iter(self.pending.drain(..));
        self.pending_bytes = 0;
        let (shard, location) = (self.shard.clone(), self.location.clone());
        let (id, index) = (multipart.id.clone(), multipart.parts.len());
        multipart.sending = Some(AbortOnDropHandle::new(Handle::current().spawn(async move {
            let send = || shard.objects.put_part(&location, &id, index, payload.clone());
            shard.retry(demand, location.as_ref(), send).await
        })));
        Ok(())
    }
}

impl Multipart {
    async fn begin(shard: &Arc<Shard>, location: &Path, demand: Demand) -> Result<Self> {
        let id = shard.retry(demand, location.as_ref(), || shard.objects.create_multipart(location)).await?;
        let (finished, dropped) = (CancellationToken::new(), CancellationToken::new());
        // This task outlives its owner by one request, which is the point of it.
        Handle::current().spawn(tend(
            shard.clone(),
            location.clone(),
            id.clone(),
            finished.clone(),
            dropped.clone(),
        ));
        Ok(Self { id, parts: Vec::new(), sending: None, finished, _dropped: dropped.drop_guard() })
    }

    async fn collect_part(&mut self) -> Result<()> {
        if let Some(sending) = self.sending.take() {
            self.parts.push(sending.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))??);
        }
        Ok(())
    }
}

/// Keeps an upload alive, and aborts it if it is dropped unfinished. If that fails too, it is left to
/// the store, or to [`Storage::abort_upload`].
async fn tend(
    shard: Arc<Shard>,
    location: Path,
    id: MultipartId,
    finished: CancellationToken,
    dropped: CancellationToken,
) {
    let touch = async {
        loop {
            tokio::time::sleep(TOUCH_INTERVAL).await;
            if shard.bulk.is_some() {
                let _ = shard.objects.put_part(&location, &id, TOUCHED_PART, PutPayload::new()).await;
            }
        }
    };
    dropped.run_until_cancelled(touch).await;
    if !finished.is_cancelled() {
        let _ = shard
            .retry(SMALL_WRITE, location.as_ref(), || shard.objects.abort_multipart(&location, &id))
            .await;
    }
}
