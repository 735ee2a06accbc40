//! `pg_cancel_backend` and `pg_terminate_backend`, the only functions that do something.
//!
//! No plan may have an effect, since any part of it may run twice or on a worker. So the query only
//! computes the function's argument, and the signal is sent as each row leaves for the client. That
//! works for a call that is a whole column of the result, as in `SELECT pg_cancel_backend(pid) FROM ...`.

use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, Expr, SelectItem};

use super::syntax::{arguments, column_name, local_name};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    Cancel,
    Terminate,
}

/// The columns of a result that send a signal, by their positions.
#[derive(Clone, Default)]
pub struct Signals(Vec<(usize, Signal)>);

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

    pub fn columns(&self) -> &[(usize, Signal)] {
        &self.0
    }
}
