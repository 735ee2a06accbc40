//! Keeps the rows that pass a test.

use crossdock_plan::{Batches, Expression};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

pub(crate) fn open(_input: Batches, _predicate: &Expression, _resources: &Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("filter"))
}
