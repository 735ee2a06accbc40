//! Decides across which changes of type a view follows a column.

use arrow::datatypes::DataType;
use crossdock_plan::{quoted, type_name};

/// Whether values of type `now` compare and compute like those of the type that has the SQL name `then`.
/// A struct may have gained or lost members.
pub fn compares_like(now: &DataType, then: &str) -> bool {
    if let (DataType::List(element), Some(then)) = (now, then.strip_suffix("[]")) {
        return compares_like(element.data_type(), then);
    }
    let parts_after = |prefix| Some(parts_of(then.strip_prefix(prefix)?.strip_suffix(')')?));
    match now {
        DataType::Struct(members) if let Some(parts) = parts_after("struct(") => {
            members.iter().all(|member| {
                let prefix = format!("{} ", quoted(member.name()));
                let then = parts.iter().find_map(|part| part.strip_prefix(&prefix));
                then.is_none_or(|then| compares_like(member.data_type(), then))
            }) && category(&type_name(now)) == category(then)
        }
        DataType::Map(entries, _)
            if let (DataType::Struct(pair), Some(parts)) = (entries.data_type(), parts_after("map(")) =>
        {
            pair.iter().zip(parts).all(|(now, then)| compares_like(now.data_type(), then))
        }
        _ => category(&type_name(now)) == category(then),
    }
}

/// Splits `list` at the commas that are outside parentheses and quotes.
fn parts_of(list: &str) -> Vec<&str> {
    let (mut depth, mut is_quoted) = (0, false);
    let is_separator = |character: char| {
        match character {
            '"' => is_quoted = !is_quoted,
            '(' if !is_quoted => depth += 1,
            ')' if !is_quoted => depth -= 1,
            _ => {}
        }
        character == ',' && depth == 0 && !is_quoted
    };
    list.split(is_separator).map(str::trim_start).collect()
}

/// Types of one category compare and compute alike, so a view follows a column from one to another. The flag is
/// true of arrays.
fn category(type_name: &str) -> (&str, bool) {
    let category = match type_name.split(['(', '[']).next().unwrap_or_default() {
        "smallint" | "integer" | "bigint" | "real" | "double precision" => "numeric",
        "character" | "character varying" | "varchar" | "bpchar" => "text",
        other => other,
    };
    (category, type_name.ends_with("[]"))
}
