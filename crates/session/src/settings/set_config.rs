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
use crossdock_sql::StatementKind;
use crossdock_sql::ast::{self, Expr, SelectItem};
use datafusion_common::ScalarValue;
use futures::TryStreamExt;

use crate::statement::config_calls::{Call, cast_to};
use crate::{Column, Rows, Session, Statement};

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
            self.apply_set_config(&[call], &parameters).await?;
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
        self.apply_set_config(&late, &parameters).await.map(|()| rows)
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

    async fn apply_set_config(&mut self, calls: &[&Call], parameters: &[ScalarValue]) -> Result<()> {
        for Call { arguments: [name, value, is_local], .. } in calls {
            let name = text_of(name, parameters)?.unwrap_or_default();
            let is_local = text_of(is_local, parameters)?.map_or(Ok(false), |flag| boolean(&flag))?;
            self.change_setting(&name, text_of(value, parameters)?.as_deref(), is_local).await?;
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
