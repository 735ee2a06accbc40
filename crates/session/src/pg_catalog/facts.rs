//! What the catalog views are made from. Every name starts with an underscore, so that inside an
//! expanded function none can capture a column of the query around it.

use std::collections::HashSet;

use arrow::array::RecordBatch;
use crossdock_protocol::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::SCHEMAS;
use crate::table_builder::TableBuilder;
use crate::types::listed_types;
use crate::{Column, PostgresType, Relation, RelationKind, Session};

/// Those below are PostgreSQL's own.
const FIRST_OID: u64 = 16_384;
const OID_LIMIT: u64 = 1 << 31;

/// Serves one statement, so that all its catalog tables agree.
#[derive(Default)]
pub(crate) struct Facts {
    relations: Option<Vec<(u64, Relation)>>,
}

impl Facts {
    /// For a statement of which only the columns are wanted. Listing the relations describes every
    /// view, so describing a view must not list the relations.
    pub fn without_relations() -> Self {
        Self { relations: Some(Vec::new()) }
    }

    pub async fn table(&mut self, name: &str, session: &Session) -> Result<Option<RecordBatch>> {
        let table = match name {
            "_scalar_types" => scalar_types(),
            "_schemas" => schemas(session),
            "_relations" => relations(self.relations(session).await?),
            "_columns" => columns(self.relations(session).await?),
            "_settings" => {
                let settings = session.all_settings();
                TableBuilder::new(&settings).text("_name", |row| row.0).text("_value", |row| row.1).finish()
            }
            "_cursors" => TableBuilder::new(&session.cursors.names()).text("_name", |name| name).finish(),
            "_users" => TableBuilder::new(&session.database.users().visible_to(&session.user))
                .integer("_oid", |user| user.id.0)
                .text("_name", |user| &user.name)
                .text("_role", |user| user.role.name())
                .finish(),
            _ => return Ok(None),
        };
        table.map(Some)
    }

    async fn relations(&mut self, session: &Session) -> Result<&[(u64, Relation)]> {
        if self.relations.is_none() {
            let mut oids = Oids::default();
            let number =
                |relation: Relation| (oids.of(&format!("{}\0{}", relation.schema, relation.name)), relation);
            self.relations = Some(session.relations().await?.into_iter().map(number).collect());
        }
        Ok(self.relations.as_deref().unwrap_or_default())
    }
}

/// A tool looks an object up in one query and uses its number in the next, so numbers come from names.
#[derive(Default)]
struct Oids(HashSet<u64>);

impl Oids {
    fn of(&mut self, name: &str) -> u64 {
        let mut hash = xxh3_64(name.as_bytes());
        loop {
            let oid = FIRST_OID + hash % (OID_LIMIT - FIRST_OID);
            if self.0.insert(oid) {
                return oid;
            }
            hash = hash.wrapping_add(1);
        }
    }
}

fn scalar_types() -> Result<RecordBatch> {
    TableBuilder::new(&listed_types())
        .integer("_oid", |listed| listed.oid)
        .integer("_array", |listed| listed.array_oid)
        .text("_name", |listed| listed.name)
        .text("_sql_name", |listed| listed.sql_name)
        .integer("_size", |listed| listed.size)
        .text("_category", |listed| listed.category)
        .finish()
}

fn schemas(session: &Session) -> Result<RecordBatch> {
    let mut oids = Oids::default();
    let names = SCHEMAS.map(String::from).into_iter().chain(session.schemas());
    let schemas: Vec<_> = names.map(|name| (oids.of(&name), name)).collect();
    TableBuilder::new(&schemas).integer("_oid", |(oid, _)| *oid).text("_name", |(_, name)| name).finish()
}

fn relations(relations: &[(u64, Relation)]) -> Result<RecordBatch> {
    let size = |relation: &Relation| match relation.kind {
        RelationKind::Table { rows, bytes, .. } => Some((rows, bytes)),
        _ => None,
    };
    TableBuilder::new(relations)
        .integer("_oid", |(oid, _)| *oid)
        .text("_schema", |(_, relation)| &relation.schema)
        .text("_name", |(_, relation)| &relation.name)
        .text("_kind", |(_, relation)| if size(relation).is_some() { "r" } else { "v" })
        .integer("_columns", |(_, relation)| relation.columns.len())
        .integer("_rows", |(_, relation)| size(relation).unwrap_or_default().0)
        .integer("_bytes", |(_, relation)| size(relation).unwrap_or_default().1)
        .optional_text("_definition", |(_, relation)| match &relation.kind {
            RelationKind::View { definition } => Some(definition),
            _ => None,
        })
        .finish()
}

fn columns(relations: &[(u64, Relation)]) -> Result<RecordBatch> {
    let columns: Vec<(u64, u32, &Relation, &Column)> = relations
        .iter()
        .flat_map(|(oid, relation)| {
            relation.columns.iter().zip(1..).map(move |(column, number)| (*oid, number, relation, column))
        })
        .collect();
    TableBuilder::new(&columns)
        .integer("_relation", |(oid, ..)| *oid)
        .integer("_number", |(_, number, ..)| *number)
        .text("_name", |(.., column)| &column.name)
        .integer("_type", |(.., column)| PostgresType::of(&column.data_type).oid())
        .integer("_size", |(.., column)| PostgresType::of(&column.data_type).size())
        .integer("_modifier", |(.., column)| PostgresType::modifier(&column.data_type))
        .boolean("_not_null", |(.., relation, column)| relation.not_null.contains(&column.name))
        .finish()
}
