//! Takes back a store that was excluded, while statements go on.
//!
//! A new disk is first refilled from its neighbours, and stays excluded meanwhile. It is then as good as the store's own:
//!
//! 1. While it is still excluded, it loses each file that has been deleted or replaced in its absence.
//! 2. It is then used again. It answers with the right bytes or with none, and readers find the rest elsewhere.
//! 3. It is given the files that were written without it, and only then do the marks forget its absence.
//! 4. The copies that stood in for its own are deleted.
//! 5. What requests from before its return still change is put right by [`crate::replication::anti_entropy`].
//!
//! A store that returns with an old disk is left to the next takeover, as is one whose readmission is cut short.
//! A successor goes on with a refill in the background.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{Priority, TABLES_FOLDER, Version, may_be_reused};
use futures::future::join_all;
use tokio::time::sleep;

use crate::Shared;
use crate::garbage::reused_names;
use crate::garbage::sweep::TICK;
use crate::replication::catch_up;
use crate::replication::copies::{
    COPIED_FOLDERS, Freshness, copies_for_refill, copy_all, lacks_room, list_each, missing_copies,
};
use crate::replication::stores::Comeback;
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
        let comeback = if stores.is_absent(position) { stores.comeback(position, ours).await } else { None };
        let outcome = match comeback {
            None => {
                pause = TICK;
                continue;
            }
            Some(Comeback::NewDisk(version)) => Box::pin(refill(shared, position, &version)).await,
            Some(Comeback::OwnDisk) => Box::pin(readmit(shared, position)).await,
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, store = position + 1, "a store has yet to catch up");
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

/// It takes one table at a time, so that only that table's listings are in memory. `version` is that of the disk's mark.
async fn refill(shared: &Shared, position: usize, version: &Version) -> Result<()> {
    let Shared { files, ledger, .. } = shared;
    let storage = &files.storage.with_priority(Priority::Background).giving_up_on_lost_stores(Duration::ZERO);
    let store = storage.store(position);
    // A successor cannot know which names were written again since its predecessor copied them.
    for folder in store.list_folders(TABLES_FOLDER).await? {
        let reusable = store.list(&folder).await?.into_iter().filter(|file| may_be_reused(&file.path));
        reused_names::delete(
            reusable.map(|file| (store.clone(), file.path)).collect(),
            ledger.confirm_current(),
        )
        .await?;
    }
    ledger.stores.check(ledger.root().checkpoint()).await?;
    let restarts = *ledger.stores.restarts.borrow();
    for folder in storage.list_folders(TABLES_FOLDER).await? {
        let listings = list_each(storage, &folder).await?;
        let held = store.list(&folder).await?.into_iter().map(|file| (file.path, file.bytes)).collect();
        // A damaged file must not keep the store out for good. Its readmission meets that file again.
        let copied = copy_all(storage, &copies_for_refill(storage, &listings, position, &held)).await?;
        if lacks_room(&copied) {
            return copied;
        }
    }
    // The neighbours' listings mean nothing if one of them had another disk meanwhile.
    ledger.stores.check(ledger.root().checkpoint()).await?;
    if restarts != *ledger.stores.restarts.borrow() {
        return Err(ErrorKind::Conflict.with("a store has restarted during the refill"));
    }
    ledger.stores.end_refill(position, version, ledger.root().checkpoint()).await?;
    readmit(shared, position).await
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
