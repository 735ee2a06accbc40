//! Stops a change that is cancelled, unless it may land already.
//!
//! A change may wait long for a store, or behind other commits, and can be dropped meanwhile. Once it has joined
//! a write of the root, only that write's outcome says whether it happened, so it is seen through.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crossdock_protocol::{Error, Result};

tokio::task_local! {
    static IS_SENT: Arc<AtomicBool>;
}

/// Runs `change`, but fails with the `interruption` if that comes before the root is asked to change.
/// `change` must commit in this task, and not in one that it spawns.
pub async fn commit_unless<T>(
    interruption: impl Future<Output = Error>,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    // An enclosing call must learn of the commit too.
    let is_sent = IS_SENT.try_with(Arc::clone).unwrap_or_default();
    let mut change = std::pin::pin!(IS_SENT.scope(is_sent.clone(), change));
    tokio::select! {
        biased;
        reason = interruption => if is_sent.load(Relaxed) { change.await } else { Err(reason) },
        outcome = &mut change => outcome,
    }
}

/// Every change that a client asks for calls this as it is applied to the root.
pub(crate) fn note_sent() {
    IS_SENT.try_with(|is_sent| is_sent.store(true, Relaxed)).ok();
}
