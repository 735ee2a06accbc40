//! A lock for each table, which exists only while someone holds it or waits for it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

#[derive(Default)]
pub(crate) struct TableLocks {
    by_folder: Mutex<HashMap<String, Weak<tokio::sync::Mutex<()>>>>,
}

/// Dropping it lets the next in line go ahead.
pub struct TableLock {
    _guard: OwnedMutexGuard<()>,
}

impl TableLocks {
    /// Waiters are served in order.
    pub async fn lock(&self, folder: &str) -> TableLock {
        let lock = {
            let mut locks = self.by_folder.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(folder).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(folder.to_owned(), Arc::downgrade(&lock));
            lock
        };
        TableLock { _guard: lock.lock_owned().await }
    }
}
