//! A registration's way to the stores and to other workers, and watches that tell whether they answer.

use std::sync::Arc;
use std::time::Duration;

use crossdock_datafile::Reader;
use crossdock_datafile::measure::Reported;
use crossdock_exchange::Exchange;
use crossdock_protocol::messages::{self, Welcome};
use crossdock_protocol::{Deletion, Result};
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_storage::{Priority, Storage};

use crate::{Worker, peers::Membership};

/// An attempt then gives its slot back, and the scheduler waits for the store instead.
const LOST_STORE_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Stores {
    clients: Arc<Clients>,
    pub(crate) membership: Membership,
    _watch: AbortOnDropHandle<()>,
}

/// What an attempt reads and writes through.
pub(crate) struct Clients {
    pub(crate) storage: Storage,
    pub(crate) exchange: Exchange,
    pub(crate) reader: Reader,
    /// The same, for short queries.
    pub(crate) foreground_reader: Reader,
    pub(crate) reported: Arc<Reported>,
}

impl Stores {
    pub(crate) fn connect(worker: &Worker, welcome: &Welcome) -> Result<Self> {
        let messages::Stores { urls, identities } = &welcome.stores;
        let _on_io_runtime = worker.io.enter();
        let storage = Storage::connect(urls, &worker.config.secret)?
            .encrypting(welcome.encrypts_exchange)
            .expecting(identities)
            .outlasting_new_disks()
            .giving_up_on_lost_stores(LOST_STORE_PATIENCE);
        let reader = Reader::with_cache(storage.with_priority(Priority::Bulk), worker.cache.clone())
            .with_largest_share(worker.budget.grantable_bytes as usize);
        let foreground_reader = reader.for_short_queries().with_column_cache(worker.cached_columns.clone());
        // Whoever turns the table cache off expects heavy queries to read the store.
        let reader = match worker.config.cache_bytes {
            Some(0) => reader,
            _ => reader.with_column_cache(worker.cached_columns.clone()),
        };
        let watch = spawn(storage.clone().watch());
        let membership = Membership::begin(worker, welcome, storage.clone());
        let exchange = membership.exchange.clone();
        Ok(Self {
            clients: Arc::new(Clients {
                storage,
                exchange,
                reader,
                foreground_reader,
                reported: Arc::default(),
            }),
            membership,
            _watch: watch,
        })
    }

    pub(crate) fn clients(&self) -> Arc<Clients> {
        self.clients.clone()
    }

    pub(crate) fn exclude_only(&self, positions: &[usize], identities: &[Option<u64>]) {
        let storage = &self.clients.storage;
        (0..storage.store_count()).for_each(|store| storage.set_excluded(store, positions.contains(&store)));
        for (position, identity) in identities.iter().enumerate() {
            identity.inspect(|&identity| storage.accept_disk(position, identity));
        }
    }

    pub(crate) fn unreachable(&self) -> Vec<usize> {
        self.clients.storage.unreachable_stores()
    }
}

impl Worker {
    /// Drops deleted files from every cache, on a thread that may wait for the disk.
    pub(crate) fn forget_files(&self, files: Deletion) {
        let cache = self.cache.clone();
        let columns = self.column_cache.clone();
        self.io.spawn_blocking(move || {
            cache.forget_files(&files);
            columns.forget_files(&files);
        });
    }
}
