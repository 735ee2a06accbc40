//! What lets automatic maintenance commit without failing anyone's transaction.
//!
//! A transaction that may replace a table's files *claims* the table before it takes its snapshot, and maintenance
//! does not commit to a claimed table. To all other transactions its commit is no write: the table's pointer goes on
//! naming the last real one, which is what they compare.
//!
//! Claims that overlap would keep maintenance out for ever. So it may take *precedence*, which holds new ones back briefly.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::origin::is_maintained;
use crossdock_table_format::retention::Retention;
use tokio::sync::watch;

use crate::garbage::sweep::Chore;
use crate::{Catalog, StatementScope, Transaction};

/// How long a transaction waits for a [`Precedence`] at most, whatever becomes of its commit.
const PRECEDENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct State {
    /// The folder of each claim's table, by the claim's number. `None` stands for all tables.
    held: BTreeMap<u64, Option<String>>,
    next_number: u64,
    /// The folders of the tables that have a [`Precedence`].
    preceded: HashSet<String>,
}

#[derive(Clone, Default)]
pub(crate) struct Claims(Arc<watch::Sender<State>>);

/// Maintenance leaves the table alone until this is dropped.
pub struct Claim {
    claims: Claims,
    number: u64,
    folder: Option<String>,
}

/// Transactions wait to claim the table until this is dropped.
pub struct Precedence {
    claims: Claims,
    folder: String,
}

impl State {
    fn oldest_claim(&self, folder: &str) -> Option<u64> {
        self.held.iter().find(|(_, claimed)| covers(claimed, folder)).map(|(&number, _)| number)
    }
}

fn covers(claimed: &Option<String>, folder: &str) -> bool {
    claimed.as_deref().is_none_or(|claimed| claimed == folder)
}

impl Claims {
    pub fn check_unclaimed(&self, folder: &str) -> Result<()> {
        match self.0.borrow().oldest_claim(folder) {
            Some(_) => Err(ErrorKind::Overloaded.with("an open transaction may change the table")),
            None => Ok(()),
        }
    }

    async fn wait_for(&self, condition: impl FnMut(&State) -> bool) {
        self.0.subscribe().wait_for(condition).await.ok();
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.0.send_modify(|state| _ = state.held.remove(&self.number));
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        self.claims.0.send_modify(|state| _ = state.preceded.remove(&self.folder));
    }
}

impl Transaction {
    /// Whether one of the `claims` covers the table `name`, or all tables.
    pub fn is_claimed_by(&self, claims: &[Claim], name: Option<&TableRef>) -> bool {
        let folder = name.and_then(|name| self.folder_of(name));
        claims.iter().any(|claim| claim.folder.is_none() || claim.folder == folder)
    }

    /// Claims the table `name`, or all tables. A commit of maintenance may be under way, so the caller must then
    /// [wait for dated commits](Catalog::wait_for_dated_commits). Returns `None` if there is no such table.
    pub async fn claim(&self, name: Option<&TableRef>) -> Option<Claim> {
        let folder = match name {
            Some(name) => Some(self.folder_of(name)?),
            None => None,
        };
        let claims = self.catalog.shared.claims.clone();
        let is_free = |state: &State| !state.preceded.iter().any(|preceded| covers(&folder, preceded));
        tokio::time::timeout(PRECEDENCE_TIMEOUT, claims.wait_for(is_free)).await.ok();
        let mut number = 0;
        claims.0.send_modify(|state| {
            number = state.next_number;
            state.next_number += 1;
            state.held.insert(number, folder.clone());
        });
        Some(Claim { claims, number, folder })
    }

    /// Whether a transaction that began before now may replace the table's files, or one has committed since the snapshot.
    pub fn is_contested(&self, name: &TableRef) -> Result<bool> {
        let (folder, seen) = self.locate(name)?;
        // A claim outlasts its commit, so in this order no rival slips through.
        let is_claimed = self.catalog.shared.claims.check_unclaimed(&folder).is_err();
        let root = self.catalog.shared.ledger.root();
        // A statement that waits to be resumed has only its open write, and a job between two tries only its pins.
        let is_its_write =
            |chore: &Chore| matches!(chore, Chore::Open { table_folder, .. } if *table_folder == folder);
        let own_pins = StatementScope::current().and_then(|scope| scope.pins_key.clone());
        Ok(is_claimed
            || root.chores.values().any(is_its_write)
            || crate::ReadSet::pinned_by(&root.values, own_pins.as_deref())
                .any(|pinned| pinned.folder == folder)
            || root.pointer_in(&folder).map(|latest| latest.last_write())
                != seen.as_ref().map(|seen| seen.last_write()))
    }

    /// Commits a compaction. It fails with `Overloaded` if the table is claimed, and may then be called again.
    /// One that `is_repair` commits even where maintenance is off.
    pub async fn commit_as_maintenance(&self, is_repair: bool) -> Result<()> {
        let mut attempt = self.clone();
        let changes = attempt.changes_mut()?;
        changes.is_maintenance = true;
        changes.is_repair = is_repair;
        for draft in changes.drafts.values_mut() {
            Arc::make_mut(&mut Arc::make_mut(draft).removals).is_maintenance = true;
        }
        attempt.commit().await
    }
}

impl Catalog {
    /// Unlike pinning the table, this reads none of its manifests.
    pub async fn is_maintained(&self, name: &TableRef) -> Result<bool> {
        let pointer = self.pointer(name)?;
        let metadata = self.shared.files.current_metadata(&pointer.metadata).await?;
        Ok(is_maintained(&metadata))
    }

    pub async fn until_unclaimed(&self, folder: &str) {
        self.shared.claims.wait_for(|state| state.oldest_claim(folder).is_none()).await
    }

    /// Waits for the table's present claims to end. It may have newer ones by then.
    pub async fn until_present_claims_end(&self, folder: &str) {
        let claims = &self.shared.claims;
        let first_new = claims.0.borrow().next_number;
        claims.wait_for(|state| state.oldest_claim(folder).is_none_or(|oldest| oldest >= first_new)).await
    }

    pub fn take_precedence(&self, folder: &str) -> Precedence {
        let claims = self.shared.claims.clone();
        claims.0.send_modify(|state| _ = state.preceded.insert(folder.to_owned()));
        Precedence { claims, folder: folder.to_owned() }
    }

    /// Returns the folders of the tables that anyone but maintenance has changed after `revision`, and moves that on.
    pub fn tables_written_since(&self, revision: &mut u64) -> Vec<String> {
        let root = self.shared.ledger.root();
        let since = std::mem::replace(revision, root.revision);
        let pointers = root.pointers().take_while(|_| since != root.revision);
        pointers
            .filter(|pointer| pointer.last_write().revision > since)
            .map(|pointer| pointer.folder.clone())
            .collect()
    }

    /// Expires the versions that have grown too old since the table's last commit. Returns after how long more may have.
    pub async fn expire_old_versions(&self, name: &TableRef) -> Result<Option<Duration>> {
        let (turn, pointers) = self.turn_at(&[name]).await?;
        let mut update = self.begin_update(name, &pointers[0]).await?;
        let Some(retention) = Retention::of(&update.before) else { return Ok(None) };
        let expired = retention.expired(&update.before)?;
        let left = update.before.snapshots().filter(|snapshot| !expired.contains(&snapshot.snapshot_id()));
        let left = left.filter(|snapshot| retention.counts(snapshot)).count();
        if !expired.is_empty() {
            update.is_maintenance = true;
            update.expire(self, &turn, &expired).await?;
        }
        Ok(retention.time_for(left))
    }
}
