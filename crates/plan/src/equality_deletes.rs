//! The equality delete files that apply to a data file.
//!
//! A stream of upserts adds one with each commit, and it applies to all older data files. A list for each data file
//! would grow with the square of the commits. So the data files share one list, and each has a range of it.

use std::ops::Range;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, FileId, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::TableColumn;

/// Parquet files, oldest first. A row is gone if it equals one of theirs in all of `columns`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EqualityFiles {
    /// It stands for the other two fields.
    pub digest: u128,
    pub columns: Vec<TableColumn>,
    pub files: Vec<FileId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EqualityDeletes {
    /// Only a [`crate::Source`] encodes this, once for all its splits.
    #[serde(skip)]
    pub(crate) list: Option<Arc<EqualityFiles>>,
    pub(crate) digest: u128,
    /// The files before these are older than the data. Those after them cannot match it.
    pub range: Range<usize>,
}

impl EqualityFiles {
    pub fn new(columns: Vec<TableColumn>, files: Vec<FileId>) -> Result<Arc<Self>> {
        let encoded = postcard::to_stdvec(&(&columns, &files));
        let encoded = encoded
            .map_err(|error| ErrorKind::Internal.with(format!("cannot encode delete files: {error}")))?;
        Ok(Arc::new(Self { digest: xxh3_128(&encoded), columns, files }))
    }
}

impl EqualityDeletes {
    pub fn new(list: &Arc<EqualityFiles>, range: Range<usize>) -> Self {
        Self { list: Some(list.clone()), digest: list.digest, range }
    }

    pub fn list(&self) -> &Arc<EqualityFiles> {
        self.list.as_ref().expect("splits are decoded only as a part of their source")
    }
}
