//! Finds the snapshot that an attached table had when a transaction took its own.
//!
//! The table's log dates each commit by its writer's clock. A wrong clock must not hide a commit that came before the
//! transaction. So the store's date for the commit's manifest list has to bear the log out, and the catalog's clock ours.

use std::iter::successors;

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::Result;
use crossdock_storage::clock::Reading;
use iceberg::spec::{SnapshotRef, TableMetadata};

use crate::files::Files;
use crate::history::{milliseconds_of, now_ms};
use crate::names::quoted;
use crate::sources::pins::{Moment, changed_since_snapshot};

/// S3 cuts the dates of objects to whole seconds.
const STORE_PRECISION_MS: i64 = 1000;
/// How far the date of an answer may be behind a clock that agrees with it, having been cut to seconds and delayed.
const LONGEST_DATE_LAG_MS: i64 = 5000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Rewound {
    /// The name means now what it meant then.
    Unchanged,
    /// The snapshot that was current then, if the table had one.
    To(Option<i64>),
}

/// Fails with `Conflict` if the table has changed since `moment`, and its history does not show what it was.
pub(super) async fn rewind(
    files: &Files,
    table: &TableMetadata,
    name: &TableRef,
    moment: Moment,
    catalog_clock: Option<Reading>,
) -> Result<Rewound> {
    let conflict = || changed_since_snapshot(format_args!("table {}", quoted(name)));
    // If the two clocks disagree, the catalog's is good enough to tell that nothing has changed, and for no more.
    let disputed_ms = catalog_clock
        .map(|clock| milliseconds_of(clock.at(moment.instant)))
        .filter(|&theirs| !(theirs..theirs + LONGEST_DATE_LAG_MS).contains(&moment.date_ms));
    let moment_ms = disputed_ms.unwrap_or(moment.date_ms);
    let is_later = |snapshot: &SnapshotRef| snapshot.timestamp_ms() > moment_ms;
    let unchanged_if = |is_so: bool| if is_so { Ok(Rewound::Unchanged) } else { Err(conflict()) };
    // Only the main branch has a log, and even that is optional.
    match &name.version {
        Some(AsOf::Reference(name)) => {
            return unchanged_if(!table.snapshot_for_ref(name).is_some_and(is_later));
        }
        Some(_) => return Ok(Rewound::Unchanged),
        None if table.history().is_empty() => return unchanged_if(is_unchanged_since(table, moment_ms)),
        None => {}
    }
    let logged = table.history().iter().rfind(|entry| entry.timestamp_ms <= moment_ms);
    let then = logged.map(|entry| entry.snapshot_id);
    if then == table.current_snapshot_id() {
        return Ok(Rewound::Unchanged);
    }

    // A table that was replaced or rolled back does not descend from that snapshot, and expiry leaves gaps.
    let parent_of = |child: &&SnapshotRef| table.snapshot_by_id(child.parent_snapshot_id()?);
    let ancestors = successors(table.current_snapshot(), parent_of).take(table.snapshots().len());
    let next = ancestors.take_while(|snapshot| is_later(snapshot)).last().ok_or_else(conflict)?;
    let is_kept = match then {
        Some(id) => table.snapshot_by_id(id).is_some(),
        // A table that was dropped and made again has a new log.
        None => {
            next.sequence_number() == 1
                && table.metadata_log().first().is_some_and(|first| first.timestamp_ms <= moment_ms)
        }
    };
    let is_dated_well = disputed_ms.is_none() && next.timestamp_ms() <= now_ms();
    if !is_kept || next.parent_snapshot_id() != then || !is_dated_well {
        return Err(conflict());
    }
    let (store, path) = files.resolve(next.manifest_list())?;
    match store.find(path).await? {
        Some(list) if milliseconds_of(list.modified) + STORE_PRECISION_MS > moment_ms => {
            Ok(Rewound::To(then))
        }
        _ => Err(conflict()),
    }
}

/// Whether the table's current snapshot was current at `moment_ms` too. A catalog may leave out the log.
pub(super) fn is_unchanged_since(table: &TableMetadata, moment_ms: i64) -> bool {
    match (table.history().last(), table.current_snapshot()) {
        (Some(last), _) => last.timestamp_ms <= moment_ms,
        (None, Some(current)) => current.timestamp_ms().max(table.last_updated_ms()) <= moment_ms,
        (None, None) => true,
    }
}
