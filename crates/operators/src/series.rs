//! Evenly spaced integers.

use arrow::datatypes::SchemaRef;
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_start: i64, _step: i64, _count: u64, _schema: SchemaRef) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("series"))
}
