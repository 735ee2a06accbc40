//! The facts about declared keys and indexes, from which `pg_constraint`, `pg_index` and their kin are made.

use arrow::array::RecordBatch;
use crossdock_plan::TableColumn;
use crossdock_protocol::Result;
use crossdock_table_builder::TableBuilder;

use super::oids::Oids;
use crate::Relation;
use crate::tables::declarations::{Key, KeyKind, quoted};

struct Listed<'a> {
    oid: u64,
    index_oid: u64,
    relation_oid: u64,
    relation: &'a Relation,
    key: Key,
    /// Where its columns are in its table.
    positions: Vec<usize>,
    referenced: Option<Referenced<'a>>,
}

/// What a foreign key refers to, if that exists.
struct Referenced<'a> {
    oid: u64,
    relation: &'a Relation,
    positions: Vec<usize>,
    /// The primary or unique key that has those columns.
    key_name: Option<String>,
}

fn columns_of(relation: &Relation) -> &[TableColumn] {
    relation.table.as_ref().map_or(&[], |table| table.columns())
}

fn keys_of(relation: &Relation) -> Vec<Key> {
    relation.table.as_deref().map_or_else(Vec::new, Key::all_of)
}

fn list(relations: &[(u64, Relation)]) -> Vec<Listed<'_>> {
    let mut oids = Oids::after(relations.iter().map(|(oid, _)| *oid));
    let mut listed = Vec::new();
    for (relation_oid, relation) in relations {
        for key in keys_of(relation) {
            listed.push(Listed {
                oid: oids.of(&format!("{relation_oid} key {}", key.name)),
                index_oid: oids.of(&format!("{relation_oid} index {}", key.name)),
                relation_oid: *relation_oid,
                relation,
                positions: key.positions(columns_of(relation)),
                referenced: referenced(&key, relations),
                key,
            });
        }
    }
    listed
}

fn referenced<'a>(key: &Key, relations: &'a [(u64, Relation)]) -> Option<Referenced<'a>> {
    let KeyKind::Foreign { schema, table, columns: names } = &key.kind else { return None };
    let (oid, relation) =
        relations.iter().find(|(_, other)| other.schema == *schema && other.name == *table)?;
    let (columns, keys) = (columns_of(relation), keys_of(relation));
    let positions = match names.is_empty() {
        true => keys.iter().find(|key| key.kind == KeyKind::Primary)?.positions(columns),
        false => names
            .iter()
            .map(|name| columns.iter().position(|column| column.name == *name))
            .collect::<Option<_>>()?,
    };
    let has_them = |key: &Key| {
        matches!(key.kind, KeyKind::Primary | KeyKind::Unique) && key.positions(columns) == positions
    };
    let key_name = keys.into_iter().find(has_them).map(|key| key.name);
    Some(Referenced { oid: *oid, relation, positions, key_name })
}

impl Listed<'_> {
    /// As `contype` has it, or `i` for an index.
    fn kind(&self) -> &'static str {
        match self.key.kind {
            KeyKind::Primary => "p",
            KeyKind::Unique => "u",
            KeyKind::Foreign { .. } => "f",
            KeyKind::Index { .. } => "i",
        }
    }

    fn is_unique(&self) -> bool {
        matches!(self.key.kind, KeyKind::Primary | KeyKind::Unique | KeyKind::Index { is_unique: true })
    }

    /// PostgreSQL always names the columns that a foreign key refers to.
    fn definition(&self) -> String {
        let mut key = self.key.clone();
        if let (KeyKind::Foreign { columns, .. }, Some(other)) = (&mut key.kind, &self.referenced) {
            *columns = other
                .positions
                .iter()
                .map(|&position| other.relation.columns[position].name.clone())
                .collect();
        }
        key.definition(columns_of(self.relation))
    }

    fn index_definition(&self) -> String {
        let unique = if self.is_unique() { "UNIQUE " } else { "" };
        let columns = Key { kind: KeyKind::Index { is_unique: false }, ..self.key.clone() }
            .definition(columns_of(self.relation));
        let (name, schema, table) =
            (quoted(&self.key.name), quoted(&self.relation.schema), quoted(&self.relation.name));
        format!("CREATE {unique}INDEX {name} ON {schema}.{table} USING btree {columns}")
    }
}

pub(super) fn keys(relations: &[(u64, Relation)]) -> Result<RecordBatch> {
    let numbers = |positions: &[usize]| positions.iter().map(|&position| position as i16 + 1).collect();
    TableBuilder::new(&list(relations))
        .integer("_oid", |listed| listed.oid)
        .integer("_index", |listed| if listed.kind() == "f" { 0 } else { listed.index_oid })
        .integer("_relation", |listed| listed.relation_oid)
        .text("_schema", |listed| &listed.relation.schema)
        .text("_table", |listed| &listed.relation.name)
        .text("_name", |listed| &listed.key.name)
        .text("_kind", Listed::kind)
        .boolean("_is_unique", Listed::is_unique)
        .small_integers("_columns", |listed| Some(numbers(&listed.positions)))
        .small_integers("_zeros", |listed| Some(vec![0; listed.positions.len()]))
        .text("_definition", Listed::definition)
        .text("_index_definition", Listed::index_definition)
        .integer("_other", |listed| listed.referenced.as_ref().map_or(0, |other| other.oid))
        .small_integers("_other_columns", |listed| Some(numbers(&listed.referenced.as_ref()?.positions)))
        .optional_text("_other_schema", |listed| Some(&listed.referenced.as_ref()?.relation.schema))
        .optional_text("_other_table", |listed| Some(&listed.referenced.as_ref()?.relation.name))
        .optional_text("_other_key", |listed| listed.referenced.as_ref()?.key_name.as_ref())
        .finish()
}

/// One row for each column of each key.
pub(super) fn key_columns(relations: &[(u64, Relation)]) -> Result<RecordBatch> {
    let listed = list(relations);
    let rows: Vec<_> =
        listed.iter().flat_map(|key| (0..key.positions.len()).map(move |place| (key, place))).collect();
    TableBuilder::new(&rows)
        .integer("_key", |(key, _)| key.oid)
        .integer("_place", |(_, place)| place + 1)
        .integer("_number", |(key, place)| key.positions[*place] + 1)
        .text("_column", |(key, place)| &key.relation.columns[key.positions[*place]].name)
        .optional_text("_other_column", |(key, place)| {
            let other = key.referenced.as_ref()?;
            Some(&other.relation.columns[*other.positions.get(*place)?].name)
        })
        .finish()
}
