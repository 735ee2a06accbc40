//! Simplifies expressions, above all into `column < constant`, which scans can skip data by.
//!
//! Constants are folded by the evaluator that workers use, so folding never changes a value and
//! leaves an overflow to be reported if and when a row reaches it.

use arrow::datatypes::DataType;
use crossdock_expression::{fold, interval_length};
use crossdock_plan::BinaryOperator::{
    self, Add, And, Divide, Equal, Greater, GreaterOrEqual, Less, LessOrEqual, Multiply, NotEqual, Or,
    Remainder, Subtract,
};
use crossdock_plan::{Expression, ExpressionKind, Extension, Numeric, UnaryOperator};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use crate::tree::{Node, Operator, Scalar, scalar};
use crate::typing::{digits, extensions, numeric};

const DAY_MICROSECONDS: i64 = 86_400_000_000;

pub fn simplify(mut node: Node) -> Node {
    node.for_each_operator(&mut |operator| match operator {
        Operator::Filter(conditions) | Operator::Join { conditions, .. } => {
            *conditions = conditions.drain(..).flat_map(conditions_of).collect();
        }
        _ => operator.expressions_mut().into_iter().for_each(|value| *value = simplified(value.clone())),
    });
    node
}

/// Conditions that are all true exactly when `predicate` is.
pub fn conditions_of(predicate: Expression) -> Vec<Expression> {
    let mut conditions = null_as_false(simplified(predicate)).into_terms(And);
    conditions.retain(|condition| condition.as_boolean() != Some(true));
    conditions
}

/// A filter cannot tell null from false, and neither can the `AND` and `OR` directly under it.
fn null_as_false(predicate: Expression) -> Expression {
    if let Some(equality) = equal_or_both_null(&predicate) {
        return equality;
    }
    match predicate.kind {
        ExpressionKind::Binary(operator @ (And | Or)) => {
            connect(operator, predicate.into_terms(operator).into_iter().map(null_as_false))
        }
        _ if predicate.is_null_literal() => scalar::boolean(false),
        _ => predicate,
    }
}

/// As a condition, `a = b OR (a IS NULL AND b IS NULL)` is `IS NOT DISTINCT FROM`, which can be a key.
fn equal_or_both_null(predicate: &Expression) -> Option<Expression> {
    let (ExpressionKind::Binary(Or), [one, other]) = (&predicate.kind, predicate.operands.as_slice()) else {
        return None;
    };
    [(one, other), (other, one)].into_iter().find_map(|(equality, nulls)| {
        let (left, right, _) = equality.as_equality().filter(|_| !equality.is_volatile())?;
        let [one, other] = nulls.conjuncts()[..] else { return None };
        (tests_for_null(one, left) && tests_for_null(other, right)
            || tests_for_null(one, right) && tests_for_null(other, left))
        .then(|| scalar::not_distinct(left.clone(), right.clone()))
    })
}

/// Whether `test` is true just where `value` is null. The casts that give two keys one type neither make nor end a null.
fn tests_for_null(test: &Expression, value: &Expression) -> bool {
    let keeps_nulls = matches!(value.kind, ExpressionKind::Cast { null_on_failure: false })
        && crossdock_plan::Extension::of(&value.operands[0].data_type)
            != Some(crossdock_plan::Extension::Jsonb);
    *test == scalar::is_null(value.clone()) || keeps_nulls && tests_for_null(test, &value.operands[0])
}

fn simplified(mut expression: Expression) -> Expression {
    if let ExpressionKind::Binary(operator @ (And | Or)) = expression.kind {
        return connect(operator, expression.into_terms(operator).into_iter().map(simplified));
    }
    expression.operands = expression.operands.into_iter().map(simplified).collect();
    match expression.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) => expression,
        _ if expression.operands.iter().all(|operand| operand.as_literal().is_some()) => fold(&expression),
        ExpressionKind::Unary(UnaryOperator::Not) => negate(expression.operands.remove(0)),
        ExpressionKind::Binary(operator) if scalar::mirrored(operator).is_some() => {
            let right = expression.operands.remove(1);
            compare(expression.operands.remove(0), operator, right)
        }
        // As in PostgreSQL, the other operands are not computed, so they cannot fail.
        ExpressionKind::Binary(Add | Subtract | Multiply | Divide | Remainder)
            if expression.operands.iter().any(Expression::is_null_literal) =>
        {
            scalar::null(&expression.data_type)
        }
        ExpressionKind::Cast { .. }
            if Extension::of(&expression.operands[0].data_type)
                .is_some_and(|extension| extension.storage() == expression.data_type) =>
        {
            extensions::unwrap(expression.operands.remove(0))
        }
        ExpressionKind::InList if expression.operands[0].is_null_literal() => {
            scalar::null(&expression.data_type)
        }
        ExpressionKind::InList => narrow_list(expression),
        ExpressionKind::Case => decide_case(expression),
        _ => expression,
    }
}

