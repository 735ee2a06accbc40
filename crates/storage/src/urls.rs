//! Finds the store that holds a table's file, given its URL.
//!
//! Plans and table metadata name files by URL, and users can write both. So every such URL comes through
//! [`Storage::resolve`], which refuses whatever this handle's [`Access`] does not cover. Of the cluster's own
//! part of a store it allows only the tables or the audit trail, even where a grant covers the whole bucket.

use std::borrow::Cow;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{Access, Error, ErrorKind, FileId, FileVersion, Grant, Result};
use object_store::{ObjectMeta, ObjectStoreExt};

use crate::ranges::Check;
use crate::{Storage, local, odd_keys, parse};

/// Every folder of the cluster's own tables is in this one, and nothing else is.
pub const TABLES_FOLDER: &str = "tables";
/// The audit trail's files.
pub const HISTORY_FOLDER: &str = "history";

/// An entry of a listing by URL.
#[derive(Clone, Debug)]
pub struct ListedFile {
    pub id: FileId,
    /// In milliseconds after 1970, by the store's clock.
    pub modified: i64,
}

/// Gives the usual spelling to Hadoop's `s3a://bucket/key`, `abfs://` and `file:/folder/name`, and to a bare absolute path.
pub fn canonical_url(url: &str) -> Cow<'_, str> {
    match url.split_once(':') {
        _ if url.starts_with('/') => format!("file://{url}").into(),
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}").into(),
        Some(("abfs", rest)) => format!("abfss:{rest}").into(),
        Some(("file", rest)) if rest.starts_with('/') && !rest.starts_with("//") => {
            format!("file://{rest}").into()
        }
        _ => url.into(),
    }
}

/// Splits a canonical URL into its bucket, such as `s3://bucket` or `file://`, and the path in that.
pub fn split_url(url: &str) -> Option<(&str, &str)> {
    let (scheme, rest) = url.split_once("://")?;
    let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
    Some((&url[..scheme.len() + "://".len() + bucket.len()], path))
}

impl Storage {
    /// A handle that resolves the URLs that `access` covers.
    pub fn with_access(&self, access: &Access) -> Self {
        Self { access: access.clone(), ..self.clone() }
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// Fails unless [`Self::resolve`] would allow `url`. What is cached must be checked with this before it is used.
    pub fn check_access(&self, url: &str) -> Result<()> {
        self.authorize(url).map(drop)
    }

    /// The store that holds `url`, and the path within it.
    pub fn resolve<'a>(&self, url: &'a str) -> Result<(Storage, &'a str)> {
        match self.authorize(url)? {
            (None, path) => Ok((self.clone(), path)),
            (Some(grant), path) => {
                let shard = self.external.client_for(&canonical_url(url), &grant)?;
                Ok((Self { shards: Arc::new([shard]), ..self.clone() }, path))
            }
        }
    }

    /// From now on, all requests with earlier keys of these grants are signed with theirs, even in uploads that have begun.
    pub fn renew_keys(&self, grants: &[Arc<Grant>]) {
        self.external.renewed_keys.add(grants);
    }

    /// Resolves when a store next refuses this node the keys of one of these `series`.
    pub async fn until_keys_are_refused(&self, series: &[u128]) {
        self.external.renewed_keys.until_refused(series).await;
    }

    /// A hash of the endpoint through which this handle reaches `url`. A URL names only a bucket and a key.
    pub fn service_of(&self, url: &str) -> u64 {
        let grant = self.access.grant_for(&format!("{}/", canonical_url(url)));
        let endpoint = grant.as_ref().and_then(|grant| grant.settings.get("endpoint"));
        endpoint.map_or(0, |endpoint| xxhash_rust::xxh3::xxh3_64(endpoint.as_bytes()))
    }

