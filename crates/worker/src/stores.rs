//! A registration's way to the stores, and a probe that tells whether they answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crossdock_datafile::Reader;
use crossdock_protocol::Result;
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_storage::Storage;
use tokio::time::sleep;

use crate::Worker;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Stores {
    clients: Arc<Clients>,
    reachable: Arc<AtomicBool>,
    _probe: AbortOnDropHandle<()>,
}

/// What an attempt reads and writes through.
pub(crate) struct Clients {
    pub(crate) storage: Storage,
    pub(crate) reader: Reader,
}

impl Stores {
    pub(crate) fn connect(worker: &Worker, urls: &[String]) -> Result<Self> {
        let _on_io_runtime = worker.io.enter();
        let storage = Storage::connect(urls, &worker.config.secret)?;
        let reader = Reader::new(storage.clone(), worker.budget.cache_bytes as usize);
        let reachable = Arc::new(AtomicBool::new(true));
        let probe = spawn(keep_probing(storage.clone(), reachable.clone()));
        Ok(Self { clients: Arc::new(Clients { storage, reader }), reachable, _probe: probe })
    }

    pub(crate) fn clients(&self) -> Arc<Clients> {
        self.clients.clone()
    }

    pub(crate) fn are_reachable(&self) -> bool {
        self.reachable.load(Relaxed)
    }
}

async fn keep_probing(storage: Storage, reachable: Arc<AtomicBool>) {
    loop {
        let outcome = storage.probe().await;
        if reachable.swap(outcome.is_ok(), Relaxed) != outcome.is_ok() {
            match outcome {
                Ok(()) => tracing::info!("the stores answer again"),
                Err(error) => tracing::warn!(%error, "cannot reach the stores"),
            }
        }
        sleep(PROBE_INTERVAL).await;
    }
}
