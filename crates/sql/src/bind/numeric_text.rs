//! The text of a plain `numeric`.
//!
//! Such a column has 16 digits after the point, whatever was written to it. The text of 42 is still `42`, so those
//! zeros are dropped wherever a value that comes from such a column is made into text. An average or a quotient
//! keeps its zeros, as it does in PostgreSQL.

use arrow::datatypes::DataType;
use crossdock_expression::AS_NUMERIC;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, NUMERIC};

use super::origins::{Known, Property};
use crate::tree::{Scalar, Source, scalar};
use crate::typing::TEXT;

/// A value has zeros that nobody wrote.
#[derive(Clone, Copy)]
pub struct AddedZeros;

impl Property for AddedZeros {
    fn of_source(source: &Source, position: usize) -> Option<Self> {
        let data_type = match source {
            Source::Table(table) => &table.columns[position].data_type,
            Source::Rows(rows) => rows.column(position).data_type(),
            _ => return None,
        };
        (*data_type == NUMERIC).then_some(Self)
    }

    fn of_value(value: &Expression, columns: &Known<Self>) -> Option<Self> {
        let passes_on = match &value.kind {
            _ if !matches!(value.data_type, DataType::Decimal128(_, 16..)) => false,
            ExpressionKind::Column(_) => return columns.get(&value.identity()?).copied(),
            ExpressionKind::Call { function, .. } if function == AS_NUMERIC => return Some(Self),
            ExpressionKind::Call { function, .. } => {
                ["abs", "coalesce", "greatest", "least"].contains(&function.as_str())
            }
            kind => *kind != ExpressionKind::Binary(BinaryOperator::Divide),
        };
        value.operands.iter().filter(|_| passes_on).find_map(|operand| Self::of_value(operand, columns))
    }

    fn of_choice(choices: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        choices.flatten().next()
    }

    fn mend(value: &mut Expression, columns: &Known<Self>) {
        let makes_text = match &value.kind {
            ExpressionKind::Cast { .. } => value.data_type == TEXT,
            ExpressionKind::Call { function, .. } => {
                ["concat", "concat_ws", "format"].contains(&function.as_str())
            }
            _ => false,
        };
        let has_zeros = |number: &Expression| Self::of_value(number, columns).is_some();
        for number in value.operands.iter_mut().filter(|number| makes_text && has_zeros(number)) {
            *number = without_zeros(scalar::cast(number.clone(), &TEXT));
        }
        if matches!(&value.kind, ExpressionKind::Call { function, .. } if function == "json.of")
            && has_zeros(&value.operands[0])
        {
            *value = without_zeros(value.clone());
        }
    }
}

fn without_zeros(text: Expression) -> Expression {
    let trim = |text, set| scalar::call("rtrim", vec![text, scalar::text(set)], TEXT);
    trim(trim(text, "0"), ".")
}
