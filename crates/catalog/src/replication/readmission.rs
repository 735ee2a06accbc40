//! Takes back a store that was excluded, and has returned with its own disk, while statements go on.
//!
//! 1. While it is still excluded, it loses each file that has been deleted or replaced in its absence.
//! 2. It is then used again. It answers with the right bytes or with none, and readers find the rest elsewhere.
//! 3. It is given the files that were written without it, and only then do the marks forget its absence.
//! 4. The copies that stood in for its own are deleted.
//! 5. What requests from before its return still change is put right by [`crate::replication::anti_entropy`].
//!
//! A store that returns with another disk is left to the next takeover, as is one whose readmission is cut short.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::TABLES_FOLDER;
use futures::future::join_all;
use tokio::time::sleep;

use crate::Shared;
use crate::garbage::reused_names;
use crate::garbage::sweep::TICK;
use crate::replication::catch_up;
use crate::replication::copies::{
    COPIED_FOLDERS, Freshness, copy_all, lacks_room, list_each, missing_copies,
};
use crate::replication::surplus_copies::delete_stand_ins;

/// Each try lists every store.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

pub(crate) async fn keep_readmitting(shared: Arc<Shared>) {
    let positions = 0..shared.files.storage.store_count();
    join_all(positions.map(|position| watch_store(&shared, position))).await;
}

async fn watch_store(shared: &Shared, position: usize) {
    let stores = &shared.ledger.stores;
    let mut pause = TICK;
    loop {
        sleep(pause).await;
        // The root itself is not held during the wait, since that would keep dropped tables from being swept.
        let ours = shared.ledger.root().checkpoint();
        if !stores.is_absent(position) || !stores.has_returned(position, ours).await {
            pause = TICK;
        } else if let Err(error) = Box::pin(readmit(shared, position)).await {
            tracing::warn!(%error, store = position + 1, "a store has yet to catch up");
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

async fn readmit(shared: &Shared, position: usize) -> Result<()> {
    let Shared { files, ledger, .. } = shared;
    // Deletions must not wait behind a step that waits for a lost store.
    let storage = &files.storage.clone().giving_up_on_lost_stores(Duration::ZERO);
    if storage.is_excluded(position) {
        let _pause = storage.pause_deletions().await;
        let store = storage.store(position);
        let held = store.list(TABLES_FOLDER).await?;
        let elsewhere: HashSet<_> =
            storage.list(TABLES_FOLDER).await?.into_iter().map(|file| file.path).collect();
        // The other stores' listings mean nothing if one of them has lost its files.
        ledger.stores.check(ledger.root().checkpoint()).await?;
        let (replaced, mut others): (Vec<_>, Vec<_>) = held
            .iter()
            .map(|file| file.path.as_str())
            .partition(|path| storage.is_superseded(position, path));
        let replaced = replaced.into_iter().map(|path| (store.clone(), path.to_owned())).collect();
        reused_names::delete(replaced, ledger.confirm_current()).await?;
        others.retain(|path| !elsewhere.contains(*path));
        let unmatched = others.into_iter().map(|path| (position, path)).collect();
        catch_up::delete_waste(storage, &ledger.root(), unmatched, ledger.confirm_current()).await?;
        storage.set_excluded(position, false);
    }
    let listings = list_each(storage, TABLES_FOLDER).await?;
    let mut missing = missing_copies(storage, &listings, |_| Freshness::Current);
    missing.retain(|copy| copy.to == position || copy.from == position);
    let copied = copy_all(storage, &missing).await?;
    if lacks_room(&copied) {
        return copied;
    }
    // A damaged file must not keep the store out for good.
    if copied.is_err() {
        ledger.stores.ask_for_comparison();
    }
    catch_up::copy_history(storage).await?;
    ledger.stores.end_absence(position, ledger.root().checkpoint()).await?;
    // From this commit on, a disk that lacks the new copies counts as behind.
    ledger.commit_deletions(|_| Ok(())).await?;
    ledger.stores.has_readmitted.notify_one();
    delete_stand_ins(storage, COPIED_FOLDERS, |_| true, ledger.confirm_current()).await?;
    tracing::info!(store = position + 1, "a store has caught up");
    Ok(())
}
