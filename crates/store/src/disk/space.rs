//! Keeps the disk from filling up, and one query from filling the spool.
//!
//! Each kind of object must leave some of the disk free, and the more is needed to get out of trouble,
//! the less it leaves. Large table files stop first, then the spool, then small table files. The
//! catalog may take the rest, so a table can always be dropped and a coordinator can always start. In
//! case another program fills the disk, a file holds some room back for the catalog. It gives up only what
//! one object needs, and takes back what a replaced one frees, since that program would take any more.
//!
//! Of the spool's room, one query may take most but not all, so a runaway query is refused while the
//! others can go on.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::{Failure, Key, Outcome, ignore_missing};

const MAX_RESERVED_BYTES: u64 = 512 << 20;
const MAX_RESERVED_INODES: u64 = 1024;
const MAX_BALLAST_BYTES: u64 = 16 << 20;
const SMALL_OBJECT_BYTES: u64 = 1 << 20;
/// Beyond its bytes, a file may need the rest of its last block, and blocks for new folders.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;
/// A query may hold this many times what it leaves free.
const GREED: u64 = 7;

pub struct Space {
    folder: PathBuf,
    limit_bytes: u64,
    /// Bytes in the spool, published or on their way, by owner. No entry is zero.
    held: Mutex<HashMap<String, u64>>,
    /// Bytes of large table files that are on their way, which the disk's free space does not show yet.
    arriving: Mutex<u64>,
    /// Held to change the ballast's size.
    resizing: Mutex<()>,
}

/// Room for an object, given back when dropped unless the object was kept.
pub struct Claim {
    space: Arc<Space>,
    key: Key,
    bytes: u64,
    /// Its part of [`Space::arriving`].
    arriving: u64,
}

/// In bytes.
struct Room {
    free: u64,
    /// What the spool must leave free.
    reserved: u64,
    /// Whether the inodes that are left are all kept for the catalog, each write of which needs a new file.
    lacks_inodes: bool,
}

impl Space {
    pub fn new(folder: PathBuf, limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            folder,
            limit_bytes,
            held: Mutex::default(),
            arriving: Mutex::default(),
            resizing: Mutex::default(),
        })
    }

    pub fn claim(self: &Arc<Self>, key: &Key, bytes: u64) -> Outcome<Claim> {
        // Locked first, so that no file goes from arriving to written unseen.
        let mut all_arriving = self.arriving.lock();
        let Room { free, reserved, lacks_inodes } = self.room()?;
        if lacks_inodes && !key.is_catalog() {
            return Err(Failure::Full(
                "its disk is too full for more files: it is nearly out of inodes".into(),
            ));
        }
        let mut arriving = 0;
        if let Some(owner) = key.spool_owner() {
            let free = free.saturating_sub(reserved);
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
        } else if !key.is_catalog() {
            let is_large = bytes > SMALL_OBJECT_BYTES;
            let left_free = reserved / 2 + if is_large { reserved + *all_arriving } else { 0 };
            if free < bytes.saturating_add(left_free) {
                let message =
                    format!("its disk is too full for more table files: {} MiB are free", free >> 20);
                return Err(Failure::Full(message));
            }
            arriving = if is_large { bytes } else { 0 };
        }
        *all_arriving += arriving;
        Ok(Claim { space: self.clone(), key: key.clone(), bytes, arriving })
    }

    /// Gives a new `file` of the catalog room for `bytes`, out of the ballast if the disk has none.
    pub fn allocate(&self, file: &File, bytes: u64) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        let needed = bytes.saturating_add(FILE_OVERHEAD_BYTES);
        loop {
            let shortfall = needed.saturating_sub(self.room()?.free);
            let has_shrunk = shortfall > 0 && self.shrink_ballast(shortfall)?;
            match fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes.max(1)) {
                // Another program was quicker to take what the ballast gave up.
                Err(Errno::NOSPC) if has_shrunk || self.shrink_ballast(needed)? => {}
                // If there really is no room, the write will say so.
                _ => return Ok(()),
            }
        }
    }

    /// Returns whether it had any room to give.
    fn shrink_ballast(&self, bytes: u64) -> io::Result<bool> {
        let Some(ballast) = ignore_missing(File::options().write(true).open(self.ballast()))? else {
            return Ok(false);
        };
        let held = ballast.metadata()?.len();
        ballast.set_len(held.saturating_sub(bytes))?;
        Ok(held > 0)
    }

    /// Holds as much room back for the catalog as there is, up to the ballast's full size.
    pub fn restore_ballast(&self) -> io::Result<()> {
        let _resizing = self.resizing.lock();
        let Room { free, reserved, .. } = self.room()?;
        let held = ignore_missing(fs::metadata(self.ballast()))?.map_or(0, |ballast| ballast.len());
        let bytes = (reserved / 2).min(MAX_BALLAST_BYTES).saturating_sub(held).min(free);
        if bytes > 0 {
            let ballast = File::options().write(true).create(true).truncate(false).open(self.ballast())?;
            fallocate(ballast, FallocateFlags::empty(), held, bytes)?;
        }
        Ok(())
    }

    fn ballast(&self) -> PathBuf {
        self.folder.join("ballast")
    }

    fn room(&self) -> io::Result<Room> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let reserved = (disk.f_blocks * disk.f_frsize / 20).min(MAX_RESERVED_BYTES);
        let lacks_inodes = disk.f_favail < (disk.f_files / 20).min(MAX_RESERVED_INODES);
        Ok(Room { free: disk.f_bavail * disk.f_frsize, reserved, lacks_inodes })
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
        *self.space.arriving.lock() -= self.arriving;
    }
}
