//! Drops and renames tables in another party's catalog.
//!
//! The protocol has no conditional drop or rename. A request that lands late acts on whichever table has the name by then.
//! And a transaction that has read a table may have copied it, so the table must not take later rows with it.
//!
//! So the table is first set aside, under a name that no other table ever has and that writers do not know. What it holds
//! there is final. It is then dropped or renamed, or gets its name back. Whoever finds a table aside after a failure
//! gives the name back, and never drops it.

use std::collections::HashSet;
use std::time::Duration;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use reqwest::Method;
use serde_json::Value;
use uuid::Uuid;

use super::create::unconfirmed;
use super::{AttachedCatalog, BranchesRead, Loaded, in_doubt, is_missing};
use crate::names::{changed_meanwhile, missing, quoted};
use crate::sources::staging::{Leftovers, Staging};
use crate::{Catalog, Object};

/// These begin the name of a table that has been set aside. Listings show it, since its own name may have been taken.
const DROPPING_PREFIX: &str = "crossdock_dropping_";
const RENAMING_PREFIX: &str = "crossdock_renaming_";
/// A rename that is answered with 409 or 500 is sent again after each of these. Then the answer counts as a refusal.
const RENAME_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];

impl AttachedCatalog {
    /// Gives a table the `new_name`, or else drops it. Fails with `Conflict` if it has changed since it was `read`, and
    /// with `UndefinedTable` only if it has gone for good. Statements that want its old name wait until the result is dropped.
    pub(crate) async fn drop_or_rename(
        &self,
        name: &TableRef,
        uuid: Uuid,
        read: Option<&BranchesRead>,
        new_name: Option<&TableRef>,
    ) -> Result<Staging> {
        self.check_unchanged(name, name, read).await?;
        let staging = Staging::new(&self.shared)?;
        let prefix = if new_name.is_some() { RENAMING_PREFIX } else { DROPPING_PREFIX };
        let aside = TableRef { name: format!("{prefix}{}", staging.id.simple()), ..name.clone() };
        // The record outlasts even a success, since a second copy of the rename may land late.
        let record = Leftovers {
            table: Some(aside.clone()),
            true_name: Some(name.clone()),
            new_name: new_name.cloned(),
            ..Leftovers::default()
        };
        // Catalogs differ in what they make of two renames of one table at once, so only one is sent.
        let refuse_rival = |other: &Leftovers| match self.is_same_table(other.true_name.as_ref(), name) {
            true => Err(missing(name)),
            false => Ok(()),
        };
        let set_aside = async {
            staging.record_unless(&record, refuse_rival).await?;
            self.set_aside(name, &aside, uuid).await
        };
        match set_aside.await {
            Ok(Ok(())) => {}
            // Another statement may have set it aside first.
            Err(error) if is_missing(&error) => {
                drop(staging);
                self.settle_earlier_holders(name).await?;
                let has_come_back = self.uuid_of(name).await?.is_some();
                return Err(if has_come_back { changed_meanwhile(name) } else { missing(name) });
            }
            Err(error) => return Err(error),
            // Where tables cannot be renamed, there is no other way to drop one.
            Ok(Err(_)) if read.is_none() => {
                self.last_step(name, uuid, new_name).await?;
                // The name is also free if a rename that seemed to fail has landed since.
                if self.uuid_under(&aside).await != Ok(Some(uuid)) {
                    return Ok(staging);
                }
            }
            Ok(Err(refusal)) => {
                return Err(refusal.with_hint(
                    "A table that the transaction has read first gets a temporary name, so that no write is lost. \
                     Stop its writers, and run the statement in a transaction of its own.",
                ));
            }
        }

        if let Err(failure) = self.check_unchanged(name, &aside, read).await {
            let stays_aside = |error: Error| may_stay_aside(ErrorKind::Io.with(error.message), &aside);
            self.give_name_back(&aside, name).await.map_err(stays_aside)?;
            return Err(failure);
        }
        match self.last_step(&aside, uuid, new_name).await {
            // The table is also gone from there if a successor has given its name back.
            Ok(()) if new_name.is_none() => self.confirm_epoch().await.map_err(in_doubt)?,
            Ok(()) => {}
            Err(failure) => return Err(self.put_back_after(failure, &aside, name).await),
        }
        Ok(staging)
    }

