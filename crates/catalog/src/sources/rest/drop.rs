//! Drops tables in another party's catalog.
//!
//! A transaction that has read a table may have copied it, so the table must not take later rows with it. The protocol
//! has no conditional drop. But writers commit to a name, so the table is first set aside under one that they do not know.
//! What it holds there is final. It is then dropped, or gets its name back. Whoever finds it aside after a failure
//! gives the name back, and never drops it.

use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use reqwest::Method;
use serde_json::Value;

use super::create::unconfirmed;
use super::{AttachedCatalog, in_doubt, is_missing};
use crate::Transaction;
use crate::names::{missing, quoted};
use crate::sources::staging::{Leftovers, Staging};

/// Begins the name of a table that has been set aside. Listings show it, since its own name may have been taken.
const ASIDE_PREFIX: &str = "crossdock_dropping_";

impl Transaction {
    /// Drops an attached table, which commits by itself. Fails with `Conflict` if it has changed since it was read.
    pub async fn drop_attached(&self, name: &TableRef) -> Result<()> {
        let catalog = self.catalog.catalog_of(name)?;
        if !self.reads.lock().attached.contains_key(name) {
            return catalog.drop_table(name).await;
        }
        let uuid = catalog.uuid_of(name).await?.ok_or_else(|| missing(name))?;
        self.check_attached_is_as_read(name).await?;

        let staging = Staging::new(&catalog.shared)?;
        let aside = TableRef { name: format!("{ASIDE_PREFIX}{}", staging.id.simple()), ..name.clone() };
        // The record outlasts even a drop that succeeds, since a second copy of the rename may land late.
        let record =
            Leftovers { table: Some(aside.clone()), true_name: Some(name.clone()), ..Leftovers::default() };
        staging.record(&record).await?;
        let not_dropped = |error: Error| {
            error.with_hint(format!(
                "It was not dropped, and may be named {aside} until its name can be given back."
            ))
        };
        catalog.rename(name, &aside, uuid).await.map_err(not_dropped)?.map_err(|refusal| {
            refusal.with_hint(
                "A table that the transaction has read is renamed before it is dropped, so that no write is lost. \
                 Stop its writers, and drop it in a transaction of its own.",
            )
        })?;

        if let Err(failure) = self.check_is_as_read_under(name, &aside).await {
            let stays_aside = |error: Error| not_dropped(ErrorKind::Io.with(error.message));
            catalog.give_name_back(&aside, name).await.map_err(stays_aside)?;
            return Err(failure);
        }
        match catalog.drop_table(&aside).await {
            // The table is also gone from there if a successor has given its name back.
            Ok(()) => catalog.confirm_epoch().await.map_err(in_doubt),
            Err(failure) => Err(match catalog.give_name_back(&aside, name).await {
                Ok(true) => Error { hint: None, ..failure },
                _ => in_doubt(failure),
            }),
        }
    }
}

impl AttachedCatalog {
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
