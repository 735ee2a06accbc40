//! Tells a table that is put back to an earlier version on purpose from one that would lose a concurrent write.
//!
//! A user who rebuilds a table from one of its versions may mean to give up the writes that followed that version. But
//! they chose it without knowing of those that came after their transaction began. So a version that lacks such a write
//! counts as a read that is out of date, however it was named.
//!
//! Nor may a transaction both read that version and discard the rows of such a write, in either order. Rows are known
//! only by their files, and a file may hold rows of any write up to its sequence number. So the transaction notes the
//! greatest number among the files that it deletes from. Older rows of a busy table can still be repaired.

use std::sync::Arc;
use std::time::SystemTime;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::clock;
use iceberg::spec::{Operation, SnapshotLog, TableMetadata};
use uuid::Uuid;

use crate::commit_dates::TableKey;
use crate::history::milliseconds_of;
use crate::names::changed_meanwhile;
use crate::past_types::DatedColumns;
use crate::transaction::Reads;
use crate::version::Version;
use crate::{DataFile, Table, Transaction};

/// Stands for the metadata path of a version that is out of date. No table has it, so every check fails.
const SUPERSEDED: &str = "superseded";

/// A change that the table's main branch has, and one of its versions lacks.
#[derive(PartialEq)]
pub(crate) struct LaterWrite {
    /// `None` for a change of columns.
    snapshot_id: Option<i64>,
    /// No file with a lower sequence number has rows of it. It is 0 unless the write added a snapshot that is still kept.
    sequence: i64,
    /// The snapshot that the branch had before.
    previous: Option<i64>,
    date_ms: i64,
}

/// The sequence numbers of the latest writes whose rows a transaction's changes to one table may have affected.
#[derive(Clone, Copy, Default)]
pub(crate) struct AffectedWrites {
    /// Rows of these may be in the transaction's own files.
    pub copied: i64,
    pub discarded: Option<i64>,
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
    let of_rows = (first..log.len()).filter_map(|position| {
        let entry = log[position];
        let previous = log[..position].last().map(|entry| entry.snapshot_id);
        let snapshot = metadata.snapshot_by_id(entry.snapshot_id);
        // A rollback does not follow its snapshot's parent. It may bring back any rows, even if that was a compaction.
        let added = snapshot.filter(|snapshot| snapshot.parent_snapshot_id() == previous);
        let is_compaction = added.is_some_and(|added| added.summary().operation == Operation::Replace);
        (!is_compaction).then(|| LaterWrite {
            snapshot_id: Some(entry.snapshot_id),
            sequence: added.map_or(0, |added| added.sequence_number()),
            previous,
            date_ms: entry.timestamp_ms,
        })
    });
    let of_columns = (version.schema_id != metadata.current_schema_id()).then(|| LaterWrite {
        snapshot_id: None,
        sequence: 0,
        previous: None,
        date_ms: date_of_columns(metadata),
    });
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

/// The statement that reads a version.
#[derive(Clone, Copy)]
pub struct VersionReader {
    /// When its transaction began.
    pub began: SystemTime,
    pub is_first_statement: bool,
}

impl Transaction {
    /// Call it after the rows of `table` have been discarded, whatever they were.
    pub async fn note_emptying(&mut self, name: &TableRef, table: &Table) -> Result<()> {
        self.note_affected(name, table, AffectedWrites { copied: 0, discarded: Some(i64::MAX) }).await
    }

    /// Call it after rows in these `files` of `table` have been changed, of which at most `deleted_rows` were deleted.
    pub async fn note_changed_files(
        &mut self,
        name: &TableRef,
        table: &Table,
        files: &[DataFile],
        deleted_rows: u64,
    ) -> Result<()> {
        let (draft, base) = self.draft_of(name).await?;
        let latest_write_in =
            |file: &DataFile| match self.reads.lock().own_commits.get(&(table.uuid(), file.added_by)) {
                Some(own) => own.copied,
                // The file is not committed yet.
                None if file.sequence > base.last_sequence_number() => draft.removals.affected.copied,
                None => file.sequence,
            };
        let Some(copied) = files.iter().map(latest_write_in).max() else { return Ok(()) };
        let discarded = match deleted_rows {
            0 => None,
            // That also discards the result of a write which only deleted, and so has no file.
            _ if deleted_rows >= table.fewest_rows().await? => Some(i64::MAX),
            _ => Some(copied),
        };
        self.note_affected(name, table, AffectedWrites { copied, discarded }).await
    }

    /// The note is part of the table's draft, so a rollback to a savepoint undoes it.
    async fn note_affected(&mut self, name: &TableRef, table: &Table, new: AffectedWrites) -> Result<()> {
        let (mut draft, base) = self.draft_of(name).await?;
        let discarded = new.discarded.min(Some(base.last_sequence_number()));
        self.reads.lock().check_missed_writes_are_kept(name, table.uuid(), discarded)?;
        let affected = &mut Arc::make_mut(&mut draft.removals).affected;
        affected.copied = affected.copied.max(new.copied);
        affected.discarded = affected.discarded.max(discarded);
        self.keep(draft)
    }

