//! The name that PostgreSQL gives an output column that has no alias.

use sqlparser::ast::{self, Expr};

use crate::identifier;
use crate::references::name_parts;

pub fn column_name(value: &Expr) -> String {
    strong_name(value).or_else(|| weak_name(value)).unwrap_or_else(|| "?column?".to_owned())
}

/// The name of a column or function, which shows through a cast.
fn strong_name(value: &Expr) -> Option<String> {
    let keyword = match value {
        Expr::Identifier(name) => return Some(identifier(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(identifier),
        Expr::Function(call) => return name_parts(&call.name).pop(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } | Expr::Collate { expr: inner, .. } => {
            return strong_name(inner);
        }
        Expr::Case { else_result, .. } => return strong_name(else_result.as_ref()?),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain
                .iter()
                .rev()
                .find_map(|access| if let ast::AccessExpr::Dot(field) = access { Some(field) } else { None });
            return strong_name(field.unwrap_or(root));
        }
        Expr::Subquery(query) => {
            let mut body = &*query.body;
            while let Some(first) = first_part(body) {
                body = first;
            }
            if matches!(body, ast::SetExpr::Values(_)) {
                return Some("column1".to_owned());
            }
            return match body.as_select()?.projection.first()? {
                ast::SelectItem::UnnamedExpr(value) => Some(column_name(value)),
                ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
                _ => None,
            };
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        _ => return None,
    };
    Some(keyword.to_owned())
}

/// A set operation takes its names from its left side.
fn first_part(body: &ast::SetExpr) -> Option<&ast::SetExpr> {
    match body {
        ast::SetExpr::SetOperation { left, .. } => Some(left),
        ast::SetExpr::Query(query) => Some(&query.body),
        _ => None,
    }
}

fn weak_name(value: &Expr) -> Option<String> {
    match value {
        Expr::Nested(inner)
        | Expr::Collate { expr: inner, .. }
        | Expr::CompoundFieldAccess { root: inner, .. } => weak_name(inner),
        Expr::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => Some("overlaps".to_owned()),
        Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
            Some(internal_name(data_type))
        }
        Expr::Case { .. } => Some("case".to_owned()),
        Expr::Interval(_) => Some("interval".to_owned()),
        _ => None,
    }
}

fn internal_name(data_type: &ast::DataType) -> String {
    let written = data_type.to_string().to_lowercase();
    let name = match written.split(['(', '[']).next().unwrap_or_default() {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "float" | "double precision" => "float8",
        "decimal" => "numeric",
        "boolean" => "bool",
        "char" | "character" => "bpchar",
        "character varying" => "varchar",
        "time with time zone" => "timetz",
        "timestamp with time zone" => "timestamptz",
        "timestamp without time zone" => "timestamp",
        other => other,
    };
    name.to_owned()
}
