//! Compacts tables and expires their old versions in the background, one small step at a time.
//!
//! A table is looked at as it gains files, once more when it has become idle, and when its versions have grown old.
//! Nothing here must last, since a new coordinator looks at every table. `crossdock_catalog` makes sure that a step
//! loses to any transaction that it would fail.

mod compaction;
pub(crate) mod new_files;
mod policy;
pub(crate) mod status;
pub(crate) mod watchlist;

use std::collections::HashMap;
use std::time::Duration;

use crossdock_catalog::{Catalog, Table};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::clock;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use self::policy::Aim;
use crate::Database;

const TICK: Duration = Duration::from_secs(1);
const IDLE_AFTER: Duration = Duration::from_secs(30);
/// A new coordinator first has better things to do. A busy table's files are also looked at at least this often.
const LONGEST_DELAY: Duration = Duration::from_secs(10 * 60);
/// These take about four minutes. The next coordinator tries again.
const ENCODING_TRIES: u32 = 8;

struct Schedule {
    due: Instant,
    /// Writes bring `due` forward, but no further than this.
    earliest: Instant,
    last_write: Instant,
    /// When its files were last found to need no work, and how many it had then.
    inspected: Instant,
    inspected_files: u64,
    failures: u32,
}

/// Boxed because the future is otherwise nested too deeply for the crates that open a database.
pub(crate) fn run(database: Database) -> BoxFuture<'static, ()> {
    Box::pin(keep_maintaining(database))
}

/// After an upgrade, other engines should not misread a file until its table has its first turn. A table at which this
/// fails waits for that turn.
pub(crate) fn rewrite_earlier_loads(database: Database) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        sleep(IDLE_AFTER).await;
        let catalog = database.coordinator().catalog();
        for folder in catalog.tables_written_since(&mut 0) {
            while let Some(name) = catalog.transaction().table_in(&folder)
                && let Ok(Some(table)) = catalog.pin(&name).await
                && let Ok(true) = Schedule::after(TICK).mend_encoding(&database, &folder, &table).await
            {
            }
        }
    })
}

async fn keep_maintaining(database: Database) {
    let catalog = database.coordinator().catalog();
    let mut revision = 0;
    let existing = catalog.tables_written_since(&mut revision).into_iter();
    let mut tables: HashMap<_, _> = existing.map(|folder| (folder, Schedule::after(LONGEST_DELAY))).collect();
    loop {
        sleep(TICK).await;
        let now = Instant::now();
        for folder in catalog.tables_written_since(&mut revision) {
            let schedule = tables.entry(folder).or_insert_with(|| Schedule::after(TICK));
            schedule.last_write = now;
            schedule.due = schedule.earliest;
        }
        let due = tables.iter().filter(|(_, schedule)| schedule.due <= now);
        let mut due: Vec<_> =
            due.map(|(folder, schedule)| (schedule.is_idle(), schedule.due, folder.clone())).collect();
        due.sort();
        // Every busy table has its turn, and then idle ones have theirs for a tick.
        let mut idle_since = None;
        for (is_idle, _, folder) in due {
            if is_idle && idle_since.get_or_insert_with(Instant::now).elapsed() > TICK {
                break;
            }
            if let Some(mut schedule) = tables.remove(&folder)
                && schedule.visit(&database, catalog, &folder).await
            {
                tables.insert(folder, schedule);
            }
        }
    }
}

