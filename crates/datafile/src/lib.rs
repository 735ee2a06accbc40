//! Reads and writes a table's Parquet files.

use std::sync::Arc;

use crossdock_plan::{Batches, FileSplit, KeyFilter, Scan, WriteTarget};
use crossdock_protocol::{AttemptId, ErrorKind, Result};
use crossdock_resources::Resources;
use crossdock_storage::Storage;

/// One for each process. Clones share their caches.
#[derive(Clone)]
pub struct Reader {}

impl Reader {
    pub fn new(_storage: Storage, _cache_bytes: usize) -> Self {
        Self {}
    }

    /// Each key filter names a column of the scan's output.
    pub fn scan(
        &self,
        _scan: &Scan,
        _splits: Vec<FileSplit>,
        _key_filters: Vec<(usize, Arc<dyn KeyFilter>)>,
        _resources: Resources,
    ) -> Result<Batches> {
        Err(ErrorKind::Unsupported.with("scans are not built yet"))
    }
}

pub fn write(_: Batches, _: &WriteTarget, _: AttemptId, _: Storage, _: Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("writes are not built yet"))
}
