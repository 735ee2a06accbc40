//! Lets a `LIMIT` or an `EXISTS` end a correlated recursion that would not end by itself.
//!
//! An uncorrelated recursion stops when nothing asks for more rows. A correlated one runs for all outer rows at
//! once, and its limit is applied afterwards. So its step is made to count the rows that have been found, and
//! to give no more when there are enough.

use std::collections::HashSet;
use std::iter::successors;

use arrow::datatypes::DataType::Int64;
use crossdock_expression::fold;
use crossdock_plan::{
    AggregateCall, BinaryOperator, Expression, ExpressionKind, JoinKind, SharedId, SortKey, WindowCall,
    WindowFunction,
};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::decorrelate::is_dependent;
use super::long_inputs::{is_tableless, takes_rows_singly};
use super::{each_output, first_rows, inner_limits, sharing, sorts};
use crate::tree::{
    Column, ColumnSet, Columns, Node, Operator, Output, Scalar, Source, Tree, ascending, ranking, scalar,
};

pub fn stop_at_limits(tree: &mut Tree) -> Result<()> {
    each_output(tree, limit_numbered_rows);
    inner_limits::repeat_limits(tree);
    let searched = searched_definitions(tree);
    let may_not_end = |output: &Output| has_correlated_recursion(&output.node) || is_endless(&output.node);
    if searched.is_empty() && !tree.outputs().any(may_not_end) {
        return Ok(());
    }
    // It may never end for an outer row that is not wanted, so filters and limits must reach those rows first.
    sharing::inline(tree, |id, Output { node, columns }, pays, all| {
        let stops_early = is_endless(node) || (searched.contains(&id) && !node.is_volatile());
        (stops_early && (pays || node.settle_ties(columns, all)))
            || (pays && has_correlated_recursion(node) && !node.is_unrepeatable())
    })?;
    inner_limits::repeat_limits(tree);
    let mut outcome = Ok(());
    each_output(tree, |node, columns| {
        let node = limit_numbered_rows(node.rewrite(&mut put_recursion_first), columns);
        first_rows::limit_inputs(node).rewrite(&mut |mut node| {
            if let Some((input, quota)) = Quota::of(&node).filter(|_| outcome.is_ok()) {
                outcome = stop_after(&mut node.inputs[input], quota, columns);
            }
            node
        })
    });
    outcome
}

/// A definition is computed to its end before it is read.
pub fn check_definitions_end(tree: &Tree) -> Result<()> {
    if tree.shared.iter().any(|shared| cannot_end(&shared.output.node)) {
        return Err(
            ErrorKind::Unsupported.with("several readers of this endless recursion are not supported")
        );
    }
    Ok(())
}

pub fn has_correlated_recursion(node: &Node) -> bool {
    node.nodes().any(|node| matches!(node.operator, Operator::Recursion { .. }) && !node.free().is_empty())
}

/// Whether `node` passes on the rows of a recursion whose step drops none. That cannot be computed once for all its
/// readers, so each gets a copy. With `UNION` it may end after all, so its copies must be small.
pub fn is_endless(node: &Node) -> bool {
    let is_small = |recursion: &Node| step_keeps_every_row(recursion) && reads_no_table(recursion);
    (cannot_end(node) || recursion_below(node).is_some_and(is_small)) && !node.is_volatile()
}

fn cannot_end(node: &Node) -> bool {
    recursion_below(node).is_some_and(|recursion| {
        matches!(recursion.operator, Operator::Recursion { distinct: false, .. })
            && step_keeps_every_row(recursion)
    })
}

fn step_keeps_every_row(recursion: &Node) -> bool {
    recursion.inputs[1].nodes().all(|node| {
        matches!(
            node.operator,
            Operator::Map(_)
                | Operator::Sort(_)
                | Operator::Window { .. }
                | Operator::Read { source: Source::PreviousRound, .. }
        )
    })
}

fn reads_no_table(node: &Node) -> bool {
    node.nodes().all(is_tableless)
}

fn first_inputs(node: &Node) -> impl Iterator<Item = &Node> {
    successors(Some(node), |node| node.inputs.first())
}

