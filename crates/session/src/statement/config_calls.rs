//! Finds the calls of `set_config` in a query, and takes them out. The session makes them.

use std::sync::Arc;

use crossdock_sql::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem};
use crossdock_sql::{StatementKind, ast, identifier};

use super::text::bare_select;

#[derive(Clone)]
pub(crate) struct Call {
    pub arguments: [Expr; 3],
    pub position: usize,
    pub precedes_other_items: bool,
    /// Whether an item that must not see the new value comes before it, and after any earlier call.
    pub follows_other_items: bool,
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

pub(crate) fn arguments(value: &Expr) -> Option<[Expr; 3]> {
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

pub(crate) fn cast_to(value: Expr, data_type: ast::DataType) -> Expr {
    Expr::Cast { kind: ast::CastKind::Cast, expr: Box::new(value), data_type, format: None }
}
