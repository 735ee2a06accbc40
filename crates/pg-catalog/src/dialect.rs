//! Restates the syntax that is peculiar to catalog queries in terms that the engine knows.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast::{
    self, ArrayElemTypeDef, BinaryOperator, DataType, Expr, FunctionArguments, Ident, ObjectName, SelectItem,
    TableFactor, Value, VisitMut, VisitorMut,
};
use crossdock_sql::{Dialect, Statement, StatementKind, identifier, table_name};

use super::signals::{Signals, signal_of};
use super::syntax::{arguments, column_name, is_one_of, local_name, parameter_number};
use super::wire_types::WireTypes;
use super::{CatalogQuery, SCHEMAS, emptiness, functions};

/// An argument may be copied several times, so nested calls could otherwise grow without limit.
const MAX_COPIED_EXPRESSIONS: usize = 20_000;

/// The columns of `pg_type` that name a function. PostgreSQL lets them be compared with its number too.
const FUNCTION_COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];
/// The columns of `pg_index` whose subscripts count from 0.
const VECTOR_COLUMNS: [&str; 4] = ["indkey", "indoption", "indclass", "indcollation"];

/// Returns `None`, and touches nothing, if the statement has nothing to do with the catalog.
pub fn restate(statement: &mut Statement) -> Result<Option<CatalogQuery>> {
    let mut subject = None;
    if let (Dialect::Trino, StatementKind::Sql(syntax)) = (statement.dialect, &mut statement.kind)
        && matches!(**syntax, ast::Statement::Query(_))
    {
        subject = crate::trino::restate(Arc::make_mut(syntax));
    }
    let Some(query) = statement.query() else { return Ok(None) };
    let in_catalog =
        |name: &ObjectName| table_name(name).is_ok_and(|table| SCHEMAS.contains(&table.schema.as_str()));
    let reads_catalog =
        ast::visit_relations(query, |name| if in_catalog(name) { Break(()) } else { Continue(()) })
            .is_break();
    if statement.dialect == Dialect::Trino {
        // Its functions are Trino's, even those that have the name of one of the catalog's.
        return Ok(reads_catalog.then(|| CatalogQuery { subject, ..CatalogQuery::default() }));
    }
    let search = |expression: &Expr| if uses_catalog_syntax(expression) { Break(()) } else { Continue(()) };
    if (reads_catalog || ast::visit_expressions(query, search).is_break())
        && let StatementKind::Sql(syntax) = &mut statement.kind
    {
        let syntax = Arc::make_mut(syntax);
        let found = CatalogQuery {
            wire_types: WireTypes::of(syntax),
            signals: Signals::take_from(syntax),
            subject: None,
        };
        // A user's column may have the name of one of the catalog's.
        let mut expander = Expander { sees_catalog_columns: reads_catalog, ..Expander::default() };
        if reads_catalog {
            spell_vectors(syntax)?;
        }
        emptiness::prune(syntax, super::is_always_empty);
        return syntax.visit(&mut expander).break_value().map_or(Ok(Some(found)), Err);
    }
    Ok(None)
}

/// Clients read a column such as `indkey` as text, in which spaces part the numbers.
fn spell_vectors(statement: &mut ast::Statement) -> Result<()> {
    let ast::Statement::Query(query) = statement else { return Ok(()) };
    let ast::SetExpr::Select(select) = &mut *query.body else { return Ok(()) };
    for item in &mut select.projection {
        let (column, alias) = match item {
            SelectItem::UnnamedExpr(column) => (&*column, column_name(column)),
            SelectItem::ExprWithAlias { expr, alias } => (&*expr, Some(alias.clone())),
            _ => continue,
        };
        if let Some(alias) = alias.filter(|_| is_one_of(column, &VECTOR_COLUMNS)) {
            let expr = Expander::default()
                .substitute(&functions::expression("array_to_string($1, ' ')"), &[column])?;
            *item = SelectItem::ExprWithAlias { expr, alias };
        }
    }
    Ok(())
}

pub(super) fn expand(syntax: &mut impl VisitMut) -> Result<()> {
    syntax
        .visit(&mut Expander { sees_catalog_columns: true, ..Expander::default() })
        .break_value()
        .map_or(Ok(()), Err)
}

fn has_parameter(expression: &Expr, is_wanted: impl Fn(usize) -> bool) -> bool {
    let look =
        |part: &Expr| if parameter_number(part).is_some_and(&is_wanted) { Break(()) } else { Continue(()) };
    ast::visit_expressions(expression, look).is_break()
}

