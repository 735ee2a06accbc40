//! The tables' files as an S3 bucket, for clients of the Iceberg catalog.
//!
//! Clients cannot go to our stores themselves: the files are spread over several, and a store's key
//! opens the spool and the users' records too. Here each user has a key of their own. It reads
//! the files of the tables that its user may select from. Those who may change every table may also add files where Iceberg clients keep theirs, and delete
//! those that no version needs. No file is ever replaced, since every cache relies on that.
//!
//! A client that misses the answer to an upload sends it again, so an upload succeeds if the file already has its bytes.
//! The ETag that a client is given for a part says which bytes it had, and so outlasts the part itself.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error as _;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Extension, Router};
use crossdock_catalog::{OUTLINE_SUFFIX, Object as CatalogObject, PARTS_FOLDER, Privilege, TABLES_FOLDER};
use crossdock_protocol::{Error, ErrorKind};
use crossdock_resources::spawn;
use crossdock_session::{Database, Entry, Role, User};
use crossdock_storage::wire::{BUCKET, may_be_parsed};
use crossdock_storage::{Object as Stored, Storage, Upload};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::dto::*;
use s3s::service::S3ServiceBuilder;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::{Mutex, Semaphore};
use uuid::Uuid;
use xxhash_rust::xxh3::Xxh3;

use crate::http::load::SILENCE_LIMIT;
use crate::http::login::{Payer, Peer, admit, charge_for_body};

const READ_BYTES: u64 = 1 << 20;
const READS_AHEAD: usize = 2;
const MAX_KEYS: usize = 1000;
/// Each holds about 10 MiB. Further ones wait.
const MAX_UPLOADS: usize = 32;
/// Actions in the audit trail.
const UPLOAD: &str = "upload";
const DELETE: &str = "delete file";

const OPERATIONS: [&str; 11] = [
    "HeadObject",
    "GetObject",
    "ListObjectsV2",
    "PutObject",
    "DeleteObject",
    "DeleteObjects",
    "CreateMultipartUpload",
    "UploadPart",
    "CompleteMultipartUpload",
    "AbortMultipartUpload",
    "ListMultipartUploads",
];

type Answer<T> = S3Result<S3Response<T>>;

/// Whether the tables' URLs are in our own bucket.
pub(super) fn serves(storage: &Storage) -> bool {
    storage.url_of("") == format!("s3://{BUCKET}/")
}

pub(super) fn routes(database: &Database) -> Router<Database> {
    let storage = database.coordinator().storage().clone();
    let mut service = S3ServiceBuilder::new(Bucket {
        database: database.clone(),
        storage,
        uploads: Semaphore::new(MAX_UPLOADS),
        key_locks: (0..4 * MAX_UPLOADS).map(|_| Arc::default()).collect(),
        key_hasher: RandomState::new(),
    });
    service.set_auth(Keys(database.clone()));
    service.set_access(Keys(database.clone()));
    // S3 refuses a request whose date is far off, since it may be one that was overheard. Here that would protect
    // nothing: TLS rules it out, and without TLS the key itself is overheard when the catalog hands it out.
    let mut config = S3Config::default();
    config.presigned_url_max_skew_time_secs = u32::MAX;
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    let service = service.build();
    let users = database.users().clone();
    let answer = async move |Extension(Peer(peer)), Extension(Payer(payer)), request: Request| {
        if !may_be_parsed(request.headers(), request.method()) {
            return StatusCode::FORBIDDEN.into_response();
        }
        // The library takes any failure of a body for an internal error, even our refusal to hold more of it.
        let refusal = Arc::new(OnceLock::new());
        let request = request.map(|body| s3s::Body::http_body_unsync(noting_refusal(body, refusal.clone())));
        let answer = service.call(request).await.ok();
        let refused = refusal.get().and_then(|error| failure(error.clone()).to_http_response().ok());
        let Some(response) = refused.or(answer) else {
            return StatusCode::INTERNAL_SERVER_ERROR.into_response();
        };
        // Anyone whose signature holds has become the payer.
        if response.status() == StatusCode::FORBIDDEN && payer.get().is_none() {
            users.record_refusal("", peer);
        }
        response.map(axum::body::Body::new)
    };
    // A file is passed on as it comes. The list of its parts, which is posted, is gathered.
    let serve = post(answer.clone()).layer(from_fn(charge_for_body)).fallback(answer);
    let paths = [format!("/{BUCKET}"), format!("/{BUCKET}/"), format!("/{BUCKET}/{{*key}}")];
    paths.iter().fold(Router::new(), |router, path| router.route(path, serve.clone()))
}

