//! Drops tables in another party's catalog, and renames those that may have been copied.
//!
//! A transaction that has read a table may have copied it, so the table must not take later rows with it. The protocol
//! has no conditional drop or rename. But writers commit to a name, so the table is first set aside under one that they do not know.
//! What it holds there is final. It is then dropped or renamed, or gets its name back. Whoever finds it aside after a failure
//! gives the name back, and never drops it.

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use reqwest::Method;
use serde_json::Value;
use uuid::Uuid;

use super::create::unconfirmed;
use super::{AttachedCatalog, BranchesRead, in_doubt, is_missing};
use crate::Transaction;
use crate::names::{changed_meanwhile, missing, quoted};
use crate::sources::staging::{Leftovers, Staging};

/// These begin the name of a table that has been set aside. Listings show it, since its own name may have been taken.
const DROPPING_PREFIX: &str = "crossdock_dropping_";
const RENAMING_PREFIX: &str = "crossdock_renaming_";

impl Transaction {
    /// Drops an attached table, which commits by itself. Fails with `Conflict` if it has changed since it was read.
    pub async fn drop_attached(&self, name: &TableRef) -> Result<()> {
        let catalog = self.catalog.catalog_of(name)?;
        let found = catalog.uuid_of(name).await;
        let Some(read) = self.branches_read(name, found.clone().ok().flatten().unwrap_or_default()) else {
            return catalog.drop_table(name).await;
        };
        let uuid = found?.ok_or_else(|| missing(name))?;
        catalog.drop_if_unchanged(name, uuid, &read).await
    }
}

impl AttachedCatalog {
    pub(super) async fn drop_if_unchanged(
        &self,
        name: &TableRef,
        uuid: Uuid,
        read: &BranchesRead,
    ) -> Result<()> {
        let (aside, _staging) = self.set_aside(name, uuid, read, DROPPING_PREFIX).await?;
        match self.drop_table(&aside).await {
            // The table is also gone from there if a successor has given its name back.
            Ok(()) => self.confirm_epoch().await.map_err(in_doubt),
            Err(failure) => Err(self.put_back_after(failure, &aside, name).await),
        }
    }

    pub(crate) async fn rename_if_unchanged(
        &self,
        from: &TableRef,
        to: &TableRef,
        uuid: Uuid,
        read: &BranchesRead,
    ) -> Result<()> {
        let (aside, _staging) = self.set_aside(from, uuid, read, RENAMING_PREFIX).await?;
        match self.rename_table(&aside, to, uuid).await {
            Ok(()) => Ok(()),
            Err(failure) => Err(self.put_back_after(failure, &aside, from).await),
        }
    }

    /// Returns the name under which the table is as it was `read`. Once the second value is dropped, the cleaner gives
    /// a table that is still there its name back.
    async fn set_aside(
        &self,
        name: &TableRef,
        uuid: Uuid,
        read: &BranchesRead,
        prefix: &str,
    ) -> Result<(TableRef, Staging)> {
        self.check_unchanged(name, name, read).await?;
        let staging = Staging::new(&self.shared)?;
        let aside = TableRef { name: format!("{prefix}{}", staging.id.simple()), ..name.clone() };
        // The record outlasts even a success, since a second copy of the rename may land late.
        let record =
            Leftovers { table: Some(aside.clone()), true_name: Some(name.clone()), ..Leftovers::default() };
        staging.record(&record).await?;
        let may_stay_aside = |error: Error| {
            error.with_hint(format!(
                "It was not dropped, and may be named {aside} until its name can be given back."
            ))
        };
        self.rename(name, &aside, uuid).await.map_err(may_stay_aside)?.map_err(|refusal| {
            refusal.with_hint(
                "A table that the transaction has read first gets a temporary name, so that no write is lost. \
                 Stop its writers, and run the statement in a transaction of its own.",
            )
        })?;

        if let Err(failure) = self.check_unchanged(name, &aside, read).await {
            let stays_aside = |error: Error| may_stay_aside(ErrorKind::Io.with(error.message));
            self.give_name_back(&aside, name).await.map_err(stays_aside)?;
            return Err(failure);
        }
        Ok((aside, staging))
    }

    /// For a table that was read as `name`, and now has the `present_name`.
    async fn check_unchanged(
        &self,
        name: &TableRef,
        present_name: &TableRef,
        read: &BranchesRead,
    ) -> Result<()> {
        match self.current_metadata(present_name).await? {
            Some(current) if !read.are_unchanged_in(&current) => Err(changed_meanwhile(name)),
            _ => Ok(()),
        }
    }

    /// Returns what the client is to be told of the `failure` of a table's last step.
    async fn put_back_after(&self, failure: Error, aside: &TableRef, name: &TableRef) -> Error {
        match self.give_name_back(aside, name).await {
            Ok(true) => Error { hint: None, ..failure },
            _ => in_doubt(failure),
        }
    }

    /// Returns whether there was a table `aside`.
    pub(crate) async fn give_name_back(&self, aside: &TableRef, name: &TableRef) -> Result<bool> {
        let Some(uuid) = self.uuid_of(aside).await? else { return Ok(false) };
        self.rename_table(aside, name, uuid).await.map(|()| true)
    }

    /// Whether its files are deleted too is up to the catalog. We never ask for that.
    pub(super) async fn drop_table(&self, name: &TableRef) -> Result<()> {
        if self.drop_if_exists(name).await? { Ok(()) } else { Err(missing(name)) }
    }

    /// Returns whether there was such a table.
    pub(crate) async fn drop_if_exists(&self, name: &TableRef) -> Result<bool> {
        // A table that the catalog cannot load may still be dropped.
        let before = self.uuid_of(name).await;
        if before == Ok(None) {
            return Ok(false);
        }
        let route = self.route_of(name).await?;
        self.confirm_epoch().await?;
        let outcome = self.client.change::<Value>(Method::DELETE, &route, None).await;
        let after = self.uuid_of(name).await;
        if after.as_ref().is_ok_and(|after| after.is_none() || before.is_ok_and(|before| before != *after)) {
            return Ok(true);
        }
        match outcome {
            Err(refusal) if refusal.kind != ErrorKind::StoreUnavailable && !is_missing(&refusal) => {
                Err(refusal)
            }
            outcome => Err(in_doubt(after.and(outcome).err().unwrap_or_else(|| unconfirmed(&quoted(name))))),
        }
    }
}
