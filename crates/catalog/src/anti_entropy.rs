//! Compares the stores' listings from time to time, and leaves each file on its two holders and nowhere else.
//!
//! A request that was given up may still be served: the kernel goes on sending it, and a store that hung goes on with it.
//! So a write or a deletion can reach one store after that store has caught up. A writer that finds a store slow also
//! asks a third, and all three may take the file. No single listing sees the last of these, so we look again and again
//! after a readmission, each time waiting twice as long.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::{HISTORY_FOLDER, MAX_PLACES, Storage, TABLES_FOLDER};
use tokio::time::{sleep, timeout};

use crate::Shared;
use crate::copies::{
    Freshness, copy_if_there_is_room, delete_stand_ins, list_each, missing_copies, spare_copies,
};
use crate::sweep::TICK;

const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);

pub(crate) async fn keep_comparing(shared: Arc<Shared>) {
    let mut pause = LONGEST_PAUSE;
    loop {
        if timeout(pause, shared.ledger.stores.has_readmitted.notified()).await.is_ok() {
            pause = TICK;
            continue;
        }
        if let Err(error) = Box::pin(compare_stores(&shared)).await {
            tracing::warn!(%error, "cannot compare the stores' files");
        }
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// It takes one table at a time, so that only that table's listings are in memory.
async fn compare_stores(shared: &Shared) -> Result<()> {
    // Deletions must not wait behind a copy that waits for a lost store.
    let storage = shared.files.storage.clone().giving_up_on_lost_stores(Duration::ZERO);
    // With fewer stores, no write goes on without one of them.
    if storage.store_count() < MAX_PLACES {
        return Ok(());
    }
    for folder in storage.list_folders(TABLES_FOLDER).await? {
        compare_folder(shared, &storage, &folder).await?;
    }
    compare_folder(shared, &storage, HISTORY_FOLDER).await
}

async fn compare_folder(shared: &Shared, storage: &Storage, folder: &str) -> Result<()> {
    let ledger = &shared.ledger;
    let has_an_absent_store = || (0..storage.store_count()).any(|position| ledger.stores.is_absent(position));
    if has_an_absent_store() {
        return Ok(());
    }
    let listings = list_each(storage, folder).await?;
    let suspected = missing_copies(storage, &listings, |_| Freshness::Current);
    if suspected.is_empty() && spare_copies(storage, &listings).is_empty() {
        return Ok(());
    }
    // Most of those files were just being written or deleted, and need no help.
    sleep(TICK).await;
    let mut missing = Vec::new();
    for copy in suspected {
        if storage.store(copy.to).find(copy.path).await?.is_none() {
            missing.push(copy);
        }
    }
    // An old disk would list deleted files, and they must not be copied.
    ledger.stores.check(ledger.root().checkpoint()).await?;
    if has_an_absent_store() {
        return Ok(());
    }
    // A successor's deletions do not wait for us.
    ledger.confirm_current().await?;
    copy_if_there_is_room(storage, &missing).await?;
    delete_stand_ins(storage, &[folder], |_| true, ledger.confirm_current()).await
}
