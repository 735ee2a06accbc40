//! Whether this is still the cluster's coordinator.
//!
//! The catalog makes sure that one which has been replaced commits nothing. This makes sure that it does not go
//! on answering from the catalog that it last knew. No clock can be trusted for that, since a suspended machine's
//! stand still. So a statement waits for a read of the root that began after the statement arrived.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use crossdock_catalog::{Catalog, EPOCH_TRUSTED_FOR};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_scheduler::{STORE_PATIENCE, WorkerState};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::control::Control;

/// Well within [`EPOCH_TRUSTED_FOR`].
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// Object stores charge for each request. So once no statement has begun for this long, periodic requests are this far apart.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A login goes ahead once the first store has been silent for this long, so that the cluster can be watched meanwhile.
const LOGIN_PATIENCE: Duration = Duration::from_secs(1);
/// The silence may have been a pause of our own, so each login gives the store this long whatever went before.
const LEAST_LOGIN_PATIENCE: Duration = Duration::from_millis(300);
/// A coordinator that says it has replaced us is believed once the store has been silent for this long.
const CHALLENGE_PATIENCE: Duration = Duration::from_secs(5);
/// After a silence this long, we no longer take our catalog's word that a user may read others' statements.
const DOUBT_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Tenure {
    catalog: Catalog,
    control: Arc<Control>,
    root_checks: SharedChecks,
    store_checks: SharedChecks,
    /// The number of a check that must succeed before anyone is let in or answered again, or 0. See [`Self::challenge`].
    challenge: AtomicU64,
    /// When the latest check that succeeded began, by two clocks, since a machine that sleeps stops only the first.
    confirmed: Mutex<Option<(Instant, SystemTime)>>,
    /// When the first check since that one began.
    unanswered_since: Mutex<Option<Instant>>,
    /// Whether a login has gone ahead since that one.
    has_unconfirmed_login: AtomicBool,
    /// When a statement last needed the catalog.
    last_used: watch::Sender<Instant>,
}

/// Runs one check at a time. Those who come meanwhile share the next.
#[derive(Default)]
struct SharedChecks {
    begun: AtomicU64,
    /// The number of the latest check that succeeded. Held during a check.
    last_success: tokio::sync::Mutex<u64>,
}

impl SharedChecks {
    /// Returns once a check that began after this call has succeeded, or our own has failed. `check` is told its number.
    async fn run<F: Future<Output = Result<()>>>(&self, check: impl FnOnce(u64) -> F) -> Result<()> {
        let begun_before = self.begun.load(SeqCst);
        let mut last_success = self.last_success.lock().await;
        if *last_success <= begun_before {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            check(number).await?;
            *last_success = number;
        }
        Ok(())
    }
}

