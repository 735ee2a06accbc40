//! Keeps a view from reading a column that has only taken the name of the one that the view was written for.
//!
//! A view finds the columns of a replaced table by name. The table's earlier schemas show how each column came by its
//! name, but a copy of the table has no earlier schemas. So when a table is dropped or renamed, the catalog keeps that
//! history under the table's name, where the views that were written before then find it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crossdock_catalog::{
    RESCALED_COPY, SourceColumn, TEMPORARY_SCHEMA, Table, Transaction, View, ViewSource,
};
use crossdock_plan::{Origin, TableColumn, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The catalog's value that holds the histories of former tables, oldest first.
const FORMER_TABLES_KEY: &str = "columns of former tables";
/// So many histories are kept although no view needs them, for the views that other sessions have not committed.
const RECENT_HISTORIES: usize = 64;
const CONCURRENT_PINS: usize = 16;
/// Begins the name of a property, which ends with a field id.
pub(crate) const FIRST_FIELD_ID: &str = "crossdock.first-field-id.";

/// How one column came by its name.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NameHistory {
    table: String,
    uuid: Uuid,
    field_id: i32,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    earlier_field_ids: BTreeSet<i32>,
    name: String,
    earlier_names: BTreeSet<String>,
    /// Another column of the table had the name before, or this one was added by an untrusted user.
    is_usurped: bool,
}

impl NameHistory {
    pub fn of(name: &TableRef, table: &Table, column: &TableColumn) -> Self {
        let other_names =
            |id: i32| table.former_names().filter(move |&(holder, name)| holder == id && name != column.name);
        let was_only_held_by =
            |id: i32, name: &str| table.former_names().all(|(holder, held)| holder == id || held != name);
        // A rescaled copy takes its original's name. If it shares no other with a column, then it took this one.
        let is_rescaled_copy = |id: i32| {
            other_names(id).any(|(_, name)| name == RESCALED_COPY)
                && other_names(id).all(|(_, name)| name == RESCALED_COPY || was_only_held_by(id, name))
        };
        let former_holders = table.former_names().filter(|&(_, name)| name == column.name).map(|(id, _)| id);
        let holders = former_holders.chain([column.field_id]).filter(|&id| !is_rescaled_copy(id));
        let is_untrusted = table.properties().contains_key(&untrusted_column_property(column.field_id));
        Self {
            table: key_of(name),
            uuid: table.uuid(),
            field_id: column.field_id,
            earlier_field_ids: earlier_field_ids(table, column),
            name: column.name.clone(),
            earlier_names: other_names(column.field_id).map(|(_, name)| name.to_owned()).collect(),
            is_usurped: is_untrusted || holders.count() > 1,
        }
    }

    /// Whether this column has the name of `wanted`, and may yet be another.
    pub fn may_displace(&self, wanted: &SourceColumn, source: &ViewSource) -> bool {
        if self.name != wanted.name {
            return false;
        }
        if source.uuid == Some(self.uuid) {
            return wanted
                .field_id
                .is_none_or(|id| id != self.field_id && !self.earlier_field_ids.contains(&id));
        }
        self.is_usurped || source.columns.iter().any(|other| self.earlier_names.contains(&other.name))
    }

    /// Whether a column of this name in a later table may be a copy of one that had displaced `wanted`.
    pub fn has_displaced(&self, wanted: &SourceColumn, source: &ViewSource) -> bool {
        !source.former_tables.contains(&self.uuid) && self.may_displace(wanted, source)
    }

    pub fn table_uuid(&self) -> Uuid {
        self.uuid
    }

    fn matters_to(&self, view: &View) -> bool {
        let mut sources = view.environment.sources.iter();
        sources.any(|(key, source)| {
            key.starts_with(&self.table)
                && source.columns.iter().any(|column| self.has_displaced(column, source))
        })
    }
}

/// Marks a column that was added by a user who may not choose the table's rows. A view that was written for an
/// earlier table of that name never takes it for a column that it lacks, since its nulls could show hidden rows.
pub(crate) fn untrusted_column_property(field_id: i32) -> String {
    format!("crossdock.untrusted-column.{field_id}")
}

