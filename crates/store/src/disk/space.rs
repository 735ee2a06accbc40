//! Keeps the spool from filling the disk, and one query from filling the spool.
//!
//! The spool may not use the last of the disk, so tables can still be committed and a coordinator
//! can still start. Of the room that it has, one query may take most but not all, so a runaway
//! query is refused while the others can go on.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Failure, Key, Outcome};

const MAX_RESERVED_BYTES: u64 = 512 << 20;
/// A query may hold this many times what it leaves free.
const GREED: u64 = 7;

pub struct Space {
    folder: PathBuf,
    limit_bytes: u64,
    /// Bytes in the spool, published or on their way, by owner. No entry is zero.
    held: Mutex<HashMap<String, u64>>,
}

/// Room for an object, given back when dropped unless the object was kept.
pub struct Claim {
    space: Arc<Space>,
    key: Key,
    bytes: u64,
}

impl Space {
    pub fn new(folder: PathBuf, limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { folder, limit_bytes, held: Mutex::default() })
    }

    pub fn claim(self: &Arc<Self>, key: &Key, bytes: u64) -> Outcome<Claim> {
        if let Some(owner) = key.spool_owner() {
            let disk = rustix::fs::statvfs(&self.folder).map_err(std::io::Error::from)?;
            let reserved = (disk.f_blocks * disk.f_frsize / 20).min(MAX_RESERVED_BYTES);
            let free = (disk.f_bavail * disk.f_frsize).saturating_sub(reserved);
            let mut held = self.held.lock();
            let free = free.min(self.limit_bytes.saturating_sub(held.values().sum()));
            let own = held.get(owner).copied().unwrap_or(0);
            if own.saturating_add(bytes) > free.saturating_sub(bytes).saturating_mul(GREED) {
                let (own, free) = (own >> 20, free >> 20);
                return Err(Failure::Full(format!(
                    "its disk is too full: this query has spooled {own} MiB there, and {free} MiB are left for all queries"
                )));
            }
            add(&mut held, owner, bytes);
        }
        Ok(Claim { space: self.clone(), key: key.clone(), bytes })
    }

    /// Counts an object that is there already.
    pub fn record(&self, key: &Key, bytes: u64) {
        if let Some(owner) = key.spool_owner() {
            add(&mut self.held.lock(), owner, bytes);
        }
    }

    pub fn release(&self, key: &Key, bytes: u64) {
        let Some(owner) = key.spool_owner().filter(|_| bytes > 0) else { return };
        let mut held = self.held.lock();
        match held.get_mut(owner) {
            Some(own) if *own > bytes => *own -= bytes,
            _ => drop(held.remove(owner)),
        }
    }
}

fn add(held: &mut HashMap<String, u64>, owner: &str, bytes: u64) {
    if bytes > 0 {
        *held.entry(owner.to_owned()).or_default() += bytes;
    }
}

impl Claim {
    pub fn keep(mut self) {
        self.bytes = 0;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.space.release(&self.key, self.bytes);
    }
}
