//! Deletes the copies that a store should not keep: a file's third, and an earlier file under a name that was used again.
//! Neither goes before the copies that stay have been [examined](crate::replication::soundness).

use std::collections::HashSet;

use crossdock_protocol::Result;
use crossdock_storage::Storage;
use futures::future::try_join_all;

use crate::garbage::reused_names;
use crate::replication::copies::{CONCURRENT_COPIES, Listing, MissingCopy, begin_alike, list_each};
use crate::replication::soundness::{Examined, Soundness, were_written_alike};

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

/// Deletes the [spare copies](spare_copies) in `folders` from each store that `is_chosen`, but for those that a holder's
/// copy has yet to be repaired from. Returns whether none is kept for that. `confirm` must fail if we have been replaced.
pub(crate) async fn delete_stand_ins(
    storage: &Storage,
    folders: &[&str],
    is_chosen: impl Fn(usize) -> bool,
    confirm: impl Future<Output = Result<()>>,
) -> Result<bool> {
    let list = async || {
        let mut spares = Vec::new();
        for folder in folders {
            let listings = list_each(storage, folder).await?;
            spares.extend(
                spare_copies(storage, &listings).into_iter().map(|(third, path)| (third, path.to_owned())),
            );
        }
        Result::<_>::Ok(spares)
    };
    // The reads take long, so deletions are paused only afterwards.
    let mut spares = list().await?;
    spares.retain(|&(third, _)| is_chosen(third));
    let mut needless = HashSet::new();
    for group in spares.chunks(CONCURRENT_COPIES) {
        let verdicts =
            try_join_all(group.iter().map(|(third, path)| release_stand_in(storage, *third, path))).await?;
        needless.extend(group.iter().zip(verdicts).filter_map(|(spare, may_go)| may_go.then_some(spare)));
    }
    if needless.is_empty() {
        return Ok(spares.is_empty());
    }
    let _pause = storage.pause_deletions().await;
    let mut stand_ins = list().await?;
    stand_ins.retain(|spare| needless.contains(spare));
    let stand_ins = stand_ins.into_iter().map(|(third, path)| (storage.store(third), path)).collect();
    reused_names::delete(stand_ins, confirm).await?;
    Ok(needless.len() == spares.len())
}

/// Returns whether the copy on the `third` place of `path` may now be deleted.
async fn release_stand_in(storage: &Storage, third: usize, path: &str) -> Result<bool> {
    let mut unproved = Vec::new();
    for holder in storage.places_of(path).into_iter().take(2) {
        let copy = Examined::read(storage, holder, path).await?;
        unproved.extend((copy.soundness < Soundness::Whole).then_some(copy));
    }
    if unproved.is_empty() {
        return Ok(true);
    }
    let stand_in = Examined::read(storage, third, path).await?;
    unproved.retain(|copy| !copy.is_as_sound_as(&stand_in));
    if unproved.iter().any(|copy| copy.soundness == Soundness::Missing || copy.is_same_file(&stand_in)) {
        storage.add_suspects([path.to_owned()]);
        return Ok(false);
    }
    // It may be of an earlier file, so no read must fall back on it.
    if !unproved.is_empty() {
        set_aside(storage, third, path).await?;
    }
    Ok(true)
}

/// Deletes from the stores that are behind what may be earlier files under the names of these `copies`. A file that the
/// source has too stays. `confirm` must fail if we have been replaced.
pub(crate) async fn delete_outdated(
    storage: &Storage,
    copies: &[MissingCopy<'_>],
    confirm: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut outdated = Vec::new();
    for group in copies.chunks(CONCURRENT_COPIES) {
        let verdicts = try_join_all(group.iter().map(|missing| release_outdated(storage, missing))).await?;
        let released = group.iter().zip(verdicts).filter(|(_, may_go)| *may_go);
        outdated.extend(released.map(|(missing, _)| (storage.store(missing.to), missing.path.to_owned())));
    }
    reused_names::delete(outdated, confirm).await.map(drop)
}

/// Returns whether the store at `to` holds another file than the source, which may now be deleted.
async fn release_outdated(storage: &Storage, missing: &MissingCopy<'_>) -> Result<bool> {
    let &MissingCopy { from, to, path, bytes, may_be_outdated, .. } = missing;
    if !may_be_outdated {
        return Ok(false);
    }
    let Some(held) = storage.store(to).find(path).await? else { return Ok(false) };
    let is_same_file = match held.bytes == bytes {
        true => begin_alike(storage, from, to, path, bytes).await?,
        false => were_written_alike(storage, from, to, path).await?,
    };
    if is_same_file {
        return Ok(false);
    }
    let source = Examined::read(storage, from, path).await?;
    if !source.is_as_sound_as(&Examined::read(storage, to, path).await?) {
        set_aside(storage, to, path).await?;
    }
    Ok(true)
}

async fn set_aside(storage: &Storage, position: usize, path: &str) -> Result<()> {
    tracing::warn!(
        path,
        store = position + 1,
        "a file is damaged, and what may be an earlier one of its name is set aside"
    );
    reused_names::copy_aside(&storage.store(position), path).await
}
