//! The root document, and the only code that changes it.
//!
//! Every change is a compare-and-swap against the version that this coordinator last saw. A
//! successor's first act is such a change, so nothing that an older coordinator sends can land after
//! it, however long that one was paused or its request was delayed.
//!
//! Commits are grouped. While one write is on its way, the changes that arrive queue up, and the next
//! write carries them all. A task of its own does the writing, so a commit's fate does not depend on its
//! caller staying alive. If the caller has gone, or was told that the outcome is unknown, the commit is
//! settled before the next read: a client that looks before it repeats a write must see the final answer.
//!
//! Reads come from memory, so the older one may go on answering them for [`EPOCH_TRUSTED_FOR`]. The
//! successor commits nothing until that has passed, and so none of those answers is out of date.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Checkpoint, ClusterId, Epoch, Error, ErrorKind, Result};
use crossdock_storage::{Storage, Version};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;
use uuid::Uuid;

use crate::locks::{TableLock, TableLocks};
use crate::names::{already_exists, changed_meanwhile, missing_schema};
use crate::rights::Acls;
use crate::rollback::{self, Progress};
use crate::sweep::Chore;
use crate::{DEFAULT_SCHEMA, checksum, stores};

/// On the first store, whichever way other objects are spread.
const PATH: &str = "catalog/root.json";
/// Members that this version does not know are refused, since writing the root again would erase them. The versions
/// that wrote format 1 passed over them instead, and the number keeps those out.
const FORMAT: u32 = 2;
/// A swap loses only to a rival that is starting too, or to a late write of our own.
const TRIES: usize = 8;
const IN_DOUBT: &str = "The change may have been saved. Look before you repeat it.";

/// How long a coordinator may answer from memory after it asked whether its epoch is current.
pub const EPOCH_TRUSTED_FOR: Duration = Duration::from_millis(1500);
/// Machines' clocks run at slightly different speeds.
const CLOCK_ALLOWANCE: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Root {
    /// `checksum` writes and verifies it.
    #[serde(rename = "crossdock-crc32", default, skip_serializing)]
    _checksum: IgnoredAny,
    format: u32,
    pub cluster: ClusterId,
    /// Zero until every store has been marked as this cluster's.
    pub epoch: Epoch,
    pub revision: u64,
    /// Every other store's mark has reached this revision.
    #[serde(default)]
    pub marked_revision: u64,
    /// Names the last commit, so that its author can tell whether a write landed. A successor leaves it.
    commit: Uuid,
    /// Makes rivals' documents differ even when they take the same epoch from the same root.
    coordinator: Uuid,
    pub schemas: BTreeMap<String, BTreeMap<String, Entry>>,
    pub values: BTreeMap<String, String>,
    #[serde(default)]
    pub acls: Acls,
    /// Where there may be files to delete, by path.
    pub chores: BTreeMap<String, Chore>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Table(Arc<Pointer>),
    View(Arc<View>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredView")]
pub struct View {
    pub query: String,
    /// By the column's name. The empty name is for the view itself.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub comments: BTreeMap<String, String>,
    /// Whether it was made by `CREATE EXTERNAL TABLE`, and so is a table to its users.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_external_table: bool,
}

/// Older roots hold only a view's query.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum StoredView {
    Query(String),
    Whole {
        query: String,
        #[serde(default)]
        comments: BTreeMap<String, String>,
        #[serde(default)]
        is_external_table: bool,
    },
}

impl From<StoredView> for View {
    fn from(stored: StoredView) -> Self {
        match stored {
            StoredView::Query(query) => Self { query, ..Self::default() },
            StoredView::Whole { query, comments, is_external_table } => {
                Self { query, comments, is_external_table }
            }
        }
    }
}

impl View {
    pub(crate) fn bytes(&self) -> usize {
        self.query.len() + self.comments.iter().map(|(column, text)| column.len() + text.len()).sum::<usize>()
    }
}

/// Whoever holds one keeps the files of that version from being swept.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Pointer {
    /// No other table ever has the same one.
    pub folder: String,
    pub metadata: String,
    /// The root's revision when this pointer was set.
    pub revision: u64,
}

impl Pointer {
    /// Stands for a table that a transaction has created, until it has metadata.
    pub fn unsaved(folder: &str) -> Self {
        Self { folder: folder.to_owned(), metadata: String::new(), revision: 0 }
    }
}

