//! Runs a plan for one block of its input's rows after another, so that a limit above can end a long input.
//!
//! Blocks grow, so the plan runs only a few times even if the whole input is needed.

use std::sync::Arc;

use crossdock_batch::BatchStream;
use crossdock_plan::Relation;
use crossdock_protocol::Result;

use crate::pipeline::{Pipeline, stream};
use crate::spill::RowStore;

const GROWTH: usize = 4;
const MAX_BLOCK_ROWS: usize = 1 << 22;

pub(crate) fn open(input: &Relation, body: &Relation, pipeline: &Pipeline) -> Result<BatchStream> {
    let mut rows = pipeline.first_input().open_flat(input)?;
    let (schema, body) = (input.schema(), body.clone());
    let pipeline = pipeline.first_input().after(input);
    let mut output: BatchStream = Box::new(std::iter::empty());
    let mut wanted_rows = 1;
    // The rows that the input gave before it failed may be all that is needed.
    let mut failure = None;
    Ok(stream(move || {
        loop {
            if let Some(batch) = output.next() {
                return batch.map(Some);
            }
            let mut block = RowStore::new(schema.clone(), "a block of rows", &pipeline.resources);
            let mut count = 0;
            while count < wanted_rows && failure.is_none() {
                match rows.next() {
                    Some(Ok(batch)) => {
                        count += batch.num_rows();
                        block.push(&batch)?;
                    }
                    Some(Err(error)) => failure = Some(error),
                    None => break,
                }
            }
            if block.is_empty() {
                return failure.take().map_or(Ok(None), Err);
            }
            wanted_rows = (count * GROWTH).min(MAX_BLOCK_ROWS);
            output = pipeline.with_previous_round(Arc::new(block)).open(&body)?;
        }
    }))
}
