//! Pulls synchronous batches for an asynchronous reader.
//!
//! A thread is borrowed for a few batches at a time, one step ahead of the reader. So decoding
//! overlaps with sending, and a client that stops reading holds a few batches and no thread.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;
use tokio::task::JoinHandle;

/// One step pulls batches until it has this much.
const STEP_BYTES: usize = 1 << 20;

/// Some batches, and the rest unless there is none.
type Step = Result<(VecDeque<RecordBatch>, Option<Batches>)>;

/// Dropping it stops the work.
pub(crate) struct Rows {
    ready: VecDeque<RecordBatch>,
    pulling: Option<JoinHandle<Step>>,
    resources: Resources,
}

impl Rows {
    /// `open` may block, and must work under `resources`.
    pub(crate) fn new(resources: Resources, open: impl FnOnce() -> Result<Batches> + Send + 'static) -> Self {
        let pulling = Some(tokio::task::spawn_blocking(|| step(open()?)));
        Self { ready: VecDeque::new(), pulling, resources }
    }

    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while self.ready.is_empty()
            && let Some(pulling) = &mut self.pulling
        {
            let (ready, rest) =
                pulling.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))??;
            self.ready = ready;
            self.pulling = rest.map(|rest| tokio::task::spawn_blocking(|| step(rest)));
        }
        Ok(self.ready.pop_front())
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        self.resources.stop(ErrorKind::Cancelled.with("the query has ended"));
    }
}

fn step(mut batches: Batches) -> Step {
    let (mut ready, mut bytes) = (VecDeque::new(), 0);
    while bytes < STEP_BYTES {
        let Some(batch) = batches.next().transpose()? else { return Ok((ready, None)) };
        bytes += size_of::<RecordBatch>() + batch.get_array_memory_size();
        ready.push_back(batch);
    }
    Ok((ready, Some(batches)))
}
