//! Reads another party's Iceberg table from its metadata, whichever kind of catalog has led to that.

use std::sync::Arc;

use crossdock_plan::{TableRef, has_part, is_numbered_struct};
use crossdock_protocol::Result;
use crossdock_table_format::files::Files;
use crossdock_table_format::snapshot::TOTAL_POSITION_DELETES;
use crossdock_table_format::stand_ins;
use crossdock_table_format::statistics::TableStatistics;
use crossdock_table_format::version::Version;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_128;

use super::source::{AttachedVersion, Versions};

pub(super) struct IcebergTable<'a> {
    pub metadata: &'a Value,
    pub files: &'a Files,
    /// The URL of its catalog.
    pub catalog: &'a str,
}

impl IcebergTable<'_> {
    /// The version that `name` asks for. If the table still has the `earlier` one, it is that.
    pub async fn version(
        &self,
        versions: &Versions,
        name: &TableRef,
        earlier: Option<AttachedVersion>,
    ) -> Result<Arc<Version>> {
        if let Some(earlier) = earlier
            && let Some(version) = self.load_earlier(earlier).await?
        {
            return Ok(Arc::new(finished(version, self.metadata)));
        }
        let load = async {
            let version =
                Version::load(self.files, &stand_ins::parse(self.metadata)?, name.version.as_ref()).await?;
            Ok(Arc::new(finished(version, self.metadata)))
        };
        // The metadata's location would not do as a key: a table that is made again may use the same one.
        let content = xxh3_128(self.metadata.to_string().as_bytes());
        versions.get_or_load((format!("{} {content:x}", self.catalog), name.version.clone()), load).await
    }

    /// `None` if the table has been replaced, or its owner has expired that version.
    async fn load_earlier(&self, earlier: AttachedVersion) -> Result<Option<Version>> {
        let metadata = stand_ins::parse(self.metadata)?;
        let snapshot = earlier.snapshot_id.map(|id| metadata.snapshot_by_id(id));
        match metadata.schema_by_id(earlier.schema_id).filter(|_| !matches!(snapshot, Some(None))) {
            Some(schema) => {
                Version::of_snapshot(self.files, &metadata, snapshot.flatten(), schema).await.map(Some)
            }
            None => Ok(None),
        }
    }
}

/// The table's columns and properties. If it `shows_size`, that is what its latest snapshot states.
pub(super) fn describe(json: &Value, shows_size: bool) -> Result<Version> {
    let metadata = stand_ins::parse(json)?;
    let total = |name: &str| {
        let summary = &metadata.current_snapshot().filter(|_| shows_size)?.summary().additional_properties;
        summary.get(name)?.parse::<u64>().ok()
    };
    let [rows, deleted, files, bytes] =
        ["total-records", TOTAL_POSITION_DELETES, "total-data-files", "total-files-size"]
            .map(|name| total(name).unwrap_or(0));
    let mut version = finished(Version::without_rows(&metadata, metadata.current_schema())?, json);
    version.statistics =
        TableStatistics { rows: rows.saturating_sub(deleted), files, bytes, columns: Vec::new() };
    Ok(version)
}

fn finished(version: Version, json: &Value) -> Version {
    with_structs_unmarked(stand_ins::restore_types(version, json))
}

/// Other catalogs do not mark their structs.
pub(super) fn with_structs_unmarked(mut version: Version) -> Version {
    for column in &mut version.columns {
        if has_part(&column.data_type, &is_numbered_struct) {
            column.sql_type.data_type = column.input_type();
        }
    }
    version
}
