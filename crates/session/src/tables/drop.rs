//! `DROP`, and what it means for the views that read what is dropped.
//!
//! A view finds its tables by name, so it may outlive them. Only `CASCADE` and `RESTRICT` look for such views.

use crossdock_catalog::{Kind, Table, View};
use crossdock_coordinator::Allowance;
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{Ident, ObjectName, ObjectType};
use crossdock_sql::identifier;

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
            for name in names {
                self.drop_schema(&simple_name(name)?, if_exists, cascade).await?;
            }
            return Ok(());
        }
        if what == ObjectType::Index {
            for name in names {
                self.drop_index(name, if_exists).await?;
            }
            return Ok(());
        }
        // All are resolved first, since dropping one could uncover another of its name further down the search path.
        let mut names: Vec<_> = names.iter().map(|name| self.resolve(name)).collect::<Result<_>>()?;
        let mut seen = std::collections::HashSet::new();
        names.retain(|name| seen.insert(name.clone()));
        let existing: Vec<_> = names.iter().filter(|name| self.catalog.contains(name)).cloned().collect();
        for name in &names {
            match what {
                ObjectType::Table | ObjectType::View | ObjectType::MaterializedView => {
                    self.drop_relation(what, name, if_exists).await
                }
                _ => Err(unsupported(format_args!("DROP {what}"))),
            }?;
        }
        if !(cascade || restrict) {
            return Ok(());
        }
        let allowance = self.allowance();
        self.keep_views(|view| reads_one_of(&existing, &view.query, &allowance), restrict).await
    }

    pub(super) async fn drop_relation(
        &mut self,
        what: ObjectType,
        name: &TableRef,
        if_exists: bool,
    ) -> Result<()> {
        self.check_kind(name, what).await?;
        self.settle_old_views_of(name).await?;
        let kept_as = if what == ObjectType::View { Kind::View } else { Kind::Table };
        self.catalog.drop(kept_as, std::slice::from_ref(name), if_exists)
    }

    /// `RESTRICT` refuses to drop what a view reads, and `CASCADE` says that the view stays. Only views that the user
    /// may see count.
    pub(super) async fn keep_views(
        &mut self,
        reads_it: impl Fn(&View) -> bool,
        restrict: bool,
    ) -> Result<()> {
        let mut views = self.catalog.views();
        views.retain(|name| self.catalog.view(name).is_some_and(|view| reads_it(&view)));
        // Finding the materialized ones takes a look at every table, and tools send `CASCADE` with every drop.
        for name in if restrict { self.catalog.tables() } else { Vec::new() } {
            let table = self.catalog.pin(&name).await.ok().flatten();
            if table
                .and_then(|table| View::materialized(table.properties()))
                .is_some_and(|view| reads_it(&view))
            {
                views.push(name);
            }
        }
        if let Some(view) = views.first().filter(|_| restrict) {
            return Err(ErrorKind::HasDependents.with(format!("cannot drop what view {view} reads")));
        }
        self.warnings
            .extend(views.iter().map(|view| format!("view {view} is kept, although what it reads is gone")));
        Ok(())
    }

    async fn drop_schema(&mut self, schema: &str, if_exists: bool, cascade: bool) -> Result<()> {
        if if_exists && !self.catalog.has_schema(schema) {
            return Ok(());
        }
        self.comment_on_schema(schema, None)?;
        if cascade {
            let relations = self.catalog.tables().into_iter().chain(self.catalog.views());
            self.settle_old_views(relations.filter(|name| name.schema == schema).collect()).await?;
        }
        self.catalog.drop_schema(schema, cascade)
    }
}

pub(super) fn reads_a_column(view: &View, table: &Table, columns: &[Ident]) -> bool {
    let read = view.environment.columns_read.get(&table.uuid());
    read.is_some_and(|read| columns.iter().any(|column| read.contains_key(&identifier(column))))
}

/// A query for which there is no room is taken to read them.
pub(super) fn reads_one_of(names: &[TableRef], query: &str, allowance: &Allowance) -> bool {
    if !names.iter().any(|name| may_name(query, name)) {
        return false;
    }
    let mut charge = allowance.nothing();
    match crossdock_sql::parse_stored_query(query, |bytes| charge.resize(bytes)) {
        Ok(query) => {
            let mut read = crossdock_sql::table_references(&query, &Default::default()).into_iter();
            read.any(|table| names.contains(&TableRef { version: None, ..table }))
        }
        Err(error) => error.kind.retry_may_help(),
    }
}
