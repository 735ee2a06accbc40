//! What a commit requires of a table in another party's catalog, and what it changes there, in the protocol's terms.

use std::collections::HashMap;

use crossdock_protocol::Result;
use crossdock_table_format::dates::now_ms;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use iceberg::{TableRequirement, TableUpdate};

use super::create::check_properties;

/// In an update, this stands for the schema, partition spec or sort order that was just added.
const LAST_ADDED: i32 = -1;
/// Begins the key of a [`marker_of`].
const MARKER_PREFIX: &str = "crossdock.commit.";
/// A commit looks for its marker for a minute or two. Later commits remove those that are far older.
const MARKER_LIFETIME_MS: i64 = 60 * 60 * 1000;

/// The property by which a commit that adds no snapshot can be found. Its value is the commit's date.
pub(super) fn marker_of(commit_id: i64) -> String {
    format!("{MARKER_PREFIX}{commit_id}")
}

pub(super) fn marking(table: &TableMetadata, commit_id: i64) -> Vec<TableUpdate> {
    let date_ms = now_ms();
    let is_old = |date: &str| date.parse().is_ok_and(|then: i64| then < date_ms - MARKER_LIFETIME_MS);
    let old = table.properties().iter().filter(|(key, date)| key.starts_with(MARKER_PREFIX) && is_old(date));
    let marker = HashMap::from([(marker_of(commit_id), date_ms.to_string())]);
    changing_properties(marker, old.map(|(key, _)| key.clone()).collect())
}

fn changing_properties(updates: HashMap<String, String>, removals: Vec<String>) -> Vec<TableUpdate> {
    let set = (!updates.is_empty()).then_some(TableUpdate::SetProperties { updates });
    let remove = (!removals.is_empty()).then_some(TableUpdate::RemoveProperties { removals });
    set.into_iter().chain(remove).collect()
}

/// Gives a table that is still as it was `before` the columns, partitioning, sort order and properties of `after`.
pub(super) fn alteration(
    before: &TableMetadata,
    after: &TableMetadata,
) -> Result<(Vec<TableRequirement>, Vec<TableUpdate>)> {
    let mut requirements = requirements_of(before);
    let mut updates = Vec::new();
    let mut added: Vec<_> =
        after.schemas_iter().filter(|schema| before.schema_by_id(schema.schema_id()).is_none()).collect();
    added.sort_by_key(|schema| schema.schema_id());
    updates.extend(added.iter().map(|schema| TableUpdate::AddSchema { schema: schema.as_ref().clone() }));
    if !added.is_empty() || after.current_schema_id() != before.current_schema_id() {
        let last_assigned_field_id = before.last_column_id();
        requirements.push(TableRequirement::LastAssignedFieldIdMatch { last_assigned_field_id });
        let is_last = added.last().is_some_and(|last| last.schema_id() == after.current_schema_id());
        let schema_id = if is_last { LAST_ADDED } else { after.current_schema_id() };
        updates.push(TableUpdate::SetCurrentSchema { schema_id });
    }
    change_partitioning(before, after, &mut requirements, &mut updates);
    change_sort_order(before, after, &mut requirements, &mut updates);
    let mut set = after.properties().clone();
    set.retain(|key, value| before.properties().get(key) != Some(value));
    check_properties(&set)?;
    let removed = before.properties().keys().filter(|key| !after.properties().contains_key(*key));
    updates.extend(changing_properties(set, removed.cloned().collect()));
    Ok((requirements, updates))
}

/// Every new spec is added, since a block may have written files for one that is no longer the default.
fn change_partitioning(
    before: &TableMetadata,
    after: &TableMetadata,
    requirements: &mut Vec<TableRequirement>,
    updates: &mut Vec<TableUpdate>,
) {
    let mut added: Vec<_> = after
        .partition_specs_iter()
        .filter(|spec| before.partition_spec_by_id(spec.spec_id()).is_none())
        .collect();
    added.sort_by_key(|spec| spec.spec_id());
    let (default_spec_id, new_id) = (before.default_partition_spec_id(), after.default_partition_spec_id());
    if added.is_empty() && new_id == default_spec_id {
        return;
    }
    let last_assigned_partition_id = before.last_partition_id();
    requirements.push(TableRequirement::LastAssignedPartitionIdMatch { last_assigned_partition_id });
    requirements.push(TableRequirement::DefaultSpecIdMatch { default_spec_id });
    updates
        .extend(added.iter().map(|spec| TableUpdate::AddSpec { spec: spec.as_ref().clone().into_unbound() }));
    let is_last = added.last().is_some_and(|last| last.spec_id() == new_id);
    updates.push(TableUpdate::SetDefaultSpec { spec_id: if is_last { LAST_ADDED } else { new_id } });
}

/// Every new order is added, so that the catalog gives them the ids by which the draft knows them.
fn change_sort_order(
    before: &TableMetadata,
    after: &TableMetadata,
    requirements: &mut Vec<TableRequirement>,
    updates: &mut Vec<TableUpdate>,
) {
    let mut added: Vec<_> =
        after.sort_orders_iter().filter(|order| before.sort_order_by_id(order.order_id).is_none()).collect();
    added.sort_by_key(|order| order.order_id);
    let (default_sort_order_id, new_id) = (before.default_sort_order_id(), after.default_sort_order_id());
    if added.is_empty() && new_id == default_sort_order_id {
        return;
    }
    requirements.push(TableRequirement::DefaultSortOrderIdMatch { default_sort_order_id });
    updates
        .extend(added.iter().map(|order| TableUpdate::AddSortOrder { sort_order: order.as_ref().clone() }));
    let is_last = added.last().is_some_and(|last| last.order_id == new_id);
    updates.push(TableUpdate::SetDefaultSortOrder {
        sort_order_id: if is_last { LAST_ADDED.into() } else { new_id },
    });
}

fn requirements_of(table: &TableMetadata) -> Vec<TableRequirement> {
    vec![
        TableRequirement::UuidMatch { uuid: table.uuid() },
        TableRequirement::RefSnapshotIdMatch {
            r#ref: MAIN_BRANCH.into(),
            snapshot_id: table.current_snapshot_id(),
        },
        TableRequirement::CurrentSchemaIdMatch { current_schema_id: table.current_schema_id() },
    ]
}

/// The updates that build a staged table from nothing.
pub(super) fn creation_of(table: &TableMetadata) -> Vec<TableUpdate> {
    vec![
        TableUpdate::AssignUuid { uuid: table.uuid() },
        TableUpdate::UpgradeFormatVersion { format_version: table.format_version() },
        TableUpdate::AddSchema { schema: table.current_schema().as_ref().clone() },
        TableUpdate::SetCurrentSchema { schema_id: LAST_ADDED },
        TableUpdate::AddSpec { spec: table.default_partition_spec().as_ref().clone().into_unbound() },
        TableUpdate::SetDefaultSpec { spec_id: LAST_ADDED },
        TableUpdate::AddSortOrder { sort_order: table.default_sort_order().as_ref().clone() },
        TableUpdate::SetDefaultSortOrder { sort_order_id: LAST_ADDED.into() },
        TableUpdate::SetLocation { location: table.location().to_owned() },
        TableUpdate::SetProperties { updates: table.properties().clone() },
    ]
}
