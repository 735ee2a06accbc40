//! Finds the store that holds a table's file, given its URL.
//!
//! Plans and table metadata name files by URL, and users can write both. So every such URL comes through
//! [`Storage::resolve`], which refuses whatever this handle's [`Access`] does not cover.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Access, ErrorKind, FileId, Result};

use crate::Storage;

/// Every folder of the cluster's own tables is in this one, and nothing else is.
pub const TABLES_FOLDER: &str = "tables";

impl Storage {
    /// A handle that resolves the URLs that `access` covers.
    pub fn with_access(&self, access: &Access) -> Self {
        Self { access: access.clone(), ..self.clone() }
    }

    /// Fails unless [`Self::resolve`] would allow `url`. What is cached must be checked with this before it is used.
    pub fn check_access(&self, url: &str) -> Result<()> {
        self.resolve(url).map(drop)
    }

    /// The store that holds `url`, and the path within it.
    pub fn resolve<'a>(&self, url: &'a str) -> Result<(Storage, &'a str)> {
        let is_of_table = |path: &&str| path.split('/').next() == Some(TABLES_FOLDER);
        match self.path_of(url).filter(is_of_table) {
            Some(path) if self.access.covers_own_tables() => Ok((self.clone(), path)),
            _ => Err(ErrorKind::Forbidden.with(format!("{url} lies outside the cluster's tables"))),
        }
    }

    /// Exactly the bytes asked for, of exactly that version of the file, or an error.
    pub async fn read_file(&self, file: &FileId, range: Range<u64>) -> Result<Bytes> {
        let (store, path) = self.resolve(&file.url)?;
        store.get_range(path, range).await
    }
}
