//! Finds the schema of a name that has none: the first in the search path that has it. The session's temporary
//! schema comes before them all, unless the path gives it a place. A name without a catalog is in the current database.
//!
//! Only a statement's own text is looked at. A view is stored with the schemas written in, so what it reads
//! does not depend on who reads it.

use std::borrow::Cow;
use std::sync::Arc;

use crossdock_catalog::TEMPORARY_SCHEMA;
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{StatementKind, any_table_name, ast, identifier, in_own_catalog, visit_table_names};

use crate::statement::PrivateTable;
use crate::{Session, Statement, pg_catalog, system_names};

impl Session {
    /// What `name` refers to, or would if it existed.
    pub(crate) fn resolve(&self, name: &ast::ObjectName) -> TableRef {
        self.found(name, &self.search_path()).unwrap_or_else(|| any_table_name(name))
    }

    /// The relation that `schema.name` means.
    pub(crate) fn in_database(&self, schema: &str, name: &str) -> TableRef {
        let catalog = self.attached_database().filter(|_| !is_in_every_database(schema));
        let origin = catalog.map_or(Origin::Cluster, |catalog| Origin::Catalog(catalog.to_owned()));
        TableRef { origin, ..TableRef::current(schema, name) }
    }

    /// `None` if the name says all. One that is nowhere is given the path's first schema, so that it is not looked for in `public`.
    fn found(&self, name: &ast::ObjectName, path: &[String]) -> Option<TableRef> {
        use ast::ObjectNamePart::Identifier;
        let name = match name.0.as_slice() {
            [Identifier(name)] => identifier(name),
            [Identifier(schema), Identifier(name)] => {
                return Some(self.in_database(&identifier(schema), &identifier(name)));
            }
            _ => return None,
        };
        let temporary = TableRef::current(TEMPORARY_SCHEMA, &name);
        if self.catalog.contains(&temporary) && !path.iter().any(|schema| schema == TEMPORARY_SCHEMA) {
            return Some(temporary);
        }
        let mut candidates = path.iter().map(|schema| self.in_database(schema, &name));
        let first = candidates.clone().next().unwrap_or(temporary);
        (!name.starts_with("pg_"))
            .then(|| candidates.find(|table| self.catalog.contains(table)).unwrap_or(first))
    }

    /// The schema that `name` refers to, as a relation without a name of its own.
    pub(crate) fn resolve_schema(&self, name: &ast::ObjectName) -> TableRef {
        self.resolve(&ast::ObjectName([&name.0[..], &[ast::ObjectNamePart::Identifier("".into())]].concat()))
    }

    /// The same, for a statement that works only in the cluster's own catalog.
    pub(crate) fn own_schema(&self, name: &ast::ObjectName) -> Result<String> {
        in_own_catalog(self.resolve_schema(name)).map(|found| found.schema)
    }

    /// The same, for a statement that works only in the cluster's own catalog.
    pub(crate) fn resolve_own(&self, name: &ast::ObjectName) -> Result<TableRef> {
        in_own_catalog(self.resolve(name))
    }

    /// The table that a load into `name` fills: the one that SQL would find, or else the one that it would create.
    pub fn table_to_load(&self, name: &ast::ObjectName) -> Result<TableRef> {
        let found = self.resolve_own(name)?;
        if self.catalog.contains(&found) { Ok(found) } else { self.place(name, false) }
    }

    /// As [`Self::place_anywhere`], for what can be made only in the cluster's own catalog.
    pub(crate) fn place(&self, name: &ast::ObjectName, is_temporary: bool) -> Result<TableRef> {
        in_own_catalog(self.place_anywhere(name, is_temporary)?)
    }

    /// Where a new table or view called `name` goes.
    pub(crate) fn place_anywhere(&self, name: &ast::ObjectName, is_temporary: bool) -> Result<TableRef> {
        let mut placed = any_table_name(name);
        if name.0.len() == 1 && !is_temporary && placed.schema == "public" {
            let nowhere = || ErrorKind::UndefinedObject.with("no schema has been selected to create in");
            placed.schema = self.search_path().into_iter().next().ok_or_else(nowhere)?;
        }
        if name.0.len() < 3 {
            placed = self.in_database(&placed.schema, &placed.name);
        }
        if !is_temporary || placed.schema == TEMPORARY_SCHEMA {
            return Ok(placed);
        }
        if name.0.len() > 1 {
            return Err(
                ErrorKind::InvalidArgument.with("cannot create temporary relation in non-temporary schema")
            );
        }
        Ok(TableRef::current(TEMPORARY_SCHEMA, placed.name))
    }

    /// `statement`, with a schema written before each name that it reads from another than `public`, and a catalog if that is attached.
    pub(crate) fn qualify<'a>(&self, statement: &'a Statement) -> Cow<'a, Statement> {
        let mut statement = Cow::Borrowed(statement);
        let path = self.search_path();
        if (self.catalog.has_temporaries() || self.attached_database().is_some() || path != ["public"])
            && let Statement { parsed, unqualified, .. } = statement.to_mut()
            && let StatementKind::Sql(syntax) = &mut parsed.kind
        {
            unqualified.get_or_insert_with(|| syntax.clone());
            visit_table_names(Arc::make_mut(syntax), |name| self.qualify_name(name, &path));
        }
        statement
    }

    fn qualify_name(&self, name: &mut ast::ObjectName, path: &[String]) {
        // dbt names the current database before `information_schema`.
        if let TableRef { origin: Origin::Catalog(catalog), schema, .. } = any_table_name(name)
            && catalog == self.database_name()
            && pg_catalog::SCHEMAS.contains(&schema.as_str())
        {
            name.0.remove(0);
        }
        let Some(table) = self.found(name, path) else { return };
        let part = |name| ast::ObjectNamePart::Identifier(ast::Ident::with_quote('"', name));
        if name.0.len() == 1 {
            name.0.insert(0, part(table.schema));
        }
        if let Origin::Catalog(catalog) = table.origin {
            name.0.insert(0, part(catalog));
        }
    }

    /// For a qualified statement that has taken another snapshot, in which its names may be found in other schemas.
    pub(crate) fn qualify_again<'a>(&self, statement: &'a Statement) -> Cow<'a, Statement> {
        let Some(syntax) = statement.unqualified.clone() else { return self.qualify(statement) };
        let mut original = statement.clone();
        original.parsed.kind = StatementKind::Sql(syntax);
        Cow::Owned(self.qualify(&original).into_owned())
    }
}

/// These schemas hide any of the same name in an attached catalog, unless that is named too.
pub(crate) fn is_in_every_database(schema: &str) -> bool {
    [system_names::SCHEMA, TEMPORARY_SCHEMA, PrivateTable::SCHEMA].contains(&schema)
        || pg_catalog::SCHEMAS.contains(&schema)
}
