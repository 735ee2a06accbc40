//! Ends an uncorrelated recursion that `EXISTS` or `IN` searches, once every outer row has found a match.
//!
//! The recursion runs once. One block of its rows after another is joined with the outer values, and those that match
//! are passed on without repeats. A limit by the number of all outer values then asks for no further block.

use arrow::datatypes::DataType::Int64;
use crossdock_keys::has_variants;
use crossdock_plan::{Expression, JoinKind};
use itertools::Itertools;

use super::deferred_errors::is_short;
use super::recursion_limits::recursion_below;
use crate::tree::{ColumnSet, Columns, Node, Operator, Output, Scalar, Source, scalar};

pub fn stop_at_the_last_match(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        search_in_blocks(&mut node, columns);
        node
    })
}

fn search_in_blocks(join: &mut Node, columns: &mut Columns) -> Option<()> {
    let Operator::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, conditions, .. } =
        &mut join.operator
    else {
        return None;
    };
    let [left, right] = &mut join.inputs[..] else { return None };
    recursion_below(right).filter(|recursion| may_go_round(recursion))?;
    let own = left.defined();
    let outer = conditions
        .iter()
        .flat_map(Scalar::reads)
        .filter(|column| own.contains(column))
        .unique()
        .collect_vec();
    if outer.is_empty()
        || columns.types_of(&outer).iter().any(has_variants)
        || conditions.iter().any(Expression::is_volatile)
        || !(left.can_be_shared() && right.can_be_shared())
        || left.is_unrepeatable()
        // One task joins every block with all of these rows.
        || !is_short(left)
    {
        return None;
    }
    let wanted = Output { node: left.clone().distinct(&outer), columns: outer };
    let matched = matched_in_blocks(&wanted, right.take(), std::mem::take(conditions), columns);
    let found = without_repeats(matched, columns);
    let count = columns.add(Int64);
    let counted = wanted
        .copy(columns)
        .node
        .aggregate(&[], vec![(count, scalar::aggregate("count", Vec::new(), Int64))]);
    let counts = columns.project(counted, [scalar::bigint(0), columns.value(count)]);
    let limit = Operator::LimitBy([counts.columns[0], counts.columns[1]]);
    *right = Node { operator: limit, inputs: vec![found.node, counts.node] };
    let pairs = columns.values(&wanted.columns).into_iter().zip(columns.values(&found.columns));
    conditions.extend(pairs.map(|(wanted, found)| scalar::not_distinct(wanted, found)));
    Some(())
}

/// Whether a cycle in its data need not end `recursion`: it keeps repeated rows, or computes a depth or a path.
fn may_go_round(recursion: &Node) -> bool {
    let step = || recursion.inputs[1].nodes().map(|node| &node.operator);
    let rounds =
        step().filter(|operator| matches!(operator, Operator::Read { source: Source::PreviousRound, .. }));
    let previous: ColumnSet = rounds.flat_map(Operator::defines).collect();
    let maps = step().filter(|operator| matches!(operator, Operator::Map(_)));
    matches!(recursion.operator, Operator::Recursion { distinct: false, .. })
        || maps.flat_map(Operator::expressions).any(|value| value.reads_some_of(&previous))
}

/// For each block of `rows`, those of `wanted` that it has a match for.
fn matched_in_blocks(
    wanted: &Output,
    rows: Node,
    conditions: Vec<Expression>,
    columns: &mut Columns,
) -> Output {
    let own = rows.defined();
    let read = conditions
        .iter()
        .flat_map(Scalar::reads)
        .filter(|column| own.contains(column))
        .unique()
        .collect_vec();
    let block =
        Operator::Read { source: Source::PreviousRound, columns: read.iter().copied().zip(0..).collect() };
    let body =
        wanted.node.clone().join(JoinKind::Semi, Node { operator: block, inputs: Vec::new() }, conditions);
    let body = Output { node: body, columns: wanted.columns.clone() }.copy(columns);
    Output { node: Node { operator: Operator::InBlocks(read), inputs: vec![rows, body.node] }, ..body }
}

/// An aggregate would wait for the last row. A recursion with `UNION` does not, and its step here adds nothing.
fn without_repeats(rows: Output, columns: &mut Columns) -> Output {
    let step = columns.read(Source::PreviousRound, columns.types_of(&rows.columns));
    let inputs = [rows, step];
    let sources = columns.union_columns(&inputs);
    let results = sources.iter().map(|(column, _)| *column).collect();
    let operator = Operator::Recursion { columns: sources, distinct: true, may_repeat: false, ordinal: None };
    Output { node: Node { operator, inputs: inputs.map(|input| input.node).into() }, columns: results }
}