pub fn recursion_below(node: &Node) -> Option<&Node> {
    let passes_rows = |node: &Node| {
        takes_rows_singly(node)
            || only_skips(node)
            || matches!(node.operator, Operator::Window { .. } | Operator::Limit { fetch: None, .. })
    };
    first_inputs(node)
        .find(|node| !passes_rows(node))
        .filter(|node| matches!(node.operator, Operator::Recursion { .. }))
}

/// A condition that keeps the first rows by their `row_number() OVER ()` is a limit, where they may be a recursion's.
fn limit_numbered_rows(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        if let Some((number, rows)) = rows_kept_by_number(&node, columns) {
            let (input, first) = (node.inputs[0].take(), [ascending(number)]);
            let order = input.order().to_vec();
            node.inputs[0] = input.sort_unless_sorted(&first).limit(0, Some(rows)).sort_unless_sorted(&order);
        }
        node
    })
}

/// The number that `filter` bounds, and its bound.
fn rows_kept_by_number(filter: &Node, columns: &Columns) -> Option<(Column, u64)> {
    let Operator::Filter(conditions) = &filter.operator else { return None };
    let (above, source) = stream(&filter.inputs[0], columns);
    let (Operator::Recursion { .. } | Operator::Read { source: Source::Shared(_), .. }) = source.operator
    else {
        return None;
    };
    let calls = above.into_iter().map_while(|node| match &node.operator {
        Operator::Window { calls, .. } => Some(&calls[..]),
        Operator::Map(_) | Operator::Sort(_) => Some(&[]),
        _ => None,
    });
    let mut numbers = calls.flatten().filter(|(_, call)| call.function == ranking("row_number"));
    numbers.find_map(|&(number, _)| {
        Some((number, conditions.iter().filter_map(|test| upper_bound(test, number)).min()?))
    })
}

/// How `test` compares `number`, and with what.
fn comparison(test: &Expression, number: Column) -> Option<(BinaryOperator, &Expression)> {
    match (&test.kind, &test.operands[..]) {
        (&ExpressionKind::Binary(operator), [left, right]) if left.identity() == Some(number) => {
            Some((operator, right))
        }
        (&ExpressionKind::Binary(operator), [left, right]) if right.identity() == Some(number) => {
            Some((scalar::mirrored(operator)?, left))
        }
        _ => None,
    }
}

/// A constant that `number` does not exceed in the rows that pass `test`.
fn upper_bound(test: &Expression, number: Column) -> Option<u64> {
    use BinaryOperator::{Equal, Less, LessOrEqual};
    let (operator, bound) = comparison(test, number)?;
    match (operator, fold(bound).as_literal()?) {
        (Equal | Less | LessOrEqual, &ScalarValue::Int64(Some(bound))) => bound.try_into().ok(),
        _ => None,
    }
}

/// Only the first input of a join is read a part at a time.
fn put_recursion_first(mut node: Node) -> Node {
    if matches!(node.operator, Operator::Join { kind: JoinKind::Inner, .. })
        && recursion_below(&node.inputs[0]).is_none()
        && recursion_below(&node.inputs[1]).is_some()
        && !is_dependent(&node)
    {
        node.inputs.swap(0, 1);
    }
    node
}

/// The uncorrelated recursions that a correlated limit searches, and the definitions that pass their rows on. Each outer row
/// gets a copy that stops early. One over tables that is searched by a join key is left out, since its copies would turn
/// a hash join into a product.
fn searched_definitions(tree: &Tree) -> HashSet<SharedId> {
    let mut searched = HashSet::new();
    let nodes = tree.outputs().flat_map(|output| output.node.nodes());
    for limit in nodes
        .filter(|node| matches!(node.operator, Operator::Limit { fetch: Some(_), .. } | Operator::LimitBy(_)))
    {
        let outer = limit.free();
        let (above, mut source) = stream(&limit.inputs[0], &tree.columns);
        let mut values = above.iter().flat_map(|node| node.operator.expressions());
        let has_key = values.any(|value| value.as_join_key(&outer).is_some());
        let mut definitions = Vec::new();
        while let Operator::Read { source: Source::Shared(id), .. } = source.operator {
            definitions.push(id);
            source = stream(&tree.shared[id.0].output.node, &tree.columns).1;
        }
        let is_recursion = matches!(source.operator, Operator::Recursion { .. });
        if is_recursion && !outer.is_empty() && (!has_key || reads_no_table(source)) {
            searched.extend(definitions);
        }
    }
    searched
}

