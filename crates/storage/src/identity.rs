//! Which of our own stores belongs at which address.

use std::sync::{Arc, OnceLock};

use crossdock_protocol::{ErrorKind, Result};

use crate::wire::wrong_identity;

/// That of the first store to answer at one address of a list.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    list: Arc<[OnceLock<u64>]>,
    position: usize,
    /// See [`crate::wire::ADDRESS_HEADER`].
    own_address: Arc<OnceLock<String>>,
}

impl Default for Identity {
    fn default() -> Self {
        Self { list: Arc::new([OnceLock::new()]), position: 0, own_address: Arc::default() }
    }
}

impl Identity {
    pub fn list(length: usize) -> impl Iterator<Item = Self> {
        let list: Arc<[_]> = vec![OnceLock::new(); length].into();
        (0..length).map(move |position| Self { list: list.clone(), position, own_address: Arc::default() })
    }

    pub fn get(&self) -> Option<u64> {
        self.list[self.position].get().copied()
    }

    /// Returns the one that stands, which is the first.
    pub fn expect(&self, identity: u64) -> u64 {
        *self.list[self.position].get_or_init(|| identity)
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
        match self.list.iter().position(|known| known.get() == Some(&found)) {
            Some(other) if self.get() != Some(found) => Err(ErrorKind::StoreUnavailable
                .with(format!("store {} answers at its address", other + 1))
                .with_hint("Check the list of stores, and that each runs with its own --dir.")),
            _ if self.expect(found) == found => Ok(()),
            _ => Err(wrong_identity()),
        }
    }
}
