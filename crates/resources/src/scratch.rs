//! Disk for spilling. Files have no name, so neither a stop nor a crash can leave one behind.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossdock_protocol::{Error, ErrorKind, Result};

/// A node's spill folder, and a limit on what all its files may hold together.
pub struct Scratch {
    folder: PathBuf,
    limit_bytes: u64,
    used_bytes: AtomicU64,
}

impl Scratch {
    pub fn new(folder: PathBuf, limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { folder, limit_bytes, used_bytes: AtomicU64::new(0) })
    }

    pub(crate) fn create(self: &Arc<Self>, spilled_bytes: Arc<AtomicU64>) -> Result<ScratchFile> {
        let file = tempfile::tempfile_in(&self.folder).map_err(cannot_spill)?;
        Ok(ScratchFile { file, bytes: 0, scratch: self.clone(), spilled_bytes })
    }
}

/// An append-only file that is read by position.
pub struct ScratchFile {
    file: File,
    bytes: u64,
    scratch: Arc<Scratch>,
    spilled_bytes: Arc<AtomicU64>,
}

impl ScratchFile {
    /// Returns the offset at which `bytes` begin.
    pub fn append(&mut self, bytes: &[u8]) -> Result<u64> {
        let (offset, length) = (self.bytes, bytes.len() as u64);
        self.bytes += length;
        if self.scratch.used_bytes.fetch_add(length, Relaxed) + length > self.scratch.limit_bytes {
            let limit = self.scratch.limit_bytes >> 20;
            return Err(
                ErrorKind::DiskFull.with(format!("cannot spill: the limit of {limit} MiB is reached"))
            );
        }
        self.file.write_all(bytes).map_err(cannot_spill)?;
        self.spilled_bytes.fetch_add(length, Relaxed);
        Ok(offset)
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file
            .read_exact_at(buffer, offset)
            .map_err(|error| Error::from(error).context("cannot read a spill file"))
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        self.scratch.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

fn cannot_spill(error: std::io::Error) -> Error {
    Error::from(error).context("cannot spill")
}