impl Tenure {
    pub(crate) fn new(catalog: Catalog, control: Arc<Control>) -> Self {
        Self {
            catalog,
            control,
            root_checks: SharedChecks::default(),
            store_checks: SharedChecks::default(),
            challenge: 0.into(),
            unanswered_since: Mutex::default(),
            confirmed: Mutex::default(),
            has_unconfirmed_login: false.into(),
            last_used: watch::Sender::new(Instant::now()),
        }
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

    pub(crate) fn note_use(&self) {
        self.last_used.send_replace(Instant::now());
    }

    pub(crate) fn is_confirmed_recently(&self) -> bool {
        self.confirmed.lock().is_some_and(|(instant, time)| {
            instant.elapsed() < EPOCH_TRUSTED_FOR && time.elapsed().is_ok_and(|age| age < EPOCH_TRUSTED_FOR)
        })
    }

    pub(crate) async fn confirm_unless_recent(&self) -> Result<()> {
        if self.is_confirmed_recently() { Ok(()) } else { self.confirm_now().await }
    }

    /// Returns once a check that began after this call has succeeded.
    pub(crate) async fn confirm_now(&self) -> Result<()> {
        let confirm = self.root_checks.run(|number| async move {
            let began = (Instant::now(), SystemTime::now());
            self.unanswered_since.lock().get_or_insert(began.0);
            self.stop_if_deposed(self.catalog.confirm_epoch().await)?;
            // Without workers, we may be cut off together with the first store, which the others have replaced.
            tokio::select! {
                biased;
                () = self.until_it_has_its_workers() => {}
                outcome = self.catalog.confirm_epoch_by_the_copy() => self.stop_if_deposed(outcome)?,
            }
            self.challenge.fetch_update(SeqCst, SeqCst, |needed| (needed <= number).then_some(0)).ok();
            *self.confirmed.lock() = Some(began);
            *self.unanswered_since.lock() = None;
            self.has_unconfirmed_login.store(false, SeqCst);
            Ok(())
        });
        crossdock_resources::timeout_unpaused(STORE_PATIENCE, confirm)
            .await
            .ok_or_else(|| self.why_unconfirmed())?
    }

    pub(crate) fn why_unconfirmed(&self) -> Error {
        if !self.catalog.is_waiting_for_witnesses() {
            return ErrorKind::StoreUnavailable.with("the store that holds the catalog does not answer");
        }
        ErrorKind::StoreUnavailable
            .with(
                "the store that holds the catalog has restarted, and too few workers have confirmed its disk",
            )
            .with_hint("Try again in a minute. The coordinator's log says which workers it waits for.")
    }

    pub(crate) async fn confirm_with_every_store(&self) -> Result<()> {
        self.stop_if_deposed(self.catalog.confirm_current().await)
    }

    /// For callers that need no login, and so must not be able to multiply requests to the stores.
    pub(crate) async fn share_a_check_of_every_store(&self) -> Result<()> {
        self.store_checks.run(|_| self.confirm_with_every_store()).await
    }

    /// Another coordinator says that it has replaced us. Only the store can settle that, since the other may be
    /// running on a copy of it. Until it does, its silence is not taken for an outage.
    pub(crate) async fn challenge(&self) {
        self.challenge.fetch_max(self.root_checks.begun.load(SeqCst) + 1, SeqCst);
        if tokio::time::timeout(CHALLENGE_PATIENCE, self.confirm_now()).await.is_err() {
            let message =
                "this coordinator cannot reach the first store, and another says that it has replaced it";
            self.control.close(ErrorKind::Superseded.with(message));
        }
    }

    pub(crate) fn is_challenged(&self) -> bool {
        self.challenge.load(SeqCst) != 0
    }

    /// As [`Self::confirm_now`], but does not wait for a store that seems to be away for everyone.
    ///
    /// If most workers have left too, we have very likely been replaced. And once queries no longer wait for the store,
    /// a session is of little use. Then only one who has a query to cancel is let in. That is harmless even if they have
    /// been dropped, since no query of a replaced coordinator can end well.
    pub(crate) async fn confirm_for_login(&self, has_a_query_to_cancel: impl Fn() -> bool) -> Result<()> {
        let must_wait = || {
            let silence = self.silence();
            let is_only_for_cancels = silence > STORE_PATIENCE || self.has_lost_its_workers();
            silence < LOGIN_PATIENCE
                || self.is_challenged()
                || is_only_for_cancels && !has_a_query_to_cancel()
        };
        let outage = async {
            tokio::time::sleep(LEAST_LOGIN_PATIENCE).await;
            while must_wait() {
                tokio::time::sleep(LOGIN_PATIENCE / 20).await;
            }
            self.has_unconfirmed_login.store(true, SeqCst);
        };
        tokio::select! {
            biased;
            outcome = self.confirm_now() => outcome,
            () = outage => Ok(()),
        }
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.silence() > DOUBT_LIMIT || self.has_unconfirmed_login.load(SeqCst)
    }

    fn silence(&self) -> Duration {
        self.unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Workers stay through an outage of the store, and leave for a successor. Queries need only half of them.
    fn has_lost_its_workers(&self) -> bool {
        let present =
            self.control.workers().iter().filter(|worker| worker.state != WorkerState::Silent).count();
        2 * present < self.catalog.witness_count()
    }

    async fn until_it_has_its_workers(&self) {
        while self.has_lost_its_workers() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// If we have been replaced, or the stores have lost their data, every query fails.
    fn stop_if_deposed(&self, check: Result<()>) -> Result<()> {
        check.inspect_err(|error| {
            if matches!(error.kind, ErrorKind::Superseded | ErrorKind::StoreLostData) {
                self.control.close(error.clone());
            }
        })
    }
}
