//! Constant rows.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Rows};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_rows: &Rows, _schema: SchemaRef) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("values"))
}
