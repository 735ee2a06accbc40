//! Which cluster this is. The stores say so too, and remembering it elsewhere is what tells stores
//! that have lost their data from new ones.

use std::fs;
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crossdock_protocol::{ClusterId, Error, ErrorKind, Result};
use crossdock_storage::Storage;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_BETWEEN_REMINDERS: u64 = 200;

/// A file in the coordinator's folder. Losing it loses only this check.
pub(crate) struct Identity {
    path: PathBuf,
}

impl Identity {
    pub(crate) fn in_folder(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).map_err(|error| Error::from(error).context(folder.display()))?;
        Ok(Self { path: folder.join("cluster") })
    }

    pub(crate) fn recall(&self) -> Result<Option<ClusterId>> {
        match fs::read_to_string(&self.path) {
            Ok(text) => Ok(text.trim().parse().ok().map(ClusterId)),
            Err(error) if error.kind() == NotFound => Ok(None),
            Err(error) => Err(Error::from(error).context(self.path.display())),
        }
    }

    pub(crate) fn remember(&self, cluster: ClusterId) -> Result<()> {
        let written = fs::write(&self.path, format!("{cluster}\n"));
        written.map_err(|error| Error::from(error).context(self.path.display()))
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
