//! A mark on every store that says whose it is and where in the list it belongs.
//!
//! Objects are spread by their store's position, so an emptied, added, removed or moved store would
//! make tables look damaged or gone. A store may change its address, as long as it keeps its disk.

use crossdock_protocol::{ClusterId, Error, ErrorKind, Result};
use crossdock_storage::Storage;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

const PATH: &str = "catalog/store.json";

#[derive(Serialize, Deserialize)]
struct Mark {
    cluster: ClusterId,
    position: usize,
    stores: usize,
}

/// Leaves alone a store that already has a mark, for [`check`] to judge.
pub(crate) async fn mark(storage: &Storage, cluster: ClusterId) -> Result<()> {
    let stores = storage.store_count();
    for (position, store) in storage.each_store().enumerate() {
        let mark = serde_json::json!(Mark { cluster, position, stores }).to_string();
        match store.put_if_absent(PATH, mark.into()).await {
            Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// The cluster that any of the stores has served.
pub(crate) async fn any_cluster(storage: &Storage) -> Result<Option<ClusterId>> {
    Ok(read(storage).await?.into_iter().flatten().next().map(|mark| mark.cluster))
}

pub(crate) async fn check(storage: &Storage, cluster: ClusterId) -> Result<()> {
    let marks = read(storage).await?;
    for (position, mark) in marks.iter().enumerate() {
        let mark = mark.as_ref().ok_or_else(|| lost(position, cluster))?;
        if mark.cluster != cluster {
            return Err(foreign(position, mark.cluster, cluster));
        }
        if (mark.position, mark.stores) != (position, marks.len()) {
            return Err(refusal(format!(
                "the list of stores has changed: store {} of {} was store {} of {}",
                position + 1,
                marks.len(),
                mark.position + 1,
                mark.stores
            )));
        }
    }
    Ok(())
}

pub(crate) fn lost(position: usize, cluster: ClusterId) -> Error {
    refusal(format!(
        "store {} does not hold its part of cluster {cluster}: it came back empty, or the list of stores has changed",
        position + 1
    ))
}

pub(crate) fn foreign(position: usize, found: ClusterId, expected: ClusterId) -> Error {
    refusal(format!("store {} belongs to cluster {found}, not to cluster {expected}", position + 1))
}

fn refusal(message: String) -> Error {
    ErrorKind::Configuration.with(message).with_hint(
        "Give the same stores in the same order, each with its own folder. \
         To start a new cluster, give every node an empty folder.",
    )
}

async fn read(storage: &Storage) -> Result<Vec<Option<Mark>>> {
    let marks = storage.each_store().map(|store| async move {
        let mark = store.get_versioned(PATH).await?.map(|(bytes, _)| serde_json::from_slice(&bytes));
        mark.transpose().map_err(|error| ErrorKind::Corrupt.with(format!("{PATH} is damaged: {error}")))
    });
    try_join_all(marks).await
}
