//! The procedures that act on a table's history. Each commits by itself, so after `BEGIN` it waits for the commit
//! or is refused.

use std::sync::Arc;

use crossdock_catalog::{DataFile, Object, Privilege, Table};
use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{StatementKind, ast};
use futures::future::BoxFuture;

use crate::statement::text::full_name;
use crate::transaction::block::DeferredExpiry;
use crate::{Outcome, Session, Statement};

impl Session {
    /// Waits for the commit if this transaction has changed the table, since the rows that it has deleted are to go too.
    /// No other expiry may wait: if others wrote meanwhile, it would take the version that was current at its call.
    pub(super) async fn expire_versions(
        &mut self,
        statement: &Statement,
        name: &TableRef,
        keep: usize,
    ) -> Result<Outcome> {
        self.catalog.require(Privilege::Alter, &Object::relation(name))?;
        let folder = self.catalog.folder_to_expire(name).await?;
        if self.catalog.has_changed_table_in(&folder)
            && let Some(block) = &mut self.block
        {
            block.expiries.push((self.moment, DeferredExpiry { statement: statement.clone(), folder, keep }));
            return Outcome::done("CALL");
        }
        self.refuse_after_begin("expire_versions")?;
        self.expire_now(statement, name, keep).await?;
        self.changed("CALL")
    }

    /// A failure is only a warning, because an error would tell the client that its transaction has not committed.
    pub(crate) fn expire_after_commit(&mut self, expiry: DeferredExpiry) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            self.catalog.release_snapshot();
            let Some(name) = self.catalog.table_in(&expiry.folder) else { return };
            let interruption = self.interruption();
            let work = self.expire_now(&expiry.statement, &name, expiry.keep);
            if let Err(error) = crossdock_catalog::commit_unless(interruption, work).await {
                tracing::warn!(table = %name, %error, "cannot expire versions after a commit");
                self.warnings.push(format!("the transaction has committed, but expire_versions failed for {name}, so call it again: {error}"));
            }
        })
    }

    /// Keeps the newest `keep` versions of a table. The rows that none of them shows must leave the store, so the
    /// files that still hold deleted rows are rewritten first.
    async fn expire_now(&mut self, statement: &Statement, name: &TableRef, keep: usize) -> Result<()> {
        let folder = self.catalog.folder_to_expire(name).await?;
        Box::pin(self.catalog.outside().check_no_write_was_given_up(&folder)).await?;
        let has_rewritten = self.rewrite_files_with_deleted_rows(statement, name).await?;
        let keeps_deleted_rows = has_rewritten && keep > 1;
        let is_incomplete = keep == 1 && self.has_deleted_rows(name).await?;
        let expired = self.catalog.expire_versions(name, keep).await?;
        if keeps_deleted_rows || expired.keeps_deleted_rows {
            let warning = "deleted rows stay in the store until the versions that were kept have expired too; \
                to erase them now, keep 1 version";
            self.warnings.push(warning.into());
        } else if is_incomplete {
            let warning = "deleted rows stay in the store, as those of another tool's equality deletes do; \
                to erase them, run OPTIMIZE and then call this again";
            self.warnings.push(warning.into());
        } else if expired.versions == 0 {
            self.warnings.push("there was no version to expire".into());
        }
        if expired.follows_another_tool {
            let warning = "another tool has lately expired versions of this table; the files that it let go of, \
                and the manifests of that time, stay in the store for an hour after that";
            self.warnings.push(warning.into());
        }
        if !expired.kept_by.is_empty() {
            let names = expired.kept_by.join(", ");
            self.warnings.push(format!(
                "other versions and their rows stay in the store, since tags or branches keep them: {names}"
            ));
        }
        Ok(())
    }

    /// `version` is what `FOR VERSION AS OF` takes.
    pub(super) async fn roll_back_table(&mut self, name: &TableRef, version: &ast::Expr) -> Result<Outcome> {
        for privilege in [Privilege::Alter, Privilege::Insert, Privilege::Delete] {
            self.catalog.require(privilege, &Object::relation(name))?;
        }
        self.refuse_after_begin("rollback_to_version")?;
        self.writable_table(name).await?;
        let version = match version {
            ast::Expr::Value(value) => match &value.value {
                ast::Value::Number(number, _) => number.parse().ok().map(AsOf::Number),
                other => other.clone().into_string().map(AsOf::Reference),
            },
            _ => None,
        };
        let invalid = || {
            ErrorKind::InvalidArgument.with("a version is a number, or a tag or a branch in single quotes")
        };
        self.catalog.roll_back_table(name, &version.ok_or_else(invalid)?).await?;
        if self.is_in_repeatable_block() && self.catalog.has_snapshot() {
            self.catalog.note_outdated_by_rollback(name);
        }
        self.changed("CALL")
    }

    /// Returns the latest version of the table that `name` means in this transaction, and its committed name.
    async fn latest_with_delete_files(&self, name: &TableRef) -> Result<Option<(TableRef, Arc<Table>)>> {
        let latest = self.catalog.outside().transaction();
        let Some(name) = self.catalog.folder_of(name).and_then(|folder| latest.table_in(&folder)) else {
            return Ok(None);
        };
        let table = latest.pin(&name).await?.filter(|table| table.has_delete_files());
        Ok(table.map(|table| (name, table)))
    }

    async fn has_deleted_rows(&self, name: &TableRef) -> Result<bool> {
        let Some((_, table)) = self.latest_with_delete_files(name).await? else { return Ok(false) };
        Ok(table.data_files(None).await?.iter().any(DataFile::has_deletes))
    }

    /// Returns whether there were any. Another session does the work, since this one may be in a transaction.
    async fn rewrite_files_with_deleted_rows(&self, statement: &Statement, name: &TableRef) -> Result<bool> {
        let Some((name, _)) = self.latest_with_delete_files(name).await? else { return Ok(false) };
        let mut rewrite = statement.clone();
        rewrite.unqualified = None;
        rewrite.parsed.kind = crossdock_sql::parse(&format!("OPTIMIZE {}", full_name(&name)))?.remove(0).kind;
        if let StatementKind::Optimize(optimize) = &mut rewrite.parsed.kind
            && let Some(optimize) = Arc::get_mut(optimize)
        {
            optimize.is_for_erasure = true;
        }
        let mut session = self.session_apart()?;
        let outcome = Box::pin(session.change(&rewrite, Vec::new())).await?;
        Ok(!matches!(outcome, Outcome::Done(tag) if tag == "OPTIMIZE 0"))
    }
}
