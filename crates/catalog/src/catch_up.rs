//! Gives a store that has come back old or empty the files that it lacks, from its two neighbours in the list.
//!
//! It happens between a takeover and the first answer, so no write that could still commit is under way. A store's
//! mark is raised last, and only if the store has not restarted meanwhile, so an interrupted run is simply repeated.
//! Nothing is deleted: a file that only an old disk has is waste, but harmless.

use std::collections::HashMap;

use crossdock_protocol::{Epoch, ErrorKind, Result};
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use uuid::Uuid;

use crate::expiry::unless_gone;
use crate::root::Root;
use crate::stores::{self, Mark, Marks, Sequence};

/// Each holds up to about 15 MiB.
const CONCURRENT_COPIES: usize = 16;

/// Returns the sequence that every mark has then reached.
pub(crate) async fn run(storage: &Storage, root: &Root) -> Result<Sequence> {
    let marks = Marks::read(storage).await?;
    let is_behind = stores_behind(&marks, root)?;
    let count = is_behind.len();
    let mut pending = Vec::new();
    for position in (0..count).filter(|&position| is_behind[position]) {
        let version = match &marks.0[position] {
            Some((_, version)) => version.clone(),
            None => {
                Mark::new(position, count, None, root.checkpoint())
                    .write(&storage.store(position), None)
                    .await?
            }
        };
        pending.push((position, version));
    }
    if count > 1 {
        // The audit trail is written without commits, so the marks say nothing of it.
        copy_missing(storage, HISTORY_FOLDER, &vec![true; count]).await?;
    }
    if count > 1 && !pending.is_empty() {
        copy_missing(storage, TABLES_FOLDER, &is_behind).await?;
        if stores_behind(&Marks::read(storage).await?, root)? != is_behind {
            return Err(ErrorKind::Conflict.with("the stores have changed while files were copied"));
        }
    }
    let caught_up = Sequence::first_of(root.epoch);
    for (position, version) in pending {
        let mark = Mark::new(position, count, Some(caught_up), root.checkpoint());
        mark.write(&storage.store(position), Some(&version)).await?;
    }
    Ok(root.sequence.unwrap_or(caught_up))
}

/// Says of each store whether it may lack files of `root`. Fails if some file may be on no store at all.
pub(crate) fn stores_behind(marks: &Marks, root: &Root) -> Result<Vec<bool>> {
    marks.check_places(root.cluster)?;
    let marks: Vec<_> = marks.0.iter().map(|found| found.as_ref().map(|(mark, _)| mark)).collect();
    let count = marks.len();
    let required = Some(root.sequence.unwrap_or(Sequence::first_of(root.epoch)));
    let is_behind = |position: usize| marks[position].and_then(|mark| mark.sequence) < required;
    let has_lost_the_only_copy = |&position: &usize| match root.sequence {
        // The cluster is being founded.
        _ if root.epoch == Epoch(0) || root.sequence == Some(Sequence::first_of(Epoch(0))) => false,
        Some(_) => is_behind(position) && is_behind((position + 1) % count),
        // An earlier version kept one copy of each file.
        None => marks[position].is_none_or(|mark| position > 0 && mark.revision < root.marked_revision),
    };
    match (0..count).find(has_lost_the_only_copy) {
        Some(position) if marks[position].is_none() => Err(stores::lost(position, root.cluster)),
        Some(position) => Err(stores::gone_back(position)),
        None => Ok((0..count).map(is_behind).collect()),
    }
}

/// Fills `folder` on each store that `is_target` names.
async fn copy_missing(storage: &Storage, folder: &str, is_target: &[bool]) -> Result<()> {
    let listings = storage.each_store().map(|store| async move {
        let files = store.list(folder).await?.into_iter();
        Result::<HashMap<_, _>>::Ok(files.map(|file| (file.path, file.bytes)).collect())
    });
    let listings = try_join_all(listings).await?;
    let mut copies = Vec::new();
    for (from, listing) in listings.iter().enumerate() {
        for (path, &bytes) in listing {
            let is_needed_by = |&to: &usize| {
                let may_differ = !is_target[from] && may_have_been_reused(path);
                to != from && is_target[to] && (may_differ || !listings[to].contains_key(path))
            };
            for to in storage.holders_of(path).filter(is_needed_by) {
                // A file that has gone since it was listed was waste, which a predecessor was still sweeping.
                copies.push(async move {
                    unless_gone(storage.copy_between(from, to, path, bytes).await).map(drop)
                });
            }
        }
    }
    if !copies.is_empty() {
        tracing::warn!(folder, files = copies.len(), "copying files to the stores that lack them");
    }
    stream::iter(copies).buffer_unordered(CONCURRENT_COPIES).try_collect().await
}

/// Each of our own writes has a folder that is named by a UUID. Other tools may use a deleted file's name again.
fn may_have_been_reused(path: &str) -> bool {
    path.split('/').nth(2).is_none_or(|folder| Uuid::try_parse(folder).is_err())
}
