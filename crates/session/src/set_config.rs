//! `set_config(name, value, is_local)`, the function that changes a setting.
//!
//! Workers cannot change a session, so it is taken only where clients write it: as a whole item of a `SELECT`
//! that has no other clause. The item becomes its value. The setting changes before the query is bound if other items
//! follow, which must see the new value, and otherwise after.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem};
use crossdock_sql::{StatementKind, identifier};
use datafusion_common::ScalarValue;

use crate::statement::{bare_select, parameter_number};
use crate::{Rows, Session, Statement};

#[derive(Clone)]
pub(crate) struct Call {
    arguments: [Expr; 3],
    precedes_other_items: bool,
}

/// Takes the calls out of `statement`.
pub(crate) fn extract(statement: &mut crossdock_sql::Statement) -> Vec<Call> {
    let StatementKind::Sql(syntax) = &mut statement.kind else { return Vec::new() };
    let Some(ast::Statement::Query(query)) = Arc::get_mut(syntax) else { return Vec::new() };
    // Any other clause could leave the query without a row, and the call unmade.
    let is_bare = bare_select(query).is_some();
    let (ast::SetExpr::Select(select), true) = (&mut *query.body, is_bare) else { return Vec::new() };
    let is_other = |item: &SelectItem| call_in(item).is_none() && !is_constant(item);
    let first_other = select.projection.iter().position(is_other);
    let last_other = select.projection.iter().rposition(is_other);
    let mut calls = Vec::new();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let Some((arguments, alias)) = call_in(item) else { continue };
        let precedes_other_items = last_other.is_some_and(|last| position < last);
        // One query cannot see both values, so binding is left to refuse this call.
        if precedes_other_items && first_other.is_some_and(|first| first < position) {
            continue;
        }
        let expr = Box::new(arguments[1].clone());
        let expr =
            Expr::Cast { kind: ast::CastKind::Cast, expr, data_type: ast::DataType::Text, format: None };
        *item = SelectItem::ExprWithAlias { expr, alias };
        calls.push(Call { arguments, precedes_other_items });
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
        self.apply_set_config(&early, &parameters)?;
        let rows = self.select(statement, parameters.clone()).await?;
        self.apply_set_config(&late, &parameters).map(|()| rows)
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
