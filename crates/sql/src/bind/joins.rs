//! Joins: their conditions, the columns that `USING` merges, and the names that their two sides may share.

use crossdock_plan::{BinaryOperator, Expression, JoinKind};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;
use sqlparser::ast::{self, JoinConstraint, JoinOperator};

use super::scope::{self, Clause, Field, FromItem, Level};
use super::{Binder, refuse, unsupported};
use crate::references::name_parts;
use crate::sugar::{as_of, pending::Pending};
use crate::syntax::Modifier;
use crate::tree::{Columns, Node, Operator, scalar};
use crate::typing::operators;

impl Binder<'_> {
    pub(super) fn join(
        &mut self,
        mut left: FromItem,
        operator: &JoinOperator,
        mut right: FromItem,
    ) -> Result<FromItem> {
        let (kind, constraint, nearest) = parts_of(operator)?;
        check_tables_differ(&left.fields, &right.fields)?;
        if matches!(kind, JoinKind::Right | JoinKind::Full) && is_lateral(&left.node, &right.node) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(ErrorKind::UndefinedTable.with(message));
        }
        let (shared_names, alias) = shared_names(constraint, &left.fields, &right.fields);
        // The times of an `ASOF JOIN` differ, and the left one is shown.
        let shown = if nearest.is_some() { JoinKind::Left } else { kind };
        let merged = shared_names
            .into_iter()
            .map(|name| merge(self, name, &mut left.fields, shown, &mut right.fields));
        let (mut merged, mut conditions): (Vec<Field>, Vec<Expression>) =
            merged.collect::<Result<Vec<_>>>()?.into_iter().unzip();
        left.fields.append(&mut right.fields);
        let written =
            nearest.into_iter().chain(if let JoinConstraint::On(on) = constraint { Some(on) } else { None });
        let (written, Level { mut fields, pending, .. }) =
            self.in_level(Level::new(left.fields, Clause::Plain("JOIN conditions")), |binder| {
                written.map(|condition| binder.condition(condition, "JOIN/ON")).collect::<Result<Vec<_>>>()
            })?;
        // The elements of a row's array stay together, and in their order.
        let mut order = Vec::new();
        if gives_elements(&right.node) && is_lateral(&left.node, &right.node) {
            order = self.tree.columns.total_order(&mut left.node);
            order.extend(right.node.order());
        }
        let node = if nearest.is_some() {
            refuse([(
                !pending.is_empty() || is_lateral(&left.node, &right.node),
                "a subquery or LATERAL in an ASOF JOIN",
            )])?;
            // DuckDB takes the last column of `USING` for the time.
            if let Some(time) = conditions.last_mut().filter(|_| written[0].as_literal().is_some()) {
                time.kind = crossdock_plan::ExpressionKind::Binary(BinaryOperator::GreaterOrEqual);
            }
            conditions.extend(written);
            as_of::join(&mut self.tree.columns, [left.node, right.node], conditions, kind == JoinKind::Left)?
        } else if let Some(condition) = written.into_iter().next() {
            join_on(&mut self.tree.columns, left.node, kind, right.node, condition, pending)?
        } else {
            left.node.join(kind, right.node, conditions)
        };
        if let Some(alias) = alias {
            let under_alias =
                |field: &Field| Field { table: Some(alias.clone()), is_merged: true, ..field.clone() };
            let aliased = merged.iter().map(under_alias).collect_vec();
            check_tables_differ(&fields, &aliased)?;
            fields.extend(aliased);
        }
        merged.append(&mut fields);
        Ok(FromItem { node: node.sort(order), fields: merged })
    }
}

/// The kind of a join, its constraint, and for an `ASOF JOIN` its `MATCH_CONDITION`.
fn parts_of(operator: &JoinOperator) -> Result<(JoinKind, &JoinConstraint, Option<&ast::Expr>)> {
    Ok(match operator {
        JoinOperator::Join(on) | JoinOperator::Inner(on) | JoinOperator::CrossJoin(on) => {
            (JoinKind::Inner, on, None)
        }
        JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinKind::Left, on, None),
        JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinKind::Right, on, None),
        JoinOperator::FullOuter(on) => (JoinKind::Full, on, None),
        JoinOperator::AsOf { match_condition, constraint } => match Modifier::Inner.strip(match_condition) {
            Some(condition) => (JoinKind::Inner, constraint, Some(condition)),
            None => (JoinKind::Left, constraint, Some(match_condition)),
        },
        _ => return Err(unsupported("this kind of join")),
    })
}

/// Whether `node` is a set-returning function.
fn gives_elements(node: &Node) -> bool {
    let is_part =
        |node: &Node| matches!(node.operator, Operator::Map(_) | Operator::Sort(_) | Operator::Unnest(_));
    !node.order().is_empty() && node.nodes().all(|node| is_part(node) || *node == Node::default())
}

