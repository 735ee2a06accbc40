//! `set_config(name, value, is_local)`, the function that changes a setting.
//!
//! Workers cannot change a session, so it is taken only where clients write it: as a whole item of a `SELECT`
//! that has no other clause. The item becomes its value. The setting changes before the query is bound if other items
//! follow, which must see the new value, and otherwise after. A query is bound under one set of settings, so items on
//! either side of a call are computed by a query each, in the statement's one snapshot.

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_pg_catalog::parameter_number;
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem};
use crossdock_sql::{StatementKind, identifier};
use datafusion_common::ScalarValue;
use futures::TryStreamExt;

use crate::statement::bare_select;
use crate::{Column, Rows, Session, Statement};

#[derive(Clone)]
pub(crate) struct Call {
    arguments: [Expr; 3],
    position: usize,
    precedes_other_items: bool,
    /// Whether an item that must not see the new value comes before it, and after any earlier call.
    follows_other_items: bool,
}

/// Takes the calls out of `statement`.
pub(crate) fn extract(statement: &mut crossdock_sql::Statement) -> Vec<Call> {
    let StatementKind::Sql(syntax) = &mut statement.kind else { return Vec::new() };
    let Some(ast::Statement::Query(query)) = Arc::get_mut(syntax) else { return Vec::new() };
    // Any other clause could leave the query without a row, and the call unmade.
    let is_bare = bare_select(query).is_some();
    let (ast::SetExpr::Select(select), true) = (&mut *query.body, is_bare) else { return Vec::new() };
    let is_other = |item: &SelectItem| call_in(item).is_none() && !is_constant(item);
    let others: Vec<_> = select.projection.iter().map(is_other).collect();
    let mut calls: Vec<Call> = Vec::new();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let Some((arguments, alias)) = call_in(item) else { continue };
        let precedes_other_items = others[position..].contains(&true);
        let follows_other_items =
            others[calls.last().map_or(0, |call| call.position)..position].contains(&true);
        let expr = cast_to(arguments[1].clone(), ast::DataType::Text);
        *item = SelectItem::ExprWithAlias { expr, alias };
        calls.push(Call { arguments, position, precedes_other_items, follows_other_items });
    }
    calls
}

/// No setting changes what it gives.
fn is_constant(item: &SelectItem) -> bool {
    matches!(
        item,
        SelectItem::UnnamedExpr(Expr::Value(_)) | SelectItem::ExprWithAlias { expr: Expr::Value(_), .. }
    )
}

/// Its arguments, and the name of its column.
fn call_in(item: &SelectItem) -> Option<([Expr; 3], ast::Ident)> {
    match item {
        SelectItem::UnnamedExpr(value) => Some((arguments(value)?, "set_config".into())),
        SelectItem::ExprWithAlias { expr, alias } => Some((arguments(expr)?, alias.clone())),
        _ => None,
    }
}

fn arguments(value: &Expr) -> Option<[Expr; 3]> {
    let Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = value else {
        return None;
    };
    name.0.last()?.as_ident().filter(|name| identifier(name) == "set_config")?;
    let plain = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
        _ => None,
    });
    plain.collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Session {
    pub(crate) async fn select_with_set_config(
        &mut self,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Rows> {
        // The block undoes the changes if the query fails, and ends those that are local.
        self.begin_implicit_block();
        let (early, late): (Vec<_>, Vec<_>) =
            statement.set_config.iter().partition(|call| call.precedes_other_items);
        let mut row = Vec::new();
        for call in early {
            if call.follows_other_items {
                row.extend(self.select_items(statement, row.len()..call.position, &parameters).await?);
            }
            self.apply_set_config(&[call], &parameters)?;
        }
        let rows = if row.is_empty() {
            self.select(statement, parameters.clone()).await?
        } else {
            row.extend(self.select_items(statement, row.len()..usize::MAX, &parameters).await?);
            let (columns, values): (Vec<_>, Vec<_>) = row.into_iter().unzip();
            let batch =
                batch_of(&schema_of(values.iter().map(|value| value.data_type().clone())), values, 1)?;
            Rows { columns, ..Rows::of_batch("SELECT", batch) }
        };
        self.apply_set_config(&late, &parameters).map(|()| rows)
    }

    /// The columns and the values of some of the items.
    async fn select_items(
        &self,
        statement: &Statement,
        positions: Range<usize>,
        parameters: &[ScalarValue],
    ) -> Result<Vec<(Column, ArrayRef)>> {
        let rows = self.select(&with_only(statement, &positions), parameters.to_vec()).await?;
        let columns = rows.columns.clone();
        let mut batches = rows.try_filter(|batch| ready(batch.num_rows() > 0));
        match (batches.try_next().await?, batches.try_next().await?) {
            (Some(batch), None) if batch.num_rows() == 1 => {
                let items = columns.into_iter().zip(batch.columns().to_vec());
                Ok(items.take(positions.end).skip(positions.start).collect())
            }
            _ => Err(ErrorKind::Unsupported
                .with("set_config between computed items is not supported beside a set-returning function")),
        }
    }

    fn apply_set_config(&mut self, calls: &[&Call], parameters: &[ScalarValue]) -> Result<()> {
        for Call { arguments: [name, value, is_local], .. } in calls {
            let name = text_of(name, parameters)?.unwrap_or_default();
            let is_local = text_of(is_local, parameters)?.map_or(Ok(false), |flag| boolean(&flag))?;
            self.settings.set(&name, text_of(value, parameters)?.as_deref(), is_local)?;
        }
        Ok(())
    }
}

/// The other items become nulls. They keep their places, by which the calls of `pg_cancel_backend` are known.
fn with_only(statement: &Statement, positions: &Range<usize>) -> Statement {
    let mut statement = statement.clone();
    if let StatementKind::Sql(syntax) = &mut statement.parsed.kind
        && let ast::Statement::Query(query) = Arc::make_mut(syntax)
        && let ast::SetExpr::Select(select) = &mut *query.body
    {
        let others =
            select.projection.iter_mut().enumerate().filter(|(position, _)| !positions.contains(position));
        let null = cast_to(Expr::value(ast::Value::Null), ast::DataType::BigInt(None));
        others.for_each(|(_, item)| *item = SelectItem::UnnamedExpr(null.clone()));
    }
    statement
}

fn cast_to(value: Expr, data_type: ast::DataType) -> Expr {
    Expr::Cast { kind: ast::CastKind::Cast, expr: Box::new(value), data_type, format: None }
}

/// As SQL reads one.
fn boolean(text: &str) -> Result<bool> {
    let value = cast(&ScalarValue::Utf8View(Some(text.to_owned())).to_array()?, &DataType::Boolean)?;
    Ok(value.as_boolean().value(0))
}

/// `None` for a null.
fn text_of(argument: &Expr, parameters: &[ScalarValue]) -> Result<Option<String>> {
    if let Some(value) = parameter_number(argument).and_then(|number| parameters.get(number.checked_sub(1)?))
    {
        return Ok((!value.is_null()).then(|| value.to_string()));
    }
    match argument {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => text_of(expr, parameters),
        Expr::Value(literal) if literal.value == ast::Value::Null => Ok(None),
        Expr::Value(literal) => {
            Ok(Some(literal.clone().into_string().unwrap_or_else(|| literal.to_string())))
        }
        _ => Err(ErrorKind::Unsupported.with("set_config is supported only with constants and parameters")),
    }
}
