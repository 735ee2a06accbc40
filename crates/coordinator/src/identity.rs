//! Opens the catalog, once the stores answer and are known to be ours and up to date.

use std::path::Path;
use std::time::Duration;

use crossdock_catalog::Catalog;
use crossdock_protocol::{Checkpoint, ErrorKind, Result};
use crossdock_resources::CheckpointFile;
use crossdock_storage::Storage;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_BETWEEN_REMINDERS: u64 = 200;

/// Takes over. The stores must hold all that this node's folder and the first worker to call remember,
/// unless `restore_revision` says that they were put back on purpose.
pub(crate) async fn open_catalog(
    storage: &Storage,
    folder: &Path,
    from_worker: Option<Checkpoint>,
    restore_revision: Option<u64>,
) -> Result<Catalog> {
    let file = CheckpointFile::in_folder(folder);
    let remembered = match (file.read()?, from_worker) {
        (Some(own), Some(other)) if other.cluster == own.cluster && other.revision > own.revision => {
            Some(other)
        }
        (own, other) => own.or(other),
    };
    if let Some(revision) = restore_revision {
        Catalog::restore(storage, revision, remembered).await?;
    }
    let catalog = Catalog::open(storage.clone(), remembered).await?;
    catalog.record_checkpoints_in(file);
    Ok(catalog)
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
