//! Gives a store that has come back old or empty the files that it lacks, from its two neighbours in the list.
//!
//! It happens between a takeover and the first answer, so no write that could still commit is under way. A store's
//! mark is raised last, and only if the store has not restarted meanwhile, so an interrupted run is simply repeated.
//! It also loses the files that were deleted while its disk was away.
//!
//! If a store that is not behind has a mark that is in doubt, as after a restore, any store may lack files. Each is then
//! given those that only its neighbours have, but for the waste on a store that is behind.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use crossdock_datafile::Reader;
use crossdock_protocol::{Epoch, ErrorKind, Result};
use crossdock_storage::{HISTORY_FOLDER, Storage, TABLES_FOLDER};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::expiry::unless_gone;
use crate::files::{Files, METADATA_SUFFIX};
use crate::foreign_files::FileSet;
use crate::root::Root;
use crate::root_store::RootStore;
use crate::stores::{self, Mark, Marks, Sequence};
use crate::sweep::Chore;
use crate::{Catalog, Shared, outline, reused_names};

/// Each holds up to about 15 MiB.
const CONCURRENT_COPIES: usize = 16;

/// The size of each file in a folder of one store, by path.
type Listing = HashMap<String, u64>;

/// Returns the sequence that every mark has then reached.
pub(crate) async fn run(storage: &Storage, root: &Root) -> Result<Sequence> {
    let marks = Marks::read(storage).await?;
    let is_behind = stores_behind(&marks, root)?;
    let count = is_behind.len();
    let doubts_all =
        marks.in_doubt().iter().zip(&is_behind).any(|(&is_in_doubt, &is_behind)| is_in_doubt && !is_behind);
    let mut pending = Vec::new();
    for position in (0..count).filter(|&position| is_behind[position] || doubts_all) {
        let version = match &marks.0[position] {
            Some((_, version)) => version.clone(),
            None => {
                Mark::new(position, count, None, root.checkpoint())
                    .write(&storage.store(position), None)
                    .await?
            }
        };
        pending.push((position, version));
    }
    copy_history(storage).await?;
    if count > 1 && !pending.is_empty() {
        let before = Marks::read(storage).await?;
        let check_unchanged = async || {
            let now = Marks::read(storage).await?;
            let is_same =
                stores_behind(&now, root)? == is_behind && now.incarnations() == before.incarnations();
            is_same
                .then_some(())
                .ok_or_else(|| ErrorKind::Conflict.with("a store has changed while it was read"))
        };
        let listings = list_each(storage, TABLES_FOLDER).await?;
        check_unchanged().await?;
        let (needed, mut others): (Vec<_>, Vec<_>) =
            missing_copies(storage, &listings, &is_behind).into_iter().partition(|copy| is_behind[copy.to]);
        let surplus = others.extract_if(.., |copy| is_behind[copy.from]).collect();
        if !doubts_all {
            others.clear();
        }
        others.extend(delete_waste(storage, root, surplus).await?);
        copy_all(storage, &needed).await?;
        if !copy_if_there_is_room(storage, &others).await? {
            pending.retain(|&(position, _)| is_behind[position]);
        }
        check_unchanged().await?;
    }
    let caught_up = Sequence::first_of(root.epoch);
    for (position, version) in pending {
        let mark = Mark::new(position, count, Some(caught_up), root.checkpoint()).compared(&version);
        mark.write(&storage.store(position), Some(&version)).await?;
    }
    Ok(root.sequence.unwrap_or(caught_up))
}

/// Says of each store whether it may lack files of `root`. Fails if some file may be on no store at all.
pub(crate) fn stores_behind(marks: &Marks, root: &Root) -> Result<Vec<bool>> {
    marks.check_places(root.cluster)?;
    let marks: Vec<_> = marks.0.iter().map(|found| found.as_ref().map(|(mark, _)| mark)).collect();
    let count = marks.len();
    let required = Some(root.sequence.unwrap_or(Sequence::first_of(root.epoch)));
    let is_behind = |position: usize| marks[position].and_then(|mark| mark.sequence) < required;
    let has_lost_the_only_copy = |&position: &usize| match root.sequence {
        // The cluster is being founded.
        _ if root.epoch == Epoch(0) || root.sequence == Some(Sequence::first_of(Epoch(0))) => false,
        Some(_) => is_behind(position) && is_behind((position + 1) % count),
        // An earlier version kept one copy of each file.
        None => marks[position].is_none_or(|mark| position > 0 && mark.revision < root.marked_revision),
    };
    match (0..count).find(has_lost_the_only_copy) {
        Some(position) if marks[position].is_none() => {
            Err(crossdock_commit::errors::lost(position, root.cluster))
        }
        Some(position) => Err(stores::gone_back(position)),
        None => Ok((0..count).map(is_behind).collect()),
    }
}

