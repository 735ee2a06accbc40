//! Reads another party's Iceberg table that has types which ours cannot hold.
//!
//! Each such type is replaced before the metadata is parsed. A `variant` column then becomes `jsonb`, and any other
//! fails only the queries that need it. Writers parse the metadata as it is, and so refuse the table.

use std::borrow::Cow;

use crossdock_plan::Extension;
use crossdock_protocol::Result;
use iceberg::spec::TableMetadata;
use serde_json::Value;

use crate::metadata::{self, TYPE_MEMBERS};
use crate::version::Version;

/// How the name of each such type begins, and what stands for it. A partition's transform must fit both.
const STAND_INS: [(&str, &str); 6] = [
    ("variant", "string"),
    ("timestamp_ns", "timestamp"),
    ("timestamptz_ns", "timestamptz"),
    ("geometry", "binary"),
    ("geography", "binary"),
    ("unknown", "binary"),
];

/// [`restore_types`] must follow for each version that is loaded from the result.
pub fn parse(json: &Value) -> Result<TableMetadata> {
    let mut json = Cow::Borrowed(json);
    if foreign_type(&json["schemas"]).is_some() {
        replace_types(&mut json.to_mut()["schemas"]);
    }
    metadata::parse(&json)
}

/// `json` is what [`parse`] was given.
pub fn restore_types(mut version: Version, json: &Value) -> Version {
    let mut schemas = json["schemas"].as_array().into_iter().flatten();
    let Some(schema) = schemas.find(|schema| schema["schema-id"] == version.schema_id) else {
        return version;
    };
    let is_current = schema["schema-id"] == json["current-schema-id"];
    for (column, field) in version.columns.iter_mut().zip(schema["fields"].as_array().into_iter().flatten()) {
        match foreign_type(field) {
            _ if field["type"] == "variant" => column.sql_type = Extension::Jsonb.data_type().into(),
            // A column that has been dropped since shows its bytes.
            Some((_, "binary")) if !is_current => {}
            Some((name, _)) => {
                _ = version.unreadable.insert(column.field_id, format!("the Iceberg type {name}"))
            }
            None => {}
        }
    }
    // An equality delete of nanoseconds would also match the values that are near.
    version.key_columns.retain(|&field_id, _| !has_foreign_type(&json["schemas"], field_id));
    version
}

fn has_foreign_type(part: &Value, field_id: i32) -> bool {
    match part {
        Value::Array(items) => items.iter().any(|item| has_foreign_type(item, field_id)),
        Value::Object(_) if part["id"] == field_id => {
            foreign_type(part).is_some_and(|(name, _)| name != "unknown")
        }
        Value::Object(members) => members.values().any(|member| has_foreign_type(member, field_id)),
        _ => false,
    }
}

/// The first such type within a schema, a field or a type, and what stands for it.
fn foreign_type(part: &Value) -> Option<(&str, &'static str)> {
    match part {
        Value::Array(items) => items.iter().find_map(foreign_type),
        Value::Object(members) => TYPE_MEMBERS.iter().find_map(|key| foreign_type(members.get(*key)?)),
        Value::String(name) => {
            STAND_INS.iter().find(|(start, _)| name.starts_with(start)).map(|&(_, plain)| (&**name, plain))
        }
        _ => None,
    }
}

fn replace_types(part: &mut Value) {
    let Some((_, plain)) = foreign_type(part) else { return };
    match part {
        Value::Array(items) => items.iter_mut().for_each(replace_types),
        Value::Object(members) => {
            members.retain(|key, _| !key.ends_with("-default"));
            let types = members.iter_mut().filter(|(key, _)| TYPE_MEMBERS.contains(&key.as_str()));
            types.for_each(|(_, inner)| replace_types(inner));
        }
        _ => *part = plain.into(),
    }
}
