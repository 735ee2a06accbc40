//! Copies a file from one store to another. Which stores need that is for the catalog to find out.

use std::collections::BTreeSet;

use crossdock_protocol::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::{Storage, Upload};

const COPY_BYTES: u64 = 4 << 20;
/// Any further ones are noted when they are read again.
const MAX_SUSPECTS: usize = 1024;

/// What all handles of one process share, so that files keep their copies.
#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    /// Deletions share this lock. See [`Storage::pause_deletions`].
    deletions: RwLock<()>,
    suspects: Mutex<BTreeSet<String>>,
}

/// What [`Storage::complete_copies`] has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Copies {
    Complete,
    /// Copies have been made, or a store was excluded meanwhile.
    #[default]
    Changed,
    /// The store at this position lacks the file, and no other has it.
    LostBy(usize),
}

impl Storage {
    /// Waits for this process's deletions to end, and holds up later ones. A file that is copied meanwhile
    /// cannot outlive its deletion.
    pub async fn pause_deletions(&self) -> RwLockWriteGuard<'_, ()> {
        self.upkeep.deletions.write().await
    }

    /// Hold the guard from looking for a file's copies until they are deleted. Never hold two.
    pub async fn begin_deletion(&self) -> Option<RwLockReadGuard<'_, ()>> {
        if self.shards.len() == 1 { None } else { Some(self.upkeep.deletions.read().await) }
    }

    /// The files of which a read has found one copy sound, and another damaged or missing, since the last call.
    pub fn take_suspects(&self) -> Vec<String> {
        std::mem::take(&mut *self.upkeep.suspects.lock()).into_iter().collect()
    }

    pub fn add_suspects(&self, paths: impl IntoIterator<Item = String>) {
        let mut suspects = self.upkeep.suspects.lock();
        let room = MAX_SUSPECTS - suspects.len();
        suspects.extend(paths.into_iter().take(room));
    }

    pub(crate) fn note_faulty_copies(&self, path: &str, positions: &[usize]) {
        let is_holder = |position: &usize| self.holders_of(path).any(|holder| holder == *position);
        if positions.iter().any(is_holder) && self.copies_of(path) > 1 {
            if !self.upkeep.suspects.lock().contains(path) {
                tracing::warn!(
                    path,
                    "a file is damaged or missing on one store, and was read from another copy"
                );
            }
            self.add_suspects([path.to_owned()]);
        }
    }

    /// Whether the first `bytes` bytes of a file are the same on this single store and on an `other`.
    pub async fn begins_like(&self, other: &Self, path: &str, bytes: u64) -> Result<bool> {
        for start in (0..bytes).step_by(COPY_BYTES as usize) {
            let range = start..bytes.min(start + COPY_BYTES);
            if self.get_range(path, range.clone()).await? != other.get_range(path, range).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Copies a file from the store at one position to that at another, through this node. Returns whether the
    /// first had it.
    pub async fn copy_between(&self, from: usize, to: usize, path: &str) -> Result<bool> {
        let source = self.store(from);
        let upload = self.store(to).replacement(path).await?;
        let Some(file) = source.find(path).await? else { return Ok(false) };
        source.copy_into(path, file.bytes, upload).await.map(|()| true)
    }

    /// Writes a file of `bytes` bytes to an `upload`, and finishes that.
    pub async fn copy_into(&self, path: &str, bytes: u64, mut upload: Upload) -> Result<()> {
        self.send_to(path, bytes, &mut upload).await?;
        upload.finish().await.map(drop)
    }

    /// The same, but the upload is left unfinished.
    pub async fn send_to(&self, path: &str, bytes: u64, upload: &mut Upload) -> Result<()> {
        for start in (0..bytes).step_by(COPY_BYTES as usize) {
            upload.write(self.get_range(path, start..bytes.min(start + COPY_BYTES)).await?).await?;
        }
        Ok(())
    }

    /// Gives a new file to each of its [holders](Self::holders_of) that lacks it. Its writer may have found one of them
    /// away, and used the third place instead. That copy is then deleted.
    pub async fn complete_copies(&self, path: &str) -> Result<Copies> {
        let holders: Vec<_> = self.holders_of(path).collect();
        let lookups = holders.iter().map(|&holder| async move {
            let found = self.unless_excluded(holder, self.store(holder).find(path)).await?;
            Result::<_>::Ok(found.is_none().then_some(holder))
        });
        let lacking: Vec<_> = try_join_all(lookups).await?.into_iter().flatten().collect();
        if lacking.is_empty() {
            return Ok(Copies::Complete);
        }
        let mut seen = self.sight(path).await?;
        let Some(from) = seen.positions().last() else { return Ok(Copies::LostBy(lacking[0])) };
        for to in lacking {
            let copy = self.unless_excluded(from, self.copy_between(from, to, path));
            if !self.unless_excluded(to, copy).await? {
                return Ok(Copies::Changed);
            }
        }
        seen.spare(&holders);
        // A third copy does no harm, and goes when the file does.
        seen.delete().await.ok();
        Ok(Copies::Changed)
    }
}
