//! `current_time` is a `time with time zone`, a type that we lack.
//!
//! Its zone is the session's, so it can stand for `localtime` where it is compared, stored or cast to `time`. It is
//! refused wherever the zone would be seen.

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind};
use crossdock_protocol::{Error, Result};
use sqlparser::ast::Expr;

use super::unsupported;
use crate::typing::{INTERVAL, TIME, untyped_text};

pub(super) fn zone_would_be_seen() -> Error {
    unsupported("showing current_time, which is a time with time zone,")
        .with_hint("Use localtime or current_timestamp.")
}

/// Whether `value`, which has an operand of that type, is of that type too.
pub(super) fn keeps_zone(syntax: &Expr, value: &Expression) -> Result<bool> {
    match (syntax, &value.data_type) {
        (Expr::Cast { .. }, &TIME) | (_, &DataType::Boolean | &INTERVAL) => Ok(false),
        _ if is_part_of_the_clock(value) => Ok(false),
        (_, &TIME) => Ok(true),
        _ => Err(zone_would_be_seen()),
    }
}

fn is_part_of_the_clock(value: &Expression) -> bool {
    let ExpressionKind::Call { function, .. } = &value.kind else { return false };
    let field = value.operands.first().and_then(untyped_text).unwrap_or_default().to_lowercase();
    ["extract", "date_part"].contains(&function.as_str())
        && ["hour", "minute", "second"].contains(&field.as_str())
}
