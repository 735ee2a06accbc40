//! The tables' files as an S3 bucket, for clients of the Iceberg catalog.
//!
//! Clients cannot go to our stores themselves: the files are spread over several, and a store's key
//! opens the spool and the users' records too. Here each user has a key of their own. It reads
//! the files of the tables that its user may select from. Those who may change every table may also add files where Iceberg clients keep theirs, and delete
//! those that no version needs. No file is ever replaced, since every cache relies on that.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use async_trait::async_trait;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Extension, Router};
use crossdock_catalog::{Object as CatalogObject, Privilege, TABLES_FOLDER};
use crossdock_protocol::{Error, ErrorKind};
use crossdock_resources::spawn;
use crossdock_session::{Database, Entry, User};
use crossdock_storage::wire::{BUCKET, may_be_parsed};
use crossdock_storage::{Object as Stored, Storage, Upload};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::dto::*;
use s3s::service::S3ServiceBuilder;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::{Mutex, Semaphore};
use uuid::Uuid;

use crate::http::load::SILENCE_LIMIT;
use crate::http::login::{Payer, Peer, charge_for_body};

const READ_BYTES: u64 = 1 << 20;
const READS_AHEAD: usize = 2;
const MAX_KEYS: usize = 1000;
/// Each holds about 10 MiB. Further ones wait.
const MAX_UPLOADS: usize = 32;

