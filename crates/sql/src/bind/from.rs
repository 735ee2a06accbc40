//! The `FROM` clause: tables, views, subqueries and the joins between them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{AsOf, BinaryOperator, Expression, JoinKind, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;
use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::scope::{self, Clause, Field, FromItem, Level, has_table, rename_columns};
use super::{Binder, Named, unsupported};
use crate::references::{name_parts, requested_version};
use crate::sugar::pending::Pending;

use crate::tree::{Node, Source, StoredTable, scalar};
use crate::typing::{self, operators};
use crate::{Table, identifier, parse, table_name};

/// Throughout, `lateral` holds the fields of the items to the left.
impl Binder<'_> {
    pub(super) fn tables(&mut self, items: &[ast::TableWithJoins]) -> Result<FromItem> {
        let Some((first, others)) = items.split_first() else { return Ok(FromItem::default()) };
        others.iter().try_fold(self.joined(first, &[])?, |left, item| {
            let right = self.joined(item, &[&left.fields])?;
            self.within(item, |binder| binder.join(left, JoinKind::Inner, right, &JoinConstraint::None))
        })
    }

    fn joined(&mut self, item: &ast::TableWithJoins, lateral: &[&[Field]]) -> Result<FromItem> {
        item.joins.iter().try_fold(self.factor(&item.relation, lateral)?, |left, join| {
            self.within(join, |binder| {
                let (kind, constraint) = match &join.join_operator {
                    JoinOperator::Inner(on) => (JoinKind::Inner, on),
                    JoinOperator::Left(on) => (JoinKind::Left, on),
                    JoinOperator::Right(on) => (JoinKind::Right, on),
                    JoinOperator::FullOuter(on) => (JoinKind::Full, on),
                    JoinOperator::CrossJoin(on) => (JoinKind::Inner, on),
                    _ => return Err(unsupported(join.to_string().trim())),
                };
                let right = binder.factor(&join.relation, &[lateral, &[&left.fields]].concat())?;
                binder.join(left, kind, right, constraint)
            })
        })
    }

    fn factor(&mut self, factor: &TableFactor, lateral: &[&[Field]]) -> Result<FromItem> {
        self.within(factor, |binder| {
            binder.count_clause()?;
            let beside = || Level::new(lateral.concat(), Clause::Plain("functions in FROM"));
            let (item, alias) = match factor {
                TableFactor::Table { args: Some(_), sample: Some(_), .. } => {
                    return Err(unsupported("TABLESAMPLE of a function"));
                }
                TableFactor::Table { name, alias, args: Some(call), with_ordinality, .. } => {
                    (binder.table_function(name, &call.args, *with_ordinality, alias, beside())?, alias)
                }
                TableFactor::Table { name, alias, version, sample, .. } => {
                    let table = binder.table(name, requested_version(version)?)?;
                    (binder.sampled(table, sample)?, alias)
                }
                TableFactor::Derived { lateral: is_lateral, subquery, alias, sample: None } => {
                    let result = if *is_lateral {
                        binder.in_level(beside(), |binder| binder.query(subquery))?.0
                    } else {
                        binder.query(subquery)?
                    };
                    (binder.as_from_item(result, None), alias)
                }
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    return binder.joined(table_with_joins, lateral);
                }
                TableFactor::NestedJoin { table_with_joins, alias } => {
                    (binder.joined(table_with_joins, lateral)?, alias)
                }
                _ => return Err(unsupported(format!("{factor} in FROM"))),
            };
            Ok(binder.with_presence(aliased(item, alias)?))
        })
    }

    fn table(&mut self, name: &ast::ObjectName, version: Option<AsOf>) -> Result<FromItem> {
        let reference = TableRef { version, ..table_name(name)? };
        let label = Some(reference.name.clone());
        if name.0.len() == 1
            && reference.version.is_none()
            && let Some(result) = self.common_table(&reference.name)?
        {
            return Ok(self.as_from_item(result, label));
        }
        let missing = || {
            ErrorKind::UndefinedTable
                .with(format!("relation \"{}\" does not exist", name_parts(name).join(".")))
        };
        let result = match self.context.tables.get(&reference).ok_or_else(missing)? {
            Table::Stored { columns, statistics, files } => {
                let table = StoredTable {
                    name: reference,
                    columns: columns.clone(),
                    statistics: statistics.clone(),
                    files: files.clone(),
                };
                let output = self.tree.columns.read(
                    Source::Table(Arc::new(table)),
                    columns.iter().map(|column| column.data_type.clone()),
                );
                Named { output, names: columns.iter().map(|column| column.name.clone()).collect() }
            }
            Table::Rows(rows) => {
                let types = rows.columns().iter().map(|column| column.data_type().clone());
                let names = rows.schema_ref().fields().iter().map(|field| field.name().clone()).collect();
                Named { output: self.tree.columns.read(Source::Rows(rows.clone()), types), names }
            }
            Table::View(text) => self.view(text)?,
        };
        Ok(self.as_from_item(result, label))
    }

    /// Both of PostgreSQL's methods keep each row by itself here.
    fn sampled(&mut self, table: FromItem, sample: &Option<ast::TableSampleKind>) -> Result<FromItem> {
        use ast::TableSampleKind::{AfterTableAlias, BeforeTableAlias};
        let Some(AfterTableAlias(sample) | BeforeTableAlias(sample)) = sample else { return Ok(table) };
        let ast::TableSample {
            quantity: Some(ast::TableSampleQuantity { value, unit: None, .. }),
            seed: None,
            ..
        } = &**sample
        else {
            return Err(unsupported(sample));
        };
        let (percent, _) = self
            .in_level(Level::new(Vec::new(), Clause::Plain("TABLESAMPLE")), |binder| binder.value(value))?;
        let share = match self.constant(typing::assign(percent, &DataType::Float64)?, "TABLESAMPLE")? {
            ScalarValue::Float64(Some(percent @ 0.0..=100.0)) => ScalarValue::from(percent / 100.0),
            unknown if self.untyped.is_some() => unknown,
            _ => return Err(ErrorKind::InvalidArgument.with("sample percentage must be between 0 and 100")),
        };
        let is_kept = Expression::predicate(
            typing::calls::scalar_call("random", Vec::new())?,
            BinaryOperator::Less,
            Expression::literal(share),
        );
        Ok(FromItem { node: table.node.filter(vec![is_kept]), ..table })
    }

    /// A view sees nothing of the query that reads it.
    fn view(&mut self, text: &str) -> Result<Named> {
        let statements = parse(text)?;
        let query = statements
            .first()
            .and_then(crate::Statement::query)
            .ok_or_else(|| ErrorKind::Corrupt.with("a view's text is not a query"))?;
        self.note_row_names(query);
        use std::mem::take;
        let outer = (
            std::mem::replace(&mut self.is_in_view, true),
            take(&mut self.levels),
            take(&mut self.common_tables),
            take(&mut self.parameters),
        );
        let result = self.query(query);
        (self.is_in_view, self.levels, self.common_tables, self.parameters) = outer;
        result
    }

    fn join(
        &mut self,
        mut left: FromItem,
        kind: JoinKind,
        mut right: FromItem,
        constraint: &JoinConstraint,
    ) -> Result<FromItem> {
        if let Some(table) = right
            .fields
            .iter()
            .filter_map(|field| field.table.as_deref())
            .dedup()
            .find(|table| has_table(&left.fields, table))
        {
            return Err(repeated_table(table));
        }
        if matches!(kind, JoinKind::Right | JoinKind::Full)
            && !right.node.free().is_disjoint(&left.node.defined())
        {
            return Err(ErrorKind::UndefinedTable
                .with("the combining JOIN type must be INNER or LEFT for a LATERAL reference"));
        }
        let (shared_names, alias) = shared_names(constraint, &left.fields, &right.fields);
        let merged =
            shared_names.into_iter().map(|name| merge(name, &mut left.fields, kind, &mut right.fields));
        let (mut merged, conditions): (Vec<Field>, Vec<Expression>) =
            merged.collect::<Result<Vec<_>>>()?.into_iter().unzip();
        left.fields.append(&mut right.fields);
        if let JoinConstraint::On(condition) = constraint {
            let level = Level::new(left.fields, Clause::Plain("JOIN conditions"));
            let (condition, level) = self.in_level(level, |binder| binder.condition(condition, "JOIN/ON"))?;
            return Ok(FromItem {
                node: join_on(left.node, kind, right.node, condition, level.pending)?,
                fields: level.fields,
            });
        }
        let mut node = left.node.join(kind, right.node, conditions);
        // Otherwise each is a column of one side, perhaps cast, and is grouped whenever that column is.
        if kind == JoinKind::Full {
            let columns =
                self.tree.columns.compute(&mut node, merged.iter().map(|field| field.value.clone()));
            merged
                .iter_mut()
                .zip(columns)
                .for_each(|(field, column)| field.value = self.tree.columns.value(column));
        }
        if let Some(alias) = alias {
            if has_table(&left.fields, &alias) {
                return Err(repeated_table(&alias));
            }
            let under_alias =
                |field: &Field| Field { table: Some(alias.clone()), is_merged: true, ..field.clone() };
            left.fields.extend(merged.iter().map(under_alias));
        }
        merged.append(&mut left.fields);
        Ok(FromItem { node, fields: merged })
    }
}

