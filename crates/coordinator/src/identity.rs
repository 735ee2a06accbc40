//! Opens the catalog, once the stores answer and are known to be ours and up to date.

use std::sync::Arc;
use std::time::Duration;

use crossdock_catalog::{Awaited, Candidate, Catalog};
use crossdock_protocol::messages::Registration;
use crossdock_protocol::{Checkpoint, ClusterId, Error, ErrorKind, Result, Secret};
use crossdock_resources::CheckpointFile;
use crossdock_storage::Storage;

use crate::control::Control;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_BETWEEN_REMINDERS: u64 = 200;
/// How long a worker that has left may still be listed as a witness.
const WITNESS_LIST_INTERVAL: Duration = Duration::from_secs(60);

/// Creates a cluster on the `stores`, once they answer. See [`crossdock_catalog::bootstrap`].
pub async fn init(stores: &[String], secret: &Secret) -> Result<ClusterId> {
    let storage = Storage::connect(stores, secret)?;
    wait_for_stores(&storage).await?;
    crossdock_catalog::bootstrap(&storage).await
}

/// Waits until the stores hold a cluster. Returns the workers that must be heard before they are believed.
pub(crate) async fn awaited_workers(storage: &Storage, file: &CheckpointFile) -> Result<Awaited> {
    let mut probes = 0;
    loop {
        let awaited = Catalog::awaited_witnesses(storage, file.latest()).await?;
        if awaited != Awaited::Bootstrap {
            return Ok(awaited);
        }
        if probes % PROBES_BETWEEN_REMINDERS == 0 {
            tracing::info!(
                "waiting, since the stores hold no cluster. If they came back empty, give them their disks. \
                 If they are new, run: crossdock init --store {}",
                storage.urls().collect::<Vec<_>>().join(",")
            );
        }
        probes += 1;
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// Takes over. The stores must hold all that this node's folder and the `workers` remember, unless
/// `restore_revision` says that they were put back on purpose.
pub(crate) async fn open_catalog(
    storage: &Storage,
    file: CheckpointFile,
    workers: &[Registration],
    restore_revision: Option<u64>,
    candidate: Candidate,
) -> Result<Catalog> {
    let of_workers = workers.iter().filter_map(|worker| worker.checkpoint);
    let mut remembered: Vec<Checkpoint> = file.latest().into_iter().chain(of_workers).collect();
    // A worker that has strayed from another cluster is refused later.
    let cluster = remembered.first().map(|first| first.cluster);
    remembered.retain(|checkpoint| Some(checkpoint.cluster) == cluster);
    if let Some(revision) = restore_revision {
        Catalog::restore(storage, revision, &remembered).await?;
    }
    let candidate = Candidate { remembered, ..candidate };
    let catalog = Catalog::open_as(storage.clone(), candidate).await?;
    catalog.record_checkpoints_in(file).await;
    Ok(catalog)
}

/// A store that loses its disk during a start can be refilled by the next, like one that had lost it before.
pub(crate) async fn explain_failed_start(storage: &Storage, error: Error) -> Error {
    let is_loss = |error: &Error| error.kind == ErrorKind::StoreLostData;
    if !is_loss(&error) || storage.store_count() == 1 {
        return error;
    }
    // This fails if a store is not the one that first answered at its address.
    match wait_for_stores(storage).await {
        Err(changed) if is_loss(&changed) => Error { kind: ErrorKind::StoreUnavailable, ..changed },
        _ => error,
    }
}

/// Workers are listed as they join. This takes out those that have left.
pub(crate) async fn keep_listing_witnesses(catalog: Catalog, control: Arc<Control>) {
    loop {
        tokio::time::sleep(WITNESS_LIST_INTERVAL).await;
        catalog.set_witnesses(control.worker_names());
    }
}

/// Nodes start in any order, so this waits for as long as it takes.
pub(crate) async fn wait_for_stores(storage: &Storage) -> Result<()> {
    let mut probes = 0;
    loop {
        match storage.probe().await {
            Err(error) if error.kind == ErrorKind::StoreUnavailable => {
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
