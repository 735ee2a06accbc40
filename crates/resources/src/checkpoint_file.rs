//! Where a coordinator or a worker keeps its [`Checkpoint`] between its lives.

use std::fs::File;
use std::io::{ErrorKind::NotFound, Write};
use std::path::{Path, PathBuf};

use crossdock_protocol::{Checkpoint, Error, ErrorKind, Result};
use parking_lot::Mutex;

/// A read in the middle of a write could see a revision that never was.
static IN_USE: Mutex<()> = Mutex::new(());

/// It is not synced. An old or missing checkpoint only makes the check against the stores weaker.
#[derive(Clone)]
pub struct CheckpointFile(PathBuf);

impl CheckpointFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self(folder.join("cluster-id"))
    }

    pub fn read(&self) -> Result<Option<Checkpoint>> {
        let _turn = IN_USE.lock();
        match std::fs::read(&self.0) {
            Ok(bytes) => Ok(Checkpoint::parse(&String::from_utf8_lossy(&bytes))),
            Err(error) if error.kind() == NotFound => Ok(None),
            Err(error) => Err(Error::from(error).context(self.0.display())),
        }
    }

    /// Fails if another program has put something under this file's name.
    pub fn check_is_ours(&self) -> Result<()> {
        if self.0.metadata().is_ok_and(|file| file.len() > 0) && self.read()?.is_none() {
            return Err(
                ErrorKind::Configuration.with(format!("{} is another program's file", self.0.display()))
            );
        }
        Ok(())
    }

    /// Writes in place, which neither a crash nor a full disk can leave half done. A failure is only logged.
    pub fn write(&self, checkpoint: Checkpoint) {
        let _turn = IN_USE.lock();
        let file = File::options().write(true).create(true).truncate(false).open(&self.0);
        if let Err(error) = file.and_then(|mut file| file.write_all(format!("{checkpoint}\n").as_bytes())) {
            tracing::warn!(%error, path = %self.0.display(), "cannot record the catalog's revision");
        }
    }
}
