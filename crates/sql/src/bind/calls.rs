//! Calls of scalar, set-returning and aggregate functions.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments};

use super::scope::Clause;
use super::select::Direction;
use super::table_functions::lists_of;
use super::whole_rows::starred_table;
use super::{Binder, hypothetical, refuse, unsupported};
use crate::identifier;
use crate::references::{DATABASE_NAME, name_parts};
use crate::sugar::subqueries;
use crate::tree::{Column, ColumnSet, Scalar, scalar};
use crate::typing::{self, arrays::element_type, calls, calls::scalar_call, operators};

/// A call's syntax, taken apart.
pub struct Call<'a> {
    pub name: String,
    pub arguments: Vec<&'a Expr>,
    /// The table in `count(t.*)` or `ROW(t.*)`.
    pub starred: Option<String>,
    pub distinct: bool,
    pub order: &'a [ast::OrderByExpr],
    pub within_group: &'a [ast::OrderByExpr],
    pub filter: Option<&'a Expr>,
    pub ignore_nulls: bool,
}

impl<'a> Call<'a> {
    fn new(syntax: &'a ast::Function) -> Result<Self> {
        let mut call = Self {
            name: match name_parts(&syntax.name).pop().unwrap_or_default() {
                name if name == "every" => "bool_and".to_owned(),
                name if name == "row" => "struct".to_owned(),
                name if name == "position" => "strpos".to_owned(),
                name => name,
            },
            arguments: Vec::new(),
            starred: None,
            distinct: false,
            order: &[],
            within_group: &syntax.within_group,
            filter: syntax.filter.as_deref(),
            ignore_nulls: syntax.null_treatment == Some(ast::NullTreatment::IgnoreNulls),
        };
        let FunctionArguments::List(list) = &syntax.args else { return Ok(call) };
        call.distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        match (call.name.as_str(), list.args.as_slice()) {
            ("count", [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) if !call.distinct => {}
            ("count" | "struct", arguments) if let Some(table) = starred_table(arguments) => {
                call.starred = Some(table)
            }
            ("count", []) => return Err(calls::undefined("count", &[])),
            ("make_interval", arguments) => call.arguments = interval_parts(arguments)?,
            (_, arguments) => call.arguments = plain_arguments(arguments)?,
        }
        for clause in &list.clauses {
            match clause {
                FunctionArgumentClause::OrderBy(order) => call.order = order,
                FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => {
                    call.ignore_nulls = *treatment == ast::NullTreatment::IgnoreNulls
                }
                _ => return Err(unsupported(format!("{clause} in a call"))),
            }
        }
        Ok(call)
    }

    pub fn check_is_plain(&self) -> Result<()> {
        if self.distinct || self.filter.is_some() || !self.order.is_empty() || !self.within_group.is_empty() {
            return Err(ErrorKind::Syntax.with(format!(
                "DISTINCT, FILTER or ORDER BY specified, but {} is not an aggregate function",
                self.name
            )));
        }
        Ok(())
    }
}

pub fn plain_arguments(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let plain = |argument| match argument {
        &FunctionArg::Unnamed(FunctionArgExpr::Expr(ref value)) => Ok(value),
        _ => Err(unsupported(format!("the argument {argument}"))),
    };
    arguments.iter().map(plain).collect()
}

/// The arguments of `make_interval`, the one function that is usually given them by name.
fn interval_parts(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    static ZERO: LazyLock<Expr> = LazyLock::new(|| Expr::value(ast::Value::Number("0".to_owned(), false)));
    let mut parts = [None; NAMES.len()];
    for (position, argument) in arguments.iter().enumerate() {
        let (position, value) = match argument {
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => {
                (NAMES.iter().position(|known| *known == identifier(name)), value)
            }
            _ => (Some(position), plain_arguments(std::slice::from_ref(argument))?[0]),
        };
        match position.and_then(|position| parts.get_mut(position)) {
            Some(part @ None) => *part = Some(value),
            _ => {
                return Err(
                    ErrorKind::UndefinedFunction.with(format!("make_interval does not take {argument}"))
                );
            }
        }
    }
    Ok(parts.map(|part| part.unwrap_or(&ZERO)).into())
}

pub fn not_allowed(what: &str, clause: Clause) -> Error {
    let place =
        if let Clause::Grouped(place) | Clause::Plain(place) = clause { place } else { "a select list" };
    ErrorKind::Grouping.with(format!("{what} are not allowed in {place}"))
}

impl Binder<'_> {
    pub(super) fn call(&mut self, syntax: &ast::Function) -> Result<Expression> {
        calls::check_is_supported(&name_parts(&syntax.name).pop().unwrap_or_default())?;
        let call = Call::new(syntax)?;
        if let FunctionArguments::Subquery(query) = &syntax.args {
            return self.subquery(query, subqueries::array);
        }
        if let Some(window) = &syntax.over {
            return self.window_call(&call, window);
        }
        if calls::is_aggregate(&call.name) && call.name != "grouping" {
            return self.aggregate(|binder| binder.aggregate_call(&call));
        }
        if hypothetical::FUNCTIONS.contains(&call.name.as_str()) && !call.within_group.is_empty() {
            return self.hypothetical_rank(&call);
        }
        if crossdock_expression::functions().window.contains_key(&call.name) {
            return Err(
                ErrorKind::Syntax.with(format!("window function {} requires an OVER clause", call.name))
            );
        }
        call.check_is_plain()?;
        match (call.name.as_str(), &call.arguments[..]) {
            ("pg_typeof", [Expr::Cast { data_type, .. }]) if typing::names::is_alias_of_text(data_type) => {
                return Err(
                    unsupported(format!("pg_typeof of {data_type}")).with_hint("Such a value is text.")
                );
            }
            ("pg_typeof", [Expr::Value(literal)]) if literal.clone().into_string().is_some() => {
                return Ok(scalar::text("unknown"));
            }
            _ => {}
        }
        let mut arguments = call.starred.map_or(Ok(Vec::new()), |table| self.values_of(&table))?;
        let mut found = Vec::new();
        for argument in call.arguments {
            arguments.push(self.guarded(&found, None, |binder| binder.value(argument))?);
            found.extend(
                arguments.last().filter(|_| call.name == "coalesce").cloned().map(scalar::is_not_null),
            );
        }
        if call.name == "grouping" {
            return self.grouping(arguments);
        }
        if call.name == "nullif" {
            arguments = self.repeatable(arguments);
        }
        match lists_of(&call.name, &arguments)? {
            Some(lists) => self.set_returning(lists),
            None => self.named_call(&call.name, arguments),
        }
    }

