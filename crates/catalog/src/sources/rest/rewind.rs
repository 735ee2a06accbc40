//! Finds the snapshot that an attached table had when a transaction took its own.
//!
//! The table's log dates each commit by its writer's clock. A wrong clock must not hide a commit that came before the
//! transaction. So a commit is left out only with proof that it came later: either this coordinator sent it later, or
//! the store received its manifest list later, by the store's own clock. Nor may a wrong clock, or a slow commit, show
//! a change that came after. So the store must also have received the files of the version that is read beforehand.

use std::collections::VecDeque;
use std::iter::successors;
use std::time::{Duration, Instant};

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::clock::Reading;
use iceberg::spec::{SnapshotRef, TableMetadata};
use parking_lot::Mutex;

use super::Client;
use crate::files::Files;
use crate::history::milliseconds_of;
use crate::names::quoted;
use crate::sources::pins::{Moment, changed_since_snapshot};

/// HTTP cuts the date of an answer to whole seconds.
const DATE_PRECISION: Duration = Duration::from_secs(1);
const REMEMBERED_COMMITS: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Rewound {
    /// The name means now what it meant then.
    Unchanged,
    /// The snapshot that was current then, if the table had one.
    To(Option<i64>),
}

/// The ids of the latest snapshots that this coordinator sent to a catalog, and when it first sent each.
#[derive(Default)]
pub(super) struct OwnCommits(Mutex<VecDeque<(i64, Instant)>>);

impl OwnCommits {
    pub fn note(&self, snapshot_id: i64) {
        let mut commits = self.0.lock();
        if commits.len() == REMEMBERED_COMMITS {
            commits.pop_front();
        }
        commits.push_back((snapshot_id, Instant::now()));
    }

    fn first_sent(&self, snapshot_id: i64) -> Option<Instant> {
        self.0.lock().iter().find(|(id, _)| *id == snapshot_id).map(|(_, sent)| *sent)
    }
}

/// Fails with `Conflict` if the table has changed since `moment`, and its history does not show what it was.
pub(super) async fn rewind(
    client: &Client,
    files: &Files,
    table: &TableMetadata,
    metadata_url: Option<&str>,
    name: &TableRef,
    moment: Moment,
) -> Result<Rewound> {
    let conflict = || changed_since_snapshot(format_args!("table {}", quoted(name)));
    let moment_ms = moment.by(client.clock());
    let sent = |snapshot: &SnapshotRef| client.own_commits.first_sent(snapshot.snapshot_id());
    // Only the main branch has a log, and even that is optional.
    let (then, rewound) = match &name.version {
        Some(AsOf::Reference(_)) if table.last_updated_ms() > moment_ms => return Err(conflict()),
        Some(AsOf::Reference(name)) => (table.snapshot_for_ref(name), Rewound::Unchanged),
        // The transaction reads its own inserts, so the version that has to be old enough is the one before them.
        Some(AsOf::Number(id)) if client.own_commits.first_sent(*id).is_some() => {
            let mut ancestors = ancestors(table, table.snapshot_by_id(*id));
            (
                ancestors.find(|snapshot| sent(snapshot).is_none_or(|sent| sent <= moment.instant)),
                Rewound::Unchanged,
            )
        }
        Some(_) => return Ok(Rewound::Unchanged),
        None if is_unchanged_since(table, moment_ms) => (table.current_snapshot(), Rewound::Unchanged),
        None => {
            let (then, next) = commit_after(table, moment_ms).ok_or_else(conflict)?;
            let is_proven = match sent(next) {
                Some(sent) => sent > moment.instant,
                None => is_stored_later(files, next, moment).await?,
            };
            if !is_proven {
                return Err(conflict());
            }
            (then, Rewound::To(next.parent_snapshot_id()))
        }
    };
    // A writer dates its commit and writes its manifest list before it sends it. The catalog then writes the metadata.
    let logged = table.metadata_log().iter().rfind(|entry| entry.timestamp_ms <= moment_ms);
    let metadata_then = metadata_url.filter(|_| table.last_updated_ms() <= moment_ms);
    let metadata_then = metadata_then.or(logged.map(|entry| entry.metadata_file.as_str()));
    let is_own = then.and_then(sent).is_some_and(|sent| sent <= moment.instant);
    for url in then.map(|then| then.manifest_list()).into_iter().chain(metadata_then) {
        if date_of(files, url)
            .await?
            .is_some_and(|(stored_ms, clock)| !moment.is_after(stored_ms, clock, is_own))
        {
            return Err(conflict());
        }
    }
    Ok(rewound)
}

