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
//! Reads come from memory, after a look at the stored root. For lesser answers, such as a prepared statement's
//! columns, one look lasts for [`EPOCH_TRUSTED_FOR`]. A successor commits nothing until that has passed.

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

use crate::lineage::Lineage;
use crate::locks::{TableLock, TableLocks};
use crate::names::{already_exists, changed_meanwhile, missing_schema};
use crate::rights::Acls;
use crate::rollback::Witnesses;
use crate::root_store::RootStore;
use crate::sources::staging::Leftovers;
use crate::stores::{self, Sequence, Stores};
use crate::succession::Vacancies;
use crate::sweep::Chore;
use crate::{Candidate, DEFAULT_SCHEMA, View, checksum, takeover};

/// Members that this version does not know are refused, since writing the root again would erase them. The versions
/// that wrote format 1 passed over them instead, and the number keeps those out.
const FORMAT: u32 = 3;
/// A swap loses only to a late write of our own, or because the store has restarted.
const TRIES: usize = 8;
pub(crate) const IN_DOUBT: &str = "The change may have been saved. Look before you repeat it.";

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
    /// The format that the catalog had, until [`crate::upgrade`] is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade_from: Option<u32>,
    pub cluster: ClusterId,
    pub epoch: Epoch,
    /// Rises with every commit, and is never used for two. So it may skip numbers.
    pub revision: u64,
    /// `None` in a root of an earlier version, as are the next three.
    #[serde(default)]
    pub lineage: Option<Lineage>,
    /// A store whose mark has reached this has all its files.
    #[serde(default)]
    pub sequence: Option<Sequence>,
    /// The URL under which the tables name their files.
    #[serde(default)]
    pub location: Option<String>,
    /// The life of the store in which this was written to it, if it is one of ours.
    #[serde(default)]
    pub incarnation: Option<u64>,
    /// What earlier versions had instead of `sequence`: every other store's mark has reached this revision.
    #[serde(default)]
    pub marked_revision: u64,
    /// The hosts of the workers, which remember later commits if this root is an old one.
    #[serde(default)]
    pub workers: BTreeSet<String>,
    /// Format 2 had these two members.
    #[serde(rename = "has_had_no_worker", default, skip_serializing)]
    _has_had_no_worker: IgnoredAny,
    #[serde(rename = "probation", default, skip_serializing)]
    _probation: IgnoredAny,
    /// Where the latest coordinators listened for workers, each `host:port` once, oldest first.
    #[serde(default)]
    pub addresses: Vec<String>,
    /// Names the last commit, so that its author can tell whether a write landed. A successor leaves it.
    commit: Uuid,
    /// Makes rivals' documents differ even when they take the same epoch from the same root.
    pub coordinator: Uuid,
    pub schemas: BTreeMap<String, BTreeMap<String, Entry>>,
    pub values: BTreeMap<String, String>,
    #[serde(default)]
    pub acls: Acls,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vacancies: Vacancies,
    /// Where there may be files to delete, by path.
    pub chores: BTreeMap<String, Chore>,
    /// The same for writes outside the cluster, by the write's id.
    #[serde(default)]
    pub leftovers: BTreeMap<Uuid, Leftovers>,
    /// The paths of other tools' files for which a delete may be on its way. See [`crate::reused_names`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub being_deleted: BTreeSet<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Table(Arc<Pointer>),
    View(Arc<View>),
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
    pub fn first(cluster: ClusterId) -> Self {
        Self {
            _checksum: IgnoredAny,
            format: FORMAT,
            upgrade_from: None,
            cluster,
            epoch: Epoch(0),
            revision: 0,
            lineage: Some(Lineage::default()),
            sequence: None,
            location: None,
            incarnation: None,
            marked_revision: 0,
            workers: BTreeSet::new(),
            _has_had_no_worker: IgnoredAny,
            _probation: IgnoredAny,
            addresses: Vec::new(),
            commit: Uuid::nil(),
            coordinator: Uuid::nil(),
            schemas: BTreeMap::from([(DEFAULT_SCHEMA.to_owned(), BTreeMap::new())]),
            values: BTreeMap::new(),
            acls: Acls::default(),
            vacancies: Vacancies::default(),
            chores: BTreeMap::new(),
            leftovers: BTreeMap::new(),
            being_deleted: BTreeSet::new(),
        }
    }

    /// The first root of the next coordinator, which is to be written in that `incarnation` of the first store.
    pub fn taken_over(mut self, incarnation: Option<u64>) -> Self {
        let last = self.checkpoint();
        self.lineage.get_or_insert(Lineage::starting_at(last.revision)).end_term(last);
        self.format = FORMAT;
        self.epoch.0 += 1;
        self.revision += 1;
        self.coordinator = Uuid::new_v4();
        self.incarnation = incarnation;
        self.chores.values_mut().for_each(Chore::abandon_if_open);
        self
    }

    pub fn written_in(&self, incarnation: Option<u64>) -> Self {
        Self { incarnation, ..self.clone() }
    }

    /// Whether this root is `commit`, or has come from it.
    pub fn includes(&self, commit: Checkpoint) -> bool {
        commit.cluster == self.cluster
            && match &self.lineage {
                Some(lineage) if commit.coordinator != self.coordinator => lineage.includes(commit),
                _ => commit.revision <= self.revision,
            }
    }

    pub fn checkpoint(&self) -> Checkpoint {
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

    /// `None` unless `name` is a table.
    pub fn folder_of(&self, name: &TableRef) -> Option<&str> {
        Some(&self.entry(name)?.pointer()?.folder)
    }

    /// Whether no client could tell the two apart.
    fn looks_like(&self, other: &Self) -> bool {
        // An export's files can be read once its record has no destination.
        let exports = |root: &Self| -> Vec<_> {
            root.leftovers
                .iter()
                .filter_map(|(&id, record)| record.destination.as_ref().and(Some(id)))
                .collect()
        };
        self.schemas == other.schemas
            && self.values == other.values
            && self.acls == other.acls
            && self.vacancies == other.vacancies
            && exports(self) == exports(other)
    }

    pub fn pointers(&self) -> impl Iterator<Item = &Arc<Pointer>> {
        self.schemas.values().flat_map(BTreeMap::values).filter_map(Entry::pointer)
    }

    pub fn decode(path: &str, bytes: bytes::Bytes) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let bytes = checksum::verify(path, bytes)?;
        let damaged = |error| {
            ErrorKind::Corrupt.with(format!("{path} is damaged, or was written by a later version: {error}"))
        };
        let Header { format } = serde_json::from_slice(&bytes).map_err(damaged)?;
        if !(1..=FORMAT).contains(&format) {
            let message = format!(
                "the catalog has format {format}, and this version of Crossdock reads up to {FORMAT}"
            );
            return Err(ErrorKind::Configuration.with(message));
        }
        if format == FORMAT {
            return serde_json::from_slice(&bytes).map_err(damaged);
        }
        let mut root = serde_json::from_slice(&bytes).map_err(damaged)?;
        crate::upgrade::convert_root(&mut root, format);
        serde_json::from_value(root).map_err(damaged)
    }

    pub fn encode(&self) -> Result<bytes::Bytes> {
        let failed = |error| ErrorKind::Internal.with(format!("cannot encode the catalog: {error}"));
        serde_json::to_vec(self).map(|json| checksum::add(&json)).map_err(failed)
    }
}