/// Whether this is a call or a cast that [`Expander`] may have to restate.
fn uses_catalog_syntax(expression: &Expr) -> bool {
    match expression {
        Expr::Function(_) if signal_of(expression).is_some() => true,
        Expr::Function(call) => local_name(&call.name).is_some_and(|name| {
            call.name.0.len() > 1
                || functions::body(&name, needed_arguments(&name, &call.args).len()).is_some()
        }),
        // `"char"` holds one byte. Text can stand in for it only among the catalog's own values.
        Expr::Cast { data_type: DataType::Custom(name, _), .. }
            if local_name(name).as_deref() == Some("char") =>
        {
            false
        }
        Expr::Cast { data_type, .. } => catalog_type(data_type).is_some(),
        _ => false,
    }
}

enum CatalogType {
    Plain(DataType),
    /// `regclass` and its kin, which turn a name into a number and a number into a name.
    Reference(String),
    /// Only ever compared with a column that holds a function's name.
    Function,
}

fn catalog_type(data_type: &DataType) -> Option<CatalogType> {
    let name = match data_type {
        DataType::Regclass => "regclass".to_owned(),
        DataType::Custom(name, modifiers) if modifiers.is_empty() => local_name(name)?,
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => {
            let CatalogType::Plain(element) = catalog_type(element)? else { return None };
            return Some(CatalogType::Plain(DataType::Array(ArrayElemTypeDef::SquareBracket(
                element.into(),
                None,
            ))));
        }
        _ => return None,
    };
    Some(match name.as_str() {
        "regclass" | "regnamespace" | "regtype" => CatalogType::Reference(name),
        "regproc" => CatalogType::Function,
        "oid" | "name" => CatalogType::Plain(data_type.clone()),
        "int8" => CatalogType::Plain(DataType::BigInt(None)),
        "int4" => CatalogType::Plain(DataType::Integer(None)),
        "int2" => CatalogType::Plain(DataType::SmallInt(None)),
        "bool" => CatalogType::Plain(DataType::Boolean),
        "char" | "text" => CatalogType::Plain(DataType::Text),
        "varchar" => CatalogType::Plain(DataType::Varchar(None)),
        _ => return None,
    })
}

fn is_text(expression: &Expr) -> bool {
    match expression {
        Expr::Value(literal) => !matches!(literal.value, Value::Number(..)),
        Expr::Cast { data_type, .. } => {
            matches!(data_type, DataType::Text | DataType::Varchar(_)) || is_name(data_type)
        }
        Expr::Nested(inner) => is_text(inner),
        _ => false,
    }
}

fn is_name(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Custom(name, _) if local_name(name).as_deref() == Some("name"))
}

#[derive(Default)]
struct Expander {
    copied_expressions: usize,
    /// Whether a call of `_pg_expandarray` has been seen.
    expands_arrays: bool,
    sees_catalog_columns: bool,
}

