//! The types that columns had in earlier versions of a table.
//!
//! A snapshot names its schema. But what Iceberg has no type for, such as `jsonb`, is in the table's properties, and
//! those have no history. So a change of a column's type leaves its old properties in one more.

use std::collections::{BTreeMap, HashMap};

use crossdock_protocol::Result;
use iceberg::spec::TableMetadata;

use crate::layout::{built, changing, type_property_names};

/// A field id follows, and the sequence number of the last snapshot in which the field had that type.
const PAST_TYPE: &str = "crossdock.past-type.";

/// The property that preserves a column's present type, if it needs one.
pub(crate) fn record(metadata: &TableMetadata, field_id: i32) -> Option<(String, String)> {
    let properties = metadata.properties();
    let names = type_property_names(field_id);
    let present: BTreeMap<_, _> = names.iter().filter_map(|name| properties.get_key_value(name)).collect();
    let key = format!("{PAST_TYPE}{field_id}.{}", metadata.last_sequence_number());
    // If the type has changed since the last snapshot, no snapshot has the present one.
    let is_needed = !present.is_empty() && !properties.contains_key(&key);
    is_needed.then(|| (key, serde_json::json!(present).to_string()))
}

/// `metadata` with the types that the columns had in the snapshot with this `sequence` number. `None` if none has changed since.
pub(crate) fn restored(metadata: &TableMetadata, sequence: i64) -> Result<Option<TableMetadata>> {
    let records = metadata.properties().iter().filter_map(|(key, json)| {
        let (field_id, until) = key.strip_prefix(PAST_TYPE)?.split_once('.')?;
        let properties: HashMap<String, String> = serde_json::from_str(json).ok()?;
        Some((
            until.parse::<i64>().ok().filter(|&until| until >= sequence)?,
            field_id.parse().ok()?,
            properties,
        ))
    });
    let mut records: Vec<_> = records.collect();
    if records.is_empty() {
        return Ok(None);
    }
    // Of each column's records, the one that ends soonest is applied last.
    records.sort_by_key(|(until, ..)| std::cmp::Reverse(*until));
    let builder = records.into_iter().try_fold(
        changing(metadata.clone(), None)?,
        |builder, (_, field_id, properties)| {
            builder.remove_properties(&type_property_names(field_id))?.set_properties(properties)
        },
    );
    built(builder).map(Some)
}
