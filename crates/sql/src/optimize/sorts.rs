//! Removes the sorts of rows that arrive in order already.
//!
//! Every order that a query can observe is stated by a `Sort`: that of an array's elements, of a series, of
//! `VALUES`, and of a sorted subquery after a window. So rewrites need to respect nothing else. Most of those
//! sorts turn out to have nothing to do, because the operators below them keep their rows in order.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use crossdock_plan::{SortKey, WindowCall};

use crate::tree::{
    Column, Columns, Node, Operator, Scalar, Source, ascending, depends_on_order, follows_arrival, ranking,
};

pub fn drop_needless_sorts(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| match &node.operator {
        Operator::Sort(keys) if arrives_sorted(&node.inputs[0], keys, columns) => node.inputs.remove(0),
        _ => node,
    })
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
fn arrives_sorted(node: &Node, keys: &[SortKey], columns: &Columns) -> bool {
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
        Operator::Filter(_) | Operator::Barrier | Operator::Limit { .. } => input_is_sorted(keys),
        Operator::Map(added) => {
            let original = |key: &SortKey| {
                let copied = added.iter().find(|(column, _)| column.0 == key.column);
                let column =
                    copied.and_then(|(_, value)| value.identity()).map_or(key.column, |column| column.0);
                SortKey { column, ..*key }
            };
            input_is_sorted(&keys.iter().map(original).collect::<Vec<_>>())
        }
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
        Operator::Window { partition, order, calls }
            if partition.is_empty()
                && order.is_empty()
                && calls.iter().all(|(_, call)| follows_arrival(call)) =>
        {
            matches!(keys, [number] if calls.iter().any(|call| is_row_number(call, *number)))
                || input_is_sorted(keys)
        }
        _ => false,
    }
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

fn is_row_number((column, call): &(Column, WindowCall), key: SortKey) -> bool {
    key == ascending(*column) && call.function == ranking("row_number")
}