    /// `(array_agg(..))[1]` is PostgreSQL's way to ask for a group's first value, which takes no list.
    pub(super) fn first_of_array_agg(
        &mut self,
        root: &Expr,
        chain: &[ast::AccessExpr],
    ) -> Result<Option<Expression>> {
        let (Expr::Nested(root), [ast::AccessExpr::Subscript(ast::Subscript::Index { index })]) =
            (root, chain)
        else {
            return Ok(None);
        };
        let Expr::Function(syntax @ ast::Function { over: None, .. }) = &**root else { return Ok(None) };
        let call = Call::new(syntax)?;
        if call.name != "array_agg" || call.distinct || call.ignore_nulls || index.to_string() != "1" {
            return Ok(None);
        }
        let value = self.aggregate(|binder| {
            let list = binder.aggregate_call(&call)?;
            Ok(match list.arguments[0].data_type.clone() {
                data_type if data_type.is_nested() => list,
                data_type => AggregateCall { function: "first_value".to_owned(), data_type, ..list },
            })
        })?;
        match value.data_type.is_nested() {
            true => scalar_call("array_element", vec![value, scalar::bigint(1)]).map(Some),
            false => Ok(Some(value)),
        }
    }

    pub(super) fn named_call(&self, name: &str, arguments: Vec<Expression>) -> Result<Expression> {
        match (name, arguments.as_slice()) {
            (_, []) if let Some(value) = self.session_value(name) => Ok(value),
            ("now" | "transaction_timestamp" | "statement_timestamp" | "clock_timestamp", []) => {
                Ok(self.now())
            }
            ("current_database", []) => Ok(scalar::text(DATABASE_NAME)),
            ("pg_typeof", [value]) => Ok(scalar::text(typing::names::formal_name(&value.data_type))),
            ("age", [since]) => {
                let midnight = scalar::cast(scalar::cast(self.now(), &DataType::Date32), &typing::TIMESTAMP);
                scalar_call(name, vec![midnight, since.clone()])
            }
            (_, [value]) if let Some(data_type) = typing::names::by_internal_name(name) => {
                typing::convert(value.clone(), &data_type)
            }
            ("timestamptz", [day, time]) if day.data_type == DataType::Date32 => typing::convert(
                operators::binary(day.clone(), BinaryOperator::Add, time.clone())?,
                &typing::timestamp_with_zone(),
            ),
            ("current_timestamp" | "current_time" | "localtimestamp" | "localtime", [digits]) => scalar_call(
                "round_seconds",
                self.session_value(name).into_iter().chain([digits.clone()]).collect(),
            ),
            ("mod", [left, right]) => {
                operators::binary(left.clone(), BinaryOperator::Remainder, right.clone())
            }
            _ => scalar_call(name, arguments),
        }
    }

