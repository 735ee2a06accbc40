//! Records whether another tool has created a table or has lately written to it.

use std::collections::HashMap;
use std::time::Duration;

use crossdock_protocol::Result;
use crossdock_storage::clock;
use iceberg::spec::{FormatVersion, TableMetadata};

use crate::builder::{built, changing};
use crate::dates::milliseconds_of;
use crate::properties::{KEEP_VERSIONS, MAINTENANCE};
use crate::summary::is_ours;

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

pub(crate) fn says_created_here(properties: &HashMap<String, String>) -> bool {
    properties.get(CREATED_HERE).map_or(properties.contains_key(KEEP_VERSIONS), |value| value == "true")
}

/// Keeps [`is_created_here`] true to the facts after a change of properties.
pub fn with_creator(metadata: TableMetadata, is_here: bool) -> Result<TableMetadata> {
    if is_created_here(&metadata) == is_here {
        return Ok(metadata);
    }
    with_property(metadata, CREATED_HERE, is_here.to_string())
}

/// Completes what another tool has made of the metadata `before`.
pub fn after_foreign_commit(before: &TableMetadata, after: TableMetadata) -> Result<TableMetadata> {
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

/// Unless its property decides, a table is maintained if we have made it, and all its recent versions. Another tool's
/// write cannot claim the table, and might fail.
pub fn is_maintained(metadata: &TableMetadata) -> bool {
    let properties = metadata.properties();
    metadata.format_version() != FormatVersion::V1
        && properties.get(MAINTENANCE).map_or_else(|| is_all_ours(metadata), |setting| setting == "on")
}
