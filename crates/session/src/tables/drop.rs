//! `DROP`, and what it means for the views that read what is dropped.
//!
//! A view finds its tables by name, so it may outlive them. Only `CASCADE` and `RESTRICT` look for such views.

use crossdock_catalog::{Kind, Object, Table, View};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{Ident, ObjectName, ObjectType};
use crossdock_sql::identifier;

use super::errors::unsupported;
use crate::{Session, keep_column_histories};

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
                self.drop_schema(&self.own_schema(name)?, if_exists, cascade).await?;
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
        let mut names: Vec<_> = match names {
            [only] => vec![self.resolve(only)],
            _ => names.iter().map(|name| self.resolve_own(name)).collect::<Result<_>>()?,
        };
        let mut seen = std::collections::HashSet::new();
        names.retain(|name| seen.insert(name.clone()));
        let existing = names.iter().filter(|name| self.catalog.contains(name));
        let existing: Vec<_> = existing.map(|name| Object::relation(name).to_string()).collect();
        for name in &names {
            match what {
                ObjectType::Table | ObjectType::View | ObjectType::MaterializedView => {
                    self.drop_relation(what, name, if_exists).await
                }
                _ => Err(unsupported(format_args!("DROP {what}"))),
            }?;
        }
        self.keep_views_of(&existing, cascade, restrict).await
    }

    /// Obeys `CASCADE` or `RESTRICT` for a drop of the `existing` relations, wherever they lie.
    pub(super) async fn keep_views_of(
        &mut self,
        existing: &[String],
        cascade: bool,
        restrict: bool,
    ) -> Result<()> {
        if !(cascade || restrict) {
            return Ok(());
        }
        self.keep_views(
            |view| existing.iter().any(|name| view.environment.placements.contains_key(name)),
            restrict,
        )
        .await
    }

    pub(super) async fn drop_relation(
        &mut self,
        what: ObjectType,
        name: &TableRef,
        if_exists: bool,
    ) -> Result<()> {
        self.check_kind(name, what).await?;
        let kept_as = if what == ObjectType::View { Kind::View } else { Kind::Table };
        keep_column_histories(&mut self.catalog, std::slice::from_ref(name)).await?;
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
                .and_then(|table| View::materialized(table.properties()).ok()?)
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
            let tables = self.catalog.all_tables_in(schema);
            keep_column_histories(&mut self.catalog, &tables).await?;
        }
        self.catalog.drop_schema(schema, cascade)
    }
}

pub(super) fn reads_a_column(view: &View, table: &Table, columns: &[Ident]) -> bool {
    let sources = view.environment.sources.values().filter(|source| source.uuid == Some(table.uuid()));
    let read: Vec<_> = sources.flat_map(|source| &source.columns).filter(|column| column.is_read).collect();
    let mut dropped =
        table.columns().iter().filter(|column| columns.iter().any(|name| identifier(name) == column.name));
    dropped.any(|column| read.iter().any(|read| read.field_id == Some(column.field_id)))
}
