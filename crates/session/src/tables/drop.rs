//! `DROP`, and what it means for the views that read what is dropped.
//!
//! A view finds its tables by name, so it may outlive them. Only `CASCADE` and `RESTRICT` look for such views.

use crossdock_catalog::{Kind, QUERY, Table, View};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{Ident, ObjectName, ObjectType};
use crossdock_sql::identifier;

use super::replace::not_materialized;
use super::views::may_name;
use super::{simple_name, unsupported};
use crate::Session;

impl Session {
    pub(super) async fn drop(
        &mut self,
        what: ObjectType,
        names: &[ObjectName],
        if_exists: bool,
        cascade: bool,
        restrict: bool,
    ) -> Result<()> {
        if what == ObjectType::Schema {
            return names
                .iter()
                .try_for_each(|name| self.drop_schema(&simple_name(name)?, if_exists, cascade));
        }
        // All are resolved first, since dropping one could uncover another of its name further down the search path.
        let mut names: Vec<_> = names.iter().map(|name| self.resolve(name)).collect::<Result<_>>()?;
        let mut seen = std::collections::HashSet::new();
        names.retain(|name| seen.insert(name.clone()));
        let existing: Vec<_> = names.iter().filter(|name| self.catalog.contains(name)).cloned().collect();
        for name in &names {
            match what {
                ObjectType::Table => self.catalog.drop(Kind::Table, std::slice::from_ref(name), if_exists),
                ObjectType::View => self.catalog.drop(Kind::View, std::slice::from_ref(name), if_exists),
                ObjectType::MaterializedView => self.drop_materialized_view(name, if_exists).await,
                ObjectType::Index => self.drop_index(name, if_exists).await,
                _ => Err(unsupported(format_args!("DROP {what}"))),
            }?;
        }
        if what == ObjectType::Index || !(cascade || restrict) {
            return Ok(());
        }
        self.keep_views(&self.views_that_read(&existing), restrict)
    }

    /// `views` read what is being dropped. `RESTRICT` refuses that, and `CASCADE` says that they stay.
    pub(super) fn keep_views(&mut self, views: &[TableRef], restrict: bool) -> Result<()> {
        if let Some(view) = views.first().filter(|_| restrict) {
            return Err(ErrorKind::HasDependents.with(format!("cannot drop what view {view} reads")));
        }
        self.warnings
            .extend(views.iter().map(|view| format!("view {view} is kept, although what it reads is gone")));
        Ok(())
    }

    /// Only those that the user may see.
    pub(super) fn views_that_read_columns(&self, table: &Table, columns: &[Ident]) -> Vec<TableRef> {
        let reads_one = |view: &View| {
            let read = view.environment.columns_read.get(&table.uuid());
            read.is_some_and(|read| columns.iter().any(|column| read.contains_key(&identifier(column))))
        };
        let mut views = self.catalog.views();
        views.retain(|name| self.catalog.view(name).is_some_and(|view| reads_one(&view)));
        views
    }

    fn drop_schema(&mut self, schema: &str, if_exists: bool, cascade: bool) -> Result<()> {
        if if_exists && !self.catalog.has_schema(schema) {
            return Ok(());
        }
        self.comment_on_schema(schema, None)?;
        self.catalog.drop_schema(schema, cascade)
    }

    async fn drop_materialized_view(&mut self, name: &TableRef, if_exists: bool) -> Result<()> {
        if self.catalog.pin(name).await?.is_some_and(|table| !table.properties().contains_key(QUERY)) {
            return Err(not_materialized(name));
        }
        self.catalog.drop(Kind::Table, std::slice::from_ref(name), if_exists)
    }

    /// Only those that the user may see.
    fn views_that_read(&self, names: &[TableRef]) -> Vec<TableRef> {
        let reads_one = |query: &str| {
            let mut charge = self.allowance().nothing();
            crossdock_sql::parse_stored_query(query, |bytes| charge.resize(bytes)).is_ok_and(|query| {
                let mut read = crossdock_sql::table_references(&query, &Default::default()).into_iter();
                read.any(|table| names.contains(&TableRef { version: None, ..table }))
            })
        };
        let mentions_one = |query: &str| names.iter().any(|name| may_name(query, name));
        let mut views = self.catalog.views();
        views.retain(|name| {
            self.catalog.view(name).is_some_and(|view| mentions_one(&view.query) && reads_one(&view.query))
        });
        views
    }
}
