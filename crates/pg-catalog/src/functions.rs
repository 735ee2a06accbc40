//! PostgreSQL's catalog functions, as SQL expressions over `$1`, `$2` and so on.

use std::collections::HashMap;
use std::sync::LazyLock;

use crossdock_sql::ast;

use crate::SERVER_VERSION;
use crate::types::{Definition, listed_types};

/// About things that do not exist here: sequences, PostgreSQL's kind of partitions, and functions of a user's.
const ALWAYS_NULL: &[&str] = &[
    "pg_get_function_arguments",
    "pg_get_function_identity_arguments",
    "pg_get_function_result",
    "pg_get_functiondef",
    "pg_get_partkeydef",
    "pg_get_serial_sequence",
    "shobj_description",
    // Nobody can take such a lock, so there is none to release. Pools call this to clean a connection.
    "pg_advisory_unlock_all",
];

/// These answer only for the session's own user. A call about another is not supported.
pub(super) const ABOUT_OWN_RIGHTS: [&str; 5] = [
    "has_table_privilege",
    "has_any_column_privilege",
    "has_column_privilege",
    "has_schema_privilege",
    "pg_has_role",
];

const SIZES: &[&str] = &["pg_relation_size", "pg_table_size", "pg_total_relation_size"];

/// A relation may be given by its number or by any spelling of its name. What comes before or after its quotes is
/// folded to lower case.
const RELATION: &str = r#"translate(split_part(NAME, '"', 1), 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz')
    || coalesce(replace(substring(NAME FROM '".*"'), '"', '')
        || translate(split_part(NAME, '"', -1), 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz'), '')"#;
/// What `NAME` stands for above: the argument, without blanks around its parts.
const NAME: &str = r#"regexp_replace(btrim(CAST($1 AS text)), '^("[^"]*"|[^ ".]+) *[.] *', '\1.')"#;

const SCHEMA_OID: &str = r#"(SELECT _oid FROM pg_catalog._schemas
    WHERE _name = CASE WHEN $1 LIKE '"%"' THEN btrim($1, '"') ELSE lower($1) END)"#;
const SCHEMA_RIGHTS: &str =
    "(SELECT min(_privileges) FROM (SELECT unnest(ARRAY[_name, CAST(_oid AS text)]) AS _spelling,
    _privileges FROM pg_catalog._schemas) AS _named WHERE _spelling = CAST($1 AS text))";
/// Only the precision of a `float` decides which type it is.
const TYPE_OID: &str = r"(SELECT min(_oid) FROM pg_catalog._type_spellings WHERE _spelling = regexp_replace(
    regexp_replace(lower(btrim($1)), '^float\((1?[0-9]|2[0-4])\)', 'real'), '^pg_catalog\.| *\([0-9, ]+\)', '', 'g'))";

