//! Reorders the rows of a stream by the hash of their key, one window at a time.
//!
//! With both sides of a join in that order, a batch of probes touches only a part of the table that fits in the cache.

use crossdock_batch::{Batch, BatchStream, Column};
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use crate::buckets::hash_words;
use crate::pipeline::stream;

/// `key` must be a column of integers that are not negative.
pub(super) fn clustered(
    mut input: BatchStream,
    key: usize,
    partition_bits: u32,
    window_rows: usize,
) -> BatchStream {
    let mut ready = Vec::<Batch>::new().into_iter().peekable();
    stream(move || {
        if ready.peek().is_none() {
            let mut partitions = vec![Vec::new(); 1 << partition_bits];
            let mut rows = 0;
            while rows < window_rows
                && let Some(batch) = input.next().transpose()?
            {
                rows += batch.rows();
                scatter(&batch, key, &mut partitions)?;
            }
            ready = partitions.into_iter().flatten().collect::<Vec<_>>().into_iter().peekable();
        }
        let mut parts = Vec::new();
        let mut rows = 0;
        while let Some(part) = ready.next_if(|part| rows + part.rows() <= BATCH_ROWS) {
            rows += part.rows();
            parts.push(part);
        }
        let Some(schema) = parts.first().map(Batch::schema) else { return Ok(None) };
        let column = |index: usize| {
            Column::concat(&parts.iter().map(|part| part.stored_columns()[index].clone()).collect::<Vec<_>>())
        };
        Ok(Some(Batch::new(schema, (0..schema.fields().len()).map(column).collect::<Result<_>>()?, rows)))
    })
}

/// Sorts a batch by partition while it is in the cache, and gives each partition its slice.
fn scatter(batch: &Batch, key: usize, partitions: &mut [Vec<Batch>]) -> Result<()> {
    let columns = batch.columns()?;
    let keys = columns[key].integers().expect("the key is an integer").to_i64();
    let shift = u64::BITS - partitions.len().ilog2();
    let targets: Vec<_> = keys.iter().map(|&key| (hash_words(&[key as u64]) >> shift) as u8).collect();
    let mut ends = [0; 256];
    targets.iter().for_each(|&target| ends[usize::from(target)] += 1);
    let mut total = 0;
    ends.iter_mut().for_each(|end| total += std::mem::replace(end, total));
    let mut order = vec![0; keys.len()];
    for (&target, row) in targets.iter().zip(0..) {
        order[ends[usize::from(target)]] = row;
        ends[usize::from(target)] += 1;
    }
    let sorted = Batch::new(
        batch.schema(),
        columns.iter().map(|column| column.take(&order)).collect::<Result<_>>()?,
        keys.len(),
    );
    let mut start = 0;
    for (partition, end) in partitions.iter_mut().zip(ends) {
        partition.push(sorted.slice(start, end - start));
        start = end;
    }
    Ok(())
}
