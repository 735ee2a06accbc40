//! Begins and ends a change of a table's metadata.

use std::collections::HashMap;

use crossdock_protocol::Result;
use iceberg::spec::{Operation, Snapshot, Summary, TableMetadata, TableMetadataBuilder};

use crate::dates::now_ms;
use crate::errors::refused;

/// Begins a change to `metadata`, whose own URL is `previous`.
pub fn changing(metadata: TableMetadata, previous: Option<String>) -> Result<TableMetadataBuilder> {
    changing_at(now_ms().max(metadata.last_updated_ms()), metadata, previous)
}

pub fn changing_at(
    date_ms: i64,
    metadata: TableMetadata,
    previous: Option<String>,
) -> Result<TableMetadataBuilder> {
    let (last_sequence, next_row_id) = (metadata.last_sequence_number(), metadata.next_row_id());
    dated(metadata.into_builder(previous), date_ms, last_sequence, next_row_id)
}

pub fn built(builder: iceberg::Result<TableMetadataBuilder>) -> Result<TableMetadata> {
    Ok(builder.and_then(TableMetadataBuilder::build).map_err(refused)?.metadata)
}

/// The `iceberg` crate dates a change by this machine's clock. Adding a snapshot and removing it again is the only way
/// to give it another date.
pub(crate) fn dated(
    builder: TableMetadataBuilder,
    date_ms: i64,
    last_sequence: i64,
    next_row_id: u64,
) -> Result<TableMetadataBuilder> {
    let placeholder = Snapshot::builder()
        .with_snapshot_id(i64::MAX)
        .with_sequence_number(last_sequence)
        .with_timestamp_ms(date_ms)
        .with_manifest_list("")
        .with_row_range(next_row_id, 0)
        .with_summary(Summary { operation: Operation::Append, additional_properties: HashMap::new() });
    Ok(builder.add_snapshot(placeholder.build()).map_err(refused)?.remove_snapshots(&[i64::MAX]))
}