/// A name that ends in `/N` is for calls with N arguments.
const FUNCTIONS: &[(&str, &str)] = &[
    ("current_database", "current_catalog"),
    (
        "current_setting/1",
        "coalesce((SELECT _value FROM pg_catalog._settings WHERE lower(_name) = lower($1)), _unknown_setting($1))",
    ),
    (
        "current_setting/2",
        "coalesce((SELECT _value FROM pg_catalog._settings WHERE lower(_name) = lower($1)),
           CASE WHEN NOT $2 THEN _unknown_setting($1) END)",
    ),
    ("col_description", "(SELECT _comment FROM pg_catalog._columns WHERE _relation = $1 AND _number = $2)"),
    ("obj_description", "(SELECT min(_comment) FROM pg_catalog._comments WHERE _oid = $1 AND _number = 0)"),
    ("pg_backend_pid", "(SELECT CAST(_pid AS integer) FROM pg_catalog._session)"),
    ("pg_collation_is_visible", "true"),
    ("pg_function_is_visible", "true"),
    ("pg_get_constraintdef", "(SELECT _definition FROM pg_catalog._keys WHERE _oid = $1)"),
    // An expression is kept as its text.
    ("pg_get_expr", "CAST($1 AS text)"),
    ("pg_get_indexdef", "(SELECT min(_index_definition) FROM pg_catalog._keys WHERE _index = $1)"),
    (
        "pg_get_indexdef/3",
        "(SELECT min(_text) FROM pg_catalog._index_texts WHERE _index = $1 AND _place = $2)",
    ),
    // Indexes are only declared.
    ("pg_indexes_size", "CAST(0 AS bigint)"),
    ("pg_stat_get_numscans", "CAST(0 AS bigint)"),
    // Other sessions' temporary schemas are not listed.
    ("pg_is_other_temp_schema", "false"),
    ("pg_my_temp_schema", "coalesce((SELECT _oid FROM pg_catalog._schemas WHERE _name = 'pg_temp'), 0)"),
    ("pg_postmaster_start_time", "(SELECT _server_started FROM pg_catalog._session)"),
    ("pg_tablespace_location", "CAST('' AS text)"),
    ("pg_database_size", "(SELECT CAST(sum(_bytes) AS bigint) FROM pg_catalog._relations)"),
    ("pg_encoding_to_char", "'UTF8'"),
    (
        "pg_get_userbyid",
        "coalesce((SELECT min(_name) FROM pg_catalog._role_names WHERE _oid = $1), 'unknown (OID=' || $1 || ')')",
    ),
    ("pg_client_encoding", "'UTF8'"),
    (
        "pg_has_role/2",
        "CAST($1 AS text) IN (SELECT unnest(ARRAY[_name, CAST(_oid AS text)]) FROM pg_catalog._role_names WHERE _is_held)",
    ),
    ("pg_is_in_recovery", "false"),
    (
        "pg_size_pretty",
        "CASE WHEN abs($1) < 10240 THEN $1 || ' bytes'
           WHEN abs($1) < 10485248 THEN round($1 / 1024.0) || ' kB'
           WHEN abs($1) < 10736893952 THEN round($1 / 1048576.0) || ' MB'
           WHEN abs($1) < 10994579406848 THEN round($1 / 1073741824.0) || ' GB'
           WHEN abs($1) < 11258449312612352 THEN round($1 / 1099511627776.0) || ' TB'
           ELSE round($1 / 1125899906842624.0) || ' PB' END",
    ),
    ("pg_table_is_visible", "$1 IN (SELECT _oid FROM pg_catalog._relations WHERE _is_visible)"),
    ("pg_type_is_visible", "true"),
    ("to_regnamespace", SCHEMA_OID),
    ("to_regtype", TYPE_OID),
    // What a number becomes when it is cast to one of the `reg` types.
    (
        "_regclass_name",
        "(SELECT min(_shortest_name) FROM pg_catalog._spellings WHERE _spelling = CAST($1 AS text))",
    ),
    ("_regnamespace_name", "(SELECT _name FROM pg_catalog._schemas WHERE _oid = $1)"),
    (
        "_regtype_name",
        "(SELECT _sql_name FROM (SELECT _oid, _sql_name FROM pg_catalog._types
           UNION ALL SELECT _oid, _name FROM pg_catalog._internal_types) AS _all_types WHERE _oid = $1)",
    ),
];

