//! Gives back the memory that the caches hold for files which have been deleted.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{Deletion, FileTag};

use crate::Shared;

/// Each look goes through every key, so deletions are gathered for this long.
const INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn keep_removing(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let tags = shared.files.take_stale();
        if !tags.is_empty() {
            remove(&shared, &Deletion::Of(tags));
        }
    }
}

fn remove(shared: &Shared, deletion: &Deletion) {
    let is_stale = |path: &String| deletion.includes(FileTag::of(path));
    shared.versions.remove_where(|(path, _)| is_stale(path));
    shared.live_files.remove_where(is_stale);
    shared.expired_files.remove_where(is_stale);
    shared.files.forget(deletion);
}
