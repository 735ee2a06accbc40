//! Deletes files whose names may be used again.
//!
//! A coordinator can be paused just before a delete, and be replaced. Its successor may delete the same file, and another
//! tool may then commit a new one under that name. So we first note which object each name stands for, then confirm that
//! we still are the coordinator, and then delete only those objects.

use crossdock_protocol::Result;
use crossdock_storage::{Sighting, Storage};
use futures::{StreamExt, TryStreamExt, stream};
use uuid::Uuid;

const CONCURRENT_REQUESTS: usize = 16;

/// Each of our own writes has a folder that is named by a UUID. Other tools may use a deleted file's name again.
pub(crate) fn may_be_reused(path: &str) -> bool {
    path.split('/').nth(2).is_none_or(|folder| Uuid::try_parse(folder).is_err())
}

/// `files` gives each path with the stores to delete it from. `confirm` must fail if we have been replaced.
pub(crate) async fn delete(
    files: Vec<(Storage, String)>,
    confirm: impl Future<Output = Result<()>>,
) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let looks: Vec<_> = files.iter().map(|(storage, path)| storage.sight(path)).collect();
    let seen: Vec<_> = stream::iter(looks).buffer_unordered(CONCURRENT_REQUESTS).try_collect().await?;
    confirm.await?;
    let deletions: Vec<_> = seen.iter().map(Sighting::delete).collect();
    stream::iter(deletions).buffer_unordered(CONCURRENT_REQUESTS).try_collect().await
}
