//! Joins.

use crate::pipeline::{Pipeline, PromisedFilter};
use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Join};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(
    _plan: &Join,
    _filters: Vec<PromisedFilter>,
    _schema: SchemaRef,
    _pipeline: &Pipeline,
) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("join"))
}
