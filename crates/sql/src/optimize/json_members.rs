//! Finds the members of a JSON value that are read after a filter in the pass that the filter makes anyway.
//!
//! One operator's expressions read a value once, however many members they take. Two operators would read it twice.

use crossdock_expression::{HOLDS_OR_FAILS, TRY};
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind};
use itertools::Itertools;

use crate::tree::safety::cannot_fail;
use crate::tree::{Column, Columns, Node, Operator, Scalar};

pub fn find_before_filters(mut node: Node, columns: &mut Columns) -> Node {
    if matches!(node.operator, Operator::Map(_) | Operator::Aggregate { .. } | Operator::Unnest(_)) {
        share_with_filter(&mut node, columns);
    }
    node.map_inputs(|input| find_before_filters(input, columns))
}

/// Looks for a filter below `node`, with nothing but computed columns between them.
fn share_with_filter(mut node: &mut Node, columns: &mut Columns) {
    let mut readers = Vec::new();
    loop {
        let Node { operator, inputs } = node;
        readers.extend(operator.expressions_mut());
        node = &mut inputs[0];
        if !matches!(node.operator, Operator::Map(_)) {
            break;
        }
    }
    let Node { operator: Operator::Filter(conditions), inputs } = node else { return };
    let found = conditions
        .iter()
        .enumerate()
        .find_map(|(place, condition)| Some((place, always_read(condition)?.clone())));
    let Some((place, object)) = found else { return };
    let mut members = Vec::new();
    readers.into_iter().for_each(|value| replace_members(value, &object, &mut members, columns));
    if members.is_empty() {
        return;
    }
    // The conditions that came first may be what keeps the value from failing. Those on plain columns suit a scan.
    let is_early = |index: usize, condition: &Expression| {
        index < place || (condition.height() <= 2 && cannot_fail(condition))
    };
    let (early, late): (Vec<_>, Vec<_>) =
        conditions.drain(..).enumerate().partition(|(index, condition)| is_early(*index, condition));
    conditions.extend(late.into_iter().map(|(_, condition)| condition));
    conditions.iter_mut().for_each(|condition| replace_members(condition, &object, &mut members, columns));
    let input = inputs[0].take().filter(early.into_iter().map(|(_, condition)| condition).collect_vec());
    *node = input.map(members).filter(std::mem::take(conditions));
}

/// The JSON value of which `value` is a member with a constant key.
fn object_of(value: &Expression) -> Option<&Expression> {
    let (ExpressionKind::Call { function, .. }, [object, key]) = (&value.kind, &value.operands[..]) else {
        return None;
    };
    let is_member = function == "json.get" && key.as_literal()?.try_as_str().flatten().is_some();
    Some(object).filter(|_| is_member && !object.is_volatile())
}

/// A JSON value that `value` takes a member of in every row. Taking another cannot fail where that does not.
fn always_read(value: &Expression) -> Option<&Expression> {
    let unconditional = match &value.kind {
        ExpressionKind::Binary(operator) if !matches!(operator, BinaryOperator::And | BinaryOperator::Or) => {
            2
        }
        ExpressionKind::Call { function, .. } if [HOLDS_OR_FAILS, TRY].contains(&function.as_str()) => 0,
        _ => 1,
    };
    value.operands.iter().take(unconditional).find_map(always_read).or_else(|| object_of(value))
}

fn replace_members(
    value: &mut Expression,
    object: &Expression,
    members: &mut Vec<(Column, Expression)>,
    columns: &mut Columns,
) {
    if object_of(value) != Some(object) {
        return value
            .operands
            .iter_mut()
            .for_each(|operand| replace_members(operand, object, members, columns));
    }
    let place = members.iter().position(|(_, member)| member == value).unwrap_or_else(|| {
        members.push((columns.add(value.data_type.clone()), value.clone()));
        members.len() - 1
    });
    *value = columns.value(members[place].0);
}
