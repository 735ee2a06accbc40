//! Writes an object of any size while holding only a part or two of it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result, Weight};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use http::Method;
use http::header::{IF_MATCH, IF_NONE_MATCH};
use object_store::multipart::PartId;
use object_store::path::Path;
use object_store::signer::SignedUrlOptions;
use object_store::{MultipartId, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::progress::Direction;
use crate::retry::Demand;
use crate::shard::Shard;
use crate::{Priority, Storage, may_be_reused};

/// S3's least size of a part. It grows as the object does, since S3 also allows only 10,000 parts.
const PART_BYTES: usize = 5 << 20;
const PARTS_OF_EACH_SIZE: usize = 1000;
/// The link is idle while the store answers a part, and saves must keep up with a query that overflows.
const BACKGROUND_PARTS_AT_ONCE: usize = 2;
/// Our stores drop an upload that nobody has touched for a while, taking its writer for dead.
/// Writing the last possible part, empty and never used, is such a touch.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);
const TOUCHED_PART: usize = 9999;
const SMALL_WRITE: Demand = Demand {
    priority: Priority::Bulk,
    weight: Weight::LEAST,
    is_write: true,
    bytes: 0,
    lost_store_patience: None,
    has_other_copies: false,
};

/// Nothing is visible before [`Self::finish`], and dropping the upload removes its parts. It holds
/// about 10 MiB: one part being filled and one being sent. In the background it sends two at once.
pub struct Upload {
    storage: Storage,
    path: String,
    /// One for each copy, but for a copy whose store has gone away. They share their buffers.
    transfers: Vec<Transfer>,
}

/// An upload to one store.
struct Transfer {
    position: usize,
    shard: Arc<Shard>,
    location: Path,
    /// What the store must hold under that name for the upload to take its place.
    condition: PutMode,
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
    sending: VecDeque<AbortOnDropHandle<Result<PartId>>>,
    finished: CancellationToken,
    _dropped: DropGuard,
}

impl Storage {
    pub fn upload(&self, path: &str) -> Result<Upload> {
        let places: Vec<_> = match may_be_reused(path) {
            true => self.holders_of(path).collect(),
            false => self.places_to_try(path, Direction::Write),
        };
        self.upload_to(path, places.into_iter().take(self.copies_of(path)))
    }

    /// Has `write` fill and finish an upload to the spool. If the store is full or away, it begins again on the next.
    pub async fn upload_with_failover(
        &self,
        path: &str,
        mut write: impl AsyncFnMut(Upload) -> Result<()>,
    ) -> Result<()> {
        assert_eq!(self.copies_of(path), 1, "an upload of two copies moves on by itself");
        let mut places = self.places_to_try(path, Direction::Write);
        let mut passed_over = Vec::new();
        loop {
            let position = places.remove(0);
            let may_pass_over = !places.is_empty() && !passed_over.contains(&position);
            tokio::select! {
                biased;
                outcome = write(self.upload_to(path, [position].into_iter())?) => {
                    let kind = outcome.as_ref().err().map(|error| error.kind);
                    if places.is_empty() || !matches!(kind, Some(ErrorKind::DiskFull | ErrorKind::StoreUnavailable)) {
                        return outcome;
                    }
                }
                // The store gets another turn, in case all the others are full.
                () = self.shards[position].until_away(Direction::Write), if may_pass_over => {
                    passed_over.push(position);
                    places.push(position);
                }
            }
        }
    }

    fn upload_to(&self, path: &str, places: impl Iterator<Item = usize>) -> Result<Upload> {
        let location = crate::parse(path)?;
        let transfers = places.map(|position| Transfer {
            position,
            shard: self.shards[position].clone(),
            location: location.clone(),
            condition: PutMode::Overwrite,
            demand: self.write(0),
            pending: Vec::new(),
            pending_bytes: 0,
            total_bytes: 0,
            multipart: None,
        });
        Ok(Upload { storage: self.clone(), path: path.to_owned(), transfers: transfers.collect() })
    }

    /// An upload to a single store that replaces only what is at `path` now. If that has been deleted or written by
    /// the time that the upload is finished, it changes nothing.
    pub async fn replacement(&self, path: &str) -> Result<Upload> {
        assert_eq!(self.shards.len(), 1, "each copy has a tag of its own");
        let mut upload = self.upload(path)?;
        upload.transfers[0].condition = match self.find(path).await? {
            Some(found) => PutMode::Update(UpdateVersion { e_tag: found.e_tag, version: None }),
            None => PutMode::Create,
        };
        Ok(upload)
    }
}

impl Upload {
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.advance(false, |transfer| transfer.write(bytes.clone()).boxed()).await
    }

    /// Returns the object's size.
    pub async fn finish(mut self) -> Result<u64> {
        self.storage.note_write(&self.path);
        self.advance(true, |transfer| transfer.finish().boxed()).await?;
        self.make_second_copy().await?;
        Ok(self.transfers[0].total_bytes)
    }

    /// Takes one `step` of each transfer. If the object has a third place, one transfer whose store is away is given up.
    /// That store may hold an earlier file under a reusable name, so then it must be excluded first.
    /// The step that `is_last` makes the object visible.
    async fn advance(
        &mut self,
        is_last: bool,
        step: impl Fn(&mut Transfer) -> BoxFuture<'_, Result<()>>,
    ) -> Result<()> {
        let has_spare = &AtomicBool::new(self.transfers.len() == 2 && self.storage.store_count() > 2);
        let is_unique = !may_be_reused(&self.path);
        let note_write = &|| self.storage.note_write(&self.path);
        let mut steps = Vec::new();
        for transfer in &mut self.transfers {
            let position = transfer.position;
            let shard = transfer.shard.clone();
            let step = step(transfer);
            steps.push(async move {
                let take_spare = |()| has_spare.swap(false, Relaxed);
                let outcome = tokio::select! {
                    biased;
                    outcome = step => outcome,
                    true = shard.until_excluded().map(take_spare) => {
                        // The store may hold an earlier file of this name, and now misses its replacement.
                        if is_last {
                            note_write();
                        }
                        return Ok(Some(position));
                    }
                    true = shard.until_away(Direction::Write).map(take_spare), if is_unique => return Ok(Some(position)),
                };
                match outcome {
                    Err(error) if error.kind == ErrorKind::StoreUnavailable && is_unique && take_spare(()) => {
                        Ok(Some(position))
                    }
                    outcome => outcome.map(|()| None),
                }
            });
        }
        let given_up = try_join_all(steps).await?;
        self.transfers.retain(|transfer| !given_up.contains(&Some(transfer.position)));
        Ok(())
    }

    /// If only one of two copies was uploaded, this makes the other from it.
    async fn make_second_copy(&self) -> Result<()> {
        let Self { storage, path, transfers } = self;
        if transfers.len() == storage.copies_of(path) {
            return Ok(());
        }
        let from = transfers[0].position;
        let mut places = storage.places_to_try(path, Direction::Write);
        places.retain(|&position| position != from);
        storage.write_to(path, places, 1, |to| copy(storage, from, to, path)).await
    }

    /// A URL to which someone else may `PUT` the part with this index, instead of [`Self::write`].
    pub async fn presign_part(&mut self, index: usize) -> Result<String> {
        let shard = self.transfers[0].shard.clone();
        while_included(&shard, self.transfers[0].presign_part(index)).await
    }

    /// The same for the object's second copy. `None` if there is none, or if its store is in trouble.
    pub async fn presign_second_part(&mut self, index: usize) -> Option<String> {
        self.try_second(|transfer| transfer.presign_part(index).boxed()).await
    }

    /// Joins the parts that were sent to signed URLs, given the ETag that the store answered for each. Those URLs
    /// can change nothing afterwards. Unless the sender `has_sent_both`, the second copy is made from the first.
    pub async fn finish_presigned(
        mut self,
        e_tags: Vec<String>,
        bytes: u64,
        has_sent_both: bool,
    ) -> Result<()> {
        if !has_sent_both {
            self.transfers.truncate(1);
        }
        let shard = self.transfers[0].shard.clone();
        while_included(&shard, self.transfers[0].finish_presigned(e_tags.clone(), bytes)).await?;
        // A tag is a hash of its part, so the second store refuses bytes that differ from the first's.
        self.try_second(|transfer| transfer.finish_presigned(e_tags, bytes).boxed()).await;
        while_included(&shard, self.make_second_copy()).await
    }

    /// Takes a `step` of the second transfer, and gives that transfer up if it fails or its store is away.
    async fn try_second<T>(
        &mut self,
        step: impl FnOnce(&mut Transfer) -> BoxFuture<'_, Result<T>>,
    ) -> Option<T> {
        let transfer = self.transfers.get_mut(1)?;
        let shard = transfer.shard.clone();
        let outcome = tokio::select! {
            biased;
            outcome = while_included(&shard, step(transfer)) => outcome.ok(),
            () = shard.until_away(Direction::Write) => None,
        };
        if outcome.is_none() {
            self.transfers.truncate(1);
        }
        outcome
    }
}

