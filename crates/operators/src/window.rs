//! Window functions.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Window};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

pub(crate) fn open(
    _input: Batches,
    _plan: &Window,
    _schema: SchemaRef,
    _resources: &Resources,
) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("window"))
}
