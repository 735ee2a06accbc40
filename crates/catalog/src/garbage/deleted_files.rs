//! A log of the data files that have been deleted lately, from which workers learn what their caches must forget.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{Deletion, FileTag};
use crossdock_storage::Storage;
use futures::{Stream, StreamExt, stream};
use itertools::Itertools;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::{Catalog, TABLES_FOLDER};

/// A worker that joins is sent the whole log, which is then 0.6 MB.
const MAX_FILES: usize = 1 << 16;
const FILES_AT_ONCE: usize = 4096;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct DeletedFiles {
    log: watch::Sender<Log>,
    /// When it began, and what it found.
    last_listing: Mutex<Option<(Instant, Arc<[FileTag]>)>>,
}

#[derive(Default)]
struct Log {
    tags: VecDeque<FileTag>,
    /// How many came before the first of `tags`.
    trimmed: usize,
}

impl DeletedFiles {
    /// Call it once nobody reads the files any more, and before they are deleted. After a crash the sweeper then finds
    /// them again, and so repeats this too.
    pub fn note(&self, tags: impl IntoIterator<Item = FileTag>) {
        self.log.send_modify(|log| {
            log.tags.extend(tags);
            let excess = log.tags.len().saturating_sub(MAX_FILES);
            log.tags.drain(..excess);
            log.trimmed += excess;
        });
    }

    /// The sorted tags of all the tables' files, from a listing that begins after this call. Concurrent calls share one.
    async fn existing(&self, storage: &Storage) -> Arc<[FileTag]> {
        let asked = Instant::now();
        let mut last = self.last_listing.lock().await;
        loop {
            if let Some((_, tags)) = last.as_ref().filter(|(began, _)| *began >= asked) {
                return tags.clone();
            }
            let began = Instant::now();
            match storage.list(TABLES_FOLDER).await {
                Ok(objects) => {
                    let tags = objects.iter().map(|object| FileTag::of(&object.path));
                    *last = Some((began, tags.sorted().dedup().collect()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot list the tables' files for a worker that has returned");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

impl Catalog {
    /// The data files that have been deleted lately, and those that are deleted from now on. A reader that
    /// `may_have_missed` earlier ones, or that falls behind the log, is told which files still exist.
    pub fn deleted_files(&self, may_have_missed: bool) -> impl Stream<Item = Deletion> {
        let deleted = &self.shared.deleted_files;
        let start = (deleted.log.subscribe(), 0, may_have_missed);
        let batches = stream::unfold(start, move |(mut changes, given, may_have_missed)| async move {
            let has_news = |log: &Log| may_have_missed || log.trimmed + log.tags.len() > given;
            let (first, tags) = {
                let log = changes.wait_for(has_news).await.ok()?;
                let first = log.trimmed.max(given);
                (first, log.tags.range(first - log.trimmed..).take(FILES_AT_ONCE).copied().collect_vec())
            };
            let mut batch = Vec::new();
            if may_have_missed || first > given {
                batch = all_but(&deleted.existing(&self.shared.files.storage).await);
            }
            let next = (changes, first + tags.len(), false);
            batch.extend((!tags.is_empty()).then(|| Deletion::Of(tags.into_iter().collect())));
            Some((stream::iter(batch), next))
        });
        batches.flatten()
    }
}

/// Divides all possible tags into ranges, each with a bounded number of the sorted `existing` ones.
fn all_but(existing: &[FileTag]) -> Vec<Deletion> {
    let starts = (0..existing.len().max(1)).step_by(MAX_FILES);
    let deletions = starts.map(|start| {
        let first = if start == 0 { FileTag(0) } else { existing[start] };
        let last = existing.get(start + MAX_FILES).map_or(u64::MAX, |next| next.0 - 1);
        let existing = existing[start..].iter().take(MAX_FILES).copied().collect();
        Deletion::AllBut { range: first..=FileTag(last), existing }
    });
    deletions.collect()
}
