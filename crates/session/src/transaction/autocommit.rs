//! A statement that stands alone is a transaction by itself, and is run again if it loses to another writer.

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast;
use datafusion_common::ScalarValue;

use crate::canceller::unless;
use crate::resumption::Execution;
use crate::{Outcome, Session, Statement};

/// Statements that stand alone take turns, so one can lose only to a block, or to a change of columns.
const MAX_TRIES: usize = 20;
const LASTING: &str =
    "The version that it reads lacks a write that came after the statement was first sent. Send it anew.";

/// Whether every further try of the statement would end in the same conflict.
pub(crate) fn is_lasting_conflict(error: &Error) -> bool {
    error.hint.as_deref() == Some(LASTING)
}

impl Session {
    /// Runs a statement that changes tables. Outside any block, it is committed too.
    pub(crate) async fn change(
        &mut self,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        if self.block.is_some() {
            self.catalog.check_watched_tables()?;
            let outcome = unless(self.interruption(), self.change_tables(statement, parameters)).await?;
            return self.check_one_catalog().map(|()| outcome);
        }
        let mut tries = 0;
        loop {
            tries += 1;
            self.begin_implicit_block();
            let attempt = async {
                let _turn = self.wait_for_rivals(statement).await?;
                self.take_snapshot()?;
                let statement = &*self.qualify_again(statement);
                self.watch_tables_read_for_update(statement)?;
                let outcome =
                    unless(self.interruption(), self.change_tables(statement, parameters.clone())).await?;
                self.end_job_with_transaction(&outcome)?;
                self.commit_implicit_block().await.map(|()| outcome)
            };
            let error = match attempt.await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => self.mark_if_lasting(statement, error),
            };
            self.fail_transaction();
            if !self.may_retry(&error, tries) {
                return Err(error);
            }
            self.prepare_retry();
        }
    }

    /// A job or a resumed statement keeps its time. So a write that its version lacks is concurrent with every try, and
    /// none may replace that table's rows.
    pub(crate) fn mark_if_lasting(&self, statement: &Statement, error: Error) -> Error {
        let keeps_its_time = self.execution.as_ref().is_some_and(|execution| execution.resumption.is_some());
        if error.kind != ErrorKind::Conflict || !keeps_its_time {
            return error;
        }
        let rebuilt = match self.qualify_again(statement).syntax() {
            Some(ast::Statement::CreateTable(create)) if create.or_replace => {
                self.place_anywhere(&create.name, false).ok()
            }
            Some(ast::Statement::Insert(ast::Insert {
                overwrite: true,
                table: ast::TableObject::TableName(name),
                ..
            })) => Some(self.resolve(name)),
            _ => None,
        };
        let is_lasting = rebuilt.is_some_and(|table| self.outdated_reads.lock().contains(&table));
        if is_lasting { error.with_hint(LASTING) } else { error }
    }

    /// Whether a statement that stands alone starts over after `error`.
    pub(crate) fn may_retry(&self, error: &Error, tries: usize) -> bool {
        error.kind == ErrorKind::Conflict
            && !is_lasting_conflict(error)
            && tries < MAX_TRIES
            && self.execution.as_ref().is_none_or(Execution::may_start_over)
    }

    /// For a statement that starts over after a conflict, with the latest versions of its tables.
    pub(crate) fn prepare_retry(&mut self) {
        // With its old time, it would conflict with the same write at every try.
        if !std::mem::take(self.outdated_reads.get_mut()).is_empty() {
            self.statement_began = Some(crossdock_storage::clock::now().into());
        }
        self.warnings.clear();
        if let Some(execution) = &mut self.execution {
            execution.earlier_reads = Default::default();
        }
    }
}
