//! Sorts.

use arrow::datatypes::SchemaRef; use crossdock_resources::Resources; use crossdock_plan::{SortKey, Batches};
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_input: Batches, _keys: &[SortKey], _limit: Option<u64>, _schema: SchemaRef, _resources: &Resources) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("sort"))
}
