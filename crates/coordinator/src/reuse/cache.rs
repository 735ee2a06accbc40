//! One LRU cache for all that is reused. It lives in the part of the clients' memory that they are not using.

use std::any::Any;
use std::sync::Arc;

use super::key::Key;

/// The cache takes at most one part in this many of the clients' memory, and never more than `MAX_BYTES`.
const MEMORY_DIVISOR: usize = 8;
const MAX_BYTES: usize = 512 << 20;

/// A value and its size.
type Entry = (Arc<dyn Any + Send + Sync>, usize);

/// No value may hold a [`crate::Charge`], since entries are dropped while the clients' pool is locked.
pub struct Cache {
    entries: crossdock_datafile::Cache<Key, Entry>,
    most_bytes: usize,
}

impl Cache {
    pub(crate) fn new(client_memory_bytes: usize) -> Self {
        let most_bytes = MAX_BYTES.min(client_memory_bytes / MEMORY_DIVISOR);
        Self { entries: crossdock_datafile::Cache::new(most_bytes, |(_, bytes)| *bytes), most_bytes }
    }

    pub fn get<T: Any + Send + Sync>(&self, key: &Key) -> Option<Arc<T>> {
        self.entries.get(key)?.0.downcast().ok()
    }

    pub fn insert<T: Any + Send + Sync>(&self, key: Key, value: Arc<T>, bytes: usize) {
        self.entries.remove(&key);
        self.entries.insert(key, (value, bytes));
    }

    pub(crate) fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    /// Evicts entries until the cache fits into what the clients leave free.
    pub(crate) fn fit_into(&self, free_bytes: usize) {
        self.entries.set_limit(self.most_bytes.min(free_bytes));
    }
}
