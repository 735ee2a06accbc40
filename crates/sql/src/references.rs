//! Names, and the tables that a statement names.

use std::collections::HashSet;
use std::ops::ControlFlow;

use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{self, Visit, Visitor};

use crate::Statement;

/// A cluster has one database.
pub const DATABASE_NAME: &str = "crossdock";

/// Names are folded to lower case unless they are quoted.
pub fn identifier(name: &ast::Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

pub(crate) fn name_parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(ast::ObjectNamePart::as_ident).map(identifier).collect()
}

/// A name without a schema is in `public`, or in `pg_catalog` if it starts with `pg_`.
pub fn table_name(name: &ast::ObjectName) -> Result<TableRef> {
    let parts = name_parts(name);
    let (schema, name) = match parts.as_slice() {
        [name] if name.starts_with("pg_") => ("pg_catalog", name),
        [name] => ("public", name),
        [schema, name] => (schema.as_str(), name),
        [database, schema, name] if database == DATABASE_NAME => (schema.as_str(), name),
        _ => {
            return Err(
                ErrorKind::Unsupported.with(format!("cross-database references are not supported: {name}"))
            );
        }
    };
    Ok(TableRef::current(schema, name))
}

/// The version in `t FOR VERSION AS OF n`.
pub(crate) fn requested_version(version: &Option<ast::TableVersion>) -> Result<Option<AsOf>> {
    match version {
        None => Ok(None),
        Some(ast::TableVersion::VersionAsOf(number)) if let Ok(number) = number.to_string().parse() => {
            Ok(Some(AsOf::Number(number)))
        }
        Some(other) => Err(ErrorKind::Unsupported.with(format!("{other} is not supported"))),
    }
}

/// Every table that [`Statement::query`] may read, once each. Some may be the names of common table
/// expressions, so it is no error if one does not exist.
pub fn table_references(statement: &Statement) -> Vec<TableRef> {
    let mut references = References(Vec::new());
    if let Some(query) = statement.query() {
        let ControlFlow::Continue(()) = query.visit(&mut references);
    }
    references.0
}

struct References(Vec<TableRef>);

impl Visitor for References {
    type Break = std::convert::Infallible;

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<Self::Break> {
        if let ast::TableFactor::Table { name, args: None, version, .. } = factor
            && let (Ok(table), Ok(version)) = (table_name(name), requested_version(version))
        {
            let table = TableRef { version, ..table };
            if !self.0.contains(&table) {
                self.0.push(table);
            }
        }
        ControlFlow::Continue(())
    }
}

/// The unqualified names that `query` reads as tables, other than those of its own `WITH` clauses.
pub(crate) fn names_read(query: &ast::Query) -> HashSet<String> {
    let mut names = NamesRead::default();
    let ControlFlow::Continue(()) = query.visit(&mut names);
    names.read
}

#[derive(Default)]
struct NamesRead {
    /// Those that each enclosing query defines.
    defined: Vec<Vec<String>>,
    read: HashSet<String>,
}

impl Visitor for NamesRead {
    type Break = std::convert::Infallible;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Self::Break> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.defined.push(tables.map(|table| identifier(&table.alias.name)).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Self::Break> {
        self.defined.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<Self::Break> {
        if let ast::TableFactor::Table { name, args: None, .. } = factor
            && let [name] = name_parts(name).as_slice()
            && !self.defined.iter().flatten().any(|defined| defined == name)
        {
            self.read.insert(name.clone());
        }
        ControlFlow::Continue(())
    }
}
