//! Skips some rows, and pulls no more than it needs after them.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use crossdock_batch::BatchStream;
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};

use crate::pipeline::stream;

/// `counts` has one row: how many rows to skip, and how many to keep.
pub(crate) fn open_by(input: BatchStream, counts: Batches) -> Result<BatchStream> {
    let mut unread = Some((input, counts));
    let mut output: BatchStream = Box::new(std::iter::empty());
    Ok(stream(move || {
        if let Some((input, counts)) = unread.take() {
            let row = counts.collect::<Result<Vec<_>>>()?.into_iter().find(|batch| batch.num_rows() > 0);
            let row = row.ok_or_else(|| ErrorKind::Internal.with("a limit has no counts"))?;
            let count = |column| row.column(column).as_primitive::<Int64Type>().iter().next().flatten();
            output = open(input, count(0).unwrap_or(0) as u64, count(1).map(|fetch| fetch as u64))?;
        }
        output.next().transpose()
    }))
}

pub(crate) fn open(mut input: BatchStream, mut skip: u64, fetch: Option<u64>) -> Result<BatchStream> {
    let mut wanted = fetch.unwrap_or(u64::MAX);
    Ok(stream(move || {
        if wanted == 0 {
            return Ok(None);
        }
        let Some(batch) = input.next().transpose()? else { return Ok(None) };
        let skipped = skip.min(batch.rows() as u64);
        let kept = wanted.min(batch.rows() as u64 - skipped);
        skip -= skipped;
        wanted -= kept;
        Ok(Some(batch.slice(skipped as usize, kept as usize)))
    }))
}
