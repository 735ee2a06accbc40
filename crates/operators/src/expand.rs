//! Passes each row through several projections.

use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, BatchStream};
use crossdock_plan::Expression;
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;
use crate::project::Computation;

pub(crate) fn open(
    mut input: BatchStream,
    projections: &[Vec<Expression>],
    schema: SchemaRef,
    resources: &Resources,
) -> Result<BatchStream> {
    let computations = projections.iter().map(|columns| Computation::new(columns, resources));
    let mut computations = computations.collect::<Result<Vec<_>>>()?;
    // The current batch, once for each projection that has yet to start on it.
    let mut pending = vec![None; computations.len()];
    let mut turn = computations.len();
    Ok(stream(move || {
        loop {
            if turn == computations.len() {
                let Some(batch) = input.next().transpose()? else { return Ok(None) };
                pending.fill(Some(batch));
                turn = 0;
            }
            match computations[turn].next(&mut std::iter::from_fn(|| pending[turn].take().map(Ok)))? {
                Some((rows, columns)) => return Ok(Some(Batch::new(&schema, columns, rows.rows()))),
                None => turn += 1,
            }
        }
    }))
}
