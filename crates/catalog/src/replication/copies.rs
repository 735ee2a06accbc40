//! Compares the stores' listings, and moves files until each is on its two holders and nowhere else.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER, may_be_reused};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::replication::soundness::{
    Examined, Soundness, copies_differ, is_unsound, unless_unsound, were_written_alike,
};

/// The folders whose files have two copies.
pub(crate) const COPIED_FOLDERS: &[&str] = &[TABLES_FOLDER, HISTORY_FOLDER];
/// Each holds up to about 15 MiB.
pub(crate) const CONCURRENT_COPIES: usize = 16;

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
    pub may_be_outdated: bool,
    /// For another tool's file, the other holder, if that has it too and is as fresh as the store at `from`.
    pub twin: Option<usize>,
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
        if begin_alike(storage, from, to, &path, bytes).await? {
            listings[to].remove(&path);
        }
    }
    Ok(listings)
}

/// Whether the stores at two positions were given the same first `bytes` bytes for `path`.
pub(crate) async fn begin_alike(
    storage: &Storage,
    one: usize,
    other: usize,
    path: &str,
    bytes: u64,
) -> Result<bool> {
    if were_written_alike(storage, one, other, path).await? {
        return Ok(true);
    }
    let are_alike = storage.store(one).begins_like(&storage.store(other), path, bytes).await;
    Ok(unless_unsound(are_alike)? == Some(true))
}

impl MissingCopy<'_> {
    /// Whether the store at `to` still lacks the file, or its end.
    pub async fn is_still_missing(&self, storage: &Storage) -> Result<bool> {
        let store = storage.store(self.to);
        if store.find(self.path).await?.is_none() {
            return Ok(true);
        }
        let last_byte = store.get_range(self.path, self.bytes.saturating_sub(1)..self.bytes).await;
        Ok(unless_unsound(last_byte)?.is_none())
    }

    /// The new copy's checksums will not be late, so damage that late ones hide must not be copied.
    async fn best_source(&self, storage: &Storage) -> Result<usize> {
        let Some(twin) = self.twin else { return Ok(self.from) };
        if !storage.store(self.from).fingerprint(self.path).await?.is_some_and(|own| own.is_late) {
            return Ok(self.from);
        }
        let source = Examined::read(storage, self.from, self.path).await?;
        match Examined::read(storage, twin, self.path).await? {
            other if other.overrules(&source) => Ok(twin),
            other if source.is_contradicted_by(&other) => Err(copies_differ(self.path)),
            _ => Ok(self.from),
        }
    }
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
            // Our own files never change, so one of the two is damaged. `copy` finds out which.
            Some(&held_bytes) => held_bytes < bytes,
        };
        let is_twin = |&other: &usize| {
            other != from && freshness(other) == freshness(from) && listings[other].contains_key(path)
        };
        let twin = storage.holders_of(path).find(is_twin).filter(|_| may_be_reused(path));
        let targets = storage.holders_of(path).filter(is_needed_by);
        copies.extend(targets.map(|to| MissingCopy {
            from,
            to,
            path,
            bytes,
            may_be_outdated: may_be_reused(path) && freshness(to) < freshness(from),
            twin,
        }));
    }
    copies
}

/// What the new disk of the excluded store at `position` lacks, if it holds the files in `held`.
pub(crate) fn copies_for_refill<'a>(
    storage: &Storage,
    listings: &'a [Listing],
    position: usize,
    held: &Listing,
) -> Vec<MissingCopy<'a>> {
    let paths: HashSet<_> = listings.iter().flat_map(Listing::keys).collect();
    let copy = |path: &'a String| {
        let places = storage.places_of(path);
        // The other holder comes before the third place, since a stand-in that was left over may be of an earlier file.
        let (from, bytes) = places.iter().find_map(|&from| Some((from, *listings[from].get(path)?)))?;
        let is_needed = places[..2].contains(&position) && held.get(path) < Some(&bytes);
        is_needed.then_some(MissingCopy {
            from,
            to: position,
            path,
            bytes,
            may_be_outdated: false,
            twin: None,
        })
    };
    paths.into_iter().filter_map(copy).collect()
}

/// Makes all the `copies` that can be made. If a store is full, or a source is damaged, it goes on with the others, and
/// the inner result says so. Only a coordinator that serves can make room, or drop a damaged table.
///
/// A store leaves more room free beside large files than beside small ones, so the largest go first. An unfinished
/// upload takes room too, so a copy that finds none among others is tried again alone. None is then still under way,
/// to land after the caller has taken them back.
pub(crate) async fn copy_all(storage: &Storage, copies: &[MissingCopy<'_>]) -> Result<Result<()>> {
    if !copies.is_empty() {
        tracing::warn!(files = copies.len(), "copying files to the stores that lack them");
    }
    let mut copies: Vec<_> = copies.iter().collect();
    copies.sort_by_key(|missing| Reverse(missing.bytes));
    let mut full_stores = HashSet::new();
    let mut shortfall = Ok(());
    for group in copies.chunks(CONCURRENT_COPIES) {
        let mut group = group.to_vec();
        group.retain(|missing| !full_stores.contains(&missing.to));
        let _pause = storage.pause_deletions().await;
        let outcomes = join_all(group.iter().map(|missing| copy(storage, missing))).await;
        for (missing, mut outcome) in group.iter().zip(outcomes) {
            if lacks_room(&outcome) && !full_stores.contains(&missing.to) {
                outcome = copy_alone(storage, missing).await;
            }
            let Err(error) = outcome else { continue };
            if error.kind == ErrorKind::DiskFull {
                full_stores.insert(missing.to);
            } else if !is_unsound(&error) {
                return Err(error);
            }
            tracing::warn!(%error, path = missing.path, "some files have only one copy");
            if !lacks_room(&shortfall) {
                shortfall = Err(error);
            }
        }
    }
    Ok(shortfall)
}

pub(crate) fn lacks_room(outcome: &Result<()>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::DiskFull)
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

/// Fills an absence. A copy that is there already is replaced only on proof.
async fn copy(storage: &Storage, missing: &MissingCopy<'_>) -> Result<()> {
    let outcome = Box::pin(try_to_copy(storage, missing)).await;
    if outcome.as_ref().is_err_and(is_unsound) {
        // The repair looks at every place of the file.
        storage.add_suspects([missing.path.to_owned()]);
    }
    outcome
}

async fn try_to_copy(storage: &Storage, missing: &MissingCopy<'_>) -> Result<()> {
    let (from, to, path) = (missing.best_source(storage).await?, missing.to, missing.path);
    if storage.store(to).find(path).await?.is_some() {
        let source = Examined::read(storage, from, path).await?;
        let held = Examined::read(storage, to, path).await?;
        if source.soundness != Soundness::Missing && held.may_replace(&source).await? {
            return Err(ErrorKind::Corrupt.with(format!("{path} is damaged on store {}", from + 1)));
        }
        if !source.may_replace(&held).await? {
            return Ok(());
        }
    }
    match storage.copy_between(from, to, path).await {
        Err(error) if is_unsound(&error) => match Examined::read(storage, from, path).await?.soundness {
            // It was waste, and is being swept.
            Soundness::Missing => Ok(()),
            Soundness::Refused => Err(error),
            // Our unfinished upload has gone.
            _ => Err(ErrorKind::Conflict.with(format!("the copy of {path} was cut short: {error}"))),
        },
        outcome => outcome.map(drop),
    }
}