    /// The inner error means that the catalog does not rename this table.
    async fn set_aside(&self, name: &TableRef, aside: &TableRef, uuid: Uuid) -> Result<Result<()>> {
        let mut pauses = RENAME_PAUSES.into_iter();
        loop {
            self.permit_change().await?;
            let failure = match self.rename(name, aside, uuid).await {
                // The table went away during the request.
                Err(error) if error.kind == ErrorKind::Conflict => return Err(missing(name)),
                Err(error) if self.client.is_internal_error(&error) => error,
                Err(error) => return Err(may_stay_aside(error, aside)),
                Ok(Err(refusal)) if refusal.kind == ErrorKind::Overloaded => return Err(refusal),
                Ok(Err(refusal)) if refusal.kind == ErrorKind::AlreadyExists => changed_meanwhile(name),
                outcome => return outcome,
            };
            let pause = pauses.next();
            tokio::time::sleep(pause.unwrap_or_default()).await;
            if self.uuid_under(name).await.map_err(|error| may_stay_aside(error, aside))? != Some(uuid) {
                return Err(missing(name));
            }
            if pause.is_none() {
                return Ok(Err(failure));
            }
        }
    }

    async fn last_step(&self, name: &TableRef, uuid: Uuid, new_name: Option<&TableRef>) -> Result<()> {
        match new_name {
            Some(new_name) => self.rename_table(name, new_name, uuid).await,
            None => self.drop_table(name).await,
        }
    }

    /// `None` if there is no such table.
    pub async fn uuid_of(&self, name: &TableRef) -> Result<Option<Uuid>> {
        Ok(self.load_settled(name).await?.map(|found| found.uuid()))
    }

    /// If a table has been set aside from this name, its fate is settled first. So one that is missing does not come back.
    pub(super) async fn load_settled(&self, name: &TableRef) -> Result<Option<Loaded>> {
        let mut seen = HashSet::new();
        loop {
            let found = self.load(name).await?;
            let mut records = self.unsettled_records_of(name);
            records.retain(|(id, _)| seen.insert(*id));
            if found.is_some() || records.is_empty() {
                return Ok(found);
            }
            self.settle_all(records).await?;
        }
    }

    /// Call it before changing the rights on `name`. A rename to it that was settled later would replace them.
    pub async fn settle_renames_to(&self, name: &TableRef) -> Result<()> {
        for (id, record) in self.records(|record| self.is_same_table(record.new_name.as_ref(), name)) {
            self.shared.stagings.until_ended(id).await;
            Box::pin(self.let_rights_follow(id, &record)).await?;
        }
        Ok(())
    }

    /// Lists a namespace's tables under the names that hold their rights. It waits for those that are being renamed.
    pub async fn settled_tables_of(&self, namespace: &str) -> Result<Vec<String>> {
        let records = || {
            self.records(|record| record.true_name.as_ref().is_some_and(|name| self.is_in(name, namespace)))
        };
        let mut renames_seen = HashSet::new();
        let mut seen_aside = HashSet::new();
        loop {
            let tables = self.all_tables_of(namespace).await?;
            let mut is_current = true;
            for (id, record) in records() {
                let is_aside = record.table.as_ref().is_some_and(|aside| tables.contains(&aside.name));
                if is_aside && seen_aside.insert(id) {
                    self.settle_all(vec![(id, record)]).await?;
                    is_current = false;
                } else if record.new_name.is_some() && renames_seen.insert(id) {
                    self.shared.stagings.until_ended(id).await;
                    self.let_rights_follow(id, &record).await?;
                    is_current = false;
                }
            }
            if is_current {
                return Ok(tables);
            }
        }
    }

    /// Call it before freeing `name`. A table that was set aside from it earlier must not take it then.
    pub(crate) async fn settle_earlier_holders(&self, name: &TableRef) -> Result<()> {
        self.settle_all(self.unsettled_records_of(name)).await
    }

    async fn settle_all(&self, records: Vec<(Uuid, Leftovers)>) -> Result<()> {
        for (id, record) in records {
            self.shared.stagings.until_ended(id).await;
            if !self.shared.stagings.is_complete(id) {
                Box::pin(self.settle(id, &record)).await?;
            }
        }
        Ok(())
    }

    fn unsettled_records_of(&self, name: &TableRef) -> Vec<(Uuid, Leftovers)> {
        let mut records = self.records(|record| self.is_same_table(record.true_name.as_ref(), name));
        records.retain(|(id, _)| !self.shared.stagings.is_complete(*id));
        records
    }

