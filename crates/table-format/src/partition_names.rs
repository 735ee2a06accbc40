//! Keeps the names of partition fields apart from those of columns.
//!
//! Iceberg lets a partition field share a name only with the column whose identity it is. Users never choose those
//! names here, so the field gives way. Manifests know it by its id, and stay valid.

use std::collections::HashSet;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{PartitionField, Schema, TableMetadata, Transform};
use serde_json::Value;

use crate::metadata;

/// Renames the partition fields whose names `schema` newly gives to another column.
pub(crate) fn make_room_for(schema: &Schema, table: TableMetadata) -> Result<TableMetadata> {
    // The library refuses a name that no column has had even to the field's own column.
    let is_new = |name: &str| table.schemas_iter().all(|earlier| earlier.field_by_name(name).is_none());
    let is_in_the_way = |field: &PartitionField| {
        schema.field_id_by_name(&field.name).is_some_and(|column| {
            table.current_schema().field_id_by_name(&field.name) != Some(column)
                && (field.transform != Transform::Identity
                    || field.source_id != column
                    || is_new(&field.name))
        })
    };
    let fields = || table.partition_specs_iter().flat_map(|spec| spec.fields());
    if !fields().any(is_in_the_way) {
        return Ok(table);
    }
    let taken: HashSet<_> = fields().map(|field| field.name.as_str()).collect();
    let mut json = metadata::encode(&table, &Value::Null)?;
    for field in fields().filter(|field| is_in_the_way(field)) {
        let new_name = unused(format!("{}_{}", field.name, field.field_id), |name| {
            taken.contains(name) || schema.field_id_by_name(name).is_some()
        });
        let specs = json["partition-specs"].as_array_mut().into_iter().flatten();
        for written in specs.filter_map(|spec| spec["fields"].as_array_mut()).flatten() {
            if written["field-id"] == field.field_id && written["name"] == field.name {
                written["name"] = new_name.as_str().into();
            }
        }
    }
    metadata::parse(&json)
}

pub(crate) fn unused(mut name: String, is_taken: impl Fn(&str) -> bool) -> String {
    while is_taken(&name) {
        name.push('_');
    }
    name
}

/// Iceberg's REST protocol cannot change a partition spec that exists.
pub fn refuse_renaming(before: &TableMetadata, after: &TableMetadata) -> Result<()> {
    let specs = before
        .partition_specs_iter()
        .filter_map(|old| Some((old, after.partition_spec_by_id(old.spec_id())?)));
    let mut fields = specs.flat_map(|(old, new)| old.fields().iter().zip(new.fields()));
    let Some((old, _)) = fields.find(|(old, new)| old.name != new.name) else { return Ok(()) };
    Err(ErrorKind::Unsupported
        .with(format!(
            "a partition field has the name \"{}\", and cannot be renamed in another catalog",
            old.name
        ))
        .with_hint("Give the column another name, or copy the rows to a new table."))
}
