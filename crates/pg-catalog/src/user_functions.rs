//! Recognises a question about users' functions, of which there are none: `pg_proc` holds only those of `pg_catalog`.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use crossdock_sql::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, Select, TableFactor, VisitMut, VisitorMut,
};
use crossdock_sql::identifier;

use super::SCHEMAS;
use super::syntax::local_name;

/// Renames each `pg_proc` whose rows are all ruled out to `_user_functions`, which stands for no rows.
pub(super) fn mark_as_empty(statement: &mut ast::Statement) {
    let Continue(()) = statement.visit(&mut Marker);
}

struct Marker;

impl VisitorMut for Marker {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let aliases_of = |table| factors(select).filter_map(move |factor| alias_of(factor, table));
        let is_ruled_out = |functions: &String| {
            compares_result_type(select, functions)
                || aliases_of("pg_namespace").any(|schemas| rules_out_built_ins(select, functions, &schemas))
        };
        let empty: Vec<_> = aliases_of("pg_proc").filter(is_ruled_out).collect();
        for from in &mut select.from {
            for factor in from.joins.iter_mut().map(|join| &mut join.relation).chain([&mut from.relation]) {
                if alias_of(factor, "pg_proc").is_some_and(|alias| empty.contains(&alias))
                    && let TableFactor::Table { name, .. } = factor
                {
                    *name = Vec::from([SCHEMAS[0], "_user_functions"].map(ast::Ident::new)).into();
                }
            }
        }
        Continue(())
    }
}

fn factors(select: &Select) -> impl Iterator<Item = &TableFactor> {
    select.from.iter().flat_map(|from| from.joins.iter().map(|join| &join.relation).chain([&from.relation]))
}

/// `None` unless `factor` is the catalog's `table`, with an alias.
fn alias_of(factor: &TableFactor, table: &str) -> Option<String> {
    let TableFactor::Table { name, alias: Some(alias), args: None, .. } = factor else { return None };
    (local_name(name)? == table && alias.columns.is_empty()).then(|| identifier(&alias.name))
}

/// No comparison holds for `prorettype`, which is null for every function here.
fn compares_result_type(select: &Select, functions: &str) -> bool {
    select.selection.iter().flat_map(conjuncts).any(|filter| {
        matches!(filter, Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, .. }
            if is_column(left, functions, "prorettype"))
    })
}

/// Whether each function is joined to its schema, and `WHERE` then asks for another schema than `pg_catalog`.
fn rules_out_built_ins(select: &Select, functions: &str, schemas: &str) -> bool {
    let filters: Vec<_> = select.selection.iter().flat_map(conjuncts).collect();
    let joins = select.from.iter().flat_map(|from| &from.joins).filter(|join| {
        alias_of(&join.relation, "pg_proc").is_some_and(|alias| alias == functions)
            || alias_of(&join.relation, "pg_namespace").is_some_and(|alias| alias == schemas)
    });
    let join_conditions = joins.flat_map(|join| match &join.join_operator {
        JoinOperator::Join(JoinConstraint::On(condition))
        | JoinOperator::Inner(JoinConstraint::On(condition))
        | JoinOperator::Left(JoinConstraint::On(condition))
        | JoinOperator::LeftOuter(JoinConstraint::On(condition)) => conjuncts(condition),
        _ => Vec::new(),
    });
    let is_link = |condition: &Expr| {
        let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = condition else { return false };
        [(left, right), (right, left)]
            .iter()
            .any(|(key, other)| is_column(key, schemas, "oid") && is_column(other, functions, "pronamespace"))
    };
    filters.iter().any(|filter| excludes_own_schema(filter, schemas))
        && join_conditions.chain(filters).any(is_link)
}

fn excludes_own_schema(condition: &Expr, schemas: &str) -> bool {
    let (name, listed, is_negated) = match condition {
        Expr::BinaryOp { left, op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq), right } => {
            (left, std::slice::from_ref(&**right), *op == BinaryOperator::NotEq)
        }
        Expr::InList { expr, list, negated } => (expr, &list[..], *negated),
        _ => return false,
    };
    let text = |item: &Expr| {
        if let Expr::Value(literal) = item { literal.value.clone().into_string() } else { None }
    };
    let listed: Option<Vec<_>> = listed.iter().map(text).collect();
    is_column(name, schemas, "nspname")
        && listed.is_some_and(|names| names.iter().any(|name| name == SCHEMAS[0]) == is_negated)
}

fn is_column(value: &Expr, table: &str, column: &str) -> bool {
    matches!(value, Expr::CompoundIdentifier(parts) if parts.iter().map(identifier).eq([table, column]))
}

fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    let (mut pending, mut found) = (vec![condition], Vec::new());
    while let Some(next) = pending.pop() {
        match next {
            Expr::Nested(inner) => pending.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => pending.extend([&**left, &**right]),
            _ => found.push(next),
        }
    }
    found
}
