//! Aborts the multipart uploads that killed or cut-off processes leave among the tables.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::{Storage, may_be_reused};
use futures::future::join_all;

use crate::garbage::sweep::Chore;
use crate::paths::is_in;
use crate::{Shared, TABLES_FOLDER};

const INTERVAL: Duration = Duration::from_secs(5);

/// Aborts the uploads in `folders`, where no write that could still commit is under way, and any other of a write that
/// has ended. A failure is only logged, since the credentials may lack the right to list uploads.
pub(crate) async fn abort_uploads_in(shared: &Shared, folders: &[&str]) {
    let is_waste =
        |path: &str| folders.iter().any(|folder| is_in(path, folder)) || has_ended_writer(shared, path);
    if let Err(error) = abort_uploads(shared, &shared.files.storage, is_waste).await {
        tracing::warn!(%error, "cannot abort unfinished uploads");
    }
}

/// With several stores, a file may be copied at any age. So an interrupted copy may leave its upload in a folder that
/// the sweeper no longer watches, on a store that was away when this coordinator began.
pub(crate) async fn keep_aborting_copies(shared: Arc<Shared>) {
    let (shared, storage) = (&*shared, &shared.files.storage);
    let stores = storage.each_store().filter(|_| storage.store_count() > 1);
    join_all(stores.map(|store| async move {
        loop {
            tokio::time::sleep(INTERVAL).await;
            // Others report a store that is away.
            abort_uploads(shared, &store, |path| has_ended_writer(shared, path)).await.ok();
        }
    }))
    .await;
}

/// Whether `path` is in the folder of one of our own writes, which is over.
fn has_ended_writer(shared: &Shared, path: &str) -> bool {
    let Some((end, _)) = path.match_indices('/').nth(2) else { return false };
    let folder = &path[..end];
    let is_open = matches!(shared.ledger.root().chores.get(folder), Some(Chore::Open { .. }));
    !(may_be_reused(path) || is_open || shared.writers.is_using(folder))
}

async fn abort_uploads(shared: &Shared, stores: &Storage, is_waste: impl Fn(&str) -> bool) -> Result<()> {
    let mut uploads = stores.unfinished_uploads(TABLES_FOLDER).await?;
    uploads.retain(|upload| is_waste(&upload.path));
    if uploads.is_empty() {
        return Ok(());
    }
    // Some may be copies that this process is making. Those have ended once a deletion may begin.
    drop(shared.files.storage.begin_deletion().await);
    shared.ledger.confirm_current().await?;
    for upload in &uploads {
        stores.abort_upload(upload).await?;
    }
    Ok(())
}