    /// The grant that covers `url`, unless that is in the cluster's own tables, and the path in its store.
    fn authorize<'a>(&self, url: &'a str) -> Result<(Option<Arc<Grant>>, &'a str)> {
        let true_url = odd_keys::unmarked(url);
        if true_url != url {
            self.authorize_as_spelled(&true_url)?;
        }
        self.authorize_as_spelled(url)
    }

    fn authorize_as_spelled<'a>(&self, url: &'a str) -> Result<(Option<Arc<Grant>>, &'a str)> {
        let is_covered = |path: &&str| match path.split('/').next() {
            Some(TABLES_FOLDER) => self.access.covers_own(path) && !leads_up(path),
            Some(HISTORY_FOLDER) => self.access.covers_history(),
            _ => false,
        };
        if let Some(path) = self.path_of(url).filter(is_covered) {
            return Ok((None, path));
        }
        let canonical = canonical_url(url);
        let as_folder = format!("{canonical}/");
        let grant = self.access.grant_for(&as_folder).ok_or_else(|| outside(url))?;
        // Our own stores call their bucket `crossdock`, but no grant can reach them.
        let mut in_buckets = self.shards.iter().filter(|shard| shard.is_own_bucket());
        if in_buckets.any(|shard| may_be_in(&canonical, &shard.root_url)) {
            return Err(ErrorKind::Forbidden.with(format!("{url} lies among the cluster's own files")));
        }
        let (bucket, path) = split_url(&canonical).ok_or_else(|| outside(url))?;
        if path.starts_with('/') || leads_up(path) {
            return Err(outside(url));
        }
        let is_covered = match bucket {
            local::BUCKET => local::is_within(path, &grant),
            _ => !grant.exceptions.iter().any(|closed| may_be_in(&canonical, closed)),
        };
        if !is_covered {
            return Err(outside(url));
        }
        Ok((Some(grant), &url[url.len() - path.len()..]))
    }

    /// Exactly the bytes asked for, of exactly that version of the file, or an error.
    pub async fn read_file(&self, file: &FileId, range: Range<u64>) -> Result<Bytes> {
        self.read_file_checked(file, range, &Ok).await
    }

    /// What `check` makes of those bytes. If it finds them damaged, it is given those of the file's other copy.
    pub async fn read_file_checked<T: Send>(
        &self,
        file: &FileId,
        range: Range<u64>,
        check: Check<'_, T>,
    ) -> Result<T> {
        let (store, path) = self.resolve(&file.url)?;
        match &file.version {
            _ if range.is_empty() => check(Bytes::new()),
            FileVersion::ETag { e_tag, .. } => check(store.get_range_if(path, range, e_tag).await?),
            FileVersion::Unique | FileVersion::OfTable(_) => {
                store.read_checked(&(path.to_owned(), range), None, check).await
            }
        }
    }

    /// `None` if there is no file at `url`, which may be because it is a folder.
    pub async fn find_file(&self, url: &str) -> Result<Option<ListedFile>> {
        let (store, path) = self.resolve(url)?;
        if path.is_empty() {
            return Ok(None);
        }
        let (shard, location) = store.locate(path)?;
        let service = self.service_of(url);
        let head = || async {
            match shard.objects.head(&location).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        shard
            .retry(self.read(0), path, head)
            .await?
            .map(|found| listed(&shard.root_url, service, found))
            .transpose()
    }

    /// The local files that listings leave out, such as dangling links. They cannot be read, so their sizes are
    /// made up. A query that ought to read one then fails, and does not go without its rows.
    /// Each comes with whether it is a dangling link, and so may stand for a folder.
    pub async fn unreadable_files(&self, url: &str, is_deep: bool) -> Result<Vec<(ListedFile, bool)>> {
        let found = self.search_locally(url, move |folder| local::unreadable_files(folder, is_deep)).await?;
        let files = found.into_iter().flatten().map(|(path, is_dangling)| {
            let url = format!("{}{}", local::BUCKET, path.display());
            (ListedFile { id: FileId::unique(url, 1), modified: i64::MAX }, is_dangling)
        });
        Ok(files.collect())
    }

    async fn search_locally<T: Send + 'static>(
        &self,
        url: &str,
        search: impl FnOnce(PathBuf) -> T + Send + 'static,
    ) -> Result<Option<T>> {
        let (store, path) = self.resolve(url)?;
        if store.shards[0].root_url != local::BUCKET {
            return Ok(None);
        }
        let start = format!("/{path}").into();
        let found = tokio::task::spawn_blocking(move || search(start)).await;
        found.map(Some).map_err(|error| ErrorKind::Internal.with(error.to_string()))
    }

    /// Has the store copy a file within its bucket, so that none of it passes through this node. It succeeds only
    /// if the store has confirmed the copy, so the source may then be deleted.
    ///
    /// A local file gets its new name in one step, so that a crash leaves no other. If it `replaces` any file, it is
    /// moved. Otherwise it is linked, and its ETag changes when the source is deleted.
    pub async fn publish_file(&self, from: &str, to: &str, replaces: bool) -> Result<()> {
        let (store, path) = self.resolve(from)?;
        let (shard, source) = store.locate(path)?;
        let destination = parse(self.resolve(to)?.1)?;
        let place = || async {
            match (shard.root_url == local::BUCKET, replaces) {
                (true, true) => shard.objects.rename(&source, &destination).await,
                (true, false) => shard.objects.copy_if_not_exists(&source, &destination).await,
                (false, _) => shard.objects.copy(&source, &destination).await,
            }
        };
        shard.retry(self.write(0), path, place).await
    }

    pub async fn delete_folder(&self, url: &str) -> Result<()> {
        let (store, path) = self.resolve(url)?;
        store.delete_prefix(path).await?;
        if store.shards[0].root_url == local::BUCKET {
            // Listings pass over unfinished uploads. The folder is not there if nothing was ever written to it.
            tokio::fs::remove_dir_all(format!("/{path}")).await.ok();
        }
        Ok(())
    }
}

/// The names in a path, as the most lenient of S3 services sees them. SeaweedFS takes a backslash for a slash.
fn names_in(path: &str) -> impl Iterator<Item = &str> {
    path.split(['/', '\\']).filter(|name| !matches!(*name, "" | "."))
}

fn leads_up(path: &str) -> bool {
    names_in(path).any(|name| name == "..")
}

/// Whether some service would take `url` for `folder`, or for something in it.
fn may_be_in(url: &str, folder: &str) -> bool {
    let mut names = names_in(url);
    names_in(folder).all(|name| names.next() == Some(name))
}

pub(crate) fn listed(bucket: &str, service: u64, object: ObjectMeta) -> Result<ListedFile> {
    let url = format!("{bucket}/{}", object.location);
    let Some(e_tag) = object.e_tag else {
        return Err(ErrorKind::Unsupported
            .with(format!("the store gives no ETag for {url}, so a change to it would go unseen")));
    };
    let id = FileId {
        url: url.into(),
        bytes: object.size,
        version: FileVersion::ETag { e_tag: e_tag.into(), service },
    };
    Ok(ListedFile { id, modified: object.last_modified.timestamp_millis() })
}

fn outside(url: &str) -> Error {
    let error = ErrorKind::Forbidden.with(format!("{url} lies outside the locations that may be used here"));
    error.with_hint("An administrator can add one with CREATE LOCATION.")
}
