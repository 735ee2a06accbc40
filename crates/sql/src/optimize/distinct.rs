//! Turns calls such as `count(DISTINCT x)` into two plain aggregations, so that no group has to
//! hold a set of values: the first groups by `x` too, and the second counts those groups.
//! Calls with different values see different copies of each row. If the values are many, each call reads the input
//! by itself instead, so that its keys are short and it decides alone whether a partial aggregation pays.
//! Over a window, such a call becomes a plain one of the rows in which each value first appears.

use crossdock_plan::{
    AggregateCall, Expression, FrameBound, FrameUnits, SortKey, WindowCall, WindowFunction,
};
use itertools::Itertools;

use super::ordered_sets::ORDERED_SETS;
use super::sharing::is_cheap;
use super::two_passes::{self, MIN_ROWS, Rewriter};
use crate::sugar::partial::{Calls, Levels, can_combine};
use crate::sugar::sets::union_as;
use crate::tree::scalar::Scalar;
use crate::tree::{Column, Columns, Node, Operator, Tree, depends_on_order, scalar};

/// With more rows in a group, a partial aggregation absorbs the copies of a row for less than another scan costs.
const MAX_ROWS_FOR_EACH_GROUP: f64 = 100.0;

/// Such a call then reads a plain aggregation, and can be rewritten like any other median.
pub fn split_distinct_medians(tree: &mut Tree) {
    fn is_concerned(operator: &Operator) -> bool {
        has_call(operator, |call| call.distinct && ORDERED_SETS.contains(&call.function.as_str()))
    }
    two_passes::rewrite(tree, is_concerned, |node, rewriter| {
        node.rewrite(&mut |node| if is_concerned(&node.operator) { split(node, rewriter) } else { node })
    });
}

pub fn split_distinct_calls(tree: &mut Tree) {
    let is_concerned = |operator: &Operator| has_call(operator, |call| call.distinct);
    two_passes::rewrite(tree, is_concerned, |node, rewriter| node.rewrite(&mut |node| split(node, rewriter)));
}

fn has_call(operator: &Operator, test: fn(&AggregateCall) -> bool) -> bool {
    matches!(operator, Operator::Aggregate { calls, .. } if calls.iter().any(|(_, call)| test(call)))
}

fn split(mut node: Node, rewriter: &mut Rewriter) -> Node {
    let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
    for (_, call) in calls.iter_mut() {
        call.distinct &= !["min", "max", "bool_and", "bool_or"].contains(&call.function.as_str());
        if call.distinct && ["count", "sum", "avg"].contains(&call.function.as_str()) {
            call.order.clear();
        }
    }
    if !calls.iter().any(|(_, call)| can_split(call)) {
        return node;
    }
    let (distinct, mut plain): (Calls, Calls) = calls.drain(..).partition(|(_, call)| can_split(call));
    let values: Vec<_> = distinct.iter().map(|(_, call)| distinct_values(call)).unique().collect();
    let mut input = node.inputs.remove(0);
    let is_simple = values.len() == 1 && plain.iter().all(|(_, call)| can_combine(call));
    let reads_again = !is_simple && has_many_values(&input, keys, &values, rewriter);
    let columns = &mut rewriter.tree.columns;
    let value_columns = if is_simple {
        vec![columns.compute(&mut input, values[0].clone())]
    } else if reads_again {
        values
            .iter()
            .map(|own| own.iter().map(|value| columns.add(value.data_type.clone())).collect())
            .collect()
    } else {
        separate(&mut input, &values, &mut plain, columns)
    };
    let mut levels = Levels::of(plain, columns);
    for (result, call) in distinct {
        let own = distinct_values(&call);
        let grouped = values.iter().zip(&value_columns).filter(|(other, _)| **other == own);
        let mut arguments = grouped.flat_map(|(_, grouped)| columns.values(grouped)).collect_vec();
        arguments.extend_from_slice(&call.arguments[own.len()..]);
        levels.totals.push((result, scalar::aggregate(&call.function, arguments, call.data_type)));
    }
    let groups = if reads_again {
        group_separately(&input, keys, &values, &value_columns, levels.parts, columns)
    } else {
        input.aggregate(
            &keys.iter().chain(value_columns.iter().flatten()).copied().unique().collect_vec(),
            levels.parts,
        )
    };
    groups.aggregate(keys, levels.totals).map(levels.results)
}

/// Whether `input` is cheap to read again, and some call has enough distinct values to repay that.
fn has_many_values(
    input: &Node,
    keys: &[Column],
    values: &[Vec<Expression>],
    rewriter: &mut Rewriter,
) -> bool {
    is_cheap(input)
        && values.iter().any(|own| {
            let grouped =
                own.iter().flat_map(Scalar::reads).chain(keys.iter().copied()).unique().collect_vec();
            rewriter
                .measure(input, &grouped)
                .is_some_and(|(rows, groups)| groups >= MIN_ROWS.max(rows / MAX_ROWS_FOR_EACH_GROUP))
        })
}

