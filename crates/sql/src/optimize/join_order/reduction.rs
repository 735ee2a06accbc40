//! Keeps an aggregation from computing groups that a join will throw away.
//!
//! When a group key is joined to a filtered table that keeps few of its values, the aggregation's
//! input is first semi-joined to a copy of that table.

use crossdock_plan::{Expression, JoinKind};

use super::graph::{Graph, Member};
use crate::tree::{Column, Columns, Node, Operator, Output, Scalar, scalar};

/// The copy must keep at most this share of the key's values.
const MAX_SHARE: f64 = 0.1;
/// Below this many groups, another stage costs more than it saves.
const MIN_GROUPS: f64 = 50_000.0;

pub fn reduce_aggregations(graph: &mut Graph, columns: &mut Columns) {
    for class in &graph.classes {
        let Some((narrowest, others)) = class.members.split_first() else { continue };
        let Some(source) =
            narrowest.value.identity().filter(|_| is_filtered_table(&graph.inputs[narrowest.input].node))
        else {
            continue;
        };
        let source = Output { node: graph.inputs[narrowest.input].node.clone(), columns: vec![source] };
        let is_worthwhile = |member: &&Member| {
            member.side.rows >= MIN_GROUPS && narrowest.side.distinct() <= member.side.distinct() * MAX_SHARE
        };
        for member in others.iter().filter(is_worthwhile) {
            let aggregation =
                member.value.identity().and_then(|key| grouped_by(&mut graph.inputs[member.input].node, key));
            if let Some(aggregation) = aggregation {
                let copy = source.copy(columns);
                let condition = scalar::equal(member.value.clone(), columns.value(copy.columns[0]));
                aggregation.inputs[0] =
                    aggregation.inputs[0].take().join(JoinKind::Semi, copy.node, vec![condition]);
            }
        }
    }
}

fn is_filtered_table(node: &Node) -> bool {
    matches!(&node.operator, Operator::Filter(conditions) if !conditions.iter().any(Expression::is_volatile))
        && matches!(node.inputs[0].operator, Operator::Read { .. })
}

/// The aggregation at the top of `node`, if `key` is one of its keys.
fn grouped_by(node: &mut Node, key: Column) -> Option<&mut Node> {
    match &node.operator {
        Operator::Aggregate { keys, .. } if keys.contains(&key) => Some(node),
        Operator::Filter(_) | Operator::Map(_) => grouped_by(&mut node.inputs[0], key),
        _ => None,
    }
}
