//! Aggregates that can be computed over parts of a group and then combined, with the same result.
//!
//! No part may overflow, or the plan would decide whether a sum does. So a part has room for ten
//! trillion rows, or comes with what it carries.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_expression::aggregate::{NEVER_CARRIES_DIGITS, SUM_CARRY, SUM_LOW_BITS};
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind};

use crate::tree::{Column, Columns, Scalar, depends_on_order, scalar};
use crate::typing::numeric::is_exact;
use crate::typing::{calls, digits};

pub type Calls = Vec<(Column, AggregateCall)>;

/// The function that gives a call's result from its results over the parts.
fn combiner(call: &AggregateCall) -> Option<&str> {
    match call.function.as_str() {
        _ if !is_plain(call) => None,
        "count" => Some("sum"),
        // Rounding each part would change the last bits of a float, and an interval has no room to spare.
        "sum" if !is_exact(&call.data_type) => None,
        function @ ("sum" | SUM_LOW_BITS | SUM_CARRY | "min" | "max" | "bool_and" | "bool_or") => {
            Some(function)
        }
        _ => None,
    }
}

/// A part may take two calls, which would not see the same draws of a volatile function.
fn is_plain(call: &AggregateCall) -> bool {
    !call.distinct
        && call.order.is_empty()
        && !call.arguments.iter().chain(&call.filter).any(Expression::is_volatile)
}

pub fn can_combine(call: &AggregateCall) -> bool {
    combiner(call).is_some() || is_exact_average(call)
}

fn is_narrow(value: &Expression) -> bool {
    digits(&value.data_type).is_some_and(|(precision, _)| precision <= NEVER_CARRIES_DIGITS)
}

fn is_exact_average(call: &AggregateCall) -> bool {
    call.function == "avg" && is_plain(call) && is_narrow(&call.arguments[0])
}

/// The calls over a part whose results, in this order, are the arguments of the combiner.
fn over_parts(call: &AggregateCall) -> Vec<AggregateCall> {
    let like =
        |function: &str, data_type| AggregateCall { function: function.into(), data_type, ..call.clone() };
    let is_sum =
        matches!(call.function.as_str(), "sum" | SUM_LOW_BITS | SUM_CARRY) && combiner(call).is_some();
    let Some((precision, scale)) =
        call.arguments.first().filter(|_| is_sum).and_then(|value| digits(&value.data_type))
    else {
        return vec![call.clone()];
    };
    match precision.saturating_add(DECIMAL128_MAX_PRECISION - NEVER_CARRIES_DIGITS) {
        room @ ..=DECIMAL128_MAX_PRECISION => vec![like("sum", DataType::Decimal128(room, scale))],
        _ => vec![
            like(SUM_LOW_BITS, DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale)),
            like(SUM_CARRY, DataType::Int64),
        ],
    }
}

/// Whether a `DISTINCT` call can read the groups of its values instead of the rows.
pub fn can_split(call: &AggregateCall) -> bool {
    // The filter is tested once for each argument.
    let is_repeatable =
        call.arguments.len() == 1 || !call.filter.as_ref().is_some_and(Expression::is_volatile);
    call.distinct
        && is_repeatable
        && !call.arguments.is_empty()
        && call.order.is_empty()
        && !depends_on_order(call)
}

/// The arguments, but for constants at their end. These calls ignore nulls, so a null can
/// stand for a row that the filter rejects.
pub fn distinct_values(call: &AggregateCall) -> Vec<Expression> {
    let is_constant = |argument: &&Expression| argument.reads().is_empty() && !argument.is_volatile();
    let constants = call.arguments[1..].iter().rev().take_while(is_constant).count();
    let filtered = |value: &Expression| match &call.filter {
        Some(filter) => scalar::when(filter.clone(), value.clone(), scalar::null(&value.data_type)),
        None => value.clone(),
    };
    call.arguments[..call.arguments.len() - constants].iter().map(filtered).collect()
}

/// `call` over the `columns` that hold its [`distinct_values`].
pub fn over_values(call: AggregateCall, columns: Vec<Expression>) -> AggregateCall {
    let constants = call.arguments[columns.len()..].iter().cloned();
    scalar::aggregate(&call.function, columns.into_iter().chain(constants).collect(), call.data_type)
}

/// Drops `DISTINCT`, or an order beside it, where that changes no result.
pub fn drop_needless_distinct(call: &mut AggregateCall) {
    call.distinct &= !["min", "max", "bool_and", "bool_or"].contains(&call.function.as_str());
    if call.distinct
        && ["count", "sum", crossdock_expression::aggregate::UNCHECKED_SUM, "avg"]
            .contains(&call.function.as_str())
    {
        call.order.clear();
    }
}

/// One list of calls for each list of [`distinct_values`], and one of the calls that cannot be split. None is empty.
pub fn by_distinct_values(calls: Calls) -> Vec<Calls> {
    let mut lists: Vec<(_, Calls)> = Vec::new();
    for (result, call) in calls {
        let values = can_split(&call).then(|| distinct_values(&call));
        match lists.iter_mut().find(|(other, _)| *other == values) {
            Some((_, list)) => list.push((result, call)),
            None => lists.push((values, vec![(result, call)])),
        }
    }
    lists.into_iter().map(|(_, list)| list).collect()
}

/// Calls in two levels.
#[derive(Default)]
pub struct Levels {
    pub parts: Calls,
    pub totals: Calls,
    /// The results that are computed from the totals.
    pub results: Vec<(Column, Expression)>,
}

impl Levels {
    /// A call that cannot be combined must have a result in one part at most, and none in the others.
    pub fn of(calls: Calls, columns: &mut Columns) -> Self {
        let mut levels = Self::default();
        for (result, call) in calls {
            let value = match calls::aggregate_call("sum", call.arguments.clone()) {
                Ok(sum) if is_exact_average(&call) => {
                    let count = AggregateCall {
                        function: "count".into(),
                        data_type: DataType::Int64,
                        ..call.clone()
                    };
                    let totals = [AggregateCall { filter: call.filter, ..sum }, count]
                        .map(|call| levels.total(call, columns));
                    let as_decimal = |total: Expression| {
                        let (precision, scale) =
                            digits(&total.data_type).expect("a sum of exact numbers is exact");
                        scalar::cast(total, &DataType::Decimal128(precision, scale))
                    };
                    Expression {
                        kind: ExpressionKind::Binary(BinaryOperator::Divide),
                        operands: totals.map(as_decimal).into(),
                        data_type: call.data_type,
                    }
                }
                _ => levels.total(call, columns),
            };
            levels.results.push((result, value));
        }
        levels
    }

    fn total(&mut self, call: AggregateCall, columns: &mut Columns) -> Expression {
        let parts = over_parts(&call).into_iter().map(|part| self.part(part, columns)).collect::<Vec<_>>();
        let combined = scalar::aggregate(
            combiner(&call).unwrap_or("max"),
            columns.values(&parts),
            call.data_type.clone(),
        );
        let total = columns.add(call.data_type.clone());
        self.totals.push((total, combined));
        scalar::result_of_no_rows(&call).into_iter().fold(columns.value(total), scalar::coalesce)
    }

    /// Equal calls share a column, unless they draw random numbers.
    fn part(&mut self, call: AggregateCall, columns: &mut Columns) -> Column {
        if let Some((known, _)) = self.parts.iter().find(|(_, other)| *other == call && is_plain(&call)) {
            return *known;
        }
        let column = columns.add(call.data_type.clone());
        self.parts.push((column, call));
        column
    }
}
