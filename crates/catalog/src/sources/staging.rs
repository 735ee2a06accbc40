//! Cleans up after writes outside the cluster: exports, and writes to other parties' catalogs.
//!
//! Before such a write puts anything anywhere, the root is told what to delete should it go no further. The
//! write changes that record before each step that makes its files wanted. So whatever the record says once
//! the writer has gone is waste, and a successor can finish what a crash interrupted.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Access, ErrorKind, FileVersion, Result};
use crossdock_storage::Storage;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use uuid::Uuid;

use super::export;
use crate::Shared;
use crate::expiry::unless_gone;
use crate::files::Files;
use crate::root::Root;
use crate::version::CONCURRENT_READS;

const TICK: Duration = Duration::from_secs(1);
/// A stalled attempt, or a copy that the store has begun, may finish a file long after its write has ended. So
/// the place is cleaned again and again for this long, at first often.
const WATCH: Duration = Duration::from_secs(60 * 60);
const LONGEST_PAUSE: Duration = Duration::from_secs(10 * 60);
/// Keeps the root small when writes are frequent: the oldest are then watched for less long.
const MAX_WATCHED: usize = 256;
const RESTORE_PATIENCE: Duration = Duration::from_secs(30);

/// What is left to do once a write has ended, which is mostly to delete. The members are URLs.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Leftovers {
    /// Nothing else writes to it.
    pub folder: Option<String>,
    /// The data files that these name are not waste, since a commit that has them may have landed.
    pub manifests: Vec<String>,
    pub files: Vec<String>,
    /// The folder of an export that is not complete. Its files there have the write's id in their names.
    pub destination: Option<String>,
    /// The folder of an export that is complete, and may still lack its `_SUCCESS` file.
    pub unmarked: Option<String>,
    /// The table in another catalog whose credentials reach the files. Without one, a location's do.
    pub table: Option<TableRef>,
    /// Whether that table is this write's own, under a temporary name, and is to be dropped too.
    pub drops_table: bool,
    /// Set once the writer has gone. Any change of the record that it sent has then landed, or never will.
    pub has_ended: bool,
    /// The record is from a backup, and its export may have been completed since. See [`settle_restored`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_complete: bool,
}

impl Leftovers {
    /// For a root that is restored from a backup. A write that was under way then may have finished since, and is not
    /// ours to give up. What stays is waste either way: a hidden folder, losing attempts and a temporary name.
    pub fn restore(&mut self) {
        self.unmarked = None;
        if !self.has_ended {
            self.may_be_complete = self.destination.is_some();
            self.files.clear();
            self.folder.take_if(|_| self.table.is_some() && self.manifests.is_empty());
        }
    }
}

/// The writes of this process.
#[derive(Default)]
pub(crate) struct Stagings {
    live: Mutex<HashSet<Uuid>>,
    /// How writes that have ended reached their files. A table that was never created vends no credentials.
    storages: Mutex<HashMap<Uuid, Storage>>,
    ended: Notify,
}

/// Keeps a write's files from being deleted.
pub(crate) struct Staging {
    shared: Arc<Shared>,
    pub id: Uuid,
    /// The way to the files, once it is known.
    pub storage: Option<Storage>,
}

impl Staging {
    pub fn new(shared: &Arc<Shared>) -> Self {
        let id = Uuid::new_v4();
        shared.stagings.live.lock().insert(id);
        Self { shared: shared.clone(), id, storage: None }
    }

    /// Replaces the write's record. Like any commit, this fails if the coordinator has been replaced.
    pub async fn record(&self, leftovers: &Leftovers) -> Result<()> {
        self.record_unless(leftovers, |_| Ok(())).await
    }

    /// `check` is given the record of each other write that is under way.
    pub async fn record_unless(
        &self,
        leftovers: &Leftovers,
        check: impl Fn(&Leftovers) -> Result<()>,
    ) -> Result<()> {
        let commit = self.shared.ledger.commit(|root| {
            root.leftovers.remove(&self.id);
            let live = self.shared.stagings.live.lock();
            root.leftovers
                .iter()
                .filter(|(id, _)| live.contains(id))
                .try_for_each(|(_, other)| check(other))?;
            if *leftovers != Leftovers::default() {
                root.leftovers.insert(self.id, leftovers.clone());
            }
            Ok(())
        });
        commit.await
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let stagings = &self.shared.stagings;
        if self.shared.ledger.root().leftovers.contains_key(&self.id) {
            stagings.storages.lock().extend(self.storage.take().map(|storage| (self.id, storage)));
        }
        stagings.live.lock().remove(&self.id);
        stagings.ended.notify_one();
    }
}

