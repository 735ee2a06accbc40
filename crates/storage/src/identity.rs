//! Which of our own stores belongs at which address.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crossdock_protocol::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::wire::wrong_identity;

/// That of the first store to answer at one address of a list.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    list: Arc<[Disk]>,
    position: usize,
    /// See [`crate::wire::ADDRESS_HEADER`].
    own_address: Arc<OnceLock<String>>,
}

#[derive(Debug, Default)]
struct Disk {
    expected: Mutex<Option<u64>>,
    /// Whether the cluster can go on while this store's disk is replaced. Another disk's answer is then only an outage.
    is_replaceable: AtomicBool,
    /// Whether the latest answer came from another disk.
    is_replaced: watch::Sender<bool>,
}

impl Default for Identity {
    fn default() -> Self {
        Self { list: Arc::new([Disk::default()]), position: 0, own_address: Arc::default() }
    }
}

impl Identity {
    pub fn list(length: usize) -> impl Iterator<Item = Self> {
        let list: Arc<[_]> = (0..length).map(|_| Disk::default()).collect();
        (0..length).map(move |position| Self { list: list.clone(), position, own_address: Arc::default() })
    }

    pub fn get(&self) -> Option<u64> {
        *self.disk().expected.lock()
    }

    fn disk(&self) -> &Disk {
        &self.list[self.position]
    }

    pub fn allow_replacement(&self) {
        self.disk().is_replaceable.store(true, Relaxed);
    }

    pub async fn until_replaced(&self) {
        // The sender is our own, so the channel cannot close.
        _ = self.disk().is_replaced.subscribe().wait_for(|&is_replaced| is_replaced).await;
    }

    /// Expects this disk from now on.
    pub fn accept(&self, identity: u64) {
        *self.disk().expected.lock() = Some(identity);
        self.disk().is_replaced.send_replace(false);
    }

    /// Returns the one that stands, which is the first.
    pub fn expect(&self, identity: u64) -> u64 {
        *self.disk().expected.lock().get_or_insert(identity)
    }

    pub fn own_address(&self) -> Option<&String> {
        self.own_address.get()
    }

    /// A copy has its original's identity, and a name in the list may be pointed at it.
    pub fn check_own_address(&self, found: &str) -> Result<()> {
        let first = self.own_address.get_or_init(|| found.to_owned());
        if first == found {
            return Ok(());
        }
        Err(ErrorKind::StoreLostData
            .with(format!("it was at {first}, and is now at {found}"))
            .with_hint("If that store has moved, run crossdock recover --moved, and start the coordinator."))
    }

    /// Anybody can forward an absent store's address to another store. So that is an outage, and says nothing of a disk.
    pub fn check(&self, found: u64) -> Result<()> {
        match self.list.iter().position(|known| *known.expected.lock() == Some(found)) {
            Some(other) if self.get() != Some(found) => Err(ErrorKind::StoreUnavailable
                .with(format!("store {} answers at its address", other + 1))
                .with_hint("Check the list of stores, and that each runs with its own --dir.")),
            _ => {
                let (is_replaced, disk) = (self.expect(found) != found, self.disk());
                disk.is_replaced.send_if_modified(|was| std::mem::replace(was, is_replaced) != is_replaced);
                match is_replaced {
                    false => Ok(()),
                    true if disk.is_replaceable.load(Relaxed) => {
                        Err(Error { kind: ErrorKind::StoreUnavailable, ..wrong_identity() })
                    }
                    true => Err(wrong_identity()),
                }
            }
        }
    }
}
