//! What a table declares besides its columns: defaults, keys, a comment and its options.
//!
//! All of it is kept as properties of the Iceberg table, where other tools pass it by. Keys and
//! indexes are only remembered, for the tools that insist on them. They are never enforced, and the
//! optimiser never hears of them.

use std::collections::HashMap;

use crossdock_catalog::{
    DEFAULT, DEFAULT_ZONE, KEEP_SECONDS, KEEP_VERSIONS, MAINTENANCE, QUERY, TRUST_STATISTICS, Table,
};
use crossdock_plan::TableColumn;
pub(crate) use crossdock_plan::{always_quoted, quoted};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::Dialect;
use crossdock_sql::{ast, identifier};
use serde::{Deserialize, Serialize};

use super::errors::unsupported;
use super::layout::{PARTITIONING, SORTED_BY};
use crate::statement::text::{literal, parse_expression, parse_query_in, quoted_list};

/// The property that Spark and Trino use too.
pub(crate) const COMMENT: &str = "comment";
/// Followed by the key's name.
const KEY: &str = "crossdock.key.";

/// Each option of `WITH (...)`, its property, and the values that it takes.
pub(super) const OPTIONS: &[(&str, &str, Values)] = &[
    ("keep_versions", KEEP_VERSIONS, Values::NumberFrom(1)),
    ("keep_seconds", KEEP_SECONDS, Values::NumberFrom(0)),
    ("maintenance", MAINTENANCE, Values::OneOf(&["on", "off"])),
    ("trust_statistics", TRUST_STATISTICS, Values::OneOf(&["true", "false"])),
    ("delete_mode", DELETE_MODE, MODES),
    ("update_mode", UPDATE_MODE, MODES),
    ("merge_mode", MERGE_MODE, MODES),
];
const MODES: Values = Values::OneOf(&[COPY_ON_WRITE, MERGE_ON_READ]);
/// An option of `CREATE TABLE` that names a column whose scale counts as derived, as if a query had computed it. The
/// column then refuses more places, which is no gain to measure. Off because PostgreSQL rounds to a declared scale. Turn it on
/// for a copy of a computed column, as `SHOW CREATE TABLE` does. See journal/bugs/show-create-declares-a-computed-columns-scale.md.
pub(super) const REFUSE_ROUNDING: &str = "refuse_rounding";

#[derive(Clone, Copy)]
pub(super) enum Values {
    NumberFrom(u32),
    OneOf(&'static [&'static str]),
}

impl Values {
    /// Returns `text` as a property has it, if it is one of these values.
    fn parse(self, text: &str) -> Option<String> {
        match self {
            Self::NumberFrom(least) => {
                text.parse().ok().filter(|&number: &u32| number >= least).map(|number| number.to_string())
            }
            Self::OneOf(words) => {
                Some(text.to_ascii_lowercase()).filter(|word| words.contains(&word.as_str()))
            }
        }
    }

    /// Returns a property's `text` as SQL. Another tool may have stored anything there.
    pub fn to_sql(self, text: &str) -> Option<String> {
        self.parse(text).map(|value| if matches!(self, Self::OneOf(_)) { literal(&value) } else { value })
    }