/// Finds out from their folders which of a backup's exports were completed. It comes before any query, since those pass
/// over the files of the others. Where a folder cannot be read, its files are kept.
pub(crate) async fn settle_restored(shared: &Arc<Shared>) -> Result<()> {
    let records = shared.ledger.root().leftovers.clone();
    for (id, record) in records.iter().filter(|(_, record)| record.may_be_complete) {
        let has_failed = tokio::time::timeout(RESTORE_PATIENCE, export_has_failed(shared, *id, record)).await;
        let destination = record.destination.clone().filter(|_| matches!(has_failed, Ok(Ok(true))));
        let settled = Leftovers { destination, may_be_complete: false, has_ended: true, ..record.clone() };
        shared.ledger.commit(|root| Ok(root.leftovers.insert(*id, settled.clone()))).await?;
    }
    Ok(())
}

/// A complete export has written `_SUCCESS` after its files. Its owner may have deleted that, so a failure also takes
/// something left in the hidden folder.
async fn export_has_failed(shared: &Arc<Shared>, id: Uuid, record: &Leftovers) -> Result<bool> {
    let Some((folder, destination)) = record.folder.as_ref().zip(record.destination.as_ref()) else {
        return Ok(false);
    };
    let storage = storage_for(shared, record, folder).await?;
    let (store, path) = storage.resolve(destination)?;
    let files = store.list(path).await?;
    let latest = |is_wanted: &dyn Fn(&str) -> bool| {
        files.iter().filter(|file| is_wanted(&file.path)).map(|file| file.modified).max()
    };
    let hidden = latest(&|file| file.contains(file_name(folder)));
    let published = latest(&|file| export::author_of(file) == Some(id));
    let marked = latest(&|file| file == export::success_marker(path));
    Ok(hidden.is_some() && published > marked)
}

struct Watch {
    since: Instant,
    due: Instant,
    /// Whether the last try succeeded.
    is_clean: bool,
}

/// It runs apart from the sweeper, which a bucket that is away must not hold up.
pub(crate) async fn keep_cleaning(shared: Arc<Shared>) {
    let mut watched = HashMap::new();
    loop {
        if let Err(error) = pass(&shared, &mut watched).await {
            tracing::warn!(%error, "cannot clean up after writes outside the cluster");
        }
        let _ = tokio::time::timeout(TICK, shared.stagings.ended.notified()).await;
    }
}

async fn pass(shared: &Arc<Shared>, watched: &mut HashMap<Uuid, Watch>) -> Result<()> {
    let orphans = |root: &Root| -> Vec<Uuid> {
        let live = shared.stagings.live.lock();
        root.leftovers
            .iter()
            .filter(|(id, record)| !record.has_ended && !live.contains(id))
            .map(|(&id, _)| id)
            .collect()
    };
    if !orphans(&shared.ledger.root()).is_empty() {
        let commit = shared.ledger.commit(|root| {
            for id in orphans(root) {
                root.leftovers.entry(id).and_modify(|record| record.has_ended = true);
            }
            Ok(())
        });
        commit.await?;
    }
    let (records, now) = (shared.ledger.root().leftovers.clone(), Instant::now());
    watched.retain(|id, _| records.contains_key(id));
    let is_due = |id| watched.get(id).is_none_or(|watch: &Watch| watch.due <= now);
    let due =
        records.iter().filter(|(id, record)| record.has_ended && !record.may_be_complete && is_due(*id));
    let cleanings: Vec<_> =
        due.map(|(&id, record)| async move { (id, clean(shared, id, record).await) }).collect();
    let mut cleanings = stream::iter(cleanings).buffer_unordered(CONCURRENT_READS);
    while let Some((id, outcome)) = cleanings.next().await {
        let watch = watched.entry(id).or_insert(Watch { since: now, due: now, is_clean: false });
        watch.due = Instant::now() + ((now - watch.since) / 2).clamp(TICK, LONGEST_PAUSE);
        watch.is_clean = outcome
            .inspect_err(
                |error| tracing::warn!(%error, "cannot delete the files of a write that did not finish"),
            )
            .is_ok();
    }
    retire(shared, watched).await
}

/// Takes the records that have been watched for long enough out of the root. One whose files could not be
/// deleted stays, unless there are too many of those.
async fn retire(shared: &Shared, watched: &HashMap<Uuid, Watch>) -> Result<()> {
    let mut watched: Vec<_> = watched.iter().collect();
    watched.sort_unstable_by_key(|(_, watch)| (!watch.is_clean, watch.since));
    let too_many = if watched.len() > MAX_WATCHED { watched.len() - MAX_WATCHED / 2 } else { 0 };
    let done = watched.partition_point(|(_, watch)| watch.is_clean && watch.since.elapsed() > WATCH);
    let retired = &watched[..done.max(too_many)];
    if retired.is_empty() {
        return Ok(());
    }
    shared.stagings.storages.lock().retain(|id, _| retired.iter().all(|(gone, _)| *gone != id));
    let commit = shared.ledger.commit(|root| {
        retired.iter().for_each(|(id, _)| _ = root.leftovers.remove(id));
        Ok(())
    });
    commit.await
}

