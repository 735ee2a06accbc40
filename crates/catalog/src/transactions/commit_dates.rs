//! Keeps a version's date true: no read that begins at or after that date misses the version.
//!
//! The date is part of a table's metadata, so it is chosen before the commit lands. A read that begins in between
//! waits for the commit. If the commit is stuck, as on a store that the read does not need, the read revokes the date
//! and goes on, and the commit later writes its metadata again with a new one. A date cannot be revoked while the
//! root is being written. So the timeout only decides who waits, and never what an earlier time shows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::dates::now_ms;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::root_driver::withdrawal::in_doubt_once_withdrawn;

/// How long after its date a commit can hold up reads. It doubles with each revocation, so a slow commit still lands.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);

/// How a commit and a read recognise a table. A name may get another folder, and a folder another name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TableKey {
    Folder(String),
    Name(String, String),
}

impl TableKey {
    pub fn named(table: &TableRef) -> Self {
        Self::Name(table.schema.clone(), table.name.clone())
    }
}

/// The commits that have a date, and have neither landed nor failed.
#[derive(Default)]
pub(crate) struct CommitDates {
    pending: Mutex<Vec<Arc<Pending>>>,
}

struct Pending {
    tables: BTreeSet<TableKey>,
    revocable_from: Instant,
    /// Whoever finds it open decides: the commit or a read.
    fate: watch::Sender<Fate>,
    ended: SetOnce<()>,
}

impl Pending {
    /// Returns whether the date now has that `fate`.
    fn decide(&self, fate: Fate) -> bool {
        self.change(Fate::Open, fate);
        *self.fate.borrow() == fate
    }

    fn change(&self, from: Fate, to: Fate) {
        self.fate.send_if_modified(|fate| *fate == from && std::mem::replace(fate, to) != to);
    }
}

/// No read can revoke the date until this is dropped.
#[must_use]
pub(crate) struct FixedDate(Arc<Pending>);

impl Drop for FixedDate {
    fn drop(&mut self) {
        self.0.change(Fate::Fixed, Fate::Open);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Open,
    Fixed,
    Revoked,
}

#[derive(Clone)]
pub(crate) struct CommitDate {
    pub milliseconds: i64,
    pending: Arc<Pending>,
}

/// Reads of the commit's tables wait until this is dropped.
struct Registration<'a> {
    pending: Arc<Pending>,
    dates: &'a CommitDates,
}

impl CommitDates {
    /// Makes `attempt` with a date, and again with a new one whenever it fails because a read has revoked that.
    pub fn commit<'a, T: Send + 'a, Attempt: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tables: BTreeSet<TableKey>,
        attempt: impl Fn(CommitDate) -> Attempt + Send + 'a,
    ) -> BoxFuture<'a, Result<T>> {
        Box::pin(in_doubt_once_withdrawn(self.try_dates(tables, attempt)))
    }

    async fn try_dates<T, Attempt: Future<Output = Result<T>>>(
        &self,
        tables: BTreeSet<TableKey>,
        attempt: impl Fn(CommitDate) -> Attempt,
    ) -> Result<T> {
        let mut timeout = FIRST_TIMEOUT;
        loop {
            let (date, _registration) = self.take(tables.clone(), timeout);
            let outcome = attempt(date.clone()).await;
            if date.is_to_blame_for(&outcome) {
                timeout *= 2;
                continue;
            }
            // A commit that took under a millisecond must not be acknowledged before its date.
            if now_ms() < date.milliseconds {
                sleep(Duration::from_millis(1)).await;
            }
            return outcome;
        }
    }

    fn take(&self, tables: BTreeSet<TableKey>, timeout: Duration) -> (CommitDate, Registration<'_>) {
        let revocable_from = Instant::now() + timeout;
        let pending = Arc::new(Pending {
            tables,
            revocable_from,
            fate: watch::Sender::new(Fate::Open),
            ended: SetOnce::new(),
        });
        self.pending.lock().push(pending.clone());
        // A read that did not find this commit may have begun in the present millisecond.
        let date = CommitDate { milliseconds: now_ms() + 1, pending: pending.clone() };
        (date, Registration { pending, dates: self })
    }

    pub fn is_empty(&self) -> bool {
        self.pending.lock().is_empty()
    }

    /// Returns once each pending commit to a table that `is_read` has ended or has lost its date.
    pub async fn wait_for(&self, is_read: impl Fn(&TableKey) -> bool) {
        let mut commits = self.pending.lock().clone();
        commits.retain(|commit| commit.tables.iter().any(&is_read));
        for commit in commits {
            let has_ended = timeout_at(commit.revocable_from, commit.ended.wait()).await.is_ok();
            while !has_ended && !commit.decide(Fate::Revoked) {
                commit.fate.subscribe().wait_for(|fate| *fate != Fate::Fixed).await.ok();
            }
        }
    }
}

impl CommitDate {
    /// Call it as the change is applied to the root, and make it the change's result. It fails if a read has revoked the date.
    pub fn fix(&self) -> Result<FixedDate> {
        match self.pending.decide(Fate::Fixed) {
            true => Ok(FixedDate(self.pending.clone())),
            false => Err(ErrorKind::Conflict.with("a read has overtaken the commit")),
        }
    }

    /// Whether a commit failed only for its date, and will be tried again.
    pub fn is_to_blame_for<T>(&self, outcome: &Result<T>) -> bool {
        *self.pending.fate.borrow() == Fate::Revoked
            && outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict)
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.dates.pending.lock().retain(|other| !Arc::ptr_eq(other, &self.pending));
        self.pending.ended.set(()).ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn overdue(dates: &CommitDates) -> (CommitDate, Registration<'_>) {
        dates.take([TableKey::Folder("a".into())].into(), Duration::ZERO)
    }

    #[tokio::test]
    async fn only_a_read_of_the_same_table_revokes_an_overdue_date() {
        let dates = CommitDates::default();
        let (date, _registration) = overdue(&dates);
        dates.wait_for(|_| false).await;
        assert!(*date.pending.fate.borrow() == Fate::Open);
        dates.wait_for(|_| true).await;
        assert!(date.is_to_blame_for(&date.fix()));
        let read_at = now_ms();
        let (date, _registration) = overdue(&dates);
        assert!(date.milliseconds > read_at && date.fix().is_ok());
    }

    #[tokio::test]
    async fn a_read_waits_for_a_commit_that_may_land_however_late_that_is() {
        let dates = CommitDates::default();
        let (date, registration) = overdue(&dates);
        let fixed = date.fix().unwrap();
        let mut read = Box::pin(dates.wait_for(|_| true));
        assert!(tokio::time::timeout(Duration::from_millis(20), &mut read).await.is_err());
        drop((fixed, registration));
        assert!(read.now_or_never().is_some() && dates.is_empty());
    }
}
