//! Window functions.

use arrow::datatypes::SchemaRef; use crossdock_resources::Resources; use crossdock_plan::{Window, Batches};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_input: Batches, _plan: &Window, _schema: SchemaRef, _resources: &Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("window"))
}