impl Catalog {
    /// Fails with `StoreLostData` if a store was given a copy of its folder while we serve, and that lacks a file of
    /// some table. The next takeover finds its mark in doubt.
    pub(crate) async fn check_moved_stores(&self) -> Result<()> {
        let (storage, stores) = (&self.shared.files.storage, &self.shared.ledger.stores);
        let moved = stores.moved.lock().clone();
        if moved.is_empty() || storage.store_count() == 1 {
            return Ok(());
        }
        let listings = list_each(storage, TABLES_FOLDER).await?;
        for missing in missing_copies(storage, &listings, &vec![false; listings.len()]) {
            if moved.contains_key(&missing.to) && self.is_still_missed(&missing).await? {
                return Err(stores::gone_back(missing.to));
            }
        }
        stores.moved.lock().retain(|position, incarnation| moved.get(position) != Some(incarnation));
        Ok(())
    }

    /// Files are being written and deleted meanwhile. Only those that are committed must have both copies.
    async fn is_still_missed(&self, missing: &MissingCopy<'_>) -> Result<bool> {
        let (storage, path) = (&self.shared.files.storage, missing.path);
        // The table's metadata may be what was cut short.
        let live = unless_gone(self.live_files_in(table_folder_of(path)).await)?;
        if live.is_some_and(|live| live.is_none_or(|live| !live.contains(&storage.url_of(path)))) {
            return Ok(false);
        }
        Ok(storage.store(missing.to).find(path).await?.is_none_or(|file| file.bytes < missing.bytes))
    }
}

/// A store that restarts may have lost files of the audit trail, though its mark is up to date.
pub(crate) async fn keep_history_copied(shared: Arc<Shared>) {
    loop {
        shared.ledger.until_a_store_restarts().await;
        if let Err(error) = copy_history(&shared.files.storage).await {
            tracing::warn!(%error, "cannot compare the copies of the audit trail");
        }
    }
}

impl Catalog {
    /// Gives each store the files of the audit trail that it lacks.
    pub async fn copy_history(&self) -> Result<()> {
        copy_history(&self.shared.files.storage).await
    }
}

/// The audit trail is written without commits, so the marks say nothing of it.
async fn copy_history(storage: &Storage) -> Result<()> {
    if storage.store_count() == 1 {
        return Ok(());
    }
    let listings = list_each(storage, HISTORY_FOLDER).await?;
    let copies = missing_copies(storage, &listings, &vec![false; listings.len()]);
    copy_if_there_is_room(storage, &copies).await.map(drop)
}

/// An earlier version kept one copy of each file, and cannot open the root once we have taken it over. So the second
/// copies are made before that. If they do not fit, they are taken back, with those of any try that was cut short.
pub(crate) async fn make_second_copies(storage: &Storage) -> Result<()> {
    let listings = list_each(storage, TABLES_FOLDER).await?;
    let mut copies = missing_copies(storage, &listings, &vec![false; listings.len()]);
    copies.retain(|copy| !listings[copy.to].contains_key(copy.path));
    match copy_all(storage, &copies).await {
        Err(error) if error.kind == ErrorKind::DiskFull => {
            let is_still_earlier =
                RootStore::new(storage).read_first().await?.is_some_and(|root| root.sequence.is_none());
            let made = copies.iter().map(|copy| (copy.to, copy.path));
            for (position, path) in made.chain(second_copies(storage, &listings)).filter(|_| is_still_earlier)
            {
                storage.store(position).delete(path).await?;
            }
            Err(error.context("cannot give each file a second copy").with_hint(
                "The catalog is unchanged. Start the earlier version, and make room by dropping tables or with larger disks.",
            ))
        }
        outcome => outcome,
    }
}

/// The store and the path of each copy of a file that is also, whole, on the one store where an earlier version kept it.
fn second_copies<'a>(storage: &Storage, listings: &'a [Listing]) -> Vec<(usize, &'a str)> {
    let mut copies = Vec::new();
    for (position, listing) in listings.iter().enumerate() {
        for (path, bytes) in listing {
            let home = storage.holders_of(path).next().filter(|&home| home != position);
            if home.is_some_and(|home| listings[home].get(path) >= Some(bytes)) {
                copies.push((position, path.as_str()));
            }
        }
    }
    copies
}

