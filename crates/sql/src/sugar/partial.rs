//! Aggregates that can be computed over parts of a group and then combined, with the same result.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind};

use crate::tree::{Column, Columns, scalar};
use crate::typing::{calls, digits};

pub type Calls = Vec<(Column, AggregateCall)>;

/// Ten billion values of this many digits cannot overflow a sum.
const MAX_AVERAGED_DIGITS: u8 = 28;

/// The function that gives a call's result from its results over the parts.
fn combiner(call: &AggregateCall) -> Option<&str> {
    match call.function.as_str() {
        _ if call.distinct || !call.order.is_empty() => None,
        "count" => Some("sum"),
        // Rounding each part would change the last bits.
        "sum" if call.data_type.is_floating() => None,
        // Even two of these can overflow in a part, where the whole would not.
        "sum" if matches!(call.arguments[0].data_type, DataType::Decimal128(DECIMAL128_MAX_PRECISION, _)) => {
            None
        }
        function @ ("sum" | "min" | "max" | "bool_and" | "bool_or") => Some(function),
        _ => None,
    }
}

pub fn can_combine(call: &AggregateCall) -> bool {
    combiner(call).is_some() || is_exact_average(call)
}

fn is_exact_average(call: &AggregateCall) -> bool {
    let is_narrow = |value: &Expression| {
        digits(&value.data_type).is_some_and(|(precision, _)| precision <= MAX_AVERAGED_DIGITS)
    };
    call.function == "avg"
        && !call.distinct
        && call.order.is_empty()
        && call.data_type.is_decimal()
        && is_narrow(&call.arguments[0])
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
        let (part, total) = (columns.add(call.data_type.clone()), columns.add(call.data_type.clone()));
        let combined = scalar::aggregate(
            combiner(&call).unwrap_or("max"),
            vec![columns.value(part)],
            call.data_type.clone(),
        );
        let default = scalar::result_of_no_rows(&call);
        self.parts.push((part, call));
        self.totals.push((total, combined));
        default.into_iter().fold(columns.value(total), scalar::coalesce)
    }
}
