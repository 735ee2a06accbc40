//! Moves rows between stages.
//!
//! A [`Writer`] divides one attempt's rows into extents, encodes them as [`block`]s, and joins those
//! into a few segments under the attempt's own name. It keeps each segment among its worker's `copies`
//! and pushes each partition to that partition's home, one of the `peers`. That makes two copies on
//! different machines. Failing that, or later when the scheduler says so, the segment goes to the
//! [`spool`] in the object store. The attempt's manifest is the only index.
//!
//! [`read`] takes pieces cut from winners' manifests and gives back exactly their rows, or an error.
//! It tries each of their `sources` in turn, and checks every block's checksum and every piece's size.
//!
//! This crate does not know what the rows mean, or which attempt won.

pub mod block;
mod copies;
mod parts;
mod peers;
mod reader;
mod regions;
mod requests;
mod sources;
pub mod spool;
mod writer;

use std::sync::Arc;
use std::time::Duration;

pub use copies::Copies;
use crossdock_storage::{Priority, Storage};
pub use peers::Peers;
pub use reader::{read, read_encoded};
pub use regions::RegionStore;
pub use requests::serve;
pub use writer::{Destination, FENCE_BYTES, Writer};

/// One node's access to exchange data. It is a cheap handle.
#[derive(Clone)]
pub struct Exchange {
    storage: Storage,
    priority: Priority,
    peers: Option<Arc<Peers>>,
    /// Only a worker holds any.
    copies: Option<Arc<Copies>>,
    /// The most that a reader asks for at once. `None` if that follows from its memory.
    fetch_bytes: Option<usize>,
}

impl Exchange {
    /// Writes to the store and reads from it, and nothing else.
    pub fn new(storage: Storage) -> Self {
        Self { storage, priority: Priority::default(), peers: None, copies: None, fetch_bytes: None }
    }

    pub fn with_peers(self, peers: Arc<Peers>) -> Self {
        Self { peers: Some(peers), ..self }
    }

    pub fn with_copies(self, copies: Arc<Copies>) -> Self {
        Self { copies: Some(copies), ..self }
    }

    /// For a reader that may take much memory for one huge row, and must take little otherwise.
    pub fn with_fetch_bytes(&self, bytes: usize) -> Self {
        Self { fetch_bytes: Some(bytes), ..self.clone() }
    }

    /// See [`Storage::giving_up_on_lost_stores`].
    pub fn giving_up_on_lost_stores(self, patience: Duration) -> Self {
        Self { storage: self.storage.giving_up_on_lost_stores(patience), ..self }
    }

    /// The same, with requests that queue at this priority for workers and for the store.
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { storage: self.storage.with_priority(priority), priority, ..self.clone() }
    }
}