impl Root {
    fn first() -> Self {
        Self {
            _checksum: IgnoredAny,
            format: FORMAT,
            cluster: ClusterId(Uuid::new_v4()),
            epoch: Epoch(0),
            revision: 0,
            marked_revision: 0,
            commit: Uuid::nil(),
            coordinator: Uuid::nil(),
            schemas: BTreeMap::from([(DEFAULT_SCHEMA.to_owned(), BTreeMap::new())]),
            values: BTreeMap::new(),
            acls: Acls::default(),
            chores: BTreeMap::new(),
        }
    }

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            cluster: self.cluster,
            epoch: self.epoch,
            revision: self.revision,
            coordinator: self.coordinator,
        }
    }

    pub fn entry(&self, name: &TableRef) -> Option<&Entry> {
        self.schemas.get(&name.schema).filter(|_| name.origin == Origin::Cluster)?.get(&name.name)
    }

    pub fn schema_mut(&mut self, schema: &str) -> Result<&mut BTreeMap<String, Entry>> {
        self.schemas.get_mut(schema).ok_or_else(|| missing_schema(schema))
    }

    /// Points `name` at new metadata, provided that it still has the pointer `expected`.
    pub fn swap_table(
        &mut self,
        name: &TableRef,
        expected: Option<&Pointer>,
        folder: &str,
        metadata: &str,
    ) -> Result<()> {
        match (self.entry(name), expected) {
            (None, None) => {}
            (Some(Entry::Table(current)), Some(expected)) if **current == *expected => {}
            (Some(_), None) => return Err(already_exists(name)),
            _ => return Err(changed_meanwhile(name)),
        }
        self.point(name, folder, metadata)
    }

    pub fn point(&mut self, name: &TableRef, folder: &str, metadata: &str) -> Result<()> {
        let pointer =
            Pointer { folder: folder.to_owned(), metadata: metadata.to_owned(), revision: self.revision };
        self.schema_mut(&name.schema)?.insert(name.name.clone(), Entry::Table(Arc::new(pointer)));
        Ok(())
    }

    /// The pointer of the table in `folder`, whatever its name.
    pub fn pointer_in(&self, folder: &str) -> Option<&Arc<Pointer>> {
        self.pointers().find(|pointer| pointer.folder == folder)
    }

    pub fn name_of(&self, folder: &str) -> Option<TableRef> {
        self.schemas.iter().find_map(|(schema, entries)| {
            let (name, _) = entries.iter().find(|(_, entry)| entry.is_in(folder))?;
            Some(TableRef::current(schema, name))
        })
    }

    /// Whether no client could tell the two apart.
    fn looks_like(&self, other: &Self) -> bool {
        self.schemas == other.schemas && self.values == other.values && self.acls == other.acls
    }

    fn pointers(&self) -> impl Iterator<Item = &Arc<Pointer>> {
        self.schemas.values().flat_map(BTreeMap::values).filter_map(Entry::pointer)
    }

    fn encode(&self) -> Result<bytes::Bytes> {
        let failed = |error| ErrorKind::Internal.with(format!("cannot encode the catalog: {error}"));
        serde_json::to_vec(self).map(|json| checksum::add(&json)).map_err(failed)
    }
}

impl Entry {
    pub fn pointer(&self) -> Option<&Arc<Pointer>> {
        match self {
            Self::Table(pointer) => Some(pointer),
            Self::View(_) => None,
        }
    }

    pub fn is_in(&self, folder: &str) -> bool {
        self.pointer().is_some_and(|pointer| pointer.folder == folder)
    }

    /// A table is the same through all its versions. A view is the same until it is changed.
    pub fn is_same_object(&self, other: &Self) -> bool {
        match self {
            Self::Table(pointer) => other.is_in(&pointer.folder),
            _ => self == other,
        }
    }
}

/// This coordinator's hold on the root: the copy that reads see, and the way to commit a change.
pub(crate) struct Ledger {
    store: Storage,
    pub progress: Progress,
    seen: Mutex<Seen>,
    /// Held to add a change to the group, and for the whole of a write. It is granted in order.
    queue: tokio::sync::Mutex<Queue>,
    /// When any predecessor has stopped answering. `None` in a cluster's first epoch.
    alone_from: Option<Instant>,
    turns: TableLocks,
    /// Wakes [`Self::write_groups`].
    has_group: Notify,
    /// The outcome of the latest group with a visible change whose author has stopped waiting.
    abandoned: Mutex<Option<Outcome>>,
    /// Whether a visible change whose write failed may have landed, or may yet.
    is_in_doubt: AtomicBool,
}