    fn description(self) -> String {
        match self {
            Self::NumberFrom(least) => format!("a whole number, and at least {least}"),
            Self::OneOf(words) => words.iter().map(|word| literal(word)).collect::<Vec<_>>().join(" or "),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Key {
    #[serde(skip)]
    pub name: String,
    pub kind: KeyKind,
    pub field_ids: Vec<i32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum KeyKind {
    Primary,
    Unique,
    Index {
        is_unique: bool,
    },
    /// The other table is not checked, and may not even exist.
    Foreign {
        schema: String,
        table: String,
        columns: Vec<String>,
    },
}

impl Key {
    /// Those whose columns all still exist, in order of name.
    pub fn all_of(table: &Table) -> Vec<Self> {
        let keys = table.properties().iter().filter_map(|(property, json)| {
            let name = property.strip_prefix(KEY)?.to_owned();
            Some(Self { name, ..serde_json::from_str(json).ok()? })
        });
        let mut keys: Vec<_> =
            keys.filter(|key| key.positions(table.columns()).len() == key.field_ids.len()).collect();
        keys.sort_by(|left, right| left.name.cmp(&right.name));
        keys
    }

    /// Where its columns are among the table's.
    pub fn positions(&self, columns: &[TableColumn]) -> Vec<usize> {
        self.field_ids
            .iter()
            .filter_map(|&id| columns.iter().position(|column| column.field_id == id))
            .collect()
    }

    /// As it would be written in `CREATE TABLE`. An index has only its list of columns.
    pub fn definition(&self, columns: &[TableColumn]) -> String {
        let names = quoted_list(self.positions(columns).into_iter().map(|position| &columns[position].name));
        match &self.kind {
            KeyKind::Primary => format!("PRIMARY KEY ({names})"),
            KeyKind::Unique => format!("UNIQUE ({names})"),
            KeyKind::Index { .. } => format!("({names})"),
            KeyKind::Foreign { schema, table, columns } if columns.is_empty() => {
                format!("FOREIGN KEY ({names}) REFERENCES {}.{}", quoted(schema), quoted(table))
            }
            KeyKind::Foreign { schema, table, columns } => {
                format!(
                    "FOREIGN KEY ({names}) REFERENCES {}.{}({})",
                    quoted(schema),
                    quoted(table),
                    quoted_list(columns)
                )
            }
        }
    }

    pub fn property(name: &str) -> String {
        format!("{KEY}{name}")
    }

    pub fn to_property(&self) -> (String, String) {
        (Self::property(&self.name), serde_json::json!(self).to_string())
    }

    /// What whoever declares it should know.
    pub fn warning(&self) -> String {
        match self.kind {
            KeyKind::Index { is_unique: false } => {
                format!(
                    "index \"{}\" is recorded, but not built: files are skipped by their bounds instead",
                    self.name
                )
            }
            _ => format!("key \"{}\" is recorded, but not enforced", self.name),
        }
    }
}

pub(super) fn default_property(field_id: i32) -> String {
    format!("{DEFAULT}{field_id}")
}

pub(super) fn default_zone_property(field_id: i32) -> String {
    format!("{DEFAULT_ZONE}{field_id}")
}

/// The properties of a new table whose columns, which were numbered from 1, have been given these field ids.
pub(super) fn renumbered(properties: &HashMap<String, String>, ids: &[i32]) -> HashMap<String, String> {
    with_field_ids(properties, |old| ids[old as usize - 1])
}

/// A table's properties after its columns have been given other field ids.
pub(super) fn with_field_ids(
    properties: &HashMap<String, String>,
    new_id: impl Fn(i32) -> i32 + Copy,
) -> HashMap<String, String> {
    let properties = properties.iter().map(|(property, value)| {
        for prefix in [DEFAULT, DEFAULT_ZONE] {
            if let Some(Ok(id)) = property.strip_prefix(prefix).map(str::parse) {
                return (format!("{prefix}{}", new_id(id)), value.clone());
            }
        }
        match property.strip_prefix(KEY).zip(serde_json::from_str::<Key>(value).ok()) {
            Some((name, key)) => Key {
                name: name.to_owned(),
                field_ids: key.field_ids.into_iter().map(new_id).collect(),
                ..key
            }
            .to_property(),
            None => (property.clone(), value.clone()),
        }
    });
    properties.collect()
}

/// The text of a column's default value.
pub(crate) fn default_of<'a>(table: &'a Table, column: &TableColumn) -> Option<&'a str> {
    table
        .properties()
        .get(&default_property(column.field_id))
        .map(String::as_str)
        .or(table.write_default(column))
}

/// The same, to be shown as part of a statement that someone may run. Other tools can set a table's properties to anything,
/// so it is left out unless it is one expression, with no comment or semicolon at its end.
pub(crate) fn default_to_show<'a>(table: &'a Table, column: &TableColumn) -> Option<&'a str> {
    default_of(table, column)
        .filter(|text| parse_expression(text).is_ok() && parse_expression(&format!("({text})")).is_ok())
}

/// A materialized view's query, to be shown likewise. It is left out unless it is exactly one query.
pub(crate) fn query_to_show(table: &Table) -> Option<&str> {
    let is_query = |text: &&str| parse_query_in(dialect_of_table(table), text).is_ok();
    table.properties().get(QUERY).map(String::as_str).filter(is_query)
}

/// That of a materialized view's query. The definition of any other table is shown in PostgreSQL's.
pub(crate) fn dialect_of_table(table: &Table) -> Dialect {
    let view = crossdock_catalog::View::materialized(table.properties()).ok().flatten();
    view.and_then(|view| Dialect::of_stored(view.environment.dialect.as_deref()).ok()).unwrap_or_default()
}

/// The properties that the options of `WITH (...)` or `SET (...)` stand for.
pub(super) fn properties_of<'a>(
    options: impl IntoIterator<Item = &'a ast::SqlOption>,
) -> Result<HashMap<String, String>> {
    let properties = options.into_iter().map(|option| {
        let unknown = || {
            let names: Vec<_> =
                OPTIONS.iter().map(|(name, ..)| *name).chain([PARTITIONING, SORTED_BY]).collect();
            unsupported(format_args!("the option {option}"))
                .with_hint(format!("The options are {}.", names.join(", ")))
        };
        let ast::SqlOption::KeyValue { key, value } = option else { return Err(unknown()) };
        let key = identifier(key);
        let known = OPTIONS.iter().find(|(name, property, _)| key == *name || key == *property);
        let (name, property, values) = known.ok_or_else(unknown)?;
        let invalid = || ErrorKind::InvalidArgument.with(format!("{name} must be {}", values.description()));
        Ok((property.to_string(), values.parse(value.to_string().trim_matches('\'')).ok_or_else(invalid)?))
    });
    properties.collect()
}

/// Iceberg's properties that choose the [`Mode`] of `DELETE`, `UPDATE` and `MERGE`.
pub(super) const DELETE_MODE: &str = "write.delete.mode";

pub(super) const UPDATE_MODE: &str = "write.update.mode";

pub(super) const MERGE_MODE: &str = "write.merge.mode";

pub(super) const COPY_ON_WRITE: &str = "copy-on-write";

pub(super) const MERGE_ON_READ: &str = "merge-on-read";

/// The key of the catalog's value that holds a schema's comment. An empty one is none.
pub(crate) fn schema_comment_key(schema: &str) -> String {
    format!("comment on schema {schema}")
}
