//! Finds and aborts the multipart uploads that a killed process left open.
//!
//! An S3 service keeps their parts, and bills for them, until someone aborts them, and no listing of objects shows them.
//! Our own stores drop idle uploads by themselves, but those of tables' files only after a long time.

use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result};
use object_store::MultipartId;
use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use serde::Deserialize;

use crate::shard::Shard;
use crate::transport::Transport;
use crate::{Storage, parse};

/// Long enough for clocks that disagree.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// An upload that was begun and neither completed nor aborted. Its writer may still be alive.
#[derive(Clone, Debug)]
pub struct UnfinishedUpload {
    pub path: String,
    id: String,
    /// The position of its store.
    store: usize,
}

/// What is needed for the requests that `object_store` lacks.
pub(crate) struct Bucket {
    pub client: AmazonS3,
    pub transport: Transport,
    /// What comes before a path in a key: nothing, or the cluster's root and a `/`.
    pub key_prefix: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    upload: Vec<Entry>,
    is_truncated: bool,
    next_key_marker: String,
    next_upload_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    upload_id: String,
}

impl Storage {
    /// The unfinished uploads under `prefix`.
    pub async fn unfinished_uploads(&self, prefix: &str) -> Result<Vec<UnfinishedUpload>> {
        let mut uploads = Vec::new();
        for (store, shard) in self.shards.iter().enumerate() {
            let Some(bucket) = &shard.bucket else { continue };
            let key_prefix = format!("{}{prefix}/", bucket.key_prefix);
            let mut page = Page { is_truncated: true, ..Page::default() };
            while page.is_truncated {
                let next = shard.persist(self.read(0), || bucket.page_after(shard, &key_prefix, &page));
                page = self.unless_excluded(store, next).await?;
                let ours = page.upload.iter().filter(|entry| entry.key.starts_with(&key_prefix));
                uploads.extend(ours.map(|entry| UnfinishedUpload {
                    path: entry.key[bucket.key_prefix.len()..].to_owned(),
                    id: entry.upload_id.clone(),
                    store,
                }));
            }
        }
        Ok(uploads)
    }

    /// Aborting an upload that has ended meanwhile succeeds.
    pub async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<()> {
        self.abort_upload_at(&self.shards[upload.store], &upload.path, &upload.id).await
    }

    async fn abort_upload_at(&self, shard: &Shard, path: &str, id: &MultipartId) -> Result<()> {
        let location = parse(path)?;
        let abort = || async {
            match shard.objects.abort_multipart(&location, id).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        shard.retry(self.write(0), path, abort).await
    }
}

impl Bucket {
    async fn page_after(&self, shard: &Shard, key_prefix: &str, previous: &Page) -> Result<Page> {
        let mut query = vec![("uploads", ""), ("prefix", key_prefix)];
        let markers = [
            ("key-marker", &*previous.next_key_marker),
            ("upload-id-marker", &previous.next_upload_id_marker),
        ];
        query.extend(markers.into_iter().filter(|(_, marker)| !marker.is_empty()));
        let request = HttpRequest::new(HttpRequestBody::empty());
        let body = self.send(shard, request, &Path::ROOT, query).await;
        let body = body.map_err(|error| shard.explain(key_prefix, &error))?;
        quick_xml::de::from_reader(&body[..]).map_err(unreadable)
    }

    /// Gives `request` its URL and its signature, and returns the body of the answer. A missing object and a failed
    /// condition are no errors.
    pub async fn send(
        &self,
        shard: &Shard,
        mut request: HttpRequest,
        path: &Path,
        query: Vec<(&str, &str)>,
    ) -> object_store::Result<Bytes> {
        let mut options = SignedUrlOptions::new().with_query(query.clone());
        // S3 refuses its own headers unless they are signed.
        for (name, value) in request.headers().iter().filter(|(name, _)| name.as_str().starts_with("x-amz-"))
        {
            options = options.with_signed_header(name.clone(), value.clone());
        }
        let method = request.method().clone();
        let mut url = self.client.signed_url_opts(method, path, SIGNATURE_LIFETIME, &options).await?;
        if shard.bulk.is_some() {
            url.query_pairs_mut().clear().extend_pairs(query);
        }
        *request.uri_mut() = url.as_str().trim_end_matches('?').parse().map_err(failed)?;
        // A signed URL expires by the store's clock. Our own stores take a signature in the headers whatever its date.
        if shard.bulk.is_some() {
            let credential = self.client.credentials().get_credential().await?;
            AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None)?;
        }
        let response = self.transport.call(request).await.map_err(failed)?;
        response.into_body().bytes().await.map_err(failed)
    }
}

fn failed(error: impl std::error::Error + Send + Sync + 'static) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: Box::new(error) }
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    ErrorKind::Configuration.with(format!("cannot list unfinished uploads: {error}"))
}