struct Queue {
    /// The stored version of the root that reads see.
    version: Version,
    group: Option<Group>,
}

/// Changes that go to the store in one write.
struct Group {
    root: Root,
    outcome: Outcome,
}

/// Set once a group's write has ended.
type Outcome = Arc<SetOnce<Result<Landing>>>;

/// Held by the author of a visible change while they wait for its group.
struct Waiter<'a> {
    ledger: &'a Ledger,
    outcome: Outcome,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut abandoned = self.ledger.abandoned.lock();
        if !self.outcome.initialized() {
            *abandoned = Some(self.outcome.clone());
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Landing {
    Landed,
    /// The write did not land and never can, so its changes are to be made again.
    Overtaken,
}

/// Held from reading some tables' metadata to replacing it, so that their commits queue rather than race.
pub(crate) struct TableTurn<'a> {
    ledger: &'a Ledger,
    _locks: Vec<TableLock>,
}

impl TableTurn<'_> {
    pub async fn commit<T>(self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        self.ledger.commit(change).await
    }
}

struct Seen {
    root: Arc<Root>,
    /// Pointers that have left the root, and that queries may still hold.
    retired: Vec<Weak<Pointer>>,
}

impl Ledger {
    pub async fn take_over(storage: &Storage, remembered: Option<Checkpoint>) -> Result<Self> {
        let store = first_store(storage)?;
        for _ in 0..TRIES {
            match Self::try_to_take_over(storage, &store, remembered).await {
                Ok((root, version)) => {
                    let alone_from =
                        (root.epoch > Epoch(1)).then(|| Instant::now() + EPOCH_TRUSTED_FOR + CLOCK_ALLOWANCE);
                    let progress = Progress::new(root.checkpoint(), root.marked_revision);
                    let seen = Seen { root: Arc::new(root), retired: Vec::new() };
                    return Ok(Self {
                        store,
                        progress,
                        seen: Mutex::new(seen),
                        queue: Queue { version, group: None }.into(),
                        alone_from,
                        turns: TableLocks::default(),
                        has_group: Notify::new(),
                        abandoned: Mutex::default(),
                        is_in_doubt: false.into(),
                    });
                }
                Err(error) if error.kind == ErrorKind::Conflict => {}
                Err(error) => return Err(error),
            }
        }
        Err(ErrorKind::Superseded.with("other coordinators keep opening the catalog"))
    }

    async fn try_to_take_over(
        storage: &Storage,
        store: &Storage,
        remembered: Option<Checkpoint>,
    ) -> Result<(Root, Version)> {
        // Marks are read first: they are written after the root, so marks without a root mean a loss.
        let marked = stores::survey(storage).await?;
        let cluster = remembered.map(|remembered| remembered.cluster);
        let (mut root, version) =
            match (read(store).await?, cluster.or(marked.as_ref().map(|marked| marked.cluster))) {
                (Some(found), _) => found,
                (None, Some(cluster)) => return Err(stores::lost(0, cluster)),
                (None, None) => {
                    let root = Root::first();
                    let version = store.put_if_absent(PATH, root.encode()?).await?;
                    (root, version)
                }
            };
        if let Some(cluster) = cluster.filter(|&cluster| cluster != root.cluster) {
            return Err(stores::foreign(0, root.cluster, cluster));
        }
        if root.epoch == Epoch(0) {
            stores::mark(storage, root.cluster).await?;
        }
        stores::check(storage, root.cluster, root.marked_revision, root.revision).await?;
        let latest =
            remembered.map(|remembered| remembered.revision).max(marked.map(|marked| marked.latest_revision));
        if let Some(latest) = latest.filter(|&latest| latest > root.revision) {
            return Err(rollback::refusal(0, root.revision, latest, root.revision));
        }
        root.format = FORMAT;
        root.epoch.0 += 1;
        root.revision += 1;
        root.coordinator = Uuid::new_v4();
        root.chores.values_mut().for_each(Chore::abandon_if_open);
        let version = store.put_if_unchanged(PATH, root.encode()?, &version).await?;
        Ok((root, version))
    }

    pub fn root(&self) -> Arc<Root> {
        self.seen.lock().root.clone()
    }

    /// Whether anyone holds a version of the table in `folder` from before `revision`.
    pub fn is_pinned_before(&self, folder: &str, revision: u64) -> bool {
        let seen = self.seen.lock();
        seen.retired
            .iter()
            .filter_map(Weak::upgrade)
            .any(|held| held.folder == folder && held.revision < revision)
    }