fn is_lateral(left: &Node, right: &Node) -> bool {
    !right.free().is_disjoint(&left.defined())
}

/// Two tables may have one name only if they are in different schemas, and neither is named by an alias.
fn check_tables_differ(left: &[Field], right: &[Field]) -> Result<()> {
    let tables = right.iter().filter_map(|field| Some((field.table.as_ref()?, &field.schema)));
    for (table, schema) in tables.dedup() {
        let is_same = |other: &Field| other.schema == *schema || other.schema.is_empty() || schema.is_empty();
        if left.iter().any(|other| other.table.as_ref() == Some(table) && is_same(other)) {
            return Err(
                ErrorKind::AmbiguousColumn.with(format!("table name \"{table}\" specified more than once"))
            );
        }
    }
    Ok(())
}

/// The names of the columns that a join merges, and the alias under which they are to be found too.
fn shared_names(
    constraint: &JoinConstraint,
    left: &[Field],
    right: &[Field],
) -> (Vec<String>, Option<String>) {
    match constraint {
        JoinConstraint::Using(names) => {
            let mut parts = names.iter().map(name_parts).collect_vec();
            let names = parts.iter_mut().filter_map(Vec::pop).collect();
            (names, parts.into_iter().flatten().next())
        }
        JoinConstraint::Natural => {
            let in_both = |field: &&Field| {
                !field.is_merged && right.iter().any(|other| !other.is_merged && other.name == field.name)
            };
            (left.iter().filter(in_both).map(|field| field.name.clone()).collect(), None)
        }
        JoinConstraint::On(_) | JoinConstraint::None => (Vec::new(), None),
    }
}

/// The one field that `USING (name)` makes of two, and the condition that they be equal.
fn merge(
    binder: &Binder,
    name: String,
    left: &mut [Field],
    kind: JoinKind,
    right: &mut [Field],
) -> Result<(Field, Expression)> {
    let take = |fields: &mut [Field], side| -> Result<Field> {
        let missing = || {
            ErrorKind::UndefinedColumn
                .with(format!("column \"{name}\" specified in USING clause does not exist in {side} table"))
        };
        let found = scope::find(fields, &name)?.ok_or_else(missing)?.clone();
        fields.iter_mut().for_each(|field| field.is_merged |= field.name == name);
        Ok(found)
    };
    let sides = [take(left, "left")?, take(right, "right")?];
    let types = sides.each_ref().map(Field::sql_type);
    let inferred_scans = super::stars::scans_of(&sides);
    let [left, right] = sides.map(|field| field.value);
    let mut merged = binder.unify(vec![left.clone(), right.clone()], "JOIN/USING")?;
    let value = match kind {
        JoinKind::Right => merged.remove(1),
        JoinKind::Full => scalar::coalesce(merged.remove(0), merged.remove(0)),
        // As in PostgreSQL, an inner join takes a side that needs no cast, if there is one.
        JoinKind::Inner if merged[0] != left && merged[1] == right => merged.remove(1),
        _ => merged.remove(0),
    };
    let modifier = binder.modifier_of_column(&types, &value.data_type);
    let compare = if binder.is_trino() { crate::trino::operators::compare } else { operators::binary };
    Ok((
        Field { modifier, inferred_scans, ..Field::new(name, value) },
        compare(left, BinaryOperator::Equal, right)?,
    ))
}

/// A subquery in an outer join's condition is joined to the side that it reads. If it reads both,
/// the condition becomes a filter on the optional side, which is then lateral.
fn join_on(
    columns: &mut Columns,
    mut left: Node,
    kind: JoinKind,
    right: Node,
    condition: Expression,
    mut pending: Pending,
) -> Result<Node> {
    match kind {
        _ if pending.is_empty() => Ok(left.join(kind, right, vec![condition])),
        JoinKind::Inner => Ok(pending.filter(columns, left.join(kind, right, Vec::new()), condition)),
        JoinKind::Right => join_on(columns, right, JoinKind::Left, left, condition, pending),
        JoinKind::Left if pending.draws_for_each_row() => {
            // Each pair needs a draw of its own, so the right side is made lateral even if it reads nothing else.
            let is_there = columns.compute(&mut left, [scalar::boolean(true)])[0];
            let right = right.filter(vec![columns.value(is_there)]);
            Ok(left.join(kind, pending.filter(columns, right, condition), Vec::new()))
        }
        _ if pending.draws_for_each_row() => {
            Err(unsupported("this use of a random value in the condition of a FULL JOIN"))
        }
        _ => {
            let left = pending.apply_without(left, right.defined());
            let right = pending.apply_without(right, left.defined());
            match kind {
                _ if pending.is_empty() => Ok(left.join(kind, right, vec![condition])),
                JoinKind::Left => Ok(left.join(kind, pending.filter(columns, right, condition), Vec::new())),
                _ => Err(unsupported("a subquery that reads both sides of a FULL JOIN")),
            }
        }
    }
}
