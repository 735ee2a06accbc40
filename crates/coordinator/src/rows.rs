//! Pulls synchronous batches for an asynchronous reader.
//!
//! A thread is borrowed for a few batches at a time, one step ahead of the reader. So decoding
//! overlaps with sending, and a client that stops reading holds a few batches and no thread.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use crossdock_operators::column_bytes;
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::Charge;

/// One step pulls batches until it has this much.
const STEP_BYTES: usize = 1 << 20;

/// About how many batches lie between here and a client's socket, when that is full.
const BATCHES_ON_THEIR_WAY: usize = 8;
/// What a value's length and digits add to it in the widest protocol.
const ENCODED_VALUE_BYTES: usize = 16;

/// Charges a query's user for its latest batches, which may be waiting for the client in some form.
#[derive(Clone)]
pub(crate) struct Backlog(Arc<Mutex<Charge>>);

impl Backlog {
    pub(crate) fn new(charge: Charge) -> Self {
        Self(Arc::new(Mutex::new(charge)))
    }

    fn add(&self, batch: &RecordBatch) -> Result<()> {
        let bytes: usize = batch.columns().iter().map(|column| column_bytes(column)).sum();
        let encoded = bytes + batch.num_rows() * batch.num_columns() * ENCODED_VALUE_BYTES;
        let mut charge = self.0.lock();
        let earlier = charge.bytes() - charge.bytes() / BATCHES_ON_THEIR_WAY;
        charge.resize(earlier + bytes + encoded)
    }
}

/// Some batches, and the rest unless there is none.
type Step = Result<(VecDeque<RecordBatch>, Option<Batches>)>;

/// Dropping it stops the work.
pub(crate) struct Rows {
    ready: VecDeque<RecordBatch>,
    pulling: Option<JoinHandle<Step>>,
    resources: Resources,
    backlog: Backlog,
}

impl Rows {
    /// `open` may block, and must work under `resources`.
    pub(crate) fn new(
        resources: Resources,
        backlog: &Backlog,
        open: impl FnOnce() -> Result<Batches> + Send + 'static,
    ) -> Self {
        let own = backlog.clone();
        let pulling = Some(tokio::task::spawn_blocking(move || step(open()?, &own)));
        Self { ready: VecDeque::new(), pulling, resources, backlog: backlog.clone() }
    }

    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while self.ready.is_empty()
            && let Some(pulling) = &mut self.pulling
        {
            let (ready, rest) =
                pulling.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))??;
            self.ready = ready;
            let backlog = self.backlog.clone();
            self.pulling = rest.map(|rest| tokio::task::spawn_blocking(move || step(rest, &backlog)));
        }
        Ok(self.ready.pop_front())
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        self.resources.stop(ErrorKind::Cancelled.with("the query has ended"));
    }
}

fn step(mut batches: Batches, backlog: &Backlog) -> Step {
    let (mut ready, mut bytes) = (VecDeque::new(), 0);
    while bytes < STEP_BYTES {
        let Some(batch) = batches.next().transpose()? else { return Ok((ready, None)) };
        backlog.add(&batch)?;
        bytes += size_of::<RecordBatch>() + batch.get_array_memory_size();
        ready.push_back(batch);
    }
    Ok((ready, Some(batches)))
}
