//! Compares the stores' listings, and moves files until each is on its two holders and nowhere else.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER, may_be_reused};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::expiry::unless_gone;
use crate::repair::is_proved_whole;
use crate::reused_names;

/// The folders whose files have two copies.
pub(crate) const COPIED_FOLDERS: &[&str] = &[TABLES_FOLDER, HISTORY_FOLDER];
/// Each holds up to about 15 MiB.
const CONCURRENT_COPIES: usize = 16;

/// The size of each file in a folder of one store, by path.
pub(crate) type Listing = HashMap<String, u64>;

/// How far a store's files can be trusted, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Freshness {
    /// The store has an old or empty disk, so it may have missed any write or deletion.
    GoneBack,
    /// The store was excluded, and has its own disk. Each write that it missed left a stand-in on another store.
    WasAbsent,
    Current,
}

/// A file that the store at `to` should hold, as the one at `from` has it.
pub(crate) struct MissingCopy<'a> {
    pub from: usize,
    pub to: usize,
    pub path: &'a str,
    pub bytes: u64,
    /// Whether the store at `to` may hold an earlier file of this name, which must go even if it is whole.
    may_be_outdated: bool,
}

/// A copy that was cut short is left out, as if it were missing. So is all that an excluded store holds.
pub(crate) async fn list_each(storage: &Storage, folder: &str) -> Result<Vec<Listing>> {
    let listings = (0..storage.store_count()).map(|position| async move {
        if storage.is_excluded(position) {
            return Ok(Listing::new());
        }
        let files = storage.store(position).list(folder).await?.into_iter();
        Result::<Listing>::Ok(files.map(|file| (file.path, file.bytes)).collect())
    });
    let mut listings = try_join_all(listings).await?;
    let mut shorter = Vec::new();
    for (from, listing) in listings.iter().enumerate() {
        for (path, bytes) in listing {
            let is_shorter = |&to: &usize| listings[to].get(path).is_some_and(|held| held < bytes);
            shorter.extend(storage.holders_of(path).filter(is_shorter).map(|to| (from, to, path.clone())));
        }
    }
    for (from, to, path) in shorter {
        let Some(&bytes) = listings[to].get(&path) else { continue };
        // Otherwise, they may be two files that have had the same name.
        if unless_gone(storage.begin_alike(from, to, &path, bytes).await)? == Some(true) {
            listings[to].remove(&path);
        }
    }
    Ok(listings)
}

/// A store that is behind may hold an earlier file under a reusable name, so the source is the freshest store that has it.
pub(crate) fn missing_copies<'a>(
    storage: &Storage,
    listings: &'a [Listing],
    freshness: impl Fn(usize) -> Freshness,
) -> Vec<MissingCopy<'a>> {
    let paths: HashSet<_> = listings.iter().flat_map(Listing::keys).collect();
    let has_gone_back = |position| freshness(position) == Freshness::GoneBack;
    let mut copies = Vec::new();
    for path in paths {
        let places = storage.places_of(path);
        let third = places.get(2).copied();
        // A stand-in goes to the store that it stood in for, in case it is the only sound copy. But a lost disk is
        // refilled from the other holder, since a stand-in that was left over may be of an earlier file.
        let is_refill = may_be_reused(path) && storage.holders_of(path).any(has_gone_back);
        let rank = |&(from, bytes): &(usize, u64)| {
            let is_stand_in = Some(from) == third;
            (freshness(from), !(is_stand_in && is_refill), bytes, is_stand_in)
        };
        let sources = places.into_iter().filter_map(|from| Some((from, *listings[from].get(path)?)));
        let Some((from, bytes)) = sources.max_by_key(rank) else { continue };
        let may_have_stood_in = |third: usize| listings[third].contains_key(path) || has_gone_back(third);
        let may_be_outdated = |to| has_gone_back(to) || third.is_some_and(may_have_stood_in);
        let is_needed_by = |&to: &usize| match listings[to].get(path) {
            None => true,
            Some(_) if may_be_reused(path) => freshness(to) < freshness(from) && may_be_outdated(to),
            // Our own files never change, so one of the two is damaged. `copy` keeps the shorter if that is whole.
            Some(&held_bytes) => held_bytes < bytes,
        };
        let targets = storage.holders_of(path).filter(is_needed_by);
        copies.extend(targets.map(|to| MissingCopy {
            from,
            to,
            path,
            bytes,
            may_be_outdated: may_be_reused(path) && freshness(to) < freshness(from),
        }));
    }
    copies
}

