//! Tries a request again while its store may merely be restarting, and gives failures a kind.

use std::error::Error as _;
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use tokio::time::{Instant, sleep};

use crate::shard::Shard;

/// Counted from the first failure.
const PATIENCE: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

impl Shard {
    /// `request` must be safe to send twice.
    pub async fn retry<T, F>(&self, path: &str, mut request: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let mut backoff = Backoff::default();
        loop {
            match request().await {
                Ok(value) => return Ok(value),
                Err(error) => backoff.pause(self.explain(path, &error)).await?,
            }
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

#[derive(Default)]
pub(crate) struct Backoff {
    first_failure: Option<Instant>,
    pause: Duration,
}

impl Backoff {
    /// Waits until it is time to try again, or gives `error` back if that is no use.
    pub async fn pause(&mut self, error: Error) -> Result<()> {
        let first_failure = *self.first_failure.get_or_insert_with(Instant::now);
        if error.kind != ErrorKind::StoreUnavailable || first_failure.elapsed() > PATIENCE {
            return Err(error);
        }
        self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        // Hundreds of workers saw the same outage, and should not all come back at once.
        sleep(self.pause.mul_f64(rand::random_range(0.5..1.0))).await;
        Ok(())
    }
}
