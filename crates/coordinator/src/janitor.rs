//! Deletes spooled data.
//!
//! Chores make it prompt, and may be dropped or fail. The sweeper makes it certain: it deletes
//! whatever belongs to no live query, which covers those chores, what a stalled attempt writes late,
//! and what earlier coordinators left. It never touches a later epoch's data, so a stale coordinator
//! is harmless even before it learns that it has been replaced.

use std::sync::Arc;
use std::time::Duration;

use crossdock_catalog::Catalog;
use crossdock_exchange::spool;
use crossdock_protocol::{ErrorKind, QueryId, Result, SegmentId, StageId};
use crossdock_storage::Storage;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use crate::control::Control;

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

pub(crate) async fn work(
    mut to_do: mpsc::Receiver<Chore>,
    control: Arc<Control>,
    catalog: Catalog,
    storage: Storage,
) {
    let chores = stream::poll_fn(|context| to_do.poll_recv(context));
    let chores = chores.for_each_concurrent(DELETIONS_AT_ONCE, |chore| delete(&storage, chore));
    tokio::select! {
        () = chores => {}
        () = keep_sweeping(&control, &catalog, &storage) => {}
    }
}

/// Also where a coordinator finds out that it must stop serving.
async fn keep_sweeping(control: &Control, catalog: &Catalog, storage: &Storage) {
    loop {
        match sweep(control, catalog, storage).await {
            Err(error) if matches!(error.kind, ErrorKind::Superseded | ErrorKind::Configuration) => {
                tracing::error!(%error, "this coordinator must stop");
                return control.close(error);
            }
            Err(error) => tracing::warn!(%error, "cannot sweep the spool"),
            Ok(()) => {}
        }
        tokio::time::sleep(SWEEP_INTERVAL).await;
    }
}

pub(crate) async fn sweep(control: &Control, catalog: &Catalog, storage: &Storage) -> Result<()> {
    // In this order: whatever is listed was written before we were confirmed, by a query that had
    // already been admitted.
    let folders = storage.list_folders(spool::ROOT).await?;
    catalog.confirm_current().await?;
    let is_dead =
        |query: &QueryId| query.epoch <= catalog.epoch() && control.with_run(*query, |_| ()).is_none();
    let dead: Vec<_> = folders.iter().filter_map(|folder| spool::parse(folder)).filter(is_dead).collect();
    stream::iter(dead)
        .for_each_concurrent(DELETIONS_AT_ONCE, |query| delete(storage, Chore::Query(query)))
        .await;
    Ok(())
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
