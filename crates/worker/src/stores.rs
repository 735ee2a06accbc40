//! A registration's way to the stores, and a watch that tells whether they answer.

use std::sync::Arc;

use crossdock_datafile::Reader;
use crossdock_protocol::{Result, messages};
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_storage::{Priority, Storage};

use crate::{Worker, copies::Copies};

pub(crate) struct Stores {
    clients: Arc<Clients>,
    _watch: AbortOnDropHandle<()>,
}

/// What an attempt reads and writes through.
pub(crate) struct Clients {
    pub(crate) storage: Storage,
    /// The same, but it reads other workers' copies where it can.
    pub(crate) storage_and_copies: Storage,
    pub(crate) reader: Reader,
    /// The same, with the page cache.
    pub(crate) foreground_reader: Reader,
    pub(crate) copies: Copies,
}

impl Stores {
    pub(crate) fn connect(worker: &Worker, stores: &messages::Stores) -> Result<Self> {
        let messages::Stores { urls, identities } = stores;
        let _on_io_runtime = worker.io.enter();
        let storage = Storage::connect(urls, &worker.config.secret)?.expecting(identities);
        let reader = Reader::with_cache(storage.with_priority(Priority::Bulk), worker.cache.clone());
        let foreground_reader = reader.with_page_cache(worker.pages.clone());
        let watch = spawn(storage.clone().watch());
        let encrypted = !urls.iter().all(|url| url.starts_with("http://"));
        let storage_and_copies = storage.with_holders(&worker.config.secret, encrypted);
        let copies = Copies::new(worker, encrypted);
        Ok(Self {
            clients: Arc::new(Clients { storage, storage_and_copies, reader, foreground_reader, copies }),
            _watch: watch,
        })
    }

    pub(crate) fn clients(&self) -> Arc<Clients> {
        self.clients.clone()
    }

    pub(crate) fn copies(&self) -> &Copies {
        &self.clients.copies
    }

    pub(crate) fn unreachable(&self) -> Vec<usize> {
        self.clients.storage.unreachable_stores()
    }
}
