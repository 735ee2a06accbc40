//! Where a coordinator or a worker keeps its [`Checkpoint`] between its lives.

use std::fs::File;
use std::io::{ErrorKind::NotFound, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{Checkpoint, Error, ErrorKind, Result};
use parking_lot::Mutex;

/// A node goes on without its own disk after this long.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// What is done with the file once it is written.
type Finish = fn(&File) -> std::io::Result<()>;

/// The file is read once, and the checkpoint is then kept in memory too. So a node whose disk fails while it runs forgets
/// nothing.
#[derive(Clone)]
pub struct CheckpointFile {
    path: PathBuf,
    latest: Arc<Mutex<Option<Checkpoint>>>,
    /// Writes take turns, so that a disk that hangs holds up only one thread.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl CheckpointFile {
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join("cluster-id");
        let latest = match std::fs::read(&path) {
            Ok(bytes) => decode(&String::from_utf8_lossy(&bytes)).or_else(|| {
                tracing::warn!(path = %path.display(), "the record of the catalog's revision is damaged, and is ignored");
                None
            }),
            Err(error) if error.kind() == NotFound => None,
            Err(error) => return Err(Error::from(error).context(path.display())),
        };
        Ok(Self { path, latest: Arc::new(Mutex::new(latest)), turn: Arc::default() })
    }

    /// Creates the file if it is missing, so that a sync of its folder makes it last.
    pub fn create(&self) -> std::io::Result<()> {
        File::options().append(true).create(true).open(&self.path).map(drop)
    }

    pub fn latest(&self) -> Option<Checkpoint> {
        *self.latest.lock()
    }

    /// Fails if another program has put something under this file's name.
    pub fn check_is_ours(&self) -> Result<()> {
        if self.path.metadata().is_ok_and(|file| file.len() > 0) && self.latest().is_none() {
            let message = format!("{} is another program's file", self.path.display());
            return Err(ErrorKind::Configuration.with(message));
        }
        Ok(())
    }

    /// Changes only what is in memory, until it is saved.
    pub fn set(&self, checkpoint: Checkpoint) -> &Self {
        *self.latest.lock() = Some(checkpoint);
        self
    }

    /// Saves the checkpoint against a loss of power, however long that takes. Returns whether it has succeeded.
    pub async fn sync(&self) -> bool {
        self.save(File::sync_data).await
    }

    /// Writes in place, which neither a crash nor a full disk can leave half done. A failure is logged.
    async fn save(&self, finish: Finish) -> bool {
        let turn = self.turn.clone().lock_owned().await;
        let Some(checkpoint) = self.latest() else { return false };
        let path = self.path.clone();
        let write = move || {
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            let saved = file.and_then(|mut file| {
                file.write_all(encode(checkpoint).as_bytes())?;
                finish(&file)
            });
            if let Err(error) = &saved {
                let revision = checkpoint.revision;
                tracing::warn!(%error, path = %path.display(), revision, "cannot record the catalog's revision");
            }
            drop(turn);
            saved.is_ok()
        };
        tokio::task::spawn_blocking(write).await.unwrap_or(false)
    }

    /// Saves the checkpoint against a crash of the process. It stops waiting for a disk that hangs.
    pub async fn save_unless_hung(&self) {
        self.save_in_time(|_| Ok(())).await
    }

    /// Like [`Self::sync`], but it stops waiting for a disk that hangs.
    pub async fn sync_unless_hung(&self) {
        self.save_in_time(File::sync_data).await
    }

    async fn save_in_time(&self, finish: Finish) {
        if tokio::time::timeout(DISK_PATIENCE, self.save(finish)).await.is_err() {
            tracing::warn!("this node's disk is too slow to record the catalog's revision");
        }
    }
}

/// The checkpoint, and then its CRC-32.
fn encode(checkpoint: Checkpoint) -> String {
    let text = checkpoint.to_string();
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

/// Returns `None` if the text is damaged. A commit that never happened would pass for proof that the stores have lost it.
fn decode(text: &str) -> Option<Checkpoint> {
    let line = text.split_inclusive('\n').next()?;
    let checkpoint = Checkpoint::parse(line)?;
    // Earlier versions wrote no checksum, or only the cluster's id.
    let is_of_an_earlier_version =
        line == format!("{checkpoint}\n") || line.trim_end() == checkpoint.cluster.to_string();
    (line == encode(checkpoint) || is_of_an_earlier_version).then_some(checkpoint)
}