/// The store and the path of each copy that lies on its file's third place, although both holders have the file.
pub(crate) fn spare_copies<'a>(storage: &Storage, listings: &'a [Listing]) -> Vec<(usize, &'a str)> {
    let mut spares = Vec::new();
    for (position, listing) in listings.iter().enumerate() {
        let is_spare = |path: &&String| match storage.places_of(path)[..] {
            [home, second, third] => {
                third == position
                    && listings[home].contains_key(*path)
                    && listings[second].contains_key(*path)
            }
            _ => false,
        };
        spares.extend(listing.keys().filter(is_spare).map(|path| (position, path.as_str())));
    }
    spares
}

/// Deletes the [spare copies](spare_copies) in `folders` from each store that `is_chosen`.
/// `confirm` must fail if we have been replaced.
pub(crate) async fn delete_stand_ins(
    storage: &Storage,
    folders: &[&str],
    is_chosen: impl Fn(usize) -> bool,
    confirm: impl Future<Output = Result<()>>,
) -> Result<()> {
    let _pause = storage.pause_deletions().await;
    let mut stand_ins = Vec::new();
    for folder in folders {
        let listings = list_each(storage, folder).await?;
        let spares =
            spare_copies(storage, &listings).into_iter().filter(|&(position, _)| is_chosen(position));
        stand_ins.extend(spares.map(|(position, path)| (storage.store(position), path.to_owned())));
    }
    reused_names::delete(stand_ins, confirm).await.map(drop)
}

/// A store leaves more room free beside large files than beside small ones, so the largest go first. An unfinished
/// upload takes room too, so a copy that finds none among others is tried again alone. None is then still under way,
/// to land after the caller has taken them back.
pub(crate) async fn copy_all(storage: &Storage, copies: &[MissingCopy<'_>]) -> Result<()> {
    if !copies.is_empty() {
        tracing::warn!(files = copies.len(), "copying files to the stores that lack them");
    }
    let mut copies: Vec<_> = copies.iter().collect();
    copies.sort_by_key(|missing| Reverse(missing.bytes));
    for group in copies.chunks(CONCURRENT_COPIES) {
        let _pause = storage.pause_deletions().await;
        let outcomes = join_all(group.iter().map(|missing| copy(storage, missing))).await;
        for (missing, outcome) in group.iter().zip(outcomes) {
            match outcome {
                Err(error) if error.kind == ErrorKind::DiskFull => copy_alone(storage, missing).await?,
                outcome => outcome?,
            }
        }
    }
    Ok(())
}

/// The parts of uploads that were refused are removed in the background, so room may yet appear.
async fn copy_alone(storage: &Storage, missing: &MissingCopy<'_>) -> Result<()> {
    for _ in 0..3 {
        match copy(storage, missing).await {
            Err(error) if error.kind == ErrorKind::DiskFull => sleep(Duration::from_secs(1)).await,
            outcome => return outcome,
        }
    }
    copy(storage, missing).await
}

/// Returns whether there was. Only a coordinator that serves can make room.
pub(crate) async fn copy_if_there_is_room(storage: &Storage, copies: &[MissingCopy<'_>]) -> Result<bool> {
    match copy_all(storage, copies).await {
        Err(error) if error.kind == ErrorKind::DiskFull => {
            tracing::warn!(%error, "some files have only one copy");
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

async fn copy(storage: &Storage, missing: &MissingCopy<'_>) -> Result<()> {
    let &MissingCopy { from, to, path, may_be_outdated, .. } = missing;
    if !may_be_outdated && Box::pin(is_proved_whole(&storage.store(to), path)).await? {
        // Damage can lengthen a file too, so it may be the source that needs repair.
        storage.add_suspects([path.to_owned()]);
        return Ok(());
    }
    match storage.copy_between(from, to, path).await.map(drop) {
        // Something is missing: either the file, which was waste that is being swept, or our unfinished upload.
        Err(error) if error.kind == ErrorKind::Corrupt => match storage.store(from).find(path).await? {
            None => Ok(()),
            Some(_) => Err(ErrorKind::Conflict.with(format!("the copy of {path} was cut short: {error}"))),
        },
        outcome => outcome,
    }
}
