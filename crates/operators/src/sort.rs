//! Sorts.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, SortKey};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

pub(crate) fn open(
    _input: Batches,
    _keys: &[SortKey],
    _limit: Option<u64>,
    _schema: SchemaRef,
    _resources: &Resources,
) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("sort"))
}
