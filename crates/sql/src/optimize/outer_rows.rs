//! Keeps apart the outer rows that are equal, yet could get different answers from a subquery.
//!
//! Decorrelation runs a subquery once for each distinct value of what it reads. Here it is made to
//! read something that differs wherever its answer may.

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind, UnaryOperator};
use crossdock_protocol::Result;
use itertools::Itertools;

use super::decorrelate::{is_dependent, origin};
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, scalar};
use crate::typing::{INTERVAL, TEXT, calls};

/// Gives each outer row its own draws of the volatile functions in a correlated subquery.
pub fn separate_draws(mut node: Node, columns: &mut Columns) -> Result<Node> {
    node.inputs = node.inputs.into_iter().map(|input| separate_draws(input, columns)).try_collect()?;
    if is_dependent(&node) {
        issue_tickets(&mut node, columns)?;
    }
    Ok(node)
}

/// Each left row gets a random number, its ticket, which the right side's volatile calls then read.
/// A round of a recursion cannot be shared with its domain, so there equal rows share their draws.
fn issue_tickets(join: &mut Node, columns: &mut Columns) -> Result<()> {
    let is_volatile = |node: &Node| node.operator.expressions().into_iter().any(Expression::is_volatile);
    if join.reads_a_round() || !join.inputs[1].nodes().any(is_volatile) {
        return Ok(());
    }
    let (outer, ticket) = (join.inputs[0].defined(), columns.add(DataType::Float64));
    let has_ticket = scalar::is_not_null(columns.value(ticket));
    join.inputs[1] = join.inputs[1].take().rewrite(&mut |mut node| {
        if is_volatile(&node) && reads_some_of(&node, &outer) {
            node.operator.expressions_mut().into_iter().for_each(|value| draw_if(value, &has_ticket));
        }
        node
    });
    if join.inputs[1].free().contains(&ticket) {
        join.inputs[0] = join.inputs[0].take().map(vec![(ticket, calls::scalar_call("random", Vec::new())?)]);
    }
    Ok(())
}

fn reads_some_of(node: &Node, columns: &ColumnSet) -> bool {
    node.nodes().any(|node| !node.operator.reads().is_disjoint(columns))
}

fn draw_if(value: &mut Expression, condition: &Expression) {
    match value.kind {
        ExpressionKind::Call { volatile: true, .. } => {
            *value = scalar::when(condition.clone(), value.clone(), scalar::null(&value.data_type));
        }
        _ => value.operands.iter_mut().for_each(|operand| draw_if(operand, condition)),
    }
}

/// A month equals 30 days, but they are not the same to add to a date, and 0 equals -0. As text they differ.
pub fn spell_out_variants(left: &mut Node, right: &mut Node, columns: &mut Columns) {
    for &column in right.free().intersection(&left.defined()) {
        let data_type = columns.type_of(column).clone();
        if data_type != INTERVAL && !data_type.is_floating() {
            continue;
        }
        let text = columns.add(TEXT);
        let spelled = scalar::cast(columns.value(text), &data_type);
        right.for_each_operator(&mut |operator| {
            operator.expressions_mut().into_iter().for_each(|value| replace(value, column, &spelled, false));
        });
        if right.free().contains(&text) {
            let origin = origin(left, &[column].into());
            *origin = origin.take().map(vec![(text, scalar::cast(columns.value(column), &TEXT))]);
        }
    }
}

/// Leaves alone what is only compared, which takes equal values alike.
fn replace(value: &mut Expression, column: Column, spelled: &Expression, is_compared: bool) {
    if value.identity() == Some(column) && !is_compared {
        *value = spelled.clone();
        return;
    }
    let is_compared = match value.kind {
        ExpressionKind::Binary(operator) if scalar::negated(operator).is_some() => true,
        ExpressionKind::InList | ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull) => {
            true
        }
        // The sign of a zero can change only the sign of another.
        ExpressionKind::Binary(_) | ExpressionKind::Unary(_) | ExpressionKind::Cast { .. } => {
            is_compared && value.data_type.is_floating()
        }
        _ => false,
    };
    value.operands.iter_mut().for_each(|operand| replace(operand, column, spelled, is_compared));
}

/// Gives `left` a digest of each array that `right` unnests, and returns the arrays with their digests. As a key,
/// an array would be copied for each of its own elements.
pub fn digest_arrays(
    left: &mut Node,
    right: &Node,
    outer: &[Column],
    columns: &mut Columns,
) -> Vec<(Column, Column)> {
    let unnests = right.nodes().filter(|node| matches!(node.operator, Operator::Unnest(_)));
    let unnested: ColumnSet = unnests.flat_map(|node| node.operator.reads()).collect();
    let mut digests = Vec::new();
    for &array in outer.iter().filter(|column| unnested.contains(column)) {
        if matches!(columns.type_of(array), DataType::List(element) if !element.data_type().is_nested()) {
            let text = scalar::cast(columns.value(array), &TEXT);
            let digest = scalar::call("sha256", vec![text], DataType::BinaryView);
            digests.push((array, columns.compute(origin(left, &[array].into()), [digest])[0]));
        }
    }
    digests
}
