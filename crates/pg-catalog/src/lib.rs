//! `pg_catalog` and `information_schema`, for the tools that were written against PostgreSQL.
//!
//! The session builds a few tables of facts when a query needs them. `schema.sql` presents them in
//! PostgreSQL's shape, and the query runs on the engine like any other. Before that, `dialect`
//! restates the forms that only catalog queries use, and `emptiness` removes the parts that ask
//! about things which cannot exist here, such as triggers. No query is recognised by its text.
//! This crate has only syntax and types. It knows nothing of sessions, users or which tables exist.

mod dialect;
mod emptiness;
mod functions;
mod signals;
mod syntax;
mod trino;
mod types;
mod user_functions;
mod wire_types;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind};
use crossdock_sql::{Context, StatementKind, Table, ast, table_name};
pub use dialect::restate;
pub use functions::names as function_names;
pub use signals::{Signal, Signals};
pub use syntax::{arguments, column_name, local_name, parameter_number};
pub use types::{Definition as TypeDefinition, PostgresType, ScalarType, listed_types};
pub use wire_types::WireTypes;

/// The release of PostgreSQL whose protocol and catalog we follow. Clients choose their queries by it.
pub const SERVER_VERSION: &str = concat!("16.0 (Crossdock ", env!("CARGO_PKG_VERSION"), ")");
pub const SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];

/// What there is to know of a query that reads the catalog, besides what it has been restated as.
#[derive(Default)]
pub struct CatalogQuery {
    pub wire_types: wire_types::WireTypes,
    pub signals: signals::Signals,
    pub subject: Option<Subject>,
}

/// What a `SHOW TABLES` or a `DESCRIBE` names, which may lie in another database than the current one.
pub enum Subject {
    Relation(ast::ObjectName),
    Catalog(String),
}

/// What to plan in place of a catalog query that could not be. Tools ask about keys and functions in
/// SQL that only PostgreSQL has, and then show nothing at all if that fails. They are told of none,
/// if that is the truth.
pub fn without_incidentals(
    statement: &crossdock_sql::Statement,
    error: &Error,
    context: &Context,
) -> Option<crossdock_sql::Statement> {
    use ErrorKind::{TypeMismatch, UndefinedFunction, UndefinedObject, UndefinedTable, Unsupported};
    let StatementKind::Sql(syntax) = &statement.kind else { return None };
    if !matches!(
        error.kind,
        Unsupported | UndefinedFunction | UndefinedObject | UndefinedTable | TypeMismatch
    ) {
        return None;
    }
    let keys = context.tables.get(&TableRef::current(SCHEMAS[0], "_keys"));
    let has_keys = matches!(keys, Some(Table::Rows(keys)) if keys.num_rows() > 0);
    fn is_among(name: &ast::ObjectName, tables: &[&str]) -> bool {
        table_name(name).is_ok_and(|name| name.schema == SCHEMAS[0] && tables.contains(&name.name.as_str()))
    }
    let mut pruned = ast::Statement::clone(syntax);
    user_functions::mark_as_empty(&mut pruned);
    match has_keys {
        true => emptiness::prune(&mut pruned, |name| is_among(name, &["_user_functions"])),
        false => emptiness::prune(&mut pruned, |name| {
            is_among(name, &["pg_constraint", "pg_index", "pg_indexes", "_user_functions"])
        }),
    }
    let mut simpler = statement.clone();
    simpler.kind = StatementKind::Sql(Arc::new(pruned));
    Some(simpler)
}

struct Definition {
    /// As a query.
    text: String,
    is_empty: bool,
}

static DEFINITIONS: LazyLock<HashMap<TableRef, Definition>> = LazyLock::new(|| {
    let statements = crossdock_sql::parse(concat!(include_str!("schema.sql"), include_str!("trino.sql")))
        .expect("the schema parses");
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
pub fn view(name: &TableRef) -> Option<String> {
    DEFINITIONS.get(name).map(|definition| definition.text.clone())
}

/// Whether a client may need it to find a session to cancel. Nothing in these is kept in the catalog.
pub fn shows_sessions(name: &TableRef) -> bool {
    is_activity(name) || *name == TableRef::current(SCHEMAS[0], "_session")
}

pub fn is_activity(name: &TableRef) -> bool {
    *name == TableRef::current(SCHEMAS[0], "pg_stat_activity")
}

fn is_always_empty(name: &ast::ObjectName) -> bool {
    table_name(name).is_ok_and(|name| DEFINITIONS.get(&name).is_some_and(|definition| definition.is_empty))
}
