//! Moves each condition as far down as it can go, and derives more where they help: across the
//! keys of a join, and from each side's share of an `OR`.

use std::collections::HashMap;

use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind, UnaryOperator};
use itertools::Itertools;

use super::simplify::conditions_of;
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, scalar};

/// A condition stays above a computed column rather than grow by more than this to pass it.
const MAX_GROWTH: usize = 64;

pub fn push_down(node: Node, columns: &mut Columns) -> Node {
    push(node, Vec::new(), columns)
}

fn push(mut node: Node, mut conditions: Vec<Expression>, columns: &Columns) -> Node {
    let passing: Vec<Expression> = match &mut node.operator {
        Operator::Filter(own) => {
            // A volatile condition must be tried once for each row that reaches it now.
            let (volatile, steady): (Vec<_>, Vec<_>) = own.drain(..).partition(Expression::is_volatile);
            let conditions = steady.into_iter().chain(conditions).collect();
            return push(node.inputs.remove(0), conditions, columns).filter(volatile);
        }
        Operator::Join { .. } => return push_into_join(node, conditions, columns),
        Operator::Union(sources) => {
            let inputs = node.inputs.into_iter().enumerate().map(|(index, input)| {
                let renamed = sources.iter().map(|(column, sources)| (*column, sources[index])).collect();
                push(
                    input,
                    conditions.iter().map(|condition| with_names(condition, &renamed)).collect(),
                    columns,
                )
            });
            node.inputs = inputs.collect();
            return node;
        }
        Operator::Map(added) => {
            let value_of =
                |column| added.iter().find(|(added, _)| *added == column).map(|(_, value)| value.clone());
            let mut passing = Vec::new();
            conditions.retain(|condition| {
                let inlined = condition.substituted(&value_of);
                let stays = inlined.is_volatile() || inlined.size() > condition.size() + MAX_GROWTH;
                if !stays {
                    passing.extend(if inlined == *condition {
                        vec![inlined]
                    } else {
                        conditions_of(inlined)
                    });
                }
                stays
            });
            passing
        }
        Operator::Sort(_) => std::mem::take(&mut conditions),
        Operator::Expand(_) | Operator::Unnest(_) => {
            let added = node.operator.defines().into_iter().collect();
            conditions.extract_if(.., |condition| !condition.reads_some_of(&added)).collect()
        }
        Operator::Aggregate { keys, .. } | Operator::Window { partition: keys, .. } if !keys.is_empty() => {
            let keys = keys.iter().copied().collect();
            conditions.extract_if(.., |condition| condition.reads_only(&keys)).collect()
        }
        _ => Vec::new(),
    };
    let mut passing = Some(passing);
    let node = node.map_inputs(|input| push(input, passing.take().unwrap_or_default(), columns));
    node.filter(conditions.into_iter().unique().collect())
}

fn with_names(condition: &Expression, renamed: &HashMap<Column, Column>) -> Expression {
    let mut condition = condition.clone();
    condition.rename(renamed);
    condition
}

fn push_into_join(node: Node, mut above: Vec<Expression>, columns: &Columns) -> Node {
    let (Operator::Join { kind, mut conditions, mark, build }, [left, right]) = node.into_parts() else {
        unreachable!("only joins come here");
    };
    if let Some(mark) = mark {
        let marked = columns.value(mark);
        for (test, kind) in [(scalar::not(marked.clone()), JoinKind::Anti), (marked, JoinKind::Semi)] {
            if above.contains(&test) {
                let known = vec![(mark, scalar::boolean(kind == JoinKind::Semi))];
                return push(left.join(kind, right, conditions).map(known), above, columns);
            }
        }
    }
    let (left_columns, right_columns) = (left.defined(), right.defined());
    let rejects = |side: &ColumnSet| above.iter().any(|condition| rejects_nulls(condition, side));
    match kind {
        JoinKind::Left if rejects(&right_columns) => {
            return push(left.join(JoinKind::Inner, right, conditions), above, columns);
        }
        JoinKind::Full if rejects(&left_columns) => {
            return push(left.join(JoinKind::Left, right, conditions), above, columns);
        }
        JoinKind::Full if rejects(&right_columns) => {
            return push(left.join(JoinKind::Right, right, conditions), above, columns);
        }
        JoinKind::Inner => conditions.append(&mut above),
        _ => {}
    }
    let (mut for_left, mut for_right) = (Vec::new(), Vec::new());
    let may_filter_left = matches!(kind, JoinKind::Inner | JoinKind::Semi);
    if may_filter_left {
        for_left = take_conditions_on(&left_columns, &mut conditions);
    }
    if kind != JoinKind::Full {
        for_left.extend(take_conditions_on(&left_columns, &mut above));
        for_right = take_conditions_on(&right_columns, &mut conditions);
    }
    let pairs = conditions.iter().filter_map(|condition| {
        let (left, right, _) = condition.as_join_key(&left_columns)?;
        Some((left.identity()?, right.identity()?))
    });
    let pairs: Vec<_> = pairs.collect();

    let mut left = push(left, for_left, columns);
    if kind != JoinKind::Full {
        for_right.extend(implied(&left, &pairs));
    }
    let right = push(right, for_right, columns);
    if may_filter_left {
        let mut news = implied(&right, &pairs.iter().map(|&(left, right)| (right, left)).collect::<Vec<_>>());
        news.retain(|fact| !fact.reads().into_iter().any(|column| facts(&left, column).contains(fact)));
        if !news.is_empty() {
            left = push(left, news, columns);
        }
    }
    Node { operator: Operator::Join { kind, conditions, mark, build }, inputs: vec![left, right] }
        .filter(above)
}

