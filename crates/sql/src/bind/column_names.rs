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
            return match query.body.as_select()?.projection.first()? {
                ast::SelectItem::UnnamedExpr(value) => Some(column_name(value)),
                ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
                _ => None,
            };
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        _ => return None,
    };
    Some(keyword.to_owned())
}

fn weak_name(value: &Expr) -> Option<String> {
    match value {
        Expr::Nested(inner) => weak_name(inner),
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
        "timestamp with time zone" => "timestamptz",
        "timestamp without time zone" => "timestamp",
        other => other,
    };
    name.to_owned()
}
