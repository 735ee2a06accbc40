//! `pg_catalog` and `information_schema`, for the tools that were written against PostgreSQL.
//!
//! A few tables of [`facts`] are built when a query needs them. `schema.sql` presents them in
//! PostgreSQL's shape, and the query runs on the engine like any other. Before that, [`dialect`]
//! restates the forms that only catalog queries use, and [`emptiness`] removes the parts that ask
//! about things which cannot exist here, such as indexes. No query is recognised by its text.

mod dialect;
mod emptiness;
mod facts;
mod functions;

use std::collections::HashMap;
use std::sync::LazyLock;

use crossdock_plan::TableRef;
use crossdock_sql::{StatementKind, ast, table_name};
pub(crate) use dialect::{restate, restate_view};
pub(crate) use facts::Facts;

pub(crate) const SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];

struct Definition {
    /// As a query.
    text: String,
    is_empty: bool,
}

static DEFINITIONS: LazyLock<HashMap<TableRef, Definition>> = LazyLock::new(|| {
    let statements = crossdock_sql::parse(include_str!("schema.sql")).expect("the schema parses");
    statements
        .iter()
        .map(|statement| define(statement).expect("the schema holds only views and tables"))
        .collect()
});

fn define(statement: &crossdock_sql::Statement) -> Option<(TableRef, Definition)> {
    let StatementKind::Sql(syntax) = &statement.kind else { return None };
    match &**syntax {
        ast::Statement::CreateView(view) => {
            let mut query = view.query.clone();
            dialect::expand(&mut query).ok()?;
            Some((table_name(&view.name).ok()?, Definition { text: query.to_string(), is_empty: false }))
        }
        ast::Statement::CreateTable(table) => {
            let null =
                |column: &ast::ColumnDef| format!("CAST(NULL AS {}) AS {}", column.data_type, column.name);
            let text = format!(
                "SELECT {} WHERE false",
                table.columns.iter().map(null).collect::<Vec<_>>().join(", ")
            );
            Some((table_name(&table.name).ok()?, Definition { text, is_empty: true }))
        }
        _ => None,
    }
}

/// The query that stands for one of the tables in `schema.sql`.
pub(crate) fn view(name: &TableRef) -> Option<String> {
    DEFINITIONS.get(name).map(|definition| definition.text.clone())
}

fn is_always_empty(name: &ast::ObjectName) -> bool {
    table_name(name).is_ok_and(|name| DEFINITIONS.get(&name).is_some_and(|definition| definition.is_empty))
}
