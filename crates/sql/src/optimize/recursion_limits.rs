//! Lets a `LIMIT` or an `EXISTS` end a correlated recursion that would not end by itself.
//!
//! An uncorrelated recursion stops when nothing asks for more rows. A correlated one runs for all outer rows at
//! once, and its limit is applied afterwards. So its step is made to count the rows that have been found, and
//! to give no more when there are enough.

use std::iter::successors;

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, JoinKind, SortKey};
use itertools::Itertools;

use super::long_inputs::joins_a_subquery;
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Output, Source, scalar};

pub fn has_correlated_recursion(node: &Node) -> bool {
    node.nodes().any(|node| matches!(node.operator, Operator::Recursion { .. }) && !node.free().is_empty())
}

/// Whether `node` is a recursion that has no way to end, and whose copies all give the same rows in the same order.
/// It cannot be computed once for all its readers, so each gets a copy.
pub fn is_endless(node: &Node) -> bool {
    let passes_rows = |node: &&Node| matches!(node.operator, Operator::Map(_) | Operator::Sort(_));
    let has_constants_only = |node: &Node| {
        matches!(node.operator, Operator::Read { source: Source::Rows(_) | Source::PreviousRound, .. })
    };
    let is_numbering = |node: &Node| matches!(&node.operator, Operator::Window { partition, order, .. } if partition.is_empty() && order.is_empty());
    let mut nodes = node.nodes().skip_while(passes_rows);
    matches!(nodes.next().map(|node| &node.operator), Some(Operator::Recursion { distinct: false, .. }))
        && nodes.all(|node| passes_rows(&node) || has_constants_only(node) || is_numbering(node))
        && !node.is_volatile()
}

pub fn stop_at_limits(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        match &node.operator {
            &Operator::Limit { skip, fetch: Some(fetch @ 1..) } => {
                stop_after(&mut node.inputs[0], skip.saturating_add(fetch), columns)
            }
            Operator::Join { kind: JoinKind::Mark, conditions, .. } if conditions.is_empty() => {
                stop_after(&mut node.inputs[1], 1, columns)
            }
            _ => {}
        }
        node
    })
}

/// Only the first `rows` of `node` are wanted.
fn stop_after(node: &mut Node, rows: u64, columns: &mut Columns) {
    let path = successors(Some(&*node), |node| node.inputs.first().filter(|_| takes_rounds_singly(node)));
    let path = path.collect_vec();
    let (recursion, above) = path.split_last().expect("the path starts at the node");
    if !matches!(recursion.operator, Operator::Recursion { .. }) {
        return;
    }
    let Some(selection) = selection(above) else { return };
    let wanted_of = |round: Node| {
        selection.iter().rev().fold(round, |input, step| {
            let inputs = [input].into_iter().chain(step.inputs.iter().cloned()).collect();
            Node { operator: step.operator.clone(), inputs }
        })
    };
    if !wanted_of((*recursion).clone()).free().is_empty() {
        let recursion = (0..above.len()).fold(node, |node, _| &mut node.inputs[0]);
        count_in_step(recursion, rows, wanted_of, columns);
    }
}

/// The operators of `path` that decide how many rows reach its top, from there down, each without its first input.
/// `None` if a second run of them could decide otherwise.
fn selection(path: &[&Node]) -> Option<Vec<Node>> {
    let (mut steps, mut needed) = (Vec::new(), ColumnSet::new());
    for node in path {
        let mut step = Node { operator: node.operator.clone(), inputs: node.inputs[1..].to_vec() };
        let is_unread = step.defined().is_disjoint(&needed);
        match &mut step.operator {
            Operator::Sort(_) => continue,
            Operator::Map(added) => added.retain(|(column, _)| needed.contains(column)),
            Operator::Join { kind: JoinKind::Mark | JoinKind::Single, .. } if is_unread => continue,
            _ => {}
        }
        if step.is_unrepeatable() || step.reads_a_round() {
            return None;
        }
        needed.extend(step.free());
        steps.push(step);
    }
    Some(steps)
}

/// Whether the rows that `node` makes from a round of a recursion below it are known when that round ends.
fn takes_rounds_singly(node: &Node) -> bool {
    match &node.operator {
        Operator::Filter(_) | Operator::Map(_) => true,
        Operator::Sort(keys) => numbers_a_recursion(Column(keys[0].column), node),
        _ => joins_a_subquery(node),
    }
}

fn numbers_a_recursion(key: Column, node: &Node) -> bool {
    node.nodes()
        .any(|node| matches!(node.operator, Operator::Recursion { ordinal, .. } if ordinal == Some(key)))
}

