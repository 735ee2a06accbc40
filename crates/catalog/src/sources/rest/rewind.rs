//! Finds the snapshot that an attached table had when a transaction took its own.
//!
//! The table's log dates each commit by its writer's clock. A wrong clock must not hide a commit that came before the
//! transaction, so the store's date for the commit's manifest list has to bear the log out.

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::Result;
use iceberg::spec::TableMetadata;

use crate::files::Files;
use crate::history::{milliseconds_of, now_ms};
use crate::names::quoted;
use crate::sources::pins::changed_since_snapshot;

/// S3 cuts the dates of objects to whole seconds.
const STORE_PRECISION_MS: i64 = 1000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Rewound {
    /// The name means now what it meant then.
    Unchanged,
    /// The snapshot that was current then, if the table had one.
    To(Option<i64>),
}

/// Fails with `Conflict` if the table has changed since `moment_ms`, and its history does not show what it was.
pub(super) async fn rewind(
    files: &Files,
    table: &TableMetadata,
    name: &TableRef,
    moment_ms: i64,
) -> Result<Rewound> {
    let conflict = || changed_since_snapshot(format_args!("table {}", quoted(name)));
    if let Some(version) = &name.version {
        // Only the main branch has a log.
        let named = if let AsOf::Reference(name) = version { table.snapshot_for_ref(name) } else { None };
        let has_moved = named.is_some_and(|snapshot| snapshot.timestamp_ms() > moment_ms);
        return if has_moved { Err(conflict()) } else { Ok(Rewound::Unchanged) };
    }
    let log = table.history();
    let earlier_count =
        log.iter().rposition(|entry| entry.timestamp_ms <= moment_ms).map_or(0, |last| last + 1);
    let (earlier, later) = log.split_at(earlier_count);
    let Some(change) = later.first() else {
        return if is_unchanged_since(table, moment_ms) { Ok(Rewound::Unchanged) } else { Err(conflict()) };
    };
    let next = table.snapshot_by_id(change.snapshot_id).ok_or_else(conflict)?;
    let then = earlier.last().map(|entry| entry.snapshot_id);

    // Expiry leaves gaps in the log, and a table that was dropped and made again has a new one.
    let is_kept = match then {
        Some(id) => table.snapshot_by_id(id).is_some(),
        None => {
            next.sequence_number() == 1
                && table.metadata_log().first().is_some_and(|first| first.timestamp_ms <= moment_ms)
        }
    };
    if !is_kept || next.parent_snapshot_id() != then || change.timestamp_ms > now_ms() {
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
