//! A file that a load reads more than once, and that must be the same file each time.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

/// A file as it was when the load began.
#[derive(Clone)]
pub struct Input {
    pub path: PathBuf,
    pub bytes: u64,
    /// `None` for a pipe, which is read only once.
    version: Option<Version>,
}

/// A file's device, inode, length and time of last change. No program can set that time back.
#[derive(Clone, Copy, PartialEq)]
struct Version(u64, u64, u64, i64, i64);

impl Version {
    fn of(metadata: &Metadata) -> Self {
        Self(metadata.dev(), metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec())
    }
}

impl Input {
    pub fn new(path: &Path, metadata: Option<&Metadata>) -> Self {
        let metadata = metadata.filter(|metadata| metadata.is_file());
        Self {
            path: path.to_owned(),
            bytes: metadata.map_or(0, Metadata::len),
            version: metadata.map(Version::of),
        }
    }

    /// If this succeeds after the last read, every read saw the same contents.
    pub fn check_unchanged(&self) -> Result<()> {
        let Some(version) = self.version else { return Ok(()) };
        // Opening it makes a network file system ask its server.
        let now = File::open(&self.path).and_then(|file| file.metadata());
        if !now.is_ok_and(|metadata| Version::of(&metadata) == version) {
            bail!("{} changed while it was being loaded, so nothing was saved", self.path.display());
        }
        Ok(())
    }
}
