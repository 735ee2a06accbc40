//! Stops a change that is cancelled, unless it may land already.
//!
//! A change may wait long for a store, or behind other commits, and can be dropped meanwhile. Once it has joined
//! a write of the root, only that write's outcome says whether it happened, so it is seen through.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use crossdock_protocol::{Error, Result};
use parking_lot::Mutex;

tokio::task_local! {
    static PROGRESS: Arc<Progress>;
}

/// Decides whether a change is sent or interrupted, if two tasks race to do so.
#[derive(Default)]
pub(crate) struct Progress(Mutex<Option<Fate>>);

#[derive(PartialEq)]
enum Fate {
    Sent,
    Interrupted,
}

impl Progress {
    pub fn of_this_task() -> Arc<Self> {
        PROGRESS.try_with(Arc::clone).unwrap_or_default()
    }

    /// Another task calls this in place of [`note_sent`], and leaves the change out if it returns false.
    pub fn try_to_send(&self) -> bool {
        *self.0.lock().get_or_insert(Fate::Sent) == Fate::Sent
    }

    pub fn try_to_interrupt(&self) -> bool {
        *self.0.lock().get_or_insert(Fate::Interrupted) == Fate::Interrupted
    }
}

/// Runs `change`, but fails with the `interruption` if that comes before the root is asked to change.
/// `change` must commit in this task, or give its [`Progress`] to the one that does.
pub async fn commit_unless<T>(
    interruption: impl Future<Output = Error>,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    // An enclosing call must learn of the commit too.
    let progress = Progress::of_this_task();
    let mut change = std::pin::pin!(PROGRESS.scope(progress.clone(), change));
    let reason = tokio::select! {
        biased;
        reason = interruption => reason,
        outcome = &mut change => return outcome,
    };
    if progress.try_to_interrupt() {
        return Err(reason);
    }
    // Its request may yet be turned away. Only the change itself can note that, so this needs no waker.
    let turned_away = poll_fn(|_| if progress.try_to_interrupt() { Poll::Ready(()) } else { Poll::Pending });
    tokio::select! {
        biased;
        outcome = change => outcome,
        () = turned_away => Err(reason),
    }
}

/// Runs a `step` whose landing changes no row, so that the change around it can still be interrupted.
pub(crate) async fn staying_interruptible<T>(step: impl Future<Output = T>) -> T {
    PROGRESS.scope(Arc::default(), step).await
}

pub(crate) fn has_sent() -> bool {
    PROGRESS.try_with(|progress| *progress.0.lock() == Some(Fate::Sent)).unwrap_or(false)
}

/// Lets a change be interrupted again, once the only request that it has sent has been turned away.
pub(crate) fn note_turned_away() {
    PROGRESS.try_with(|progress| *progress.0.lock() = None).ok();
}

/// Every change that a client asks for calls this as it is applied to the root.
pub(crate) fn note_sent() {
    PROGRESS.try_with(|progress| *progress.0.lock() = Some(Fate::Sent)).ok();
}
