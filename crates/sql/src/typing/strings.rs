//! `char(n)` and `varchar`, and how they meet `text` and each other.
//!
//! They are [`Extension`] types. As in PostgreSQL, a `char` loses its trailing spaces when it is cast to text, which
//! most functions do to their arguments. It keeps them when it is shown, and when it is matched with a pattern.

use arrow::datatypes::DataType;
use crossdock_expression::WITH_PADDING;
use crossdock_plan::Extension::{self, Char, Varchar};
use crossdock_plan::{Expression, with_strings_as};
use crossdock_protocol::Result;

use super::{TEXT, convert, extensions, is_constant, is_untyped, unify, untyped_text};
use crate::tree::{Scalar, scalar};

/// `None` for any other type, and for `text` too.
pub fn kind_of(data_type: &DataType) -> Option<Extension> {
    Extension::of(data_type).filter(|extension| extension.is_string())
}

pub fn is_char(data_type: &DataType) -> bool {
    matches!(kind_of(data_type), Some(Char(_)))
}

/// Whether it is `text`, a `char` or a `varchar`.
pub fn is_string(data_type: &DataType) -> bool {
    *data_type == TEXT || kind_of(data_type).is_some()
}

/// The same type with `text` for each `char` and `varchar` in it.
pub fn plain_type(data_type: &DataType) -> DataType {
    with_strings_as(data_type, &|_| TEXT)
}

/// The same type without the length of any `char`, so that it holds other text as it is.
pub fn without_lengths(data_type: &DataType) -> DataType {
    with_strings_as(data_type, &|kind| if kind == Varchar { kind } else { Char(None) }.data_type())
}

/// A `char` or a `varchar` as `text`. Any other value is handed back as it is.
pub fn as_text(value: Expression) -> Expression {
    if kind_of(&value.data_type).is_some() { extensions::unwrap(value) } else { value }
}

/// A `NULL` that has come out of a subquery is `text`, which makes a difference only beside a `char` or a `varchar`.
pub fn beside(other: &DataType, value: Expression) -> Expression {
    let is_written = value.is_null_literal() || scalar::is_untyped_parameter(&value);
    if kind_of(other).is_some() && value.data_type.is_null() && !is_written {
        scalar::cast(value, &TEXT)
    } else {
        value
    }
}

/// A value as it is shown, with `text` for each `char` and `varchar` in it.
pub fn with_padding(value: Expression) -> Expression {
    match plain_type(&value.data_type) {
        same if same == value.data_type => value,
        _ if kind_of(&value.data_type) == Some(Varchar) => as_text(value),
        plain => scalar::call(WITH_PADDING, vec![value], plain),
    }
}

/// The text that a `LIKE` pattern is matched with.
pub fn as_seen_by(pattern: &Expression, text: Expression) -> Expression {
    // The usual patterns match with or without padding, and can skip files only if a column is left bare.
    let ignores_padding = |pattern: &str| pattern.ends_with('%') && !pattern.contains([' ', '_', '\\']);
    if untyped_text(pattern).is_some_and(ignores_padding) { as_text(text) } else { with_padding(text) }
}

/// The text that `value` is compared as, when the other side has the type `other`. Trailing spaces count for nothing beside
/// a `char`, unless they are those of a `text`.
pub fn compared_with(other: &DataType, value: Expression) -> Expression {
    match untyped_text(&value) {
        _ if !is_char(other) => as_text(value),
        Some(text) => scalar::text(text.trim_end_matches(' ')),
        None if kind_of(&value.data_type) == Some(Varchar) => {
            scalar::call("rtrim", vec![as_text(value)], TEXT)
        }
        None => as_text(super::parameter_as(value, &Char(None).data_type())),
    }
}

/// PostgreSQL gives the constants of an `IN` list one type with its first operand, if there are several of them.
pub fn with_constants_alike(mut operands: Vec<Expression>) -> Result<Vec<Expression>> {
    let constants = || operands[1..].iter().filter(|item| is_constant(item));
    if constants().count() < 2 || !has_only_strings(&operands) {
        return Ok(operands);
    }
    let alike = unify(operands[..1].iter().chain(constants()).cloned().collect(), "IN")?;
    let common = without_lengths(&alike[0].data_type);
    for item in operands[1..].iter_mut().filter(|item| is_constant(item)) {
        *item = convert(item.clone(), &common)?;
    }
    Ok(operands)
}

/// Whether all are strings or have no type yet, and one is a `char` or a `varchar`.
pub fn has_only_strings(values: &[Expression]) -> bool {
    values.iter().all(|value| is_string(&value.data_type) || is_untyped(value))
        && values.iter().any(|value| kind_of(&value.data_type).is_some())
}
