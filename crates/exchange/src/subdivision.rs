//! Shares one partition among several tasks, by a second hash of its keys.

use arrow::buffer::BooleanBuffer;
use crossdock_batch::{Batch, BatchStream};
use crossdock_keys::hash_encoded;
use crossdock_plan::Subdivision;
use crossdock_protocol::Result;

/// Neither the writer nor any operator uses this seed, so their hashes say nothing about this one.
const SEED: u64 = 0x7375_6264_6976_6964;

/// Drops the rows that belong to the other subdivisions of their partition.
pub fn keep_subdivision(batches: BatchStream, subdivision: Option<Subdivision>) -> BatchStream {
    let Some(subdivision) = subdivision else { return batches };
    let kept = batches.map(move |batch| rows_within(&batch?, &subdivision));
    Box::new(kept.filter(|batch| !batch.as_ref().is_ok_and(|batch| batch.rows() == 0)))
}

fn rows_within(batch: &Batch, subdivision: &Subdivision) -> Result<Batch> {
    let keys = subdivision.columns.iter().map(|&column| batch.column(column)).collect::<Result<Vec<_>>>()?;
    let mut hashes = Vec::new();
    hash_encoded(&keys, SEED, &mut hashes)?;
    let number_of = |row: usize| (((hashes[row] >> 32) * u64::from(subdivision.count)) >> 32) as u32;
    let is_within = BooleanBuffer::collect_bool(hashes.len(), |row| number_of(row) == subdivision.number);
    Ok(batch.filter(&is_within))
}
