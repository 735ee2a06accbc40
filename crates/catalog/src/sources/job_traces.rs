//! Keeps a job from writing outside the cluster twice, when the stores have been put back to before its first time.
//!
//! The root then has no receipt, and the start may look like any other. So a job leaves its mark in the ids of its
//! files and snapshots, and looks at its destination before it writes there after such a start.
//! It compares that with a [`DestinationState`] from its submission, so that no two clocks need to agree.

use std::time::SystemTime;

use crossdock_plan::TableRef;
use crossdock_protocol::{Epoch, Error, ErrorKind, Result};
use crossdock_storage::{ListedFile, Storage};
use iceberg::spec::{FormatVersion, SnapshotRef, TableMetadata};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::export::{Exports, author_of};
use super::export_receipt::FileStamp;
use super::rest::receipt::has_all_snapshots_after;
use super::write_traces::SnapshotMark;
use crate::history::milliseconds_of;
use crate::{Catalog, StatementScope};

/// What a job's destination held when the job was submitted. It is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DestinationState {
    File(Option<FileStamp>),
    Table { uuid: Uuid, last_sequence: i64, last_snapshot_ms: i64 },
}

/// Where a job comes from.
#[derive(Clone, Copy)]
pub struct JobOrigin {
    /// The same in every copy of the root that has the job.
    mark: u64,
    submitted: SystemTime,
    /// If it is not known, dates are compared with `submitted`.
    destination: Option<DestinationState>,
    /// Whether the cluster is known to have started from a backup since.
    pub(crate) is_from_backup: bool,
    /// Whether nothing rules that out.
    may_be_from_backup: bool,
    /// Whether every node has been down at once since, as in a restore that nobody can notice.
    has_had_cold_start: bool,
}

impl Catalog {
    /// Returns `None` if the attached catalog has no such table.
    pub async fn state_of_attached_table(&self, name: &TableRef) -> Result<Option<DestinationState>> {
        let table = self.catalog_of(name)?.current_metadata(name).await?;
        Ok(table.map(|table| DestinationState::Table {
            uuid: table.uuid(),
            last_sequence: table.last_sequence_number(),
            last_snapshot_ms: table.snapshots().map(|snapshot| snapshot.timestamp_ms()).max().unwrap_or(0),
        }))
    }

    /// `epoch` is that of the coordinator to which the job was submitted.
    pub fn origin_of_job(
        &self,
        id: &str,
        submitted: SystemTime,
        epoch: Epoch,
        destination: Option<DestinationState>,
    ) -> JobOrigin {
        let nanoseconds = submitted.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        JobOrigin {
            mark: xxh3_64(format!("{} {nanoseconds} {id}", self.cluster()).as_bytes()),
            submitted,
            destination,
            is_from_backup: self.was_restored_since(epoch),
            may_be_from_backup: !self.shared.ledger.root().is_unbroken_since(epoch),
            has_had_cold_start: self.shared.ledger.root().has_started_cold_since(epoch),
        }
    }
}

fn current() -> Option<JobOrigin> {
    StatementScope::current()?.job
}

fn suspect() -> Option<JobOrigin> {
    current().filter(|job| job.may_be_from_backup)
}

pub(super) fn new_write_id() -> Uuid {
    let id = Uuid::new_v4();
    current().map_or(id, |job| Uuid::from_u64_pair(job.mark, id.as_u64_pair().1))
}

impl JobOrigin {
    pub(super) fn snapshot_mark(self) -> SnapshotMark {
        SnapshotMark::from_hash(self.mark)
    }
}

/// Every write outside the cluster begins with this.
pub(super) fn permit_outside_write() -> Result<()> {
    match current().is_some_and(|job| job.is_from_backup) {
        true => Err(refusal("after a restore from a backup or crossdock recover")),
        false => Ok(()),
    }
}

