//! Transaction blocks, which drivers open whether or not their users want one.
//!
//! Every statement pins its own table versions, which is exactly `READ COMMITTED`; anything
//! stricter is refused. Every change commits by itself. So inside a block a change comes with a
//! warning, and a `ROLLBACK` that ought to undo one fails rather than pretend.

use std::sync::Arc;

use crossdock_coordinator::Charge;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast::{self, TransactionAccessMode, TransactionIsolationLevel, TransactionMode};

use crate::settings::Settings;
use crate::{Outcome, Role, Session, Statement};

const MAX_SAVEPOINTS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    Idle,
    Open,
    /// Only the end of the block, or a return to a savepoint, is accepted.
    Failed,
}

pub(crate) struct Block {
    failed: bool,
    pub read_only: bool,
    changes: u64,
    start: Mark,
    savepoints: Vec<(String, Mark, Arc<Charge>)>,
}

/// A moment that a rollback may return to.
#[derive(Clone)]
struct Mark {
    changes: u64,
    settings: Settings,
}

impl Session {
    pub fn transaction_state(&self) -> TransactionState {
        match &self.block {
            None => TransactionState::Idle,
            Some(block) if block.failed => TransactionState::Failed,
            Some(_) => TransactionState::Open,
        }
    }

    /// Call this whenever the client is sent an error.
    pub fn fail_transaction(&mut self) {
        if let Some(block) = &mut self.block {
            block.failed = true;
        }
    }

    pub(crate) fn check_transaction(&self, statement: &Statement) -> Result<()> {
        let ends = matches!(
            statement.syntax(),
            Some(ast::Statement::Commit { .. } | ast::Statement::Rollback { .. })
        );
        if self.transaction_state() == TransactionState::Failed && !ends {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(ErrorKind::FailedTransaction.with(message));
        }
        Ok(())
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.block.as_ref().map_or_else(|| self.settings.read_only_by_default(), |block| block.read_only)
    }

    /// Every statement that changes something starts with this, and ends with [`Self::changed`].
    pub(crate) fn permit_change(&self, role: Role) -> Result<()> {
        self.user.require(role)?;
        if self.is_read_only() {
            return Err(
                ErrorKind::ReadOnlyTransaction.with("cannot change anything in a read-only transaction")
            );
        }
        Ok(())
    }

    pub(crate) fn changed(&mut self, tag: impl Into<String>) -> Result<Outcome> {
        if let Some(block) = &mut self.block {
            block.changes += 1;
            self.warnings
                .push("this statement has committed by itself, and ROLLBACK will not undo it".into());
        }
        Outcome::done(tag)
    }

    pub(crate) fn begin_block(&mut self, modes: &[TransactionMode]) -> Result<Outcome> {
        let read_only = read_only(modes)?.unwrap_or(self.is_read_only());
        if self.block.is_some() {
            self.warnings.push("there is already a transaction in progress".into());
        } else {
            let start = Mark { changes: 0, settings: self.settings.clone() };
            self.block = Some(Block { failed: false, read_only, changes: 0, start, savepoints: Vec::new() });
        }
        Outcome::done("BEGIN")
    }

    pub(crate) fn set_transaction(
        &mut self,
        modes: &[TransactionMode],
        for_session: bool,
    ) -> Result<Outcome> {
        match (read_only(modes)?, &mut self.block) {
            (Some(read_only), _) if for_session => self.settings.set_read_only_by_default(read_only)?,
            (Some(read_only), Some(block)) => block.read_only = read_only,
            (Some(_), None) => return Err(no_block("SET TRANSACTION")),
            (None, _) => {}
        }
        Outcome::done("SET")
    }

    pub(crate) fn commit(&mut self) -> Result<Outcome> {
        if self.transaction_state() == TransactionState::Failed {
            return self.roll_back();
        }
        if self.block.take().is_none() {
            self.warnings.push("there is no transaction in progress".into());
        }
        self.settings.end_block();
        self.cursors.end_block();
        Outcome::done("COMMIT")
    }

    pub(crate) fn roll_back(&mut self) -> Result<Outcome> {
        let Some(block) = self.block.take() else {
            self.warnings.push("there is no transaction in progress".into());
            return Outcome::done("ROLLBACK");
        };
        self.cursors.end_block();
        self.return_to(block.start, block.changes)
    }

    pub(crate) fn savepoint(&mut self, name: String, charge: Arc<Charge>) -> Result<Outcome> {
        let block = self.block.as_mut().ok_or_else(|| no_block("SAVEPOINT"))?;
        if block.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(
                ErrorKind::TooComplex.with(format!("there may be at most {MAX_SAVEPOINTS} savepoints"))
            );
        }
        block.savepoints.push((
            name,
            Mark { changes: block.changes, settings: self.settings.clone() },
            charge,
        ));
        Outcome::done("SAVEPOINT")
    }

    pub(crate) fn release(&mut self, name: &str) -> Result<Outcome> {
        let block = self.block.as_mut().ok_or_else(|| no_block("RELEASE SAVEPOINT"))?;
        block.savepoints.truncate(block.find(name)?);
        Outcome::done("RELEASE")
    }

    pub(crate) fn roll_back_to(&mut self, name: &str) -> Result<Outcome> {
        let block = self.block.as_mut().ok_or_else(|| no_block("ROLLBACK TO SAVEPOINT"))?;
        let index = block.find(name)?;
        block.savepoints.truncate(index + 1);
        block.failed = false;
        let (mark, changes) = (block.savepoints[index].1.clone(), block.changes);
        self.return_to(mark, changes)
    }

    fn return_to(&mut self, mark: Mark, changes: u64) -> Result<Outcome> {
        self.settings = mark.settings;
        match changes - mark.changes {
            0 => Outcome::done("ROLLBACK"),
            count => Err(ErrorKind::Unsupported
                .with(format!(
                    "cannot roll back: {count} of this transaction's statements had already committed"
                ))
                .with_hint("Each statement that changes something commits by itself.")),
        }
    }
}

impl Block {
    fn find(&self, name: &str) -> Result<usize> {
        let index = self.savepoints.iter().rposition(|(savepoint, ..)| savepoint == name);
        index.ok_or_else(|| ErrorKind::UndefinedObject.with(format!("savepoint \"{name}\" does not exist")))
    }
}

/// Whether the modes ask for a read-only transaction, if they say. Fails on those that we cannot give.
fn read_only(modes: &[TransactionMode]) -> Result<Option<bool>> {
    use TransactionIsolationLevel::{ReadCommitted, ReadUncommitted};
    modes.iter().try_fold(None, |so_far, mode| match mode {
        TransactionMode::AccessMode(access) => Ok(Some(*access == TransactionAccessMode::ReadOnly)),
        TransactionMode::IsolationLevel(ReadCommitted | ReadUncommitted) => Ok(so_far),
        TransactionMode::IsolationLevel(level) => Err(ErrorKind::Unsupported
            .with(format!("isolation level {level} is not supported"))
            .with_hint("Each statement reads one version of each table, as in READ COMMITTED.")),
    })
}

fn no_block(command: &str) -> Error {
    ErrorKind::Unsupported.with(format!("{command} can only be used in transaction blocks"))
}
