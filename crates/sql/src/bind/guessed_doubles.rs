//! Stores a number from a text file with all its digits, even if its column was inferred as a double.
//!
//! Such a double prints as the file had it, but a cast to `numeric` would keep only 15 digits, as in PostgreSQL.

use std::collections::HashMap;

use crossdock_plan::{Assignment, Expression, ExpressionKind, FileFormat, Numeric};
use crossdock_protocol::Result;

use crate::tree::{Column, ColumnSet, Operator, Output, Scalar, Source, Tree, scalar};
use crate::typing::{TEXT, assign_to_column};

/// The columns of `result` and of its inputs that may hold such a double as it was read.
pub(super) fn find(tree: &Tree, result: &Output) -> ColumnSet {
    let mut pending = Vec::new();
    let mut copies: HashMap<Column, Vec<Column>> = HashMap::new();
    let mut add_copy =
        |from: &[Column], to| from.iter().for_each(|&from| copies.entry(from).or_default().push(to));
    for node in tree.outputs().chain([result]).flat_map(|output| output.node.nodes()) {
        match &node.operator {
            Operator::Read { source: Source::Table(table), columns }
                if table.files.format != FileFormat::Parquet =>
            {
                let is_guessed = |place: usize| {
                    table.columns[place].scan.is_inferred && table.columns[place].data_type.is_floating()
                };
                pending.extend(
                    columns.iter().filter(|(_, place)| is_guessed(*place)).map(|(column, _)| *column),
                );
            }
            Operator::Read { source: Source::Shared(id), columns } => {
                let shared = &tree.shared[id.0].output.columns;
                columns.iter().for_each(|&(column, place)| add_copy(&[shared[place]], column));
            }
            Operator::Map(values) => {
                values.iter().for_each(|(column, value)| add_copy(&choices_of(value), *column))
            }
            Operator::Union(columns) => columns.iter().for_each(|(column, inputs)| add_copy(inputs, *column)),
            _ => {}
        }
    }
    let mut found = ColumnSet::new();
    while let Some(column) = pending.pop() {
        found.insert(column);
        pending.extend(copies.remove(&column).unwrap_or_default());
    }
    found
}

/// The columns that `value` may give unchanged.
fn choices_of(value: &Expression) -> Vec<Column> {
    let chooses = match &value.kind {
        ExpressionKind::Call { function, .. } => function == "coalesce",
        kind => *kind == ExpressionKind::Case,
    };
    value.operands.iter().filter(|_| chooses).flat_map(choices_of).chain(value.identity()).collect()
}

/// As [`assign_to_column`], but a decimal gets all the digits of a double's text.
pub(super) fn assign(value: Expression, column: &Assignment) -> Result<Expression> {
    if !value.data_type.is_floating() || !column.data_type.is_decimal() {
        return assign_to_column(value, column);
    }
    assign_to_column(scalar::cast(scalar::cast(value, &TEXT), &Numeric::EXACT.data_type()), column)
}
