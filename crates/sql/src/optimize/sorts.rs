//! Removes the sorts of rows that arrive in order already.
//!
//! Every order that a query can observe is stated by a `Sort`: that of an array's elements, of a series, of
//! `VALUES`, of a recursion, of `UNION ALL`, and of a sorted subquery after a window.
//! So rewrites need to respect nothing else. Most of those
//! sorts turn out to have nothing to do, because the operators below them keep their rows in order.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use crossdock_plan::{SortKey, WindowCall, WindowFunction};

use crate::tree::{
    Column, Columns, Node, Operator, Source, ascending, depends_on_order, follows_arrival, ranking, scalar,
};

pub fn drop_needless_sorts(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        if takes_rows_as_they_arrive(&node, columns)
            && let Operator::Window { order, .. } = &mut node.operator
        {
            order.clear();
        }
        match &node.operator {
            Operator::Sort(keys) if arrives_sorted(&node.inputs[0], keys, columns) => node.inputs.remove(0),
            _ => node,
        }
    })
}

/// Whether `node` is a window that needs no sort. One that the query asked for keeps its sort, which tasks can share.
fn takes_rows_as_they_arrive(node: &Node, columns: &Columns) -> bool {
    let Operator::Window { partition, order, calls } = &node.operator else { return false };
    let is_hidden = calls.iter().all(|(number, _)| columns.is_ordinal(*number));
    let is_positional = |call: &WindowCall| matches!(call.function, WindowFunction::Positional { .. });
    partition.is_empty()
        && calls.iter().all(|(_, call)| follows_arrival(call) || is_positional(call))
        && (order.is_empty() || (is_hidden && arrives_sorted(&node.inputs[0], order, columns)))
}

/// An aggregation takes each group's rows as they arrive, and an exchange keeps the order of each producer's rows. So
/// rows that were never sorted need not be numbered. No rewrite may follow this, since nothing then states the order.
pub fn collect_in_arrival_order(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        if let Node { operator: Operator::Aggregate { keys, calls }, inputs } = &mut node
            && !inputs[0].nodes().any(|node| matches!(node.operator, Operator::Sort(_)))
        {
            for (_, call) in calls.iter_mut().filter(|(_, call)| !call.distinct) {
                // A group may get rows from several producers, but the elements of one row come from one.
                let is_kept = keys.is_empty() || call.order.len() > 1;
                if is_kept && depends_on_order(call) && arrives_sorted(&inputs[0], &call.order, columns) {
                    call.order.clear();
                }
            }
        }
        node
    })
}

/// Whether the operators give the rows of `node` in the order of `keys`, whatever rewrites are still to come.
pub fn arrives_sorted(node: &Node, keys: &[SortKey], columns: &Columns) -> bool {
    if keys.is_empty() || node.has_exactly_one_row() {
        return true;
    }
    let input_is_sorted = |keys: &[SortKey]| arrives_sorted(&node.inputs[0], keys, columns);
    match &node.operator {
        Operator::Read { source, columns } => match keys {
            [key] => columns.iter().any(|&(column, position)| {
                column.0 == key.column && is_descending(source, position) == Some(key.descending)
            }),
            _ => false,
        },
        Operator::Sort(own) => own.starts_with(keys),
        Operator::Filter(_) | Operator::Barrier(_) | Operator::Limit { .. } | Operator::LimitBy(_) => {
            input_is_sorted(keys)
        }
        Operator::Map(added) => {
            let original = |key: &SortKey| match added.iter().find(|(column, _)| column.0 == key.column) {
                Some((_, value)) if value.as_literal().is_some() => None,
                Some((_, value)) => Some(SortKey { column: value.as_column().unwrap_or(key.column), ..*key }),
                None => Some(*key),
            };
            input_is_sorted(&keys.iter().filter_map(original).collect::<Vec<_>>())
        }
        Operator::Recursion { ordinal: Some(ordinal), .. } => keys[0] == ascending(*ordinal),
        Operator::Union(sources) => branches_arrive_sorted(sources, &node.inputs, keys, columns),
        Operator::Unnest(lists) => {
            let is_place = |key: &SortKey| {
                lists.iter().any(|&(list, _)| columns.is_ordinal(list) && *key == ascending(list))
            };
            let of_rows =
                keys.split_last().filter(|(last, _)| is_place(last)).map_or(keys, |(_, earlier)| earlier);
            // Even a single row is not sorted by its elements, or by anything that is computed from them.
            let before = node.inputs[0].visible();
            let settles_rows = of_rows.len() == keys.len()
                || node.inputs[0].has_exactly_one_row()
                || of_rows.last().is_some_and(|key| columns.is_ordinal(Column(key.column)));
            of_rows.iter().all(|key| before.contains(&Column(key.column)))
                && settles_rows
                && input_is_sorted(of_rows)
        }
        // Any other window may yet be rewritten with a join or a sort.
        Operator::Window { calls, .. } if takes_rows_as_they_arrive(node, columns) => {
            matches!(keys, [number] if calls.iter().any(|call| is_row_number(call, *number)))
                || input_is_sorted(keys)
        }
        _ => false,
    }
}

/// Whether the first key is the number of the branch, and each branch is sorted by the others.
fn branches_arrive_sorted(
    sources: &[(Column, Vec<Column>)],
    branches: &[Node],
    keys: &[SortKey],
    columns: &Columns,
) -> bool {
    let is_sorted = |(index, branch): (usize, &Node)| -> Option<bool> {
        let own = |key: &SortKey| {
            let (_, sources) = sources.iter().find(|(column, _)| column.0 == key.column)?;
            Some(SortKey { column: sources[index].0, ..*key })
        };
        let keys: Vec<_> = keys.iter().map(own).collect::<Option<_>>()?;
        let Operator::Map(added) = &branch.operator else { return None };
        let is_numbered = added.contains(&(Column(keys[0].column), scalar::bigint(index as i64)));
        Some(is_numbered && !keys[0].descending && arrives_sorted(branch, &keys[1..], columns))
    };
    branches.iter().enumerate().all(|branch| is_sorted(branch) == Some(true))
}

/// The direction in which a column of `source` is sorted, if it is.
fn is_descending(source: &Source, position: usize) -> Option<bool> {
    match source {
        Source::Series { step, .. } => Some(*step < 0),
        Source::Rows(rows) => {
            let values = rows.column(position);
            let is_ascending =
                values.null_count() == 0 && values.as_primitive_opt::<Int64Type>()?.values().is_sorted();
            is_ascending.then_some(false)
        }
        _ => None,
    }
}

pub fn is_row_number((column, call): &(Column, WindowCall), key: SortKey) -> bool {
    key == ascending(*column) && call.function == ranking("row_number")
}
