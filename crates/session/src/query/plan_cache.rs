//! Keeps the syntax trees, descriptions and plans of queries, so that a prepared or repeated one is not planned again.
//!
//! A plan is a function of the statement and its [`Context`]. That context is gathered anew for every execution, with
//! the user's present rights and the tables' present columns, and a kept plan is used only if the two are alike.

use std::sync::Arc;

use crossdock_coordinator::{Key, Pinned, QueryHandle, planning};
use crossdock_plan::{Literal, Origin, Query};
use crossdock_protocol::Result;
use crossdock_sql::{Context, Description, Dialect, StatementKind, Table, ast};
use datafusion_common::ScalarValue;

use crate::statement::ParsedQuery;
use crate::{Column, Session, Statement};

/// Longer statements are mostly lists of values, and seldom come twice.
const MAX_TEXT_BYTES: usize = 32 << 10;
const MAX_PLAN_BYTES: usize = 4 << 20;

/// About what a context takes for each column of its tables.
const CONTEXT_BYTES_PER_COLUMN: usize = 1 << 10;

pub(crate) struct Plan {
    pub query: Arc<Query>,
    pub columns: Vec<Column>,
    /// See [`Key::of_plan`].
    key: Option<Key>,
    may_quote_hidden_rows: bool,
    /// What a run of the plan is charged.
    bytes: usize,
}

/// What the binder made of a statement.
struct Cached<T> {
    value: T,
    syntax: Arc<ast::Statement>,
    context: Context,
}

impl Session {
    /// For text in PostgreSQL's dialect, as our own is. A client's goes to [`Self::parse_request`].
    pub async fn parse(&self, text: String) -> Result<Vec<Statement>> {
        self.parse_in(Dialect::Postgres, text).await
    }

    pub(crate) async fn parse_in(&self, dialect: Dialect, text: String) -> Result<Vec<Statement>> {
        let cache = self.database.coordinator().cache();
        let key = || Key::builder("syntax").with(&self.user.id).with(dialect.name()).with(&text).finish();
        let Some(key) = (text.len() <= MAX_TEXT_BYTES).then(key).flatten() else {
            return self.parse_and_resolve(text, dialect).await;
        };
        if let Some(query) = cache.get::<ParsedQuery>(&key) {
            return Ok(vec![query.statement(&self.allowance())?]);
        }
        let statements = self.parse_and_resolve(text, dialect).await?;
        if let Some(query) = ParsedQuery::of(&statements).filter(|query| query.bytes <= MAX_PLAN_BYTES) {
            let bytes = query.bytes;
            cache.insert(key, Arc::new(query), bytes);
        }
        Ok(statements)
    }

    pub(crate) async fn describe_in(&self, statement: &Statement, context: Context) -> Result<Description> {
        let key = key_of("description", statement, &context);
        if let Some(description) = self.recall(key, statement, &context) {
            return Ok(description);
        }
        let own = statement.clone();
        let describe = move || Ok((own.planned(&context, crossdock_sql::describe)?, context));
        let ((description, context), charge) = planning(&self.allowance(), describe).await?;
        self.remember(key, statement, context, description.clone(), charge.bytes());
        Ok(description)
    }

    /// Plans a query whose rows go to the client, and lets it reuse other queries' work if `result_cache` is on.
    pub(crate) async fn plan(
        &self,
        handle: &QueryHandle,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<(Arc<Plan>, Pinned)> {
        let (mut context, pinned, rows_charge) = self.context_for(handle, statement, parameters).await?;
        context.shows_exact_numbers = self.shows_exact_numbers;
        context.destination = self.destination;
        let entry = key_of("plan of a statement", statement, &context);
        let plan = match self.recall::<Arc<Plan>>(entry, statement, &context) {
            Some(plan) => {
                handle.hold(self.allowance().charge(plan.bytes)?);
                plan
            }
            None => {
                let key_of_plan = |bound: &crossdock_sql::Bound| Key::of_plan(&bound.query);
                let (bound, key, context, charge) =
                    self.bind_in(statement, context, rows_charge, key_of_plan).await?;
                let plan = Arc::new(Plan {
                    query: Arc::new(bound.query),
                    columns: Column::zip(bound.column_names, bound.column_types, bound.sql_types),
                    key,
                    may_quote_hidden_rows: bound.may_quote_hidden_rows,
                    bytes: charge.bytes(),
                });
                handle.hold(charge);
                self.remember(entry, statement, context, plan.clone(), plan.bytes);
                plan
            }
        };
        if handle.is_confidential() && plan.may_quote_hidden_rows {
            handle.withhold_quoted_rows();
        }
        handle.set_plan_key(plan.key);
        if self.settings.reuses_results() {
            handle.allow_reuse(crossdock_sql::cannot_fail);
        }
        Ok((plan, pinned))
    }

    fn recall<T: Clone + Send + Sync + 'static>(
        &self,
        key: Option<Key>,
        statement: &Statement,
        context: &Context,
    ) -> Option<T> {
        let StatementKind::Sql(syntax) = &statement.parsed.kind else { return None };
        let cached = self.database.coordinator().cache().get::<Cached<T>>(&key?)?;
        (cached.syntax == *syntax && cached.context.plans_like(context)).then(|| cached.value.clone())
    }

    /// `charged_bytes` allows for the copies that a run makes of `value`, so it is well over its size.
    fn remember<T: Send + Sync + 'static>(
        &self,
        key: Option<Key>,
        statement: &Statement,
        context: Context,
        value: T,
        charged_bytes: usize,
    ) {
        let bytes = charged_bytes / 2 + statement.charge.bytes() + bytes_of(&context);
        if let (Some(key), StatementKind::Sql(syntax)) = (key, &statement.parsed.kind)
            && bytes <= MAX_PLAN_BYTES
            && !context.was_clock_read()
        {
            let cached = Cached { value, syntax: syntax.clone(), context };
            self.database.coordinator().cache().insert(key, Arc::new(cached), bytes);
        }
    }
}

/// Returns `None` if the plan is not to be kept. Plans of other parties' tables hold credentials, which expire.
fn key_of(kind: &str, statement: &Statement, context: &Context) -> Option<Key> {
    let text = statement.parsed.text();
    let mut tables = context.tables.iter();
    if text.len() + context.parameters.iter().map(ScalarValue::size).sum::<usize>() > MAX_TEXT_BYTES
        || context.result_types.is_some()
        || tables.any(|(name, table)| name.origin != Origin::Cluster || matches!(table, Table::Rows(_)))
    {
        return None;
    }
    let parameters: Vec<_> = context.parameters.iter().cloned().map(Literal).collect();
    let key = Key::builder(kind).with(statement.parsed.dialect.name()).with(text).with(&parameters);
    key.with(&(&context.user, &context.search_path, &context.time_zone)).finish()
}

fn bytes_of(context: &Context) -> usize {
    let of_table = |table: &Table| match table {
        Table::Stored { columns, .. } => columns.len() * CONTEXT_BYTES_PER_COLUMN,
        Table::Rows(rows) => rows.get_array_memory_size(),
        Table::View(view) => view.text.len(),
    };
    let functions = context.functions.values().flatten().map(|function| function.text.len());
    context
        .tables
        .values()
        .map(of_table)
        .chain(functions)
        .chain(context.parameters.iter().map(ScalarValue::size))
        .sum()
}
