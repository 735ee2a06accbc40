//! `SHOW TABLES`, `SHOW SCHEMAS` and `DESCRIBE`, which PostgreSQL lacks and users of other engines type first.
//! Each becomes a query of the catalog.

use crossdock_protocol::Result;
use crossdock_sql::{Statement, StatementKind, ast, identifier, table_name};

use crate::tables::declarations::{literal, quoted_name};

/// Leaves any other statement, or one of these with clauses that we would have to ignore, as it is.
pub(crate) fn expand(statement: &mut Statement) -> Result<()> {
    let StatementKind::Sql(syntax) = &statement.kind else { return Ok(()) };
    let query = match &**syntax {
        ast::Statement::ShowSchemas { show_options, terse: false, history: false }
            if show_options.to_string().is_empty() =>
        {
            "SELECT schema_name FROM information_schema.schemata ORDER BY 1".to_owned()
        }
        // `FULL` asks for the type of each table, which is always given.
        ast::Statement::ShowTables {
            show_options,
            terse: false,
            history: false,
            extended: false,
            external: false,
            full: _,
        } => {
            let Some(condition) = schema_condition(show_options) else { return Ok(()) };
            format!(
                "SELECT table_schema, table_name, table_type FROM information_schema.tables
                 WHERE {condition} ORDER BY 1, 2"
            )
        }
        ast::Statement::ExplainTable { table_name: name, hive_format: None, .. } => columns_of(name)?,
        _ => return Ok(()),
    };
    if let Some(expanded) = crossdock_sql::parse(&query)?.pop() {
        statement.kind = expanded.kind;
    }
    Ok(())
}

fn schema_condition(options: &ast::ShowStatementOptions) -> Option<String> {
    if !(ast::ShowStatementOptions { show_in: None, ..options.clone() }).to_string().is_empty() {
        return None;
    }
    let Some(place) = &options.show_in else { return Some("table_schema <> 'system'".into()) };
    let [schema] = &place.parent_name.as_ref()?.0[..] else { return None };
    Some(format!("table_schema = {}", literal(&identifier(schema.as_ident()?))))
}

/// The subquery reads nothing. It makes an unknown table an error, where there would merely be no rows.
fn columns_of(name: &ast::ObjectName) -> Result<String> {
    let table = table_name(name)?;
    let is_named = match name.0.len() {
        1 => format!("r._is_visible AND r._name = {}", literal(&table.name)),
        _ => format!("r._schema = {} AND r._name = {}", literal(&table.schema), literal(&table.name)),
    };
    Ok(format!(
        "SELECT c._name AS column_name, format_type(c._type, c._modifier) AS data_type, c._not_null AS not_null
         FROM pg_catalog._columns c JOIN pg_catalog._relations r ON r._oid = c._relation
         WHERE {is_named} AND NOT EXISTS (SELECT 1 FROM {} WHERE false)
         ORDER BY c._number",
 quoted_name(name)
    ))
}
