//! Turns lists into rows.

use arrow::datatypes::SchemaRef;
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

pub(crate) fn open(
    _input: Batches,
    _lists: &[usize],
    _schema: SchemaRef,
    _resources: &Resources,
) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("unnest"))
}
