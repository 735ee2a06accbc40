//! Keeps a change that was withdrawn from ending in a plain error.
//!
//! Such a change has been on a store's disk. If an operator later accepts that disk, the change shows.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crossdock_commit::errors::landed_unsafely;
use crossdock_protocol::{ErrorKind, Result};

tokio::task_local! {
    static WAS_WITHDRAWN: Arc<AtomicBool>;
}

/// Runs the `tries` of one change. Once any has been withdrawn, an error says that the change may have been saved.
pub(crate) async fn in_doubt_once_withdrawn<T>(tries: impl Future<Output = Result<T>>) -> Result<T> {
    // An enclosing call must learn of the withdrawal too. It may try again after a conflict, and so must see that as it is.
    let enclosing = WAS_WITHDRAWN.try_with(Arc::clone).ok();
    let is_enclosed = enclosing.is_some();
    let was_withdrawn = enclosing.unwrap_or_default();
    let outcome = WAS_WITHDRAWN.scope(was_withdrawn.clone(), Box::pin(tries)).await;
    match outcome {
        Err(error) if is_enclosed && error.kind == ErrorKind::Conflict => Err(error),
        Err(error) if was_withdrawn.load(Relaxed) => Err(landed_unsafely(error)),
        outcome => outcome,
    }
}

/// Call it only within [`in_doubt_once_withdrawn`].
pub(crate) fn note_withdrawn() {
    WAS_WITHDRAWN.with(|was_withdrawn| was_withdrawn.store(true, Relaxed));
}
