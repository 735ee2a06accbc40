//! Publishes a file with a mark of its writer, which can later tell that the file is its own and nobody else's.

use crossdock_protocol::{ErrorKind, Result};
use object_store::client::HttpRequestBody;
use object_store::{Attribute, GetOptions};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::transport::{COPY_RESULT, COPY_SOURCE_HEADER};
use crate::{Storage, local, parse};

const METADATA_KEY: &str = "crossdock-job";
const LOCAL_ATTRIBUTE: &str = "user.crossdock.job";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

impl Storage {
    /// Like [`Self::publish_file`] of a file that replaces another, but it never sends a request again that may have
    /// landed. The file's owner may have taken it away since, and must not get it twice.
    pub async fn publish_marked_file(&self, from: &str, to: &str, mark: &str) -> Result<()> {
        let (store, path) = self.resolve(to)?;
        let (shard, location) = store.locate(path)?;
        let source = self.resolve(from)?.1;
        let Some(bucket) = shard.bucket.as_ref() else {
            // A file system without attributes gets the file all the same. Only a crash in this step needs the mark.
            setxattr(format!("/{source}"), LOCAL_ATTRIBUTE, mark.as_bytes(), XattrFlags::empty()).ok();
            return self.publish_file(from, to, true).await;
        };
        let source = format!("{}/{}", shard.root_url.trim_start_matches("s3://"), parse(source)?);
        let request = http::Request::put("/")
            .header(COPY_SOURCE_HEADER, utf8_percent_encode(&source, ESCAPED).to_string())
            .header("x-amz-metadata-directive", "REPLACE")
            .header(format!("x-amz-meta-{METADATA_KEY}"), mark)
            .header(http::header::CONTENT_LENGTH, 0)
            .body(HttpRequestBody::empty())
            .map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
        let key = parse(&format!("{}{location}", bucket.key_prefix))?;
        let copy = || async {
            let answer = bucket.send(shard, request.clone(), &key, Vec::new()).await;
            match answer.map_err(|error| shard.explain(path, &error)) {
                Err(throttled) if throttled.kind == ErrorKind::Overloaded => Err(throttled),
                last_answer => Ok(last_answer),
            }
        };
        let answer = shard.persist(store.write(0), copy).await??;
        match String::from_utf8_lossy(&answer).contains(COPY_RESULT) {
            true => Ok(()),
            false => Err(ErrorKind::Io.with(format!("{} did not copy {from}", shard.url))),
        }
    }

    /// Whether there is a file at `url` that was published with this `mark`.
    pub async fn has_mark(&self, url: &str, mark: &str) -> Result<bool> {
        let (store, path) = self.resolve(url)?;
        let (shard, location) = store.locate(path)?;
        if shard.root_url == local::BUCKET {
            let mut found = vec![0; mark.len()];
            let length = getxattr(format!("/{path}"), LOCAL_ATTRIBUTE, &mut found[..]);
            return Ok(length.is_ok() && found == mark.as_bytes());
        }
        let head = || async {
            match shard.objects.get_opts(&location, GetOptions::new().with_head(true)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(found?.attributes.get(&Attribute::Metadata(METADATA_KEY.into())).cloned()),
            }
        };
        Ok(shard.retry(store.read(0), path, head).await?.is_some_and(|found| found.as_ref() == mark))
    }
}
