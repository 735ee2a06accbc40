//! Shrinks the right side of a join that only asks whether some row matches.

use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind};

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, safety};
use crate::typing::calls;

pub fn keep_deciding_rows(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        if let Operator::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, conditions, .. } =
            &mut node.operator
        {
            let right = &mut node.inputs[1];
            if conditions.is_empty() {
                *right = right.take().limit(0, Some(1));
            } else {
                keep_extremes(right, conditions, columns);
            }
        }
        node
    })
}

/// Some row is later than ours if the latest one is. Without this, `NOT EXISTS` a later row with
/// the same key would cost the square of a hot key's rows.
fn keep_extremes(right: &mut Node, conditions: &mut [Expression], columns: &mut Columns) -> Option<()> {
    let own = right.defined();
    let (keys, mut others): (Vec<_>, Vec<_>) =
        conditions.iter_mut().partition(|condition| condition.as_join_key(&own).is_some());
    let [inequality] = others.as_mut_slice() else { return None };
    // The rows are grouped by the columns that the keys read.
    if keys.iter().any(|key| safety::tells_variants_apart(key)) {
        return None;
    }
    let (side, function) = deciding_extreme(inequality, &own)?;
    let value = &mut inequality.operands[side];
    let call = calls::aggregate_call(function, vec![value.clone()])
        .ok()
        .filter(|call| call.data_type == value.data_type)?;
    let extreme = columns.add(call.data_type.clone());
    *value = columns.value(extreme);
    let keys: Vec<Column> =
        keys.iter().flat_map(|key| key.reads()).filter(|column| own.contains(column)).collect();
    *right = right.take().aggregate(&keys, vec![(extreme, call)]);
    Some(())
}

/// Which operand alone reads `own`, and the aggregate of it that passes the test if any value does.
fn deciding_extreme(test: &Expression, own: &ColumnSet) -> Option<(usize, &'static str)> {
    use BinaryOperator::{Greater, GreaterOrEqual, Less, LessOrEqual};
    let larger = match test.kind {
        ExpressionKind::Binary(Greater | GreaterOrEqual) => 0,
        ExpressionKind::Binary(Less | LessOrEqual) => 1,
        _ => return None,
    };
    let side = (0..2)
        .find(|&side| test.operands[side].reads_only(own) && !test.operands[1 - side].reads_some_of(own))?;
    // The aggregate also sees the rows that no key matches.
    let is_safe = safety::cannot_fail(&test.operands[side]) && !test.is_volatile();
    is_safe.then_some((side, if side == larger { "max" } else { "min" }))
}
