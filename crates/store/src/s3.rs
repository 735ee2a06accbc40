//! The S3 operations, as translations to and from the disk's. `s3s` parses the requests and checks
//! their signatures, and answers `NotImplemented` to any operation that is not here.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use crossdock_storage::wire::{BUCKET, DAMAGED_CODE, FINGERPRINT_METADATA, LATE_METADATA, UNREADABLE_CODE};
use futures::{StreamExt, stream};
use http::StatusCode;
use s3s::dto::*;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use xxhash_rust::xxh3::Xxh3Default;

use crate::disk::{Condition, Disk, Draft, Entry, Failure, Key, OpenObject, Outcome, Stamp, blocking};
use crate::server::CLIENT_PATIENCE;

/// Damage that is found once an answer has begun can only break the connection, which clients take for an outage. So
/// this much is read beforehand, which covers the largest metadata file.
const BYTES_CHECKED_FIRST: u64 = 256 << 20;
const MAX_KEYS: i32 = 1000;
const MAX_PARTS: i32 = 10_000;

type Answer<T> = S3Result<S3Response<T>>;

pub(crate) struct Bucket {
    disk: Arc<Disk>,
}

#[async_trait]
impl S3 for Bucket {
    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        check_bucket(&request.input.bucket)?;
        answer(HeadBucketOutput::default())
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let key = key_of(&request.input.bucket, request.input.key)?;
        let (stamp, fingerprint) = self.disk.run(move |disk| disk.describe(&key)).await?;
        check_read_conditions(&stamp, request.input.if_match, request.input.if_none_match)?;
        answer(HeadObjectOutput {
            metadata: fingerprint.map(|fingerprint| {
                let late = fingerprint.is_late.then(|| (LATE_METADATA.to_owned(), true.to_string()));
                late.into_iter().chain([(FINGERPRINT_METADATA.to_owned(), fingerprint.hash)]).collect()
            }),
            content_length: Some(stamp.bytes as i64),
            last_modified: Some(stamp.modified.into()),
            e_tag: Some(ETag::Strong(stamp.tag)),
            ..Default::default()
        })
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let input = request.input;
        let key = key_of(&input.bucket, input.key)?;
        let object = self.disk.run(move |disk| disk.read(key)).await?;
        let stamp = object.stamp.clone();
        check_read_conditions(&stamp, input.if_match, input.if_none_match)?;
        let asked = input.range.map(|range| range.check(stamp.bytes)).transpose()?;
        let content_range =
            asked.as_ref().map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, stamp.bytes));
        let range = asked.unwrap_or(0..stamp.bytes);
        answer(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            last_modified: Some(stamp.modified.into()),
            e_tag: Some(ETag::Strong(stamp.tag)),
            body: Some(body_of(object, range).await?),
            ..Default::default()
        })
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let input = request.input;
        let (key, condition) =
            (key_of(&input.bucket, input.key)?, condition_of(input.if_match, input.if_none_match)?);
        let draft = self.receive(key, input.content_length, input.body, |_| {}).await?;
        let stamp = self.disk.run(move |disk| disk.publish(draft, &condition)).await?;
        answer(PutObjectOutput { e_tag: Some(ETag::Strong(stamp.tag)), ..Default::default() })
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Answer<DeleteObjectOutput> {
        let key = key_of(&request.input.bucket, request.input.key)?;
        let condition = condition_of(request.input.if_match, None)?;
        self.disk.run(move |disk| disk.delete(&key, &condition)).await?;
        answer(DeleteObjectOutput::default())
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Answer<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        let keys = delete.objects.into_iter().map(|object| key_of(&bucket, object.key));
        let keys = keys.collect::<S3Result<Vec<_>>>()?;
        let deleted = |key: &Key| DeletedObject { key: Some(key.as_str().to_owned()), ..Default::default() };
        let deleted = (delete.quiet != Some(true)).then(|| keys.iter().map(deleted).collect());
        self.disk
            .run(move |disk| keys.iter().try_for_each(|key| disk.delete(key, &Condition::Always)))
            .await?;
        answer(DeleteObjectsOutput { deleted, ..Default::default() })
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Answer<ListObjectsV2Output> {
        let input = request.input;
        check_bucket(&input.bucket)?;
        let recursive = match input.delimiter.as_deref() {
            None | Some("") => true,
            Some("/") => false,
            Some(_) => return Err(s3_error!(NotImplemented, "the only delimiter is '/'")),
        };
        let limit = input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS) as usize;
        let prefix = input.prefix.clone().unwrap_or_default();
        let after = input.continuation_token.clone().or(input.start_after).unwrap_or_default();
        let mut entries = self.disk.run(move |disk| disk.list(&prefix, &after, recursive, limit + 1)).await?;
        let is_truncated = entries.len() > limit;
        entries.truncate(limit);
        answer(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            max_keys: Some(limit as i32),
            continuation_token: input.continuation_token,
            is_truncated: Some(is_truncated),
            next_continuation_token: entries
                .last()
                .filter(|_| is_truncated)
                .map(|last| last.name().to_owned()),
            ..listing_of(entries)
        })
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key: name, .. } = request.input;
        let key = key_of(&bucket, name.clone())?;
        let upload_id = Some(self.disk.run(move |disk| disk.begin_upload(&key)).await?);
        answer(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(name),
            upload_id,
            ..Default::default()
        })
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        let UploadPartInput { bucket, key, upload_id, part_number, content_length, body, .. } = request.input;
        if !(1..=MAX_PARTS).contains(&part_number) {
            return Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {MAX_PARTS}"));
        }
        let mut hash = Box::new(Xxh3Default::new());
        let draft =
            self.receive(key_of(&bucket, key)?, content_length, body, |bytes| hash.update(bytes)).await?;
        let tag = self.disk.run(move |disk| disk.keep_part(draft, &upload_id, part_number, &hash)).await?;
        answer(UploadPartOutput { e_tag: Some(ETag::Strong(tag)), ..Default::default() })
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let input = request.input;
        let key = key_of(&input.bucket, input.key.clone())?;
        let condition = condition_of(input.if_match, input.if_none_match)?;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).into_iter().flatten();
        let parts = parts.map(|part| Some((part.part_number?, part.e_tag?.into_value())));
        let parts =
            parts.collect::<Option<Vec<_>>>().filter(|parts| !parts.is_empty()).ok_or(Failure::BadPart)?;
        if !parts.is_sorted_by(|(first, _), (second, _)| first < second) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let disk = self.disk.clone();
        let complete = async move {
            let stamp =
                disk.run(move |disk| disk.complete_upload(key, &input.upload_id, &parts, &condition)).await?;
            let (bucket, key, e_tag) = (Some(input.bucket), Some(input.key), Some(ETag::Strong(stamp.tag)));
            Ok(CompleteMultipartUploadOutput { bucket, key, e_tag, ..Default::default() })
        };
        // Joining a large object takes a while. Given the future, `s3s` keeps the connection alive,
        // but can then report a failure only in the body of a success.
        let mut complete = Box::pin(complete);
        match tokio::time::timeout(CLIENT_PATIENCE, &mut complete).await {
            Ok(output) => output.and_then(answer),
            Err(_) => answer(CompleteMultipartUploadOutput { future: Some(complete), ..Default::default() }),
        }
    }

    /// There are never more than a cluster's writers have open, so one page holds them all.
    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        check_bucket(&request.input.bucket)?;
        let prefix = request.input.prefix.unwrap_or_default();
        let uploads = self.disk.run(move |disk| disk.list_uploads(&prefix)).await?.into_iter();
        let entry = |(key, id)| MultipartUpload { key: Some(key), upload_id: Some(id), ..Default::default() };
        answer(ListMultipartUploadsOutput {
            uploads: Some(uploads.map(entry).collect()),
            is_truncated: Some(false),
            ..Default::default()
        })
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let key = key_of(&request.input.bucket, request.input.key)?;
        self.disk.run(move |disk| disk.abort_upload(&key, &request.input.upload_id)).await?;
        answer(AbortMultipartUploadOutput::default())
    }
}

