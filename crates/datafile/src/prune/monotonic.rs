//! Carries bounds through functions that keep the order of values: `f(min) <= f(x) <= f(max)`.
//!
//! The function is run by the evaluator that will run it on the rows, so the two agree on rounding.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Date32Type, TimeUnit, TimestampMicrosecondType};
use crossdock_expression::{Evaluator, FROM_STORED_NUMERIC, cast};
use crossdock_keys::normalize;
use crossdock_plan::BinaryOperator::{Add, Divide, Multiply, Subtract};
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, batch_of, is_decimal_or_numeric, is_number, schema_of,
};
use datafusion_common::ScalarValue;

use super::bounds::{Bounds, without};

const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// The years 1000 to 9999, in days since 1970.
const FOUR_DIGIT_YEARS: std::ops::Range<i32> = -354_285..2_932_897;
const FIELDS_BY_WEIGHT: [&str; 6] = ["YYYY", "MM", "DD", "HH24", "MI", "SS"];

/// Where a function keeps the order of values.
enum Order {
    Kept,
    Reversed,
    /// Among values that agree on these parts of a date, as the month rises within a year.
    KeptWithin(&'static [&'static str]),
    /// Among timestamps that are at least this many days apart.
    KeptBeyondDays(i64),
    /// Among dates that are written with as many digits as each other.
    KeptInFourDigitYears,
}

/// The bounds of `function`, all of whose operands but the one at `position` are literals.
pub(super) fn apply(
    function: &Expression,
    position: usize,
    input: impl FnOnce() -> Option<Bounds>,
) -> Option<Bounds> {
    let (order, input) = (order_of(function, position)?, input()?);
    let of = |function: &Expression, values: &ArrayRef| evaluate(function.clone(), position, values);
    let (least, greatest) = match order {
        Order::Kept => (input.min.clone(), input.max.clone()),
        Order::Reversed => (input.max.clone(), input.min.clone()),
        Order::KeptBeyondDays(days) => (shifted(&input.min, -days)?, shifted(&input.max, days)?),
        Order::KeptWithin(periods) => {
            let stays =
                periods.iter().try_fold(BooleanBuffer::new_set(input.min.len()), |stays, &period| {
                    let mut period_of = function.clone();
                    period_of.operands[0] = Expression::literal(ScalarValue::Utf8View(Some(period.into())));
                    let same = cmp::eq(&of(&period_of, &input.min)?, &of(&period_of, &input.max)?).ok()?;
                    Some(&stays & &known_true(&same))
                })?;
            (without(&input.min, &!&stays), without(&input.max, &!&stays))
        }
        Order::KeptInFourDigitYears => {
            let stays = &has_four_digit_year(&input.min)? & &has_four_digit_year(&input.max)?;
            (without(&input.min, &!&stays), without(&input.max, &!&stays))
        }
    };
    Some(Bounds { min: of(function, &least)?, max: of(function, &greatest)?, ..input })
}

fn evaluate(mut function: Expression, position: usize, values: &ArrayRef) -> Option<ArrayRef> {
    function.operands[position] = Expression::column(0, values.data_type().clone());
    let batch =
        batch_of(&schema_of([values.data_type().clone()]), vec![values.clone()], values.len()).ok()?;
    let results = Evaluator::new(&function).ok()?.evaluate(&batch).ok()?;
    // A function that makes nulls of its own would invalidate what we know of nulls.
    (results.null_count() == values.null_count()).then(|| normalize(&results))
}

fn shifted(timestamps: &ArrayRef, days: i64) -> Option<ArrayRef> {
    let values = timestamps.as_primitive_opt::<TimestampMicrosecondType>()?;
    let values =
        values.unary_opt::<_, TimestampMicrosecondType>(|value| value.checked_add(days * DAY_MICROSECONDS));
    Some(Arc::new(values.with_data_type(timestamps.data_type().clone())))
}

fn has_four_digit_year(moments: &ArrayRef) -> Option<BooleanBuffer> {
    let days = cast(moments, &DataType::Date32).ok()?;
    Some(known_true(&BooleanArray::from_unary(days.as_primitive::<Date32Type>(), |day| {
        FOUR_DIGIT_YEARS.contains(&day)
    })))
}

fn known_true(flags: &BooleanArray) -> BooleanBuffer {
    flags.nulls().map_or_else(|| flags.values().clone(), |known| flags.values() & known.inner())
}