/// Keeps in `refusal` the error of our own, if any, with which `body` fails.
fn noting_refusal(body: axum::body::Body, refusal: Arc<OnceLock<Error>>) -> axum::body::Body {
    axum::body::Body::new(http_body_util::BodyExt::map_err(body, move |failure| {
        let mut causes = std::iter::successors(failure.source(), |&cause| cause.source());
        if let Some(error) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
            refusal.get_or_init(|| error.clone());
        }
        failure
    }))
}

struct Keys(Database);

#[async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        self.0.users().s3_secret(id).map(|secret| secret.reveal().into()).map_err(failure)
    }
}

#[async_trait]
impl S3Access for Keys {
    /// This comes before the library gathers a body, which it would even for an operation that we do not have.
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let key = request.credentials().ok_or_else(|| s3_error!(AccessDenied))?;
        let user = self.0.users().s3_user(&key.access_key, key.secret_key.expose()).map_err(failure)?;
        if !OPERATIONS.contains(&request.s3_op().name()) {
            return Err(s3_error!(NotImplemented));
        }
        admit(request.extensions_mut(), &user, &self.0).map_err(failure)?;
        self.0.audit().wait_for_room(&user).await;
        let address = request.extensions_mut().get::<Peer>().map(|peer| peer.0);
        request.extensions_mut().insert(user.at(address));
        Ok(())
    }
}

struct Bucket {
    database: Database,
    storage: Storage,
    uploads: Semaphore,
    /// By the hash of a key. Held from seeing that the key is free until the new file is there.
    key_locks: Vec<Arc<Mutex<()>>>,
    key_hasher: RandomState,
}

