//! `PIVOT`, which turns values into columns, and `UNPIVOT`, which turns columns into values.

use crossdock_plan::{AggregateCall, BinaryOperator, Expression};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;
use sqlparser::ast::{self, ExprWithAlias};

use super::column_names::column_name;
use super::scope::{Clause, FromItem, Level};
use super::{Binder, Named, refuse, stars};
use crate::tree::{ColumnSet, Operator, Output, Scalar, scalar};
use crate::typing::{self, TEXT, operators};
use crate::{identifier, limits};

impl Binder<'_> {
    /// Groups by every column that the clause does not name, and computes each aggregate once for each value.
    pub(super) fn pivot(
        &mut self,
        table: FromItem,
        aggregates: &[ExprWithAlias],
        key: &ast::Expr,
        values: &[ExprWithAlias],
    ) -> Result<Named> {
        if aggregates.len() * values.len() > limits::MAX_SELECTED_COLUMNS {
            return Err(limits::too_large());
        }
        let ((results, key, choices), level) =
            self.in_level(Level::new(table.fields, Clause::Grouped("PIVOT")), |binder| {
                let results = binder.values(aggregates.iter().map(|aggregate| &aggregate.expr))?;
                binder.in_clause(Clause::Plain("PIVOT"), |binder| {
                    Ok((results, binder.value(key)?, binder.values(values.iter().map(|value| &value.expr))?))
                })
            })?;
        refuse([(!level.pending.is_empty(), "a subquery or an ordered aggregate in PIVOT")])?;
        let call_of = |result: &Expression| {
            level.aggregates.iter().find(|(column, _)| result.identity() == Some(*column))
        };
        let calls = results.iter().map(call_of).collect::<Option<Vec<_>>>();
        let calls =
            calls.ok_or_else(|| ErrorKind::Grouping.with("PIVOT needs calls of aggregate functions"))?;
        let mut used: ColumnSet =
            Operator::Aggregate { keys: Vec::new(), calls: level.aggregates.clone() }.reads();
        key.add_reads(&mut used);
        let kept = level.fields.iter().filter(|field| !field.is_merged && !field.value.reads_some_of(&used));
        let inferred_scans = stars::scans_of(&level.fields);
        self.stars.note_whole_use(&inferred_scans);
        let mut modifiers = kept.clone().map(|field| field.modifier).collect_vec();
        let (mut names, keys): (Vec<_>, Vec<_>) =
            kept.map(|field| (field.name.clone(), field.value.clone())).unzip();
        let Output { node, columns: keys } = self.tree.columns.project(table.node, keys);

        let mut spread = Vec::new();
        for (choice, written) in choices.into_iter().zip(values) {
            let is_chosen = operators::binary(key.clone(), BinaryOperator::IsNotDistinctFrom, choice)?;
            for ((_, call), aggregate) in calls.iter().zip(aggregates) {
                let filter = Some(scalar::all([is_chosen.clone()].into_iter().chain(call.filter.clone())));
                spread.push((
                    self.tree.columns.add(call.data_type.clone()),
                    AggregateCall { filter, ..call.clone() },
                ));
                let suffix = (aggregates.len() > 1 || aggregate.alias.is_some()).then(|| label(aggregate));
                names.push([label(written)].into_iter().chain(suffix).join("_"));
            }
        }
        modifiers.resize(names.len(), None);
        let columns = keys.iter().copied().chain(spread.iter().map(|(column, _)| *column)).collect();
        Ok(Named {
            output: Output { node: node.aggregate(&keys, spread), columns },
            names,
            modifiers,
            inferred_scans,
        })
    }

    /// Repeats each row once for each of `columns`, with that column's name and value under the two `new_names`.
    pub(super) fn unpivot(
        &mut self,
        table: FromItem,
        columns: &[ExprWithAlias],
        new_names: [String; 2],
        keeps_nulls: bool,
    ) -> Result<Named> {
        let (values, level) = self
            .in_level(Level::new(table.fields, Clause::Plain("UNPIVOT")), |binder| {
                binder.values(columns.iter().map(|column| &column.expr))
            })?;
        refuse([(!level.pending.is_empty(), "a subquery in UNPIVOT")])?;
        let used: ColumnSet = values.iter().flat_map(Scalar::reads).collect();
        let values = typing::unify(values, "UNPIVOT")?;
        let name = self.tree.columns.add(TEXT);
        let value = self.tree.columns.add(values[0].data_type.clone());
        let labels = columns.iter().map(|column| scalar::text(label(column))).collect();
        let has_value = (!keeps_nulls).then(|| scalar::is_not_null(self.tree.columns.value(value)));
        let node = table.node.under(Operator::Expand(vec![(name, labels), (value, values)]));
        let inferred_scans = stars::scans_of(&level.fields);
        let kept =
            level.fields.into_iter().filter(|field| !field.is_merged && !field.value.reads_some_of(&used));
        let modifiers = kept.clone().map(|field| field.modifier).chain([None, None]).collect();
        let added = new_names.into_iter().zip(self.tree.columns.values(&[name, value]));
        let (names, values): (Vec<_>, Vec<_>) =
            kept.map(|field| (field.name, field.value)).chain(added).unzip();
        Ok(Named {
            output: self.tree.columns.project(node.filter(has_value.into_iter().collect()), values),
            names,
            modifiers,
            inferred_scans,
        })
    }
}

fn label(item: &ExprWithAlias) -> String {
    match (&item.alias, &item.expr) {
        (Some(alias), _) => identifier(alias),
        (None, ast::Expr::Value(literal)) => {
            literal.clone().into_string().unwrap_or_else(|| literal.to_string())
        }
        (None, value) => column_name(value),
    }
}