const OPERATIONS: [&str; 9] = [
    "HeadObject",
    "GetObject",
    "ListObjectsV2",
    "PutObject",
    "DeleteObject",
    "CreateMultipartUpload",
    "UploadPart",
    "CompleteMultipartUpload",
    "AbortMultipartUpload",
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
        let Ok(response) = service.call(request.map(s3s::Body::http_body_unsync)).await else {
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
        if let Some(Payer(payer)) = request.extensions_mut().get() {
            // This fails for one who has left too many answers unread.
            payer.get_or_init(|| self.0.allowance(&user)).charge(1).map_err(failure)?;
        }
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
        self.permit_reading(&request, "look up file", &request.input.key).await?;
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
        self.permit_reading(&request, "download", &request.input.key).await?;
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
        self.permit_reading(&request, "list files", &prefix).await?;
        let input = request.input;
        let listing =
            self.storage.list(check_readable(prefix.trim_end_matches('/'))?).await.map_err(failure)?;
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
            return Ok(S3Response::new(PutObjectOutput { e_tag: upload_tag(), ..Default::default() }));
        }
        self.check_writable(&request, &request.input.key).await?;
        self.check_absent(&request.input.key).await?;
        let _turn = self.uploads.acquire().await;
        let upload = self.receive(&request.input.key, request.input.body).await?;
        self.finish_if_absent(&request.input.key, upload).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: upload_tag(), ..Default::default() }))
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Answer<DeleteObjectOutput> {
        self.check_writable(&request, &request.input.key).await?;
        let key = &request.input.key;
        let catalog = self.database.coordinator().catalog();
        catalog.delete_foreign_file(&table_folder(key), key).await.map_err(failure)?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        self.check_writable(&request, &request.input.key).await?;
        let (bucket, key, upload_id) =
            (Some(request.input.bucket), Some(request.input.key), Some(Uuid::new_v4().to_string()));
        Ok(S3Response::new(CreateMultipartUploadOutput { bucket, key, upload_id, ..Default::default() }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        self.check_writable(&request, &request.input.key).await?;
        let input = request.input;
        let path = format!("{}/{}", parts_folder(&input.key, &input.upload_id)?, input.part_number);
        let _turn = self.uploads.acquire().await;
        self.receive(&path, input.body).await?.finish().await.map_err(failure)?;
        Ok(S3Response::new(UploadPartOutput { e_tag: upload_tag(), ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        self.check_writable(&request, &request.input.key).await?;
        let CompleteMultipartUploadInput { bucket, key, upload_id, multipart_upload, .. } = request.input;
        self.check_absent(&key).await?;
        let (folder, _turn) = (parts_folder(&key, &upload_id)?, self.uploads.acquire().await);
        let mut upload = self.storage.upload(&key).map_err(failure)?;
        for part in multipart_upload.and_then(|upload| upload.parts).unwrap_or_default() {
            let part = self.find(&format!("{folder}/{}", part.part_number.unwrap_or_default())).await?;
            copy(self.read(part.path, 0..part.bytes), &mut upload).await?;
        }
        self.finish_if_absent(&key, upload).await?;
        self.storage.delete_prefix(&folder).await.map_err(failure)?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            e_tag: upload_tag(),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        self.check_writable(&request, &request.input.key).await?;
        self.storage
            .delete_prefix(&parts_folder(&request.input.key, &request.input.upload_id)?)
            .await
            .map_err(failure)?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}

impl Bucket {
    async fn find(&self, key: &str) -> S3Result<Stored> {
        self.storage.find(check_readable(key)?).await.map_err(failure)?.ok_or_else(|| s3_error!(NoSuchKey))
    }

    /// The body may have been held back since the signature was checked.
    fn user_of<T>(&self, request: &S3Request<T>) -> S3Result<User> {
        let user = request.extensions.get().ok_or_else(|| s3_error!(AccessDenied))?;
        self.database.users().refresh(user).map_err(failure)
    }

    /// A folder that is no table's, or not yet, is for those who may read every table.
    async fn permit_reading<T>(
        &self,
        request: &S3Request<T>,
        action: &'static str,
        key: &str,
    ) -> S3Result<()> {
        let user = self.user_of(request)?;
        let rights = self.database.transaction(&user);
        let object = rights
            .table_in(&table_folder(key))
            .map_or_else(CatalogObject::own_catalog, |table| CatalogObject::relation(&table));
        self.entry(action, &user, key).note(rights.require(Privilege::Select, &object)).map_err(failure)
    }

    fn entry(&self, action: &'static str, user: &User, key: &str) -> Entry {
        let table = self.database.transaction(user).table_in(&table_folder(key));
        let table = table.map(|table| CatalogObject::relation(&table));
        table.into_iter().fold(self.database.audit().begin(action, user), Entry::of_object).of_object(key)
    }

    async fn check_writable<T>(&self, request: &S3Request<T>, key: &str) -> S3Result<()> {
        let user = self.user_of(request)?;
        let action = if request.method == Method::DELETE { "delete file" } else { "upload" };
        self.entry(action, &user, key)
            .note(self.database.transaction(&user).require_trust_with_files())
            .map_err(failure)?;
        match check_readable(key)?.split('/').collect::<Vec<_>>()[..] {
            [_tables, _table, "data" | "metadata", _, ..] => Ok(()),
            _ => {
                Err(s3_error!(AccessDenied, "files may be written only under a table's data/ and metadata/"))
            }
        }
    }

    async fn check_absent(&self, key: &str) -> S3Result<()> {
        match self.storage.find(key).await.map_err(failure)? {
            Some(_) => Err(s3_error!(PreconditionFailed, "a table's files cannot be replaced")),
            None => Ok(()),
        }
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

    async fn receive(&self, path: &str, body: Option<StreamingBlob>) -> S3Result<Upload> {
        let mut upload = self.storage.upload(path).map_err(failure)?;
        let broken = |error| ErrorKind::Protocol.with(format!("the upload broke off: {error}"));
        copy(stream::iter(body).flatten().map_err(broken), &mut upload).await?;
        Ok(upload)
    }

    /// Another upload of `key` may have ended while this one was being received.
    async fn finish_if_absent(&self, key: &str, upload: Upload) -> S3Result<()> {
        let lock = &self.key_locks[self.key_hasher.hash_one(key) as usize % self.key_locks.len()];
        let guard = lock.clone().lock_owned().await;
        self.check_absent(key).await?;
        // If the client hangs up, the write may land all the same, so the lock is kept until it has.
        let finishing = tokio::runtime::Handle::current().spawn(async move {
            let _guard = guard;
            upload.finish().await
        });
        finishing.await.map_err(|_| s3_error!(InternalError))?.map(drop).map_err(failure)
    }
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

fn check_readable(key: &str) -> S3Result<&str> {
    // Some S3 services take a backslash for a slash, so a name that has one may be another file's.
    let is_plain = |part: &&str| !matches!(*part, "" | "." | "..") && !part.contains('\\');
    let parts: Vec<_> = key.split('/').collect();
    match parts[..] {
        [TABLES_FOLDER, _, ..] if parts.iter().all(is_plain) => Ok(key),
        _ => Err(s3_error!(AccessDenied, "only the tables' files are served here")),
    }
}

/// Parts arrive in any order, so each waits as an object of its own, in the table's folder.
fn parts_folder(key: &str, upload_id: &str) -> S3Result<String> {
    let id = Uuid::parse_str(upload_id).map_err(|_| s3_error!(NoSuchUpload))?;
    Ok(format!("{}/uploads/{id}", table_folder(key)))
}

fn table_folder(key: &str) -> String {
    key.split('/').take(2).collect::<Vec<_>>().join("/")
}

/// A file is never replaced, but one that has been deleted may have a successor of the same name and size.
fn tag_of(file: &Stored) -> Option<ETag> {
    file.e_tag.as_ref().map(|tag| ETag::Strong(tag.trim_matches('"').to_owned()))
}

/// Clients want some tag in the answer to an upload. Parts are joined by their numbers alone.
fn upload_tag() -> Option<ETag> {
    Some(ETag::Strong("uploaded".into()))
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
