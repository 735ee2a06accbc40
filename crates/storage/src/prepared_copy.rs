//! Gives a finished file its name at most once, however many processes try.
//!
//! The destination cannot tell whether that has happened, since its owner may have taken the file away. Nor can a marker,
//! since a crash may fall between the two. So the step that shows the file uses something up: a multipart upload into
//! which the bucket has copied the file, or a local file's old name.

use crossdock_protocol::{ErrorKind, Result};
use object_store::ObjectStoreExt;
use object_store::client::HttpRequestBody;
use object_store::multipart::PartId;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use crate::transport::COPY_SOURCE_HEADER;
use crate::{Storage, local, parse};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// It is stored.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PreparedCopy {
    from: String,
    to: String,
    /// A local file has none.
    upload_id: Option<String>,
    /// That of the upload's only part, once it has been filled.
    e_tag: String,
}

#[derive(Deserialize)]
struct CopiedPart {
    #[serde(rename = "ETag")]
    e_tag: String,
}

impl PreparedCopy {
    /// Both URLs are in one bucket. The result must be filled and then completed, or else aborted.
    pub async fn begin(storage: &Storage, from: &str, to: &str) -> Result<Self> {
        let (store, path) = storage.resolve(to)?;
        let (shard, location) = store.locate(path)?;
        let mut upload_id = None;
        if shard.root_url != local::BUCKET {
            let create = || shard.objects.create_multipart(&location);
            upload_id = Some(shard.retry(store.write(0), path, create).await?);
        }
        Ok(Self { from: from.to_owned(), to: to.to_owned(), upload_id, e_tag: String::new() })
    }

    /// Has the bucket copy the file into the upload. Nothing becomes visible, and no byte passes through this node.
    pub async fn fill(self, storage: &Storage) -> Result<Self> {
        let (store, path) = storage.resolve(&self.to)?;
        let (shard, location) = store.locate(path)?;
        let Some((id, bucket)) = self.upload_id.as_ref().zip(shard.bucket.as_ref()) else { return Ok(self) };
        let bucket_name = shard.root_url.trim_start_matches("s3://");
        let source = format!("{bucket_name}/{}", parse(storage.resolve(&self.from)?.1)?);
        let request = http::Request::put("/")
            .header(COPY_SOURCE_HEADER, utf8_percent_encode(&source, ESCAPED).to_string())
            .header(http::header::CONTENT_LENGTH, 0)
            .body(HttpRequestBody::empty())
            .map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
        let key = parse(&format!("{}{location}", bucket.key_prefix))?;
        let copy = || bucket.send(shard, request.clone(), &key, vec![("partNumber", "1"), ("uploadId", id)]);
        let answer = shard.retry(store.write(0), path, copy).await?;
        let CopiedPart { e_tag } = quick_xml::de::from_reader(&answer[..])
            .map_err(|_| ErrorKind::Unsupported.with(format!("{} did not copy into a part", shard.url)))?;
        Ok(Self { e_tag, ..self })
    }

    /// Shows the file. Returns false if the copy had been completed or aborted before.
    pub async fn complete(&self, storage: &Storage) -> Result<bool> {
        let (store, path) = storage.resolve(&self.to)?;
        let (shard, location) = store.locate(path)?;
        let source = parse(storage.resolve(&self.from)?.1)?;
        let complete = || async {
            let outcome = match &self.upload_id {
                Some(id) => {
                    let part = PartId { content_id: self.e_tag.clone() };
                    shard.objects.complete_multipart(&location, id, vec![part]).await.map(drop)
                }
                None => shard.objects.rename(&source, &location).await,
            };
            match outcome {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        };
        shard.retry(store.write(0), path, complete).await
    }

    /// Frees the upload, unless that has ended already.
    pub async fn abort(&self, storage: &Storage) -> Result<()> {
        let Some(id) = &self.upload_id else { return Ok(()) };
        let (store, path) = storage.resolve(&self.to)?;
        store.abort_upload_at(store.locate(path)?.0, path, id).await
    }
}
