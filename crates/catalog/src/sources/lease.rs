//! Lets a coordinator that was started from a backup see that an export's writer is alive.
//!
//! A restore drill starts a copy of the stores beside the live cluster. It finds the live cluster's exports in its
//! root, just as a successor finds those that a crash has interrupted. So an export keeps changing a small object
//! beside its files, and the other coordinator leaves it alone until that has stopped. No acknowledged export depends
//! on this timing: if the writer was only stalled, [`super::publication`] makes it fail.

use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_resources::AbortOnDropHandle;
use crossdock_storage::Storage;

use super::publication::outcome_folder;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(15);
/// The exports of earlier versions renew nothing, so they are given time to end.
const TIMEOUT_WITHOUT_RENEWALS: Duration = Duration::from_secs(24 * 60 * 60);

/// Renews the lease until the handle is dropped. An export that ends before the first renewal writes nothing.
pub(super) fn hold(storage: &Storage, hidden_folder: &str) -> Result<AbortOnDropHandle<()>> {
    let (store, path) = locate(storage, hidden_folder)?;
    Ok(crossdock_resources::spawn(async move {
        for renewal in 0_u64.. {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = store.put(&path, renewal.to_string().into()).await {
                tracing::warn!(%error, "cannot renew the lease of an export");
            }
        }
    }))
}

/// Returns once the lease has gone unchanged for a whole timeout. `is_renewed` says whether the writer keeps one.
pub(super) async fn expiry(storage: &Storage, hidden_folder: &str, is_renewed: bool) -> Result<()> {
    let (store, path) = locate(storage, hidden_folder)?;
    let mut seen = store.get_versioned(&path).await?.map(|(content, _)| content);
    loop {
        tokio::time::sleep(if is_renewed { TIMEOUT } else { TIMEOUT_WITHOUT_RENEWALS }).await;
        let latest = store.get_versioned(&path).await?.map(|(content, _)| content);
        if latest == seen {
            return Ok(());
        }
        tracing::info!(hidden_folder, "another cluster is still writing this export");
        seen = latest;
    }
}

fn locate(storage: &Storage, hidden_folder: &str) -> Result<(Storage, String)> {
    let url = format!("{}/_lease", outcome_folder(hidden_folder));
    storage.resolve(&url).map(|(store, path)| (store, path.to_owned()))
}