fn connect(operator: BinaryOperator, terms: impl Iterator<Item = Expression>) -> Expression {
    let decisive = operator == Or;
    let mut terms: Vec<_> = terms.flat_map(|term| term.into_terms(operator)).collect();
    if terms.iter().any(|term| term.as_boolean() == Some(decisive)) {
        return scalar::boolean(decisive);
    }
    terms.retain(|term| term.as_boolean().is_none());
    if terms.iter().any(Expression::is_volatile) {
        return scalar::chain(operator, terms);
    }
    let terms: Vec<_> = terms.into_iter().unique().collect();
    if operator == Or && terms.len() > 1 { factor(terms) } else { scalar::chain(operator, terms) }
}

/// `(a AND b) OR (a AND c)` is `a AND (b OR c)`, which frees a join key that every branch repeats.
fn factor(branches: Vec<Expression>) -> Expression {
    let is_common = |term: &&Expression| branches[1..].iter().all(|branch| branch.conjuncts().contains(term));
    let common: Vec<_> = branches[0].conjuncts().into_iter().filter(is_common).cloned().collect();
    if common.is_empty() {
        return scalar::any(branches);
    }
    let rest = branches
        .into_iter()
        .map(|branch| scalar::all(branch.into_terms(And).into_iter().filter(|term| !common.contains(term))));
    let rest = connect(Or, rest.collect::<Vec<_>>().into_iter());
    connect(And, common.into_iter().chain([rest]))
}

fn negate(mut predicate: Expression) -> Expression {
    match predicate.kind {
        ExpressionKind::Literal(_) => fold(&scalar::not(predicate)),
        ExpressionKind::Unary(UnaryOperator::Not) => predicate.operands.remove(0),
        ExpressionKind::Unary(UnaryOperator::IsNull) => scalar::is_not_null(predicate.operands.remove(0)),
        ExpressionKind::Unary(UnaryOperator::IsNotNull) => scalar::is_null(predicate.operands.remove(0)),
        ExpressionKind::Binary(operator @ (And | Or)) => connect(
            if operator == And { Or } else { And },
            predicate.into_terms(operator).into_iter().map(negate),
        ),
        ExpressionKind::Binary(operator) => match scalar::negated(operator) {
            Some(opposite) => Expression { kind: ExpressionKind::Binary(opposite), ..predicate },
            None => scalar::not(predicate),
        },
        _ => scalar::not(predicate),
    }
}

fn compare(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    if left.is_null_literal() || right.is_null_literal() {
        return scalar::null(&DataType::Boolean);
    }
    if let (Some(_), None, Some(mirrored)) =
        (left.as_literal(), right.as_literal(), scalar::mirrored(operator))
    {
        return compare(right, mirrored, left);
    }
    if let (Some(left), Some(right)) = (numeric::as_stored(&left), numeric::as_stored(&right))
        && left.data_type == right.data_type
    {
        return compare(left.clone(), operator, right.clone());
    }
    if let Some(narrow) = widened(&left)
        && let Some(constant) = narrowed(&right, &narrow.data_type)
    {
        return compare(narrow.clone(), operator, constant);
    }
    let rewritten = compare_day(&left, operator, &right).or_else(|| compare_age(&left, operator, &right));
    rewritten.unwrap_or_else(|| Expression::predicate(left, operator, right))
}

/// The operand of a cast that keeps every value and their order.
fn widened(expression: &Expression) -> Option<&Expression> {
    let ExpressionKind::Cast { .. } = expression.kind else {
        return numeric::as_stored(expression);
    };
    let operand = &expression.operands[0];
    let is_exact = match (&operand.data_type, &expression.data_type) {
        (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, Some(_))) => true,
        // In other zones, an hour is skipped and another repeated each year.
        (DataType::Date32 | DataType::Timestamp(..), DataType::Timestamp(..)) => {
            is_utc(&operand.data_type) && is_utc(&expression.data_type)
        }
        (from, to) if from.is_signed_integer() && to.is_signed_integer() => {
            from.primitive_width() < to.primitive_width()
        }
        (from, to) if Numeric::of(to).is_some() => numeric::is_exact(from),
        (from, DataType::Decimal128(precision, scale)) => {
            digits(from).is_some_and(|(from_precision, from_scale)| {
                from_scale <= *scale && from_precision as i8 - from_scale <= *precision as i8 - scale
            })
        }
        _ => false,
    };
    is_exact.then_some(operand)
}

