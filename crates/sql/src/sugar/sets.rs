//! `UNION`, `INTERSECT` and `EXCEPT`, `DISTINCT ON` and `WITH TIES`.

use crossdock_plan::{Expression, JoinKind, SortKey};
use crossdock_protocol::{ErrorKind, Result};

use crate::tree::{Column, Columns, Node, Operator, Output, Scalar, scalar};
use crate::typing;

/// Gives the inputs' columns the same types.
pub fn align(columns: &mut Columns, inputs: Vec<Output>, construct: &str) -> Result<Vec<Output>> {
    let width = inputs[0].columns.len();
    if inputs.iter().any(|input| input.columns.len() != width) {
        return Err(
            ErrorKind::Syntax.with(format!("each {construct} query must have the same number of columns"))
        );
    }
    let mut values = vec![Vec::new(); inputs.len()];
    for position in 0..width {
        let unaligned = inputs
            .iter()
            .map(|input| literal_behind(input, position).unwrap_or(columns.value(input.columns[position])));
        for (row, value) in values.iter_mut().zip(typing::unify(unaligned.collect(), construct)?) {
            row.push(value);
        }
    }
    Ok(inputs.into_iter().zip(values).map(|(input, values)| columns.project(input.node, values)).collect())
}

/// A quoted literal in a select list takes its type from where its column is used.
pub fn literal_behind(output: &Output, position: usize) -> Option<Expression> {
    let Operator::Map(added) = &output.node.operator else { return None };
    let (_, value) = added.iter().find(|(column, _)| *column == output.columns[position])?;
    (typing::is_untyped(value) && value.reads_nothing()).then(|| value.clone())
}

/// `kind` is `Semi` for `INTERSECT` and `Anti` for `EXCEPT`. With `ALL`, the nth copy of a row
/// matches only the nth copy on the other side.
pub fn intersect_or_except(
    columns: &mut Columns,
    mut left: Output,
    kind: JoinKind,
    mut right: Output,
    all: bool,
) -> Output {
    let result = left.columns.clone();
    if all {
        for side in [&mut left, &mut right] {
            let copy = columns.number_rows(&mut side.node, side.columns.clone(), Vec::new());
            side.columns.push(copy);
        }
    } else {
        left.node = left.node.distinct(&left.columns);
    }
    let pairs = columns.values(&left.columns).into_iter().zip(columns.values(&right.columns));
    let conditions = pairs.map(|(left, right)| scalar::not_distinct(left, right)).collect();
    Output { node: left.node.join(kind, right.node, conditions), columns: result }
}

/// The first row, by `order`, for each value of `keys`.
pub fn distinct_on(columns: &mut Columns, mut node: Node, keys: Vec<Column>, order: &[SortKey]) -> Node {
    let order = order.iter().filter(|key| !keys.contains(&Column(key.column))).copied().collect();
    let number = columns.number_rows(&mut node, keys, order);
    node.filter(vec![scalar::equal(columns.value(number), scalar::bigint(1))])
}

/// The first `count` rows of a sorted node, and those that tie with the last of them.
pub fn with_ties(columns: &mut Columns, mut node: Node, count: u64) -> Node {
    let order = node.order().to_vec();
    let rank = columns.rank_rows("rank", &mut node, Vec::new(), order.clone());
    node.filter(vec![scalar::at_most(columns.value(rank), count)]).sort(order)
}
