//! Signed URLs, with which a client that has no key to the store sends it one part of one upload.

use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use http::Method;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};

use crate::Storage;
use crate::progress::Direction;

const LIFETIME: Duration = Duration::from_secs(30 * 60);

pub(crate) struct Presigner {
    pub client: AmazonS3,
    pub root: Path,
    /// Our stores speak plain HTTP on the same port, and a signature does not cover the scheme.
    pub is_ours: bool,
}

impl Presigner {
    pub async fn url(&self, method: Method, path: &Path, options: &SignedUrlOptions) -> Result<String> {
        let key: Path = self.root.parts().chain(path.parts()).collect();
        let url = self.client.signed_url_opts(method, &key, LIFETIME, options).await;
        let url =
            url.map_err(|error| ErrorKind::Configuration.with(format!("cannot sign a URL: {error}")))?;
        Ok(if self.is_ours { url.as_str().replacen("https:", "http:", 1) } else { url.into() })
    }
}

impl Storage {
    /// A URL that asks the store whether `path` exists. `None` if the store takes no signed URLs.
    pub async fn presigned_probe(&self, path: &str) -> Result<Option<String>> {
        let location = crate::parse(path)?;
        let shard = &self.shards[self.places_to_try(path, Direction::Write)[0]];
        match &shard.presigner {
            Some(presigner) => {
                presigner.url(Method::HEAD, &location, &SignedUrlOptions::new()).await.map(Some)
            }
            None => Ok(None),
        }
    }
}
