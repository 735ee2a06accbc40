//! Skips and counts rows.

use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_input: Batches, _skip: u64, _fetch: Option<u64>) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("limit"))
}
