//! Deletes spooled data.
//!
//! Chores make it prompt, and may be dropped or fail. The sweeper makes it certain: it deletes
//! whatever belongs to no live query, which covers those chores, what a stalled attempt writes late,
//! and what earlier coordinators left. It never touches a later epoch's data, so a stale coordinator
//! is harmless even before it learns that it has been replaced.

use std::sync::Arc;
use std::time::Duration;

use crossdock_exchange::spool;
use crossdock_protocol::{Epoch, QueryId, Result, SegmentId, StageId};
use crossdock_storage::Storage;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use crate::control::Control;
use crate::tenure::Tenure;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHORES: usize = 4096;
const DELETIONS_AT_ONCE: usize = 8;

/// Something to delete.
#[derive(Debug)]
pub(crate) enum Chore {
    Query(QueryId),
    Stage(StageId),
    Segment(SegmentId),
}

pub(crate) struct Chores(mpsc::Sender<Chore>);

impl Chores {
    pub(crate) fn add(&self, chore: Chore) {
        if let Err(error) = self.0.try_send(chore) {
            tracing::debug!(chore = ?error.into_inner(), "left to the sweeper");
        }
    }
}

pub(crate) fn chores() -> (Chores, mpsc::Receiver<Chore>) {
    let (sender, receiver) = mpsc::channel(MAX_CHORES);
    (Chores(sender), receiver)
}

#[derive(Clone)]
pub(crate) struct Janitor {
    pub(crate) control: Arc<Control>,
    pub(crate) tenure: Arc<Tenure>,
    pub(crate) storage: Storage,
    pub(crate) epoch: Epoch,
}

impl Janitor {
    pub(crate) async fn work(self, mut to_do: mpsc::Receiver<Chore>) {
        let chores = stream::poll_fn(|context| to_do.poll_recv(context));
        tokio::select! {
            () = chores.for_each_concurrent(DELETIONS_AT_ONCE, |chore| delete(&self.storage, chore)) => {}
            () = self.keep_sweeping() => {}
        }
    }

    async fn keep_sweeping(&self) {
        loop {
            if let Err(error) = self.sweep().await {
                tracing::warn!(%error, "cannot sweep the spool");
            }
            self.tenure.sleep_longer_if_idle(SWEEP_INTERVAL).await;
        }
    }

    pub(crate) async fn sweep(&self) -> Result<()> {
        // In this order: whatever is listed was written before we were confirmed, by a query that
        // had already been admitted.
        let folders = self.storage.list_folders(spool::ROOT).await;
        self.tenure.confirm_with_every_store().await?;
        let is_dead =
            |query: &QueryId| query.epoch <= self.epoch && self.control.with_run(*query, |_| ()).is_none();
        let dead: Vec<_> =
            folders?.iter().filter_map(|folder| spool::parse(folder)).filter(is_dead).collect();
        let deletion = |query| delete(&self.storage, Chore::Query(query));
        stream::iter(dead).for_each_concurrent(DELETIONS_AT_ONCE, deletion).await;
        Ok(())
    }
}

async fn delete(storage: &Storage, chore: Chore) {
    let deleted = match chore {
        Chore::Query(query) => storage.delete_prefix(&spool::query_prefix(query)).await,
        Chore::Stage(stage) => storage.delete_prefix(&spool::stage_prefix(stage)).await,
        Chore::Segment(segment) => storage.delete(&spool::segment_path(segment)).await,
    };
    if let Err(error) = deleted {
        tracing::warn!(?chore, %error, "cannot delete spooled data yet");
    }
}
