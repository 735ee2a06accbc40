//! What a rewrite must ask before it changes the rows that an expression is computed for.
//!
//! - For more rows than the query would: [`cannot_fail`].
//! - More or less often for one row: `Expression::is_volatile`.
//! - For one value in place of another that equals it: [`tells_variants_apart`].

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_expression::FROM_STORED_NUMERIC;
use crossdock_keys::has_variants;
use crossdock_plan::cardinality::number;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, Extension, Numeric, UnaryOperator};
use datafusion_common::ScalarValue;

use super::scalar::negated;
use super::{Column, Scalar};
use crate::typing::{TEXT, digits, whole_digits};

const INFALLIBLE_FUNCTIONS: [&str; 13] = [
    "array_length",
    "coalesce",
    "extension",
    "get_field",
    "greatest",
    "least",
    "struct",
    "trino.add",
    "trino.divide",
    "trino.multiply",
    "trino.remainder",
    "trino.subtract",
    FROM_STORED_NUMERIC,
];
const SAFE_PATTERN_BYTES: usize = 1000;

/// Whether a value is safe to compute for rows that would never have reached it. A volatile one is not.
pub fn cannot_fail(value: &Expression) -> bool {
    step_cannot_fail(value) && value.operands.iter().all(cannot_fail)
}

/// The same, given its operands.
pub fn step_cannot_fail(value: &Expression) -> bool {
    use BinaryOperator::{Add, And, Divide, Multiply, Or, Subtract};
    match &value.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) | ExpressionKind::Case => true,
        ExpressionKind::InList | ExpressionKind::InSet(_) => true,
        ExpressionKind::Like { .. } => value.operands[1].as_literal().is_some_and(is_sure_to_compile),
        ExpressionKind::Unary(operator) => *operator != UnaryOperator::Negate,
        // A decimal result has all the digits that it may need, until it reaches the most that there can be.
        ExpressionKind::Binary(Add | Subtract | Multiply) => {
            matches!(value.data_type, DataType::Decimal128(..DECIMAL128_MAX_PRECISION, _))
        }
        ExpressionKind::Binary(Divide) => quotient_fits(value),
        ExpressionKind::Binary(operator) => matches!(operator, And | Or) || negated(*operator).is_some(),
        ExpressionKind::Cast { .. } => cast_cannot_fail(&value.operands[0].data_type, &value.data_type),
        ExpressionKind::Call { function, .. } => INFALLIBLE_FUNCTIONS.contains(&function.as_str()),
        ExpressionKind::OverElements(_) => false,
    }
}

/// A `LIKE` pattern may become a regular expression, whose size is limited.
fn is_sure_to_compile(pattern: &ScalarValue) -> bool {
    pattern.try_as_str().flatten().is_none_or(|text| text.len() <= SAFE_PATTERN_BYTES)
}

/// A decimal can be divided by any decimal but zero.
fn quotient_fits(quotient: &Expression) -> bool {
    let divisor = quotient.operands[1].as_literal().and_then(number);
    quotient.operands.iter().all(|operand| operand.data_type.is_decimal())
        && divisor.is_some_and(|divisor| divisor != 0.0)
}

fn cast_cannot_fail(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Null, _) | (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, Some(_))) => true,
        (number, &DataType::Float64 | &TEXT) if number.is_numeric() => true,
        _ if Numeric::of(to).is_some() => crate::typing::numeric::is_exact(from),
        _ if from.is_signed_integer() && to.is_signed_integer() => {
            from.primitive_width() <= to.primitive_width()
        }
        (_, DataType::Decimal128(precision, scale)) => digits(from)
            .is_some_and(|from| from.1 <= *scale && whole_digits(from) <= whole_digits((*precision, *scale))),
        _ => from == to || Extension::of(from).is_some_and(|extension| extension.storage() == *to),
    }
}

/// Whether the result may differ for inputs that are equal, such as a month and 30 days.
pub fn tells_variants_apart(value: &Expression) -> bool {
    let mut is_told = false;
    for_each_telling_read(&mut value.clone(), &mut |_, _| is_told = true);
    is_told
}

/// Visits each place where a column that has variants is read other than to be compared.
pub fn for_each_telling_read(value: &mut Expression, visit: &mut impl FnMut(Column, &mut Expression)) {
    fn walk(value: &mut Expression, is_compared: bool, visit: &mut impl FnMut(Column, &mut Expression)) {
        if let Some(column) = value.identity().filter(|_| !is_compared && has_variants(&value.data_type)) {
            return visit(column, value);
        }
        let is_compared = match &value.kind {
            ExpressionKind::Binary(operator) if negated(*operator).is_some() => true,
            ExpressionKind::InList
            | ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull) => true,
            // The sign of a zero can change only the sign of another.
            ExpressionKind::Binary(_) | ExpressionKind::Unary(_) | ExpressionKind::Cast { .. } => {
                is_compared && value.data_type.is_floating()
            }
            _ => false,
        };
        value.operands.iter_mut().for_each(|operand| walk(operand, is_compared, visit));
    }
    walk(value, false, visit);
}
