//! Whether this is still the cluster's coordinator.
//!
//! The catalog makes sure that one which has been replaced commits nothing. This makes sure that it
//! does not go on answering from the table versions that it last knew, even on waking from a pause.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_catalog::Catalog;
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;

use crate::control::Control;

/// The sweeper confirms more often than this, so on a healthy cluster no query waits for a store.
const TRUSTED_FOR: Duration = Duration::from_millis(1500);

pub(crate) struct Tenure {
    catalog: Catalog,
    control: Arc<Control>,
    /// When the latest successful check began.
    confirmed: Mutex<Instant>,
}

impl Tenure {
    pub(crate) fn new(catalog: Catalog, control: Arc<Control>) -> Self {
        Self { catalog, control, confirmed: Mutex::new(Instant::now()) }
    }

    /// Asks the stores. If we have been replaced, or they have lost their data, every query fails.
    pub(crate) async fn confirm(&self) -> Result<()> {
        let (asked, outcome) = (Instant::now(), self.catalog.confirm_current().await);
        match &outcome {
            Ok(()) => *self.confirmed.lock() = asked,
            Err(error) if matches!(error.kind, ErrorKind::Superseded | ErrorKind::Configuration) => {
                self.control.close(error.clone());
            }
            Err(_) => {}
        }
        outcome
    }

    pub(crate) async fn confirm_unless_recent(&self) -> Result<()> {
        let is_recent = self.confirmed.lock().elapsed() < TRUSTED_FOR;
        if is_recent { Ok(()) } else { self.confirm().await }
    }
}