/// How many rows are wanted of an input.
struct Quota {
    /// One row, from which the counts are read.
    row: Node,
    skip: Expression,
    /// Null means all.
    fetch: Expression,
}

impl Quota {
    /// With the input that it is for.
    fn of(node: &Node) -> Option<(usize, Self)> {
        let constant = |skip: u64, fetch: u64| {
            let [skip, fetch] = [skip, fetch].map(|rows| scalar::bigint(rows.try_into().unwrap_or(i64::MAX)));
            Self { row: Node::default(), skip, fetch }
        };
        match &node.operator {
            &Operator::Limit { skip, fetch: Some(fetch @ 1..) } => Some((0, constant(skip, fetch))),
            Operator::Join { kind: JoinKind::Mark, conditions, .. } if conditions.is_empty() => {
                Some((1, constant(0, 1)))
            }
            Operator::LimitBy(counts) if !only_skips(node) && can_run_in_each_round(&node.inputs[1]) => {
                let [skip, fetch] = counts.map(|count| Expression::column(count.0, Int64));
                Some((
                    0,
                    Self {
                        row: node.inputs[1].clone(),
                        skip: scalar::coalesce(skip, scalar::bigint(0)),
                        fetch,
                    },
                ))
            }
            _ => None,
        }
    }

    fn is_correlated(&self) -> bool {
        !self.row.free().is_empty() || !self.skip.reads_only(&self.row.defined())
    }

    /// A number that is null or negative adds nothing.
    fn skip_more(&mut self, rows: Expression) {
        let is_positive = Expression::predicate(rows.clone(), BinaryOperator::Greater, scalar::bigint(0));
        let rows = scalar::when(is_positive, rows, scalar::bigint(0));
        self.skip = scalar::arithmetic(self.skip.clone(), BinaryOperator::Add, rows);
    }
}

/// Whether `node` is a computed `OFFSET` without a `LIMIT`.
pub fn only_skips(node: &Node) -> bool {
    let Operator::LimitBy([_, fetch]) = node.operator else { return false };
    matches!(&node.inputs[1].operator, Operator::Map(counts) if counts.contains(&(fetch, scalar::null(&Int64))))
}

fn can_run_in_each_round(node: &Node) -> bool {
    !node.is_unrepeatable() && !node.reads_a_round()
}

fn stop_after(node: &mut Node, mut quota: Quota, columns: &mut Columns) -> Result<()> {
    let (above, recursion) = stream(node, columns);
    let is_recursion = matches!(recursion.operator, Operator::Recursion { .. });
    let own = node.defined();
    let Some(selection) = selection(&above, recursion, &own, &mut quota).filter(|_| is_recursion) else {
        let rows = first_inputs(node).find(|node| !matches!(node.operator, Operator::Map(_)));
        let is_correlated = rows.into_iter().chain([&quota.row]).any(|node| !node.free().is_empty());
        if is_correlated && cannot_end(node) {
            let message = "this correlated limit on an endless recursion is not supported";
            return Err(ErrorKind::Unsupported
                .with(message)
                .with_hint("End the recursion by a condition in its step."));
        }
        return Ok(());
    };
    let wanted_of = |round: Node| {
        selection.iter().rev().fold(round, |input, step| {
            let inputs = [input].into_iter().chain(step.inputs.iter().cloned()).collect();
            Node { operator: step.operator.clone(), inputs }
        })
    };
    if !wanted_of(recursion.clone()).free().is_empty() || quota.is_correlated() {
        // A condition on the outer row alone rejects every row or none, so the count might never be reached.
        let depth = above.len();
        let filters = selection.iter().filter(|step| matches!(step.operator, Operator::Filter(_)));
        let gates =
            filters.flat_map(|filter| filter.operator.expressions()).filter(|test| !test.reads_some_of(&own));
        let recursion = (0..depth).fold(node, |node, _| &mut node.inputs[0]);
        recursion.inputs[0] = recursion.inputs[0].take().filter(gates.cloned().collect());
        count_in_step(recursion, quota, wanted_of, columns);
    }
    Ok(())
}

