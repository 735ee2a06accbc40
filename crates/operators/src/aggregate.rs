//! Groups rows.

use arrow::datatypes::SchemaRef; use crossdock_resources::Resources; use crossdock_plan::{Aggregate, Batches};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_input: Batches, _plan: &Aggregate, _schema: SchemaRef, _resources: &Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("aggregate"))
}
