//! Turns calls such as `count(DISTINCT x)` into two plain aggregations, so that no group has to
//! hold a set of values: the first groups by `x` too, and the second counts those groups.
//! Over a window, such a call becomes a plain one of the rows in which each value first appears.

use crossdock_plan::{
    AggregateCall, Expression, FrameBound, FrameUnits, SortKey, WindowCall, WindowFunction,
};
use itertools::Itertools;

use super::ordered_sets::ORDERED_SETS;
use crate::sugar::partial::{Calls, Levels, can_combine};
use crate::tree::{Column, Columns, Node, Operator, depends_on_order, scalar};

/// Such a call then reads a plain aggregation, and can be rewritten like any other median.
pub fn split_distinct_medians(node: Node, columns: &mut Columns) -> Node {
    let is_concerned =
        |(_, call): &(Column, AggregateCall)| call.distinct && ORDERED_SETS.contains(&call.function.as_str());
    node.rewrite(&mut |node| match &node.operator {
        Operator::Aggregate { calls, .. } if calls.iter().any(is_concerned) => split(node, columns),
        _ => node,
    })
}

pub fn split_distinct_calls(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |node| split(node, columns))
}

fn split(mut node: Node, columns: &mut Columns) -> Node {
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
    let values: Vec<_> = distinct.iter().map(|(_, call)| distinct_value(call)).unique().collect();
    let mut input = node.inputs.remove(0);
    let value_columns = if values.len() == 1 && plain.iter().all(|(_, call)| can_combine(call)) {
        columns.compute(&mut input, values.clone())
    } else {
        separate(&mut input, &values, &mut plain, columns)
    };
    let mut levels = Levels::of(plain, columns);
    for (result, call) in distinct {
        let value = distinct_value(&call);
        let arguments = values
            .iter()
            .zip(&value_columns)
            .filter(|(other, _)| **other == value)
            .map(|(_, &column)| columns.value(column));
        levels.totals.push((result, scalar::aggregate(&call.function, arguments.collect(), call.data_type)));
    }
    input
        .aggregate(&[keys.as_slice(), &value_columns].concat(), levels.parts)
        .aggregate(keys, levels.totals)
        .map(levels.results)
}

pub fn count_first_appearances(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        let Operator::Window { partition, order, calls } = &mut node.operator else { return node };
        let mut input = node.inputs.remove(0);
        for (result, mut window) in calls.extract_if(.., |(_, window)| has_first_appearances(window)) {
            let WindowFunction::Aggregate(call) = &mut window.function else { continue };
            let mut order =
                if window.frame.end == FrameBound::Unbounded { Vec::new() } else { order.clone() };
            let value = columns.compute(&mut input, [distinct_value(call)])[0];
            let number = columns.number_rows(&mut input, [partition, &[value][..]].concat(), order.clone());
            (call.arguments, call.distinct) = (vec![columns.value(value)], false);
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
    call.distinct && call.arguments.len() == 1 && call.order.is_empty() && !depends_on_order(call)
}

/// These calls ignore nulls, so a null can stand for a row that the filter rejects.
fn distinct_value(call: &AggregateCall) -> Expression {
    let value = call.arguments[0].clone();
    match &call.filter {
        Some(filter) => scalar::when(filter.clone(), value.clone(), scalar::null(&value.data_type)),
        None => value,
    }
}

/// Repeats each row: once for each of `values`, with the others null, and once with them all null,
/// which is the only copy that the `plain` calls see. Returns the columns of the values.
fn separate(
    input: &mut Node,
    values: &[Expression],
    plain: &mut Calls,
    columns: &mut Columns,
) -> Vec<Column> {
    let is_plain = (!plain.is_empty()).then(|| scalar::boolean(true));
    let copies = values.len() + is_plain.iter().count();
    let only_in = |(copy, value): (usize, &Expression)| {
        let in_copy = |other| if other == copy { value.clone() } else { scalar::null(&value.data_type) };
        (columns.add(value.data_type.clone()), (0..copies).map(in_copy).collect())
    };
    let added: Vec<(Column, Vec<_>)> = values.iter().chain(&is_plain).enumerate().map(only_in).collect();
    for (_, call) in plain {
        call.filter =
            Some(scalar::all([columns.value(added[values.len()].0)].into_iter().chain(call.filter.take())));
    }
    let value_columns = added[..values.len()].iter().map(|(column, _)| *column).collect();
    *input = input.take().under(Operator::Expand(added));
    value_columns
}
