//! Deletes files whose names may be used again.
//!
//! A coordinator can be paused just before a delete, and be replaced. Its successor may delete the same file, and another
//! tool may then commit a new one under that name. So we first note which object each name stands for, then confirm that
//! we still are the coordinator, and then delete only those objects.
//!
//! An S3 service cannot always tell the two objects apart. There, the root lists each such name for as long as a delete
//! of it may be on its way, and no commit may bring in a name that is listed.

use std::collections::BTreeSet;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{Sighting, Storage, TABLES_FOLDER, may_be_reused};
use futures::{StreamExt, TryStreamExt, stream};

use crate::replication::soundness::{Examined, Soundness, is_unsound};
use crate::root::Root;
use crate::root_driver::ledger::Ledger;

const CONCURRENT_REQUESTS: usize = 16;
/// A crash leaves at most so many names listed.
const NAMES_AT_ONCE: usize = 256;
const SET_ASIDE_FOLDER: &str = "set-aside";

/// `files` gives each path with the stores to delete it from. `confirm` must fail if we have been replaced.
/// Returns for each file whether a delete of it may yet arrive.
pub(crate) async fn delete(
    files: Vec<(Storage, String)>,
    confirm: impl Future<Output = Result<()>>,
) -> Result<Vec<bool>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let looks: Vec<_> = files.iter().map(|(storage, path)| storage.sight(path)).collect();
    let seen: Vec<_> = stream::iter(looks).buffered(CONCURRENT_REQUESTS).try_collect().await?;
    confirm.await?;
    let deletions: Vec<_> = seen.iter().map(Sighting::delete).collect();
    stream::iter(deletions).buffered(CONCURRENT_REQUESTS).try_collect().await
}

/// Deletes files of a table that is still in use.
pub(crate) async fn delete_from_table(storage: &Storage, paths: &[String], ledger: &Ledger) -> Result<()> {
    for paths in paths.chunks(NAMES_AT_ONCE) {
        let _turn = storage.begin_deletion().await;
        let files = paths.iter().map(|path| (storage.clone(), path.clone())).collect();
        // One that is listed already stays so, for the sake of an earlier delete.
        let root = ledger.root();
        let is_to_be_listed = |path: &&String| storage.is_service() && !root.being_deleted.contains(*path);
        let mut listed: BTreeSet<_> = paths.iter().filter(is_to_be_listed).cloned().collect();
        drop(root);
        if listed.is_empty() {
            delete(files, ledger.confirm_current()).await?;
            continue;
        }
        let list = ledger.commit_at_once(|root| {
            root.being_deleted.extend(listed.iter().cloned());
            Ok(())
        });
        let may_yet_arrive = delete(files, list).await?;
        for (path, _) in paths.iter().zip(may_yet_arrive).filter(|(_, may_yet_arrive)| *may_yet_arrive) {
            listed.remove(path);
        }
        let unlist = ledger.commit_at_once(|root| {
            root.being_deleted.retain(|path| !listed.contains(path));
            Ok(())
        });
        unlist.await?;
    }
    Ok(())
}

/// A `store` that a restore has missed may hold a later file under a name that the restored root uses, and nothing tells
/// the two apart. So each such name is freed. It is then filled from a store that was restored, or else reading it fails.
pub(crate) async fn set_aside(store: &Storage) -> Result<()> {
    let mut files = store.list(TABLES_FOLDER).await?;
    files.retain(|file| may_be_reused(&file.path));
    if !files.is_empty() {
        let url = store.urls().next();
        tracing::warn!(
            store = url,
            files = files.len(),
            "moving other tools' files to {SET_ASIDE_FOLDER}/, since this store was not restored"
        );
    }
    for file in files {
        copy_aside(store, &file.path).await?;
        store.delete(&file.path).await?;
    }
    Ok(())
}

/// Saves a file that is about to be deleted, although it may be the last sound copy of one that a table needs.
pub(crate) async fn copy_aside(store: &Storage, path: &str) -> Result<()> {
    let Some(file) = store.find(path).await? else { return Ok(()) };
    let upload = store.upload(&format!("{SET_ASIDE_FOLDER}/{path}"))?;
    match store.copy_into(path, file.bytes, upload).await {
        Err(error)
            if is_unsound(&error) && Examined::read(store, 0, path).await?.soundness < Soundness::Served =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

pub(crate) fn check_not_being_deleted(root: &Root, paths: &[&str]) -> Result<()> {
    let Some(path) = paths.iter().find(|path| root.being_deleted.contains(**path)) else { return Ok(()) };
    let message =
        format!("a request to delete an earlier {path} got no answer, and could still take this file");
    Err(ErrorKind::InvalidArgument.with(message).with_hint("Give the file another name."))
}
