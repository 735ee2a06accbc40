//! Deletes the files that no table needs.
//!
//! The root lists where such files may be, so nothing is found by listing whole tables, and a
//! successor finishes what a crash interrupted. A file is deleted only on the strength of a root
//! that is stored, and what one root calls waste no later root needs. So even a coordinator that
//! has been replaced without knowing it can delete nothing of value.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use uuid::Uuid;

use crate::expiry::{delete_expired, unless_gone};
use crate::{Shared, TABLES_FOLDER};

const TICK: Duration = Duration::from_secs(1);
/// A stalled attempt may finish a file long after its write has ended, so a folder is looked at
/// again and again for this long, at first often.
const WATCH: Duration = Duration::from_secs(60 * 60);
const LONGEST_PAUSE: Duration = Duration::from_secs(10 * 60);
/// Keeps the root small when writes are frequent: the oldest are then watched for less long.
const MAX_WATCHED: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Chore {
    /// The folder of an append that may yet commit.
    Open { table: TableRef, table_folder: String, writer: Uuid },
    /// The folder of an append. The data files that its manifests leave out are waste.
    Committed { manifests: Vec<String> },
    /// The folder of an append that can no longer commit.
    Abandoned,
    /// The folder of a table, which queries that began before `revision` may still be reading.
    Dropped { revision: u64 },
    /// A table's metadata as it was until `revision`. What only its expired snapshots had is waste.
    Expired { table_folder: String, successor: String, revision: u64 },
}

impl Chore {
    pub fn abandon_if_open(&mut self) {
        if let Self::Open { .. } = self {
            *self = Self::Abandoned;
        }
    }

    /// The revision at which versions of the table in `folder` expired, if that is this chore.
    pub fn expiry_in(&self, folder: &str) -> Option<u64> {
        match self {
            Self::Expired { table_folder, revision, .. } if table_folder == folder => Some(*revision),
            _ => None,
        }
    }

    pub fn folder_opened_for(&self, name: &TableRef) -> Option<&str> {
        match self {
            Self::Open { table, table_folder, .. } if table == name => Some(table_folder),
            _ => None,
        }
    }
}

/// The appends of this process.
#[derive(Default)]
pub(crate) struct Writers {
    live: Mutex<HashSet<Uuid>>,
    /// Folders of appends that never tried to commit. These are deleted without a word to the root,
    /// which a full store could not save.
    discarded: Mutex<Vec<String>>,
    ended: Notify,
}

/// Keeps the sweeper away from an open append.
pub(crate) struct Writer {
    shared: Arc<Shared>,
    id: Uuid,
    discard: Option<String>,
}

impl Writer {
    pub fn new(shared: &Arc<Shared>) -> Self {
        let id = Uuid::new_v4();
        shared.writers.live.lock().insert(id);
        Self { shared: shared.clone(), id, discard: None }
    }

    pub fn id(&self) -> Uuid {
        self.id
    }

    pub fn folder_in(&self, table_folder: &str) -> String {
        format!("{table_folder}/{}", self.id.simple())
    }

    pub fn discard_on_drop(&mut self, folder: Option<String>) {
        self.discard = folder;
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let writers = &self.shared.writers;
        writers.live.lock().remove(&self.id);
        writers.discarded.lock().extend(self.discard.take());
        writers.ended.notify_one();
    }
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let mut sweeper = Sweeper::new(shared);
    loop {
        let pause = match sweeper.pass().await {
            Ok(()) => TICK,
            Err(error) => {
                tracing::warn!(%error, "cannot sweep the tables");
                5 * TICK
            }
        };
        let _ = tokio::time::timeout(pause, sweeper.shared.writers.ended.notified()).await;
    }
}

/// Aborts the multipart uploads in `folders`, where no write that could still commit is under way. A killed process
/// leaves them behind. A failure is only logged, since the credentials may lack the right to list uploads.
pub(crate) async fn abort_uploads_in(shared: &Shared, folders: &[&str]) {
    let storage = &shared.files.storage;
    let abort = async {
        let mut uploads = storage.unfinished_uploads(TABLES_FOLDER).await?;
        uploads.retain(|upload| folders.iter().any(|folder| upload.path.starts_with(&format!("{folder}/"))));
        if !uploads.is_empty() {
            shared.ledger.confirm_current().await?;
        }
        for upload in &uploads {
            storage.abort_upload(upload).await?;
        }
        Result::<()>::Ok(())
    };
    if let Err(error) = abort.await {
        tracing::warn!(%error, "cannot abort unfinished uploads");
    }
}

pub(crate) struct Sweeper {
    shared: Arc<Shared>,
    watched: HashMap<String, Watch>,
}

