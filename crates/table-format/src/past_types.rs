//! The columns and types that a table had in earlier versions, and at earlier times.
//!
//! A snapshot names its schema. But what Iceberg has no type for, such as `jsonb`, is in the table's properties, and
//! those have no history. So a change of a column's type leaves its old properties in one more.
//!
//! A change of columns makes no snapshot, and Iceberg does not date it. So each leaves a dated property too.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{SchemaRef, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::alter::TableChange;
use crate::builder::{built, changing};
use crate::column_types;

/// A field id follows, and the sequence number of the last snapshot in which the field had that type.
const PAST_TYPE: &str = "crossdock.past-type.";
/// A date in milliseconds follows. The value is the [`DatedColumns`] that the table had from then on.
const COLUMNS_FROM: &str = "crossdock.columns-from.";

#[derive(PartialEq, Serialize, Deserialize)]
pub struct DatedColumns {
    schema: i32,
    /// The properties that complete the schema's types.
    types: BTreeMap<String, String>,
    /// Builds up to a3f88f76 left no past type for a column that had no properties.
    #[serde(default)]
    has_all_past_types: bool,
}

impl DatedColumns {
    pub fn of(metadata: &TableMetadata) -> Self {
        let names = type_properties_of(metadata.current_schema());
        let types =
            names.filter_map(|name| metadata.properties().get(&name).cloned().map(|value| (name, value)));
        Self { schema: metadata.current_schema_id(), types: types.collect(), has_all_past_types: true }
    }

    /// Records the columns of `after`, if they are no longer these. A table with no version has no history to keep.
    pub fn note_change(&self, after: TableMetadata, date_ms: i64) -> Result<TableMetadata> {
        let columns = Self::of(&after);
        if columns == *self || after.snapshots().len() == 0 {
            return Ok(after);
        }
        let value = Some(serde_json::json!(columns).to_string());
        TableChange::Property { key: format!("{COLUMNS_FROM}{date_ms}"), value }.apply(after)
    }

    /// Each recorded change, with its date in milliseconds.
    fn all_in(metadata: &TableMetadata) -> impl Iterator<Item = (i64, Self)> {
        metadata.properties().iter().filter_map(|(key, json)| {
            Some((key.strip_prefix(COLUMNS_FROM)?.parse().ok()?, serde_json::from_str(json).ok()?))
        })
    }

    /// Whether a column may have been given a limit since `since_ms`, of which [`restored`] knows nothing.
    pub fn may_hide_new_limit(metadata: &TableMetadata, since_ms: i64) -> bool {
        let limits = column_types::limits(metadata.properties());
        Self::all_in(metadata)
            .filter(|(date_ms, columns)| *date_ms >= since_ms && !columns.has_all_past_types)
            .any(|(_, columns)| columns.types.keys().any(|name| limits.contains_key(name)))
    }

    /// What the last change within `dates_ms` left: the schema, and `metadata` with the properties that go with it.
    pub fn last_within(
        metadata: &TableMetadata,
        dates_ms: RangeInclusive<i64>,
    ) -> Result<Option<(SchemaRef, TableMetadata)>> {
        let records = Self::all_in(metadata).filter(|(date_ms, _)| dates_ms.contains(date_ms));
        let Some((_, columns)) = records.max_by_key(|&(date_ms, _)| date_ms) else { return Ok(None) };
        let gone = || ErrorKind::UndefinedObject.with("the schema that it had at that time has been removed");
        let schema = metadata.schema_by_id(columns.schema).ok_or_else(gone)?;
        let names: Vec<_> = type_properties_of(schema).collect();
        let builder = changing(metadata.clone(), None)?.remove_properties(&names);
        let restored =
            built(builder.and_then(|builder| builder.set_properties(columns.types.into_iter().collect())))?;
        Ok(Some((schema.clone(), restored)))
    }
}

fn type_properties_of(schema: &SchemaRef) -> impl Iterator<Item = String> {
    schema.as_struct().fields().iter().flat_map(|field| column_types::property_names(field.id))
}

/// The property that preserves a column's present type, if the `new` properties differ from those of that.
pub(crate) fn record(
    metadata: &TableMetadata,
    field_id: i32,
    new: &HashMap<String, String>,
) -> Option<(String, String)> {
    let properties = metadata.properties();
    let names = column_types::property_names(field_id);
    let present: BTreeMap<_, _> = names.iter().filter_map(|name| properties.get_key_value(name)).collect();
    let key = format!("{PAST_TYPE}{field_id}.{}", metadata.last_sequence_number());
    // If the type has changed since the last snapshot, no snapshot has the present one.
    let is_needed = present != new.iter().collect() && !properties.contains_key(&key);
    is_needed.then(|| (key, serde_json::json!(present).to_string()))
}

/// `metadata` with the types that the columns had in the snapshot with this `sequence` number. `None` if none has changed since.
pub fn restored(metadata: &TableMetadata, sequence: i64) -> Result<Option<TableMetadata>> {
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
            builder.remove_properties(&column_types::property_names(field_id))?.set_properties(properties)
        },
    );
    built(builder).map(Some)
}