    fn records(&self, is_wanted: impl Fn(&Leftovers) -> bool) -> Vec<(Uuid, Leftovers)> {
        let root = self.shared.ledger.root();
        let records = root.leftovers.iter().filter(|(_, record)| is_wanted(record));
        records.map(|(id, record)| (*id, record.clone())).collect()
    }

    fn is_same_table(&self, recorded: Option<&TableRef>, name: &TableRef) -> bool {
        recorded.is_some_and(|recorded| recorded.name == name.name && self.is_in(recorded, &name.schema))
    }

    fn is_in(&self, table: &TableRef, namespace: &str) -> bool {
        // A catalog may be attached twice.
        let is_here = |catalog: &str| {
            self.shared.attached(catalog).is_ok_and(|other| other.client.url == self.client.url)
        };
        table.schema == namespace && matches!(&table.origin, Origin::Catalog(catalog) if is_here(catalog))
    }

    /// For a drop or a rename that has ended. A table that is still aside gets its name back, and a renamed one its rights.
    pub(crate) async fn settle(&self, id: Uuid, record: &Leftovers) -> Result<()> {
        let Some((aside, name)) = record.table.as_ref().zip(record.true_name.as_ref()) else { return Ok(()) };
        if self.uuid_under(aside).await?.is_some() {
            if self.uuid_under(name).await?.is_some() {
                return self.leave_aside(id, aside).await;
            }
            // The name may be free only because a statement has ended the record, and dropped the other table.
            if self.shared.ledger.root().leftovers.contains_key(&id) {
                self.give_name_back(aside, name).await?;
            }
        }
        self.let_rights_follow(id, record).await
    }

    /// Ends the record of a table whose name is in use, unless that is because it has just got the name back.
    async fn leave_aside(&self, id: Uuid, aside: &TableRef) -> Result<()> {
        if self.uuid_under(aside).await?.is_none() {
            return Ok(());
        }
        tracing::warn!(table = %aside, "a table keeps its temporary name, since another has taken its own");
        let commit = self.shared.ledger.commit(|root| {
            root.leftovers.remove(&id);
            Ok(())
        });
        commit.await
    }

    /// Asks the catalog only if there are rights to move, so that a `REVOKE` seldom depends on it.
    async fn let_rights_follow(&self, id: Uuid, record: &Leftovers) -> Result<()> {
        let Some((name, new_name)) = record.true_name.as_ref().zip(record.new_name.as_ref()) else {
            return Ok(());
        };
        let rights = Catalog::of(&self.shared).transaction();
        if !self.shared.stagings.is_complete(id)
            && rights.acl(&Object::relation(name)).uuid.is_some()
            && let Some(uuid) = self.uuid_under(new_name).await?
        {
            rights.complete_rename(name, new_name, uuid).await?;
        }
        Ok(())
    }

    /// For a table that was read as `name`, and now has the `present_name`.
    async fn check_unchanged(
        &self,
        name: &TableRef,
        present_name: &TableRef,
        read: Option<&BranchesRead>,
    ) -> Result<()> {
        let Some(read) = read else { return Ok(()) };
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

    /// Returns whether there was a table `aside`. This takes no right, since the user may just have lost theirs.
    async fn give_name_back(&self, aside: &TableRef, name: &TableRef) -> Result<bool> {
        let Some(uuid) = self.uuid_under(aside).await? else { return Ok(false) };
        Self { requester: None, ..self.clone() }.rename_table(aside, name, uuid).await.map(|()| true)
    }

    /// Whether its files are deleted too is up to the catalog. We never ask for that.
    pub(crate) async fn drop_table(&self, name: &TableRef) -> Result<()> {
        if self.drop_if_exists(name).await? { Ok(()) } else { Err(missing(name)) }
    }

    /// Returns whether there was such a table.
    pub(crate) async fn drop_if_exists(&self, name: &TableRef) -> Result<bool> {
        // A table that the catalog cannot load may still be dropped.
        let before = self.uuid_under(name).await;
        if before == Ok(None) {
            return Ok(false);
        }
        let route = self.route_of(name).await?;
        self.permit_change().await?;
        let outcome = self.client.change::<Value>(Method::DELETE, &route, None).await;
        let after = self.uuid_under(name).await;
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

fn may_stay_aside(error: Error, aside: &TableRef) -> Error {
    error.with_hint(format!("The table is kept, but may be named {aside} until its name can be given back."))
}
