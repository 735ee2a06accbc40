//! Lists every table and view with its columns, for the tools that browse them.

use std::sync::Arc;
use std::time::Duration;

use crossdock_catalog::{QUERY, TEMPORARY_SCHEMA, Table, View};
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::Result;
use crossdock_storage::with_outage_patience;
use futures::StreamExt;
use futures::future::BoxFuture;

use crate::tables::declarations::{COMMENT, default_to_show, query_to_show};
use crate::tables::full_name;
use crate::{Column, Description, Session, system};

const CONCURRENT_LOOKUPS: usize = 16;

pub struct Relation {
    pub schema: String,
    pub name: String,
    pub kind: RelationKind,
    /// Empty if it cannot be read, such as a view of a dropped table. That hides no other relation.
    pub columns: Vec<Column>,
    pub(crate) table: Option<Arc<Table>>,
    pub(crate) view: Option<Arc<View>>,
}

pub enum RelationKind {
    Table { rows: u64, files: u64, bytes: u64 },
    View { definition: String },
    System,
}

impl Relation {
    pub(crate) fn comment(&self) -> Option<&String> {
        match (&self.table, &self.view) {
            (Some(table), _) => table.properties().get(COMMENT),
            (None, view) => view.as_ref()?.comments.get(""),
        }
    }

    pub(crate) fn comment_on(&self, position: usize) -> Option<&str> {
        match (&self.table, &self.view) {
            (Some(table), _) => table.comment_on(&table.columns()[position]),
            (None, view) => view.as_ref()?.comments.get(&self.columns[position].name).map(String::as_str),
        }
    }

    pub fn is_not_null(&self, position: usize) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_not_null(&table.columns()[position]))
    }

    pub(crate) fn default_of(&self, position: usize) -> Option<&str> {
        let table = self.table.as_ref()?;
        default_to_show(table, &table.columns()[position])
    }

    pub(crate) fn is_materialized_view(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.properties().contains_key(QUERY))
    }

    /// The query of a view, materialized or not.
    pub(crate) fn definition(&self) -> Option<&str> {
        match (&self.table, &self.view) {
            (Some(table), _) => query_to_show(table),
            (None, view) => view.as_ref().filter(|view| !view.is_external_table).map(|view| &*view.query),
        }
    }
}

impl Session {
    /// In order, and with `system` among them.
    pub fn schemas(&self) -> Vec<String> {
        let mut schemas = self.catalog.schemas();
        schemas.push(system::SCHEMA.into());
        schemas.extend(self.catalog.has_temporaries().then(|| TEMPORARY_SCHEMA.to_owned()));
        schemas.sort();
        schemas
    }

    /// In order of schema and name.
    pub async fn relations(&self) -> Result<Vec<Relation>> {
        let catalog = &self.catalog;
        let names = catalog.tables().into_iter().chain(catalog.views());
        let lookups = names.filter(|name| name.origin == Origin::Cluster).map(|name| self.relation(name));
        let lookups: Vec<_> = lookups.collect();
        let mut relations: Vec<_> =
            futures::stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUPS).collect().await;
        for (name, empty) in system::layouts()? {
            let (schema, name, columns) = (system::SCHEMA.into(), name.into(), Column::all_of(&empty));
            relations.push(Relation {
                schema,
                name,
                kind: RelationKind::System,
                columns,
                table: None,
                view: None,
            });
        }
        relations.sort_by(|left, right| (&left.schema, &left.name).cmp(&(&right.schema, &right.name)));
        Ok(relations)
    }

    async fn relation(&self, name: TableRef) -> Relation {
        let view = self.catalog.view(&name);
        let table = self.catalog.pin(&name).await.ok().flatten();
        let (kind, columns) = match (&view, &table) {
            (Some(view), _) => {
                // One bucket that is away must not hold up everyone who lists the tables.
                let found =
                    with_outage_patience(Duration::ZERO, self.describe_view(&name)).await.unwrap_or_default();
                let columns = found.columns.unwrap_or_default();
                match view.is_external_table {
                    true => (RelationKind::Table { rows: 0, files: 0, bytes: 0 }, columns),
                    false => (RelationKind::View { definition: view.query.clone() }, columns),
                }
            }
            (None, Some(table)) => {
                let columns = table.columns().iter();
                let columns = columns.map(|column| Column {
                    name: column.name.clone(),
                    data_type: column.input_type(),
                    sql_type: column.sql_type.clone(),
                });
                let size = table.statistics();
                (
                    RelationKind::Table { rows: size.rows, files: size.files, bytes: size.bytes },
                    columns.collect(),
                )
            }
            (None, None) => (RelationKind::Table { rows: 0, files: 0, bytes: 0 }, Vec::new()),
        };
        Relation { schema: name.schema, name: name.name, kind, columns, table, view }
    }

    /// Returns `None` unless the relation is a stored table.
    pub fn maintenance_of(&self, relation: &Relation) -> Option<crate::MaintenanceStatus> {
        relation.table.as_ref().map(|table| self.database.maintenance().of(table))
    }

    pub(crate) async fn view_columns(&self, view: &TableRef) -> Option<Vec<Column>> {
        self.describe_view(view).await.ok()?.columns
    }

    /// Boxed because a view may read the catalog, which lists the views.
    pub(crate) fn describe_view(&self, view: &TableRef) -> BoxFuture<'_, Result<Description>> {
        let query = format!("SELECT * FROM {}", full_name(view));
        Box::pin(async move { self.describe(&self.parse(query).await?[0], Vec::new()).await })
    }
}
