//! Notices stores that have come back with older disks, and lets an operator say that this is meant.
//!
//! Such a store looks healthy, and has silently undone acknowledged writes. So the latest commit is also
//! remembered by witnesses: the coordinator's folder, its standbys, every worker, and the stores' marks. While any
//! of them remembers a commit that no store's root includes, the catalog does not open. The root lists the workers,
//! so that a new coordinator knows whom to wait for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crossdock_protocol::{Checkpoint, Error, ErrorKind, Result};
use crossdock_resources::CheckpointFile;
use crossdock_storage::Storage;
use crossdock_storage::wire::Restart;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::lineage::Lineage;
use crate::roll_call::RollCall;
use crate::root::Root;
use crate::root_store::{Latest, RootStore};
use crate::sources::staging::Leftovers;
use crate::stores::Marks;
use crate::{Catalog, Shared};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REMINDER_INTERVAL: Duration = Duration::from_secs(5);
/// A commit goes on without a witness after this long. Later ones do not wait until some worker has answered again.
const WITNESS_PATIENCE: Duration = Duration::from_secs(1);

/// Tells other disks how far the root has got, and the root who they are.
pub(crate) struct Witnesses {
    latest: watch::Sender<Checkpoint>,
    file: tokio::sync::Mutex<Option<CheckpointFile>>,
    /// Whether a single disk holds the root. If that goes back while this process dies, only a worker can tell.
    are_awaited: bool,
    /// The latest revision that a worker is known to remember. `None` while no worker answers.
    witnessed: watch::Sender<Option<u64>>,
    /// The latest incarnation of the first store in which we know that we have not been replaced.
    vouched: tokio::sync::Mutex<Option<u64>>,
    /// Present while a later incarnation waits to be vouched for.
    roll_call: watch::Sender<Option<RollCall>>,
    patience: Duration,
    /// The names of the workers, which each commit takes into the root.
    pub workers: Mutex<BTreeSet<String>>,
    /// Workers that had left when we last knew that we were not replaced. The root may list them for another minute.
    departed: Mutex<BTreeSet<String>>,
    /// Asks for a commit that changes no table, because what is stored of the root is out of date.
    pub needs_commit: Notify,
}

/// Whom a new coordinator must hear from before it may believe the stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The stores cannot have gone back.
    Nobody,
    /// The stores hold no root, so the coordinator waits for `crossdock init`.
    Bootstrap,
    /// The stores have restarted, and the workers that their root lists may remember more.
    Workers(RollCall),
}

impl Awaited {
    /// See [`crate::Candidate::heard_in`].
    pub fn incarnation(&self) -> Option<u64> {
        let Self::Workers(call) = self else { return None };
        call.incarnation()
    }
}

impl Witnesses {
    pub fn new(root: &Root, storage: &Storage, patience: Duration) -> Self {
        Self {
            latest: watch::Sender::new(root.checkpoint()),
            file: None.into(),
            are_awaited: storage.store_count() == 1 && !storage.is_service(),
            witnessed: watch::Sender::new(None),
            vouched: root.incarnation.into(),
            roll_call: watch::Sender::new(None),
            patience,
            workers: Mutex::new(root.workers.clone()),
            departed: Mutex::default(),
            needs_commit: Notify::new(),
        }
    }

    /// Call it once a commit is durable, and before it is acknowledged or shown to anyone. One that changes
    /// nothing that a client can see, such as the start of a write, waits for no worker.
    pub async fn record(&self, checkpoint: Checkpoint, is_visible: bool) {
        if let Some(file) = &*self.file.lock().await {
            file.set(checkpoint).save_unless_hung().await;
        }
        self.latest.send_replace(checkpoint);
        let mut witnessed = self.witnessed.subscribe();
        let is_settled =
            |witnessed: &Option<u64>| witnessed.is_none_or(|revision| revision >= checkpoint.revision);
        if self.are_awaited
            && is_visible
            && timeout(WITNESS_PATIENCE, witnessed.wait_for(is_settled)).await.is_err()
        {
            self.witnessed.send_replace(None);
        }
    }