impl Bucket {
    pub fn new(disk: Arc<Disk>) -> Self {
        Self { disk }
    }

    /// Writes a body to a draft. If the disk refuses, the rest of the body is still read: otherwise
    /// the client would see a broken connection instead of the reason.
    async fn receive(
        &self,
        key: Key,
        length: Option<i64>,
        mut body: Option<StreamingBlob>,
        mut inspect: impl FnMut(&[u8]),
    ) -> S3Result<Draft> {
        let length = length.and_then(|length| u64::try_from(length).ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        let mut draft = self.disk.run(move |disk| disk.draft(key, length)).await;
        let mut received = 0;
        while let Some(bytes) = next_bytes(&mut body).await? {
            received += bytes.len() as u64;
            inspect(&bytes);
            draft = match draft {
                Ok(draft) => blocking(move || draft.append(&bytes)).await,
                refused => refused,
            };
        }
        Ok(if received == length { draft } else { Err(Failure::Incomplete) }?)
    }
}

async fn next_bytes(body: &mut Option<StreamingBlob>) -> Outcome<Option<Bytes>> {
    let Some(body) = body else { return Ok(None) };
    let next = tokio::time::timeout(CLIENT_PATIENCE, body.next()).await.map_err(|_| Failure::Incomplete)?;
    next.transpose().map_err(|_| Failure::Incomplete)
}

async fn body_of(object: OpenObject, range: Range<u64>) -> Outcome<StreamingBlob> {
    let first = range.start..range.end.min(range.start + BYTES_CHECKED_FIRST);
    let object = blocking(move || object.read_through(first, |_| {}).map(|()| object)).await?;
    let read = |object: OpenObject, mut range: Range<u64>| {
        let piece = Bytes::copy_from_slice(object.read_piece(&mut range, &mut Vec::new())?);
        Ok(Some((piece, (object, range))))
    };
    Ok(StreamingBlob::wrap(stream::try_unfold((object, range), move |(object, range)| async move {
        if range.is_empty() { Ok(None) } else { blocking(move || read(object, range)).await }
    })))
}

fn listing_of(entries: Vec<Entry>) -> ListObjectsV2Output {
    let (key_count, mut objects, mut folders) = (Some(entries.len() as i32), Vec::new(), Vec::new());
    for entry in entries {
        match entry {
            Entry::Folder { prefix } => folders.push(CommonPrefix { prefix: Some(prefix) }),
            Entry::Object { key, stamp } => objects.push(Object {
                key: Some(key),
                size: Some(stamp.bytes as i64),
                last_modified: Some(stamp.modified.into()),
                e_tag: Some(ETag::Strong(stamp.tag)),
                ..Default::default()
            }),
        }
    }
    ListObjectsV2Output {
        key_count,
        contents: Some(objects),
        common_prefixes: Some(folders),
        ..Default::default()
    }
}

fn check_bucket(bucket: &str) -> S3Result<()> {
    if bucket == BUCKET { Ok(()) } else { Err(s3_error!(NoSuchBucket, "the only bucket is {BUCKET}")) }
}

fn key_of(bucket: &str, key: String) -> S3Result<Key> {
    check_bucket(bucket)?;
    Ok(Key::parse(key)?)
}

fn condition_of(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Always),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(tag)), None) => Ok(Condition::Unchanged { tag: tag.into_value() }),
        _ => Err(s3_error!(NotImplemented, "a write takes either If-Match or If-None-Match: *")),
    }
}

