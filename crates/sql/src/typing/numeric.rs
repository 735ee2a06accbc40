//! The types of exact numbers.
//!
//! A value is a decimal wherever PostgreSQL gives every row the same scale, and a [`Numeric`] elsewhere.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_expression::{CLIENT_CAST, EXACT_CAST, FROM_STORED_NUMERIC, TEXT_FILE_CAST};
use crossdock_plan::BinaryOperator::{self, Divide, Multiply};
use crossdock_plan::Exactness::{Exact, Floating, Inexact, Mixed, Product, Residual, Stored};
use crossdock_plan::{Expression, ExpressionKind, NUMERIC, Numeric, PLAIN_SCALE, with_parts_replaced};

use super::literals::magnitude;
use super::{decimal, digits, is_constant, whole_digits};
use crate::Destination;
use crate::tree::scalar;

const MAX_DIGITS: i8 = DECIMAL128_MAX_PRECISION as i8;
/// With this scale or less, a decimal has room for any everyday number before its point.
const ROOMY_SCALE: i8 = 20;
/// A product of declared scales keeps all its places if they are at most these. That leaves ten digits before its point.
const MAX_EXACT_SCALE: i8 = 28;

pub fn is_exact(data_type: &DataType) -> bool {
    digits(data_type).is_some() || Numeric::of(data_type).is_some()
}

pub fn is_inexact(data_type: &DataType) -> bool {
    data_type.is_floating() || Numeric::of_operand(data_type).exactness >= Inexact
}

/// The decimal with these digits, unless so many follow its point that everyday numbers could overflow it.
fn roomy_decimal(whole_digits: i32, scale: i8) -> Option<DataType> {
    let fits = whole_digits + i32::from(scale) <= MAX_DIGITS.into();
    (fits || scale <= ROOMY_SCALE).then(|| decimal(whole_digits, scale))
}

/// The type of a column whose rows come from two exact types.
pub fn common_type(left: &DataType, right: &DataType) -> DataType {
    if let (Some(left), Some(right)) = (digits(left), digits(right))
        && left.1 == right.1
    {
        return decimal(whole_digits(left).max(whole_digits(right)), left.1);
    }
    let sides = [left, right].map(Numeric::of_operand);
    let mut common = sides[0].merged(sides[1]);
    // A tiny number that somebody gave is no rounding error, so it must not be rounded to zero like the sum beside it.
    let may_be_tiny = |side: &Numeric| side.exactness == Exact && side.scale >= PLAIN_SCALE;
    if common.exactness == Residual && sides.iter().any(may_be_tiny) {
        common.exactness = Inexact;
    }
    if common.exactness == Floating && [left, right].into_iter().any(has_digits_that_a_double_loses) {
        common.exactness = Mixed;
    }
    keeping_given_places(common, sides).data_type()
}

/// Whether a value of this type may be exact, and have more digits than a double keeps.
fn has_digits_that_a_double_loses(data_type: &DataType) -> bool {
    match digits(data_type) {
        Some((precision, _)) => u32::from(precision) > f64::DIGITS,
        // Even an inexact type may have exact rows, from an earlier branch.
        None => Numeric::of_operand(data_type).exactness != Floating,
    }
}

/// Keeps an inexact `result` from being rounded to fewer places than somebody gave one of its `sources`.
fn keeping_given_places(result: Numeric, sources: [Numeric; 2]) -> Numeric {
    let is_long = |source: &Numeric| source.exactness < Product && source.scale > PLAIN_SCALE;
    if result.exactness >= Inexact && sources.iter().any(is_long) {
        Numeric::new(result.scale, result.exactness.max(Mixed))
    } else {
        result
    }
}

/// Gives decimals and integers one scale, for a use in which their own cannot be seen, if one decimal holds them all.
pub fn with_one_scale(values: Vec<Expression>) -> Vec<Expression> {
    let typed = values.iter().filter(|value| !value.data_type.is_null());
    let widest = typed
        .map(|value| digits(&value.data_type))
        .try_fold((0, 0), |(whole, scale), next| Some((whole_digits(next?).max(whole), next?.1.max(scale))));
    match widest.filter(|&(whole, scale)| scale > 0 && whole + i32::from(scale) <= MAX_DIGITS.into()) {
        Some((whole, scale)) => {
            values.into_iter().map(|value| scalar::cast(value, &decimal(whole, scale))).collect()
        }
        None => values,
    }
}

/// Gives a constant zero the scale of the decimal column beside it. So `coalesce(price, 0)` is a decimal, which is
/// several times quicker to sum.
pub fn with_zeros_widened(values: Vec<Expression>) -> Vec<Expression> {
    let column = values.iter().find(|value| value.data_type.is_decimal() && !is_constant(value));
    let Some((_, scale)) = column.and_then(|column| digits(&column.data_type)) else { return values };
    let widen = |value: Expression| match digits(&value.data_type) {
        Some(own) if own.1 < scale && magnitude(&value) == Some(0.0) => {
            scalar::cast(value, &decimal(whole_digits(own), scale))
        }
        _ => value,
    };
    values.into_iter().map(widen).collect()
}