/// The operators from `node` down whose first rows come from the first rounds of a recursion, and their source.
fn stream<'a>(mut node: &'a Node, columns: &Columns) -> (Vec<&'a Node>, &'a Node) {
    let mut above = Vec::new();
    while match &node.operator {
        Operator::Sort(keys) => follows_rounds(keys[0], node, columns),
        Operator::Window { partition, order, .. } => {
            partition.is_empty() && order.first().is_none_or(|key| follows_rounds(*key, node, columns))
        }
        Operator::Limit { fetch, .. } => fetch.is_none(),
        Operator::LimitBy(_) => only_skips(node),
        _ => takes_rows_singly(node),
    } {
        above.push(node);
        node = &node.inputs[0];
    }
    (above, node)
}

/// Whether `key` numbers the rows of a recursion, or those that a window above it receives.
fn follows_rounds(key: SortKey, node: &Node, columns: &Columns) -> bool {
    first_inputs(node).any(|node| match &node.operator {
        Operator::Window { calls, .. } => calls.iter().any(|call| sorts::is_row_number(call, key)),
        Operator::Recursion { .. } | Operator::Read { .. } => node
            .operator
            .defines()
            .into_iter()
            .any(|column| columns.is_ordinal(column) && key == ascending(column)),
        _ => false,
    })
}

/// The operators of `path` that decide how many rows reach its top, from there down, each without its first input.
/// The rows that the others skip or look ahead at are added to `quota`. `None` if a round alone cannot tell.
///
/// `own` are the columns that are not those of an enclosing query.
fn selection(path: &[&Node], recursion: &Node, own: &ColumnSet, quota: &mut Quota) -> Option<Vec<Node>> {
    let mut steps = Vec::<Node>::new();
    let mut skips_repeated_rows = false;
    for node in path {
        let mut step = Node { operator: node.operator.clone(), inputs: node.inputs[1..].to_vec() };
        let mut more_rows = take_lower_bounds(&step.operator, &mut steps, own);
        let needed: ColumnSet = steps.iter().flat_map(Node::free).collect();
        let is_unread = step.defined().is_disjoint(&needed);
        let decides = match &mut step.operator {
            Operator::Sort(_) => false,
            &mut Operator::Limit { skip, .. } => {
                more_rows.push(scalar::bigint(skip.try_into().ok()?));
                false
            }
            Operator::LimitBy([skip, _]) if can_run_in_each_round(&step.inputs[0]) => {
                more_rows.push(Expression::column(skip.0, Int64));
                quota.row = quota.row.take().join(JoinKind::Inner, step.inputs[0].clone(), Vec::new());
                false
            }
            Operator::Window { calls, .. } if is_unread => {
                more_rows
                    .extend(calls.iter().map(|(_, call)| rows_ahead(call, own)).collect::<Option<Vec<_>>>()?);
                false
            }
            Operator::Join { kind: JoinKind::Mark | JoinKind::Single, .. } => !is_unread,
            Operator::Join { kind: JoinKind::Inner, conditions, .. } => {
                !(is_unread && conditions.is_empty() && step.inputs[0].has_exactly_one_row())
            }
            Operator::Map(added) => {
                added.retain(|(column, _)| needed.contains(column));
                true
            }
            _ => true,
        };
        more_rows.retain(|rows| *rows != scalar::bigint(0));
        if decides && !can_run_in_each_round(&step) {
            return None;
        }
        skips_repeated_rows |= !more_rows.is_empty() && steps.iter().any(repeats_rows);
        more_rows.into_iter().for_each(|rows| quota.skip_more(rows));
        steps.extend(decides.then_some(step));
    }
    // All that is made from a row may be skipped with it, so it counts only once.
    if skips_repeated_rows && let Operator::Recursion { columns, .. } = &recursion.operator {
        let keys = columns.iter().map(|(column, _)| *column).collect();
        steps.insert(
            0,
            Node { operator: Operator::Aggregate { keys, calls: Vec::new() }, inputs: Vec::new() },
        );
    }
    Some(steps)
}

fn repeats_rows(step: &Node) -> bool {
    match step.operator {
        Operator::Join { kind, .. } => {
            matches!(kind, JoinKind::Inner | JoinKind::Left) && !step.inputs[0].has_exactly_one_row()
        }
        _ => matches!(step.operator, Operator::Unnest(_)),
    }
}

