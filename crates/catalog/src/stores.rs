//! A mark on every store that says whose it is and where in the list it belongs.
//!
//! Objects are spread by their store's position, so an emptied, added, removed or moved store would
//! make tables look damaged or gone. A store may change its address, as long as it keeps its disk.
//!
//! Marks also follow the root's revision, a moment behind it, so that the stores vouch for each other:
//! see [`crate::rollback`].

use bytes::Bytes;
use crossdock_protocol::{ClusterId, Error, ErrorKind, Result};
use crossdock_storage::{Storage, Version};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{checksum, rollback};

const PATH: &str = "catalog/store.json";

#[derive(Serialize, Deserialize)]
struct Mark {
    cluster: ClusterId,
    position: usize,
    stores: usize,
    /// The root had reached this revision when the mark was written.
    #[serde(default)]
    revision: u64,
}

impl Mark {
    fn encode(&self) -> Bytes {
        checksum::add(serde_json::json!(self).to_string().as_bytes())
    }
}

/// What the marks say of a cluster, without its root.
pub(crate) struct Marked {
    pub cluster: ClusterId,
    pub latest_revision: u64,
}

/// Leaves alone a store that already has a mark, for [`check`] to judge.
pub(crate) async fn mark(storage: &Storage, cluster: ClusterId) -> Result<()> {
    let stores = storage.store_count();
    for (position, store) in storage.each_store().enumerate() {
        match store.put_if_absent(PATH, Mark { cluster, position, stores, revision: 0 }.encode()).await {
            Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// `None` if no store has served any cluster.
pub(crate) async fn survey(storage: &Storage) -> Result<Option<Marked>> {
    let marks = read(storage).await?;
    let Some(cluster) = marks.iter().flatten().map(|mark| mark.cluster).next() else { return Ok(None) };
    let revisions = marks.iter().flatten().filter(|mark| mark.cluster == cluster).map(|mark| mark.revision);
    Ok(Some(Marked { cluster, latest_revision: revisions.max().unwrap_or(0) }))
}

/// Raises the marks from `marked_revision` to `revision`. One that has fallen behind is left for [`check`] to find.
pub(crate) async fn advance(
    storage: &Storage,
    cluster: ClusterId,
    marked_revision: u64,
    revision: u64,
) -> Result<()> {
    // The first store has the root itself.
    let advances = storage.each_store().enumerate().skip(1).map(|(position, store)| async move {
        match read_one(&store).await? {
            Some((mark, _)) if mark.cluster == cluster && mark.revision >= revision => Ok(()),
            Some((mark, version)) if mark.cluster == cluster && mark.revision >= marked_revision => {
                store.put_if_unchanged(PATH, Mark { revision, ..mark }.encode(), &version).await.map(drop)
            }
            _ => Err(lost(position, cluster)),
        }
    });
    try_join_all(advances).await.map(drop)
}

/// Every mark has been at `marked_revision` or later. The root is at `revision`.
pub(crate) async fn check(
    storage: &Storage,
    cluster: ClusterId,
    marked_revision: u64,
    revision: u64,
) -> Result<()> {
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
        if position > 0 && mark.revision < marked_revision {
            return Err(rollback::refusal(position, mark.revision, marked_revision, revision));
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
    let marks = storage.each_store().map(|store| async move { read_one(&store).await });
    Ok(try_join_all(marks).await?.into_iter().map(|found| found.map(|(mark, _)| mark)).collect())
}

async fn read_one(store: &Storage) -> Result<Option<(Mark, Version)>> {
    let Some((bytes, version)) = store.get_versioned(PATH).await? else { return Ok(None) };
    let mark = serde_json::from_slice(&checksum::verify(PATH, bytes)?);
    let mark = mark.map_err(|error| ErrorKind::Corrupt.with(format!("{PATH} is damaged: {error}")))?;
    Ok(Some((mark, version)))
}
