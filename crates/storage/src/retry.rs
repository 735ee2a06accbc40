//! Tries a request again while its store may merely be restarting, and gives failures a kind.

use std::error::Error as _;
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep};

use crate::shard::Shard;

/// Enough for a restart. After that a worker had better give its task back.
pub(crate) const USUAL_PATIENCE: Duration = Duration::from_secs(15);
const WARNING_INTERVAL: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

impl Shard {
    /// `request` must be safe to send twice.
    pub async fn retry<T, F>(&self, path: &str, mut request: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let explain = |error| self.explain(path, &error);
        self.persist(|| request().map_err(explain)).await
    }

    /// Like [`Self::retry`], for a request whose errors have their kinds already.
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        mut request: impl FnMut() -> F,
    ) -> Result<T> {
        let (_waiting, mut first_failure, mut pause) = (self.contact.wait(), None, FIRST_PAUSE);
        let mut next_warning = WARNING_INTERVAL;
        loop {
            let error = match request().await {
                Err(error) if error.kind == ErrorKind::StoreUnavailable => error,
                outcome => return outcome,
            };
            let waited = first_failure.get_or_insert_with(Instant::now).elapsed();
            if waited >= self.patience {
                return Err(error);
            } else if waited >= next_warning {
                tracing::warn!(%error, "still waiting for a store");
                next_warning += WARNING_INTERVAL;
            }
            // Hundreds of workers saw the same outage, and should not all come back at once.
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    pub fn explain(&self, path: &str, error: &object_store::Error) -> Error {
        use object_store::Error::*;
        let causes = || std::iter::successors(error.source(), |&cause| cause.source());
        let root_cause = || causes().last().map_or_else(|| error.to_string(), ToString::to_string);
        let explained = match (error, causes().find_map(|cause| cause.downcast_ref::<Error>())) {
            (_, Some(refusal)) => refusal.clone(),
            (NotFound { .. }, _) => return crate::missing(path),
            (AlreadyExists { .. } | Precondition { .. }, _) => {
                return ErrorKind::Conflict.with(format!("{path} was written by someone else"));
            }
            // What `object_store` finds wrong with a range, it says in words only.
            (Generic { store: "InMemory", .. }, _) => ErrorKind::Corrupt.with(root_cause()),
            (Generic { .. }, _) => ErrorKind::StoreUnavailable.with(root_cause()),
            _ => ErrorKind::Configuration.with(root_cause()),
        };
        explained.context(format_args!("store {} failed on {path}", self.url))
    }
}
