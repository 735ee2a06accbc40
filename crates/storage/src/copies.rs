//! With several stores, each file of a table or of the audit trail is kept on two: its home, and the next in the list.
//!
//! A write or a deletion goes to both, and succeeds only if both do. A read goes to the home, and to the other
//! only if the home lacks the file. That is safe because a file never changes. Which store has lost files, and
//! so needs [`Storage::copy_between`], is for the catalog to find out.

use std::sync::Arc;

use crossdock_protocol::Result;

use crate::shard::Shard;
use crate::{HISTORY_FOLDER, Storage, TABLES_FOLDER};

const COPY_BYTES: u64 = 4 << 20;

impl Storage {
    /// The positions of the stores that must hold `path`, its home first.
    pub fn holders_of(&self, path: &str) -> impl Iterator<Item = usize> + use<> {
        let must_last = matches!(path.split('/').next(), Some(TABLES_FOLDER | HISTORY_FOLDER));
        let stores = self.shards.len();
        let copies = if must_last { stores.min(2) } else { 1 };
        (0..stores).cycle().skip(self.shard_number(path)).take(copies)
    }

    pub(crate) fn shards_holding(&self, path: &str) -> impl Iterator<Item = &Arc<Shard>> + use<'_> {
        self.holders_of(path).map(|position| &self.shards[position])
    }

    /// A handle for the store at `position` alone.
    pub fn store(&self, position: usize) -> Storage {
        Self { shards: Arc::new([self.shards[position].clone()]), ..self.clone() }
    }

    /// Whether the first `bytes` bytes of a file are the same on the stores at two positions.
    pub async fn begin_alike(&self, one: usize, other: usize, path: &str, bytes: u64) -> Result<bool> {
        let (one, other) = (self.store(one), self.store(other));
        for start in (0..bytes).step_by(COPY_BYTES as usize) {
            let range = start..bytes.min(start + COPY_BYTES);
            if one.get_range(path, range.clone()).await? != other.get_range(path, range).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Copies a file of `bytes` bytes from the store at one position to that at another, through this node.
    pub async fn copy_between(&self, from: usize, to: usize, path: &str, bytes: u64) -> Result<()> {
        self.store(from).copy_to(path, bytes, &self.store(to), path).await
    }

    /// Copies a file of `bytes` bytes to `new_path` in the `target`, through this node.
    pub async fn copy_to(&self, path: &str, bytes: u64, target: &Storage, new_path: &str) -> Result<()> {
        let mut upload = target.upload(new_path)?;
        for start in (0..bytes).step_by(COPY_BYTES as usize) {
            upload.write(self.get_range(path, start..bytes.min(start + COPY_BYTES)).await?).await?;
        }
        upload.finish().await.map(drop)
    }
}
