//! `set_config(name, value, is_local)`, the function that changes a setting.
//!
//! Workers cannot change a session, so it is taken only where clients write it: as a whole item of a `SELECT`
//! that has no other clause. The item becomes its value, and the setting changes once the query has been bound.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem};
use crossdock_sql::{StatementKind, identifier};
use datafusion_common::ScalarValue;

use crate::Session;
use crate::statement::{bare_select, parameter_number};

/// The three arguments of one call.
pub(crate) type Call = [Expr; 3];

/// Takes the calls out of `statement`.
pub(crate) fn extract(statement: &mut crossdock_sql::Statement) -> Vec<Call> {
    let StatementKind::Sql(syntax) = &mut statement.kind else { return Vec::new() };
    let Some(ast::Statement::Query(query)) = Arc::get_mut(syntax) else { return Vec::new() };
    // Any other clause could leave the query without a row, and the call unmade.
    let is_bare = bare_select(query).is_some();
    let (ast::SetExpr::Select(select), true) = (&mut *query.body, is_bare) else { return Vec::new() };
    let mut calls = Vec::new();
    for item in &mut select.projection {
        let (value, alias) = match &*item {
            SelectItem::UnnamedExpr(value) => (value, "set_config".into()),
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias.clone()),
            _ => continue,
        };
        let Some(call) = arguments(value) else { continue };
        let expr = Box::new(call[1].clone());
        let expr =
            Expr::Cast { kind: ast::CastKind::Cast, expr, data_type: ast::DataType::Text, format: None };
        *item = SelectItem::ExprWithAlias { expr, alias };
        calls.push(call);
    }
    calls
}

fn arguments(value: &Expr) -> Option<Call> {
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
    pub(crate) fn apply_set_config(&mut self, calls: &[Call], parameters: &[ScalarValue]) -> Result<()> {
        for [name, value, is_local] in calls {
            let name = text_of(name, parameters)?.unwrap_or_default();
            let is_local = text_of(is_local, parameters)?.map_or(Ok(false), |flag| boolean(&flag))?;
            self.set_config(&name, text_of(value, parameters)?.as_deref(), is_local)?;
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
