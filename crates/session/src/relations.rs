//! Lists every table and view with its columns, for the tools that browse them.

use crossdock_catalog::TEMPORARY_SCHEMA;
use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use futures::StreamExt;
use futures::future::BoxFuture;

use crate::{Column, Session, system};

const CONCURRENT_LOOKUPS: usize = 16;

pub struct Relation {
    pub schema: String,
    pub name: String,
    pub kind: RelationKind,
    /// Empty if it cannot be read, such as a view of a dropped table. That hides no other relation.
    pub columns: Vec<Column>,
    /// The names of the columns that are `NOT NULL`.
    pub not_null: Vec<String>,
}

pub enum RelationKind {
    Table { rows: u64, files: u64, bytes: u64 },
    View { definition: String },
    System,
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
        self.database.coordinator().confirm_epoch().await?;
        let catalog = &self.catalog;
        let lookups = catalog.tables().into_iter().chain(catalog.views()).map(|name| self.relation(name));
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
                not_null: Vec::new(),
            });
        }
        relations.sort_by(|left, right| (&left.schema, &left.name).cmp(&(&right.schema, &right.name)));
        Ok(relations)
    }

    async fn relation(&self, name: TableRef) -> Relation {
        let catalog = &self.catalog;
        let mut not_null = Vec::new();
        let (kind, columns) = if let Some(view) = catalog.view(&name) {
            let definition = view.query.clone();
            let columns = self.view_columns(definition.clone()).await.unwrap_or_default();
            (RelationKind::View { definition }, columns)
        } else if let Ok(Some(table)) = catalog.pin(&name).await {
            let columns = table
                .columns()
                .iter()
                .map(|column| Column { name: column.name.clone(), data_type: column.sql_type() });
            let required = table.columns().iter().filter(|column| table.is_not_null(column));
            not_null.extend(required.map(|column| column.name.clone()));
            let size = table.statistics();
            (RelationKind::Table { rows: size.rows, files: size.files, bytes: size.bytes }, columns.collect())
        } else {
            (RelationKind::Table { rows: 0, files: 0, bytes: 0 }, Vec::new())
        };
        Relation { schema: name.schema, name: name.name, kind, columns, not_null }
    }

    /// Boxed because a view may read the catalog, which lists the views.
    pub(crate) fn view_columns(&self, definition: String) -> BoxFuture<'_, Option<Vec<Column>>> {
        Box::pin(async move {
            let statement = self.parse(definition).await.ok()?.pop()?;
            self.describe(&statement, Vec::new()).await.ok()?.columns
        })
    }
}
