//! Changes to attached tables that wait for their block's `COMMIT`. `journal/blocks-destroy-nothing.md` has the reasons.

use std::sync::Arc;

use crossdock_catalog::{OpenTable, TEMPORARY_SCHEMA};
use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use crossdock_sql::ast;
use crossdock_storage::with_outage_patience;
use datafusion_common::ScalarValue;

use crate::activity::canceller::OUTAGE_PATIENCE;
use crate::activity::canceller::unless;
use crate::{Outcome, Session, Statement};

impl Session {
    /// Whether an insert into the attached table `name` waits for the end of a block.
    pub(super) async fn defers_inserts_into(&self, name: &TableRef) -> Result<bool> {
        Ok(self.block.is_some()
            && unless(self.interruption(), self.catalog.defers_inserts_into(name)).await?)
    }

    /// Whether any other change to the attached table `name` waits for the end of a block.
    pub(super) async fn defers_changes_to(&self, name: &TableRef) -> Result<bool> {
        Ok(self.block.is_some() && unless(self.interruption(), self.catalog.defers_changes_to(name)).await?)
    }

    /// Fails if the block has changed both an attached table and a lasting one of the cluster's own.
    pub(crate) fn check_one_catalog(&self) -> Result<()> {
        self.catalog.check_one_catalog(self.ingestions.keys().find(|name| name.schema != TEMPORARY_SCHEMA))
    }

    async fn open_draft(&mut self, name: &TableRef) -> Result<Arc<OpenTable>> {
        let interruption = self.interruption();
        let open = async {
            let table = self.catalog.open_pending(name).await?;
            self.check_one_catalog()?;
            self.catalog.forget_rights_if_replaced(name, table.uuid()).await?;
            self.catalog.check_rights_again().map(|()| table)
        };
        unless(interruption, with_outage_patience(OUTAGE_PATIENCE, Box::pin(open))).await
    }

    /// An insert reads no row of its table, so other writers' rows do not stop it.
    pub(super) async fn insert_into_draft(
        &mut self,
        statement: &Statement,
        insert: &ast::Insert,
        name: &TableRef,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        unless(self.interruption(), Box::pin(self.catalog.check_draft_has_current_columns(name))).await?;
        let table = self.open_draft(name).await?;
        let (handle, _deadline) = self.begin_query(statement)?;
        let rows = self.insert_into(handle, statement, insert, &table, parameters).await?;
        self.catalog.keep_attached(table)?;
        Outcome::done(format!("INSERT 0 {rows}"))
    }

    pub(super) async fn change_draft(
        &mut self,
        statement: &Statement,
        name: &TableRef,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        let table = self.open_draft(name).await?;
        // This read fails if the statement ought to see a commit that the draft's base lacks.
        unless(self.interruption(), with_outage_patience(OUTAGE_PATIENCE, self.table(name))).await?;
        self.catalog.work_on(&table);
        let outcome = unless(self.interruption(), self.change_tables(statement, parameters)).await?;
        self.catalog.keep_attached(table).map(|()| outcome)
    }
}