/// Whether `value` is the same for all the rows of one run of a subquery.
fn is_fixed(value: &Expression, own: &ColumnSet) -> bool {
    !value.reads_some_of(own) && !value.is_volatile()
}

/// A lower bound on a `row_number()` of `window` is an offset. Takes such conditions out of `steps`, and gives their bounds.
fn take_lower_bounds(window: &Operator, steps: &mut [Node], own: &ColumnSet) -> Vec<Expression> {
    let Operator::Window { calls, .. } = window else { return Vec::new() };
    let numbers = calls.iter().filter(|(_, call)| call.function == ranking("row_number"));
    let lower_bound =
        |test: &Expression| match numbers.clone().find_map(|&(number, _)| comparison(test, number))? {
            (BinaryOperator::Greater | BinaryOperator::GreaterOrEqual, bound) if is_fixed(bound, own) => {
                Some(bound.clone())
            }
            _ => None,
        };
    let mut bounds = Vec::new();
    for step in steps {
        if let Operator::Filter(conditions) = &mut step.operator {
            bounds.extend(conditions.iter().filter_map(lower_bound));
            conditions.retain(|test| lower_bound(test).is_none());
        }
    }
    bounds
}

/// How many rows past its own a row's answer may depend on.
fn rows_ahead(call: &WindowCall, own: &ColumnSet) -> Option<Expression> {
    if let Some(rows) = call.rows_ahead() {
        return rows.try_into().ok().map(scalar::bigint);
    }
    let WindowFunction::Positional { function, arguments, ignore_nulls: false, .. } = &call.function else {
        return None;
    };
    let distance = scalar::cast(arguments.get(1).filter(|distance| is_fixed(distance, own))?.clone(), &Int64);
    match function.as_str() {
        "lead" => Some(distance),
        "lag" => Some(scalar::arithmetic(scalar::bigint(0), BinaryOperator::Subtract, distance)),
        _ => None,
    }
}

/// Besides its rows, each round hands the next a *tally*: how many rows have been found, and in how many rounds.
/// That is a row of its own, since `UNION` would take a count in every row for a difference between them.
///
/// `wanted_of` makes the rows that count from some of the recursion's.
fn count_in_step(
    recursion: &mut Node,
    quota: Quota,
    wanted_of: impl FnOnce(Node) -> Node,
    columns: &mut Columns,
) {
    let Node { operator: Operator::Recursion { columns: sources, .. }, inputs } = recursion else { return };
    let own = sources.iter().map(|(column, _)| *column).collect_vec();
    let tally = next_tally(&own, quota, wanted_of, columns);
    let no_tally = [scalar::null(&Int64), scalar::null(&Int64)];
    hide_tallies(&mut inputs[1], columns);
    let order = inputs[1].order().to_vec();
    let keys = columns.values(&order.iter().map(|key| Column(key.column)).collect_vec());
    let no_keys = keys.iter().map(|key| scalar::null(&key.data_type)).collect_vec();
    // A round that is not wanted must not fail in the select list.
    let mut step = inputs[1].take();
    let mut rows = &mut step;
    while matches!(rows.operator, Operator::Map(_) | Operator::Sort(_)) {
        rows = &mut rows.inputs[0];
    }
    *rows = rows.take().join(JoinKind::Inner, tally.copy(columns).node, Vec::new());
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
    quota: Quota,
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
    let plus = |before, more| {
        scalar::arithmetic(scalar::coalesce(before, scalar::bigint(0)), BinaryOperator::Add, more)
    };
    let found = plus(found, wanted);
    // With a key, an outer row whose recursion has ended gets no group.
    let key = columns.compute(&mut round.node, [scalar::bigint(0)]);
    let kept = scalar::arithmetic(found.clone(), BinaryOperator::Subtract, quota.skip);
    let has_too_few = Expression::predicate(
        kept,
        BinaryOperator::Less,
        scalar::coalesce(quota.fetch, scalar::bigint(i64::MAX)),
    );
    let totals = round.node.aggregate(&key, calls.into()).join(JoinKind::Inner, quota.row, Vec::new());
    let tally = columns.project(
        totals.filter(vec![scalar::not(scalar::at_most(all, 0)), has_too_few]),
        [found, plus(rounds, scalar::bigint(1))],
    );
    // The limit still has the columns of its counts.
    tally.copy(columns)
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
