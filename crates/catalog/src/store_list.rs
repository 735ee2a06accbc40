//! Refuses a list of stores that mixes a cluster's stores with copies of them, as when a drill names one live store.
//!
//! A copy has its original's mark, so it passes for that store at a new address. But a store that has moved no longer
//! answers at its old one. So each takeover records its list in the root, and the next asks the addresses that it lacks.
//! The marks have the list too, since a store may know of a later one than a backup's root does.

use std::collections::BTreeSet;
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::Storage;
use futures::future::join_all;

use crate::root::Root;
use crate::root_store::RootStore;
use crate::stores::{Marks, incarnation_at_place};

/// The value with this key has the last coordinator's stores, with commas between them.
const ADDRESSES_KEY: &str = "store-addresses";
/// An earlier address that is silent for this long counts as given up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Only a list of several of our own stores can be mixed with a copy.
pub(crate) fn addresses_to_note(storage: &Storage) -> Option<String> {
    (storage.store_count() > 1 && !storage.is_service()).then(|| storage.urls().collect::<Vec<_>>().join(","))
}

impl Root {
    pub(crate) fn note_store_addresses(&mut self, storage: &Storage) {
        if let Some(addresses) = addresses_to_note(storage) {
            self.values.insert(ADDRESSES_KEY.to_owned(), addresses);
        }
    }
}

/// Says why a standby must not take over with this list, and changes nothing. It fails if a store cannot be read.
pub async fn find_fault_in_store_list(storage: &Storage) -> Result<Option<Error>> {
    let marks = Marks::read(storage).await?;
    let Some(mark) = marks.checkpoints().next() else { return Ok(None) };
    if let Err(fault) = marks.check_places(mark.cluster) {
        return Ok(Some(fault));
    }
    let survey = RootStore::new(storage).survey(Vec::new()).await?;
    let Some(root) = survey.latest() else { return Ok(None) };
    match check_stand_ins(storage, &marks, root, Spares::Refused).await {
        Err(fault) if fault.kind == ErrorKind::Configuration => Ok(Some(fault)),
        outcome => outcome.map(|()| None),
    }
}

/// Fails if `storage` has both a store that the coordinator of `root` used, and a copy of another that still runs.
pub(crate) async fn check_unmixed(storage: &Storage, marks: &Marks, root: &Root) -> Result<()> {
    check_stand_ins(storage, marks, root, Spares::Allowed).await
}

/// Whether an empty store may replace one that still runs. A standby's takeover is nobody's decision, so there it may not.
#[derive(Clone, Copy, PartialEq)]
enum Spares {
    Allowed,
    Refused,
}

async fn check_stand_ins(storage: &Storage, marks: &Marks, root: &Root, spares: Spares) -> Result<()> {
    let in_marks = marks.0.iter().flatten().filter_map(|(mark, _)| mark.addresses.as_ref());
    let lists: BTreeSet<_> = in_marks.chain(root.values.get(ADDRESSES_KEY)).collect();
    if lists.is_empty() && addresses_to_note(storage).is_some() {
        return check_folders(storage, marks);
    }
    for earlier in lists {
        check_against(earlier, storage, marks, root, spares).await?;
    }
    Ok(())
}

/// Earlier versions noted no addresses. So nobody can be asked whether a copy's original still runs.
fn check_folders(storage: &Storage, marks: &Marks) -> Result<()> {
    let find = |is_copy| storage.urls().zip(marks.on_copies()).find(|(_, found)| *found == Some(is_copy));
    let Some(((own, _), (copy, _))) = find(false).zip(find(true)) else { return Ok(()) };
    Err(mixed(own, &format!("{copy} has a folder that was copied or moved")).with_hint(
        "A drill must list only its own stores. If a store has moved, start the earlier release once with this \
         list, or start every store on a copy of its folder.",
    ))
}

fn mixed(own: &str, other: &str) -> Error {
    ErrorKind::Configuration.with(format!(
        "the list of stores mixes a cluster with a copy of it: {own} is the cluster's own, but {other}"
    ))
}

async fn check_against(
    earlier: &str,
    storage: &Storage,
    marks: &Marks,
    root: &Root,
    spares: Spares,
) -> Result<()> {
    let addresses: Vec<_> = storage.urls().zip(earlier.split(',')).collect();
    let listed = &marks.incarnations();
    let questions = addresses.iter().enumerate().map(|(position, &(given, earlier))| async move {
        // A store without a mark is an empty replacement, and no copy.
        if marks.0[position].is_none() && (given == earlier || spares == Spares::Allowed) {
            return None;
        }
        if given == earlier {
            return Some(Relation::Same);
        }
        let original = storage.connect_beside(earlier).ok()?;
        let question = incarnation_at_place(&original, root.cluster, position, listed.len());
        let answer = crossdock_resources::timeout_unpaused(ANSWER_TIMEOUT, question).await??;
        Some(if listed[position] == Some(answer) { Relation::Same } else { Relation::Copy })
    });
    let relations = join_all(questions.collect::<Vec<_>>()).await;
    let find = |relation| relations.iter().position(|found| *found == Some(relation));
    let Some((same, copy)) = find(Relation::Same).zip(find(Relation::Copy)) else { return Ok(()) };
    if Marks::read(storage).await?.incarnations() != *listed {
        return Err(ErrorKind::StoreUnavailable.with("a store has restarted while the list was checked"));
    }
    let (given, original) = addresses[copy];
    Err(mixed(addresses[same].0, &format!("{given} stands in for {original}, which still runs"))
        .with_hint("A drill must list only its own stores. To move a store, stop it at its old address."))
}

/// How a listed store relates to the one that answers at the earlier address of its position.
#[derive(Clone, Copy, PartialEq)]
enum Relation {
    Same,
    Copy,
}
