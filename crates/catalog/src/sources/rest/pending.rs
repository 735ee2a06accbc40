//! What a transaction is to do to attached catalogs when it commits. Until then, no other party sees any of it.
//!
//! No commit spans two tables there, so a transaction keeps the draft of only one. That draft stays on the version from
//! which it began, and a statement that would have to read a later one fails with `Conflict`.

use std::sync::Arc;

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use uuid::Uuid;

use super::{AttachedWrite, OpenTable};
use crate::names::quoted;
use crate::root::Entry;
use crate::{Table, Transaction};

/// It is a part of a transaction's changes, so a savepoint copies it.
#[derive(Clone, Default)]
pub(crate) struct PendingAttached {
    pub table: Option<PendingTable>,
}

#[derive(Clone)]
pub(crate) struct PendingTable {
    /// The table as the latest statement left it. The next works on a copy.
    pub open: Arc<OpenTable>,
    /// Keeps the files of all statements, until the commit takes it or the last savepoint lets go of it.
    pub write: Arc<Mutex<Option<AttachedWrite>>>,
}

impl PendingAttached {
    pub fn is_empty(&self) -> bool {
        self.table.is_none()
    }
}

impl Transaction {
    /// Opens an attached table for a statement whose changes wait for the commit. Give the result to
    /// [`Self::keep_attached`] if the statement succeeds.
    pub async fn open_pending(&mut self, name: &TableRef) -> Result<Arc<OpenTable>> {
        let open = match &self.changes.attached.table {
            Some(pending) if pending.open.name == *name => pending.open.clone(),
            Some(pending) => return Err(second_table(&pending.open.name, name)),
            None => {
                self.check_no_own_table_beside(name)?;
                let write = self.open_attached(name).await?;
                let open = write.table.clone();
                let pending = PendingTable { open: open.clone(), write: Arc::new(Mutex::new(Some(write))) };
                self.changes_mut()?.attached.table = Some(pending);
                open
            }
        };
        self.open = std::sync::Weak::new();
        Ok(Arc::new(open.copy_as(name)))
    }

    /// Sends the changes of the calls that follow to `table`, for as long as that is held.
    pub fn work_on(&mut self, table: &Arc<OpenTable>) {
        self.open = Arc::downgrade(table);
    }

    pub fn keep_attached(&mut self, table: Arc<OpenTable>) -> Result<()> {
        self.open = std::sync::Weak::new();
        let closed = || ErrorKind::Internal.with("an attached table was changed without being opened");
        self.changes_mut()?.attached.table.as_mut().ok_or_else(closed)?.open = table;
        Ok(())
    }

    /// Whether this transaction has created the attached table that has `uuid`. Such a table is written at once.
    pub fn has_created_attached(&self, uuid: Uuid) -> bool {
        !uuid.is_nil() && self.reads.lock().created_attached.contains(&uuid)
    }

    /// Whether a change to the attached table `name` waits for the commit.
    pub async fn defers_changes_to(&self, name: &TableRef) -> Result<bool> {
        if self.pending_table(name).is_some() || self.reads.lock().created_attached.is_empty() {
            return Ok(true);
        }
        Ok(!self
            .catalog
            .catalog_of(name)?
            .uuid_of(name)
            .await?
            .is_some_and(|uuid| self.has_created_attached(uuid)))
    }

    /// The draft of the table `name`, if this transaction has one. A catalog may be attached twice.
    pub(crate) fn pending_table(&self, name: &TableRef) -> Option<&PendingTable> {
        self.changes.attached.table.as_ref().filter(|pending| self.is_same_attached(&pending.open.name, name))
    }

    fn is_same_attached(&self, known: &TableRef, name: &TableRef) -> bool {
        self.catalog.catalog_of(name).is_ok_and(|catalog| catalog.is_same_table(Some(known), name))
    }

    /// The columns that this transaction has given an attached table. It cannot be scanned.
    pub async fn describe_attached(&self, name: &TableRef) -> Result<Option<Arc<Table>>> {
        match self.pending_table(name) {
            Some(pending) => Box::pin(pending.open.preview()).await.map(Some),
            None => self.catalog.catalog_of(name)?.describe(name).await,
        }
    }

    /// Fails if the transaction has a draft of an attached table, and has changed a lasting table of the cluster's own.
    /// `gathered` is a table with rows that it has not been given yet.
    pub fn check_one_catalog(&self, gathered: Option<&TableRef>) -> Result<()> {
        let Some(pending) = &self.changes.attached.table else { return Ok(()) };
        match gathered {
            Some(own) => Err(second_table(&pending.open.name, own)),
            None => self.check_no_own_table_beside(&pending.open.name),
        }
    }

    fn check_no_own_table_beside(&self, attached: &TableRef) -> Result<()> {
        let Some(lasting) = self.clone().take_lasting_changes() else { return Ok(()) };
        let mut entries = lasting.names.values().flat_map(|change| change.before.iter().chain(&change.after));
        if lasting.drafts.is_empty() && !entries.any(|entry| matches!(entry, Entry::Table(_))) {
            return Ok(());
        }
        let message =
            format!("a transaction cannot change both {} and the cluster's own tables", quoted(attached));
        Err(ErrorKind::ActiveTransaction.with(message).with_hint(ONE_TABLE))
    }

    pub fn check_has_no_draft(&self, name: &TableRef) -> Result<()> {
        if self.pending_table(name).is_none() {
            return Ok(());
        }
        let message = format!("{} cannot be renamed in a transaction that has changed it", quoted(name));
        Err(ErrorKind::ActiveTransaction.with(message).with_hint("Rename it first, or commit in between."))
    }
}

const ONE_TABLE: &str = "No commit spans an attached table and another table. Commit in between, or send the statements one at a time.";

fn second_table(first: &TableRef, second: &TableRef) -> Error {
    let message = format!("a transaction cannot change both {} and {}", quoted(first), quoted(second));
    ErrorKind::ActiveTransaction.with(message).with_hint(ONE_TABLE)
}
