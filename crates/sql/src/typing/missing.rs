//! Tells a function that PostgreSQL has and we lack, which is refused, from a mistake.

use std::collections::HashSet;
use std::sync::LazyLock;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, is_decimal_or_numeric};

/// Every name in PostgreSQL 15's `pg_proc` that a query can call and that we lack, with a few from later versions.
const NAMES: &str = include_str!("missing_functions.txt");

pub fn is_missing(name: &str) -> bool {
    static MISSING: LazyLock<HashSet<&str>> = LazyLock::new(|| NAMES.split_whitespace().collect());
    MISSING.contains(name) || name.starts_with("json")
}

/// The same for one form of a function that we have.
pub fn is_missing_form(name: &str, arguments: &[Expression]) -> bool {
    let has = |wanted: fn(&DataType) -> bool| arguments.iter().any(|argument| wanted(&argument.data_type));
    match name {
        "btrim" | "ltrim" | "rtrim" | "overlay" | "strpos" | "substr" | "substring" | "string_agg"
        | "like_escape" => has(|data_type| *data_type == DataType::BinaryView),
        "generate_series" => has(DataType::is_floating),
        "gcd" | "lcm" => has(is_decimal_or_numeric),
        "array_fill" | "generate_subscripts" | "bpchar" | "varchar" => arguments.len() == 3,
        "date_add" => {
            arguments.len() == 2 || arguments.first().is_some_and(|first| first.data_type.is_temporal())
        }
        "similar_to_escape" => arguments.len() == 1,
        "timestamptz" => arguments.len() == 2,
        "struct" => arguments.is_empty(),
        _ => false,
    }
}