/// Both operands are exact, and at least one is no integer.
pub fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    let data_type = decimal_result(&left, operator, &right)
        .unwrap_or_else(|| varying_result(&left, operator, &right).data_type());
    let operands = [left, right].map(|operand| {
        let operand = without_widening(operand);
        match digits(&operand.data_type) {
            Some((precision, scale)) => scalar::cast(operand, &DataType::Decimal128(precision, scale)),
            None => operand,
        }
    });
    Expression { kind: ExpressionKind::Binary(operator), operands: operands.into(), data_type }
}

/// Removes the cast from `integer::numeric` or `decimal::numeric`, which changes neither value nor scale.
pub fn without_widening(mut value: Expression) -> Expression {
    let is_widening = matches!(value.kind, ExpressionKind::Cast { .. })
        && Numeric::of(&value.data_type).is_some()
        && digits(&value.operands[0].data_type).is_some();
    if is_widening { value.operands.remove(0) } else { value }
}

fn decimal_result(left: &Expression, operator: BinaryOperator, right: &Expression) -> Option<DataType> {
    let [ours, theirs] = [digits(&left.data_type)?, digits(&right.data_type)?];
    let (whole, scale) = match operator {
        Divide => return None,
        Multiply => (whole_digits(ours) + whole_digits(theirs), ours.1 + theirs.1),
        _ => (whole_digits(ours).max(whole_digits(theirs)) + 1, ours.1.max(theirs.1)),
    };
    // A constant is computed only once, so it need not risk an overflow for the sake of speed.
    let may_overflow = whole + i32::from(scale) > MAX_DIGITS.into();
    roomy_decimal(whole, scale).filter(|_| !(may_overflow && is_constant(left) && is_constant(right)))
}

fn varying_result(left: &Expression, operator: BinaryOperator, right: &Expression) -> Numeric {
    let types = [&left.data_type, &right.data_type];
    let [ours, theirs] = types.map(Numeric::of_operand);
    match operator {
        Divide => {
            // A large constant divisor, as in `wei / 1e18`, frees digits before the point, which go after it.
            let shift = magnitude(right).map(|size| size.log10().ceil() as i8).filter(|&shift| shift >= 8);
            let shifted = shift.map_or(0, |shift| {
                ours.merged(theirs).scale.saturating_add(shift).min(ROOMY_SCALE).max(shift)
            });
            Numeric::inexact(types).merged(Numeric::new(shifted.min(MAX_DIGITS), Exact))
        }
        Multiply => product_type(types),
        _ => ours.plus(theirs),
    }
}

fn product_type(types: [&DataType; 2]) -> Numeric {
    let [ours, theirs] = types.map(Numeric::of_operand);
    let wider = ours.merged(theirs);
    let scale = ours.scale + theirs.scale;
    let are_declared = types.into_iter().all(DataType::is_decimal);
    match wider.exactness {
        _ if scale <= wider.scale => wider,
        Exact if are_declared && scale <= MAX_EXACT_SCALE => Numeric::new(scale, Exact),
        Exact => Numeric::new(scale.min(ROOMY_SCALE).max(wider.scale), Exact),
        inherited => {
            let scale = if scale <= ROOMY_SCALE { scale } else { wider.scale };
            keeping_given_places(Numeric::new(scale, inherited.max(Product)), [ours, theirs])
        }
    }
}

/// The type that `value` gets from a cast to `stored`, whose plain `numeric` parts are as a table holds them.
pub fn plain_type(stored: &DataType, value: &Expression) -> DataType {
    let given = super::arrays::innermost(&value.data_type);
    let least = if crossdock_plan::has_part(given, &is_inexact) { Numeric::INEXACT } else { Numeric::EXACT };
    let own = Numeric::of_operand(given);
    with_plain_parts_as(stored, if own.exactness == Floating { least } else { least.merged(own) })
}

fn with_plain_parts_as(stored: &DataType, numeric: Numeric) -> DataType {
    with_parts_replaced(stored, &|part| (*part == NUMERIC).then(|| numeric.data_type()))
}

/// The value of a column whose decimals have no declared scale. A plain `numeric` loses the zeros that pad it there.
pub fn read_stored(column: Expression) -> Expression {
    let data_type = with_plain_parts_as(&column.data_type, Numeric::new(PLAIN_SCALE, Stored));
    if data_type == column.data_type {
        column
    } else {
        scalar::call(FROM_STORED_NUMERIC, vec![column], data_type)
    }
}

/// The decimal behind a value that [`read_stored`] gave.
pub fn as_stored(value: &Expression) -> Option<&Expression> {
    let is_read =
        matches!(&value.kind, ExpressionKind::Call { function, .. } if function == FROM_STORED_NUMERIC);
    value.operands.first().filter(|stored| is_read && stored.data_type == NUMERIC)
}

/// A value for a new table, an export or an Arrow client, whose columns have one scale each.
pub fn with_fixed_scales(value: Expression, destination: Destination) -> Expression {
    let fixed = crossdock_plan::with_fixed_scales(&value.data_type);
    let as_double = |part: &DataType| {
        Some(if Numeric::of(part)?.exactness == Floating { DataType::Float64 } else { part.clone() })
    };
    let (cast, data_type) = match destination {
        _ if fixed == value.data_type => return value,
        Destination::Table => (EXACT_CAST, fixed),
        Destination::Client => (CLIENT_CAST, fixed),
        Destination::TextFile => (TEXT_FILE_CAST, with_parts_replaced(&value.data_type, &as_double)),
    };
    scalar::call(cast, vec![value], data_type)
}