fn repeated_table(table: &str) -> Error {
    ErrorKind::AmbiguousColumn.with(format!("table name \"{table}\" specified more than once"))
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

fn aliased(mut item: FromItem, alias: &Option<ast::TableAlias>) -> Result<FromItem> {
    if let Some(alias) = alias {
        item.fields.retain(|field| !field.is_merged);
        item.fields.iter_mut().for_each(|field| field.table = Some(identifier(&alias.name)));
        rename_columns(item.fields.iter_mut().map(|field| &mut field.name), alias)?;
    }
    Ok(item)
}

/// The one field that `USING (name)` makes of two, and the condition that they be equal.
fn merge(
    name: String,
    left: &mut [Field],
    kind: JoinKind,
    right: &mut [Field],
) -> Result<(Field, Expression)> {
    let mut values = Vec::new();
    for (fields, side) in [(left, "left"), (right, "right")] {
        let missing = || {
            ErrorKind::UndefinedColumn
                .with(format!("column \"{name}\" specified in USING clause does not exist in {side} table"))
        };
        values.push(scope::find(fields, None, &name)?.ok_or_else(missing)?.value.clone());
        fields.iter_mut().for_each(|field| field.is_merged |= field.name == name);
    }
    let mut merged = typing::unify(values.clone(), "JOIN/USING")?;
    let (left, right) = (merged.remove(0), merged.remove(0));
    let condition = operators::binary(values.remove(0), BinaryOperator::Equal, values.remove(0))?;
    let value = match kind {
        JoinKind::Right => right,
        JoinKind::Full => scalar::coalesce(left, right),
        _ => left,
    };
    Ok((Field { table: None, name, value, is_merged: false, presence: None }, condition))
}

/// A subquery in an outer join's condition is joined to the side that it reads. If it reads both,
/// the condition becomes a filter on the optional side, which is then lateral.
fn join_on(
    left: Node,
    kind: JoinKind,
    right: Node,
    condition: Expression,
    mut pending: Pending,
) -> Result<Node> {
    match kind {
        _ if pending.is_empty() => Ok(left.join(kind, right, vec![condition])),
        JoinKind::Inner => Ok(pending.filter(left.join(kind, right, Vec::new()), condition)),
        JoinKind::Right => join_on(right, JoinKind::Left, left, condition, pending),
        _ => {
            let left = pending.apply_without(left, right.defined());
            let right = pending.apply_without(right, left.defined());
            match kind {
                _ if pending.is_empty() => Ok(left.join(kind, right, vec![condition])),
                JoinKind::Left => Ok(left.join(kind, pending.filter(right, condition), Vec::new())),
                _ => Err(unsupported("a subquery that reads both sides of a FULL JOIN")),
            }
        }
    }
}
