//! Keeps the rows that pass a test.

use std::slice;

use arrow::array::AsArray;
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_plan::{Batches, Expression};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;
use crate::project::Computation;

pub(crate) fn open(mut input: Batches, predicate: &Expression, resources: &Resources) -> Result<Batches> {
    let mut computation = Computation::new(slice::from_ref(predicate), resources)?;
    Ok(stream(move || {
        let Some((rows, verdicts)) = computation.next(&mut input)? else { return Ok(None) };
        Ok(Some(filter_record_batch(&rows, cast(&verdicts[0], &DataType::Boolean)?.as_boolean())?))
    }))
}
