//! Whether this is still the cluster's coordinator.
//!
//! The catalog makes sure that one which has been replaced commits nothing. This makes sure that it
//! does not go on answering from the table versions that it last knew, even on waking from a pause.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_catalog::{Catalog, EPOCH_TRUSTED_FOR};
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::control::Control;

/// Soon enough that on a healthy cluster no query waits for a store.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// Object stores charge for each request. So once no statement has begun for this long, periodic requests are this far apart.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Tenure {
    catalog: Catalog,
    control: Arc<Control>,
    /// When the latest successful check began.
    confirmed: Mutex<Option<Instant>>,
    /// When a statement last needed the catalog.
    last_used: watch::Sender<Instant>,
}

impl Tenure {
    pub(crate) fn new(catalog: Catalog, control: Arc<Control>) -> Self {
        Self { catalog, control, confirmed: Mutex::new(None), last_used: watch::Sender::new(Instant::now()) }
    }

    /// Apart from the sweeper, which waits for the slowest of all stores and for its own deletions.
    pub(crate) async fn keep_renewing(self: Arc<Self>) {
        loop {
            self.sleep_longer_if_idle(RENEWAL_INTERVAL).await;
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

    pub(crate) async fn confirm_unless_recent(&self) -> Result<()> {
        self.last_used.send_replace(Instant::now());
        let is_recent = self.confirmed.lock().is_some_and(|asked| asked.elapsed() < EPOCH_TRUSTED_FOR);
        if is_recent { Ok(()) } else { self.confirm_now().await }
    }

    pub(crate) async fn confirm_now(&self) -> Result<()> {
        self.confirm(self.catalog.confirm_epoch()).await
    }

    pub(crate) async fn confirm_with_every_store(&self) -> Result<()> {
        self.confirm(self.catalog.confirm_current()).await
    }

    /// If we have been replaced, or the stores have lost their data, every query fails.
    async fn confirm(&self, check: impl Future<Output = Result<()>>) -> Result<()> {
        let (asked, outcome) = (Instant::now(), check.await);
        match &outcome {
            Ok(()) => {
                let confirmed = &mut *self.confirmed.lock();
                *confirmed = Some(asked).max(*confirmed);
            }
            Err(error) if matches!(error.kind, ErrorKind::Superseded | ErrorKind::StoreLostData) => {
                self.control.close(error.clone());
            }
            Err(_) => {}
        }
        outcome
    }
}
