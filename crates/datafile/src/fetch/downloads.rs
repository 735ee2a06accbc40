//! The requests that are under way, by the blocks that they will bring.
//!
//! A request belongs to all the scans that wait for it, and is abandoned when the last of them goes.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::Result;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::{Mutex, MutexGuard};

use crate::cache::{Key, ScanKind};

/// Gives the blocks of one request, in order.
pub(super) type Request = BoxFuture<'static, Result<Arc<[Bytes]>>>;

/// One block of a request.
#[derive(Clone)]
pub(super) struct Download {
    pub request: Shared<Request>,
    pub index: usize,
}

#[derive(Default)]
pub(crate) struct Downloads(Mutex<Table>);

#[derive(Default)]
pub(super) struct Table {
    entries: HashMap<Key, Entry>,
    /// How many entries were alive when the dead ones were last removed.
    alive: usize,
}

struct Entry {
    request: WeakShared<Request>,
    index: usize,
    kind: ScanKind,
}

impl Downloads {
    /// Hold the lock from looking for a block to adding its download, so that no other scan does the same.
    pub(super) fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock()
    }
}

impl Table {
    /// A short query does not join a heavy one's request, which may be far back in a queue.
    pub fn join(&self, key: Key, kind: ScanKind) -> Option<Download> {
        let entry = self.entries.get(&key)?;
        if kind == ScanKind::Short && entry.kind != ScanKind::Short {
            return None;
        }
        let request = entry.request.upgrade()?;
        let has_failed = request.peek().is_some_and(Result::is_err);
        (!has_failed).then_some(Download { request, index: entry.index })
    }

    pub fn add(&mut self, key: Key, download: &Download, kind: ScanKind) {
        if self.entries.len() > 2 * self.alive + 64 {
            self.entries.retain(|_, entry| entry.request.upgrade().is_some());
            self.alive = self.entries.len();
        }
        if let Some(request) = download.request.downgrade() {
            self.entries.insert(key, Entry { request, index: download.index, kind });
        }
    }

    pub fn forget(&mut self, key: Key) {
        self.entries.remove(&key);
    }
}
