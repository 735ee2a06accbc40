//! A registration's way to the stores, and a watch that tells whether they answer.

use std::sync::Arc;

use crossdock_datafile::Reader;
use crossdock_protocol::Result;
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_storage::Storage;

use crate::Worker;

pub(crate) struct Stores {
    clients: Arc<Clients>,
    _watch: AbortOnDropHandle<()>,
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
        let watch = spawn(storage.clone().watch());
        Ok(Self { clients: Arc::new(Clients { storage, reader }), _watch: watch })
    }

    pub(crate) fn clients(&self) -> Arc<Clients> {
        self.clients.clone()
    }

    pub(crate) fn are_reachable(&self) -> bool {
        self.clients.storage.is_reachable()
    }
}
