//! Keeps the rows that pass a test.

use std::slice;

use crossdock_batch::BatchStream;
use crossdock_plan::Expression;
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;
use crate::project::Computation;

pub(crate) fn open(
    mut input: BatchStream,
    predicate: &Expression,
    resources: &Resources,
) -> Result<BatchStream> {
    let mut computation = Computation::new(slice::from_ref(predicate), resources)?;
    Ok(stream(move || {
        let Some((rows, verdicts)) = computation.next(&mut input)? else { return Ok(None) };
        Ok(Some(rows.filter(&verdicts[0].rows_that_are(true)?)))
    }))
}
