//! Where a catalog query has PostgreSQL's types `"char"`, `int2vector` and `oid[]`, which the engine holds as text
//! and `bigint[]`.
//!
//! Most clients cannot tell. asyncpg can: it looks up every type that it has no built-in codec for,
//! `bigint[]` among them, with a query that takes and returns `oid[]`, and so would look up for ever.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use crossdock_sql::ast::{self, ArrayElemTypeDef, DataType, Expr, SelectItem, Visit, Visitor};
use crossdock_sql::identifier;

use super::syntax::{arguments, column_name, local_name, parameter_number};
use crate::{PostgresType, ScalarType};

const CHAR: PostgresType = PostgresType { scalar: ScalarType::Char, is_array: false };
const VECTOR: PostgresType = PostgresType { scalar: ScalarType::Int2Vector, is_array: false };
const OIDS: PostgresType = PostgresType { scalar: ScalarType::Oid, is_array: true };

#[derive(Clone, Default)]
pub struct WireTypes {
    /// By the name that a column has, or is given anywhere in the query.
    columns: HashMap<String, PostgresType>,
    /// The numbers of the parameters that are cast to `oid[]`.
    oid_parameters: Vec<usize>,
}

impl WireTypes {
    pub(super) fn of(statement: &ast::Statement) -> Self {
        let mut types = Self::default();
        let Continue(()) = statement.visit(&mut types);
        types
    }

    pub fn of_column(&self, name: &str, data_type: &arrow::datatypes::DataType) -> Option<PostgresType> {
        self.columns.get(name).copied().filter(|found| found.data_type() == *data_type)
    }

    pub fn of_parameter(&self, number: usize) -> Option<PostgresType> {
        self.oid_parameters.contains(&number).then_some(OIDS)
    }
}

impl Visitor for WireTypes {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
        for item in &select.projection {
            let (expression, name) = match item {
                SelectItem::UnnamedExpr(expression) => (expression, column_name(expression)),
                SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
                _ => continue,
            };
            self.columns.extend(name.as_ref().map(identifier).zip(type_of(expression)));
        }
        Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<Infallible> {
        if let Expr::Cast {
            expr,
            data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)),
            ..
        } = expression
            && matches!(&**element, DataType::Custom(name, _) if local_name(name).as_deref() == Some("oid"))
        {
            self.oid_parameters.extend(parameter_number(expr));
        }
        Continue(())
    }
}

fn type_of(expression: &Expr) -> Option<PostgresType> {
    let name_of = |expression: &Expr| column_name(expression).as_ref().map(identifier);
    match expression {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => match name_of(expression)?.as_str() {
            "typdelim" | "typtype" => Some(CHAR),
            "indoption" => Some(VECTOR),
            _ => None,
        },
        Expr::Function(call) if local_name(&call.name)? == "array_agg" => {
            matches!(name_of(arguments(&call.args).first()?)?.as_str(), "oid" | "atttypid").then_some(OIDS)
        }
        Expr::Nested(inner) => type_of(inner),
        Expr::Case { conditions, .. } => type_of(&conditions.first()?.result),
        Expr::Subquery(query) => match query.body.as_select()?.projection.first()? {
            SelectItem::UnnamedExpr(value) => type_of(value),
            _ => None,
        },
        _ => None,
    }
}