fn check_read_conditions(
    stamp: &Stamp,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    let matches = |condition: ETagCondition| match condition {
        ETagCondition::Any => true,
        ETagCondition::ETag(tag) => tag.value() == stamp.tag,
    };
    match (if_match.is_none_or(matches), if_none_match.is_some_and(matches)) {
        (false, _) => Err(Failure::ConditionFailed.into()),
        (true, true) => Err(s3_error!(NotModified)),
        (true, false) => Ok(()),
    }
}

fn answer<T>(output: T) -> Answer<T> {
    Ok(S3Response::new(output))
}

impl From<Failure> for S3Error {
    fn from(failure: Failure) -> Self {
        let code = match failure {
            Failure::NoSuchKey => S3ErrorCode::NoSuchKey,
            Failure::TooShort => S3ErrorCode::InvalidRange,
            Failure::Damaged => S3ErrorCode::Custom(DAMAGED_CODE.into()),
            Failure::Unreadable(_) => S3ErrorCode::Custom(UNREADABLE_CODE.into()),
            Failure::NoSuchUpload => S3ErrorCode::NoSuchUpload,
            Failure::BadPart => S3ErrorCode::InvalidPart,
            Failure::ConditionFailed => S3ErrorCode::PreconditionFailed,
            Failure::Incomplete => S3ErrorCode::IncompleteBody,
            Failure::Invalid(_) => S3ErrorCode::InvalidArgument,
            Failure::Full(_) => S3ErrorCode::Custom("InsufficientStorage".into()),
            Failure::Io(_) => S3ErrorCode::InternalError,
        };
        let mut error = S3Error::with_message(code, failure.to_string());
        match failure {
            Failure::Full(_) => error.set_status_code(StatusCode::INSUFFICIENT_STORAGE),
            Failure::Damaged | Failure::Unreadable(_) => {
                error.set_status_code(StatusCode::INTERNAL_SERVER_ERROR)
            }
            Failure::Io(error) => tracing::warn!(%error, "the disk failed"),
            _ => {}
        }
        error
    }
}