    /// Stores that have restarted may have gone back to a time before we were replaced. So they are believed only
    /// once the workers have answered since. One that knew a successor would have left us, and stops us when it returns.
    pub async fn vouch_for(&self, known: &Root, incarnation: Option<u64>) {
        let mut vouched = self.vouched.lock().await;
        if *vouched == incarnation {
            return;
        }
        // A caller that gave up has left its roll call, whose time goes on counting.
        if self.roll_call.borrow().as_ref().is_none_or(|call| call.incarnation() != incarnation) {
            let call = RollCall::new(known, incarnation, Restart::between(known.incarnation, incarnation));
            let call = call.with_departed(&self.departed.lock());
            self.roll_call.send_replace(Some(call));
            // Workers answer whenever they are told of the latest commit.
            self.latest.send_modify(|_| {});
        }
        self.finish_roll_call().await;
        self.roll_call.send_replace(None);
        *vouched = incarnation;
    }

    async fn finish_roll_call(&self) {
        let mut changes = self.roll_call.subscribe();
        let mut reminder = Instant::now() + REMINDER_INTERVAL;
        loop {
            let call = changes.borrow_and_update().clone();
            let Some(call) = call.filter(|call| !call.absent().is_empty()) else { return };
            let deadline = call.deadline(self.patience);
            if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                return call.log_giving_up();
            }
            if reminder <= Instant::now() {
                call.log_wait(self.patience);
                reminder = Instant::now() + REMINDER_INTERVAL;
            }
            timeout_at(deadline.unwrap_or(reminder).min(reminder), changes.changed()).await.ok();
        }
    }
}

impl Catalog {
    /// The latest commit, and each later one.
    pub fn checkpoints(&self) -> watch::Receiver<Checkpoint> {
        self.shared.ledger.witnesses.latest.subscribe()
    }

    pub fn commits_wait_for_a_witness(&self) -> bool {
        self.shared.ledger.witnesses.are_awaited
    }

    /// The `worker` of that name has been told of the commit with this revision.
    pub fn note_witnessed(&self, worker: &str, revision: u64) {
        let witnesses = &self.shared.ledger.witnesses;
        witnesses.witnessed.send_modify(|known| *known = Some(revision).max(*known));
        witnesses
            .roll_call
            .send_modify(|call| call.iter_mut().for_each(|call| call.mark_present(worker, false)));
    }

    /// Whether the stores have restarted, and are not believed until more workers have answered.
    pub fn is_waiting_for_witnesses(&self) -> bool {
        self.shared.ledger.witnesses.roll_call.borrow().is_some()
    }

    /// How many workers the root lists.
    pub fn witness_count(&self) -> usize {
        self.shared.ledger.root().workers.len()
    }

    /// From now on, each commit is written to `file` before it is acknowledged, unless the disk hangs.
    pub async fn record_checkpoints_in(&self, file: CheckpointFile) {
        let witnesses = &self.shared.ledger.witnesses;
        let mut slot = witnesses.file.lock().await;
        let latest = *witnesses.latest.borrow();
        slot.insert(file).set(latest).save_unless_hung().await;
    }

    /// Leaves `checkpoint` in the file for the next start to find, whatever is committed later.
    pub async fn record_last_checkpoint(&self, checkpoint: Checkpoint) {
        let mut slot = self.shared.ledger.witnesses.file.lock().await;
        let Some(file) = slot.take() else { return };
        file.set(checkpoint).save_unless_hung().await;
    }

    /// Lists a worker as a witness, by a commit in the background.
    pub fn add_witness(&self, name: String) {
        let witnesses = &self.shared.ledger.witnesses;
        witnesses.departed.lock().remove(&name);
        if witnesses.workers.lock().insert(name) {
            witnesses.needs_commit.notify_one();
        }
    }

    /// Call it for a worker that has left, once the epoch has been confirmed since. It did not leave for a successor, so
    /// this coordinator will wait for it only briefly.
    pub fn excuse_witness(&self, name: String) {
        let root = self.shared.ledger.root();
        let mut departed = self.shared.ledger.witnesses.departed.lock();
        departed.retain(|name| root.workers.contains(name));
        departed.insert(name);
    }

    /// Replaces the list of witnesses, and commits it if the root has another.
    pub fn set_witnesses(&self, names: BTreeSet<String>) {
        let ledger = &self.shared.ledger;
        let is_new = ledger.root().workers != names;
        *ledger.witnesses.workers.lock() = names;
        if is_new {
            ledger.witnesses.needs_commit.notify_one();
        }
    }