/// Removes the conditions that read only `side`, and adds what the others imply about it.
fn take_conditions_on(side: &ColumnSet, conditions: &mut Vec<Expression>) -> Vec<Expression> {
    let mut taken: Vec<_> = conditions
        .extract_if(.., |condition| condition.reads_only(side) && !condition.is_volatile())
        .collect();
    taken.extend(conditions.iter().filter_map(|condition| share_of(condition, side)));
    taken
}

/// `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` implies `a.x = 1 OR a.x = 3`.
fn share_of(condition: &Expression, side: &ColumnSet) -> Option<Expression> {
    let shares = || condition.operands.iter().map(|operand| share_of(operand, side));
    match condition.kind {
        ExpressionKind::Binary(BinaryOperator::Or) => shares().collect::<Option<Vec<_>>>().map(scalar::any),
        ExpressionKind::Binary(BinaryOperator::And) => Expression::all_of(shares().flatten()),
        _ => (cannot_fail(condition) && condition.reads_only(side)).then(|| condition.clone()),
    }
}

/// Whether a condition is safe to try on rows that would never have reached it.
pub fn cannot_fail(condition: &Expression) -> bool {
    let is_safe = match condition.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) | ExpressionKind::InList => true,
        ExpressionKind::Like { .. } => condition.operands[1].as_literal().is_some(),
        ExpressionKind::Unary(operator) => operator != UnaryOperator::Negate,
        ExpressionKind::Binary(operator) => {
            matches!(operator, BinaryOperator::And | BinaryOperator::Or)
                || scalar::negated(operator).is_some()
        }
        _ => false,
    };
    is_safe && condition.operands.iter().all(cannot_fail)
}

/// What is known about the first column of each pair, said about the second.
fn implied(node: &Node, pairs: &[(Column, Column)]) -> Vec<Expression> {
    let about = |&(known, other): &(Column, Column)| {
        let renamed = HashMap::from([(known, other)]);
        facts(node, known).into_iter().map(move |fact| with_names(&fact, &renamed))
    };
    pairs.iter().flat_map(about).collect()
}

/// Conditions on `column` alone that hold for every row of `node`.
fn facts(node: &Node, column: Column) -> Vec<Expression> {
    let inputs = match &node.operator {
        Operator::Join { kind: JoinKind::Full, .. } | Operator::Union(_) | Operator::Recursion { .. } => &[],
        Operator::Join { kind, .. } if *kind != JoinKind::Inner => &node.inputs[..1],
        _ => node.inputs.as_slice(),
    };
    let mut found: Vec<_> = inputs.iter().flat_map(|input| facts(input, column)).collect();
    if let Operator::Filter(conditions) = &node.operator {
        let is_fact = |condition: &&Expression| {
            condition.reads_any(&|read| read == column)
                && !condition.reads_any(&|read| read != column)
                && cannot_fail(condition)
        };
        found.extend(conditions.iter().filter(is_fact).cloned());
    }
    found
}

/// Whether `condition` cannot be true when all of `side` is null.
fn rejects_nulls(condition: &Expression, side: &ColumnSet) -> bool {
    let mut operands = condition.operands.iter();
    match condition.kind {
        ExpressionKind::Binary(BinaryOperator::And) => operands.any(|operand| rejects_nulls(operand, side)),
        ExpressionKind::Binary(BinaryOperator::Or) => operands.all(|operand| rejects_nulls(operand, side)),
        ExpressionKind::Unary(UnaryOperator::IsNotNull) => is_null_with(&condition.operands[0], side),
        _ => is_null_with(condition, side),
    }
}

/// Whether `value` is null when all of `side` is.
fn is_null_with(value: &Expression, side: &ColumnSet) -> bool {
    use BinaryOperator::{And, IsDistinctFrom, IsNotDistinctFrom, Or};
    match value.kind {
        ExpressionKind::Column(index) => side.contains(&Column(index)),
        ExpressionKind::Binary(And | Or | IsDistinctFrom | IsNotDistinctFrom) => false,
        ExpressionKind::InList => is_null_with(&value.operands[0], side),
        ExpressionKind::Binary(_)
        | ExpressionKind::Unary(UnaryOperator::Not | UnaryOperator::Negate)
        | ExpressionKind::Cast { .. }
        | ExpressionKind::Like { .. } => value.operands.iter().any(|operand| is_null_with(operand, side)),
        _ => false,
    }
}
