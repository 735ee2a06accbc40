//! Evenly spaced integers.

use std::sync::Arc;

use arrow::array::Int64Array;
use arrow::datatypes::SchemaRef;
use crossdock_plan::{BATCH_ROWS, Batches, batch_of};
use crossdock_protocol::Result;

pub(crate) fn open(start: i64, step: i64, count: u64, schema: SchemaRef) -> Result<Batches> {
    Ok(Box::new((0..count).step_by(BATCH_ROWS).map(move |first| {
        // Every value fits, even if its distance from the start does not.
        let value = |index: u64| start.wrapping_add(step.wrapping_mul(index as i64));
        let rows = (count - first).min(BATCH_ROWS as u64);
        let values = Int64Array::from_iter_values((first..first + rows).map(value));
        batch_of(&schema, vec![Arc::new(values)], rows as usize)
    })))
}
