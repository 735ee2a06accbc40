//! Keeps the rows that a limit drops from failing in the subqueries of a select list.
//!
//! A subquery gives each row one answer, so unless the order reads that, the rows can be limited first.

use std::iter::successors;

use crossdock_plan::JoinKind;
use itertools::Itertools;

use super::recursion_limits::only_skips;
use crate::sugar::pending::has_risky_step;
use crate::tree::{Column, ColumnSet, Node, Operator};

pub fn limit_before_subqueries(node: Node) -> Node {
    node.rewrite(&mut |node| limit_first(&node).unwrap_or(node))
}

fn limit_first(limit: &Node) -> Option<Node> {
    let fetch = match limit.operator {
        Operator::Limit { fetch: fetch @ Some(1..), .. } => fetch,
        Operator::LimitBy(_) if !only_skips(limit) => None,
        _ => return None,
    };
    let input = &limit.inputs[0];
    let path = successors(Some(input), |node| node.inputs.first()).take_while(|node| keeps_each_row(node));
    let mut path = path.collect_vec();
    path.truncate(path.iter().rposition(|node| is_risky_subquery(node))? + 1);
    let source = &path.last()?.inputs[0];
    if source.reads_a_round() {
        return None;
    }
    let keys = input.order().to_vec();
    let [early, late] = split(&path, keys.iter().map(|key| Column(key.column)).collect());
    if late.iter().all(|step| step.inputs.is_empty()) {
        return None;
    }
    let first = stacked(source.clone(), early).sort(keys.clone());
    let first = stacked(first, vec![without_first_input(limit)]);
    Some(stacked(first, late).sort(keys).limit(0, fetch))
}

/// Whether `node` makes one row of each row of its first input.
fn keeps_each_row(node: &Node) -> bool {
    match &node.operator {
        Operator::Map(_) | Operator::Sort(_) => true,
        Operator::Join { kind: JoinKind::Single | JoinKind::Mark, .. } => true,
        Operator::Join { kind: JoinKind::Inner, conditions, .. } => {
            conditions.is_empty() && node.inputs[1].has_exactly_one_row()
        }
        _ => false,
    }
}

/// Whether `node` joins a subquery that ordinary data may make fail for some rows only.
fn is_risky_subquery(node: &Node) -> bool {
    let is_risky = |node: &Node| {
        matches!(node.operator, Operator::Join { kind: JoinKind::Single, .. })
            || node.operator.expressions().into_iter().any(has_risky_step)
    };
    let step = without_first_input(node);
    !step.inputs.is_empty() && !step.free().is_empty() && step.nodes().any(is_risky)
}

fn without_first_input(node: &Node) -> Node {
    Node { operator: node.operator.clone(), inputs: node.inputs[1..].to_vec() }
}

/// The steps of `path` that `needed` comes from, and the others. Sorts are left out.
fn split(path: &[&Node], mut needed: ColumnSet) -> [Vec<Node>; 2] {
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for node in path.iter().filter(|node| !matches!(node.operator, Operator::Sort(_))) {
        let mut step = without_first_input(node);
        if let Operator::Map(added) = &mut step.operator {
            let others = added.extract_if(.., |(column, _)| !needed.contains(column)).collect_vec();
            late.push(Node { operator: Operator::Map(others), inputs: Vec::new() });
        }
        if step.defined().is_disjoint(&needed) {
            late.push(step);
        } else {
            needed.extend(step.free());
            early.push(step);
        }
    }
    [early, late]
}

/// The first of `steps` goes on top.
fn stacked(input: Node, steps: Vec<Node>) -> Node {
    steps.into_iter().rev().fold(input, |input, Node { operator, inputs }| match operator {
        Operator::Map(added) => input.map(added),
        _ => Node { operator, inputs: [input].into_iter().chain(inputs).collect() },
    })
}