/// Besides its rows, each round hands the next a *tally*: how many rows have been found, and in how many rounds.
/// That is a row of its own, since `UNION` would take a count in every row for a difference between them.
///
/// `wanted_of` makes the rows that count from some of the recursion's.
fn count_in_step(
    recursion: &mut Node,
    rows: u64,
    wanted_of: impl FnOnce(Node) -> Node,
    columns: &mut Columns,
) {
    let Node { operator: Operator::Recursion { columns: sources, .. }, inputs } = recursion else { return };
    let own = sources.iter().map(|(column, _)| *column).collect_vec();
    let tally = next_tally(&own, rows, wanted_of, columns);
    let no_tally = [scalar::null(&Int64), scalar::null(&Int64)];
    hide_tallies(&mut inputs[1], columns);
    let order = inputs[1].order().to_vec();
    let keys = columns.values(&order.iter().map(|key| Column(key.column)).collect_vec());
    let no_keys = keys.iter().map(|key| scalar::null(&key.data_type)).collect_vec();
    let step = inputs[1].take().join(JoinKind::Inner, tally.copy(columns).node, Vec::new());
    let of_step =
        sources.iter().map(|(_, sources)| columns.value(sources[1])).chain(no_tally.clone()).chain(keys);
    let of_tally = columns
        .types_of(&own)
        .iter()
        .map(scalar::null)
        .chain(columns.values(&tally.columns))
        .chain(no_keys)
        .collect_vec();
    let parts = vec![columns.project(step, of_step.collect_vec()), columns.project(tally.node, of_tally)];
    let mut step = columns.union(parts);
    let keys = order.iter().zip(step.columns.split_off(own.len() + no_tally.len()));
    step.node = step.node.sort(keys.map(|(key, column)| SortKey { column: column.0, ..*key }).collect());
    let of_seed = columns.compute(&mut inputs[0], no_tally);
    sources.extend(of_seed.into_iter().map(|none| (columns.add(Int64), vec![none, none])));
    sources.iter_mut().zip(step.columns).for_each(|((_, sources), column)| sources[1] = column);
    inputs[1] = step.node;
    let is_row = scalar::is_null(columns.value(sources[own.len()].0));
    *recursion = recursion.take().filter(vec![is_row]);
}

/// The tally after the previous round, whose columns are `own`. It has no row once the recursion should end.
fn next_tally(
    own: &[Column],
    rows: u64,
    wanted_of: impl FnOnce(Node) -> Node,
    columns: &mut Columns,
) -> Output {
    let read =
        Operator::Read { source: Source::PreviousRound, columns: own.iter().copied().zip(0..).collect() };
    let mut found = Node { operator: read, inputs: Vec::new() };
    hide_tallies(&mut found, columns);
    let (found, _) = wanted_of(found).copy(columns);
    let all = columns.read(Source::PreviousRound, [columns.types_of(own), vec![Int64; 2]].concat());
    let tally = columns.values(&all.columns[own.len()..]);
    let is_row = scalar::is_null(tally[0].clone());
    // Each row has a tally or nulls, then whether it is one that was found, then whether it is one of the round's.
    let parts = vec![
        columns.project(all.node, tally.into_iter().chain([scalar::boolean(false), is_row]).collect_vec()),
        columns.project(
            found,
            [scalar::null(&Int64), scalar::null(&Int64), scalar::boolean(true), scalar::boolean(false)],
        ),
    ];
    let mut round = columns.union(parts);
    let old = columns.values(&round.columns);
    let count =
        |filter| AggregateCall { filter: Some(filter), ..scalar::aggregate("count", Vec::new(), Int64) };
    let calls = [
        scalar::aggregate("max", vec![old[0].clone()], Int64),
        scalar::aggregate("max", vec![old[1].clone()], Int64),
        count(old[2].clone()),
        count(old[3].clone()),
    ]
    .map(|call| (columns.add(Int64), call));
    let [found, rounds, wanted, all] = calls.each_ref().map(|(column, _)| columns.value(*column));
    let plus = |before, more| Expression {
        kind: ExpressionKind::Binary(BinaryOperator::Add),
        operands: vec![scalar::coalesce(before, scalar::bigint(0)), more],
        data_type: Int64,
    };
    let found = plus(found, wanted);
    // With a key, an outer row whose recursion has ended gets no group.
    let key = columns.compute(&mut round.node, [scalar::bigint(0)]);
    let goes_on = vec![scalar::not(scalar::at_most(all, 0)), scalar::at_most(found.clone(), rows - 1)];
    columns.project(
        round.node.aggregate(&key, calls.into()).filter(goes_on),
        [found, plus(rounds, scalar::bigint(1))],
    )
}

/// Makes the step's own readers of the previous round pass over its tally.
fn hide_tallies(node: &mut Node, columns: &mut Columns) {
    match &mut node.operator {
        Operator::Read { source: Source::PreviousRound, columns: read } => {
            let tally = [(); 2].map(|()| columns.add(Int64));
            read.extend(tally.into_iter().zip(read.len()..));
            *node = node.take().filter(vec![scalar::is_null(columns.value(tally[0]))]);
        }
        Operator::Recursion { .. } => hide_tallies(&mut node.inputs[0], columns),
        _ => node.inputs.iter_mut().for_each(|input| hide_tallies(input, columns)),
    }
}
