//! Reads and writes a table's Parquet files.
//!
//! A scan skips what the files' statistics rule out, fetches the rest in windows of bounded size,
//! and decodes a column only for the rows that have passed the filters so far. Files never change,
//! so whatever is cached by their identity stays right. Bytes are checked against the file's
//! `checksums` as they are fetched, or else against its pages' CRCs as they are decoded. This crate
//! does not know which files make a table.

mod cache;
mod calendar;
mod checksums;
mod decode;
mod deletes;
mod fetch;
mod footer;
mod limits;
mod memory;
pub mod prune;
mod scan;
mod write;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use cache::Cache;
pub use checksums::ChecksumWriter;
use crossdock_plan::{Batches, FileSplit, KeyFilter, Scan};
use crossdock_protocol::{Access, FileId, Result};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
pub use decode::{PageCache, PageFiller};
pub use footer::Footer;
pub use limits::check_footer_limits;
pub use write::{ParquetWriter, WrittenFile, parquet_writer, transform, write};

/// A file and a part of it.
type Window = (FileId, Range<u64>);

/// One for each process. Clones share their caches.
#[derive(Clone)]
pub struct Reader {
    storage: Storage,
    footers: Arc<Cache<FileId, Arc<Footer>>>,
    windows: Arc<Cache<Window, Bytes>>,
    pages: Option<PageCache>,
}

impl Reader {
    /// The caches together hold at most `cache_bytes`.
    pub fn new(storage: Storage, cache_bytes: usize) -> Self {
        let footer_bytes = cache_bytes / 4;
        Self {
            storage,
            footers: Arc::new(Cache::new(footer_bytes, |footer| footer.memory_bytes())),
            windows: Arc::new(Cache::new(cache_bytes - footer_bytes, Bytes::len)),
            pages: None,
        }
    }

    /// A reader for short queries. A long one would push out their pages, and never come back to its own.
    pub fn with_page_cache(&self, pages: PageCache) -> Self {
        Self { pages: Some(pages), ..self.clone() }
    }

    /// A reader of the files that `access` covers. It shares this one's caches.
    pub fn with_access(&self, access: &Access) -> Self {
        Self { storage: self.storage.with_access(access), ..self.clone() }
    }

    pub async fn footer(&self, file: &FileId) -> Result<Arc<Footer>> {
        let read = async { Footer::read(&self.storage, file).await.map(Arc::new) };
        self.footers.get_or_load(file.clone(), read).await
    }

    /// Each key filter names a column of the scan's output. There is no I/O before the first pull.
    pub fn scan(
        &self,
        scan: &Scan,
        splits: Vec<FileSplit>,
        key_filters: Vec<(usize, Arc<dyn KeyFilter>)>,
        resources: Resources,
    ) -> Result<Batches> {
        Ok(Box::new(scan::Scanner::new(
            self.with_access(&scan.files.access),
            scan,
            splits,
            key_filters,
            resources,
        )?))
    }
}
