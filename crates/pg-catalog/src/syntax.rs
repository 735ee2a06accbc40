//! Reads names and arguments out of a syntax tree.

use crossdock_sql::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName};
use crossdock_sql::identifier;

/// The name, if it is bare or in `pg_catalog`.
pub fn local_name(name: &ObjectName) -> Option<String> {
    match name.0.iter().map(|part| part.as_ident().map(identifier)).collect::<Option<Vec<_>>>()?.as_slice() {
        [name] => Some(name.clone()),
        [schema, name] if schema == "pg_catalog" => Some(name.clone()),
        _ => None,
    }
}

/// The name that PostgreSQL gives a column that has no alias, where that is not `?column?`.
pub fn column_name(expression: &Expr) -> Option<Ident> {
    match expression {
        Expr::Identifier(name) => Some(name.clone()),
        Expr::CompoundIdentifier(names) => names.last().cloned(),
        Expr::Function(call) => call.name.0.last()?.as_ident().cloned(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) | Expr::Collate { expr, .. } => column_name(expr),
        _ => None,
    }
}

pub fn arguments(arguments: &FunctionArguments) -> Vec<&Expr> {
    let FunctionArguments::List(list) = arguments else { return Vec::new() };
    let plain = list.args.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => Some(expression),
        _ => None,
    });
    plain.collect()
}

pub fn is_one_of(column: &Expr, names: &[&str]) -> bool {
    matches!(column, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        && column_name(column).is_some_and(|name| names.contains(&identifier(&name).as_str()))
}

pub fn parameter_number(expression: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expression else {
        return None;
    };
    name.strip_prefix('$')?.parse().ok()
}
