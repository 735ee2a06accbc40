//! What only an operator may do: create a cluster, say what is a copy, and have stores believed without their witnesses.

use std::sync::Arc;

use crossdock_commit::{Head, Recovery, RecoveryPlan, Relocation, Slot};
use crossdock_protocol::{ClusterId, Epoch, Error, ErrorKind, Result, Timeline};
use crossdock_storage::wire::SPOOL;
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER};
use uuid::Uuid;

use crate::garbage::tombstones::TOMBSTONES_FOLDER;
use crate::replication::store_list;
use crate::replication::stores::Marks;
use crate::root::Root;
use crate::root_driver::root_slot::BASES_FOLDER;
use crate::root_driver::root_store::RootStore;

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

/// What [`recover`] has found and done.
pub struct Recovered {
    /// The head of the stores' latest root.
    pub head: Head,
    pub plan: RecoveryPlan,
}

/// Tells the coordinator, whether it is waiting already or starts later, to take the stores as they are now. If their
/// root `may_be_backup`, its jobs will write nothing outside the cluster. A run that was cut short can be repeated.
pub async fn recover(storage: &Storage, relocation: Relocation, may_be_backup: bool) -> Result<Recovered> {
    let roots = RootStore::new(storage);
    let (root, mut recovery) = accept(&roots).await?;
    recovery.possible_backup.take_if(|_| !may_be_backup);
    let mut marks = Marks::read(storage).await?;
    marks.check_places(root.cluster)?;
    let plan = store_list::describe(storage, &marks).plan_recovery(relocation, &root)?;
    if plan == RecoveryPlan::Fork {
        let timeline = Timeline(Uuid::new_v4());
        marks.amend(storage, |mark| mark.timeline = timeline).await?;
    }
    if plan != RecoveryPlan::Move {
        recovery.timeline = marks.checkpoints().next().map_or(root.timeline, |mark| mark.timeline);
        roots.write_recovery(&recovery).await?;
    }
    if plan != RecoveryPlan::Accept {
        marks.amend(storage, |mark| mark.own_addresses = Some(storage.own_addresses())).await?;
    }
    Ok(Recovered { head: root.head.clone(), plan })
}

/// The same with only the `first` store, for a coordinator that serves. This gives up its absent workers and its
/// predecessors, and vouches for no disk.
pub async fn recover_without_second_store(first: &Storage) -> Result<Recovered> {
    let roots = RootStore::new(first);
    let (root, recovery) = accept(&roots).await?;
    let recovery = Recovery {
        incarnation: None,
        possible_backup: None,
        without_second_store: Some(Uuid::new_v4()),
        ..recovery
    };
    roots.write_recovery(&recovery).await?;
    Ok(Recovered { head: root.head.clone(), plan: RecoveryPlan::Accept })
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
