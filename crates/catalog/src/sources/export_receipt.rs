//! Finds out whether an export that had begun to place its files has landed, so that a job does not export twice.

use std::time::{Duration, SystemTime};

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{PreparedCopy, Storage};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::publication::Publication;
use super::staging::{Leftovers, location_of, mark_once};
use crate::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An export whose folder cannot be read is never settled.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(120);

/// It is stored. The members that are text are URLs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExportReceipt {
    Folder { id: Uuid, hidden_folder: String, destination: String, file_count: usize },
    File { destination: String, bytes: u64, replaces: Option<FileStamp>, copy: Option<PreparedCopy> },
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FileStamp {
    bytes: u64,
    /// No earlier than 1970, or it could not be stored.
    pub(super) modified: SystemTime,
}

impl FileStamp {
    /// Returns `None` if there is no such file, or none that the keys may see.
    pub(super) async fn of(storage: &Storage, url: &str) -> Result<Option<Self>> {
        let (store, path) = storage.resolve(url)?;
        match store.find(path).await {
            // S3 tells keys that may not list a bucket that a missing object is forbidden.
            Err(error) if error.kind == ErrorKind::Configuration => Ok(None),
            found => Ok(found?
                .map(|file| Self { bytes: file.bytes, modified: file.modified.max(SystemTime::UNIX_EPOCH) })),
        }
    }
}

impl ExportReceipt {
    /// Returns `None` if someone else has changed the destination, so that it no longer tells.
    /// If it `may_write`, it first completes a single file's copy, which cannot land twice.
    pub(crate) async fn has_landed(&self, shared: &Shared, may_write: bool) -> Result<Option<bool>> {
        match self {
            Self::File { destination, bytes, replaces, copy } => {
                let storage = &location_of(shared, destination, false)?;
                let mut found = FileStamp::of(storage, destination).await?;
                if let Some(copy) = copy.as_ref().filter(|_| may_write && found == *replaces) {
                    let writable = location_of(shared, destination, true)?;
                    if copy.complete(&writable).await.map_err(super::in_doubt)? {
                        return Ok(Some(true));
                    }
                    found = FileStamp::of(storage, destination).await?;
                    // Either the file has been taken away, or someone has aborted the upload.
                    if found.is_none() {
                        return Ok(None);
                    }
                }
                if found == *replaces {
                    return Ok(Some(false));
                }
                Ok(found.is_some_and(|file| file.bytes == *bytes).then_some(true))
            }
            // Repeating it adds nothing but the `_SUCCESS` file, which may be missing.
            Self::Folder { file_count: 0, .. } => Ok(Some(false)),
            Self::Folder { id, hidden_folder, destination, file_count } => {
                // No query reads the files of such an export, and the cleaner deletes them.
                let record = settled_record(shared, *id).await?.unwrap_or_default();
                if record.destination.is_some() {
                    return Ok(Some(false));
                }
                let storage = &location_of(shared, hidden_folder, record.unmarked.is_some())?;
                let publication = Publication { storage, id: *id, hidden_folder, destination };
                // The record counts the files only once all have been placed.
                if record.file_count.is_none() && publication.count_placed_files().await? != *file_count {
                    return Ok(None);
                }
                mark_once(shared, &publication, Some(*file_count)).await.map_err(super::in_doubt)?;
                Ok(Some(true))
            }
        }
    }
}

/// Waits until the cleaner has decided for good whether the export's files stay.
async fn settled_record(shared: &Shared, id: Uuid) -> Result<Option<Leftovers>> {
    let wait = async {
        loop {
            match shared.ledger.root().leftovers.get(&id) {
                Some(record) if !record.has_ended || record.may_be_complete || record.may_go_on => {}
                record => return record.cloned(),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(SETTLING_TIMEOUT, wait).await.map_err(|_| {
        super::in_doubt(ErrorKind::Io.with("it is not yet known whether an interrupted export was completed"))
    })
}
