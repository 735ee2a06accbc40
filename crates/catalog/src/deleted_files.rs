//! A log of the data files that have been deleted lately, from which workers learn what their caches must forget.

use std::collections::VecDeque;

use crossdock_protocol::FileTag;
use futures::Stream;
use tokio::sync::watch;

/// A worker that joins is sent the whole log, which is then 0.6 MB.
const MAX_FILES: usize = 1 << 16;
const FILES_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(crate) struct DeletedFiles(watch::Sender<Log>);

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
        self.0.send_modify(|log| {
            log.tags.extend(tags);
            let excess = log.tags.len().saturating_sub(MAX_FILES);
            log.tags.drain(..excess);
            log.trimmed += excess;
        });
    }

    /// Gives all that the log still has, and then what is added.
    pub fn follow(&self) -> impl Stream<Item = Vec<FileTag>> + use<> {
        futures::stream::unfold((self.0.subscribe(), 0), |(mut changes, given)| async move {
            let log = changes.wait_for(|log| log.trimmed + log.tags.len() > given).await.ok()?;
            let first = log.trimmed.max(given);
            let tags: Vec<_> = log.tags.range(first - log.trimmed..).take(FILES_AT_ONCE).copied().collect();
            drop(log);
            let given = first + tags.len();
            Some((tags, (changes, given)))
        })
    }
}
