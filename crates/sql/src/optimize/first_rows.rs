//! Repeats an `ORDER BY ... LIMIT` below a left join or a union, where a scan may then read very little.
//!
//! Each left row of a left join makes at least one row, so the first N left rows make the first N.

use crossdock_plan::{JoinKind, SortKey};

use crate::tree::{Column, Node, Operator};

/// More than this would be a second large sort, and on one machine.
const MAX_ROWS: u64 = 100_000;

pub fn limit_inputs(mut node: Node) -> Node {
    limit_input(&mut node);
    node.map_inputs(limit_inputs)
}

/// Takes one step, if `node` is a limit.
pub fn limit_input(node: &mut Node) {
    if let Operator::Limit { skip, fetch: Some(fetch) } = node.operator
        && let rows @ ..=MAX_ROWS = skip.saturating_add(fetch)
        && let Node { operator: Operator::Sort(keys), inputs } = below_maps(&mut node.inputs[0])
    {
        limit_below(&mut inputs[0], keys, rows);
    }
}

fn below_maps(node: &mut Node) -> &mut Node {
    match node.operator {
        Operator::Map(_) => below_maps(&mut node.inputs[0]),
        _ => node,
    }
}

/// What the sort keys of a union with these `columns` are in its branch number `index`, without those that are constant there.
pub fn keys_in_branch(
    keys: &[SortKey],
    columns: &[(Column, Vec<Column>)],
    index: usize,
    branch: &Node,
) -> Vec<SortKey> {
    let source = |key: &SortKey| columns.iter().find(|(column, _)| column.0 == key.column);
    let moved = keys.iter().filter_map(|key| Some(SortKey { column: source(key)?.1[index].0, ..*key }));
    moved.filter(|key| !is_constant(branch, Column(key.column))).collect()
}

fn is_constant(node: &Node, column: Column) -> bool {
    matches!(&node.operator, Operator::Map(added) if added.iter().any(|(own, value)| *own == column && value.as_literal().is_some()))
}

/// Only the first `rows` of `node` are wanted. The limits that this adds are in turn moved further.
fn limit_below(node: &mut Node, keys: &[SortKey], rows: u64) {
    let first = |input: &mut Node, keys| *input = input.take().sort(keys).limit(0, Some(rows));
    let Node { operator, inputs } = below_maps(node);
    let has_keys = |columns: Vec<Column>| keys.iter().all(|key| columns.contains(&Column(key.column)));
    match operator {
        Operator::Join { kind: JoinKind::Left | JoinKind::Mark | JoinKind::Single, .. }
            if has_keys(inputs[0].visible()) =>
        {
            first(&mut inputs[0], keys.to_vec())
        }
        Operator::Join { kind: JoinKind::Inner, conditions, .. }
            if conditions.is_empty() && inputs[1].has_exactly_one_row() && has_keys(inputs[0].visible()) =>
        {
            first(&mut inputs[0], keys.to_vec())
        }
        Operator::Union(columns) if has_keys(columns.iter().map(|(column, _)| *column).collect()) => {
            for (index, input) in inputs.iter_mut().enumerate() {
                let moved = keys_in_branch(keys, columns, index, input);
                first(input, moved);
            }
        }
        _ => {}
    }
}
