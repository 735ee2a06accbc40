//! Shows the commit protocol's [`StoreList`] the real stores and their marks.

use crossdock_commit::errors::stray;
use crossdock_commit::{ListedStore, Obstacle, StoreAddress, StoreList};
use crossdock_protocol::{Checkpoint, Error, ErrorKind, Result};
use crossdock_storage::Storage;

use crate::replication::stores::{Mark, Marks};
use crate::root_driver::root_store::RootStore;

/// `marks` must have been read through `storage`, which has thus heard each store's address.
pub(crate) fn describe(storage: &Storage, marks: &Marks) -> StoreList {
    let describe_one = |(store, found): (Storage, &Option<_>)| {
        let address = match store.own_addresses().remove(0) {
            Some(address) => StoreAddress::Own(address),
            None if store.is_service() => StoreAddress::Service,
            None => StoreAddress::Untold,
        };
        let mark =
            found.as_ref().map(|(mark, version): &(Mark, _)| (mark.timeline, mark.record(storage, version)));
        ListedStore { address, mark }
    };
    StoreList(storage.each_store().zip(&marks.0).map(describe_one).collect())
}

/// Reads the marks, and judges the list by them. The inner error is a fault of the list.
pub(crate) async fn check(storage: &Storage) -> Result<(Marks, Result<Option<Obstacle>>)> {
    let check_once = async || {
        let marks = Marks::read(storage).await?;
        let places = marks.checkpoints().next().map_or(Ok(()), |mark| marks.check_places(mark.cluster));
        let verdict = places.and_then(|()| describe(storage, &marks).check());
        Ok((marks, verdict))
    };
    match check_once().await? {
        // One mark may have been read before `crossdock recover` forked it, and another after.
        (_, Err(_)) => check_once().await,
        passed => Ok(passed),
    }
}

/// Says why a standby that has this `memory` must not take over with this list, and changes nothing. It fails if a
/// store cannot be read.
pub async fn find_fault_in_store_list(
    storage: &Storage,
    memory: Option<Checkpoint>,
) -> Result<Option<Error>> {
    let marks = match check(storage).await? {
        (marks, Ok(None)) => marks,
        (_, Err(fault)) => return Ok(Some(fault)),
        (_, Ok(Some(obstacle))) => {
            let remedy = obstacle.remedy(&storage.urls().collect::<Vec<_>>().join(","));
            let message = format!("a coordinator with this list of stores would be {obstacle}");
            return Ok(Some(ErrorKind::Configuration.with(message).with_hint(remedy)));
        }
    };
    let Some(mark) = marks.checkpoints().next() else { return Ok(None) };
    let Some(memory) = memory.filter(|memory| !memory.shares_timeline_with(mark)) else { return Ok(None) };
    let survey = RootStore::new(storage).survey(vec![mark]).await?;
    Ok(survey.is_stray(memory).then(|| stray(mark, memory)))
}
