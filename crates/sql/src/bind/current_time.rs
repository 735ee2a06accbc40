//! `current_time` is a `time with time zone`, a type that we lack.
//!
//! Its zone is the session's, so it can stand for `localtime` where it is compared, stored or cast to `time`. It is
//! refused wherever the zone would be seen.

use arrow::datatypes::DataType;
use crossdock_plan::{Assignment, Expression, ExpressionKind};
use crossdock_protocol::{Error, Result};
use sqlparser::ast::Expr;

use super::{Binder, unsupported};
use crate::typing::{INTERVAL, TIME, TIMESTAMP, untyped_text};

impl Binder<'_> {
    /// Binds the values of a column, which are shown unless they are `stored` in one of a table's.
    pub(super) fn column_values<T>(
        &mut self,
        stored: &[Assignment],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.is_zoned_time = false;
        let values = bind(self)?;
        let drops_the_zone = stored.iter().any(|column| column.data_type.is_temporal());
        if std::mem::take(&mut self.is_zoned_time) && !drops_the_zone {
            Err(zone_would_be_seen())
        } else {
            Ok(values)
        }
    }
}

fn zone_would_be_seen() -> Error {
    unsupported("showing current_time, which is a time with time zone,")
        .with_hint("Use localtime or current_timestamp.")
}

/// Whether `value`, which has an operand of that type, has a zone in PostgreSQL that it lacks here.
pub(super) fn keeps_zone(syntax: &Expr, value: &Expression) -> Result<bool> {
    match (syntax, &value.data_type) {
        (Expr::Cast { .. }, &TIME) | (_, &DataType::Boolean | &INTERVAL) => Ok(false),
        _ if is_part_of_the_clock(value) => Ok(false),
        (_, &TIME | &TIMESTAMP) => Ok(true),
        _ => Err(zone_would_be_seen()),
    }
}

fn is_part_of_the_clock(value: &Expression) -> bool {
    let ExpressionKind::Call { function, .. } = &value.kind else { return false };
    let field = value.operands.first().and_then(untyped_text).unwrap_or_default().to_lowercase();
    ["extract", "date_part"].contains(&function.as_str())
        && ["hour", "minute", "second"].contains(&field.as_str())
}