/// A copy that was cut short is left out, as if it were missing.
async fn list_each(storage: &Storage, folder: &str) -> Result<Vec<Listing>> {
    let listings = storage.each_store().map(|store| async move {
        let files = store.list(folder).await?.into_iter();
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

/// `surplus` are the files that a store which is behind has, and its neighbour lacks. Most have been deleted there as
/// waste. Returns those that a table needs all the same, which the neighbour must have lost.
async fn delete_waste<'a>(
    storage: &Storage,
    root: &Root,
    surplus: Vec<MissingCopy<'a>>,
) -> Result<Vec<MissingCopy<'a>>> {
    let files = Files::new(storage.clone(), Reader::new(storage.clone(), 0));
    let mut by_table: HashMap<_, Vec<_>> = HashMap::new();
    for copy in surplus {
        by_table.entry(table_folder_of(copy.path)).or_default().push(copy);
    }
    let (mut needed, mut waste) = (Vec::new(), Vec::new());
    for (folder, mut copies) in by_table {
        let kept = kept_files(&files, root, folder).await?;
        let is_kept = |path: &str| {
            kept.as_ref().is_none_or(|kept| kept.iter().any(|set| set.contains(&storage.url_of(path))))
        };
        let is_needed = |path: &str| is_kept(path) || list_beside(path).is_some_and(|list| is_kept(&list));
        needed.extend(copies.extract_if(.., |copy| is_needed(copy.path)));
        waste.extend(copies.iter().map(|copy| (storage.store(copy.from), copy.path.to_owned())));
    }
    let confirm = async { RootStore::new(storage).check_still_stored(root).await };
    reused_names::delete(waste, confirm).await.map(|_| needed)
}

/// The URLs of the files in a table's `folder` that may yet be read, or `None` if any of them may be.
async fn kept_files(files: &Files, root: &Root, folder: &str) -> Result<Option<Vec<Arc<FileSet>>>> {
    if matches!(root.chores.get(folder), Some(Chore::Unregistered { .. })) {
        return Ok(None);
    }
    let read = async |metadata: &str| match FileSet::of_table(files, metadata).await {
        Err(error) if error.kind == ErrorKind::StoreUnavailable => Err(error),
        live => Ok(live.ok()),
    };
    let mut kept = Vec::new();
    if let Some(pointer) = root.pointer_in(folder) {
        let Some(live) = read(&pointer.metadata).await? else { return Ok(None) };
        kept.push(live);
    }
    // The sweeper has yet to finish these expiries. If it has begun, the earlier versions cannot be read.
    for (before, chore) in &root.chores {
        if let Chore::Expired { table_folder, successor, .. } = chore
            && table_folder == folder
        {
            let urls = [before, successor].map(|path| files.storage.url_of(path));
            kept.push(Arc::new(FileSet::of(urls.iter().map(String::as_str))));
            kept.extend(read(before).await?);
        }
    }
    Ok(Some(kept))
}

/// The manifest list that an outline or a metadata file is named after, and that it lasts as long as.
fn list_beside(path: &str) -> Option<String> {
    let stem = path.strip_suffix(outline::SUFFIX).or_else(|| path.strip_suffix(METADATA_SUFFIX))?;
    Some(format!("{stem}avro"))
}

fn table_folder_of(path: &str) -> &str {
    path.match_indices('/').nth(1).map_or(path, |(end, _)| &path[..end])
}

/// A file that the store at `to` should hold, as the one at `from` has it.
struct MissingCopy<'a> {
    from: usize,
    to: usize,
    path: &'a str,
    bytes: u64,
}

fn missing_copies<'a>(
    storage: &Storage,
    listings: &'a [Listing],
    is_behind: &[bool],
) -> Vec<MissingCopy<'a>> {
    let mut copies = Vec::new();
    for (from, listing) in listings.iter().enumerate() {
        for (path, &bytes) in listing {
            let is_needed_by = |&to: &usize| match listings[to].get(path) {
                None => true,
                Some(_) if reused_names::may_be_reused(path) => is_behind[to] && !is_behind[from],
                // Our own files never change, so the shorter was cut short when its folder was copied.
                Some(&held_bytes) => held_bytes < bytes && (is_behind[to] || !is_behind[from]),
            };
            let targets = storage.holders_of(path).filter(is_needed_by);
            copies.extend(targets.map(|to| MissingCopy { from, to, path, bytes }));
        }
    }
    copies
}

/// A store leaves more room free beside large files than beside small ones, so the largest go first. An unfinished
/// upload takes room too, so a copy that finds none among others is tried again alone. None is then still under way,
/// to land after the caller has taken them back.
async fn copy_all(storage: &Storage, copies: &[MissingCopy<'_>]) -> Result<()> {
    if !copies.is_empty() {
        tracing::warn!(files = copies.len(), "copying files to the stores that lack them");
    }
    let mut copies: Vec<_> = copies.iter().collect();
    copies.sort_by_key(|missing| Reverse(missing.bytes));
    for group in copies.chunks(CONCURRENT_COPIES) {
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
async fn copy_if_there_is_room(storage: &Storage, copies: &[MissingCopy<'_>]) -> Result<bool> {
    match copy_all(storage, copies).await {
        Err(error) if error.kind == ErrorKind::DiskFull => {
            tracing::warn!(%error, "some files have only one copy");
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

async fn copy(storage: &Storage, missing: &MissingCopy<'_>) -> Result<()> {
    let &MissingCopy { from, to, path, bytes } = missing;
    match storage.copy_between(from, to, path, bytes).await {
        // Something is missing: either the file, which was waste that is being swept, or our unfinished upload.
        Err(error) if error.kind == ErrorKind::Corrupt => match storage.store(from).find(path).await? {
            None => Ok(()),
            Some(_) => Err(ErrorKind::Conflict.with(format!("the copy of {path} was cut short: {error}"))),
        },
        outcome => outcome,
    }
}