fn is_utc(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::Timestamp(_, Some(zone)) if &**zone != "UTC")
}

/// A constant in another type, if that has exactly the same value.
fn narrowed(constant: &Expression, data_type: &DataType) -> Option<Expression> {
    constant.as_literal()?;
    let narrow = fold(&scalar::cast(constant.clone(), data_type));
    narrow.as_literal()?;
    let is_same = scalar::not_distinct(scalar::cast(narrow.clone(), &constant.data_type), constant.clone());
    (fold(&is_same).as_boolean() == Some(true)).then_some(narrow)
}

fn narrow_list(list: Expression) -> Expression {
    if let [value, only] = list.operands.as_slice() {
        return compare(value.clone(), Equal, only.clone());
    }
    let operands = widened(&list.operands[0]).and_then(|narrow| {
        let constants = list.operands[1..].iter().map(|constant| narrowed(constant, &narrow.data_type));
        [Some(narrow.clone())].into_iter().chain(constants).collect()
    });
    Expression { operands: operands.unwrap_or(list.operands), ..list }
}

/// `CAST(moment AS DATE) = day` becomes a range of moments.
fn compare_day(left: &Expression, operator: BinaryOperator, right: &Expression) -> Option<Expression> {
    let (ExpressionKind::Cast { .. }, ScalarValue::Date32(Some(day))) = (&left.kind, right.as_literal()?)
    else {
        return None;
    };
    let moment = &left.operands[0];
    let (DataType::Timestamp(_, zone), false) = (&moment.data_type, moment.is_volatile()) else {
        return None;
    };
    let midnight = |days_later: i32| {
        let day = Expression::literal(ScalarValue::Date32(day.checked_add(days_later)));
        match *narrowed(&day, &moment.data_type)?.as_literal()? {
            ScalarValue::TimestampMicrosecond(instant, _) => instant,
            _ => None,
        }
    };
    let bound = |operator, days_later: i32| {
        // Near a change of clocks, a day may begin twice, or not at midnight.
        let instant = midnight(days_later)?;
        let is_steady = |days: i32| {
            midnight(days_later + days) == instant.checked_add(i64::from(days) * DAY_MICROSECONDS)
        };
        let bound = Expression::literal(ScalarValue::TimestampMicrosecond(Some(instant), zone.clone()));
        (is_steady(-1) && is_steady(1)).then(|| compare(moment.clone(), operator, bound))
    };
    match operator {
        Less | GreaterOrEqual => bound(operator, 0),
        LessOrEqual => bound(Less, 1),
        Greater => bound(GreaterOrEqual, 1),
        Equal => Some(scalar::all([bound(GreaterOrEqual, 0)?, bound(Less, 1)?])),
        NotEqual => Some(scalar::any([bound(Less, 0)?, bound(GreaterOrEqual, 1)?])),
        _ => None,
    }
}

/// `now - moment < interval` becomes `moment > constant`.
fn compare_age(left: &Expression, operator: BinaryOperator, right: &Expression) -> Option<Expression> {
    let (ExpressionKind::Binary(Subtract), ScalarValue::IntervalMonthDayNano(Some(age))) =
        (&left.kind, right.as_literal()?)
    else {
        return None;
    };
    let (microseconds, [later, earlier]) = (interval_length(*age), left.operands.as_slice()) else {
        return None;
    };
    let (moment, operator, fixed, step) = match (later.as_literal(), earlier.as_literal()) {
        (Some(fixed), None) => (earlier, scalar::mirrored(operator)?, fixed, -microseconds),
        (None, Some(fixed)) => (later, operator, fixed, microseconds),
        _ => return None,
    };
    let ScalarValue::TimestampMicrosecond(Some(fixed), zone) = fixed else { return None };
    let bound =
        ScalarValue::TimestampMicrosecond(Some(i64::try_from(i128::from(*fixed) + step).ok()?), zone.clone());
    (later.data_type == earlier.data_type)
        .then(|| compare(moment.clone(), operator, Expression::literal(bound)))
}

/// Drops the branches that cannot be reached.
fn decide_case(case: Expression) -> Expression {
    let mut operands = Vec::new();
    let mut remaining = case.operands.into_iter();
    while let Some(condition) = remaining.next() {
        match remaining.next() {
            None => operands.push(condition),
            Some(value) if condition.as_boolean() == Some(true) => {
                operands.push(value);
                break;
            }
            Some(_) if condition.as_literal().is_some() => {}
            Some(value) => operands.extend([condition, value]),
        }
    }
    if operands.len() == 1 { operands.remove(0) } else { Expression { operands, ..case } }
}