impl Expander {
    /// `None` if there is nothing to restate.
    fn restated(&mut self, expression: &mut Expr) -> Result<Option<Expr>> {
        match expression {
            Expr::CompoundIdentifier(names)
                if names.len() == 3 && SCHEMAS.contains(&identifier(&names[0]).as_str()) =>
            {
                names.remove(0);
            }
            // Text is only ever compared byte by byte.
            Expr::Collate { expr, collation }
                if matches!(local_name(collation).as_deref(), Some("default" | "C")) =>
            {
                return Ok(Some((**expr).clone()));
            }

            Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right }
                if self.sees_catalog_columns =>
            {
                compare_by_name(left, right);
                compare_by_name(right, left);
            }
            Expr::CompoundFieldAccess { root, access_chain } => return self.element(root, access_chain),
            Expr::Function(call) if is_expandarray(&call.name) => {
                self.expands_arrays = true;
                return self
                    .substitute(&functions::expression("unnest($1)"), &arguments(&call.args))
                    .map(Some);
            }
            // The catalog's names may be longer than PostgreSQL's, so none that may be compared with them is cut.
            Expr::Cast { data_type, .. } if self.sees_catalog_columns && is_name(data_type) => {
                *data_type = DataType::Text;
            }
            Expr::Cast {
                data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)), ..
            } if self.sees_catalog_columns && is_name(element) => {
                **element = DataType::Text;
            }
            Expr::Cast { expr, data_type, .. } => match catalog_type(data_type) {
                Some(CatalogType::Plain(plain)) => *data_type = plain,
                Some(CatalogType::Reference(kind))
                    if is_text(expr) && (kind != "regclass" || matches!(**expr, Expr::Value(_))) =>
                {
                    return self.call(&format!("_existing_{kind}"), &[expr]);
                }
                Some(CatalogType::Reference(kind)) if is_text(expr) => {
                    return self.call(&format!("to_{kind}"), &[expr]);
                }
                Some(CatalogType::Reference(kind)) => return self.call(&format!("_{kind}_name"), &[expr]),
                Some(CatalogType::Function) => {
                    return self
                        .substitute(&functions::expression("replace($1, 'pg_catalog.', '')"), &[expr])
                        .map(Some);
                }
                None => {}
            },
            Expr::Function(call) => {
                let Some(name) = local_name(&call.name) else { return Ok(None) };
                call.name.0.drain(..call.name.0.len() - 1);
                // The subscripts of a vector start at 0.
                if self.sees_catalog_columns
                    && ["array_lower", "array_upper", "generate_subscripts"].contains(&name.as_str())
                    && arguments(&call.args).first().is_some_and(|list| is_one_of(list, &VECTOR_COLUMNS))
                {
                    return self.substitute(&functions::expression("($1 - 1)"), &[expression]).map(Some);
                }
                return self.call(&name, &needed_arguments(&name, &call.args));
            }
            _ => {}
        }
        Ok(None)
    }

    /// `_pg_expandarray(list)` gives each element `x` with its number `n`. It has become `unnest(list)`,
    /// which is the `x` alone.
    fn element(&mut self, root: &Expr, chain: &mut [ast::AccessExpr]) -> Result<Option<Expr>> {
        use ast::AccessExpr::{Dot, Subscript};
        let (last, before) = match chain {
            [before @ .., last] => (last, &*before),
            [] => return Ok(None),
        };
        let owner = match before.last() {
            Some(Dot(column)) => column,
            _ => root,
        };
        match last {
            Subscript(ast::Subscript::Index { index })
                if self.sees_catalog_columns && is_one_of(owner, &VECTOR_COLUMNS) =>
            {
                *index = self.substitute(&functions::expression("$1 + 1"), &[index])?;
            }
            Dot(field) if self.expands_arrays && before.is_empty() && is_one_of(field, &["x"]) => {
                return Ok(Some(root.clone()));
            }
            Dot(field) if self.expands_arrays && before.is_empty() && is_one_of(field, &["n"]) => {
                if let Expr::Function(call) = unbracketed(root) {
                    let numbers = functions::expression("generate_series(1, cardinality($1))");
                    return self.substitute(&numbers, &arguments(&call.args)).map(Some);
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn call(&mut self, name: &str, arguments: &[&Expr]) -> Result<Option<Expr>> {
        let Some(body) = functions::body(name, arguments.len()) else { return Ok(None) };
        let mut value = self.substitute(body, arguments)?;
        // An argument that the body ignores is still bound, so that a cast in it gives a parameter its type.
        for (&argument, number) in arguments.iter().zip(1..) {
            if has_parameter(argument, |_| true) && !has_parameter(body, |used| used == number) {
                let beside = functions::expression("CASE WHEN true OR $1 IS NULL THEN $2 END");
                value = self.substitute(&beside, &[argument, &value])?;
            }
        }
        Ok(Some(value))
    }

    fn substitute(&mut self, body: &Expr, arguments: &[&Expr]) -> Result<Expr> {
        let mut body = body.clone();
        let outcome = ast::visit_expressions_mut(&mut body, |expression| {
            let Some(number) = parameter_number(expression) else { return Continue(()) };
            let Some(&argument) = arguments.get(number - 1) else {
                return Break(ErrorKind::UndefinedFunction.with("a catalog function has too few arguments"));
            };
            ast::visit_expressions(argument, |_| self.count_copy())?;
            *expression = Expr::Nested(Box::new(argument.clone()));
            Continue(())
        });
        outcome.break_value().map_or(Ok(body), Err)
    }

    fn count_copy(&mut self) -> ControlFlow<Error> {
        self.copied_expressions += 1;
        match self.copied_expressions > MAX_COPIED_EXPRESSIONS {
            true => Break(ErrorKind::TooComplex.with("catalog functions are nested too deeply")),
            false => Continue(()),
        }
    }
}

impl VisitorMut for Expander {
    type Break = Error;

    /// A column keeps the name of the function that it was written with.
    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expression) = item
                && uses_catalog_syntax(expression)
                && let Some(alias) = column_name(expression)
            {
                *item = SelectItem::ExprWithAlias { expr: expression.clone(), alias };
            }
        }
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: args @ Some(_), .. } = factor
            && let Some(function) = local_name(name)
        {
            name.0.drain(..name.0.len() - 1);
            if function == "pg_get_keywords" {
                *args = None;
            }
        }
        Continue(())
    }

    /// A name that is cast to `regtype` or its kin becomes a number, whose text is the name again.
    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        if let Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right } = expression {
            drop_second_cast(left);
            drop_second_cast(right);
            compare_by_number(left, right);
            compare_by_number(right, left);
        }
        // Only a number can be cast to `oid`. As text, a computed name and a number both lead to one.
        if let Expr::Cast { expr: inner, data_type: DataType::Custom(name, _), .. } = expression
            && local_name(name).as_deref() == Some("oid")
            && let Expr::Cast { expr: relation, data_type: DataType::Regclass, .. } = &mut **inner
            && !is_text(relation)
        {
            let kind = ast::CastKind::DoubleColon;
            **relation = Expr::Cast { kind, expr: relation.clone(), data_type: DataType::Text, format: None };
        }
        if let Expr::Cast { expr: inner, data_type: DataType::Text | DataType::Varchar(_), .. } = expression
            && let Expr::Cast { data_type, .. } = &**inner
            && reference_to(inner).is_some_and(is_text)
        {
            **inner = Expr::Cast {
                kind: ast::CastKind::DoubleColon,
                expr: inner.clone(),
                data_type: data_type.clone(),
                format: None,
            };
        }
        Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        match self.restated(expression) {
            Ok(Some(restated)) => *expression = restated,
            Ok(None) => {}
            Err(error) => return Break(error),
        }
        Continue(())
    }
}

