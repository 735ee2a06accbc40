//! Groups by a decimal in place of a `numeric` that always has one scale, such as a histogram's `floor(x / 10) * 10`.
//!
//! Such a key is one machine word or two, and equal keys need no choice among their scales.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, Numeric};
use datafusion_common::ScalarValue;

use crate::tree::{Columns, Node, Operator, scalar};
use crate::typing::{digits, whole_digits};

pub fn group_by_decimals(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        let Node { operator: Operator::Aggregate { keys, calls }, inputs } = &mut node else { return node };
        let Operator::Map(computed) = &mut inputs[0].operator else { return node };
        let read_by_calls = Operator::Aggregate { keys: Vec::new(), calls: calls.clone() }.reads();
        let mut restored = Vec::new();
        for (column, value) in computed {
            let is_only_a_key = keys.contains(column) && !read_by_calls.contains(column);
            let Some(data_type) = decimal_type(value).filter(|_| is_only_a_key) else { continue };
            let decimal = columns.add(data_type.clone());
            keys.iter_mut().filter(|key| *key == column).for_each(|key| *key = decimal);
            restored.push((*column, scalar::cast(columns.value(decimal), &value.data_type)));
            *column = decimal;
            *value = scalar::cast(value.clone(), &data_type);
        }
        node.map(restored)
    })
}

/// The type that holds every value of a `numeric` expression, with its own scale.
fn decimal_type(value: &Expression) -> Option<DataType> {
    Numeric::of(&value.data_type)?;
    let Digits { whole, scale } = Digits::of(value)?;
    let precision = u8::try_from(whole + scale).ok().filter(|&digits| digits <= DECIMAL128_MAX_PRECISION)?;
    Some(DataType::Decimal128(precision, scale as i8))
}

struct Digits {
    /// The most that a value has before its point.
    whole: i32,
    /// What every value has after its point.
    scale: i32,
}

impl Digits {
    fn of(value: &Expression) -> Option<Self> {
        if let Some(fixed @ (_, scale @ 0..)) = digits(&value.data_type) {
            return Some(Self { whole: whole_digits(fixed).max(0), scale: scale.into() });
        }
        Numeric::of(&value.data_type)?;
        match (&value.kind, &value.operands[..]) {
            (ExpressionKind::Cast { .. }, [operand]) => Self::of(operand),
            (ExpressionKind::Binary(BinaryOperator::Multiply), [left, right]) => {
                let (left, right) = Self::of(left).zip(Self::of(right))?;
                Some(Self { whole: left.whole + right.whole, scale: left.scale + right.scale })
            }
            (ExpressionKind::Call { function, .. }, [quotient, places @ ..])
                if ["round", "trunc", "floor", "ceil", "ceiling"].contains(&function.as_str()) =>
            {
                let scale = match places.first().map(Expression::as_literal) {
                    None => 0,
                    Some(Some(&ScalarValue::Int64(Some(places @ 0..38)))) => places as i32,
                    Some(_) => return None,
                };
                // Rounding may carry into one more digit.
                Some(Self { whole: whole_digits_of_quotient(quotient)? + 1, scale })
            }
            _ => None,
        }
    }
}

fn whole_digits_of_quotient(value: &Expression) -> Option<i32> {
    Numeric::of(&value.data_type)?;
    match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Cast { .. }, [quotient]) => whole_digits_of_quotient(quotient),
        (ExpressionKind::Binary(BinaryOperator::Divide), [dividend, divisor]) => {
            Some(Digits::of(dividend)?.whole + Digits::of(divisor)?.scale)
        }
        _ => None,
    }
}
