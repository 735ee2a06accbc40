//! A table's metadata file as JSON, read and written so that nothing in it is lost.
//!
//! The `iceberg` crate keeps only the members that it knows, forgets the order of snapshots and schemas, and
//! has no place for the branches and tags of format version 1. So a new file is not simply what the crate
//! encodes. It is the previous file, with the differences between the crate's two encodings applied to it.

use std::borrow::Cow;
use std::collections::HashMap;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    FormatVersion, MAIN_BRANCH, SnapshotReference, SnapshotRetention, TableMetadata, Transform, Type,
};
use serde::Deserialize;
use serde_json::Value;

use crate::builder::{built, changing, changing_at};
use crate::errors::refused;

/// Deeper types make JSON that we could write but not read back.
const DEEPEST_TYPE: usize = 32;
/// The members of a schema, a field or a type that hold further types.
pub(crate) const TYPE_MEMBERS: [&str; 5] = ["fields", "type", "element", "key", "value"];
/// The arrays whose order means nothing to the crate, and the member that identifies an item of each.
const KEYED_ARRAYS: &[(&str, &str)] = &[
    ("snapshots", "snapshot-id"),
    ("schemas", "schema-id"),
    ("partition-specs", "spec-id"),
    ("sort-orders", "order-id"),
    ("statistics", "snapshot-id"),
    ("partition-statistics", "snapshot-id"),
    ("encryption-keys", "key-id"),
];

/// Another party may have written it, and used parts of Iceberg that we do not know.
pub fn parse(json: &Value) -> Result<TableMetadata> {
    let metadata =
        TableMetadata::deserialize(&*with_stand_ins(with_sequence_numbers(with_acceptable_voids(json))))
            .map_err(|error| match unknown_type(&json["schemas"]) {
                Some(name) => ErrorKind::Unsupported.with(format!("the Iceberg type {name} cannot be read")),
                None => ErrorKind::Unsupported.with(format!(
                    "its metadata, of format version {}, cannot be read: {error}",
                    json["format-version"]
                )),
            })?;
    if metadata.format_version() != FormatVersion::V1 {
        return Ok(metadata);
    }
    let mut lost = references_in(json)?;
    // The crate has made up a main branch with no retention of its own.
    lost.retain(|name, found| {
        name != MAIN_BRANCH || found.retention != SnapshotRetention::branch(None, None, None)
    });
    if lost.is_empty() {
        return Ok(metadata);
    }
    built(
        lost.into_iter()
            .try_fold(changing_at(metadata.last_updated_ms(), metadata, None)?, |builder, (name, found)| {
                builder.set_ref(&name, found)
            }),
    )
}

