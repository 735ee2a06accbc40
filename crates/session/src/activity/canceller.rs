//! Reaches the statement that a session is executing, from outside it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_coordinator::QueryControl;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::AbortOnDropHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

/// A cheap handle; clones share everything.
#[derive(Clone, Default)]
pub struct Canceller {
    activity: Arc<Mutex<Activity>>,
    interrupted: Arc<Notify>,
    /// Leads to the protocol, for as long as that is answering a request.
    request: Arc<Mutex<Option<mpsc::Sender<Error>>>>,
}

#[derive(Default)]
enum Activity {
    #[default]
    Idle,
    Executing {
        since: Instant,
        /// The statement's latest query.
        query: Option<QueryControl>,
        /// A statement may run several queries, and an interruption between two must stop the next.
        interruption: Option<Error>,
    },
}

impl Canceller {
    /// Returns whether [`crate::Session::execute`] is under way. If so, await it: it ends soon, and only
    /// it knows whether a write was stopped in time. If not, there is nothing to stop but [`crate::Rows`].
    pub fn interrupt(&self, reason: Error) -> bool {
        let Activity::Executing { query, interruption, .. } = &mut *self.activity.lock() else {
            return false;
        };
        if let Some(query) = query {
            query.cancel(reason.clone());
        }
        *interruption = Some(reason);
        self.interrupted.notify_waiters();
        true
    }

    /// Resolves once the statement has been interrupted, which this does itself after `time_left`.
    pub(crate) async fn interruption(self, time_left: Option<Duration>) -> Error {
        let wait = async {
            loop {
                let notified = self.interrupted.notified();
                if let Activity::Executing { interruption: Some(reason), .. } = &*self.activity.lock() {
                    return reason.clone();
                }
                notified.await;
            }
        };
        let Some(time_left) = time_left else { return wait.await };
        tokio::time::timeout(time_left, wait).await.unwrap_or_else(|_| {
            self.interrupt(timed_out());
            timed_out()
        })
    }

    /// For a protocol that is about to answer a request. Parsing it and sending its rows lie outside
    /// [`crate::Session::execute`], so other sessions' cancels for those come through what this returns.
    pub fn watch_request(&self) -> mpsc::Receiver<Error> {
        let (sender, cancels) = mpsc::channel(1);
        *self.request.lock() = Some(sender);
        cancels
    }

    /// Stops whatever the session is doing, on another's behalf.
    pub(crate) fn cancel_request(&self, reason: Error) {
        if !self.interrupt(reason.clone())
            && let Some(request) = &*self.request.lock()
        {
            // The request has ended, or has been cancelled already.
            let _ = request.try_send(reason);
        }
    }

    pub(crate) fn is_answering(&self) -> bool {
        self.is_executing() || self.request.lock().as_ref().is_some_and(|request| !request.is_closed())
    }

    /// The session counts as executing until the result is dropped.
    pub(crate) fn executing(&self) -> Executing {
        *self.activity.lock() =
            Activity::Executing { since: Instant::now(), query: None, interruption: None };
        Executing { canceller: self.clone() }
    }

    pub(crate) fn aim_at(&self, next: QueryControl) {
        let Activity::Executing { query, interruption, .. } = &mut *self.activity.lock() else { return };
        if let Some(reason) = interruption {
            next.cancel(reason.clone());
        }
        *query = Some(next);
    }

    pub(crate) fn is_executing(&self) -> bool {
        matches!(*self.activity.lock(), Activity::Executing { .. })
    }

    /// How long the statement has been executing.
    pub(crate) fn elapsed(&self) -> Duration {
        match &*self.activity.lock() {
            Activity::Idle => Duration::ZERO,
            Activity::Executing { since, .. } => since.elapsed(),
        }
    }
}

pub(crate) fn timed_out() -> Error {
    ErrorKind::Cancelled.with("canceling statement due to statement timeout")
}

/// For the parts of a statement that are no query, but may wait for a store. `work` must not commit anything.
pub(crate) async fn unless<T>(
    interruption: impl Future<Output = Error>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        reason = interruption => Err(reason),
    }
}

pub(crate) struct Executing {
    canceller: Canceller,
}

impl Drop for Executing {
    fn drop(&mut self) {
        *self.canceller.activity.lock() = Activity::Idle;
    }
}

/// Enforces `statement_timeout` for as long as it is held.
pub(crate) type Deadline = Option<AbortOnDropHandle<()>>;

/// A statement that is being planned waits for another party's bucket as long as for the cluster's own stores.
pub(crate) const OUTAGE_PATIENCE: Duration = Duration::from_secs(120);
