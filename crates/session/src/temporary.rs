//! Finds the session's temporary tables and views, which hide any others of the same name.
//!
//! Only a statement's own text is looked at. A stored view never comes to read a temporary table.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;

use crossdock_catalog::{TEMPORARY_SCHEMA, Transaction};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, VisitMut, VisitorMut};
use crossdock_sql::{StatementKind, identifier, table_name};

use crate::{Session, Statement};

impl Session {
    /// What `name` refers to, or would if it existed.
    pub(crate) fn resolve(&self, name: &ast::ObjectName) -> Result<TableRef> {
        temporary(name, &self.catalog).map_or_else(|| table_name(name), Ok)
    }

    /// Where a new table or view called `name` goes.
    pub(crate) fn place(&self, name: &ast::ObjectName, is_temporary: bool) -> Result<TableRef> {
        let placed = table_name(name)?;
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

    /// `statement`, with the temporary schema written before each name that it reads from there.
    pub(crate) fn qualify_temporaries<'a>(&self, statement: &'a Statement) -> Cow<'a, Statement> {
        let mut statement = Cow::Borrowed(statement);
        if self.catalog.has_temporaries()
            && let StatementKind::Sql(syntax) = &mut statement.to_mut().parsed.kind
        {
            let Continue(()) =
                Arc::make_mut(syntax).visit(&mut Qualifier { catalog: &self.catalog, queries: Vec::new() });
        }
        statement
    }
}

fn temporary(name: &ast::ObjectName, catalog: &Transaction) -> Option<TableRef> {
    let [ast::ObjectNamePart::Identifier(name)] = name.0.as_slice() else { return None };
    Some(TableRef::current(TEMPORARY_SCHEMA, identifier(name))).filter(|name| catalog.contains(name))
}

struct Qualifier<'a> {
    catalog: &'a Transaction,
    /// One for each query around the place that is being visited.
    queries: Vec<CommonTables>,
}

/// The names in a `WITH` clause, which hide temporary tables in their turn.
struct CommonTables {
    names: Vec<String>,
    /// How many of them have been defined so far. Their queries are the first to be visited.
    defined: usize,
}

impl VisitorMut for Qualifier<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let names: Vec<_> = tables.map(|table| identifier(&table.alias.name)).collect();
        let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        self.queries.push(CommonTables { defined: if is_recursive { names.len() } else { 0 }, names });
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Infallible> {
        self.queries.pop();
        if let Some(outer) = self.queries.last_mut() {
            outer.defined += 1;
        }
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> ControlFlow<Infallible> {
        if let ast::TableFactor::Table { name, args: None, .. } = factor
            && let Some(table) = temporary(name, self.catalog)
            && !self
                .queries
                .iter()
                .flat_map(|query| query.names.iter().take(query.defined))
                .any(|name| *name == table.name)
        {
            name.0.insert(0, ast::ObjectNamePart::Identifier(TEMPORARY_SCHEMA.into()));
        }
        Continue(())
    }
}
