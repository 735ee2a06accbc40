//! Lets a reader ask the coordinator where its input is now.
//!
//! A task is told the holdings when it starts. If it runs for long, all of those workers may leave or evict their
//! copies, after newer ones have been made. Asking again saves the work that the task has done.

use std::ops::Range;

use crossdock_protocol::{Holding, StageId};
use tokio::sync::oneshot;

use crate::Exchange;

pub struct Inquiry {
    pub stage: StageId,
    pub shards: Range<u32>,
    pub tasks: Range<u32>,
    pub answer: oneshot::Sender<Vec<Holding>>,
}

impl Exchange {
    /// `None` if there is no coordinator to ask, or its connection has ended.
    pub(crate) async fn current_holdings(
        &self,
        stage: StageId,
        shards: Range<u32>,
        tasks: Range<u32>,
    ) -> Option<Vec<Holding>> {
        let (answer, answered) = oneshot::channel();
        self.inquiries.as_ref()?.send(Inquiry { stage, shards, tasks, answer }).await.ok()?;
        answered.await.ok()
    }
}
