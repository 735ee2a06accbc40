//! Compares the stores' listings from time to time, and leaves each file on its two holders and nowhere else.
//!
//! A request that was given up may still be served: the kernel goes on sending it, and a store that hung goes on with it.
//! So a write or a deletion can reach one store after that store has caught up. A writer that finds a store slow also
//! asks a third, and all three may take the file. No single listing sees the last of these, so we look again and again
//! after a readmission, each time waiting twice as long.
//!
//! A file system may also drop files in a crash. So the stores are compared whenever one has restarted, and at every
//! takeover, since a coordinator cannot know what happened before it. The cluster is not ready until that is done.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::{HISTORY_FOLDER, MAX_PLACES, Storage, TABLES_FOLDER};
use tokio::time::{sleep, timeout};

use crate::Shared;
use crate::garbage::sweep::TICK;
use crate::replication::copies::{Freshness, copy_all, list_each, missing_copies};
use crate::replication::surplus_copies::{delete_stand_ins, spare_copies};

const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(16);

pub(crate) async fn keep_comparing(shared: Arc<Shared>) {
    match shared.files.storage.store_count() {
        1 => {}
        // With so few stores, no write goes on without one of them.
        ..MAX_PLACES => compare_after_restarts(&shared).await,
        _ => _ = tokio::join!(compare_after_restarts(&shared), compare_at_intervals(&shared)),
    }
}

async fn compare_after_restarts(shared: &Shared) {
    let stores = &shared.ledger.stores;
    let mut restarts = stores.restarts.subscribe();
    let mut pause = TICK;
    loop {
        let seen = *restarts.borrow_and_update();
        if stores.are_compared() || stores.has_absences() {
            pause = TICK;
        } else if try_to_compare(shared).await {
            stores.compared_restarts.store(seen, SeqCst);
        } else {
            pause = LONGEST_RETRY_PAUSE.min(pause * 2);
        }
        timeout(pause, restarts.changed()).await.ok();
    }
}

/// Returns whether every file that was listed now has both copies.
async fn try_to_compare(shared: &Shared) -> bool {
    let outcome = Box::pin(compare_stores(shared)).await;
    outcome.inspect_err(|error| tracing::warn!(%error, "cannot compare the stores' files")).unwrap_or(false)
}

async fn compare_at_intervals(shared: &Shared) {
    let mut pause = LONGEST_PAUSE;
    loop {
        if timeout(pause, shared.ledger.stores.has_readmitted.notified()).await.is_ok() {
            pause = TICK;
            continue;
        }
        try_to_compare(shared).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// It takes one table at a time, so that only that table's listings are in memory.
async fn compare_stores(shared: &Shared) -> Result<bool> {
    // Deletions must not wait behind a copy that waits for a lost store.
    let storage = shared.files.storage.clone().giving_up_on_lost_stores(Duration::ZERO);
    let mut is_complete = true;
    for folder in storage.list_folders(TABLES_FOLDER).await? {
        is_complete &= compare_folder(shared, &storage, &folder).await?;
    }
    Ok(compare_folder(shared, &storage, HISTORY_FOLDER).await? && is_complete)
}

async fn compare_folder(shared: &Shared, storage: &Storage, folder: &str) -> Result<bool> {
    let ledger = &shared.ledger;
    if ledger.stores.has_absences() {
        return Ok(false);
    }
    let listings = list_each(storage, folder).await?;
    let suspected = missing_copies(storage, &listings, |_| Freshness::Current);
    if suspected.is_empty() && spare_copies(storage, &listings).is_empty() {
        return Ok(true);
    }
    // Most of those files were just being written or deleted, and need no help.
    sleep(TICK).await;
    let mut missing = Vec::new();
    for copy in suspected {
        if copy.is_still_missing(storage).await? {
            missing.push(copy);
        }
    }
    // An old disk would list deleted files, and they must not be copied.
    ledger.stores.check(ledger.root().checkpoint()).await?;
    if ledger.stores.has_absences() {
        return Ok(false);
    }
    // A successor's deletions do not wait for us.
    ledger.confirm_current().await?;
    let is_complete = copy_all(storage, &missing).await?.is_ok();
    Ok(delete_stand_ins(storage, &[folder], |_| true, ledger.confirm_current()).await? && is_complete)
}
