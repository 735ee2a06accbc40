//! Passes each row through several projections.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{Batches, Expression, batch_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;
use crate::project::Computation;

pub(crate) fn open(
    mut input: Batches,
    projections: &[Vec<Expression>],
    schema: SchemaRef,
    resources: &Resources,
) -> Result<Batches> {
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
                Some((rows, columns)) => return batch_of(&schema, columns, rows.num_rows()).map(Some),
                None => turn += 1,
            }
        }
    }))
}
