//! Writes rows as data files.

use crossdock_plan::{Batches, WriteTarget};
use crossdock_protocol::{AttemptId, ErrorKind, Result};
use crossdock_resources::Resources;
use crossdock_storage::Storage;

pub fn write(_: Batches, _: &WriteTarget, _: AttemptId, _: Storage, _: Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("writes are not built yet"))
}