    pub(super) fn now(&self) -> Expression {
        let now = ScalarValue::TimestampMicrosecond(Some(self.context.now.timestamp_micros()), None);
        crossdock_expression::fold(&scalar::cast(Expression::literal(now), &typing::timestamp_with_zone()))
    }

    /// The functions that are written without brackets.
    pub(super) fn session_value(&self, name: &str) -> Option<Expression> {
        Some(match name {
            "current_timestamp" => self.now(),
            "localtimestamp" => scalar::cast(self.now(), &typing::TIMESTAMP),
            "current_date" => scalar::cast(self.now(), &DataType::Date32),
            "current_time" | "localtime" => scalar::cast(self.now(), &typing::TIME),
            "current_user" | "session_user" | "current_role" | "user" => scalar::text(&self.context.user),
            "current_catalog" => scalar::text(DATABASE_NAME),
            "current_schema" => scalar::text("public"),
            _ => return None,
        })
    }

    fn set_returning(&mut self, mut lists: Vec<Expression>) -> Result<Expression> {
        let level = self.level();
        if level.clause != Clause::Select {
            return Err(Error {
                kind: ErrorKind::Unsupported,
                ..not_allowed("set-returning functions", level.clause)
            });
        }
        let elements = level.lists.iter().map(|(element, _)| *element).collect();
        refuse([
            (lists.len() > 1, "unnest of several arrays outside FROM"),
            (lists[0].reads_some_of(&elements), "nesting set-returning functions"),
        ])?;
        let element = self.tree.columns.add(element_type(&lists[0]));
        self.level().lists.push((element, lists.remove(0)));
        Ok(self.tree.columns.value(element))
    }

    /// An aggregate belongs to the innermost query whose columns it reads.
    fn owning_level(&self, read: &ColumnSet) -> Result<usize> {
        let owns = |level: &super::Level| {
            level.fields.iter().any(|field| {
                field.value.reads_some_of(read) || field.presence.is_some_and(|column| read.contains(&column))
            }) || !level.pending.defined().is_disjoint(read)
        };
        let index = self.levels.iter().rposition(owns).unwrap_or(self.levels.len() - 1);
        match self.levels[index].clause {
            clause @ Clause::Plain(_) => Err(not_allowed("aggregate functions", clause)),
            _ => Ok(index),
        }
    }

    fn grouping(&mut self, arguments: Vec<Expression>) -> Result<Expression> {
        if !(1..32).contains(&arguments.len()) {
            return Err(ErrorKind::Syntax.with("GROUPING must have from 1 to 31 arguments"));
        }
        let level = self.owning_level(&arguments.iter().flat_map(Scalar::reads).collect())?;
        let result = column_for(&mut self.levels[level].groupings, arguments, || {
            self.tree.columns.add(DataType::Int32)
        });
        Ok(self.tree.columns.value(result))
    }