    /// Whether anyone holds the earlier version of a table that has this metadata.
    pub fn is_pinned(&self, metadata: &str) -> bool {
        self.seen.lock().retired.iter().filter_map(Weak::upgrade).any(|held| held.metadata == metadata)
    }

    /// Applies `change` durably and at most once. If the store fails or this future is dropped, the
    /// change may still land, until [`Self::settle`] returns.
    pub async fn commit<T>(&self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        if let Some(moment) = self.alone_from.filter(|&moment| moment > Instant::now()) {
            tokio::time::sleep_until(moment).await;
        }
        for _ in 0..TRIES {
            let mut queue = self.queue.lock().await;
            let mut root = queue.group.as_ref().map_or_else(|| self.next_root(), |group| group.root.clone());
            let result = match (change(&mut root), &queue.group) {
                (Ok(result), _) => result,
                (Err(refusal), group) => {
                    let outcome = group.as_ref().map(|group| group.outcome.clone());
                    drop(queue);
                    // A refusal must rest on a root that is stored. It is an answer too, and a successor may know better.
                    match outcome {
                        Some(outcome) if !matches!(outcome.wait().await, Ok(Landing::Landed)) => continue,
                        _ => return self.confirm_current().await.and(Err(refusal)),
                    }
                }
            };
            let is_visible = !root.looks_like(&self.root());
            let outcome = queue.group.take().map_or_else(Outcome::default, |group| group.outcome);
            queue.group = Some(Group { root, outcome: outcome.clone() });
            let _waiter = is_visible.then(|| Waiter { ledger: self, outcome: outcome.clone() });
            self.has_group.notify_one();
            drop(queue);
            if outcome.wait().await.clone()? == Landing::Landed {
                return Ok(result);
            }
        }
        Err(ErrorKind::Conflict.with("the catalog keeps changing"))
    }

    /// What a new group starts from.
    fn next_root(&self) -> Root {
        let mut root = Root::clone(&self.root());
        root.revision += 1;
        root.marked_revision = self.progress.marked_revision();
        root.commit = Uuid::new_v4();
        root
    }

    /// Runs for as long as the catalog is open.
    pub async fn write_groups(&self) {
        loop {
            self.has_group.notified().await;
            // Everyone who is waiting for the queue joins the group first.
            let mut queue = self.queue.lock().await;
            let Some(group) = queue.group.take() else { continue };
            let version = queue.version.clone();
            let outcome = self.swap(&group.root, &mut queue.version).await;
            if queue.version != version {
                // No write that expected the earlier version can land any more.
                self.is_in_doubt.store(false, Ordering::SeqCst);
            } else if outcome.as_ref().is_err_and(may_have_landed) && !group.root.looks_like(&self.root()) {
                self.is_in_doubt.store(true, Ordering::SeqCst);
            }
            group.outcome.set(outcome).ok();
        }
    }

    /// Once this returns, every commit whose author had left, or had been told that it may have been saved,
    /// is either in [`Self::root`] or will never land. Usually there is none, and it does not wait.
    pub async fn settle(&self) -> Result<()> {
        let abandoned = self.abandoned.lock().clone();
        if let Some(outcome) = abandoned {
            outcome.wait().await;
        }
        if !self.is_in_doubt.load(Ordering::SeqCst) {
            return Ok(());
        }
        // An empty commit either finds that the doubtful one has landed, or shuts it out.
        self.commit(|_| Ok(())).await.map_err(|error| {
            let hint = error.hint.clone().filter(|_| !may_have_landed(&error));
            Error { hint, ..error }.context("cannot find out whether an earlier write was saved")
        })
    }

    pub fn is_settled(&self) -> bool {
        self.abandoned.lock().as_ref().is_none_or(|outcome| outcome.initialized())
            && !self.is_in_doubt.load(Ordering::SeqCst)
    }

