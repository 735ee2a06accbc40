//! Carries bounds through functions that never decrease: `f(min) <= f(x) <= f(max)`.
//!
//! The function is run by the evaluator that will run it on the rows, so the two agree on rounding.

use arrow::array::{Array, ArrayRef};
use arrow::compute::kernels::cmp;
use arrow::datatypes::DataType;
use crossdock_expression::Evaluator;
use crossdock_keys::normalize;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, batch_of, schema_of};
use datafusion_common::ScalarValue;

use super::bounds::{Bounds, without};

/// The bounds of `function`, all of whose operands but the one at `position` are literals.
pub(super) fn apply(
    function: &Expression,
    position: usize,
    input: impl FnOnce() -> Option<Bounds>,
) -> Option<Bounds> {
    let rise = rise_of(function, position)?;
    let input = input()?;
    let of_input = |mut function: Expression, values: &ArrayRef| {
        function.operands[position] = Expression::column(0, values.data_type().clone());
        let batch =
            batch_of(&schema_of([values.data_type().clone()]), vec![values.clone()], values.len()).ok()?;
        let results = Evaluator::new(&function).ok()?.evaluate(&batch).ok()?;
        // A function that makes nulls of its own would invalidate what we know of nulls.
        (results.null_count() == values.null_count()).then(|| normalize(&results))
    };
    let (mut min, mut max) =
        (of_input(function.clone(), &input.min)?, of_input(function.clone(), &input.max)?);
    if let Rise::Within(periods) = rise {
        for period in periods {
            let mut period_of = function.clone();
            period_of.operands[0] = Expression::literal(ScalarValue::Utf8View(Some((*period).into())));
            let (first, last) = (of_input(period_of.clone(), &input.min)?, of_input(period_of, &input.max)?);
            let differs = cmp::neq(&first, &last).ok()?;
            let wraps =
                differs.nulls().map_or(differs.values().clone(), |known| differs.values() | &!known.inner());
            (min, max) = (without(&min, &wraps), without(&max, &wraps));
        }
    }
    Some(Bounds { min, max, ..input })
}

enum Rise {
    Always,
    /// Only among values that agree on these parts of a date, as the month rises within a year.
    Within(&'static [&'static str]),
}

fn rise_of(function: &Expression, position: usize) -> Option<Rise> {
    let (from, to) = (&function.operands[position].data_type, &function.data_type);
    let literals = || function.operands.iter().filter_map(Expression::as_literal);
    if literals().any(ScalarValue::is_null) {
        return None;
    }
    let in_time = is_steady_time(from) && is_steady_time(to);
    let rises = match &function.kind {
        ExpressionKind::Cast { null_on_failure: false } => in_time || (from.is_numeric() && to.is_numeric()),
        ExpressionKind::Binary(operator @ (BinaryOperator::Add | BinaryOperator::Subtract)) => {
            // 30 January at noon is before 31 January at dawn, but not once a month is added to both.
            let has_months = |value: &ScalarValue| matches!(value, ScalarValue::IntervalMonthDayNano(Some(span)) if span.months != 0);
            (in_time || from.is_integer() || from.is_decimal())
                && (position == 0 || *operator == BinaryOperator::Add)
                && !literals().any(has_months)
                && !to.is_floating()
        }
        ExpressionKind::Call { function, volatile: false } => match (function.as_str(), position) {
            ("date_trunc" | "date_bin", 1) => in_time,
            ("floor" | "ceil", 0) => true,
            ("date_part" | "extract", 1) if is_steady_time(from) => {
                return rise_of_part(literals().next()?.try_as_str()??);
            }
            _ => false,
        },
        _ => false,
    };
    rises.then_some(Rise::Always)
}

fn rise_of_part(part: &str) -> Option<Rise> {
    match part.to_ascii_lowercase().as_str() {
        "year" | "epoch" => Some(Rise::Always),
        "quarter" | "month" | "doy" => Some(Rise::Within(&["year"])),
        "day" => Some(Rise::Within(&["year", "month"])),
        "hour" => Some(Rise::Within(&["year", "doy"])),
        _ => None,
    }
}

/// Local time in a zone with daylight saving runs backwards once a year.
fn is_steady_time(data_type: &DataType) -> bool {
    match data_type {
        DataType::Date32 | DataType::Timestamp(_, None) => true,
        DataType::Timestamp(_, Some(zone)) => &**zone == "UTC" || zone.starts_with(['+', '-']),
        _ => false,
    }
}
