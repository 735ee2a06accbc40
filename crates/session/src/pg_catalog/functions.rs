//! PostgreSQL's catalog functions, as SQL expressions over `$1`, `$2` and so on.

use std::collections::HashMap;
use std::sync::LazyLock;

use crossdock_sql::ast;

use crate::settings::SERVER_VERSION;
use crate::types::{Definition, listed_types};

/// About things that no table here has: comments, defaults, constraints, indexes and the like.
const ALWAYS_NULL: &[&str] = &[
    "col_description",
    "obj_description",
    "pg_get_constraintdef",
    "pg_get_expr",
    "pg_get_indexdef",
    "pg_get_partkeydef",
    "pg_get_serial_sequence",
    "shobj_description",
];

const SIZES: &[&str] = &["pg_relation_size", "pg_table_size", "pg_total_relation_size"];

const FUNCTIONS: &[(&str, &str)] = &[
    ("current_database", "'crossdock'"),
    ("current_setting", "(SELECT _value FROM pg_catalog._settings WHERE lower(_name) = lower($1))"),
    ("has_database_privilege", "true"),
    ("pg_database_size", "(SELECT CAST(sum(_bytes) AS bigint) FROM pg_catalog._relations)"),
    ("pg_encoding_to_char", "'UTF8'"),
    // Tables belong to the database, and to no one user.
    ("pg_get_userbyid", "'crossdock'"),
    ("pg_get_viewdef", "(SELECT _definition FROM pg_catalog._relations WHERE _oid = $1)"),
    ("pg_is_in_recovery", "false"),
    (
        "pg_size_pretty",
        "CASE WHEN $1 < 10240 THEN CAST($1 AS text) || ' bytes'
           WHEN $1 < 10485760 THEN CAST(($1 + 512) / 1024 AS text) || ' kB'
           WHEN $1 < 10737418240 THEN CAST(($1 + 524288) / 1048576 AS text) || ' MB'
           ELSE CAST(($1 + 536870912) / 1073741824 AS text) || ' GB' END",
    ),
    ("pg_table_is_visible", "$1 IN (SELECT _oid FROM pg_catalog._relations WHERE _schema = ANY (current_schemas(false)))"),
    ("pg_type_is_visible", "true"),
    (
        "to_regclass",
        "(SELECT arg_min(_oid, coalesce(array_position(current_schemas(false), _schema), 0)) FROM pg_catalog._relations
          WHERE CAST(_oid AS text) = CAST($1 AS text) OR _schema || '.' || _name = replace($1, '\"', '')
             OR _name = replace($1, '\"', '') AND _schema = ANY (current_schemas(false)))",
    ),
    ("to_regnamespace", "(SELECT _oid FROM pg_catalog._schemas WHERE _name = $1)"),
    ("to_regtype", "(SELECT min(_oid) FROM pg_catalog._types WHERE lower($1) IN (_name, _sql_name))"),
    // What a number becomes when it is cast to one of the `reg` types.
    (
        "_regclass_name",
        "(SELECT CASE WHEN _schema = ANY (current_schemas(false)) THEN _name ELSE _schema || '.' || _name END
          FROM pg_catalog._relations WHERE _oid = $1)",
    ),
    ("_regnamespace_name", "(SELECT _name FROM pg_catalog._schemas WHERE _oid = $1)"),
    ("_regtype_name", "(SELECT _sql_name FROM pg_catalog._types WHERE _oid = $1)"),
];

static BODIES: LazyLock<HashMap<&str, ast::Expr>> = LazyLock::new(|| {
    let version = format!("'PostgreSQL {SERVER_VERSION}'");
    let nulls = ALWAYS_NULL.iter().map(|&name| (name, "CAST(NULL AS text)"));
    let sizes =
        SIZES.iter().map(|&name| (name, "(SELECT _bytes FROM pg_catalog._relations WHERE _oid = $1)"));
    let format_type = format_type();
    let composed = [("version", version.as_str()), ("format_type", format_type.as_str())];
    let all = FUNCTIONS.iter().copied().chain(nulls).chain(sizes).chain(composed);
    all.map(|(name, text)| (name, expression(text))).collect()
});

/// A subquery would be shorter, but may reorder rows, and psql's `\gdesc` counts on their order.
fn format_type() -> String {
    let cases = listed_types().into_iter().map(|Definition { oid, array_oid, sql_name, .. }| {
        format!(" WHEN {oid} THEN '{sql_name}' WHEN {array_oid} THEN '{sql_name}[]'")
    });
    format!(
        "CASE $1 {} END || CASE WHEN $1 = 1700 AND $2 >= 4
           THEN '(' || CAST(($2 - 4) / 65536 AS text) || ',' || CAST(($2 - 4) % 65536 AS text) || ')' ELSE '' END",
        cases.collect::<String>()
    )
}

pub(super) fn body(name: &str) -> Option<&'static ast::Expr> {
    BODIES.get(name)
}

/// Only for text of our own.
pub(super) fn expression(text: &str) -> ast::Expr {
    let parse = || {
        let statement = crossdock_sql::parse(&format!("SELECT ({text})")).ok()?.pop()?;
        match statement.query()?.body.as_select()?.projection.first()? {
            ast::SelectItem::UnnamedExpr(expression) => Some(expression.clone()),
            _ => None,
        }
    };
    parse().expect("a built-in expression parses")
}