/// A snapshot from format version 1 has no sequence number, which stands for 0. In version 3 the crate insists on one.
fn with_sequence_numbers(mut json: Cow<'_, Value>) -> Cow<'_, Value> {
    let lacks_one = |snapshot: &Value| snapshot.get("sequence-number").is_none();
    if json["format-version"] == 3
        && json["snapshots"].as_array().is_some_and(|all| all.iter().any(lacks_one))
    {
        let snapshots = json.to_mut()["snapshots"].as_array_mut().into_iter().flatten();
        for snapshot in snapshots.filter_map(Value::as_object_mut) {
            snapshot.entry("sequence-number").or_insert(0.into());
        }
    }
    json
}

/// The crate refuses a table for a transform or a type that it does not know, even if no reader needs that. Such a
/// transform prunes nothing. Such a type in an earlier schema counts as bytes, as which it is stored if it has values.
fn with_stand_ins(mut json: Cow<'_, Value>) -> Cow<'_, Value> {
    let places = |array: &Value| 0..array.as_array().map_or(0, Vec::len);
    for place in places(&json["schemas"]) {
        let schema = &json["schemas"][place];
        if schema["schema-id"] != json["current-schema-id"] && unknown_type(schema).is_some() {
            replace_unknown_types(&mut json.to_mut()["schemas"][place]);
        }
    }
    for spec in places(&json["partition-specs"]) {
        for field in places(&json["partition-specs"][spec]["fields"]) {
            let transform = json["partition-specs"][spec]["fields"][field]["transform"].as_str();
            if transform.is_some_and(|name| name.parse::<Transform>().is_err()) {
                json.to_mut()["partition-specs"][spec]["fields"][field]["transform"] = "unknown".into();
            }
        }
    }
    json
}

fn replace_unknown_types(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(replace_unknown_types),
        Value::Object(members) => {
            let types = members.iter_mut().filter(|(key, _)| TYPE_MEMBERS.contains(&key.as_str()));
            types.for_each(|(_, part)| replace_unknown_types(part));
        }
        _ if unknown_type(schema).is_some() => *schema = "binary".into(),
        _ => {}
    }
}

/// No manifest can be written without the types of its partition values.
pub fn check_transforms_are_known(metadata: &TableMetadata) -> Result<()> {
    let mut fields = metadata.partition_specs_iter().flat_map(|spec| spec.fields());
    let Some(field) = fields.find(|field| field.transform == Transform::Unknown) else { return Ok(()) };
    Err(ErrorKind::Unsupported
        .with(format!("the partition field \"{}\" has an unknown transform", field.name)))
}

/// In format version 1, a dropped partition field stays as a `void`, and its column may then be dropped too. The crate
/// insists on a column. Since a void's value is always null, any other will do. The crate also refuses a void that
/// still has a column's name, so that gets its id appended, as in Iceberg's Java library.
fn with_acceptable_voids(json: &Value) -> Cow<'_, Value> {
    fn items(array: &Value) -> impl Iterator<Item = &Value> + Clone {
        array.as_array().into_iter().flatten()
    }
    let schema = items(&json["schemas"]).find(|schema| schema["schema-id"] == json["current-schema-id"]);
    let columns = items(&schema.unwrap_or(&json["schema"])["fields"]);
    let ids = columns.clone().filter(|column| column["type"].is_string()).map(|column| &column["id"]);
    let specs =
        (0..items(&json["partition-specs"]).count()).map(|spec| format!("/partition-specs/{spec}/fields"));
    let mut mended = Cow::Borrowed(json);
    for spec in specs.chain(["/partition-spec".to_owned()]) {
        for (position, field) in json.pointer(&spec).into_iter().flat_map(items).enumerate() {
            if field["transform"] == "void"
                && !ids.clone().any(|id| *id == field["source-id"])
                && let Some(other) = ids.clone().next()
                && let Some(source) = mended.to_mut().pointer_mut(&format!("{spec}/{position}/source-id"))
            {
                *source = other.clone();
            }
            if field["transform"] == "void"
                && columns.clone().any(|column| column["name"] == field["name"])
                && let Some(Value::String(name)) =
                    mended.to_mut().pointer_mut(&format!("{spec}/{position}/name"))
            {
                *name = format!("{name}_{}", field["field-id"]);
            }
        }
    }
    mended
}

/// `previous` is the file from which `metadata` was derived, or null.
pub fn encode(metadata: &TableMetadata, previous: &Value) -> Result<Value> {
    let mut fields = metadata.schemas_iter().flat_map(|schema| schema.as_struct().fields());
    if fields.any(|field| depth_of(&field.field_type) > DEEPEST_TYPE) {
        return Err(ErrorKind::TooComplex.with(format!("a column may be nested at most {DEEPEST_TYPE} deep")));
    }
    let after = known_members(metadata)?;
    if previous.is_null() {
        return Ok(after);
    }
    Ok(merge("", previous, &known_members(&parse(previous)?)?, after))
}

/// The table's branches and tags, which the crate shows only in JSON, and only from version 2 on.
pub fn references(metadata: &TableMetadata) -> Result<HashMap<String, SnapshotReference>> {
    if metadata.format_version() != FormatVersion::V1 {
        return references_in(&to_json(metadata)?);
    }
    let upgraded =
        changing(metadata.clone(), None)?.upgrade_format_version(FormatVersion::V2).map_err(refused)?;
    references(&built(Ok(upgraded))?)
}

/// Yields `head`, its parent, and so on. The last may be a snapshot that has expired.
pub fn ancestors(metadata: &TableMetadata, head: Option<i64>) -> impl Iterator<Item = i64> {
    let parent = |&id: &i64| metadata.snapshot_by_id(id)?.parent_snapshot_id();
    // Another writer's snapshots could name each other as parents.
    std::iter::successors(head, parent).take(metadata.snapshots().len() + 1)
}