struct Watch {
    since: Instant,
    due: Instant,
}

impl Sweeper {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, watched: HashMap::new() }
    }

    pub async fn pass(&mut self) -> Result<()> {
        let discarded = std::mem::take(&mut *self.shared.writers.discarded.lock());
        for folder in discarded {
            self.shared.files.storage.delete_prefix(&folder).await?;
        }
        // On a full store this fails, and the rest is then all the more needed.
        let abandoned = self.abandon_orphans().await;
        let chores = self.shared.ledger.root().chores.clone();
        self.watched.retain(|path, _| chores.contains_key(path));
        let mut swept = Vec::new();
        for (path, chore) in &chores {
            let now = Instant::now();
            if self.watched.get(path).is_some_and(|watch| watch.due > now) {
                continue;
            }
            let outcome = self.sweep(path, chore).await;
            if outcome.inspect_err(|error| tracing::warn!(%error, path, "cannot sweep")).unwrap_or(false) {
                let watch = self.watched.entry(path.clone()).or_insert(Watch { since: now, due: now });
                watch.due = now + (now - watch.since).clamp(TICK, LONGEST_PAUSE);
                swept.push(path.as_str());
            }
        }
        if !swept.is_empty() {
            abort_uploads_in(&self.shared, &swept).await;
        }
        abandoned.and(self.retire().await)
    }

    /// Settles appends whose writer has gone. Once this commit has landed, theirs cannot.
    async fn abandon_orphans(&self) -> Result<()> {
        let is_orphan = |chore: &Chore| match chore {
            Chore::Open { writer, .. } => !self.shared.writers.live.lock().contains(writer),
            _ => false,
        };
        if !self.shared.ledger.root().chores.values().any(is_orphan) {
            return Ok(());
        }
        let commit = self.shared.ledger.commit(|root| {
            root.chores.values_mut().filter(|chore| is_orphan(chore)).for_each(Chore::abandon_if_open);
            Ok(())
        });
        commit.await
    }

    /// Whether to start watching the folder.
    async fn sweep(&self, path: &str, chore: &Chore) -> Result<bool> {
        let Shared { files, ledger, .. } = &*self.shared;
        let waste = match chore {
            Chore::Open { .. } => return Ok(false),
            Chore::Dropped { revision } if ledger.is_pinned_before(path, *revision) => return Ok(false),
            Chore::Expired { table_folder, successor, revision } => {
                // An earlier expiry must still read what a later one deletes.
                let is_earlier =
                    |other: &Chore| other.expiry_in(table_folder).is_some_and(|at| at < *revision);
                if !ledger.is_pinned_before(table_folder, *revision)
                    && !ledger.root().chores.values().any(is_earlier)
                {
                    ledger.confirm_current().await?;
                    delete_expired(files, table_folder, path, successor).await?;
                    ledger.commit(|root| Ok(root.chores.remove(path))).await?;
                }
                return Ok(false);
            }
            Chore::Abandoned | Chore::Dropped { .. } => self.list(path).await?,
            Chore::Committed { manifests } => {
                let mut waste = self.list(path).await?;
                waste.retain(|path| path.ends_with(".parquet"));
                for url in manifests {
                    // If the manifest has expired since, we no longer know which files were wanted.
                    let Some(manifest) = unless_gone(files.manifest(url).await)? else { return Ok(true) };
                    for wanted in manifest.files.iter().filter_map(|file| files.storage.path_of(&file.url)) {
                        waste.remove(wanted);
                    }
                }
                waste
            }
        };
        if !waste.is_empty() {
            ledger.confirm_current().await?;
            files.delete(waste).await?;
        }
        Ok(true)
    }

    async fn list(&self, folder: &str) -> Result<HashSet<String>> {
        Ok(self.shared.files.storage.list(folder).await?.into_iter().map(|object| object.path).collect())
    }

    /// Takes the folders that have been watched for long enough out of the root.
    async fn retire(&mut self) -> Result<()> {
        let mut watched: Vec<_> = self.watched.iter().map(|(path, watch)| (watch.since, path)).collect();
        watched.sort_unstable();
        let too_many = if watched.len() > MAX_WATCHED { watched.len() - MAX_WATCHED / 2 } else { 0 };
        let retired = &watched[..watched.partition_point(|(since, _)| since.elapsed() > WATCH).max(too_many)];
        if retired.is_empty() {
            return Ok(());
        }
        let commit = self.shared.ledger.commit(|root| {
            retired.iter().for_each(|(_, path)| _ = root.chores.remove(*path));
            Ok(())
        });
        commit.await
    }
}
