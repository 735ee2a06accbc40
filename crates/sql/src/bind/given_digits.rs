//! Decides whether a value may be rounded for a column whose scale is of unknown origin.
//!
//! Such a column rounds a quotient, which no column could hold. It refuses digits that somebody gave, and those of
//! their products, as it must if its scale was inferred.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::FROM_STORED_QUOTIENT;
use crossdock_plan::BinaryOperator::{Divide, Multiply};
use crossdock_plan::{
    Assignment, Expression, ExpressionKind, Rounds, WindowFunction, has_part, has_quotients, innermost,
};

use crate::tree::{Column, Operator, Output, Scalar, Source, Tree};
use crate::typing::numeric;

/// How `value` is assigned to `column`. `input` has the columns that the value reads, if there are any.
pub(super) fn assignment(
    tree: &Tree,
    input: Option<&Output>,
    value: &Expression,
    column: &Assignment,
) -> Assignment {
    let rounds = match column.rounds {
        Rounds::Computed if may_exceed(tree, input, value, &column.data_type) => Rounds::Nothing,
        // Some rows of such a value may be products of given digits.
        Rounds::Computed if has_quotients(&value.data_type) => Rounds::Quotients,
        Rounds::Computed => Rounds::Everything,
        settled => settled,
    };
    Assignment { rounds, ..column.clone() }
}

/// Whether `value` may have more places than `target`, other than through a quotient or a product of inexact values.
fn may_exceed(tree: &Tree, input: Option<&Output>, value: &Expression, target: &DataType) -> bool {
    let &DataType::Decimal128(_, scale) = innermost(target) else { return true };
    let has_more_places = |part: &DataType| match *part {
        DataType::Decimal128(_, places) => places > scale,
        DataType::Null | DataType::Boolean | DataType::List(_) => false,
        _ => !part.is_integer(),
    };
    let mut definitions = input.map(|input| definitions(tree, input)).unwrap_or_default();
    let mut pending = vec![value.clone()];
    while let Some(value) = pending.pop() {
        let adds_places = matches!(value.kind, ExpressionKind::Binary(Multiply | Divide));
        let is_stored_quotient =
            matches!(&value.kind, ExpressionKind::Call { function, .. } if function == FROM_STORED_QUOTIENT);
        let is_computed = is_stored_quotient || adds_places && numeric::is_inexact(&value.data_type);
        let is_null = value.as_literal().is_some_and(|literal| literal.is_null());
        if is_computed || is_null || !has_part(&value.data_type, &has_more_places) {
            continue;
        }
        match value.identity().and_then(|column| definitions.get_mut(&column)) {
            Some(sources) => pending.append(sources),
            None if adds_places || value.operands.is_empty() => return true,
            None => pending.extend(value.operands),
        }
    }
    false
}

/// The values that each column of the query is made from. A column of a table or of `VALUES` has none.
fn definitions(tree: &Tree, result: &Output) -> HashMap<Column, Vec<Expression>> {
    let values_of = |columns: &[Column]| columns.iter().map(|&column| tree.columns.value(column)).collect();
    let mut found = HashMap::new();
    for node in tree.outputs().chain([result]).flat_map(|output| output.node.nodes()) {
        match &node.operator {
            Operator::Read { source: Source::Shared(id), columns } => {
                let shared = &tree.shared[id.0].output.columns;
                found.extend(columns.iter().map(|&(column, place)| (column, values_of(&[shared[place]]))));
            }
            Operator::Map(values) | Operator::Unnest(values) => {
                found.extend(values.iter().map(|(column, value)| (*column, vec![value.clone()])));
            }
            Operator::Union(columns) => {
                found.extend(columns.iter().map(|(column, inputs)| (*column, values_of(inputs))));
            }
            Operator::Aggregate { calls, .. } => {
                found.extend(calls.iter().map(|(column, call)| (*column, call.arguments.clone())));
            }
            Operator::Window { calls, .. } => {
                found.extend(calls.iter().map(|(column, call)| match &call.function {
                    WindowFunction::Aggregate(call) => (*column, call.arguments.clone()),
                    WindowFunction::Positional { arguments, .. } => (*column, arguments.clone()),
                }));
            }
            _ => {}
        }
    }
    found
}