impl Entry {
    pub fn view_bytes(&self) -> usize {
        match self {
            Self::Table(_) => 0,
            Self::View(view) => view.bytes(),
        }
    }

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
    roots: RootStore,
    pub stores: Stores,
    /// Whether a store's disk can go back without the root's version showing it.
    may_lose_files: bool,
    pub witnesses: Witnesses,
    seen: Mutex<Seen>,
    /// Held to add a change to the group, and for the whole of a write. It is granted in order.
    queue: tokio::sync::Mutex<Queue>,
    /// When any predecessor has stopped answering. `None` in a cluster's first epoch.
    alone_from: Option<Instant>,
    turns: TableLocks,
    /// Wakes [`Self::write_groups`].
    has_group: Notify,
    /// For one listener.
    pub has_new_values: Notify,
    /// The outcome of the latest group with a visible change whose author has stopped waiting.
    abandoned: Mutex<Option<Outcome>>,
    /// Whether a visible change whose write failed may have landed, or may yet.
    is_in_doubt: AtomicBool,
}

struct Queue {
    /// The stored version of the root that reads see.
    version: Version,
    /// That of the latest group, whether or not it landed.
    last_revision: u64,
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
    /// As [`Ledger::commit_files`].
    pub async fn commit<T>(
        &self,
        new_files: &[String],
        change: impl Fn(&mut Root) -> Result<T>,
    ) -> Result<T> {
        self.ledger.commit_files(new_files, change).await
    }
}

