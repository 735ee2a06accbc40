//! Records whether another tool has created a table or has lately written to it.

use std::collections::HashMap;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::clock;
use iceberg::spec::TableMetadata;

use crate::Table;
use crate::history::milliseconds_of;
use crate::layout::{NAME_MAPPING, built, changing};
use crate::retention::KEEP_VERSIONS;
use crate::snapshot::is_ours;

/// Our tables begin with [`KEEP_VERSIONS`], and other tools' tables without. This is set once that stops being proof.
const CREATED_HERE: &str = "crossdock.created-here";
/// When another tool last added a snapshot, in milliseconds after 1970.
const LAST_FOREIGN_WRITE: &str = "crossdock.last-foreign-write";
/// Another tool's write counts for this long, even if its snapshot has expired.
const RECENT: Duration = Duration::from_secs(60 * 60);

/// Whether we have created the table, and made all its recent versions.
pub(crate) fn is_all_ours(metadata: &TableMetadata) -> bool {
    let written_ms = metadata.properties().get(LAST_FOREIGN_WRITE).and_then(|date| date.parse::<i64>().ok());
    is_created_here(metadata)
        && written_ms.is_none_or(|date| date < milliseconds_of(clock::earliest() - RECENT))
        && metadata.snapshots().all(|snapshot| is_ours(snapshot))
}

pub(crate) fn is_created_here(metadata: &TableMetadata) -> bool {
    says_created_here(metadata.properties())
}

impl Table {
    /// Whether another tool has created the table, or it has taken in files that know its columns only by name.
    pub fn is_loaded_or_foreign(&self) -> bool {
        !says_created_here(self.properties()) || self.properties().contains_key(NAME_MAPPING)
    }
}

fn says_created_here(properties: &HashMap<String, String>) -> bool {
    properties.get(CREATED_HERE).map_or(properties.contains_key(KEEP_VERSIONS), |value| value == "true")
}

/// Keeps [`is_created_here`] true to the facts after a change of properties.
pub(crate) fn with_creator(metadata: TableMetadata, is_here: bool) -> Result<TableMetadata> {
    if is_created_here(&metadata) == is_here {
        return Ok(metadata);
    }
    with_property(metadata, CREATED_HERE, is_here.to_string())
}

/// Completes what another tool has made of the metadata `before`.
pub(crate) fn after_foreign_commit(before: &TableMetadata, after: TableMetadata) -> Result<TableMetadata> {
    let after = with_creator(after, is_created_here(before))?;
    let has_written = after.snapshots().any(|new| before.snapshot_by_id(new.snapshot_id()).is_none());
    if !has_written || !is_created_here(before) {
        return Ok(after);
    }
    with_property(after, LAST_FOREIGN_WRITE, milliseconds_of(clock::now()).to_string())
}

fn with_property(metadata: TableMetadata, key: &str, value: String) -> Result<TableMetadata> {
    built(changing(metadata, None)?.set_properties([(key.to_owned(), value)].into()))
}
