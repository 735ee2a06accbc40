//! A name for the running program that changes whenever any byte of it does.
//!
//! Plans, hashes, blocks and messages may all differ between two builds of one version, and a cluster
//! that mixes them gives wrong answers. A hash of the executable needs nobody to remember that.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use crossdock_protocol::{Error, Result};
use xxhash_rust::xxh3::Xxh3Default;

/// Unlike the program's path, this still leads to the running build after an upgrade has replaced it.
pub const RUNNING_EXECUTABLE: &str = "/proc/self/exe";

/// Such as `0.1.0+5f0c1e9a77b2d340`. The first call reads the whole executable.
pub fn build_fingerprint() -> Result<&'static str> {
    static FINGERPRINT: OnceLock<Result<String>> = OnceLock::new();
    let fingerprint = FINGERPRINT.get_or_init(|| {
        let hash = hash_executable()
            .map_err(|error| Error::from(error).context("cannot read this program's file"))?;
        Ok(format!("{}+{hash:016x}", env!("CARGO_PKG_VERSION")))
    });
    fingerprint.as_deref().map_err(Error::clone)
}

/// Whether the command that started this process would now start another file.
pub fn is_outdated() -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let command = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let installed = match command.components().count() {
        1 => std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default())
            .find_map(|folder| identity(&folder.join(&command))),
        _ => identity(&command),
    };
    installed.is_some() && installed != identity(Path::new(RUNNING_EXECUTABLE))
}

fn hash_executable() -> io::Result<u64> {
    let mut file = File::open(RUNNING_EXECUTABLE)?;
    let mut hasher = Xxh3Default::new();
    let mut buffer = vec![0; 256 << 10];
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.digest()),
            length => hasher.update(&buffer[..length]),
        }
    }
}
