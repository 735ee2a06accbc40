//! Keeps apart the outer rows that are equal, yet could get different answers from a subquery.
//!
//! Decorrelation runs a subquery once for each distinct value of what it reads. Here it is made to
//! read something that differs wherever its answer may.

use arrow::datatypes::DataType;
use crossdock_expression::EXACT_FORM;
use crossdock_keys::has_variants;
use crossdock_plan::{Expression, ExpressionKind};
use crossdock_protocol::Result;
use itertools::Itertools;

use super::decorrelate::{is_dependent, origin};
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, safety, scalar};
use crate::typing::calls;

/// Gives each outer row its own draws of the volatile functions in a correlated subquery.
pub fn separate_draws(mut node: Node, columns: &mut Columns) -> Result<Node> {
    node.inputs = node.inputs.into_iter().map(|input| separate_draws(input, columns)).try_collect()?;
    if is_dependent(&node) {
        issue_tickets(&mut node, columns)?;
    }
    Ok(node)
}

/// Each left row gets a number of its own, its ticket, which the right side's volatile calls then read. The
/// binder has taken out the subqueries that draw only once.
fn issue_tickets(join: &mut Node, columns: &mut Columns) -> Result<()> {
    if !join.inputs[1].is_volatile() {
        return Ok(());
    }
    let ticket = if join.reads_a_round() {
        // A round cannot be shared with its domain, but copies of it can be made to number their rows alike.
        let read = join.inputs[1].free().intersection(&join.inputs[0].defined()).copied().collect();
        columns.number_rows(origin(&mut join.inputs[0], &read), Vec::new(), Vec::new())
    } else {
        columns.compute(&mut join.inputs[0], [calls::scalar_call("random", Vec::new())?])[0]
    };
    let has_ticket = scalar::is_not_null(columns.value(ticket));
    join.inputs[1].for_each_operator(&mut |operator| {
        operator.expressions_mut().into_iter().for_each(|value| draw_if(value, &has_ticket));
    });
    Ok(())
}

fn draw_if(value: &mut Expression, condition: &Expression) {
    match value.kind {
        ExpressionKind::Call { volatile: true, .. } => {
            *value = scalar::when(condition.clone(), value.clone(), scalar::null(&value.data_type));
        }
        _ => value.operands.iter_mut().for_each(|operand| draw_if(operand, condition)),
    }
}

/// A month equals 30 days, but they are not the same to add to a date. Wherever `right` could tell such variants
/// apart, it is made to read the value's exact form too. Returns whether there was any such place.
pub fn separate_variants(left: &mut Node, right: &mut Node, columns: &mut Columns) -> bool {
    let mut has_separated = false;
    for &outer in right.free().intersection(&left.defined()) {
        if !has_variants(columns.type_of(outer)) {
            continue;
        }
        let form = columns.add(DataType::BinaryView);
        let has_form = scalar::is_not_null(columns.value(form));
        right.for_each_operator(&mut |operator| {
            for value in operator.expressions_mut() {
                safety::for_each_telling_read(value, &mut |column, read| {
                    if column == outer {
                        *read = scalar::when(has_form.clone(), read.clone(), scalar::null(&read.data_type));
                    }
                });
            }
        });
        if right.free().contains(&form) {
            let origin = origin(left, &[outer].into());
            *origin = origin.take().map(vec![(form, exact_form(columns.value(outer)))]);
            has_separated = true;
        }
    }
    has_separated
}

/// That of an array or a struct is a digest, since it may be large.
fn exact_form(value: Expression) -> Expression {
    let is_nested = value.data_type.is_nested();
    let form = scalar::call(EXACT_FORM, vec![value], DataType::BinaryView);
    if is_nested { scalar::call("sha256", vec![form], DataType::BinaryView) } else { form }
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
            let digest = exact_form(columns.value(array));
            digests.push((array, columns.compute(origin(left, &[array].into()), [digest])[0]));
        }
    }
    digests
}
