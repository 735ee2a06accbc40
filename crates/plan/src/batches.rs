//! How rows travel between operators.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use crossdock_protocol::Result;

/// The rows that a producer aims for in each batch: enough to hide per-batch costs, few enough
/// to stay in cache. Wide rows come in smaller batches.
pub const BATCH_ROWS: usize = 8192;

/// A stream of rows, pulled by one thread. Nothing is pulled after an error.
pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Inside the engine a column has no name, and any column may hold nulls.
pub fn schema_of(types: impl IntoIterator<Item = DataType>) -> SchemaRef {
    let fields = types.into_iter().map(|data_type| Field::new("", data_type, true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The row count is explicit because a batch may have no columns, as under `count(*)`.
pub fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}
