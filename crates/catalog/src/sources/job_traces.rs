//! Keeps a job that may have published outside the cluster from writing again.
//!
//! Stores that are put back lose the job's receipt, and the start that follows looks like any start of the whole cluster.
//! So after such a start no earlier job writes outside. It has succeeded if its destination bears its mark, which is in
//! the ids of its files and snapshots, and in a single file's metadata. See journal/jobs-publish-once.md.

use std::time::SystemTime;

use crossdock_plan::TableRef;
use crossdock_protocol::{Epoch, ErrorKind, Result};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::write_traces::SnapshotMark;
use crate::{Catalog, StatementScope};

/// Where a job comes from.
#[derive(Clone, Copy)]
pub struct JobOrigin {
    /// The same in every copy of the root that has the job.
    mark: u64,
    /// Whether the cluster has since started from a backup, or with every node down at once, as in a restore in place.
    pub has_had_cold_start: bool,
}

impl Catalog {
    /// `epoch` is that of the coordinator to which the job was submitted.
    pub fn origin_of_job(&self, id: &str, submitted: SystemTime, epoch: Epoch) -> JobOrigin {
        let nanoseconds = submitted.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        JobOrigin {
            mark: xxh3_64(format!("{} {nanoseconds} {id}", self.cluster()).as_bytes()),
            has_had_cold_start: self.was_restored_since(epoch)
                || self.shared.ledger.root().has_started_cold_since(epoch),
        }
    }

    /// Whether the attached table has a snapshot that the job has committed.
    pub async fn has_commit_of(&self, job: JobOrigin, name: &TableRef) -> Result<bool> {
        let table = self.catalog_of(name)?.current_metadata(name).await?;
        Ok(table.is_some_and(|table| job.snapshot_mark().is_in(&table)))
    }
}

impl JobOrigin {
    pub(super) fn current() -> Option<Self> {
        StatementScope::current()?.job
    }

    pub(super) fn snapshot_mark(self) -> SnapshotMark {
        SnapshotMark::from_hash(self.mark)
    }

    pub(super) fn file_mark(self) -> String {
        format!("{:016x}", self.mark)
    }

    pub(super) fn has_begun(self, write: Uuid) -> bool {
        write.as_u64_pair().0 == self.mark
    }
}

pub(super) fn new_write_id() -> Uuid {
    let id = Uuid::new_v4();
    JobOrigin::current().map_or(id, |job| Uuid::from_u64_pair(job.mark, id.as_u64_pair().1))
}

/// Every write outside the cluster begins with this.
pub(super) fn permit_outside_write() -> Result<()> {
    match JobOrigin::current().is_some_and(|job| job.has_had_cold_start) {
        true => Err(ErrorKind::Io
            .with("the job writes outside the cluster, and is not run again after a restore or a restart of every node")
            .with_hint(
                "Its destination does not show that it has taken effect, but it may have. \
                 Look there before you submit it under another id.",
            )),
        false => Ok(()),
    }
}
