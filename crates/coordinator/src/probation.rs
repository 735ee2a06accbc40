//! Queries that run beside a check of the epoch.
//!
//! A successor may have dropped their user. So until the check succeeds, such a query is shown as one that waits for the
//! catalog, whatever it has read and however it has ended.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_protocol::{Error, ErrorKind, Result};
use tokio::sync::SetOnce;

use crate::control::Control;
use crate::record::Record;
use crate::{QueryState, QueryStatus};

/// One statement's. Clones share it.
#[derive(Clone, Default)]
pub struct Probation(Arc<SetOnce<(Result<()>, Instant)>>);

/// Ends a probation whose statement is dropped.
struct Abandonment(Probation);

impl Probation {
    /// Returns whether this was the first verdict, which is the one that stands.
    pub fn end(&self, verdict: Result<()>) -> bool {
        self.0.set((verdict, Instant::now())).is_ok()
    }

    pub fn is_pending(&self) -> bool {
        !self.0.initialized()
    }

    pub async fn verdict(&self) -> Result<()> {
        self.0.wait().await.0.clone()
    }

    pub fn cancel_on_drop(&self) -> impl Drop + use<> {
        Abandonment(self.clone())
    }

    /// What to show in place of `status`. `None` once the check has succeeded.
    pub(crate) fn disguise(&self, status: &QueryStatus, submitted: Instant) -> Option<QueryStatus> {
        let (state, error, until) = match self.0.get().cloned() {
            Some((Ok(()), _)) => return None,
            Some((Err(error), ended)) => (QueryState::after(&error), Some(error), ended),
            None => (QueryState::Planning, None, Instant::now()),
        };
        let disguised = QueryStatus {
            state,
            error,
            wait: None,
            queued: Duration::ZERO,
            elapsed: until.saturating_duration_since(submitted),
            result_rows: 0,
            is_confidential: true,
            ..status.clone()
        };
        Some(disguised.redacted())
    }
}

impl Control {
    /// Returns whether the query was in flight, or was shown so.
    pub(crate) fn cancel(&self, record: &Arc<Record>, reason: Error) -> bool {
        let probation = record.probation.get().filter(|_| reason.kind == ErrorKind::Cancelled);
        let was_pending = probation.is_some_and(|probation| probation.end(Err(reason.clone())));
        self.end(record, Err(reason)) || was_pending
    }
}

impl Drop for Abandonment {
    fn drop(&mut self) {
        if self.0.is_pending() {
            self.0.end(Err(ErrorKind::Cancelled.with("the client abandoned the query")));
        }
    }
}