    /// `own` is what this node remembers.
    pub async fn awaited_witnesses(storage: &Storage, own: Option<Checkpoint>) -> Result<Awaited> {
        let marks = Marks::read(storage).await?;
        let mut call = match RootStore::new(storage).latest().await? {
            // If the cluster is remembered, the takeover says that the stores have lost it.
            None if own.is_some() || marks.checkpoints().next().is_some() => return Ok(Awaited::Nobody),
            None => return Ok(Awaited::Bootstrap),
            Some(Latest { root, .. }) if root.revision == 0 => return Ok(Awaited::Nobody),
            Some(Latest { is_certain: true, .. }) => return Ok(Awaited::Nobody),
            Some(Latest { root, version, restart, .. }) => {
                RollCall::new(&root, version.and_then(|version| version.incarnation()), restart)
            }
        };
        marks.checkpoints().chain(own).for_each(|remembered| call.note(remembered));
        Ok(Awaited::Workers(call))
    }

    /// Whether a node that remembers `commit` proves that the first store has lost writes.
    pub async fn is_contradicted_by(storage: &Storage, commit: Checkpoint) -> Result<bool> {
        Ok(match RootStore::new(storage).read_first().await? {
            Some((root, _)) if root.cluster == commit.cluster => !root.includes(commit),
            Some(_) => false,
            None => true,
        })
    }

    /// Fails with `StoreLostData` if a node of this cluster remembers a commit that the root did not
    /// have when we took over. The next start is then refused too.
    pub async fn check_remembered(&self, remembered: Checkpoint) -> Result<()> {
        let root = self.shared.ledger.root();
        if remembered.coordinator == root.coordinator || root.includes(remembered) {
            return Ok(());
        }
        // It may as well have heard from our successor.
        let Ok(confirmed) = timeout(RETRY_PAUSE, self.confirm_epoch()).await else {
            let message = format!(
                "this coordinator cannot reach the first store, and a worker has seen epoch {}",
                remembered.epoch
            );
            return Err(ErrorKind::Superseded.with(message));
        };
        confirmed?;
        self.record_last_checkpoint(remembered).await;
        Err(refusal(root.revision, remembered.revision))
    }

    /// Accepts the loss of writes, if the latest that is remembered and lost has exactly the revision `given_up`.
    /// Otherwise it does nothing, so an option that was left in a service's definition cannot excuse a later accident.
    pub async fn restore(storage: &Storage, given_up: u64, remembered: &[Checkpoint]) -> Result<()> {
        let marks = Marks::read(storage).await?;
        let roots = RootStore::new(storage);
        let Some(Latest { mut root, version, .. }) = roots.latest().await? else { return Ok(()) };
        let witnesses: Vec<_> = remembered.iter().copied().chain(marks.checkpoints()).collect();
        if latest_lost(&root, &witnesses) != Some(given_up) {
            return Ok(());
        }
        tracing::warn!(
            revision = root.revision,
            "restoring the catalog: writes after this revision are given up"
        );
        // A store that was not put back has deleted files that this root names.
        marks.cast_doubt(storage, &root).await?;
        // Nodes that are away may remember more. No catalog commits once a microsecond, so this passes them all.
        let microseconds =
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as u64);
        root.revision = root.revision.max(given_up).max(microseconds) + 1;
        root.lineage = Some(Lineage::starting_at(root.revision));
        root.epoch = witnesses.iter().map(|witness| witness.epoch).fold(root.epoch, Ord::max);
        root.leftovers.values_mut().for_each(Leftovers::restore);
        roots.write_first(&root, version.as_ref()).await.map(drop)
    }
}

/// Makes the commits that [`Witnesses::needs_commit`] asks for.
pub(crate) async fn keep_root_current(shared: Arc<Shared>) {
    let ledger = &shared.ledger;
    loop {
        ledger.witnesses.needs_commit.notified().await;
        // Whoever next confirms the catalog reports what is wrong.
        if ledger.commit_at_once(|_| Ok(())).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// The revision of the latest commit that one of `witnesses` remembers and `root` does not include.
pub(crate) fn latest_lost(root: &Root, witnesses: &[Checkpoint]) -> Option<u64> {
    let lost =
        witnesses.iter().filter(|&&witness| witness.cluster == root.cluster && !root.includes(witness));
    lost.map(|witness| witness.revision).max()
}

pub(crate) fn refusal(found: u64, remembered: u64) -> Error {
    let message = format!(
        "the catalog's store has gone back to an older copy: it is at revision {found}, \
         and lacks a revision {remembered} that other nodes remember"
    );
    ErrorKind::StoreLostData.with(message).with_hint(format!(
        "Give that store its latest disk. To restore a backup instead, and lose the writes made since, \
         start the coordinator with --restore-revision {remembered}."
    ))
}
