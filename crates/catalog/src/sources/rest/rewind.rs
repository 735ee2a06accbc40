//! Finds the snapshot that an attached table had when a transaction took its own.
//!
//! The table's log dates each commit by its writer's clock. A wrong clock must not hide a commit that came before the
//! transaction. So a commit is left out only with proof that it came later: either this coordinator sent it later, or
//! the store received its manifest list later, by the store's own clock.

use std::collections::VecDeque;
use std::iter::successors;
use std::time::{Duration, Instant};

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::Result;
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
    name: &TableRef,
    moment: Moment,
) -> Result<Rewound> {
    let conflict = || changed_since_snapshot(format_args!("table {}", quoted(name)));
    let moment_ms = moment.by(client.clock());
    let is_later = |snapshot: &SnapshotRef| snapshot.timestamp_ms() > moment_ms;
    // Only the main branch has a log, and even that is optional.
    let (then, rewound) = match &name.version {
        Some(AsOf::Reference(name)) => match table.snapshot_for_ref(name) {
            Some(snapshot) if is_later(snapshot) => return Err(conflict()),
            snapshot => (snapshot, Rewound::Unchanged),
        },
        Some(_) => return Ok(Rewound::Unchanged),
        None if is_unchanged_since(table, moment_ms) => (table.current_snapshot(), Rewound::Unchanged),
        None => {
            let (then, next) = commit_after(table, moment_ms).ok_or_else(conflict)?;
            let is_proven = match client.own_commits.first_sent(next.snapshot_id()) {
                Some(sent) => sent > moment.instant,
                None => stored(files, next, moment).await? == Stored::Later,
            };
            if !is_proven {
                return Err(conflict());
            }
            (then, Rewound::To(next.parent_snapshot_id()))
        }
    };
    // A writer whose clock is behind dates a later commit before the moment.
    match then {
        Some(then) if stored(files, then, moment).await? != Stored::NotLater => Err(conflict()),
        _ => Ok(rewound),
    }
}

/// The snapshot that the log gives for `moment_ms`, if any, and its child on the way to the current one.
fn commit_after(table: &TableMetadata, moment_ms: i64) -> Option<(Option<&SnapshotRef>, &SnapshotRef)> {
    let logged = table.history().iter().rfind(|entry| entry.timestamp_ms <= moment_ms);
    let then = logged.map(|entry| entry.snapshot_id);
    // A table that was replaced or rolled back does not descend from that snapshot, and expiry leaves gaps.
    let parent_of = |child: &&SnapshotRef| table.snapshot_by_id(child.parent_snapshot_id()?);
    let ancestors = successors(table.current_snapshot(), parent_of).take(table.snapshots().len());
    let next = ancestors.take_while(|snapshot| snapshot.timestamp_ms() > moment_ms).last()?;
    if next.parent_snapshot_id() != then {
        return None;
    }
    match then {
        Some(id) => Some((Some(table.snapshot_by_id(id)?), next)),
        None => (next.sequence_number() == 1 && existed_at(table, moment_ms)).then_some((None, next)),
    }
}

/// When the store received a snapshot's manifest list, compared with a moment.
#[derive(PartialEq)]
enum Stored {
    NotLater,
    /// Its date is later, but by no more than the two clocks may differ.
    PerhapsLater,
    Later,
}

async fn stored(files: &Files, snapshot: &SnapshotRef, moment: Moment) -> Result<Stored> {
    let (store, path) = files.resolve(snapshot.manifest_list())?;
    let asked = Instant::now();
    let Some(list) = store.find(path).await? else { return Ok(Stored::NotLater) };
    let stored_ms = milliseconds_of(list.modified);
    let clock = store.clock();
    let earliest_ms = clock.map_or(moment.by(None), |clock| milliseconds_of(clock.at(moment.instant)));
    Ok(if stored_ms >= earliest_ms + (DATE_PRECISION + asked.elapsed()).as_millis() as i64 {
        Stored::Later
    } else if stored_ms > moment.by(clock) {
        Stored::PerhapsLater
    } else {
        Stored::NotLater
    })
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