/// Fails once the store is excluded. Only their sender can take presigned parts to another store.
async fn while_included<T>(shard: &Shard, request: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        () = shard.until_excluded() => Err(ErrorKind::StoreUnavailable.with(format!("store {} is away", shard.url))),
        outcome = request => outcome,
    }
}

/// The future is boxed because a copy is itself an upload.
fn copy<'a>(storage: &'a Storage, from: usize, to: usize, path: &'a str) -> BoxFuture<'a, Result<()>> {
    Box::pin(async move {
        let was_there = storage.copy_between(from, to, path).await?;
        was_there.then_some(()).ok_or_else(|| crate::missing(path))
    })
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

    async fn finish(&mut self) -> Result<()> {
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

    async fn finish_presigned(&mut self, e_tags: Vec<String>, bytes: u64) -> Result<()> {
        let multipart = self
            .multipart
            .as_mut()
            .ok_or_else(|| ErrorKind::InvalidArgument.with("no part has been sent"))?;
        multipart.parts = e_tags.into_iter().map(|content_id| PartId { content_id }).collect();
        self.total_bytes = bytes;
        self.complete().await
    }

    async fn complete(&mut self) -> Result<()> {
        let demand = self.demand();
        let (objects, location, path) = (&self.shard.objects, &self.location, self.location.as_ref());
        let Some(multipart) = &mut self.multipart else {
            let payload = PutPayload::from_iter(self.pending.drain(..));
            let put = || objects.put_opts(location, payload.clone(), self.condition.clone().into());
            return match self.shard.retry(demand, path, put).await {
                Err(error) if error.kind == ErrorKind::Conflict && self.condition != PutMode::Overwrite => {
                    Ok(())
                }
                outcome => outcome.map(drop),
            };
        };
        multipart.collect_parts(0).await?;
        if self.condition != PutMode::Overwrite {
            return self
                .shard
                .persist(demand, || multipart.complete_if(&self.shard, location, &self.condition))
                .await;
        }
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
        Ok(())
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
        let at_once = if demand.priority == Priority::Background { BACKGROUND_PARTS_AT_ONCE } else { 1 };
        multipart.collect_parts(at_once - 1).await?;
        let payload = PutPayload::from_iter(self.pending.drain(..));
        self.pending_bytes = 0;
        let (shard, location) = (self.shard.clone(), self.location.clone());
        let (id, index) = (multipart.id.clone(), multipart.parts.len() + multipart.sending.len());
        multipart.sending.push_back(AbortOnDropHandle::new(Handle::current().spawn(async move {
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
        Ok(Self { id, parts: Vec::new(), sending: VecDeque::new(), finished, _dropped: dropped.drop_guard() })
    }

    /// `object_store` cannot put a condition on this request. It has done its work once the condition no longer holds.
    async fn complete_if(&self, shard: &Shard, location: &Path, condition: &PutMode) -> Result<()> {
        let explain = |error| shard.explain(location.as_ref(), &error);
        let bucket = shard.bucket.as_ref().expect("each of several stores speaks S3");
        let expected = if let PutMode::Update(version) = condition { version.e_tag.clone() } else { None };
        let (header, value) = expected.as_deref().map_or((IF_NONE_MATCH, "*"), |tag| (IF_MATCH, tag));
        let parts = self.parts.iter().zip(1..).map(|(part, number)| {
            let tag = quick_xml::escape::escape(&part.content_id);
            format!("<Part><PartNumber>{number}</PartNumber><ETag>{tag}</ETag></Part>")
        });
        let body =
            format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts.collect::<String>());
        let request = http::Request::post("/").header(header, value).body(body.into());
        let request = request.map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
        let key = crate::parse(&format!("{}{location}", bucket.key_prefix))?;
        bucket.send(shard, request, &key, vec![("uploadId", &self.id)]).await.map_err(explain)?;
        let found = match shard.objects.head(location).await {
            Err(object_store::Error::NotFound { .. }) => None,
            found => found.map_err(explain)?.e_tag,
        };
        if found == expected {
            return Err(
                ErrorKind::Corrupt.with(format!("store {} has lost the upload of {location}", shard.url))
            );
        }
        Ok(())
    }

    /// Waits until at most `most_left` parts are being sent.
    async fn collect_parts(&mut self, most_left: usize) -> Result<()> {
        while self.sending.len() > most_left
            && let Some(sending) = self.sending.pop_front()
        {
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
