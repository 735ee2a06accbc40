//! Lets a `LIMIT` or an `EXISTS` end a correlated recursion that would not end by itself.
//!
//! An uncorrelated recursion stops when nothing asks for more rows. A correlated one runs for all outer rows at
//! once, and its limit is applied afterwards. So its step is made to count the rows that have been found, and
//! to give no more when there are enough.

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, JoinKind};

use crate::tree::{Column, Columns, Node, Operator, Scalar, Source, scalar};

pub fn has_correlated_recursion(node: &Node) -> bool {
    node.nodes().any(|node| matches!(node.operator, Operator::Recursion { .. }) && !node.free().is_empty())
}

pub fn stop_at_limits(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        match &node.operator {
            &Operator::Limit { skip, fetch: Some(fetch @ 1..) } => {
                stop_after(&mut node.inputs[0], skip.saturating_add(fetch), Vec::new(), columns)
            }
            Operator::Join { kind: JoinKind::Mark, conditions, .. } if conditions.is_empty() => {
                stop_after(&mut node.inputs[1], 1, Vec::new(), columns)
            }
            _ => {}
        }
        node
    })
}

/// Only the first `rows` of `node` that pass `conditions` are wanted.
fn stop_after(node: &mut Node, rows: u64, mut conditions: Vec<Expression>, columns: &mut Columns) {
    match &node.operator {
        Operator::Filter(own) => conditions = own.iter().cloned().chain(conditions).collect(),
        Operator::Map(added) => {
            let value_of =
                |column| added.iter().find(|(added, _)| *added == column).map(|(_, value)| value.clone());
            conditions = conditions.iter().map(|condition| condition.substituted(&value_of)).collect();
        }
        Operator::Recursion { .. }
            if !node.free().is_empty() && !conditions.iter().any(Expression::is_volatile) =>
        {
            return count_in_step(node, rows, scalar::all(conditions), columns);
        }
        _ => return,
    }
    // Substitution can double a condition at each level.
    if conditions.iter().all(|condition| condition.size() <= crate::limits::MAX_EXPRESSION_SIZE) {
        stop_after(&mut node.inputs[0], rows, conditions, columns);
    }
}

fn count_in_step(recursion: &mut Node, rows: u64, mut is_wanted: Expression, columns: &mut Columns) {
    let Node { operator: Operator::Recursion { columns: sources, distinct }, inputs } = recursion else {
        return;
    };
    let own: Vec<_> = sources.iter().map(|(column, _)| *column).collect();
    let mut round = columns.read(Source::PreviousRound, columns.types_of(&own));
    is_wanted.rename(&own.into_iter().zip(round.columns).collect());
    // Each row carries the count of earlier rounds. `UNION` would take that for a difference between rows, so
    // there only one round is counted.
    let earlier = if *distinct {
        columns.compute(&mut round.node, [scalar::bigint(0)])[0]
    } else {
        add_column_to_rounds(&mut inputs[1], columns);
        add_column_to_rounds(&mut round.node, columns).expect("this is a round")
    };
    let [latest, found] = [(); 2].map(|()| columns.add(Int64));
    let count = AggregateCall { filter: Some(is_wanted), ..scalar::aggregate("count", Vec::new(), Int64) };
    let operands = columns.values(&[earlier, latest]);
    let sum = Expression { kind: ExpressionKind::Binary(BinaryOperator::Add), operands, data_type: Int64 };
    let counted = round.node.aggregate(&[earlier], vec![(latest, count)]).map(vec![(found, sum)]);
    let needs_more = scalar::at_most(columns.value(found), rows - 1);
    inputs[1] = inputs[1].take().join(JoinKind::Inner, counted, vec![needs_more]);
    if !*distinct {
        let none = columns.compute(&mut inputs[0], [scalar::bigint(0)])[0];
        sources.push((columns.add(Int64), vec![none, found]));
    }
}

/// Gives one more column to each reader of the previous round. Returns that of the last.
fn add_column_to_rounds(node: &mut Node, columns: &mut Columns) -> Option<Column> {
    match &mut node.operator {
        Operator::Read { source: Source::PreviousRound, columns: read } => {
            let column = columns.add(Int64);
            read.push((column, read.len()));
            Some(column)
        }
        Operator::Recursion { .. } => add_column_to_rounds(&mut node.inputs[0], columns),
        _ => node.inputs.iter_mut().fold(None, |last, input| add_column_to_rounds(input, columns).or(last)),
    }
}
