//! Replaces a copy of a file that some node's read has found damaged, unreadable or missing.
//!
//! The source must be [proved right](crate::replication::soundness), and is checked again as it is copied. A deleted file cannot come
//! back: our own deletions wait for the repair, and the write replaces only the very copy that was found damaged.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::Storage;
use tokio::time::{Instant, sleep};

use crate::Shared;
use crate::garbage::sweep::TICK;
use crate::replication::soundness::{Examined, Soundness, copies_differ};

/// A file that cannot be repaired is reported by every read, and a repair reads all of it.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(60);

pub(crate) async fn keep_repairing(shared: Arc<Shared>) {
    // Deletions must not wait behind a repair that waits for a lost store.
    let storage = shared.files.storage.clone().giving_up_on_lost_stores(Duration::ZERO);
    let mut failures = HashMap::<String, Instant>::new();
    loop {
        sleep(TICK).await;
        failures.retain(|_, failed_at| failed_at.elapsed() < PAUSE_AFTER_A_FAILURE);
        for path in storage.take_suspects() {
            if !failures.contains_key(&path)
                && let Err(error) = Box::pin(repair(&shared, &storage, &path)).await
            {
                tracing::warn!(%error, path, "cannot repair a copy of a file");
                failures.insert(path, Instant::now());
            }
        }
    }
}

async fn repair(shared: &Shared, storage: &Storage, path: &str) -> Result<()> {
    let _pause = storage.pause_deletions().await;
    let holders: Vec<_> = storage.holders_of(path).collect();
    let mut replacements = Vec::new();
    let mut copies = Vec::new();
    for &holder in &holders {
        replacements.push(storage.store(holder).replacement(path).await?);
        copies.push(Examined::read(storage, holder, path).await?);
    }
    let is_spare = |place: &usize| !holders.contains(place) && !storage.is_excluded(*place);
    if copies.iter().all(|copy| copy.soundness < Soundness::Whole)
        && let Some(third) = storage.places_of(path).into_iter().find(is_spare)
    {
        let stand_in = Examined::read(storage, third, path).await?;
        if copies.iter().any(|copy| copy.is_same_file(&stand_in)) {
            copies.push(stand_in);
        } else if copies.iter().any(|copy| copy.soundness == Soundness::Missing)
            && copies.iter().any(|copy| copy.is_contradicted_by(&stand_in))
        {
            return Err(copies_differ(path));
        }
    }
    // A read may have met the damage just before an earlier repair.
    let mut is_settled = copies.iter().take(holders.len()).all(|copy| copy.agrees_with(&copies[0]));
    let are_current = !shared.ledger.stores.has_absences();
    let current_copies = &copies[..if are_current { holders.len() } else { 0 }];
    for ((holder, mut replacement), copy) in holders.into_iter().zip(replacements).zip(&copies) {
        let original = current_copies.iter().find(|source| source.overrules(copy));
        if original.is_some() {
            // An old disk may have an earlier file of this name.
            shared.ledger.stores.check(shared.ledger.root().checkpoint()).await?;
        }
        if let Some(source) = source_for(copy, &copies).await?.or(original) {
            source.send_to(&mut replacement).await?;
            // A successor's deletions do not wait for us.
            shared.ledger.confirm_current().await?;
            replacement.finish().await?;
            tracing::warn!(path, store = holder + 1, "repaired a damaged or missing copy");
            is_settled = true;
        }
    }
    is_settled.then_some(()).ok_or_else(|| ErrorKind::Corrupt.with("no copy can be proved whole"))
}

async fn source_for<'a>(copy: &Examined<'a>, copies: &'a [Examined<'a>]) -> Result<Option<&'a Examined<'a>>> {
    for source in copies {
        if source.may_replace(copy).await? {
            return Ok(Some(source));
        }
    }
    Ok(None)
}
