//! The padding of `char(n)`.
//!
//! PostgreSQL pads such a value with spaces, and here it is text that has none. So whatever it is compared with loses its
//! trailing spaces too, and it is padded for a pattern, which sees them.

use crossdock_expression::AS_CHAR;
use crossdock_plan::{Expression, ExpressionKind};
use datafusion_common::ScalarValue;

use super::origins::{self, Known, Property};
use crate::tree::{Scalar, Source, Tree, scalar};
use crate::typing::calls::scalar_call;
use crate::typing::{self, TEXT};

/// Mends every use of a `char(n)`. Returns the length of each result column that is one.
pub fn ignore_padding(tree: &mut Tree) -> Vec<Option<u64>> {
    let known = origins::mend_uses::<BlankPadded>(tree);
    let length = |column| match known.get(column)? {
        BlankPadded::Char(length) => (*length)?.try_into().ok(),
        BlankPadded::Neutral => None,
    };
    tree.for_each_operator(&mut |operator| operator.expressions_mut().into_iter().for_each(drop_idle_casts));
    tree.root.columns.iter().map(length).collect()
}

/// A cast from text to text, which changes no value but says that it is no longer a `char(n)`.
pub fn as_plain_text(value: Expression) -> Expression {
    Expression {
        kind: ExpressionKind::Cast { null_on_failure: false },
        operands: vec![value],
        data_type: TEXT,
    }
}

fn drop_idle_casts(value: &mut Expression) {
    value.operands.iter_mut().for_each(drop_idle_casts);
    if let (ExpressionKind::Cast { .. }, [operand]) = (&value.kind, &value.operands[..])
        && value.data_type == TEXT
        && operand.data_type == TEXT
        && operand.as_literal().is_none()
    {
        *value = value.operands.remove(0);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum BlankPadded {
    /// A `char(n)`, and its length unless that varies.
    Char(Option<i64>),
    /// A null or a literal without trailing spaces, which takes the type of what it stands beside.
    Neutral,
}

impl Property for BlankPadded {
    fn of_source(source: &Source, position: usize) -> Option<Self> {
        let Source::Table(table) = source else { return None };
        Some(Self::Char(table.columns[position].char_length?.try_into().ok()))
    }

    fn of_value(value: &Expression, columns: &Known<Self>) -> Option<Self> {
        let is_choice = match &value.kind {
            _ if value.data_type != TEXT => false,
            ExpressionKind::Literal(_) => {
                return typing::untyped_text(value)
                    .is_none_or(|text| !text.ends_with(' '))
                    .then_some(Self::Neutral);
            }
            ExpressionKind::Column(_) => return columns.get(&value.identity()?).copied(),
            ExpressionKind::Call { function, .. } if function == AS_CHAR => {
                let Some(&ScalarValue::Int64(length)) = value.operands[1].as_literal() else { return None };
                return Some(Self::Char(length));
            }
            ExpressionKind::Call { function, .. } => {
                ["coalesce", "greatest", "least"].contains(&function.as_str())
            }
            kind => *kind == ExpressionKind::Case,
        };
        let results = value.operands.iter().filter(|operand| is_choice && operand.data_type == TEXT);
        Self::of_choice(results.map(|result| Self::of_value(result, columns)))
    }

    fn of_choice(mut choices: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        let first = choices.next()??;
        choices.try_fold(first, |all, next| Some(if next? == all { all } else { Self::Char(None) }))
    }

    fn mend(value: &mut Expression, columns: &Known<Self>) {
        let is_char = |operand: &Expression| matches!(Self::of_value(operand, columns), Some(Self::Char(_)));
        let compares = match value.kind {
            ExpressionKind::Binary(operator) => scalar::negated(operator).is_some(),
            ExpressionKind::Like { .. } => return pad_for_pattern(value, columns),
            _ => value.kind == ExpressionKind::InList,
        };
        if compares && value.operands.iter().any(is_char) {
            for other in value.operands.iter_mut().filter(|other| other.data_type == TEXT && !is_char(other))
            {
                *other = match typing::untyped_text(other) {
                    Some(text) => scalar::text(text.trim_end_matches(' ')),
                    None => scalar::call("rtrim", vec![other.clone()], TEXT),
                };
            }
        }
    }
}

fn pad_for_pattern(like: &mut Expression, columns: &Known<BlankPadded>) {
    let Some(BlankPadded::Char(Some(length))) = BlankPadded::of_value(&like.operands[0], columns) else {
        return;
    };
    // The usual patterns match with or without padding, and can skip files only if the column is left bare.
    let ignores_padding = |pattern: &str| pattern.ends_with('%') && !pattern.contains([' ', '_', '\\']);
    let text = &like.operands[0];
    if text.is_volatile() || typing::untyped_text(&like.operands[1]).is_some_and(ignores_padding) {
        return;
    }
    // A column may hold more than its length, which `rpad` would cut.
    let padded = scalar_call("length", vec![text.clone()])
        .and_then(|own| scalar_call("greatest", vec![own, scalar::bigint(length)]))
        .and_then(|length| scalar_call("rpad", vec![text.clone(), length]));
    if let Ok(padded) = padded {
        like.operands[0] = padded;
    }
}
