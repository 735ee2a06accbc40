//! Remembers the writes that were cancelled while the stores could not record it, so that no later coordinator resumes one.

use std::path::Path;

use crossdock_resources::AbortOnDropHandle;
use tokio::runtime::Handle;
use tokio::sync::watch;
use uuid::Uuid;

const FILE_NAME: &str = "crossdock-cancelled-writes";
/// No write begins while the stores take no commit, so one outage adds at most the writes that were in flight.
const MAX_WRITES: usize = 1024;

pub(crate) struct CancelledWrites {
    /// Oldest first.
    writes: watch::Sender<Vec<Uuid>>,
    _saving: AbortOnDropHandle<()>,
}

impl CancelledWrites {
    /// The file is written in the background, because a slow disk must not delay a heartbeat.
    pub(crate) fn open(folder: &Path, io: &Handle) -> Self {
        let path = folder.join(FILE_NAME);
        let stored = std::fs::read_to_string(&path).unwrap_or_default();
        let (writes, mut changes) = watch::channel(Vec::from_iter(stored.lines().flat_map(Uuid::try_parse)));
        let saving = io.spawn(async move {
            while changes.changed().await.is_ok() {
                let lines: Vec<_> = changes.borrow_and_update().iter().map(Uuid::to_string).collect();
                if let Err(error) = tokio::fs::write(&path, lines.join("\n")).await {
                    tracing::warn!(%error, path = %path.display(), "cannot record a cancelled write");
                }
            }
        });
        Self { writes, _saving: AbortOnDropHandle::new(saving) }
    }

    pub(crate) fn add(&self, write: Uuid) {
        self.writes.send_modify(|writes| {
            writes.retain(|&known| known != write);
            writes.push(write);
            writes.drain(..writes.len().saturating_sub(MAX_WRITES));
        });
    }

    pub(crate) fn all(&self) -> Vec<Uuid> {
        self.writes.borrow().clone()
    }
}
