//! Passes each row through several projections.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Expression};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

pub(crate) fn open(
    _input: Batches,
    _projections: &[Vec<Expression>],
    _schema: SchemaRef,
    _resources: &Resources,
) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("expand"))
}