#[async_trait]
impl S3 for Bucket {
    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        self.permit_reading(&request, "look up file", &request.input.key)?;
        let found = self.find(&request.input.key).await?;
        let (content_length, last_modified) = (Some(found.bytes as i64), Some(found.modified.into()));
        Ok(S3Response::new(HeadObjectOutput {
            content_length,
            last_modified,
            e_tag: tag_of(&found),
            ..Default::default()
        }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        self.permit_reading(&request, "download", &request.input.key)?;
        let found = self.find(&request.input.key).await?;
        let asked = request.input.range.map(|range| range.check(found.bytes)).transpose()?;
        let content_range =
            asked.as_ref().map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, found.bytes));
        let range = asked.unwrap_or(0..found.bytes);
        // Those that are read ahead, and the one that the socket is taking.
        let held_bytes = (range.end - range.start).min((READS_AHEAD as u64 + 1) * READ_BYTES);
        let charge =
            self.database.allowance(&self.user_of(&request)?).charge(held_bytes as usize).map_err(failure)?;
        let chunks = self.read(found.path.clone(), range.clone()).inspect(move |_| {
            let _held_until_the_end = &charge;
        });
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            last_modified: Some(found.modified.into()),
            e_tag: tag_of(&found),
            body: Some(s3s::Body::http_body_unsync(axum::body::Body::from_stream(chunks)).into()),
            ..Default::default()
        }))
    }

    /// Clients list a path only to learn whether it is a folder, so the listing is flat.
    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Answer<ListObjectsV2Output> {
        let prefix = request.input.prefix.clone().unwrap_or_default();
        let prefix = prefix.trim_end_matches('/');
        self.permit_reading(&request, "list files", prefix)?;
        let input = request.input;
        let listing = self.storage.list(prefix).await.map_err(failure)?;
        let after = input.continuation_token.or(input.start_after).unwrap_or_default();
        let rest = &listing[listing.partition_point(|object| object.path <= after)..];
        let wanted = input.max_keys.map_or(MAX_KEYS, |asked| asked.clamp(1, MAX_KEYS as i32) as usize);
        let (page, is_truncated) = (&rest[..rest.len().min(wanted)], rest.len() > wanted);
        let entry = |object: &Stored| Object {
            key: Some(object.path.clone()),
            size: Some(object.bytes as i64),
            last_modified: Some(object.modified.into()),
            e_tag: tag_of(object),
            ..Default::default()
        };
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some(page.len() as i32),
            contents: Some(page.iter().map(entry).collect()),
            is_truncated: Some(is_truncated),
            next_continuation_token: page.last().filter(|_| is_truncated).map(|last| last.path.clone()),
            ..Default::default()
        }))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        // After a deletion, Arrow writes a marker that keeps the file's folder in being. Folders need none here.
        if request.input.key.ends_with('/') && request.input.content_length == Some(0) {
            self.user_of(&request)?;
            let e_tag = Some(Digest::default().tag());
            return Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }));
        }
        let entry = self.permit_writing(&request, UPLOAD, &request.input.key)?;
        let PutObjectInput { key, body, if_none_match, .. } = request.input;
        let _turn = self.uploads.acquire().await;
        let (upload, tag) = self.receive(&key, body).await?;
        let parts = if_none_match.is_none().then(|| vec![tag.clone()]);
        self.create(&key, Ok(upload), parts, entry).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: Some(tag), ..Default::default() }))
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Answer<DeleteObjectOutput> {
        match self.delete(&request, [&request.input.key].into()).await?.pop_first() {
            Some((_, refusal)) => Err(refusal),
            None => Ok(S3Response::new(DeleteObjectOutput::default())),
        }
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Answer<DeleteObjectsOutput> {
        let Delete { objects, quiet, .. } = &request.input.delete;
        if objects.len() > MAX_KEYS {
            return Err(s3_error!(MalformedXML, "a request can delete at most {MAX_KEYS} files"));
        }
        let keys = objects.iter().map(|object| &object.key);
        let refusals = self.delete(&request, keys.clone().collect()).await?;
        let deleted = keys
            .filter(|key| *quiet != Some(true) && !refusals.contains_key(*key))
            .map(|key| DeletedObject { key: Some(key.clone()), ..Default::default() });
        let errors = refusals.iter().map(|(key, refusal)| s3s::dto::Error {
            key: Some(key.clone()),
            code: Some(refusal.code().as_str().to_owned()),
            message: refusal.message().map(str::to_owned),
            ..Default::default()
        });
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: Some(deleted.collect()),
            errors: Some(errors.collect()),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        self.permit_writing(&request, UPLOAD, &request.input.key)?;
        let (bucket, key, upload_id) =
            (Some(request.input.bucket), Some(request.input.key), Some(Uuid::new_v4().to_string()));
        Ok(S3Response::new(CreateMultipartUploadOutput { bucket, key, upload_id, ..Default::default() }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        self.permit_writing(&request, UPLOAD, &request.input.key)?;
        let input = request.input;
        let path = format!("{}/{}", parts_folder(&input.key, &input.upload_id)?, input.part_number);
        let _turn = self.uploads.acquire().await;
        let (upload, tag) = self.receive(&path, input.body).await?;
        upload.finish().await.map_err(failure)?;
        Ok(S3Response::new(UploadPartOutput { e_tag: Some(tag), ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let entry = self.permit_writing(&request, UPLOAD, &request.input.key)?;
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, .. } = request.input;
        let parts = multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let (folder, _turn) = (parts_folder(&key, &upload_id)?, self.uploads.acquire().await);
        let upload = self.join_parts(&key, &folder, &parts).await;
        self.create(&key, upload, parts.into_iter().map(|part| part.e_tag).collect(), entry).await?;
        self.storage.delete_prefix(&folder).await.map_err(failure)?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            e_tag: Some(ETag::Strong(upload_id)),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        self.permit_writing(&request, DELETE, &request.input.key)?;
        self.storage
            .delete_prefix(&parts_folder(&request.input.key, &request.input.upload_id)?)
            .await
            .map_err(failure)?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    /// An upload that has no part yet has left nothing here, and is not listed.
    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        let prefix = request.input.prefix.clone().unwrap_or_default();
        self.permit_reading(&request, "list files", prefix.trim_end_matches('/'))?;
        let folder = format!("{}/{PARTS_FOLDER}", table_folder(&prefix));
        let parts = self.storage.list(&folder).await.map_err(failure)?;
        let uploads: BTreeSet<_> = parts.iter().filter_map(|part| upload_of(&part.path)).collect();
        let uploads = uploads
            .into_iter()
            .filter(|(key, _)| key.starts_with(&prefix))
            .map(|(key, id)| MultipartUpload { key: Some(key), upload_id: Some(id), ..Default::default() });
        Ok(S3Response::new(ListMultipartUploadsOutput {
            uploads: Some(uploads.collect()),
            is_truncated: Some(false),
            ..Default::default()
        }))
    }
}

impl Bucket {
    async fn find(&self, key: &str) -> S3Result<Stored> {
        self.storage.find(key).await.map_err(failure)?.ok_or_else(|| s3_error!(NoSuchKey))
    }

    /// The body may have been held back since the signature was checked.
    fn user_of<T>(&self, request: &S3Request<T>) -> S3Result<User> {
        let user = request.extensions.get().ok_or_else(|| s3_error!(AccessDenied))?;
        self.database.users().refresh(user).map_err(failure)
    }

    /// A folder that is no table's, or not yet, is for those who may read every table.
    fn permit_reading<T>(&self, request: &S3Request<T>, action: &'static str, key: &str) -> S3Result<()> {
        let user = self.user_of(request)?;
        let rights = self.database.transaction(&user);
        let permission = match rights.table_in(&table_folder(key)) {
            Some(table) => rights.require(Privilege::Select, &CatalogObject::relation(&table)),
            None if rights.has_dropped_protected_table() => user.require(Role::Administer),
            None => rights.require_every_table(),
        };
        let permission = permission.and_then(|()| check_readable(key));
        self.entry(action, &user, key).note(permission).map_err(failure)
    }

    fn entry(&self, action: &'static str, user: &User, key: &str) -> Entry {
        let table = self.database.transaction(user).table_in(&table_folder(key));
        let table = table.map(|table| CatalogObject::relation(&table));
        table.into_iter().fold(self.database.audit().begin(action, user), Entry::of_object).of_object(key)
    }

    /// Returns the request's entry in the audit trail, which can note a later refusal.
    fn permit_writing<T>(&self, request: &S3Request<T>, action: &'static str, key: &str) -> S3Result<Entry> {
        let user = self.user_of(request)?;
        let mut entry = self.entry(action, &user, key);
        let trust = self.database.transaction(&user).require_trust_with_files();
        entry.note(trust.and_then(|()| check_writable(key, action))).map_err(failure)?;
        Ok(entry)
    }

    /// Returns the keys that are refused, each with the reason.
    async fn delete<T>(
        &self,
        request: &S3Request<T>,
        keys: BTreeSet<&String>,
    ) -> S3Result<BTreeMap<String, S3Error>> {
        let mut refusals = BTreeMap::new();
        let mut by_table = BTreeMap::<_, BTreeMap<_, _>>::new();
        for key in keys {
            match self.permit_writing(request, DELETE, key) {
                Ok(entry) => _ = by_table.entry(table_folder(key)).or_default().insert(key.clone(), entry),
                Err(refusal) => _ = refusals.insert(key.clone(), refusal),
            }
        }
        let catalog = self.database.coordinator().catalog();
        for (folder, entries) in by_table {
            let keys = entries.keys().cloned().collect();
            let live = catalog.delete_foreign_files(&folder, keys).await.map_err(failure)?;
            for (key, mut entry) in entries.into_iter().filter(|(key, _)| live.contains(key)) {
                let refusal = ErrorKind::Forbidden.with(format!("{key} belongs to a version of its table"));
                entry.note_error(&refusal);
                refusals.insert(key, failure(refusal));
            }
        }
        Ok(refusals)
    }

    fn read(
        &self,
        path: String,
        range: std::ops::Range<u64>,
    ) -> impl Stream<Item = Result<bytes::Bytes, Error>> + use<> {
        let (storage, end) = (self.storage.clone(), range.end);
        let reads = range.step_by(READ_BYTES as usize).map(move |start| {
            let (storage, path) = (storage.clone(), path.clone());
            // As a task, it ends even if the client stops reading. Otherwise it would keep its turn at the store.
            spawn(async move { storage.get_range(&path, start..end.min(start + READ_BYTES)).await })
        });
        stream::iter(reads)
            .buffered(READS_AHEAD)
            .map(|read| read.map_err(|error| ErrorKind::Internal.with(error.to_string()))?)
    }

    async fn receive(&self, path: &str, body: Option<StreamingBlob>) -> S3Result<(Upload, ETag)> {
        let mut upload = self.storage.upload(path).map_err(failure)?;
        let mut digest = Digest::default();
        let broken = |error| ErrorKind::Protocol.with(format!("the upload broke off: {error}"));
        let chunks = stream::iter(body).flatten().map_err(broken);
        copy(chunks.inspect_ok(|chunk| digest.add(chunk)), &mut upload).await?;
        Ok((upload, digest.tag()))
    }

    async fn join_parts(&self, key: &str, folder: &str, parts: &[CompletedPart]) -> S3Result<Upload> {
        let mut upload = self.storage.upload(key).map_err(failure)?;
        for part in parts {
            let number = part.part_number.unwrap_or_default();
            let stored = self.find(&format!("{folder}/{number}")).await?;
            let mut digest = Digest::default();
            let chunks = self.read(stored.path, 0..stored.bytes);
            copy(chunks.inspect_ok(|chunk| digest.add(chunk)), &mut upload).await?;
            if part.e_tag.as_ref().is_some_and(|tag| *tag != digest.tag()) {
                return Err(s3_error!(
                    InvalidPart,
                    "part {number} has another ETag than the one given. Send it again"
                ));
            }
        }
        Ok(upload)
    }

    /// Finishes `upload` if `key` is free. Otherwise it succeeds if the file consists of the parts with these `tags`,
    /// even if `upload` is an error: an earlier request for the same upload has then deleted the parts.
    async fn create(
        &self,
        key: &str,
        upload: S3Result<Upload>,
        tags: Option<Vec<ETag>>,
        mut entry: Entry,
    ) -> S3Result<()> {
        let lock = &self.key_locks[self.key_hasher.hash_one(key) as usize % self.key_locks.len()];
        let guard = lock.clone().lock_owned().await;
        let write = match (self.storage.find(key).await.map_err(failure)?, tags) {
            (None, _) => upload?.finish().map_ok(drop).boxed(),
            (Some(file), Some(tags)) if self.consists_of(&file, &tags).await? => {
                complete_copies(self.storage.clone(), file).boxed()
            }
            _ => {
                let refusal = ErrorKind::Forbidden.with("a table's files cannot be replaced");
                entry.note_error(&refusal);
                return Err(S3Error::with_message(S3ErrorCode::PreconditionFailed, refusal.message));
            }
        };
        // If the client hangs up, the write may land all the same, so the lock is kept until it has.
        let writing = tokio::runtime::Handle::current().spawn(async move {
            let _guard = guard;
            write.await
        });
        entry.note(writing.await.map_err(|_| s3_error!(InternalError))?).map_err(failure)
    }

    async fn consists_of(&self, file: &Stored, tags: &[ETag]) -> S3Result<bool> {
        let mut start = 0;
        for tag in tags {
            let Some(bytes) = Digest::bytes_in(tag).filter(|&bytes| bytes <= file.bytes - start) else {
                return Ok(false);
            };
            let mut digest = Digest::default();
            let chunks = self.read(file.path.clone(), start..start + bytes);
            chunks.map_ok(|chunk| digest.add(&chunk)).try_collect::<()>().await.map_err(failure)?;
            if digest.tag() != *tag {
                return Ok(false);
            }
            start += bytes;
        }
        Ok(start == file.bytes)
    }
}

/// The size and the hash of what was uploaded. A collision would only make us accept an upload and keep the old file.
#[derive(Default)]
struct Digest {
    bytes: u64,
    hash: Box<Xxh3>,
}

impl Digest {
    fn add(&mut self, chunk: &[u8]) {
        self.bytes += chunk.len() as u64;
        self.hash.update(chunk);
    }

    fn tag(&self) -> ETag {
        ETag::Strong(format!("{:032x}-{}", self.hash.digest128(), self.bytes))
    }

    fn bytes_in(tag: &ETag) -> Option<u64> {
        tag.value().split_once('-')?.1.parse().ok()
    }
}

/// The request that wrote `file` may have failed after it had reached one of the two stores.
async fn complete_copies(storage: Storage, file: Stored) -> Result<(), Error> {
    storage.complete_copies(&file.path).await.map(drop)
}

async fn copy(chunks: impl Stream<Item = Result<bytes::Bytes, Error>>, upload: &mut Upload) -> S3Result<()> {
    let mut chunks = std::pin::pin!(chunks);
    while let Some(chunk) =
        tokio::time::timeout(SILENCE_LIMIT, chunks.next()).await.map_err(|_| s3_error!(RequestTimeout))?
    {
        upload.write(chunk.map_err(failure)?).await.map_err(failure)?;
    }
    Ok(())
}

fn check_readable(key: &str) -> Result<(), Error> {
    // Some S3 services take a backslash for a slash, so a name that has one may be another file's.
    let is_plain = |part: &&str| !matches!(*part, "" | "." | "..") && !part.contains('\\');
    let parts: Vec<_> = key.split('/').collect();
    match parts[..] {
        [TABLES_FOLDER, _, ..] if parts.iter().all(is_plain) => Ok(()),
        _ => Err(ErrorKind::Forbidden.with("only the tables' files are served here")),
    }
}

fn check_writable(key: &str, action: &str) -> Result<(), Error> {
    check_readable(key)?;
    // Queries skip manifests by what an outline says, so a forged one would hide rows. A deleted one is made again.
    if action == UPLOAD && key.rsplit('.').next() == Some(OUTLINE_SUFFIX) {
        return Err(ErrorKind::Forbidden.with(format!("the suffix .{OUTLINE_SUFFIX} is reserved")));
    }
    match key.split('/').collect::<Vec<_>>()[..] {
        [_tables, _table, "data" | "metadata", _, ..] => Ok(()),
        _ => Err(ErrorKind::Forbidden.with("files may be written only under a table's data/ and metadata/")),
    }
}

/// Parts arrive in any order, so each waits as an object of its own, in the table's folder.
fn parts_folder(key: &str, upload_id: &str) -> S3Result<String> {
    let id = Uuid::parse_str(upload_id).map_err(|_| s3_error!(NoSuchUpload))?;
    let table = table_folder(key);
    Ok(format!("{table}/{PARTS_FOLDER}/{id}{}", &key[table.len()..]))
}

/// The key and the id of the upload that has a part at `path`.
fn upload_of(path: &str) -> Option<(String, String)> {
    let (folder, _part_number) = path.rsplit_once('/')?;
    let [tables, table, _parts, id, name] = folder.splitn(5, '/').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some((format!("{tables}/{table}/{name}"), id.to_owned()))
}

fn table_folder(key: &str) -> String {
    key.split('/').take(2).collect::<Vec<_>>().join("/")
}

/// A file is never replaced, but one that has been deleted may have a successor of the same name and size.
fn tag_of(file: &Stored) -> Option<ETag> {
    file.e_tag.as_ref().map(|tag| ETag::Strong(tag.trim_matches('"').to_owned()))
}

fn failure(error: Error) -> S3Error {
    let code = match error.kind {
        ErrorKind::Authentication => S3ErrorCode::InvalidAccessKeyId,
        ErrorKind::Forbidden => S3ErrorCode::AccessDenied,
        ErrorKind::InvalidArgument | ErrorKind::Protocol => S3ErrorCode::InvalidArgument,
        ErrorKind::StoreUnavailable => S3ErrorCode::ServiceUnavailable,
        ErrorKind::OutOfMemory | ErrorKind::Overloaded => S3ErrorCode::SlowDown,
        _ => S3ErrorCode::InternalError,
    };
    S3Error::with_message(code, error.message)
}
