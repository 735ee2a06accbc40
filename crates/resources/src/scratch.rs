//! Disk for spilling, and for copies of exchange data. Files have no name, so neither a stop nor a crash can leave one behind.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use crossdock_protocol::{Error, ErrorKind, Result};
use rustix::fs::FallocateFlags;

/// Waits a moment. It fails if the work that waits has been stopped.
pub(crate) type Pause = Box<dyn Fn() -> Result<()> + Send + Sync>;

/// A node's spill folder, and a limit on what all its files may hold together.
pub struct Scratch {
    folder: PathBuf,
    limit_bytes: u64,
    used_bytes: AtomicU64,
    cache: OnceLock<Weak<dyn Evictable>>,
}

/// Something that fills the disk with what is also kept elsewhere, and gives way to spills.
pub trait Evictable: Send + Sync {
    /// Takes a step towards freeing some room. Returns false if nothing is left to evict. It may block on the disk.
    fn evict(&self) -> bool;

    /// Whether it holds room that is meant for spills, and is about to give that back.
    fn owes_room(&self) -> bool;
}

impl Scratch {
    pub fn new(folder: PathBuf, limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { folder, limit_bytes, used_bytes: AtomicU64::new(0), cache: OnceLock::new() })
    }

    pub fn lend_to(&self, cache: Weak<dyn Evictable>) {
        assert!(self.cache.set(cache).is_ok(), "a disk is lent only once");
    }

    /// A file whose bytes count as spilled by no attempt, and which never waits for room.
    pub fn file(self: &Arc<Self>) -> Result<ScratchFile> {
        self.create(Arc::default(), None)
    }

    pub(crate) fn create(
        self: &Arc<Self>,
        spilled_bytes: Arc<AtomicU64>,
        pause: Option<Pause>,
    ) -> Result<ScratchFile> {
        let file = tempfile::tempfile_in(&self.folder).map_err(cannot_spill)?;
        Ok(ScratchFile {
            file,
            end: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
            scratch: self.clone(),
            spilled_bytes,
            pause,
        })
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Whether half of the limit would still be free with `bytes` more.
    pub fn would_stay_half_empty(&self, bytes: u64) -> bool {
        self.used_bytes.load(Relaxed) + bytes <= self.limit_bytes / 2
    }
}

/// A file that only grows, and is read by position.
pub struct ScratchFile {
    file: File,
    end: AtomicU64,
    /// What is reserved and not yet released.
    bytes: AtomicU64,
    scratch: Arc<Scratch>,
    spilled_bytes: Arc<AtomicU64>,
    pause: Option<Pause>,
}

impl ScratchFile {
    /// Returns the offset at which `bytes` begin.
    pub fn append(&mut self, bytes: &[u8]) -> Result<u64> {
        let offset = self.with_eviction(|| self.reserve(bytes.len() as u64))?;
        self.with_eviction(|| self.write_at(offset, &mut [IoSlice::new(bytes)]))?;
        self.spilled_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(offset)
    }

    /// Repeats `work` for as long as it finds the disk full and room can be made.
    fn with_eviction<T>(&self, work: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            let outcome = work();
            if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::DiskFull) {
                return outcome;
            }
            let Some(cache) = self.scratch.cache.get().and_then(Weak::upgrade) else { return work() };
            // The debt is asked for first, since it may be settled just after an eviction has found nothing.
            let pause = self.pause.as_ref().filter(|_| cache.owes_room());
            match pause {
                _ if cache.evict() => {}
                Some(pause) => pause()?,
                // Another thread may have evicted the last of it meanwhile.
                None => return work(),
            }
        }
    }

    /// Sets `length` bytes aside at the end of the file, and returns where they begin.
    pub fn reserve(&self, length: u64) -> Result<u64> {
        self.bytes.fetch_add(length, Relaxed);
        let used_before = self.scratch.used_bytes.fetch_add(length, Relaxed);
        if used_before + length > self.scratch.limit_bytes {
            self.release(length);
            let limit = self.scratch.limit_bytes >> 20;
            return Err(
                ErrorKind::DiskFull.with(format!("cannot spill: the limit of {limit} MiB is reached"))
            );
        }
        Ok(self.end.fetch_add(length, Relaxed))
    }

    /// Stops counting `length` reserved bytes against the limit.
    pub fn release(&self, length: u64) {
        self.bytes.fetch_sub(length, Relaxed);
        self.scratch.used_bytes.fetch_sub(length, Relaxed);
    }

    /// Gives the blocks of a range back to the disk. A file system that cannot do so frees them with the file.
    pub fn punch_hole(&self, offset: u64, length: u64) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, flags, offset, length);
    }

    /// Fills bytes that have been [reserved](Self::reserve).
    pub fn write_at(&self, mut offset: u64, mut slices: &mut [IoSlice<'_>]) -> Result<()> {
        // This drops leading slices that are empty.
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let written = match rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, slices, offset))
            {
                Ok(0) => return Err(cannot_spill(io::ErrorKind::WriteZero.into())),
                Ok(written) => written,
                Err(error) => return Err(cannot_spill(error.into())),
            };
            offset += written as u64;
            IoSlice::advance_slices(&mut slices, written);
        }
        Ok(())
    }

    /// Like [`Self::read_at`], into new memory that is not zeroed first.
    pub fn read_vec_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        let outcome = rustix::io::pread(&self.file, rustix::buffer::spare_capacity(&mut bytes), offset);
        // The rest is rare, and the slower way reports any error.
        let filled = outcome.unwrap_or(0).min(length);
        bytes.resize(length, 0);
        self.read_at(offset + filled as u64, &mut bytes[filled..])?;
        Ok(bytes)
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file
            .read_exact_at(buffer, offset)
            .map_err(|error| Error::from(error).context("cannot read a spill file"))
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        self.scratch.used_bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

fn cannot_spill(error: std::io::Error) -> Error {
    Error::from(error).context("cannot spill")
}
