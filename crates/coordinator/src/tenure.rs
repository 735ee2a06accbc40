//! Whether this is still the cluster's coordinator.
//!
//! Every login, and every answer from the catalog, waits for a check of the epoch that began after it arrived. No clock
//! could stand in for that, since a suspended machine's stand still. Sessions that are open already may watch and cancel
//! queries without a check, so that an outage of the store can be handled. They then see no other user's statements.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crossdock_catalog::Catalog;
use crossdock_commit::Obstacle;
use crossdock_commit::errors::is_fatal;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::timeout_unpaused;
use crossdock_scheduler::STORE_PATIENCE;
use tokio::sync::watch;

use crate::control::Control;

/// A coordinator that has been replaced finds out within about this time, even if no client asks it anything.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Object stores charge for each request. So once no statement has begun for this long, periodic requests are this far apart.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A look at the cluster's state waits this long for a check, and then goes on in doubt.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(1);
/// A coordinator that says it has replaced us is believed unless the stores refute it within this time.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Tenure {
    catalog: Catalog,
    control: Arc<Control>,
    store_checks: SharedChecks,
    /// Whether somebody has stopped waiting for a check since the last that succeeded.
    is_in_doubt: AtomicBool,
    /// Whether a check has been slow, or has failed, since the last that succeeded.
    is_overdue: AtomicBool,
    /// When a statement last needed the catalog.
    last_used: watch::Sender<Instant>,
}

/// Runs one check at a time. Those who come meanwhile share the next.
#[derive(Default)]
struct SharedChecks {
    begun: AtomicU64,
    /// The number of the latest check that succeeded. It is locked during a check.
    last_success: tokio::sync::Mutex<u64>,
}

impl SharedChecks {
    /// Returns once a check that began after this call has succeeded, or our own has failed.
    async fn run(&self, check: impl Future<Output = Result<()>>) -> Result<()> {
        let begun_before = self.begun.load(SeqCst);
        let mut last_success = self.last_success.lock().await;
        if *last_success <= begun_before {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            check.await?;
            *last_success = number;
        }
        Ok(())
    }
}

impl Tenure {
    pub(crate) fn new(catalog: Catalog, control: Arc<Control>) -> Self {
        let last_used = watch::Sender::new(Instant::now());
        Self {
            catalog,
            control,
            store_checks: SharedChecks::default(),
            is_in_doubt: false.into(),
            is_overdue: false.into(),
            last_used,
        }
    }

    /// This runs apart from the sweeper, which waits for the slowest of all stores and for its own deletions.
    pub(crate) async fn keep_checking(self: Arc<Self>) {
        loop {
            self.sleep_longer_if_idle(CHECK_INTERVAL).await;
            // The sweeper reports a store that is away.
            self.confirm_now().await.ok();
        }
    }

    /// Sleeps for `interval`. If the cluster is idle, it sleeps on until the next statement, or for `IDLE_INTERVAL`.
    pub(crate) async fn sleep_longer_if_idle(&self, interval: Duration) {
        tokio::time::sleep(interval).await;
        let mut last_used = self.last_used.subscribe();
        let in_use = last_used.wait_for(|when| when.elapsed() < IDLE_INTERVAL);
        _ = tokio::time::timeout(IDLE_INTERVAL, in_use).await;
    }

    pub(crate) fn note_use(&self) {
        self.last_used.send_replace(Instant::now());
    }

    /// Returns once a check that began after this call has succeeded.
    pub(crate) async fn confirm_now(&self) -> Result<()> {
        let check =
            self.control.storage.timeout_unless_throttled(STORE_PATIENCE, self.catalog.confirm_epoch());
        let mut check = std::pin::pin!(check);
        let in_time = tokio::time::timeout(DOUBT_TIMEOUT, &mut check).await;
        self.is_overdue.fetch_or(!matches!(in_time, Ok(Some(Ok(())))), SeqCst);
        let outcome = match in_time {
            Ok(outcome) => outcome,
            Err(_) => check.await,
        };
        self.stop_if_deposed(outcome.ok_or_else(|| self.why_unconfirmed())?)?;
        self.is_overdue.store(false, SeqCst);
        self.is_in_doubt.store(false, SeqCst);
        Ok(())
    }

    /// The same, but it gives up soon, and leaves [`Self::is_in_doubt`] set. It fails only if we have been deposed.
    pub(crate) async fn confirm_or_doubt(&self) -> Result<()> {
        if self.is_in_doubt() {
            return Ok(());
        }
        match timeout_unpaused(DOUBT_TIMEOUT, self.confirm_now()).await {
            Some(Ok(())) => {}
            Some(Err(error)) if is_fatal(&error) => return Err(error),
            _ => self.is_in_doubt.store(true, SeqCst),
        }
        Ok(())
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.is_overdue.load(SeqCst)
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    fn why_unconfirmed(&self) -> Error {
        match self.catalog.leadership().obstacle() {
            None | Some(Obstacle::Predecessor(..) | Obstacle::NoWorker(_) | Obstacle::OwnVolume) => {
                ErrorKind::StoreUnavailable.with("the store that holds the catalog does not answer")
            }
            Some(obstacle) => obstacle.to_error(),
        }
    }

    pub(crate) async fn confirm_with_every_store(&self) -> Result<()> {
        self.stop_if_deposed(self.catalog.confirm_current().await)
    }

    /// For callers that need no login, and so must not be able to multiply requests to the stores.
    pub(crate) async fn share_a_check_of_every_store(&self) -> Result<()> {
        self.store_checks.run(self.confirm_with_every_store()).await
    }

    /// Another coordinator has said that it has replaced us. Stopping is always safe, and frees our clients and workers.
    pub(crate) async fn stop_unless_confirmed(&self) {
        if tokio::time::timeout(CHALLENGE_TIMEOUT, self.confirm_now()).await.is_err() {
            let message =
                "this coordinator cannot confirm its epoch, and another says that it has replaced it";
            self.control.close(ErrorKind::Superseded.with(message));
        }
    }

    /// If we have been replaced, or the stores have lost their data, every query fails.
    pub(crate) fn stop_if_deposed(&self, check: Result<()>) -> Result<()> {
        check.inspect_err(|error| {
            if is_fatal(error) {
                self.control.close(error.clone());
            }
        })
    }
}
