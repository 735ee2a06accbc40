//! Goes on watching the folders that later writes have crowded out of the root.
//!
//! A paused process may finish a file long after its write has ended. The root has room for only the latest few hundred
//! folders, which on a busy cluster are those of a few seconds. The earlier ones are watched from memory, by a task of
//! their own, so that they never hold up the sweeper.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Shared;
use crate::garbage::sweep::{Chore, LONGEST_PAUSE, TICK, WATCH, delete_waste_in};

/// About 10 MB. Beyond it, those that have been watched for longest are forgotten.
const MAX_FOLDERS: usize = 16_384;
/// Object stores charge for each listing.
const LOOKS_PER_TICK: usize = 32;

/// By path.
#[derive(Default)]
pub(crate) struct CrowdedOut(Mutex<BTreeMap<String, Watch>>);

struct Watch {
    chore: Chore,
    since: Instant,
    due: Instant,
}

impl CrowdedOut {
    /// Call it before `folder` leaves the root, so that it is never in neither.
    pub fn watch(&self, folder: &str, chore: &Chore) {
        let now = Instant::now();
        self.0.lock().insert(folder.to_owned(), Watch { chore: chore.clone(), since: now, due: now + TICK });
    }

    /// Whether whatever appears in the folder of this dropped table is still deleted.
    pub fn contains(&self, table_folder: &str) -> bool {
        self.0.lock().contains_key(table_folder)
    }

    fn forget_oldest(&self) {
        let mut watches = self.0.lock();
        let mut ages: Vec<_> = watches.values().map(|watch| watch.since).collect();
        let excess = ages.len().saturating_sub(MAX_FOLDERS);
        let oldest_kept = (excess > 0).then(|| *ages.select_nth_unstable(excess).1);
        watches.retain(|_, watch| watch.since.elapsed() < WATCH && Some(watch.since) >= oldest_kept);
    }

    /// The most overdue folders. The pause before the next look at each is as long as it has been watched.
    fn take_due(&self) -> Vec<(String, Chore)> {
        let (mut watches, now) = (self.0.lock(), Instant::now());
        let mut due: Vec<_> = watches.iter_mut().filter(|(_, watch)| watch.due <= now).collect();
        due.sort_unstable_by_key(|(_, watch)| watch.due);
        let mut taken = Vec::new();
        for (folder, watch) in due.into_iter().take(LOOKS_PER_TICK) {
            watch.due = now + Duration::min(now - watch.since, LONGEST_PAUSE);
            taken.push((folder.clone(), watch.chore.clone()));
        }
        taken
    }
}

pub(crate) async fn keep_deleting(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(TICK).await;
        shared.crowded_out.forget_oldest();
        let due = shared.crowded_out.take_due();
        let looks = due.iter().map(|(folder, chore)| delete_waste_in(&shared, folder, chore));
        if let Some(error) = join_all(looks).await.into_iter().find_map(Result::err) {
            tracing::warn!(%error, "cannot look for late files");
        }
    }
}
