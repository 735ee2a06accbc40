//! Constant rows.

use arrow::datatypes::SchemaRef;
use crossdock_plan::{BATCH_ROWS, Batches, Rows, batch_of};
use crossdock_protocol::Result;

pub(crate) fn open(Rows(rows): &Rows, schema: SchemaRef) -> Result<Batches> {
    let all = batch_of(&schema, rows.columns().to_vec(), rows.num_rows())?;
    let starts = (0..all.num_rows()).step_by(BATCH_ROWS);
    Ok(Box::new(starts.map(move |start| Ok(all.slice(start, BATCH_ROWS.min(all.num_rows() - start))))))
}
