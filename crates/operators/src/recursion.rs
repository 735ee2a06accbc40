//! Recursion.

use crate::pipeline::Pipeline;
use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Recursion};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_plan: &Recursion, _schema: SchemaRef, _pipeline: &Pipeline) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("recursion"))
}
