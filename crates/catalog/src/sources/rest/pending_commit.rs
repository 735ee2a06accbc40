//! Commits a transaction that has changes [pending](super::pending) in attached catalogs.
//!
//! No commit spans two catalogs. So all that can be checked is checked first, and the step that is likeliest to conflict
//! comes next. A failure after that step is no `Conflict`, since running the transaction again would repeat it.

use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::with_outage_patience;

use super::AttachedWrite;
use super::pending::PendingAttached;
use crate::interruption::{commit_unless, note_sent};
use crate::{Transaction, may_have_landed};

struct Commit {
    write: Option<AttachedWrite>,
    outage_patience: Duration,
}

impl Transaction {
    /// As [`Self::commit_unless`], with the changes to attached catalogs. Requests to their buckets wait for
    /// `outage_patience`.
    pub async fn commit_everywhere(
        &mut self,
        outage_patience: Duration,
        interruption: impl Future<Output = Error> + Send + 'static,
    ) -> Result<()> {
        if self.changes.attached.is_empty() {
            return self.commit_unless(interruption).await;
        }
        self.release_snapshot();
        self.check_one_catalog(None)?;
        let PendingAttached { table } = std::mem::take(&mut Arc::make_mut(&mut self.changes).attached);
        let write = table.and_then(|table| {
            let write = table.write.lock().take()?;
            write.table.keep(table.open.draft());
            Some(write)
        });
        let mut commit = Commit { write, outage_patience };
        let outcome = commit_unless(interruption, Box::pin(commit.run(self))).await;
        outcome.map_err(|failure| {
            commit.write.into_iter().fold(failure, |failure, write| write.give_up(failure))
        })
    }
}

impl Commit {
    async fn run(&mut self, transaction: &mut Transaction) -> Result<()> {
        if let Some(write) = &mut self.write {
            transaction.forget_rights_if_replaced(&write.table.name, write.table.uuid()).await?;
            transaction.guard_rows_read(write)?;
            transaction.check_changes_still_apply()?;
            transaction.check_watched_tables()?;
            transaction.check_rights_again()?;
            with_outage_patience(self.outage_patience, Box::pin(write.commit(0))).await?;
        }
        note_sent();
        self.write = None;
        transaction.commit().await.map_err(partly_committed)
    }
}

fn partly_committed(error: Error) -> Error {
    if may_have_landed(&error) {
        return error;
    }
    ErrorKind::Io
        .with(format!("only a part of the transaction has committed: {}", error.message))
        .with_hint("Its change to the attached table has committed. Run only the other statements again.")
}