/// Leaves out a first argument that only says whose rights are meant, if they are the session's own.
fn needed_arguments<'a>(function: &str, given: &'a FunctionArguments) -> Vec<&'a Expr> {
    let mut all = arguments(given);
    let is_own_user = |first: &&Expr| {
        matches!(first, Expr::Function(_) | Expr::Identifier(Ident { quote_style: None, .. }))
            && column_name(first).is_some_and(|name| {
                matches!(
                    identifier(&name).as_str(),
                    "current_user" | "session_user" | "current_role" | "user"
                )
            })
    };
    if functions::ABOUT_OWN_RIGHTS.contains(&function)
        && all.first().is_some_and(is_own_user)
        && functions::body(function, all.len() - 1).is_some()
    {
        all.remove(0);
    }
    all
}

fn unbracketed(expression: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expression { unbracketed(inner) } else { expression }
}

fn is_expandarray(name: &ObjectName) -> bool {
    name.0
        .last()
        .and_then(ast::ObjectNamePart::as_ident)
        .is_some_and(|name| identifier(name) == "_pg_expandarray")
}

/// If `column` holds a function's name, makes `other` a name too: that of function 0, or of the row of
/// `pg_proc` whose number it is.
fn compare_by_name(column: &Expr, other: &mut Expr) {
    if !is_one_of(column, &FUNCTION_COLUMNS) {
        return;
    }
    match other {
        Expr::Value(number) if number.to_string() == "0" => {
            *other = Expr::value(Value::SingleQuotedString("-".into()))
        }
        Expr::CompoundIdentifier(names) if names.len() == 2 && identifier(&names[1]) == "oid" => {
            names[1] = "proname".into()
        }
        _ => {}
    }
}

/// In `'name'::regclass::regclass`, the second cast must not turn the number into a name again.
fn drop_second_cast(value: &mut Expr) {
    if let Some(first) = reference_to(value).map(unbracketed)
        && reference_to(first).is_some_and(is_text)
    {
        *value = first.clone();
    }
}

/// In `number::regtype = 'name'::regtype`, the number must stay one.
fn compare_by_number(number: &mut Expr, name: &Expr) {
    if reference_to(name).is_some_and(is_text)
        && let Some(bare) = reference_to(number).filter(|bare| !is_text(bare))
    {
        *number = bare.clone();
    }
}

/// What is cast to `regtype` or its kin.
fn reference_to(expression: &Expr) -> Option<&Expr> {
    let Expr::Cast { expr, data_type, .. } = expression else { return None };
    matches!(catalog_type(data_type)?, CatalogType::Reference(_)).then_some(expr)
}
