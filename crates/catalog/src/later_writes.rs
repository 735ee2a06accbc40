//! Tells a table that is put back to an earlier version on purpose from one that would lose a concurrent write.
//!
//! A user who rebuilds a table from one of its versions may mean to give up the writes that followed that version. But
//! they chose it without knowing of those that came after their transaction began. So a version that lacks such a write
//! counts as a read that is out of date, however it was named.

use std::time::SystemTime;

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::clock;
use iceberg::spec::{Operation, SnapshotLog, TableMetadata};

use crate::history::milliseconds_of;
use crate::names::changed_meanwhile;
use crate::past_types::DatedColumns;
use crate::version::Version;
use crate::{Table, Transaction};

/// Stands for the metadata path of a version that is out of date. No table has it, so every check fails.
const SUPERSEDED: &str = "superseded";

/// A change that the table's main branch has, and one of its versions lacks.
pub(crate) struct LaterWrite {
    /// `None` for a change of columns.
    snapshot_id: Option<i64>,
    date_ms: i64,
}

pub(crate) fn later_writes(metadata: &TableMetadata, version: &Version) -> Vec<LaterWrite> {
    // A catalog may leave out the log.
    let current = metadata.current_snapshot().filter(|_| metadata.history().is_empty());
    let current = current.map(|current| SnapshotLog {
        snapshot_id: current.snapshot_id(),
        timestamp_ms: current.timestamp_ms(),
    });
    let log: Vec<_> = metadata.history().iter().chain(&current).collect();
    let first =
        log.iter().rposition(|entry| Some(entry.snapshot_id) == version.snapshot_id).map_or(0, |own| own + 1);
    // A rollback to a compaction's snapshot does change rows, and does not follow that snapshot's parent.
    let is_compaction = |position: usize| {
        metadata.snapshot_by_id(log[position].snapshot_id).is_some_and(|snapshot| {
            snapshot.summary().operation == Operation::Replace
                && snapshot.parent_snapshot_id() == log[..position].last().map(|entry| entry.snapshot_id)
        })
    };
    let of_rows = (first..log.len()).filter(|&position| !is_compaction(position)).map(|position| {
        LaterWrite { snapshot_id: Some(log[position].snapshot_id), date_ms: log[position].timestamp_ms }
    });
    let of_columns = (version.schema_id != metadata.current_schema_id())
        .then(|| LaterWrite { snapshot_id: None, date_ms: date_of_columns(metadata) });
    of_rows.chain(of_columns).collect()
}

/// The latest date at which the table may have got its present columns. Other catalogs do not record it. There it is
/// that of the last commit before the snapshots which have those columns.
fn date_of_columns(metadata: &TableMetadata) -> i64 {
    if let Some(date_ms) = DatedColumns::date_of_current(metadata) {
        return date_ms;
    }
    let has_them = |entry: &&SnapshotLog| {
        let snapshot = metadata.snapshot_by_id(entry.snapshot_id);
        snapshot.is_some_and(|snapshot| snapshot.schema_id() == Some(metadata.current_schema_id()))
    };
    let Some(first) = metadata.history().iter().rev().take_while(has_them).last() else {
        return metadata.last_updated_ms();
    };
    let commits = metadata.metadata_log().iter().map(|entry| entry.timestamp_ms);
    commits.filter(|&date_ms| date_ms < first.timestamp_ms).max().unwrap_or(first.timestamp_ms)
}

impl Transaction {
    /// Call it when the rows of `table` are discarded, whatever they are. It may go on to be filled from one of its versions.
    pub fn note_emptying(&self, table: &Table) {
        self.reads.lock().emptied.insert(table.uuid(), table.version.snapshot_id);
    }

    /// Call it after [`Self::note_read`]. Returns whether `table` lacks a write that another has made since the transaction
    /// `began`. The transaction then conflicts as if that write had come after the read. Fails if it has already
    /// discarded that write's rows.
    pub fn note_version_read(&self, name: &TableRef, table: &Table, began: SystemTime) -> Result<bool> {
        // A date that has not come yet is from a wrong clock, and must not block a repair until it does.
        let meanwhile =
            milliseconds_of(began) + 1..=milliseconds_of(clock::latest_shown() + clock::TOLERANCE);
        let mut reads = self.reads.lock();
        let is_concurrent = |write: &LaterWrite| {
            meanwhile.contains(&write.date_ms)
                && !reads.own_writes.contains(&(table.uuid(), write.snapshot_id))
        };
        let writes = &table.version.later_writes;
        let Some(first_concurrent) = writes.iter().position(is_concurrent) else { return Ok(false) };
        let emptied = reads.emptied.get(&table.uuid()).copied();
        let current = TableRef { version: None, ..name.clone() };
        if let Some(read) = reads.attached.get_mut(&current) {
            read.note_main(table.version.snapshot_id);
            if let Some(last_full) = emptied.flatten()
                && writes[first_concurrent..]
                    .iter()
                    .filter_map(|write| write.snapshot_id)
                    .skip_while(|&snapshot| snapshot != last_full)
                    .skip(1)
                    .any(|snapshot| reads.own_writes.contains(&(table.uuid(), Some(snapshot))))
            {
                return Err(already_emptied(&current, last_full));
            }
        } else if let Some(folder) = self.folder_of(name) {
            if emptied.is_some() && self.changes.drafts.contains_key(&folder) {
                return Err(changed_meanwhile(&current));
            }
            reads.versions.insert(folder, SUPERSEDED.to_owned());
        }
        Ok(true)
    }
}

/// This is no `Conflict`, because a client that ran the transaction again would copy the empty table.
fn already_emptied(name: &TableRef, last_full: i64) -> Error {
    ErrorKind::ActiveTransaction
        .with(format!(
            "this version of {name} lacks a concurrent write whose rows the transaction has discarded"
        ))
        .with_hint(format!(
            "That change has committed. Read the rows that it discarded FOR VERSION AS OF {last_full}."
        ))
}