static BODIES: LazyLock<HashMap<&str, ast::Expr>> = LazyLock::new(|| {
    let version = format!("'PostgreSQL {SERVER_VERSION}'");
    let nulls = ALWAYS_NULL.iter().map(|&name| (name, "CAST(NULL AS text)"));
    let relation = RELATION.replace("NAME", NAME);
    let of_relation =
        |column| format!("(SELECT min({column}) FROM pg_catalog._spellings WHERE _spelling = {relation})");
    let (size, oid, definition) = (of_relation("_bytes"), of_relation("_oid"), of_relation("_definition"));
    let sizes = SIZES.iter().map(|&name| (name, size.as_str()));
    // A number need not be a relation's, and most of PostgreSQL's own relations have none here.
    let existing_oid = format!(
        "coalesce({oid}, CAST(_unknown_relation(CASE WHEN CAST($1 AS text) !~* '^([0-9]+$|\"?(pg_|information_schema))'
           THEN CAST($1 AS text) END) AS bigint))"
    );
    let existing_type = existing(TYPE_OID, "_unknown_type");
    let existing_schema = existing(SCHEMA_OID, "_unknown_schema");
    let format_type = format_type();
    let own_privilege = database_privilege("_name = current_user", "$2");
    let others_privilege = database_privilege("CAST($1 AS text) IN (_name, CAST(_oid AS text))", "$3");
    let relation_rights = of_relation("_privileges");
    let table_privilege = is_any_held("$2", &relation_rights);
    let column_privilege = is_any_held("$3", &relation_rights);
    let schema_privilege = is_any_held("$2", SCHEMA_RIGHTS);
    let composed = [
        ("has_table_privilege/2", &table_privilege),
        // Rights are never given on single columns.
        ("has_any_column_privilege/2", &table_privilege),
        ("has_column_privilege/3", &column_privilege),
        ("has_schema_privilege/2", &schema_privilege),
        ("has_database_privilege/2", &own_privilege),
        ("has_database_privilege/3", &others_privilege),
        ("version", &version),
        ("format_type", &format_type),
        ("to_regclass", &oid),
        ("_existing_regclass", &existing_oid),
        ("_existing_regtype", &existing_type),
        ("_existing_regnamespace", &existing_schema),
        ("pg_get_viewdef", &definition),
    ];
    let composed = composed.map(|(name, text)| (name, text.as_str()));
    let all = FUNCTIONS.iter().copied().chain(nulls).chain(sizes).chain(composed);
    all.map(|(name, text)| (name, expression(text))).collect()
});

/// The number that `$1` spells, or that `lookup` finds for it. For any other name, `raise` gives the error.
fn existing(lookup: &str, raise: &str) -> String {
    format!("coalesce({lookup}, CAST(coalesce(substring($1 FROM '^[0-9]+$'), {raise}($1)) AS bigint))")
}

/// Both are lists of privileges, with commas between them.
fn is_any_held(wanted: &str, held: &str) -> String {
    format!("string_to_array(replace(upper({wanted}), ' ', ''), ',') && string_to_array({held}, ',')")
}

/// Whether the user for whom `condition` holds has one of the `listed` privileges. Connecting needs none here.
fn database_privilege(condition: &str, listed: &str) -> String {
    let has = |column| format!("(SELECT bool_or({column}) FROM pg_catalog._users WHERE {condition})");
    let (create, temporary) = (has("_may_create"), has("_may_make_temporaries"));
    format!(
        "{listed} ILIKE '%connect%' OR {listed} ILIKE '%create%' AND {create} OR {listed} ILIKE '%temp%' AND {temporary}"
    )
}

/// A subquery would be shorter, but may reorder rows, and psql's `\gdesc` counts on their order.
fn format_type() -> String {
    let cases = listed_types().into_iter().map(|Definition { oid, array_oid, name, sql_name, .. }| {
        let (before, after) = sql_name.split_at(sql_name.find(" with").unwrap_or(sql_name.len()));
        let modified = |modifier: &str, otherwise: &str| {
            format!("CASE WHEN $2 >= 0 THEN concat('{before}(', {modifier}, '){after}') {otherwise} ELSE '{sql_name}' END")
        };
        let written = match *name {
            "numeric" => modified("($2 - 4) / 65536, ',', ($2 - 4) % 65536", ""),
            "varchar" => modified("$2 - 4", ""),
            // `character` alone would mean `character(1)`.
            "bpchar" => modified("$2 - 4", "WHEN $2 < 0 THEN 'bpchar'"),
            "time" | "timetz" | "timestamp" | "timestamptz" | "interval" => modified("$2 % 65536", ""),
            _ => format!("'{sql_name}'"),
        };
        format!(" WHEN {oid} THEN {written} WHEN {array_oid} THEN {written} || '[]'")
    });
    format!("CASE $1 {} END", cases.collect::<String>())
}

pub(super) fn body(name: &str, argument_count: usize) -> Option<&'static ast::Expr> {
    BODIES.get(format!("{name}/{argument_count}").as_str()).or_else(|| BODIES.get(name))
}

pub fn names() -> impl Iterator<Item = &'static str> {
    BODIES.keys().map(|name| name.split_once('/').map_or(*name, |(name, _)| name))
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
