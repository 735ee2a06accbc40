//! Refuses rows that are too large for a task to work on.
//!
//! Operators copy a batch several times without reserving the copies: to own it, to encode it, to spill it and to
//! read it back. That is safe only while batches are small, and a batch cannot be smaller than one row. An
//! allocation that finds no memory costs the worker a restart, so such a row must be refused before it is copied.

use arrow::array::ArrayRef;
use crossdock_batch::{BatchStream, Column, flatten_all};
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

use crate::batch::{BATCH_BYTES, column_bytes};

/// A worker has room for the copies of smaller rows, beyond its tasks' shares.
pub(crate) const LARGE_ROW_BYTES: usize = 4 * BATCH_BYTES;

/// Batches are cut by their size, so large rows come a few at a time.
const FEW_ROWS: usize = 16;

/// The most copies that were measured: of a lone row, and while earlier ones are still being written or are held.
const LONE_COPIES: usize = 5;
const WRITTEN_COPIES: usize = 7;
const HELD_COPIES: usize = 11;

pub(crate) struct LargeRows {
    share_bytes: usize,
    /// Of the next large row, and of any after the first.
    copies: usize,
    later_copies: usize,
}

impl LargeRows {
    /// For an operator that compares rows with each other.
    pub fn held(resources: &Resources) -> Self {
        Self { share_bytes: resources.memory_bytes(), copies: LONE_COPIES, later_copies: HELD_COPIES }
    }

    /// For one that may encode even a lone row: a Parquet writer, or a window whose tape goes to disk.
    pub fn encoded(resources: &Resources) -> Self {
        Self { copies: WRITTEN_COPIES, ..Self::held(resources) }
    }

    /// For one that passes them on, or writes them out one after another.
    pub fn written(resources: &Resources) -> Self {
        Self { later_copies: WRITTEN_COPIES, ..Self::held(resources) }
    }

    pub fn check(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let rows = columns.first().map_or(0, |column| column.len());
        if !(1..=FEW_ROWS).contains(&rows) {
            return Ok(());
        }
        let row_bytes = columns.iter().map(|column| column_bytes(column)).sum::<usize>() / rows;
        if row_bytes <= LARGE_ROW_BYTES {
            return Ok(());
        }
        let needed_bytes = row_bytes * self.copies;
        self.copies = self.later_copies;
        if needed_bytes <= self.share_bytes {
            return Ok(());
        }
        let [row, needed, share] = [row_bytes, needed_bytes, self.share_bytes].map(|bytes| bytes >> 20);
        let message =
            format!("out of memory: a row of {row} MiB needs {needed} MiB and can have {share} MiB");
        Err(ErrorKind::OutOfMemory
            .with(message)
            .with_hint("Make rows smaller, or give workers more --memory."))
    }

    pub fn check_encoded(&mut self, columns: &[Column]) -> Result<()> {
        if columns.first().is_some_and(|column| column.len() <= FEW_ROWS) {
            self.check(&flatten_all(columns)?)?;
        }
        Ok(())
    }

    pub fn checking_encoded(mut self, input: BatchStream) -> BatchStream {
        Box::new(input.map(move |batch| {
            let batch = batch?;
            if batch.rows() <= FEW_ROWS {
                self.check(batch.flatten()?.columns())?;
            }
            Ok(batch)
        }))
    }

    pub fn checking(mut self, input: Batches) -> Batches {
        Box::new(input.map(move |batch| {
            let batch = batch?;
            self.check(batch.columns())?;
            Ok(batch)
        }))
    }
}

/// The same rows, or an error at one that is too large to be written to the exchange.
pub fn check_for_writing(rows: BatchStream, resources: &Resources) -> BatchStream {
    LargeRows::written(resources).checking_encoded(rows)
}