struct Seen {
    root: Arc<Root>,
    /// Pointers that have left the root, and that queries may still hold.
    retired: Vec<Weak<Pointer>>,
}

impl Ledger {
    pub async fn take_over(storage: &Storage, candidate: &Candidate) -> Result<Self> {
        let (root, version, reached) = takeover::take_over(storage, candidate).await?;
        let witnesses = Witnesses::new(&root, storage, candidate.witness_patience);
        if root.sequence.is_none() {
            // The stores have just been given their second copies.
            witnesses.needs_commit.notify_one();
        }
        Ok(Self {
            roots: RootStore::new(storage),
            stores: Stores::new(storage.clone(), reached),
            may_lose_files: storage.store_count() > 1 || !storage.is_service(),
            witnesses,
            queue: Queue { version, last_revision: root.revision, group: None }.into(),
            alone_from: (root.epoch > Epoch(1)).then(|| Instant::now() + EPOCH_TRUSTED_FOR + CLOCK_ALLOWANCE),
            seen: Mutex::new(Seen { root: Arc::new(root), retired: Vec::new() }),
            turns: TableLocks::default(),
            has_group: Notify::new(),
            has_new_values: Notify::new(),
            abandoned: Mutex::default(),
            is_in_doubt: false.into(),
        })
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

    /// Commits a `change` that names the files at `paths`, provided that the stores still have them. A store may have
    /// gone back since they were written, to a moment that no revision tells from the present.
    pub async fn commit_files<T>(
        &self,
        paths: &[String],
        change: impl Fn(&mut Root) -> Result<T>,
    ) -> Result<T> {
        if paths.is_empty() || !self.may_lose_files {
            return self.commit(change).await;
        }
        for _ in 0..TRIES {
            let before = self.root();
            if let Some(loss) = self.stores.find_loss(paths, before.checkpoint()).await? {
                // A file is also missing if it was swept, because its table was dropped or we were replaced.
                // Those have errors of their own, which a refused change gives.
                return self.commit(|root| change(root).and(Err(loss.clone()))).await;
            }
            let commit = self.commit_after_a_write(|root| {
                // The swap succeeds only in the incarnation that `root` names. If that is a new one, we look again.
                if root.incarnation != before.incarnation {
                    return Ok(None);
                }
                root.sequence = Some(self.stores.reached());
                change(root).map(Some)
            });
            if let Some(result) = commit.await? {
                return Ok(result);
            }
        }
        Err(ErrorKind::StoreUnavailable.with("the first store keeps restarting"))
    }

    /// A write reads some of its new files, at `paths`, before it commits. If that fails because a store has lost
    /// one, nothing that was saved is damaged, and this gives the error that the commit would have given.
    pub async fn explain_by_loss(&self, error: Error, paths: &[String]) -> Error {
        if error.kind != ErrorKind::Corrupt || may_have_landed(&error) || !self.may_lose_files {
            return error;
        }
        match self.stores.find_loss(paths, self.root().checkpoint()).await {
            // A successor deletes its predecessor's unfinished writes.
            Ok(Some(loss)) => explained_by(loss, self.confirm_current().await),
            _ => error,
        }
    }

    /// Commits a `change` after which nobody looks again for some files that have just been deleted. A disk that
    /// comes back with them then counts as behind, and loses them as it catches up.
    pub async fn commit_deletions<T>(&self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        self.stores.raise(self.root().checkpoint()).await?;
        self.commit_after_a_write(|root| {
            root.sequence = Some(self.stores.reached());
            change(root)
        })
        .await
    }

    /// Applies `change` durably and at most once. If the store fails or this future is dropped, the
    /// change may still land, until [`Self::settle`] returns.
    pub async fn commit<T>(&self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        self.roots.wait_until_second_store_writes().await?;
        self.commit_after_a_write(change).await
    }

    /// The same, for a caller whose write the second store has just taken, as when the marks are raised.
    async fn commit_after_a_write<T>(&self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        if let Some(moment) = self.alone_from.filter(|&moment| moment > Instant::now()) {
            tokio::time::sleep_until(moment).await;
        }
        self.commit_at_once(change).await
    }

    /// For a change that no client can see, and that a predecessor's answers therefore cannot contradict.
    pub async fn commit_at_once<T>(&self, change: impl Fn(&mut Root) -> Result<T>) -> Result<T> {
        self.roots.wait_for_second_store().await?;
        for _ in 0..TRIES {
            let mut queue = self.queue.lock().await;
            let mut root =
                queue.group.as_ref().map_or_else(|| self.next_root(&queue), |group| group.root.clone());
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
            queue.last_revision = root.revision;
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
    fn next_root(&self, queue: &Queue) -> Root {
        let mut root = self.root().written_in(queue.version.incarnation());
        root.revision = queue.last_revision + 1;
        root.sequence = Some(self.stores.reached());
        root.workers = self.witnesses.workers.lock().clone();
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

    /// `version` moves on only when the root that it names is durable, and has been installed.
    async fn swap(&self, next: &Root, version: &mut Version) -> Result<Landing> {
        let failure = match self.roots.write_first(next, Some(version)).await {
            Ok(written) => {
                self.roots.write_copy(next).await.map_err(landed_unsafely)?;
                *version = written;
                self.install(next.clone()).await;
                return Ok(Landing::Landed);
            }
            Err(failure) => failure,
        };
        let known = self.root();
        let found = self.roots.read_first().await;
        let found = found.and_then(|found| found.ok_or_else(|| stores::lost(0, known.cluster)));
        let (found, mut found_version) = found.map_err(|error| in_doubt(&failure, error))?;
        let landed = found.commit == next.commit;
        let explain = |error| if landed { landed_unsafely(error) } else { in_doubt(&failure, error) };
        match self.roots.check_ours(&known, &found, &found_version).await {
            Err(error) if landed && error.kind == ErrorKind::Superseded => {
                return self.roots.write_copy(next).await.map(|()| Landing::Landed).map_err(explain);
            }
            Err(error) => return Err(explain(error)),
            Ok(true) => {}
            Ok(false) => self.witnesses.vouch_for(&known, found_version.incarnation()).await,
        }
        // Only a restart or one of our own abandoned writes can have changed the version, and then this one cannot land.
        let was_overtaken = found_version != *version;
        if found.commit != known.commit {
            found_version = self.make_durable(&found, found_version).await.map_err(explain)?;
            self.install(found).await;
        }
        *version = found_version;
        if landed {
            Ok(Landing::Landed)
        } else if was_overtaken || failure.kind == ErrorKind::Conflict {
            Ok(Landing::Overtaken)
        } else {
            Err(in_doubt(&failure, failure.clone()))
        }
    }

    /// For a root whose write did not succeed, and that can be read all the same. One of our stores may have failed to
    /// sync it, and only a write that succeeds proves otherwise.
    async fn make_durable(&self, root: &Root, mut version: Version) -> Result<Version> {
        if version.incarnation().is_some() {
            version = self.roots.write_first(root, Some(&version)).await?;
        }
        self.roots.write_copy(root).await.map(|()| version)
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

    /// Asks only the first store, unless that has restarted since the last commit.
    pub async fn confirm_current(&self) -> Result<()> {
        let known = self.root();
        let (version, is_certain) = self.roots.read_ours(&known).await?;
        if !is_certain {
            self.witnesses.vouch_for(&known, version.incarnation()).await;
        }
        if version.incarnation() != known.incarnation {
            // A commit tells our successor that the store has come back with the right disk.
            self.witnesses.needs_commit.notify_one();
        }
        Ok(())
    }

    pub async fn confirm_every_store(&self) -> Result<()> {
        self.confirm_current().await?;
        let (has_copy, ()) =
            tokio::try_join!(self.check_copy(), self.stores.check(self.root().checkpoint()))?;
        if !has_copy {
            self.witnesses.needs_commit.notify_one();
        }
        Ok(())
    }

    /// See [`RootStore::check_copy`].
    pub async fn check_copy(&self) -> Result<bool> {
        self.roots.check_copy(&self.root()).await
    }

    pub async fn until_a_store_restarts(&self) {
        self.stores.has_restarted.notified().await;
    }

    async fn install(&self, root: Root) {
        let is_visible = !root.looks_like(&self.root());
        self.witnesses.record(root.checkpoint(), is_visible).await;
        let seen = &mut *self.seen.lock();
        let kept: HashSet<_> = root.pointers().map(Arc::as_ptr).collect();
        seen.retired.retain(|pointer| pointer.strong_count() > 0);
        let gone = seen.root.pointers().filter(|pointer| !kept.contains(&Arc::as_ptr(pointer)));
        seen.retired.extend(gone.map(Arc::downgrade));
        let before = std::mem::replace(&mut seen.root, Arc::new(root));
        if is_visible && before.values != seen.root.values {
            self.has_new_values.notify_one();
        }
    }
}

/// Only a lost race is sure to have written nothing.
fn in_doubt(failure: &Error, error: Error) -> Error {
    match failure.kind {
        ErrorKind::StoreUnavailable => error.with_hint(IN_DOUBT),
        _ => error,
    }
}

/// For a commit that the first store has, but that might not outlast that store's power or its disk.
fn landed_unsafely(error: Error) -> Error {
    // Whoever gets a conflict repeats the change.
    let kind = if error.kind == ErrorKind::Conflict { ErrorKind::StoreUnavailable } else { error.kind };
    Error { kind, ..error }.with_hint(IN_DOUBT)
}

/// Whether `error` tells its client that the change may have been saved.
pub fn may_have_landed(error: &Error) -> bool {
    error.hint.as_deref() == Some(IN_DOUBT)
}

/// The error to give in place of `error`, once a `check` has looked for its cause. The change stays in doubt if it was.
pub fn explained_by(error: Error, check: Result<()>) -> Error {
    match check {
        Err(cause) if may_have_landed(&error) => landed_unsafely(cause),
        Err(cause) => cause,
        Ok(()) => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_stays_in_doubt_when_its_error_is_explained() {
        let damage = || ErrorKind::Corrupt.with("damaged");
        let replaced = || Err(ErrorKind::Superseded.with("replaced"));
        assert!(may_have_landed(&explained_by(landed_unsafely(damage()), replaced())));
        assert!(!may_have_landed(&explained_by(damage(), replaced())));
    }
}