    async fn swap(&self, next: &Root, version: &mut Version) -> Result<Landing> {
        let failure = match self.store.put_if_unchanged(PATH, next.encode()?, version).await {
            Ok(written) => {
                *version = written;
                self.install(next.clone());
                return Ok(Landing::Landed);
            }
            Err(failure) => failure,
        };
        let known = self.root();
        let found = read(&self.store).await.map_err(|error| in_doubt(&failure, error))?;
        let landed = found.as_ref().is_some_and(|(root, _)| root.commit == next.commit);
        let (found, found_version) = match still_ours(&known, found) {
            Ok(found) => found,
            Err(_) if landed => return Ok(Landing::Landed),
            Err(error) => return Err(in_doubt(&failure, error)),
        };
        // Only one of our own abandoned writes can have moved the root, and then this one cannot land.
        let was_overtaken = found_version != *version;
        *version = found_version;
        self.install(found);
        if landed {
            Ok(Landing::Landed)
        } else if was_overtaken || failure.kind == ErrorKind::Conflict {
            Ok(Landing::Overtaken)
        } else {
            Err(in_doubt(&failure, failure.clone()))
        }
    }

    /// Once this returns, [`Self::root`] has the outcome of every earlier turn at the tables in `folders`.
    pub async fn table_turn(&self, folders: BTreeSet<String>) -> Result<TableTurn<'_>> {
        // Everyone takes them in the same order, so there is no deadlock.
        let mut locks = Vec::new();
        for folder in &folders {
            locks.push(self.turns.lock(folder).await);
        }
        self.settle().await?;
        Ok(TableTurn { ledger: self, _locks: locks })
    }

    pub async fn confirm_current(&self) -> Result<()> {
        let known = self.root();
        still_ours(&known, read(&self.store).await?).map(drop)
    }

    fn install(&self, root: Root) {
        self.progress.record(root.checkpoint());
        let seen = &mut *self.seen.lock();
        let kept: HashSet<_> = root.pointers().map(Arc::as_ptr).collect();
        seen.retired.retain(|pointer| pointer.strong_count() > 0);
        let gone = seen.root.pointers().filter(|pointer| !kept.contains(&Arc::as_ptr(pointer)));
        seen.retired.extend(gone.map(Arc::downgrade));
        seen.root = Arc::new(root);
    }
}

fn first_store(storage: &Storage) -> Result<Storage> {
    storage.each_store().next().ok_or_else(|| ErrorKind::Internal.with("there is no store"))
}

/// Changes the stored root without taking over, if it is at `revision`.
pub(crate) async fn rewrite_at(
    storage: &Storage,
    revision: u64,
    change: impl FnOnce(&mut Root),
) -> Result<()> {
    let store = first_store(storage)?;
    if let Some((mut root, version)) = read(&store).await?.filter(|(root, _)| root.revision == revision) {
        change(&mut root);
        store.put_if_unchanged(PATH, root.encode()?, &version).await?;
    }
    Ok(())
}

async fn read(store: &Storage) -> Result<Option<(Root, Version)>> {
    #[derive(Deserialize)]
    struct Header {
        format: u32,
    }
    let Some((bytes, version)) = store.get_versioned(PATH).await? else {
        return Ok(None);
    };
    let bytes = checksum::verify(PATH, bytes)?;
    let damaged = |error| {
        ErrorKind::Corrupt.with(format!("{PATH} is damaged, or was written by a later version: {error}"))
    };
    let Header { format } = serde_json::from_slice(&bytes).map_err(damaged)?;
    if !(1..=FORMAT).contains(&format) {
        let message =
            format!("the catalog has format {format}, and this version of Crossdock reads up to {FORMAT}");
        return Err(ErrorKind::Configuration.with(message));
    }
    Ok(Some((serde_json::from_slice(&bytes).map_err(damaged)?, version)))
}

/// Checks the stored root against one that was known before it was read.
fn still_ours(known: &Root, found: Option<(Root, Version)>) -> Result<(Root, Version)> {
    let (root, version) = found.ok_or_else(|| stores::lost(0, known.cluster))?;
    if root.cluster != known.cluster {
        Err(stores::foreign(0, root.cluster, known.cluster))
    } else if root.epoch > known.epoch {
        let message =
            format!("this coordinator (epoch {}) has been replaced by epoch {}", known.epoch, root.epoch);
        Err(ErrorKind::Superseded.with(message))
    } else if root.revision < known.revision || root.coordinator != known.coordinator {
        Err(rollback::refusal(0, root.revision, known.revision, root.revision))
    } else {
        Ok((root, version))
    }
}

/// Only a lost race is sure to have written nothing.
fn in_doubt(failure: &Error, error: Error) -> Error {
    match failure.kind {
        ErrorKind::StoreUnavailable => error.with_hint(IN_DOUBT),
        _ => error,
    }
}

fn may_have_landed(error: &Error) -> bool {
    error.hint.as_deref() == Some(IN_DOUBT)
}