/// It begins with `snapshot` itself.
fn ancestors<'a>(
    table: &'a TableMetadata,
    snapshot: Option<&'a SnapshotRef>,
) -> impl Iterator<Item = &'a SnapshotRef> {
    successors(snapshot, |child| table.snapshot_by_id(child.parent_snapshot_id()?))
        .take(table.snapshots().len())
}

/// The snapshot that the log gives for `moment_ms`, if any, and its child on the way to the current one.
fn commit_after(table: &TableMetadata, moment_ms: i64) -> Option<(Option<&SnapshotRef>, &SnapshotRef)> {
    let logged = table.history().iter().rfind(|entry| entry.timestamp_ms <= moment_ms);
    let then = logged.map(|entry| entry.snapshot_id);
    // A table that was replaced or rolled back does not descend from that snapshot, and expiry leaves gaps.
    let ancestors = ancestors(table, table.current_snapshot());
    let next = ancestors.take_while(|snapshot| snapshot.timestamp_ms() > moment_ms).last()?;
    if next.parent_snapshot_id() != then {
        return None;
    }
    match then {
        Some(id) => Some((Some(table.snapshot_by_id(id)?), next)),
        None => (next.sequence_number() == 1 && existed_at(table, moment_ms)).then_some((None, next)),
    }
}

/// Whether the store received the snapshot's manifest list after `moment`, by more than the two clocks may differ.
async fn is_stored_later(files: &Files, snapshot: &SnapshotRef, moment: Moment) -> Result<bool> {
    let asked = Instant::now();
    let Some((stored_ms, clock)) = date_of(files, snapshot.manifest_list()).await? else { return Ok(false) };
    Ok(stored_ms >= moment.earliest_by(clock) + (DATE_PRECISION + asked.elapsed()).as_millis() as i64)
}

/// The date of a file, and its store's clock. Some catalogs delete old metadata files, or do not let readers reach them.
async fn date_of(files: &Files, url: &str) -> Result<Option<(i64, Option<Reading>)>> {
    let Ok((store, path)) = files.resolve(url) else { return Ok(None) };
    match store.find(path).await {
        Err(error) if error.kind == ErrorKind::Configuration => Ok(None),
        found => Ok(found?.map(|file| (milliseconds_of(file.modified), store.clock()))),
    }
}

/// A table that was dropped and made again has a new log.
fn existed_at(table: &TableMetadata, moment_ms: i64) -> bool {
    table.metadata_log().first().map_or(table.last_updated_ms(), |first| first.timestamp_ms) <= moment_ms
}

/// Whether the table's current snapshot was current at `moment_ms` too. A catalog may leave out the log.
pub(super) fn is_unchanged_since(table: &TableMetadata, moment_ms: i64) -> bool {
    match (table.history().last(), table.current_snapshot()) {
        (Some(_), _) => {
            let logged = table.history().iter().rfind(|entry| entry.timestamp_ms <= moment_ms);
            logged.is_some_and(|entry| Some(entry.snapshot_id) == table.current_snapshot_id())
        }
        (None, Some(current)) => current.timestamp_ms().max(table.last_updated_ms()) <= moment_ms,
        (None, None) => existed_at(table, moment_ms),
    }
}
