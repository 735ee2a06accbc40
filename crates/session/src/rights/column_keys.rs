//! Finds the columns that policies, masks and grants were written for.

use std::collections::HashSet;

use crossdock_catalog::{ColumnKey, SourceColumn, Table, ViewSource};
use crossdock_coordinator::Pinned;
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::Context;
use xxhash_rust::xxh3::xxh3_64;

use crate::views::sources::{member_ids, source_of, source_of_table};

/// The columns that a relation has now.
#[derive(Default)]
pub(crate) struct Columns(pub Vec<ColumnKey>);

impl Columns {
    pub fn of_table(table: &Table) -> Self {
        let mut keys = Self::of_source(source_of_table(table));
        for (key, column) in keys.0.iter_mut().zip(table.columns()) {
            key.physical_name = table.version.physical_names.get(&column.field_id).cloned();
            if key.physical_name.is_some() {
                key.member_ids =
                    member_ids(column, &|member| xxh3_64(member.stored_names.concat().as_bytes()) as i32);
            }
        }
        keys
    }

    pub fn of(name: &TableRef, context: &Context, pinned: &Pinned) -> Self {
        if let Some(table) = pinned.get(name) {
            return Self::of_table(table);
        }
        // A view is described by a query of it, which the statement's user may have no right to.
        let unchecked = Context { rights: None, parameters: Vec::new(), ..context.clone() };
        source_of(name, &unchecked, pinned).map(Self::of_source).unwrap_or_default()
    }

    fn of_source(source: ViewSource) -> Self {
        let key = |SourceColumn { name, field_id, member_ids, .. }| ColumnKey {
            name,
            ids: source.uuid.zip(field_id),
            physical_name: None,
            member_ids,
        };
        Self(source.columns.into_iter().map(key).collect())
    }

    pub fn named(&self, name: &str) -> Result<&ColumnKey> {
        let found = self.0.iter().find(|column| column.name == name);
        found.ok_or_else(|| ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist")))
    }

    pub fn name_of(&self, key: &ColumnKey) -> Option<&str> {
        self.0.iter().find(|column| column.is_same_column(key)).map(|column| &*column.name)
    }

    /// `None` also if the name of one of its members has passed to another.
    pub fn intact_name_of(&self, key: &ColumnKey) -> Option<&str> {
        let column = self.0.iter().find(|column| column.is_same_column(key))?;
        let is_in_place = |(path, id)| key.member_ids.get(path).is_none_or(|then| then == id);
        column.member_ids.iter().all(is_in_place).then_some(&column.name)
    }

    pub fn names_of(&self, keys: &[ColumnKey]) -> HashSet<String> {
        keys.iter().filter_map(|key| self.name_of(key)).map(str::to_owned).collect()
    }
}

/// The query in which a policy's expression is parsed.
pub(super) fn query_of(expression: &str) -> String {
    format!("SELECT ({expression}\n)")
}
