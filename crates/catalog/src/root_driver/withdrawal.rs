//! Keeps a change that was withdrawn from losing to a later one, and from ending in a plain error.
//!
//! Such a change has been on a store's disk. If an operator later accepts that disk, the change shows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crossdock_commit::errors::landed_unsafely;
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

tokio::task_local! {
    static CHANGE: Arc<Change>;
}

/// What the tries of one change share.
#[derive(Default)]
struct Change {
    was_withdrawn: AtomicBool,
    may_have_rivals: AtomicBool,
    /// It only ever closes.
    lifetime: watch::Sender<()>,
}

/// Runs the `tries` of one change. Once any has been withdrawn, an error says that the change may have been saved.
pub(crate) async fn in_doubt_once_withdrawn<T>(tries: impl Future<Output = Result<T>>) -> Result<T> {
    // An enclosing call must learn of the withdrawal too. It may try again after a conflict, and so must see that as it is.
    let enclosing = CHANGE.try_with(Arc::clone).ok();
    let is_enclosed = enclosing.is_some();
    let change = enclosing.unwrap_or_default();
    let outcome = CHANGE.scope(change.clone(), Box::pin(tries)).await;
    match outcome {
        Err(error) if is_enclosed && error.kind == ErrorKind::Conflict => Err(error),
        Err(error) if change.was_withdrawn.load(Relaxed) => Err(landed_unsafely(error)),
        outcome => outcome,
    }
}

/// Call it only within [`in_doubt_once_withdrawn`].
pub(crate) fn note_withdrawn() {
    CHANGE.with(|change| change.was_withdrawn.store(true, Relaxed));
}

/// Call it only within [`in_doubt_once_withdrawn`]. Upkeep has no rivals, and a withdrawn change may be waiting for it.
pub(crate) fn note_may_have_rivals() {
    CHANGE.with(|change| change.may_have_rivals.store(true, Relaxed));
}

/// A change that may conflict with others.
#[derive(Clone)]
pub(crate) struct Rival(watch::Receiver<()>);

impl Rival {
    /// Call it only within [`in_doubt_once_withdrawn`].
    pub fn of_this_task() -> Option<Self> {
        CHANGE.with(|change| change.may_have_rivals.load(Relaxed).then(|| Self(change.lifetime.subscribe())))
    }

    /// Returns once it has landed, failed or been dropped.
    pub async fn ended(mut self) {
        self.0.changed().await.ok();
    }

    fn has_ended(&self) -> bool {
        self.0.has_changed().is_err()
    }
}

impl PartialEq for Rival {
    fn eq(&self, other: &Self) -> bool {
        self.0.same_channel(&other.0)
    }
}

/// The changes that were withdrawn. They are made again in their first order and before any other, so that none meets
/// a conflict that it had not met then.
#[derive(Default)]
pub(crate) struct Withdrawn(Mutex<Vec<Rival>>);

impl Withdrawn {
    pub fn add(&self, changes: Vec<Rival>) {
        self.0.lock().extend(changes);
    }

    /// One that must end before `change` is made.
    pub fn ahead_of(&self, change: &Rival) -> Option<Rival> {
        let mut changes = self.0.lock();
        changes.retain(|other| !other.has_ended());
        changes.first().filter(|first| *first != change).cloned()
    }
}
