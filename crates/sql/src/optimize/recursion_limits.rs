//! Lets a `LIMIT` or an `EXISTS` end a correlated recursion that would not end by itself.
//!
//! An uncorrelated recursion stops when nothing asks for more rows. A correlated one runs for all outer rows at
//! once, and its limit is applied afterwards. So its step is made to count the rows that have been found, and
//! to give no more when there are enough.

use arrow::datatypes::DataType::Int64;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, JoinKind, SortKey};
use itertools::Itertools;

use crate::tree::{Column, Columns, Node, Operator, Output, Scalar, Source, scalar};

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
        Operator::Sort(keys) if numbers_a_recursion(Column(keys[0].column), node) => {}
        Operator::Recursion { .. }
            if is_correlated(node, &conditions) && !conditions.iter().any(Expression::is_volatile) =>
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

fn is_correlated(recursion: &Node, conditions: &[Expression]) -> bool {
    let own = recursion.defined();
    !recursion.free().is_empty() || !conditions.iter().all(|condition| condition.reads_only(&own))
}

fn numbers_a_recursion(key: Column, node: &Node) -> bool {
    node.nodes()
        .any(|node| matches!(node.operator, Operator::Recursion { ordinal, .. } if ordinal == Some(key)))
}

/// Besides its rows, each round hands the next a *tally*: how many rows have been found, and in how many rounds.
/// That is a row of its own, since `UNION` would take a count in every row for a difference between them.
fn count_in_step(recursion: &mut Node, rows: u64, is_wanted: Expression, columns: &mut Columns) {
    let Node { operator: Operator::Recursion { columns: sources, .. }, inputs } = recursion else { return };
    let own = sources.iter().map(|(column, _)| *column).collect_vec();
    let tally = next_tally(&own, rows, is_wanted, columns);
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
fn next_tally(own: &[Column], rows: u64, mut is_wanted: Expression, columns: &mut Columns) -> Output {
    let mut round = columns.read(Source::PreviousRound, [columns.types_of(own), vec![Int64; 2]].concat());
    is_wanted.rename(&own.iter().copied().zip(round.columns.iter().copied()).collect());
    let old = columns.values(&round.columns[own.len()..]);
    let is_row = scalar::is_null(old[0].clone());
    let count =
        |filter| AggregateCall { filter: Some(filter), ..scalar::aggregate("count", Vec::new(), Int64) };
    let calls = [
        scalar::aggregate("max", vec![old[0].clone()], Int64),
        scalar::aggregate("max", vec![old[1].clone()], Int64),
        count(scalar::when(is_row.clone(), is_wanted, scalar::boolean(false))),
        count(is_row),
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
