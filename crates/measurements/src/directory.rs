//! Which objects the store holds, and the reading and writing of a column's.
//!
//! One coordinator writes them at a time, so one listing serves all columns for an hour. Nothing here is fenced: what a
//! replaced coordinator writes is true, and what it deletes is measured again.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::blocking;
use crossdock_storage::{Storage, clock};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::object::{self, Encoded, FOLDER};

const CONCURRENT_REQUESTS: usize = 16;

pub(crate) struct Directory {
    storage: Storage,
    /// By path: its size, and when it was written.
    objects: Mutex<BTreeMap<String, (u64, SystemTime)>>,
    listed: OnceCell<()>,
}

impl Directory {
    pub fn new(storage: Storage) -> Self {
        let storage = storage.giving_up_on_lost_stores(Duration::ZERO);
        Self { storage, objects: Mutex::default(), listed: OnceCell::new() }
    }

    /// Lists the store, unless that has been done.
    pub async fn open(&self) -> Result<()> {
        self.listed.get_or_try_init(|| self.list_again()).await.map(drop)
    }

    /// Finds the objects that a predecessor wrote late, or that a store has brought back.
    pub async fn list_again(&self) -> Result<()> {
        let found = self.storage.list(FOLDER).await?.into_iter();
        let ours = found.filter(|object| object::column_folder_of(&object.path).is_some());
        self.objects.lock().extend(ours.map(|object| (object.path, (object.bytes, object.modified))));
        Ok(())
    }

    /// The path, the size and the date of each object under `folder`.
    pub fn objects_in(&self, folder: &str) -> Vec<(String, u64, SystemTime)> {
        // The digit zero is the character after the slash.
        let (objects, inside) = (self.objects.lock(), format!("{folder}/")..format!("{folder}0"));
        objects.range(inside).map(|(path, &(bytes, date))| (path.clone(), bytes, date)).collect()
    }

    /// The objects of a column, the largest first. One that is damaged, lost or beyond `most_bytes` has `None` for its records.
    pub async fn read(
        &self,
        folder: &str,
        mut most_bytes: u64,
    ) -> Result<Vec<(String, Option<Vec<Encoded>>)>> {
        self.open().await?;
        let mut objects = self.objects_in(folder);
        objects.sort_by_key(|&(_, bytes, _)| std::cmp::Reverse(bytes));
        let reads = objects.into_iter().map(|(path, bytes, _)| {
            let allowed = bytes.min(most_bytes);
            most_bytes -= if bytes == allowed { bytes } else { 0 };
            self.read_object(path, allowed.max(1 << 10))
        });
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_REQUESTS).try_collect().await
    }

    async fn read_object(&self, path: String, most_bytes: u64) -> Result<(String, Option<Vec<Encoded>>)> {
        if !self.has_holder(&path) {
            return Ok((path, None));
        }
        let decode = |bytes: bytes::Bytes| {
            let path = path.clone();
            blocking(move || {
                object::decode(&path, &bytes).ok_or_else(|| ErrorKind::Corrupt.with("it is damaged"))
            })
        };
        match self.storage.get_decoded(&path, most_bytes, decode).await {
            Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::TooComplex) => {
                tracing::warn!(%error, path, "some measured bounds are lost, and will be measured again");
                Ok((path, None))
            }
            records => Ok((path, Some(records?))),
        }
    }

    /// An object has one copy, so its name is drawn again if that would lie on a store that is excluded.
    pub fn new_path(&self, column_folder: &str) -> String {
        const DRAWS: usize = 64;
        let draw = || object::new_path(column_folder);
        std::iter::repeat_with(draw).take(DRAWS).find(|path| self.has_holder(path)).unwrap_or_else(draw)
    }

    fn has_holder(&self, path: &str) -> bool {
        self.storage.holders_of(path).next().is_some()
    }

    pub async fn write(&self, path: String, records: Vec<Encoded>) -> Result<()> {
        let name = path.clone();
        let bytes = blocking(move || Ok(object::encode(&name, &records))).await?;
        // A write that fails may still land.
        self.objects.lock().insert(path.clone(), (bytes.len() as u64, clock::now()));
        self.storage.put(&path, bytes).await
    }

    pub async fn delete(&self, paths: impl Iterator<Item = String>) -> Result<()> {
        let delete = |path: String| async move {
            self.storage.delete(&path).await?;
            self.objects.lock().remove(&path);
            Ok(())
        };
        let deletions: Vec<_> = paths.map(delete).collect();
        stream::iter(deletions).buffer_unordered(CONCURRENT_REQUESTS).try_collect().await
    }
}
