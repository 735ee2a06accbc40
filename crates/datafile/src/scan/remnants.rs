//! Gathers what a selective filter leaves of each batch, so that operators get batches of a useful size.

use std::collections::VecDeque;

use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, Column};
use crossdock_exchange::block::own_strings;
use crossdock_protocol::Result;

use super::group::BATCH_BYTES;

pub(super) struct Remnants {
    schema: SchemaRef,
    /// The parts of each column.
    parts: Vec<Vec<Column>>,
    rows: usize,
    /// What the parts take. The rows that pass may be far longer than the others.
    bytes: usize,
    finished: VecDeque<Batch>,
}

impl Remnants {
    pub fn new(schema: SchemaRef) -> Self {
        Self {
            parts: vec![Vec::new(); schema.fields().len()],
            schema,
            rows: 0,
            bytes: 0,
            finished: VecDeque::new(),
        }
    }

    /// `batch` is what has passed of `tested_rows`.
    pub fn push(&mut self, batch: Batch, tested_rows: usize) -> Result<()> {
        if batch.rows() * 4 >= tested_rows {
            self.finish()?;
            self.finished.push_back(batch);
            return Ok(());
        }
        for (parts, column) in self.parts.iter_mut().zip(batch.columns()?) {
            self.bytes += column.flat_bytes();
            parts.push(match column {
                // A few strings would keep all those of their batch alive.
                Column::Flat(array) => Column::Flat(own_strings(array)?),
                encoded => encoded,
            });
        }
        self.rows += batch.rows();
        if self.rows * 2 >= tested_rows || self.bytes >= BATCH_BYTES {
            self.finish()?;
        }
        Ok(())
    }

    /// Makes a batch of the rows so far.
    pub fn finish(&mut self) -> Result<()> {
        if self.rows > 0 {
            let columns = self.parts.iter_mut().map(|parts| Column::concat(&std::mem::take(parts)));
            self.finished.push_back(Batch::new(&self.schema, columns.collect::<Result<_>>()?, self.rows));
            self.rows = 0;
            self.bytes = 0;
        }
        Ok(())
    }

    pub fn next_finished(&mut self) -> Option<Batch> {
        self.finished.pop_front()
    }
}