fn order_of(function: &Expression, position: usize) -> Option<Order> {
    let (from, to) = (&function.operands[position].data_type, &function.data_type);
    let literals: Vec<_> = function.operands.iter().filter_map(Expression::as_literal).collect();
    if literals.iter().any(|literal| literal.is_null()) {
        return None;
    }
    let (of_time, first) = (is_steady_time(from), literals.first().copied());
    let text = || first?.try_as_str()?;
    match &function.kind {
        ExpressionKind::Cast { null_on_failure: false } => match to {
            DataType::Utf8View => of_time.then_some(Order::KeptInFourDigitYears),
            DataType::Int32 if *from == DataType::Date32 => Some(Order::Kept),
            _ => {
                ((of_time && is_steady_time(to)) || (is_number(from) && is_number(to))).then_some(Order::Kept)
            }
        },
        // A larger quotient may be rounded to fewer places, and so come out below a smaller one. That takes
        // dividends that agree in about 16 digits, or a `numeric`, whose bounds have lost their scales.
        ExpressionKind::Binary(Divide)
            if !to.is_integer() && !matches!(from, DataType::Decimal128(..=15, _)) =>
        {
            None
        }
        ExpressionKind::Binary(operator) if !to.is_floating() => {
            order_of_arithmetic(*operator, from, position, first?)
        }
        ExpressionKind::Call { function, volatile: false } => match (function.as_str(), position) {
            // A third operand of `date_trunc` is a zone.
            ("date_trunc" | "date_bin", 1) if function == "date_bin" || literals.len() == 1 => {
                (of_time && is_steady_time(to)).then_some(Order::Kept)
            }
            ("floor" | "ceil" | FROM_STORED_NUMERIC, 0) => Some(Order::Kept),
            ("date_part" | "extract", 1) if of_time => order_of_part(text()?),
            ("to_char", 0) if of_time && is_sortable_format(text()?) => Some(Order::KeptInFourDigitYears),
            ("timezone", 1) if text()?.eq_ignore_ascii_case("UTC") && is_steady_time(to) => {
                of_time.then_some(Order::Kept)
            }
            // Clocks go back each autumn, and some have gone back a whole day.
            ("timezone", 1) if is_timestamp(from) && is_timestamp(to) => Some(Order::KeptBeyondDays(2)),
            _ => None,
        },
        _ => None,
    }
}

fn order_of_arithmetic(
    operator: BinaryOperator,
    from: &DataType,
    position: usize,
    other: &ScalarValue,
) -> Option<Order> {
    let is_number = from.is_integer() || is_decimal_or_numeric(from);
    let is_positive = || {
        ScalarValue::new_zero(&other.data_type())
            .is_ok_and(|zero| other.data_type().is_numeric() && *other > zero)
    };
    let has_months = matches!(other, ScalarValue::IntervalMonthDayNano(Some(span)) if span.months != 0);
    match (operator, position) {
        _ if !is_number && !is_steady_time(from) => None,
        // 30 January at noon is before 31 January at dawn, but not once a month is added to both.
        (Add, _) | (Subtract, 0) if has_months && is_timestamp(from) => Some(Order::KeptBeyondDays(4)),
        (Add, _) | (Subtract, 0) => Some(Order::Kept),
        (Subtract, _) => Some(Order::Reversed),
        (Multiply, _) | (Divide, 0) if is_number && is_positive() => Some(Order::Kept),
        _ => None,
    }
}

fn order_of_part(part: &str) -> Option<Order> {
    match part.to_ascii_lowercase().as_str() {
        "year" | "isoyear" | "epoch" => Some(Order::Kept),
        "quarter" | "month" | "doy" => Some(Order::KeptWithin(&["year"])),
        "week" => Some(Order::KeptWithin(&["isoyear"])),
        "day" => Some(Order::KeptWithin(&["year", "month"])),
        "hour" => Some(Order::KeptWithin(&["year", "doy"])),
        _ => None,
    }
}

/// Whether `format` is the year and then ever smaller fields, with only punctuation between them.
fn is_sortable_format(format: &str) -> bool {
    let fields: String = format.chars().filter(|letter| !"-/:. ".contains(*letter)).collect();
    let is_whole = |count: usize| FIELDS_BY_WEIGHT[..count].iter().all(|field| format.contains(field));
    (1..=FIELDS_BY_WEIGHT.len()).any(|count| fields == FIELDS_BY_WEIGHT[..count].concat() && is_whole(count))
}

fn is_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Microsecond, _))
}

/// Local time in a zone with daylight saving runs backwards once a year.
fn is_steady_time(data_type: &DataType) -> bool {
    match data_type {
        DataType::Date32 | DataType::Timestamp(_, None) => true,
        DataType::Timestamp(_, Some(zone)) => &**zone == "UTC" || zone.starts_with(['+', '-']),
        _ => false,
    }
}
