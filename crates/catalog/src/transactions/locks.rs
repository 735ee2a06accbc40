//! A lock for each table or namespace, which exists only while someone holds it or waits for it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

/// Waiters are served in order.
#[derive(Default)]
pub(crate) struct TableLocks {
    by_key: Mutex<HashMap<String, Weak<RwLock<()>>>>,
}

/// Dropping it lets the next in line go ahead.
pub struct TableLock {
    _guard: OwnedRwLockWriteGuard<()>,
}

impl TableLocks {
    pub async fn lock(&self, key: &str) -> TableLock {
        TableLock { _guard: self.find(key).write_owned().await }
    }

    pub async fn lock_shared(&self, key: &str) -> OwnedRwLockReadGuard<()> {
        self.find(key).read_owned().await
    }

    fn find(&self, key: &str) -> Arc<RwLock<()>> {
        let mut locks = self.by_key.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key.to_owned(), Arc::downgrade(&lock));
        lock
    }
}
