//! Notices a store that has come back with an older disk, and lets an operator say that this is meant.
//!
//! Such a store looks healthy, and has silently undone acknowledged writes. So the root's revision is
//! also kept elsewhere: in the coordinator's folder, on every worker, and in the other stores' marks.
//! The root in turn says how far those marks have got. While any of them remembers a later revision
//! than a store shows, the catalog does not open.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crossdock_protocol::{Checkpoint, Error, ErrorKind, Result};
use crossdock_resources::CheckpointFile;
use crossdock_storage::Storage;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Catalog, Shared, root, stores};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Tells other disks how far the root has got.
pub(crate) struct Progress {
    /// Our takeover. Whatever an earlier coordinator made known is older.
    first: Checkpoint,
    latest: watch::Sender<Checkpoint>,
    file: Mutex<Option<CheckpointFile>>,
    /// Every store's mark has reached this revision.
    marked_revision: AtomicU64,
}

impl Progress {
    pub fn new(first: Checkpoint, marked_revision: u64) -> Self {
        Self {
            first,
            latest: watch::Sender::new(first),
            file: Mutex::default(),
            marked_revision: marked_revision.into(),
        }
    }

    /// Call it once a commit is durable, and before it is acknowledged.
    pub fn record(&self, checkpoint: Checkpoint) {
        let file = self.file.lock();
        file.as_ref().inspect(|file| file.write(checkpoint));
        self.latest.send_replace(checkpoint);
    }

    pub fn marked_revision(&self) -> u64 {
        self.marked_revision.load(Relaxed)
    }
}

impl Catalog {
    /// The latest commit, and each later one.
    pub fn checkpoints(&self) -> watch::Receiver<Checkpoint> {
        self.shared.ledger.progress.latest.subscribe()
    }

    /// From now on, each commit is written to `file` before it is acknowledged.
    pub fn record_checkpoints_in(&self, file: CheckpointFile) {
        let progress = &self.shared.ledger.progress;
        let mut slot = progress.file.lock();
        slot.insert(file).write(*progress.latest.borrow());
    }

    /// Leaves `checkpoint` in the file for the next start to find, whatever is committed later.
    pub fn record_last_checkpoint(&self, checkpoint: Checkpoint) {
        self.shared.ledger.progress.file.lock().take().inspect(|file| file.write(checkpoint));
    }

    /// Fails with `Configuration` if a node of this cluster remembers a commit that the root did not
    /// have when we took over. The next start is then refused too.
    pub async fn check_remembered(&self, remembered: Checkpoint) -> Result<()> {
        let first = self.shared.ledger.progress.first;
        if remembered.coordinator == first.coordinator || remembered.revision < first.revision {
            return Ok(());
        }
        // It may as well have heard from our successor.
        let Ok(confirmed) = tokio::time::timeout(RETRY_PAUSE, self.confirm_epoch()).await else {
            let message = format!(
                "this coordinator cannot reach the first store, and a worker has seen epoch {}",
                remembered.epoch
            );
            return Err(ErrorKind::Superseded.with(message));
        };
        confirmed?;
        let current = self.shared.ledger.root().revision;
        // Our own commits may have carried the root past what the node remembers, without being what it remembers.
        let revision = remembered.revision.max(current + 1);
        self.record_last_checkpoint(Checkpoint { revision, ..remembered });
        Err(refusal(0, first.revision - 1, remembered.revision, current))
    }

    /// Accepts the loss of later writes, if the stored root is at exactly `revision`. Otherwise it does
    /// nothing, so an option that was left in a service's definition cannot excuse a later accident.
    pub async fn restore(storage: &Storage, revision: u64, remembered: Option<Checkpoint>) -> Result<()> {
        let marked = stores::survey(storage).await?.map_or(0, |marked| marked.latest_revision);
        // Nodes that are away may remember more. No catalog commits once a microsecond, so this passes them all.
        let microseconds =
            SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as u64);
        let beyond = remembered.map_or(0, |remembered| remembered.revision).max(marked).max(microseconds);
        let restore = root::rewrite_at(storage, revision, |root| {
            tracing::warn!(revision, "restoring the catalog: writes after this revision are given up");
            root.revision = root.revision.max(beyond) + 1;
            root.epoch = remembered.map_or(root.epoch, |remembered| remembered.epoch.max(root.epoch));
            root.marked_revision = 0;
        });
        restore.await
    }
}

/// Follows the commits without holding them up, so that they need only the first store.
pub(crate) async fn keep_marks_current(shared: Arc<Shared>) {
    let storage = &shared.files.storage;
    let progress = &shared.ledger.progress;
    let mut checkpoints = progress.latest.subscribe();
    loop {
        let Checkpoint { cluster, revision, .. } = *checkpoints.borrow_and_update();
        match stores::advance(storage, cluster, progress.marked_revision(), revision).await {
            Ok(()) => {
                progress.marked_revision.store(revision, Relaxed);
                checkpoints.changed().await.expect("the sender is in `shared`");
            }
            // Whoever next confirms the catalog reports what is wrong.
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

/// The store at `position` shows the revision `found`, and the root is now at `root_revision`.
pub(crate) fn refusal(position: usize, found: u64, remembered: u64, root_revision: u64) -> Error {
    let message = format!(
        "store {} has gone back to an older copy: it is at revision {found}, and other nodes remember {remembered}",
        position + 1
    );
    ErrorKind::Configuration.with(message).with_hint(format!(
        "Give that store its latest disk. To restore a backup instead, and lose the writes made since, \
         start the coordinator with --restore-revision {root_revision}."
    ))
}
