//! `pg_cancel_backend` and `pg_terminate_backend`, the only functions that do something.
//!
//! No plan may have an effect, since any part of it may run twice or on a worker. So the query only
//! computes the function's argument, and the signal is sent as each row leaves for the client. That
//! works for a call that is a whole column of the result, as in `SELECT pg_cancel_backend(pid) FROM ...`.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, Expr, SelectItem};
use futures::{StreamExt, TryStreamExt};

use super::dialect::{arguments, column_name, local_name};
use crate::activity::Signal;
use crate::{Column, Database, Rows, Session, User};

/// The columns of a result that send a signal, by their positions.
#[derive(Clone, Default)]
pub(crate) struct Signals(Vec<(usize, Signal)>);

pub(super) fn signal_of(expression: &Expr) -> Option<(Signal, &Expr)> {
    let Expr::Function(call) = expression else { return None };
    let signal = match local_name(&call.name)?.as_str() {
        "pg_cancel_backend" => Signal::Cancel,
        "pg_terminate_backend" => Signal::Terminate,
        _ => return None,
    };
    Some((signal, arguments(&call.args).first()?))
}

impl Signals {
    /// Replaces the calls by their arguments.
    pub(super) fn take_from(statement: &mut ast::Statement) -> Self {
        let mut signals = Vec::new();
        let ast::Statement::Query(query) = statement else { return Self::default() };
        let ast::SetExpr::Select(select) = &mut *query.body else { return Self::default() };
        for (position, item) in select.projection.iter_mut().enumerate() {
            let (expression, alias) = match item {
                SelectItem::UnnamedExpr(expression) => (&*expression, column_name(expression)),
                SelectItem::ExprWithAlias { expr, alias } => (&*expr, Some(alias.clone())),
                // The positions of the columns after a `*` are not known.
                _ => break,
            };
            if let Some(((signal, pid), alias)) = signal_of(expression).zip(alias) {
                let data_type = ast::DataType::BigInt(None);
                let expr = Expr::Cast {
                    kind: ast::CastKind::Cast,
                    expr: Box::new(pid.clone()),
                    data_type,
                    format: None,
                };
                *item = SelectItem::ExprWithAlias { expr, alias };
                signals.push((position, signal));
            }
        }
        Self(signals)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Only the rows that leave for a client send a signal, so anywhere else the call would silently do nothing.
    pub fn refuse(&self) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        Err(ErrorKind::Unsupported
            .with("pg_cancel_backend and pg_terminate_backend cannot be called in a view"))
    }

    pub fn describe(&self, columns: &mut [Column]) {
        for &(position, _) in &self.0 {
            columns[position] = Column::new(&columns[position].name, DataType::Boolean);
        }
    }

    pub fn send_with(&self, mut rows: Rows, session: &Session) -> Rows {
        if self.is_empty() {
            return rows;
        }
        self.describe(&mut rows.columns);
        let (signals, database, user) = (self.0.clone(), session.database.clone(), session.user.clone());
        let send = move |batch| send(signals.clone(), database.clone(), user.clone(), batch);
        Rows { batches: rows.batches.and_then(send).boxed(), ..rows }
    }
}

/// Replaces each session's number in `batch` by whether there was such a session.
async fn send(
    signals: Vec<(usize, Signal)>,
    database: Database,
    user: User,
    batch: RecordBatch,
) -> Result<RecordBatch> {
    // A client can put off asking for the rows until after it has been demoted.
    let user = database.users().refresh(&user)?;
    let mut columns = batch.columns().to_vec();
    for (position, signal) in signals {
        let mut sent = Vec::new();
        for pid in batch.column(position).as_primitive::<Int64Type>() {
            sent.push(match pid {
                Some(pid) => Some(database.signal(&user, pid, signal).await?),
                None => None,
            });
        }
        columns[position] = Arc::new(BooleanArray::from(sent));
    }
    let schema = schema_of(columns.iter().map(|column| column.data_type().clone()));
    batch_of(&schema, columns, batch.num_rows())
}