pub(super) async fn check_folder(catalog: &Catalog, storage: &Storage, folder: &str) -> Result<()> {
    let Some(job) = suspect() else { return Ok(()) };
    let exports = Exports::now(catalog);
    let mut files = match storage.list_files(folder, usize::MAX).await {
        // Keys that may only write see nothing. A mere failover must still run their jobs on.
        Err(error) if error.kind == ErrorKind::Configuration => {
            return refuse_if(job.has_had_cold_start, "its keys may not list its folder");
        }
        listed => listed?,
    };
    files.retain(|file| author_of(&file.id.url).is_some_and(|id| id.as_u64_pair().0 == job.mark));
    exports.check_settled(&files)?;
    let is_waste = |file: &ListedFile| exports.is_unfinished(file);
    refuse_if(!files.iter().all(is_waste), "its files are in the folder already")
}

pub(super) async fn check_file(storage: &Storage, url: &str) -> Result<()> {
    let Some(job) = suspect() else { return Ok(()) };
    let found = FileStamp::of(storage, url).await?;
    let is_later = |file: FileStamp| match job.destination {
        Some(DestinationState::File(earlier)) => earlier != Some(file),
        _ => file.modified > job.submitted,
    };
    refuse_if(found.is_some_and(is_later), "its file has been written since it was submitted")
}

pub(super) fn check_table(table: &TableMetadata) -> Result<()> {
    let Some(job) = suspect() else { return Ok(()) };
    refuse_if(job.snapshot_mark().is_in(table), "the table has its commit already")?;
    let has_gap = !has_all_snapshots_since(table, job);
    refuse_if(has_gap, "the table's history no longer shows whether it has committed")
}

fn has_all_snapshots_since(table: &TableMetadata, job: JobOrigin) -> bool {
    let (sequence, date_ms) = match job.destination {
        Some(DestinationState::Table { uuid, last_sequence, last_snapshot_ms }) if uuid == table.uuid() => {
            (Some(last_sequence), last_snapshot_ms)
        }
        _ => (None, milliseconds_of(job.submitted)),
    };
    let is_earlier = |snapshot: &&SnapshotRef| snapshot.timestamp_ms() <= date_ms;
    if table.format_version() == FormatVersion::V1 {
        // It has no sequence numbers, so the chain of parents must reach back that far.
        let chain = std::iter::successors(table.current_snapshot(), |snapshot| {
            table.snapshot_by_id(snapshot.parent_snapshot_id()?)
        });
        return table.current_snapshot().is_none()
            || chain
                .take(table.snapshots().len())
                .any(|snapshot| is_earlier(&snapshot) || was_empty_until(table, snapshot, job));
    }
    let surviving = table.snapshots().filter(is_earlier).map(|snapshot| snapshot.sequence_number()).max();
    has_all_snapshots_after(table, sequence.or(surviving).unwrap_or(0))
}

/// Whether `snapshot` is the table's first, and its first change since the job was submitted.
/// Having no parent does not prove that, since some catalogs clear the link when the parent expires.
fn was_empty_until(table: &TableMetadata, snapshot: &SnapshotRef, job: JobOrigin) -> bool {
    let count = |name: &str| snapshot.summary().additional_properties.get(name).map(String::as_str);
    let dates = table.metadata_log().iter().map(|entry| entry.timestamp_ms);
    let previous_change = dates.filter(|&date| date < snapshot.timestamp_ms()).max();
    snapshot.parent_snapshot_id().is_none()
        && count("total-data-files") == count("added-data-files").or(Some("0"))
        && previous_change.is_some_and(|date| date <= milliseconds_of(job.submitted))
}

fn refuse_if(has_trace: bool, trace: &str) -> Result<()> {
    if has_trace { Err(refusal(&format!("after what may be a restore, since {trace}"))) } else { Ok(()) }
}

fn refusal(when: &str) -> Error {
    ErrorKind::Io.with(format!("the job writes outside the cluster, and is not run again {when}")).with_hint(
        "It may have taken effect since the backup. Look at its destination before you submit it under another id.",
    )
}