pub(crate) fn references_in(json: &Value) -> Result<HashMap<String, SnapshotReference>> {
    let references = Option::deserialize(&json["refs"]).map(Option::unwrap_or_default);
    references.map_err(|error| {
        ErrorKind::Unsupported.with(format!("its branches and tags cannot be read: {error}"))
    })
}

fn known_members(metadata: &TableMetadata) -> Result<Value> {
    let mut json = to_json(metadata)?;
    if metadata.format_version() == FormatVersion::V1 {
        json["refs"] = to_json(&references(metadata)?)?;
        // Giving the main branch its retention back has logged the current snapshot once more.
        if let Some(Value::Array(log)) = json.get_mut("snapshot-log") {
            log.dedup_by_key(|entry| entry["snapshot-id"].as_i64());
        }
    }
    Ok(json)
}

fn to_json(value: &impl serde::Serialize) -> Result<Value> {
    serde_json::to_value(value).map_err(|error| ErrorKind::InvalidArgument.with(error.to_string()))
}

/// A three-way merge of the member `name`: `original`, changed as `before` was changed into `after`.
fn merge(name: &str, original: &Value, before: &Value, after: Value) -> Value {
    let id = KEYED_ARRAYS.iter().find(|(array, _)| *array == name).map(|(_, id)| *id);
    match (original, after, id) {
        (Value::Object(original), Value::Object(after), _) => {
            let mut merged = original.clone();
            merged.retain(|name, _| before.get(name).is_none() || after.contains_key(name));
            for (name, value) in after {
                let value = merge(&name, original.get(&name).unwrap_or(&Value::Null), &before[&name], value);
                merged.insert(name, value);
            }
            Value::Object(merged)
        }
        (Value::Array(original), Value::Array(mut after), Some(id)) => {
            let before = before.as_array().map_or(&[][..], Vec::as_slice);
            let places = |items: &[Value]| -> HashMap<Value, usize> {
                items.iter().map(|item| item[id].clone()).zip(0..).collect()
            };
            let (in_original, in_before) = (places(original), places(before));
            // New items go last, the oldest first.
            after.sort_by_key(|item| {
                let place = in_original.get(&item[id]).copied().unwrap_or(usize::MAX);
                (place, item["sequence-number"].as_i64(), item["timestamp-ms"].as_i64(), item[id].as_i64())
            });
            let merged = after.into_iter().map(|item| {
                match in_original.get(&item[id]).zip(in_before.get(&item[id])) {
                    Some((&there, &here)) => merge("", &original[there], &before[here], item),
                    None => item,
                }
            });
            merged.collect()
        }
        (original, after, _) if after == *before && !original.is_null() => original.clone(),
        (_, after, _) => after,
    }
}

fn unknown_type(schema: &Value) -> Option<&str> {
    match schema {
        Value::Array(items) => items.iter().find_map(unknown_type),
        Value::Object(members) => TYPE_MEMBERS.iter().find_map(|key| unknown_type(members.get(*key)?)),
        Value::String(name) => Some(name.as_str())
            .filter(|name| ["unknown", "geometry", "geography"].iter().any(|new| name.starts_with(new))),
        _ => None,
    }
}

fn depth_of(stored: &Type) -> usize {
    1 + match stored {
        Type::Struct(members) => {
            members.fields().iter().map(|member| depth_of(&member.field_type)).max().unwrap_or(0)
        }
        Type::List(list) => depth_of(&list.element_field.field_type),
        Type::Map(map) => depth_of(&map.key_field.field_type).max(depth_of(&map.value_field.field_type)),
        _ => 0,
    }
}

/// The branch keeps whatever retention it has been given.
pub fn main_branch(table: &TableMetadata, snapshot_id: i64) -> Result<SnapshotReference> {
    let current = references(table)?.remove(MAIN_BRANCH);
    let retention = current.map_or(SnapshotRetention::branch(None, None, None), |branch| branch.retention);
    Ok(SnapshotReference::new(snapshot_id, retention))
}