    /// Call it after [`Self::note_read`]. Returns whether `table` lacks a write that another has made since the transaction
    /// began. The transaction then conflicts as if that write had come after the read.
    ///
    /// Fails if it has already discarded that write's rows.
    pub fn note_version_read(&self, name: &TableRef, table: &Table, reader: VersionReader) -> Result<bool> {
        let current = TableRef { version: None, ..name.clone() };
        let is_attached = name.origin != Origin::Cluster;
        let earliest_ms = self.earliest_concurrent_date_ms(name, reader);
        let mut missed = self.reads.lock().concurrent_writes(table, earliest_ms);
        if missed.is_empty() {
            return Ok(false);
        }
        // Another catalog's date of a change of columns is only an upper bound.
        missed.retain(|write| !is_attached || write.snapshot_id.is_some());
        self.note_missed_writes(&current, table, &missed)?;
        let Some(last_full) = self.reads.lock().snapshot_before_loss(table, &missed) else { return Ok(true) };
        let hint = format!(
            "That change has committed. Read the rows that it discarded FOR VERSION AS OF {last_full}."
        );
        // This is no `Conflict`, because a client that ran the transaction again could copy a table that it has emptied.
        let message = format!(
            "this version of {current} lacks a concurrent write whose rows the transaction has discarded"
        );
        Err(ErrorKind::ActiveTransaction.with(message).with_hint(hint))
    }

    /// A commit takes its date before it lands, so an earlier statement may have missed one that is dated before the
    /// transaction. The first statement waits for such commits, and counts as beginning after them.
    fn earliest_concurrent_date_ms(&self, name: &TableRef, reader: VersionReader) -> i64 {
        let folder = self.folder_of(name).filter(|_| !reader.is_first_statement).map(TableKey::Folder);
        let pending_ms =
            folder.and_then(|folder| self.reads.lock().pending_at_start.earliest_date_ms(&folder));
        pending_ms.unwrap_or(i64::MAX).min(milliseconds_of(reader.began) + 1)
    }

    fn note_missed_writes(&self, name: &TableRef, table: &Table, missed: &[&LaterWrite]) -> Result<()> {
        let mut reads = self.reads.lock();
        if let Some(sequence) = missed.iter().map(|write| write.sequence).min() {
            let earliest = reads.missed_writes.entry(table.uuid()).or_insert(sequence);
            *earliest = sequence.min(*earliest);
        }
        if let Some(read) = reads.attached.get_mut(name) {
            read.note_main(table.version.snapshot_id);
            let draft = self.pending_table(name).map(|pending| pending.open.draft());
            let discarded = draft.and_then(|draft| draft.removals.affected.discarded);
            reads.check_missed_writes_are_kept(name, table.uuid(), discarded)?;
        } else if let Some(folder) = self.folder_of(name) {
            let discarded =
                self.changes.drafts.get(&folder).and_then(|draft| draft.removals.affected.discarded);
            reads.check_missed_writes_are_kept(name, table.uuid(), discarded)?;
            reads.versions.insert(folder, SUPERSEDED.to_owned());
        }
        Ok(())
    }
}

impl Reads {
    fn concurrent_writes<'a>(&self, table: &'a Table, earliest_ms: i64) -> Vec<&'a LaterWrite> {
        // A date that has not come yet is from a wrong clock, and must not block a repair until it does.
        let meanwhile = earliest_ms..=milliseconds_of(clock::now() + clock::TOLERANCE);
        let is_own = |write: &LaterWrite| match write.snapshot_id {
            Some(_) => self.own_commit(table, write).is_some(),
            // Any commit moves the only date that a change of columns has.
            None => self.written_attached.contains(&table.uuid()),
        };
        let writes = table.version.later_writes.iter();
        writes.filter(|write| meanwhile.contains(&write.date_ms) && !is_own(write)).collect()
    }

    fn own_commit(&self, table: &Table, write: &LaterWrite) -> Option<&AffectedWrites> {
        self.own_commits.get(&(table.uuid(), write.snapshot_id?))
    }

    fn check_missed_writes_are_kept(
        &self,
        name: &TableRef,
        uuid: Uuid,
        discarded: Option<i64>,
    ) -> Result<()> {
        let are_kept = self.missed_writes.get(&uuid).is_none_or(|&missed| Some(missed) > discarded);
        if are_kept { Ok(()) } else { Err(changed_meanwhile(name)) }
    }

    /// The snapshot before the first run of its own deletions from an attached table that discarded rows of a `missed` write.
    fn snapshot_before_loss(&self, table: &Table, missed: &[&LaterWrite]) -> Option<i64> {
        let writes = &table.version.later_writes;
        let culprit = (0..writes.len()).find(|&position| {
            let Some(own) = self.own_commit(table, &writes[position]) else { return false };
            let mut discarded = missed.iter().filter(|write| Some(write.sequence) <= own.discarded);
            discarded.any(|write| writes[..position].contains(write))
        })?;
        // A table may be emptied in several steps, and a refill needs the rows of them all.
        let discards = |write| self.own_commit(table, write).is_some_and(|own| own.discarded.is_some());
        writes[..=culprit].iter().rev().take_while(|&write| discards(write)).last()?.previous
    }
}