/// The field id with which the column that has or had `field_id` was created. Only a refresh makes the two differ.
pub(crate) fn first_field_id(table: &Table, field_id: i32) -> i32 {
    let noted = table.properties().get(&format!("{FIRST_FIELD_ID}{field_id}"));
    noted.and_then(|id| id.parse().ok()).unwrap_or(field_id)
}

/// The field ids that a materialized view's `column` had before refreshes gave it more places.
fn earlier_field_ids(view: &Table, column: &TableColumn) -> BTreeSet<i32> {
    let first = first_field_id(view, column.field_id);
    if first == column.field_id {
        return BTreeSet::new();
    }
    let copies = view.properties().iter().filter(|(_, value)| value.parse() == Ok(first));
    let ids = copies.filter_map(|(key, _)| key.strip_prefix(FIRST_FIELD_ID)?.parse().ok());
    ids.chain([first]).filter(|&id| id < column.field_id).collect()
}

/// The histories that were kept of the tables which had `name` before.
pub(crate) fn former_columns(catalog: &Transaction, name: &TableRef) -> Result<Vec<NameHistory>> {
    let mut histories = decode(catalog.value(&value_key(name))?.as_deref())?;
    let key = key_of(name);
    histories.retain(|history| history.table == key);
    Ok(histories)
}

/// Call this before the tables called `names` are dropped or renamed. They must be in one schema.
pub async fn keep_column_histories(catalog: &mut Transaction, names: &[TableRef]) -> Result<()> {
    let reader = &*catalog;
    let describe = |name| async move {
        let pin = reader.pin_anywhere(name, true, None);
        // `REPEATABLE READ` may drop an attached table whose rows it may not read.
        if name.origin == Origin::Cluster {
            pin.await
        } else {
            crossdock_catalog::outside_read_set(pin).await
        }
    };
    let pins: Vec<_> = names.iter().map(describe).collect();
    let tables: Vec<_> = stream::iter(pins).buffered(CONCURRENT_PINS).collect().await;
    let mut added = Vec::new();
    for (name, table) in names.iter().zip(tables) {
        match table {
            Ok(Some(table)) => {
                added.extend(table.columns().iter().map(|column| NameHistory::of(name, &table, column)));
            }
            Err(error) if error.kind == ErrorKind::StoreUnavailable && name.origin == Origin::Cluster => {
                return Err(error);
            }
            // A damaged table can still be dropped.
            Ok(None) | Err(_) => {}
        }
    }
    added.retain(|history| history.is_usurped || !history.earlier_names.is_empty());
    if added.is_empty() {
        return Ok(());
    }
    let key = value_key(&names[0]);
    let kept = decode(catalog.value(&key)?.as_deref())?;
    let views = match kept.len() > 2 * RECENT_HISTORIES {
        true => Some(catalog.views_of_all_users().await?),
        false => None,
    };
    let update = move |value: Option<&str>| {
        let mut histories = decode(value)?;
        histories.retain(|old| !added.iter().any(|new| supersedes(new, old)));
        if let Some(views) = &views {
            let recent = histories.split_off(histories.len().saturating_sub(RECENT_HISTORIES));
            histories.retain(|history| views.iter().any(|view| history.matters_to(view)));
            histories.extend(recent);
        }
        histories.extend(added.iter().cloned());
        Ok(serde_json::json!(histories).to_string())
    };
    catalog.update_value(&key, Arc::new(update))
}

fn supersedes(new: &NameHistory, old: &NameHistory) -> bool {
    let says_as_much = new.is_usurped || !old.is_usurped && new.earlier_names.is_superset(&old.earlier_names);
    new.table == old.table && new.name == old.name && says_as_much
}

fn value_key(name: &TableRef) -> String {
    match name.schema == TEMPORARY_SCHEMA {
        true => format!("{TEMPORARY_SCHEMA} {FORMER_TABLES_KEY}"),
        false => FORMER_TABLES_KEY.to_owned(),
    }
}

fn key_of(name: &TableRef) -> String {
    crate::views::sources::key_of(&TableRef { version: None, ..name.clone() }, &[])
}

fn decode(value: Option<&str>) -> Result<Vec<NameHistory>> {
    serde_json::from_str(value.unwrap_or("[]"))
        .map_err(|error| ErrorKind::Corrupt.with(format!("the {FORMER_TABLES_KEY} are damaged: {error}")))
}
