//! What only an operator may do: create a cluster, and have its stores believed without their witnesses.

use std::sync::Arc;

use crossdock_commit::{Head, Recovery, Slot};
use crossdock_protocol::{ClusterId, Epoch, Error, ErrorKind, Result};
use crossdock_storage::wire::SPOOL;
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER};
use uuid::Uuid;

use crate::root::Root;
use crate::root_slot::BASES_FOLDER;
use crate::root_store::RootStore;
use crate::store_list::check_unmixed;
use crate::stores::Marks;
use crate::tombstones::TOMBSTONES_FOLDER;

/// The folder in which coordinators save the progress of running queries.
pub const CHECKPOINTS_FOLDER: &str = "checkpoints";

/// Writes the first root. No coordinator does that, since stores whose volumes failed to mount look exactly like new ones.
///
/// It fails with `AlreadyExists`, and writes nothing, if any store holds a part of a cluster that has been served. Until
/// then it may be repeated.
pub async fn bootstrap(storage: &Storage) -> Result<ClusterId> {
    let roots = RootStore::new(storage);
    let survey = roots.survey(Marks::read(storage).await?.checkpoints().collect()).await?;
    match survey.marks.first().copied().or(survey.latest().map(|root| root.checkpoint())) {
        Some(found) if found.epoch == Epoch(0) && survey.marks.is_empty() => return Ok(found.cluster),
        Some(found) => return Err(in_use(format!("the stores already hold cluster {}", found.cluster))),
        None => {}
    }
    if let Some(file) = storage.list(TABLES_FOLDER).await?.first() {
        return Err(in_use(format!("the stores already hold files of tables, such as {}", file.path)));
    }
    for folder in [HISTORY_FOLDER, SPOOL, CHECKPOINTS_FOLDER, BASES_FOLDER, TOMBSTONES_FOLDER] {
        if let Some(file) = storage.list(folder).await?.first() {
            return Err(in_use(format!(
                "the stores already hold {}, and a cluster deletes files under {folder}/",
                file.path
            )));
        }
    }
    storage.store(0).check_conditional_writes().await?;
    let root = Root::first(ClusterId(Uuid::new_v4()));
    roots.write(Slot::First, &root, None, None).await?;
    Ok(root.cluster)
}

/// Tells the coordinator, whether it is waiting already or starts later, to take the stores as they are now. Returns the
/// head of their root. If that `may_be_backup`, its jobs will write nothing outside the cluster.
pub async fn recover(storage: &Storage, may_be_backup: bool) -> Result<Head> {
    let roots = RootStore::new(storage);
    let (root, mut recovery) = accept(&roots).await?;
    recovery.possible_backup.take_if(|_| !may_be_backup);
    let marks = Marks::read(storage).await?;
    marks.check_places(root.cluster)?;
    check_unmixed(storage, &marks, &root).await?;
    roots.write_recovery(&recovery).await?;
    Ok(root.head.clone())
}

/// The same with only the `first` store, for a coordinator that serves. This gives up its absent workers and its
/// predecessors, and vouches for no disk.
pub async fn recover_without_second_store(first: &Storage) -> Result<Head> {
    let roots = RootStore::new(first);
    let (root, recovery) = accept(&roots).await?;
    let recovery = Recovery {
        incarnation: None,
        possible_backup: None,
        without_second_store: Some(Uuid::new_v4()),
        ..recovery
    };
    roots.write_recovery(&recovery).await?;
    Ok(root.head.clone())
}

async fn accept(roots: &RootStore) -> Result<(Arc<Root>, Recovery)> {
    let survey = roots.survey(Vec::new()).await?;
    let Some((root, recovery)) = survey.latest().zip(survey.accepted()) else {
        let hint =
            "If they came back empty, give them their disks. A new cluster is created by crossdock init.";
        return Err(ErrorKind::StoreLostData.with("the stores hold no cluster").with_hint(hint));
    };
    Ok((root.clone(), recovery))
}

fn in_use(message: String) -> Error {
    let hint = "Nothing was changed. A cluster is created only once, on empty stores.";
    ErrorKind::AlreadyExists.with(message).with_hint(hint)
}