async fn clean(shared: &Arc<Shared>, id: Uuid, record: &Leftovers) -> Result<()> {
    if let Some(folder) = &record.folder {
        // It is put back only if it works, since its credentials may have expired.
        let remembered = shared.stagings.storages.lock().remove(&id);
        let delete = async {
            let storage = match &remembered {
                Some(storage) => storage.clone(),
                None => storage_for(shared, record, folder).await?,
            };
            if let Some(destination) = &record.unmarked {
                mark_once(shared, &storage, id, destination).await?;
            }
            delete_waste(shared, &storage, id, record, folder).await?;
            if let Err(error) = abort_uploads(&storage, folder).await {
                tracing::warn!(%error, folder, "cannot abort unfinished uploads");
            }
            Ok(())
        };
        match delete.await {
            Ok(()) => shared.stagings.storages.lock().extend(remembered.map(|storage| (id, storage))),
            // A writer may lack the right to list or delete. The records of writes that succeed must not pile up.
            Err(error) if !record.manifests.is_empty() => {
                tracing::warn!(%error, folder, "cannot delete the files of losing attempts")
            }
            Err(error) => return Err(error),
        }
    }
    match &record.table {
        Some(table @ TableRef { origin: Origin::Catalog(catalog), .. }) if record.drops_table => {
            shared.attached(catalog)?.drop_if_exists(table).await.map(drop)
        }
        _ => Ok(()),
    }
}

/// Later cleanings must not bring the mark back, since the folder's owner may have emptied it by then.
async fn mark_once(shared: &Shared, storage: &Storage, id: Uuid, destination: &str) -> Result<()> {
    export::mark_success(storage, destination).await?;
    let commit = shared.ledger.commit(|root| {
        root.leftovers.entry(id).and_modify(|record| record.unmarked = None);
        Ok(())
    });
    commit.await
}

async fn storage_for(shared: &Arc<Shared>, record: &Leftovers, folder: &str) -> Result<Storage> {
    if let Some(table @ TableRef { origin: Origin::Catalog(catalog), .. }) = &record.table {
        return shared.attached(catalog)?.storage_for(table, folder).await;
    }
    let gone = || ErrorKind::Forbidden.with(format!("{folder} is no longer in a writable location"));
    let grant = shared.connections().grant_for(folder, true, true).ok_or_else(gone)?;
    Ok(shared.files.storage.with_access(&Access::to(vec![grant])))
}

async fn delete_waste(
    shared: &Shared,
    storage: &Storage,
    id: Uuid,
    record: &Leftovers,
    folder: &str,
) -> Result<()> {
    if !record.manifests.is_empty() {
        let files = shared.files.with_access(storage.access(), FileVersion::OfTable(id));
        return delete_all(storage, &unnamed_files(&files, folder, &record.manifests).await?).await;
    }
    let mut waste = record.files.clone();
    if let Some(destination) = &record.destination {
        let listed = storage.list_files(destination, usize::MAX).await?.into_iter().map(|file| file.id.url);
        waste.extend(listed.filter(|url| export::author_of(url) == Some(id)).map(|url| url.to_string()));
    }
    delete_all(storage, &waste).await?;
    storage.delete_folder(folder).await
}

/// A killed worker leaves them behind. The credentials may lack the right to list them.
async fn abort_uploads(storage: &Storage, folder: &str) -> Result<()> {
    let (store, path) = storage.resolve(folder)?;
    for upload in store.unfinished_uploads(path).await? {
        store.abort_upload(&upload).await?;
    }
    Ok(())
}

/// The data files in `folder` that `manifests` leave out. None if one has expired, since it may have named any.
async fn unnamed_files(files: &Files, folder: &str, manifests: &[String]) -> Result<Vec<String>> {
    let mut wanted = HashSet::new();
    for url in manifests {
        let Some(manifest) = unless_gone(files.manifest_at(url, 0).await)? else { return Ok(Vec::new()) };
        wanted.extend(manifest.files.iter().map(|file| file_name(&file.url).to_owned()));
    }
    let listed =
        files.storage.list_files(folder, usize::MAX).await?.into_iter().map(|file| file.id.url.to_string());
    Ok(listed.filter(|url| url.ends_with(".parquet") && !wanted.contains(file_name(url))).collect())
}

/// Two URLs of one file may differ in their schemes, but not in this.
pub(super) fn file_name(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}

pub(super) async fn delete_all(storage: &Storage, urls: &[String]) -> Result<()> {
    let deletions = urls.iter().map(|url| async {
        let (store, path) = storage.resolve(url)?;
        store.delete(path).await
    });
    stream::iter(deletions.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_READS).try_collect().await
}
