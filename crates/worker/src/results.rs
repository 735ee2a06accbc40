//! Lets this process's port for clients read the parts of results, by the way that its attempts would.

use std::net::IpAddr;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_exchange::{Exchange, Source};
use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Layout, Result, ResultPart};
use crossdock_resources::{Resources, Scratch};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// What a worker with such a port grants to no attempt. It sends one part at a time.
pub(crate) const SET_ASIDE_BYTES: u64 = 128 << 20;
/// The part of that for fetching and decoding. The rest is for messages on their way.
const READER_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct ResultPort {
    /// Where clients are sent, as a Flight location.
    pub location: String,
    registered: Arc<Mutex<Option<ResultReader>>>,
}

/// It is good for one registration.
#[derive(Clone)]
pub struct ResultReader {
    pub coordinator: IpAddr,
    pub(crate) exchange: Exchange,
    pub(crate) scratch: Arc<Scratch>,
    pub(crate) io: Handle,
}

impl ResultPort {
    pub fn new(location: String) -> Self {
        Self { location, registered: Arc::default() }
    }

    pub fn reader(&self) -> Result<ResultReader> {
        let unregistered = || ErrorKind::NotEnoughWorkers.with("this worker has lost its coordinator");
        self.registered.lock().clone().ok_or_else(unregistered)
    }

    pub(crate) fn set_reader(&self, reader: Option<ResultReader>) {
        *self.registered.lock() = reader;
    }
}

impl std::fmt::Debug for ResultPort {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.location)
    }
}

impl ResultReader {
    /// The batches block, until the resources are stopped.
    pub fn read(&self, part: ResultPart, types: &[DataType]) -> (Batches, Resources) {
        let resources = Resources::new(READER_BYTES, self.scratch.clone(), self.io.clone());
        let source = Source::of_winners(part.stage, Layout::WHOLE, part.winners, Vec::new());
        (crossdock_exchange::read(source, types, self.exchange.clone(), resources.clone()), resources)
    }
}