impl Schedule {
    fn after(delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            due: now + delay,
            earliest: now + TICK,
            last_write: now,
            inspected: now,
            inspected_files: 0,
            failures: 0,
        }
    }

    fn is_idle(&self) -> bool {
        self.last_write.elapsed() >= IDLE_AFTER
    }

    /// Returns whether the table needs another visit even if nobody writes to it.
    async fn visit(&mut self, database: &Database, catalog: &Catalog, folder: &str) -> bool {
        let outcome = self.step(database, catalog, folder).await;
        self.earliest = Instant::now();
        match outcome {
            Ok(None) => return false,
            Ok(Some(delay)) => {
                self.failures = 0;
                self.due = self.earliest + delay;
            }
            Err(error) => {
                tracing::info!(%error, folder, "a step of maintenance will be tried again");
                self.earliest += LONGEST_DELAY.min(TICK * 2u32.saturating_pow(self.failures));
                self.failures += 1;
                self.due = self.earliest;
            }
        }
        true
    }

    /// Returns after how long the next step is due, if any is.
    async fn step(
        &mut self,
        database: &Database,
        catalog: &Catalog,
        folder: &str,
    ) -> Result<Option<Duration>> {
        let Some(name) = catalog.transaction().table_in(folder) else { return Ok(None) };
        let is_idle = self.is_idle();
        let is_maintained = catalog.is_maintained(&name).await?;
        if !is_maintained && !is_idle {
            return Ok(Some(IDLE_AFTER.saturating_sub(self.last_write.elapsed())));
        }
        let Some(table) = catalog.pin(&name).await? else {
            return Ok(None);
        };
        if is_maintained && self.may_need_compaction(&table) {
            if self.compact(database, folder, &table, Aim::FewerFiles { is_idle }).await? {
                return Ok(Some(Duration::ZERO));
            }
            self.inspected = Instant::now();
            self.inspected_files = table.statistics().files;
        }
        if !is_idle {
            return Ok(Some(IDLE_AFTER.saturating_sub(self.last_write.elapsed())));
        }
        if self.mend_encoding(database, folder, &table).await? {
            return Ok(Some(Duration::ZERO));
        }
        drop(table);
        if !is_maintained {
            return Ok(None);
        }
        Ok(catalog.expire_old_versions(&name).await?.map(|delay| delay.max(IDLE_AFTER)))
    }

    /// Listing a large table's files is dear, so it is not done after each write.
    fn may_need_compaction(&mut self, table: &Table) -> bool {
        let files = table.statistics().files;
        self.inspected_files = self.inspected_files.min(files);
        let new_files = (files - self.inspected_files) as usize;
        if self.is_idle() || self.inspected.elapsed() > LONGEST_DELAY {
            return files as usize >= policy::WRITES_WHEN_IDLE || table.has_delete_files();
        }
        files as usize >= policy::WRITES_WHILE_BUSY
            && new_files >= policy::WRITES_WHEN_IDLE.max(files as usize / 256)
    }

    /// Returns whether a file was rewritten. One that cannot be read must not keep the table's versions from expiring.
    async fn mend_encoding(&self, database: &Database, folder: &str, table: &Table) -> Result<bool> {
        if database.maintenance().of(table).is_encoding_settled {
            return Ok(false);
        }
        match self.compact(database, folder, table, Aim::IcebergEncoding).await {
            Ok(false) => {}
            Err(error) if self.failures >= ENCODING_TRIES => {
                tracing::warn!(%error, folder, "files of an earlier load cannot be rewritten for other engines");
            }
            outcome => return outcome,
        }
        database
            .maintenance()
            .update(table, |status| (status.state, status.is_encoding_settled) = ("on", true));
        Ok(false)
    }

    /// Returns whether that has improved the table.
    async fn compact(&self, database: &Database, folder: &str, table: &Table, aim: Aim) -> Result<bool> {
        if aim.files_of(database.coordinator().catalog(), folder, table).await?.is_empty() {
            return Ok(false);
        }
        database.maintenance().update(table, |status| status.state = "compacting");
        let outcome = compaction::run(database, folder, aim, self.failures > 0).await;
        database.maintenance().update(table, |status| match &outcome {
            Ok(step) => {
                status.state = "on";
                status.last_compaction = Some(clock::now());
                status.rewritten_files += step.rewritten_files;
            }
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::Overloaded) => {
                status.state = "waiting"
            }
            Err(_) => status.state = "failed",
        });
        Ok(outcome?.has_helped)
    }
}
