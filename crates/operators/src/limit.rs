//! Skips some rows, and pulls no more than it needs after them.

use crossdock_plan::Batches;
use crossdock_protocol::Result;

use crate::pipeline::stream;

pub(crate) fn open(mut input: Batches, mut skip: u64, fetch: Option<u64>) -> Result<Batches> {
    let mut wanted = fetch.unwrap_or(u64::MAX);
    Ok(stream(move || {
        if wanted == 0 {
            return Ok(None);
        }
        let Some(batch) = input.next().transpose()? else { return Ok(None) };
        let skipped = skip.min(batch.num_rows() as u64);
        let kept = wanted.min(batch.num_rows() as u64 - skipped);
        skip -= skipped;
        wanted -= kept;
        Ok(Some(batch.slice(skipped as usize, kept as usize)))
    }))
}
