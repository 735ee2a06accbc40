//! `SHOW TABLES`, `SHOW SCHEMAS` and `DESCRIBE`, which PostgreSQL lacks and users of other engines type first.
//! Each becomes a query of the catalog. `COPY table TO` becomes a query too.

use crossdock_pg_catalog::Subject;
use crossdock_protocol::Result;
use crossdock_sql::{Statement, StatementKind, ast, identifier};

use super::text::{literal, parse_query, quoted_name};
use crate::tables::declarations::always_quoted;

/// Leaves any other statement, or one of these with clauses that we would have to ignore, as it is.
pub(crate) fn expand(statement: &mut Statement) -> Result<Option<Subject>> {
    let StatementKind::Sql(syntax) = &statement.kind else { return Ok(None) };
    let mut subject = None;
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
            let Some((catalog, condition)) = schema_condition(show_options) else { return Ok(None) };
            subject = catalog.map(Subject::Catalog);
            format!(
                "SELECT table_schema, table_name, table_type FROM information_schema.tables
                 WHERE {condition} ORDER BY 1, 2"
            )
        }
        ast::Statement::ExplainTable { table_name: name, hive_format: None, .. } => {
            subject = Some(Subject::Relation(name.clone()));
            columns_of(name)
        }
        _ => return Ok(None),
    };
    if let Some(expanded) = crossdock_sql::parse(&query)?.pop() {
        statement.kind = expanded.kind;
    }
    Ok(subject)
}

/// Also returns the catalog, if one is named.
fn schema_condition(options: &ast::ShowStatementOptions) -> Option<(Option<String>, String)> {
    if !(ast::ShowStatementOptions { show_in: None, ..options.clone() }).to_string().is_empty() {
        return None;
    }
    let Some(place) = &options.show_in else { return Some((None, "table_schema <> 'system'".into())) };
    let mut parts: Vec<_> =
        place.parent_name.as_ref()?.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect();
    let catalog = (parts.len() > 1).then(|| parts.remove(0));
    Some((catalog, format!("table_schema = {}", literal(&parts.join(".")))))
}

/// The catalog is given only the [`Subject`].
/// The subquery reads nothing. It makes an unknown table an error, where there would merely be no rows.
fn columns_of(name: &ast::ObjectName) -> String {
    format!(
        "SELECT _name AS column_name, format_type(_type, _modifier) AS data_type, _not_null AS not_null
         FROM pg_catalog._columns WHERE NOT EXISTS (SELECT 1 FROM {} WHERE false) ORDER BY _number",
        quoted_name(name)
    )
}

/// Turns `COPY t (a, b) TO` into `COPY (SELECT a, b FROM t) TO`.
pub(crate) fn select_from_table(source: &mut ast::CopySource) -> Result<()> {
    let ast::CopySource::Table { table_name, columns } = source else { return Ok(()) };
    let names: Vec<_> = columns.iter().map(|name| always_quoted(&identifier(name))).collect();
    let names = if names.is_empty() { "*".into() } else { names.join(", ") };
    let query = parse_query(&format!("SELECT {names} FROM {}", quoted_name(table_name)))?;
    *source = ast::CopySource::Query(Box::new(query));
    Ok(())
}