    pub(super) fn aggregate(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<AggregateCall>,
    ) -> Result<Expression> {
        const ARGUMENTS: Clause = Clause::Plain("the arguments of an aggregate");
        let first_step = self.level().pending.count();
        let named_before = std::mem::take(&mut self.named_columns);
        let call = self.in_clause(ARGUMENTS, bind)?;
        // The subqueries in its arguments go with it to whichever query it belongs to.
        let steps = self.level().pending.split_off(first_step);
        let mut read: ColumnSet =
            call.order.iter().map(|key| Column(key.column)).chain(steps.read()).collect();
        call.arguments.iter().chain(&call.filter).for_each(|argument| argument.add_reads(&mut read));
        // To name a common table expression is not to name the columns that it reads.
        read = &read - &(&self.read_by_common_tables() - &self.named_columns);
        self.named_columns.extend(named_before);
        let level = self.owning_level(&read)?;
        if self.levels[level].aggregates.iter().any(|(column, _)| read.contains(column)) {
            return Err(not_allowed("aggregate functions", ARGUMENTS));
        }
        let pending = &mut self.levels[level].pending;
        let first_step = pending.count();
        pending.append(steps);
        pending.make_unconditional(first_step);
        let (data_type, is_volatile) =
            (call.data_type.clone(), call.arguments.iter().chain(&call.filter).any(Expression::is_volatile));
        let mut fresh = Vec::new();
        let known = if is_volatile { &mut fresh } else { &mut self.levels[level].aggregates };
        let result = column_for(known, call, || self.tree.columns.add(data_type));
        self.levels[level].aggregates.extend(fresh);
        Ok(self.tree.columns.value(result))
    }

    pub(super) fn aggregate_call(&mut self, syntax: &Call) -> Result<AggregateCall> {
        refuse([(syntax.ignore_nulls, "IGNORE NULLS in an aggregate")])?;
        let is_ordered_set = ["percentile_cont", "percentile_disc", "mode", "approx_percentile_cont"]
            .contains(&syntax.name.as_str());
        if !syntax.within_group.is_empty() && !is_ordered_set {
            return Err(ErrorKind::Syntax.with(format!(
                "{} is not an ordered-set aggregate, so it cannot have WITHIN GROUP",
                syntax.name
            )));
        }
        let arguments = match self.counted_row(syntax)? {
            Some(row) => vec![row],
            None => self.values(
                syntax.within_group.iter().map(|key| &key.expr).chain(syntax.arguments.iter().copied()),
            )?,
        };
        let mut call = calls::aggregate_call(&syntax.name, arguments.clone())?;
        call.distinct = syntax.distinct || syntax.name == "approx_distinct";
        call.filter = syntax.filter.map(|filter| self.condition(filter, "FILTER")).transpose()?;
        for key in syntax.order.iter().chain(syntax.within_group) {
            // Bound again, a subquery would be another value.
            let written =
                syntax.within_group.iter().map(|key| &key.expr).chain(syntax.arguments.iter().copied());
            let repeated = written.zip(&arguments).find(|(written, _)| **written == key.expr);
            let value = repeated.map_or_else(|| self.value(&key.expr), |(_, value)| Ok(value.clone()))?;
            if call.distinct && !call.arguments.iter().any(|argument| argument.reads() == value.reads()) {
                return Err(ErrorKind::Grouping.with(
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list",
                ));
            }
            let own =
                value.identity().filter(|_| self.level().fields.iter().any(|field| field.value == value));
            let (tree, pending) = self.tree_and_pending();
            call.order.push(
                Direction::of(key).key(own.unwrap_or_else(|| pending.compute(&mut tree.columns, value))),
            );
        }
        Ok(call)
    }
}

/// The column of an equal call that is `known`, or else a new one.
fn column_for<T: PartialEq>(
    known: &mut Vec<(Column, T)>,
    call: T,
    new_column: impl FnOnce() -> Column,
) -> Column {
    if let Some((column, _)) = known.iter().find(|(_, other)| *other == call) {
        return *column;
    }
    let column = new_column();
    known.push((column, call));
    column
}
