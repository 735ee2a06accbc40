//! Keeps the rows that pass a test.

use crossdock_resources::Resources; use crossdock_plan::{Expression, Batches};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_input: Batches, _predicate: &Expression, _resources: &Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("filter"))
}
