//! Reaches the stores for a start or for an operator's command, once they answer.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossdock_catalog::Recovered;
use crossdock_commit::Relocation;
use crossdock_protocol::{ClusterId, Error, ErrorKind, Result, Secret};
use crossdock_storage::Storage;
use futures::future::join_all;
use tokio::time::timeout;

use crate::CoordinatorConfig;

const LIST_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const LIST_WARNING_INTERVAL: Duration = Duration::from_secs(5);
const SECOND_STORE_PATIENCE: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_BETWEEN_REMINDERS: u64 = 200;

/// See [`crossdock_catalog::bootstrap`].
pub async fn init(stores: &[String], secret: &Secret) -> Result<ClusterId> {
    crossdock_catalog::bootstrap(&reach(stores, secret).await?).await
}

/// See [`crossdock_catalog::recover`]. No coordinator can start without every store, so the word for a start waits for all.
/// One that serves without the second store is given its word without that store.
pub async fn recover(
    stores: &[String],
    secret: &Secret,
    relocation: Relocation,
    may_be_backup: bool,
) -> Result<Recovered> {
    if let ([first, second, ..], Relocation::Unsaid) = (stores, relocation) {
        let first = reach(std::slice::from_ref(first), secret).await?;
        if timeout(SECOND_STORE_PATIENCE, reach(std::slice::from_ref(second), secret)).await.is_err() {
            tracing::warn!(
                "the second store does not answer, so this helps only a coordinator that already serves. \
                 For one that waits to start, run it again once every store is up"
            );
            return crossdock_catalog::recover_without_second_store(&first).await;
        }
    }
    let storage = reach(stores, secret).await?;
    loop {
        match crossdock_catalog::recover(&storage, relocation, may_be_backup).await {
            // A coordinator that still serves has raised a mark meanwhile.
            Err(error) if error.kind == ErrorKind::Conflict => tokio::time::sleep(PROBE_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

/// Fails if a standby could not take over with its list of stores. It waits until every store has answered,
/// and only then sets `may_take_lease`.
pub async fn check_store_list(config: &CoordinatorConfig, may_take_lease: &AtomicBool) -> Result<()> {
    let memory = config.checkpoint_file.latest();
    let mut next_warning = Instant::now();
    loop {
        check_no_store_is_named_twice(config).await?;
        let storage = connect(config, Duration::ZERO)?;
        match crossdock_catalog::find_fault_in_store_list(&storage, memory).await {
            Ok(Some(fault)) => return Err(fault),
            Ok(None) => {
                storage.check_encryption().await?;
                may_take_lease.store(true, Relaxed);
                return Ok(());
            }
            Err(error) => {
                // Damage is for a takeover to repair or report.
                may_take_lease.store(!is_outage(&error), Relaxed);
                if Instant::now() >= next_warning {
                    tracing::warn!(%error, "this standby cannot check its list of stores yet");
                    next_warning = Instant::now() + LIST_WARNING_INTERVAL;
                }
            }
        }
        tokio::time::sleep(LIST_CHECK_INTERVAL).await;
    }
}

/// Each store is asked by itself, since within a list, one that answers at another's address counts as an outage.
async fn check_no_store_is_named_twice(config: &CoordinatorConfig) -> Result<()> {
    let own_address = async |url: &[String]| {
        let store = Storage::connect_with_patience(url, &config.secret, Duration::ZERO).ok()?;
        store.probe().await.ok()?;
        store.own_addresses().remove(0).zip(store.identities().remove(0))
    };
    let answers = join_all(config.stores.chunks(1).map(own_address)).await;
    let (mut urls, mut stores) = (HashSet::new(), HashSet::new());
    for (url, answer) in config.stores.iter().zip(answers) {
        if !urls.insert(url.trim_end_matches('/')) || answer.is_some_and(|store| !stores.insert(store)) {
            return Err(ErrorKind::Configuration.with(format!("the list of stores names {url} twice")));
        }
    }
    Ok(())
}

pub(crate) fn connect(config: &CoordinatorConfig, patience: Duration) -> Result<Storage> {
    let storage = Storage::connect_with_patience(&config.stores, &config.secret, patience)?;
    // Workers on other hosts cannot reach a coordinator that listens on loopback.
    let spans_hosts = !config.address.ip().is_loopback() || storage.has_own_store_across_a_network();
    Ok(storage.encrypting(spans_hosts && !config.allows_plain_rows))
}

async fn reach(stores: &[String], secret: &Secret) -> Result<Storage> {
    let storage = Storage::connect(stores, secret)?;
    wait_for_stores(&storage).await?;
    Ok(storage)
}

/// A store may be given another disk during a start. The next start can then judge that disk, or refill it.
pub(crate) async fn explain_failed_start(storage: &Storage, error: Error) -> Error {
    let is_loss = |error: &Error| error.kind == ErrorKind::StoreLostData;
    if !is_loss(&error) {
        return error;
    }
    // This fails if a store is not the one that first answered at its address.
    match wait_for_stores(storage).await {
        Err(changed) if is_loss(&changed) => Error { kind: ErrorKind::StoreUnavailable, ..changed },
        _ => error,
    }
}

/// Nodes start in any order, so this waits for as long as it takes.
pub(crate) async fn wait_for_stores(storage: &Storage) -> Result<()> {
    let mut probes = 0;
    loop {
        match storage.probe().await {
            Err(error) if is_outage(&error) => {
                if probes % PROBES_BETWEEN_REMINDERS == 0 {
                    tracing::info!(%error, "waiting for the stores");
                }
                probes += 1;
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}

fn is_outage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::StoreUnavailable | ErrorKind::Io)
}
