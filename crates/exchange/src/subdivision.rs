//! Shares one partition among several tasks, by a second hash of its keys.

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use crossdock_keys::hash_columns;
use crossdock_plan::{Batches, Subdivision};
use crossdock_protocol::Result;

/// Neither the writer nor any operator uses this seed, so their hashes say nothing about this one.
const SEED: u64 = 0x7375_6264_6976_6964;

/// Drops the rows that belong to the other subdivisions of their partition.
pub fn keep_subdivision(batches: Batches, subdivision: Option<Subdivision>) -> Batches {
    let Some(subdivision) = subdivision else { return batches };
    let kept = batches.map(move |batch| rows_within(&batch?, &subdivision));
    Box::new(kept.filter(|batch| !batch.as_ref().is_ok_and(|batch| batch.num_rows() == 0)))
}

fn rows_within(batch: &RecordBatch, subdivision: &Subdivision) -> Result<RecordBatch> {
    let keys: Vec<_> = subdivision.columns.iter().map(|&column| batch.column(column).clone()).collect();
    let mut hashes = Vec::new();
    hash_columns(&keys, SEED, &mut hashes)?;
    let number_of = |row: usize| (((hashes[row] >> 32) * u64::from(subdivision.count)) >> 32) as u32;
    let is_within = BooleanBuffer::collect_bool(hashes.len(), |row| number_of(row) == subdivision.number);
    Ok(filter_record_batch(batch, &BooleanArray::new(is_within, None))?)
}
