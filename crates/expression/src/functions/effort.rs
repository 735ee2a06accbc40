//! Bounds the time of a call from its arguments, so that a batch can be cut into calls short enough
//! to stop between. Functions of our own that can take long over one row check for a stop themselves.

use crossdock_protocol::{ErrorKind, Result};

use super::growth::{length, total};
use super::moment_patterns::Language;
use crate::kernels::text::variable_bytes;
use crate::value::Value;

/// For one row of a function that compares each character with many others, and cannot stop meanwhile.
const MAX_COMPARISONS: usize = 1 << 28;
/// A call copies each constant, however often it is given the same one. This is for all but the largest.
const MAX_COPIED_BYTES: usize = 256 << 20;
/// Trimming compares this many characters in the time of one step of an edit distance.
const TRIMMED_AT_ONCE: i128 = 8;
/// Each place in a format's template is tried against every keyword.
const TEMPLATE_BYTE_STEPS: i128 = 2048;

pub(super) fn steps(function: &str, arguments: &[Value], rows: usize) -> usize {
    // A constant counts for every row, since most functions go through it each time.
    let bytes = arguments.iter().map(|argument| variable_bytes(argument, rows));
    bytes.fold(comparisons(function, arguments, rows), usize::saturating_add)
}

/// Refuses a row that could not be stopped in time.
pub(super) fn check(function: &str, arguments: &[Value], rows: usize) -> Result<()> {
    let constants =
        || arguments.iter().filter(|argument| argument.constant).map(|value| variable_bytes(value, 1));
    let copied_bytes = constants().sum::<usize>() - constants().max().unwrap_or(0);
    if copied_bytes > MAX_COPIED_BYTES
        || (rows == 1 && comparisons(function, arguments, rows) > MAX_COMPARISONS)
    {
        return Err(ErrorKind::TooComplex.with(format!("the arguments of {function} are too long")));
    }
    Ok(())
}

fn comparisons(function: &str, arguments: &[Value], rows: usize) -> usize {
    let pairs = |left, right| total(rows, &|row| length(left, row) * length(right, row));
    let count = match (function, arguments) {
        ("levenshtein", [left, right]) => pairs(left, right),
        ("btrim" | "ltrim" | "rtrim", [text, set]) => pairs(text, set) / TRIMMED_AT_ONCE,
        (
            "to_char" | super::TO_CHAR_IN_FIXED_ZONE | "to_date" | "to_timestamp" | "to_number",
            [_, template, ..],
        ) => {
            total(if template.constant { 1 } else { rows }, &|row| length(template, row))
                * TEMPLATE_BYTE_STEPS
        }
        ("regexp_extract" | "regexp_extract_all" | "regexp_split" | "trino.strpos", [text, pattern, ..]) => {
            pairs(text, pattern)
        }
        ("trino.array_equal", [left, right])
            if matches!(left.data_type(), arrow::datatypes::DataType::Map(..)) =>
        {
            pairs(left, right) / (TRIMMED_AT_ONCE * TRIMMED_AT_ONCE)
        }
        (_, [text, pattern, ..]) if function.starts_with("trino.regexp_") => pairs(text, pattern),
        (_, [_, pattern]) if Language::of_function(function).is_some() => {
            total(if pattern.constant { 1 } else { rows }, &|row| length(pattern, row)) * TEMPLATE_BYTE_STEPS
        }
        _ => 0,
    };
    usize::try_from(count).unwrap_or(usize::MAX)
}
