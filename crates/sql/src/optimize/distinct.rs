//! Turns calls such as `count(DISTINCT x)` into two plain aggregations, so that no group has to
//! hold a set of values: the first groups by `x` too, and the second counts those groups.
//! Calls with different values see different copies of each row. If the values are many, each call reads the input
//! by itself instead, so that its keys are short and it decides alone whether a partial aggregation pays.
//! Over a window, such a call becomes a plain one of the rows in which each value first appears.

use crossdock_plan::{
    AggregateCall, Expression, FileFormat, FrameBound, FrameUnits, SortKey, WindowCall, WindowFunction,
};
use itertools::Itertools;

use super::estimate::is_cheap;
use super::ordered_sets::ORDERED_SETS;
use super::two_passes::{self, MIN_ROWS, Rewriter};
use crate::sugar::partial::{
    Calls, Levels, by_distinct_values, can_combine, can_split, distinct_values, drop_needless_distinct,
    over_values,
};
use crate::sugar::sets::side_by_side;
use crate::tree::scalar::Scalar;
use crate::tree::{Column, Columns, Node, Operator, Source, Tree, depends_on_order, scalar};

/// With more rows in a group, a partial aggregation absorbs the copies of a row for less than another scan costs.
const MAX_ROWS_FOR_EACH_GROUP: f64 = 100.0;

/// With fewer distinct values in a group, joining the results of separate aggregations costs more than it saves.
const MIN_VALUES_FOR_EACH_GROUP: f64 = 20.0;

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
    two_passes::rewrite(
        tree,
        |operator| has_call(operator, collects_distinct_values),
        |node, rewriter| node.rewrite(&mut |node| group_before_collecting(node, rewriter)),
    );
    let is_concerned = |operator: &Operator| has_call(operator, |call| call.distinct);
    two_passes::rewrite(tree, is_concerned, |node, rewriter| node.rewrite(&mut |node| split(node, rewriter)));
}

fn has_call(operator: &Operator, test: fn(&AggregateCall) -> bool) -> bool {
    matches!(operator, Operator::Aggregate { calls, .. } if calls.iter().any(|(_, call)| test(call)))
}

fn collects_distinct_values(call: &AggregateCall) -> bool {
    call.distinct && depends_on_order(call)
}

/// A call that collects distinct values sorts every row that it is given. So the rows are first grouped by all that
/// the `DISTINCT` calls read, which otherwise stay as they are.
fn group_before_collecting(mut node: Node, rewriter: &mut Rewriter) -> Node {
    let is_concerned = has_call(&node.operator, collects_distinct_values);
    let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
    let ignores_repeats = |call: &AggregateCall| {
        call.distinct
            && !call.arguments.is_empty()
            && !call.arguments.iter().chain(&call.filter).any(Expression::is_volatile)
    };
    if !is_concerned
        || !calls.iter().all(|(_, call)| ignores_repeats(call) || can_combine(call))
        || rewriter.measure(&node.inputs[0], keys).is_none_or(|(rows, _)| rows < MIN_ROWS)
    {
        return node;
    }
    let (mut input, columns) = (node.inputs.remove(0), &mut rewriter.tree.columns);
    let (distinct, plain): (Calls, Calls) = calls.drain(..).partition(|(_, call)| call.distinct);
    let (mut levels, mut all_keys) = (Levels::of(plain, columns), keys.clone());
    for (result, mut call) in distinct {
        let values = columns.compute(&mut input, distinct_values(&call));
        let filter = columns.compute(&mut input, call.filter.take());
        call.arguments.splice(..values.len(), columns.values(&values));
        call.filter = columns.values(&filter).pop();
        all_keys
            .extend(values.into_iter().chain(filter).chain(call.order.iter().map(|key| Column(key.column))));
        levels.totals.push((result, call));
    }
    let all_keys = all_keys.into_iter().unique().collect_vec();
    input.aggregate(&all_keys, levels.parts).aggregate(keys, levels.totals).map(levels.results)
}

fn split(mut node: Node, rewriter: &mut Rewriter) -> Node {
    let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
    calls.iter_mut().for_each(|(_, call)| drop_needless_distinct(call));
    if !calls.iter().any(|(_, call)| can_split(call)) {
        return node;
    }
    let (calls, input) = (std::mem::take(calls), node.inputs.remove(0));
    let lists = by_distinct_values(calls.clone());
    if lists.len() == 1 || !pays_to_read_again(&input, keys, &calls, rewriter) {
        return in_two_levels(input, keys, calls, &mut rewriter.tree.columns);
    }
    side_by_side(rewriter.tree, keys, lists, |calls, tree| match can_split(&calls[0].1) {
        true => in_two_levels(input.clone(), keys, calls, &mut tree.columns),
        false => input.clone().aggregate(keys, calls),
    })
}

fn lists_of_values(calls: &Calls) -> Vec<Vec<Expression>> {
    calls.iter().filter(|(_, call)| can_split(call)).map(|(_, call)| distinct_values(call)).unique().collect()
}

/// Whether the calls can share each row, instead of getting a copy of it each.
fn share_rows(calls: &Calls) -> bool {
    lists_of_values(calls).len() == 1 && calls.iter().all(|(_, call)| can_split(call) || can_combine(call))
}

fn in_two_levels(mut input: Node, keys: &[Column], calls: Calls, columns: &mut Columns) -> Node {
    let (values, shares_rows) = (lists_of_values(&calls), share_rows(&calls));
    let (distinct, mut plain): (Calls, Calls) = calls.into_iter().partition(|(_, call)| can_split(call));
    let value_columns = match shares_rows {
        true => vec![columns.compute(&mut input, values[0].clone())],
        false => separate(&mut input, &values, &mut plain, columns),
    };
    let mut levels = Levels::of(plain, columns);
    for (result, call) in distinct {
        let own = distinct_values(&call);
        let grouped = values.iter().zip(&value_columns).filter(|(other, _)| **other == own);
        let arguments = grouped.flat_map(|(_, grouped)| columns.values(grouped)).collect();
        levels.totals.push((result, over_values(call, arguments)));
    }
    let all_keys = keys.iter().chain(value_columns.iter().flatten()).copied().unique().collect_vec();
    input.aggregate(&all_keys, levels.parts).aggregate(keys, levels.totals).map(levels.results)
}

/// Whether `input` is cheap to read again, and some call has enough distinct values to repay that.
fn pays_to_read_again(input: &Node, keys: &[Column], calls: &Calls, rewriter: &mut Rewriter) -> bool {
    let mut measure = |keys: &[Column]| is_cheap(input).then(|| rewriter.measure(input, keys)).flatten();
    let Some((rows, groups)) = measure(keys) else { return false };
    let mut least_pairs = MIN_ROWS.max(rows / MAX_ROWS_FOR_EACH_GROUP);
    if share_rows(calls) {
        // All that is saved is to carry the plain calls' states beside each value.
        if parses_text(input) {
            return false;
        }
        least_pairs = least_pairs.max(groups * MIN_VALUES_FOR_EACH_GROUP);
    }
    lists_of_values(calls).iter().any(|values| {
        let grouped =
            values.iter().flat_map(Scalar::reads).chain(keys.iter().copied()).unique().collect_vec();
        measure(&grouped).is_some_and(|(_, pairs)| pairs >= least_pairs)
    })
}

fn parses_text(input: &Node) -> bool {
    input.nodes().any(|node| {
        matches!(&node.operator, Operator::Read { source: Source::Table(table), .. } if matches!(table.files.format, FileFormat::Text(_)))
    })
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