/// The union of one aggregation for each list of `values`, and of one for the `parts`. Each has nulls in the columns of
/// the others.
fn group_separately(
    input: &Node,
    keys: &[Column],
    values: &[Vec<Expression>],
    value_columns: &[Vec<Column>],
    parts: Calls,
    columns: &mut Columns,
) -> Node {
    let part_columns = parts.iter().map(|(column, _)| column);
    let outputs =
        keys.iter().chain(value_columns.iter().flatten()).chain(part_columns).copied().unique().collect_vec();
    let mut branches = Vec::new();
    for (own_columns, own_values) in value_columns.iter().zip(values) {
        let computed = own_columns.iter().copied().zip(own_values.iter().cloned()).collect();
        branches.push(input.clone().map(computed).aggregate(&[keys, own_columns].concat(), Vec::new()));
    }
    if !parts.is_empty() {
        branches.push(input.clone().aggregate(keys, parts));
    }
    let padded = |branch: Node| {
        let own = branch.visible();
        let value_of = |&column: &Column| {
            if own.contains(&column) { columns.value(column) } else { scalar::null(columns.type_of(column)) }
        };
        let values = outputs.iter().map(value_of).collect_vec();
        columns.project(branch, values).copy(columns)
    };
    let branches = branches.into_iter().map(padded).collect();
    union_as(columns, branches, &outputs).node
}

pub fn count_first_appearances(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        let Operator::Window { partition, order, calls } = &mut node.operator else { return node };
        let mut input = node.inputs.remove(0);
        for (result, mut window) in calls.extract_if(.., |(_, window)| has_first_appearances(window)) {
            let WindowFunction::Aggregate(call) = &mut window.function else { continue };
            let mut order =
                if window.frame.end == FrameBound::Unbounded { Vec::new() } else { order.clone() };
            let values = columns.compute(&mut input, distinct_values(call));
            let number = columns.number_rows(&mut input, [partition, &values[..]].concat(), order.clone());
            call.arguments.splice(..values.len(), columns.values(&values));
            call.distinct = false;
            call.filter = Some(scalar::at_most(columns.value(number), 1));
            if window.frame.units == FrameUnits::Rows && window.frame.end != FrameBound::Unbounded {
                // Such a frame can end among tied rows, so a first appearance must lead its ties.
                order.push(SortKey { column: number.0, descending: false, nulls_first: false });
            }
            let (partition, calls) = (partition.clone(), vec![(result, window)]);
            input = input.under(Operator::Window { partition, order, calls });
        }
        if calls.is_empty() { input } else { input.under(node.operator) }
    })
}

/// Only a frame that starts with its partition holds the first appearance of every value in it.
fn has_first_appearances(window: &WindowCall) -> bool {
    matches!(&window.function, WindowFunction::Aggregate(call) if can_split(call))
        && window.frame.start == FrameBound::Unbounded
        && window.frame.exclusion.is_none()
}

fn can_split(call: &AggregateCall) -> bool {
    // The filter is tested once for each argument.
    let is_repeatable =
        call.arguments.len() == 1 || !call.filter.as_ref().is_some_and(Expression::is_volatile);
    call.distinct
        && is_repeatable
        && !call.arguments.is_empty()
        && call.order.is_empty()
        && !depends_on_order(call)
}

/// The arguments, but for constants at their end. These calls ignore nulls, so a null can
/// stand for a row that the filter rejects.
fn distinct_values(call: &AggregateCall) -> Vec<Expression> {
    let is_constant = |argument: &&Expression| argument.reads().is_empty() && !argument.is_volatile();
    let constants = call.arguments[1..].iter().rev().take_while(is_constant).count();
    let filtered = |value: &Expression| match &call.filter {
        Some(filter) => scalar::when(filter.clone(), value.clone(), scalar::null(&value.data_type)),
        None => value.clone(),
    };
    call.arguments[..call.arguments.len() - constants].iter().map(filtered).collect()
}

/// Repeats each row: once for each call's `values`, with the others' null, and once with them all null,
/// which is the only copy that the `plain` calls see. Returns the columns of the values.
fn separate(
    input: &mut Node,
    values: &[Vec<Expression>],
    plain: &mut Calls,
    columns: &mut Columns,
) -> Vec<Vec<Column>> {
    let is_plain = (!plain.is_empty()).then(|| vec![scalar::boolean(true)]);
    let copies = values.len() + is_plain.iter().count();
    let mut added: Vec<(Column, Vec<_>)> = Vec::new();
    let mut only_in = |copy: usize, value: &Expression| {
        let in_copy = |other| if other == copy { value.clone() } else { scalar::null(&value.data_type) };
        let column = columns.add(value.data_type.clone());
        added.push((column, (0..copies).map(in_copy).collect()));
        column
    };
    let all = values.iter().chain(&is_plain).enumerate();
    let mut value_columns =
        all.map(|(copy, values)| values.iter().map(|value| only_in(copy, value)).collect_vec()).collect_vec();
    let of_plain = value_columns.split_off(values.len());
    for (_, call) in plain {
        call.filter =
            Some(scalar::all([columns.value(of_plain[0][0])].into_iter().chain(call.filter.take())));
    }
    *input = input.take().under(Operator::Expand(added));
    value_columns
}
