//! Keeps the plans of queries, so that a prepared or repeated one is not planned again.
//!
//! A plan is a function of the statement and its [`Context`]. That context is gathered anew for every execution, with
//! the user's present rights and the tables' present columns, and a kept plan is used only if the two are alike.

use std::sync::Arc;

use crossdock_coordinator::{Key, Pinned, QueryHandle};
use crossdock_plan::{Literal, Origin, Query};
use crossdock_protocol::Result;
use crossdock_sql::{Context, StatementKind, Table, ast};
use datafusion_common::ScalarValue;

use crate::{Column, Session, Statement};

/// Longer statements are mostly lists of values, and seldom come twice.
const MAX_TEXT_BYTES: usize = 32 << 10;
const MAX_PLAN_BYTES: usize = 4 << 20;

/// A folded `timetz` has the offset that its zone has today. Offsets and dates change only at these steps of the clock.
const QUARTER_HOUR_SECONDS: i64 = 900;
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

struct CachedPlan {
    plan: Arc<Plan>,
    syntax: Arc<ast::Statement>,
    context: Context,
}

impl Session {
    /// Plans a query whose rows go to the client, and lets it reuse other queries' work if `result_cache` is on.
    pub(crate) async fn plan(
        &self,
        handle: &QueryHandle,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<(Arc<Plan>, Pinned)> {
        let (mut context, pinned, rows_charge) = self.context_for(handle, statement, parameters).await?;
        context.shows_exact_numbers = self.shows_exact_numbers;
        let cache = self.database.coordinator().cache();
        let entry = key_of(statement, &context);
        let cached = entry.as_ref().and_then(|(key, syntax)| {
            let cached = cache.get::<CachedPlan>(key)?;
            (cached.syntax == *syntax && cached.context.plans_like(&context)).then(|| cached.plan.clone())
        });
        let plan = match cached {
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
                let bytes = plan.bytes / 2 + statement.charge.bytes() + bytes_of(&context);
                if let Some((key, syntax)) =
                    entry.filter(|_| bytes <= MAX_PLAN_BYTES && !context.was_clock_read())
                {
                    cache.insert(key, Arc::new(CachedPlan { plan: plan.clone(), syntax, context }), bytes);
                }
                plan
            }
        };
        if handle.is_confidential() && plan.may_quote_hidden_rows {
            handle.withhold_quoted_rows();
        }
        if self.settings.reuses_results() {
            handle.allow_reuse(plan.key);
        }
        Ok((plan, pinned))
    }
}

/// Returns `None` if the plan is not to be kept. Plans of other parties' tables hold credentials, which expire.
fn key_of(statement: &Statement, context: &Context) -> Option<(Key, Arc<ast::Statement>)> {
    let StatementKind::Sql(syntax) = &statement.parsed.kind else { return None };
    let text = statement.parsed.text();
    let mut tables = context.tables.iter();
    if text.len() + context.parameters.iter().map(ScalarValue::size).sum::<usize>() > MAX_TEXT_BYTES
        || tables.any(|(name, table)| name.origin != Origin::Cluster || matches!(table, Table::Rows(_)))
    {
        return None;
    }
    let parameters: Vec<_> = context.parameters.iter().cloned().map(Literal).collect();
    let key = Key::builder("plan of a statement").with(text).with(&parameters);
    let key = key.with(&(context.statement_time.timestamp() / QUARTER_HOUR_SECONDS));
    let key = key.with(&(&context.user, &context.search_path, &context.time_zone)).finish()?;
    Some((key, syntax.clone()))
}

fn bytes_of(context: &Context) -> usize {
    let of_table = |table: &Table| match table {
        Table::Stored { columns, .. } => columns.len() * CONTEXT_BYTES_PER_COLUMN,
        Table::Rows(rows) => rows.get_array_memory_size(),
        Table::View(view) => view.text.len(),
    };
    context.tables.values().map(of_table).chain(context.parameters.iter().map(ScalarValue::size)).sum()
}
