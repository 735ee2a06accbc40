//! Keeps the true bounds that scans have [measured](crossdock_datafile::measure) in other programs' files.
//!
//! Workers report them, planning asks for a column's, and a background task saves them in the cluster's store, in a few
//! large objects for each column. They are only a cache. What is lost, damaged, late or crowded out is a miss, and no query
//! fails or waits long for it. They do hold values, so they go with their files, their table or their location.
//!
//! This crate knows files and columns only by their digests. It knows nothing of tables' versions, or of queries.

mod column;
mod directory;
mod footers;
mod object;
mod records;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use column::{ListBounds, MeasuredColumn};
use crossdock_datafile::measure::{ColumnKey, FileKey, Report};
use crossdock_protocol::{Deletion, ErrorKind, Result};
use crossdock_storage::{Storage, clock};
use directory::Directory;
pub use footers::KeptFooters;
use object::{FOLDER, milliseconds_of};
pub use object::{now_ms, table_folder};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// A record goes when no query has met its file for this long. So does an object that is this old.
const RETENTION: Duration = Duration::from_secs(30 * 24 * 60 * 60);
/// How long queries wait for a column's stored measurements. They go on without them then, and so does the load.
const LOAD_TIMEOUT: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const LISTING_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// Reports that nobody has taken in yet. Any more are dropped.
const MAX_INBOX_BYTES: usize = 32 << 20;

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Measurements(Arc<Shared>);

struct Shared {
    directory: Directory,
    limit_bytes: usize,
    inbox: Mutex<Vec<(Bytes, u64)>>,
    has_reports: Notify,
    /// Held while reports are taken in, so that nobody overtakes one that has left the inbox.
    intake: Mutex<()>,
    /// By their folders.
    columns: Mutex<HashMap<String, Held>>,
    loads: Mutex<JoinSet<()>>,
    /// Held while objects are written or deleted.
    writing: tokio::sync::Mutex<()>,
}

struct Held {
    column: Arc<MeasuredColumn>,
    /// When planning last asked for it.
    used: Option<Instant>,
    /// When the latest load for planning began.
    load_began: Option<Instant>,
}

impl Measurements {
    /// They take about `limit_bytes` of memory at most. Nothing is saved unless [`Self::run`] is running.
    pub fn new(storage: Storage, limit_bytes: usize) -> Self {
        Self(Arc::new(Shared {
            directory: Directory::new(storage),
            limit_bytes,
            inbox: Mutex::default(),
            has_reports: Notify::new(),
            intake: Mutex::default(),
            columns: Mutex::default(),
            loads: Mutex::default(),
            writing: Default::default(),
        }))
    }

    /// Takes a worker's encoded [`Report`]s, and returns at once. Every later call of [`Self::column`] sees them.
    pub fn receive(&self, reports: Bytes) {
        let inbox = &mut *self.0.inbox.lock();
        if inbox.iter().map(|(waiting, _)| waiting.len()).sum::<usize>() < MAX_INBOX_BYTES {
            inbox.push((reports, now_ms()));
        }
        self.0.has_reports.notify_one();
    }

    /// What is known of `column` in the table whose [`table_folder`] this is.
    pub async fn column(&self, table_folder: &str, column: ColumnKey) -> Arc<MeasuredColumn> {
        self.take_in_reports();
        let now = Instant::now();
        let (column, load_began) = self.with_held(format!("{table_folder}/{column}"), |held| {
            held.used = Some(now);
            let began = held.load_began.filter(|began| now - *began < LONGEST_PAUSE);
            (held.column.clone(), *held.load_began.insert(began.unwrap_or(now)))
        });
        if column.loaded.initialized() {
            return column;
        }
        // The load outlasts this query, since the next will want it too.
        let (ended, end) = tokio::sync::oneshot::channel::<()>();
        if now - load_began < LOAD_TIMEOUT {
            let (this, column, loads) = (self.clone(), column.clone(), &mut *self.0.loads.lock());
            while loads.try_join_next().is_some() {}
            loads.spawn(async move { drop((this.load(&column).await, ended)) });
        } else {
            drop(ended);
        }
        _ = tokio::time::timeout_at(load_began + LOAD_TIMEOUT, end).await;
        column
    }

    pub async fn footers(&self, table_folder: &str) -> KeptFooters {
        KeptFooters(self.column(table_folder, ColumnKey::FOOTERS).await)
    }

    /// Returns once all that has been received is in the store.
    pub async fn save(&self) -> Result<()> {
        let _writing = self.0.writing.lock().await;
        self.take_in_reports();
        let mut outcome = Ok(());
        for column in self.columns_in(FOLDER) {
            outcome = outcome.and(self.save_column(&column).await);
        }
        self.evict();
        outcome
    }

    /// Removes the measurements of some files of `owner` from memory and from the store.
    pub async fn erase(&self, owner: &str, files: &Deletion) -> Result<()> {
        let _writing = self.0.writing.lock().await;
        for column in self.stored_columns_in(&object::owner_folder(owner)).await? {
            self.load(&column).await?;
            column.remove_where(|head| files.includes(head.file.tag));
            self.save_column(&column).await?;
            self.evict();
        }
        Ok(())
    }

    /// Whether the table whose [`table_folder`] this is has any.
    pub async fn has_any(&self, table_folder: &str) -> Result<bool> {
        self.0.directory.open().await?;
        let is_held = self.columns_in(table_folder).iter().any(|column| column.file_count() > 0);
        Ok(is_held || !self.0.directory.objects_in(table_folder).is_empty())
    }

    /// Notes that a table has these `files`. If it `had_no_others_at` some time, what was measured of others before then goes.
    pub async fn renew(
        &self,
        table_folder: &str,
        files: &HashSet<FileKey>,
        had_no_others_at: Option<u64>,
    ) -> Result<()> {
        let _writing = self.0.writing.lock().await;
        let now = now_ms();
        let recent = now.saturating_sub(RETENTION.as_millis() as u64 / 4);
        for column in self.stored_columns_in(table_folder).await? {
            self.load(&column).await?;
            files.iter().for_each(|file| column.records.write().note_seen(file, recent, now));
            if let Some(then) = had_no_others_at {
                column.remove_where(|head| head.measured_ms < then && !files.contains(&head.file));
            }
            self.save_column(&column).await?;
            self.evict();
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Saves what comes in, and deletes what is too old or belongs to none of the present `owners`.
    pub async fn run(&self, owners: impl Fn() -> Vec<String>) {
        /// The loads hold handles, and would otherwise keep each other alive.
        struct EndsLoads<'a>(&'a Shared);
        impl Drop for EndsLoads<'_> {
            fn drop(&mut self) {
                self.0.loads.lock().abort_all();
            }
        }
        let _ends_loads = EndsLoads(&self.0);
        let keep_taking_in = async {
            loop {
                self.0.has_reports.notified().await;
                let this = self.clone();
                _ = tokio::task::spawn_blocking(move || this.take_in_reports()).await;
                sleep(TICK / 20).await;
            }
        };
        let keep_saving = async {
            let mut next_listing = Instant::now() + LISTING_INTERVAL;
            loop {
                let began = Instant::now();
                let lists_again = began >= next_listing;
                next_listing += if lists_again { LISTING_INTERVAL } else { Duration::ZERO };
                let outcome = self.clean_up(&owners, lists_again).await.and(self.save().await);
                let failed = outcome
                    .inspect_err(|error| tracing::info!(%error, "cannot save measured bounds yet"))
                    .is_err();
                // Saving takes a tenth of the time at most.
                sleep((9 * began.elapsed()).clamp(if failed { 10 * TICK } else { TICK }, LONGEST_PAUSE))
                    .await;
            }
        };
        tokio::join!(keep_taking_in, keep_saving);
    }

    async fn clean_up(&self, owners: &impl Fn() -> Vec<String>, lists_again: bool) -> Result<()> {
        let directory = &self.0.directory;
        let _writing = self.0.writing.lock().await;
        directory.open().await?;
        if lists_again {
            directory.list_again().await?;
        }
        let (objects, columns) = (directory.objects_in(FOLDER), self.columns_in(FOLDER));
        if objects.is_empty() && columns.is_empty() {
            return Ok(());
        }
        let owners: HashSet<_> = owners().iter().map(|owner| object::owner_folder(owner)).collect();
        let owner_bytes = object::owner_folder("").len();
        let is_orphan = |path: &str| path.get(..owner_bytes).is_none_or(|owner| !owners.contains(owner));
        self.0.columns.lock().retain(|folder, _| !is_orphan(folder));
        let oldest = clock::earliest() - RETENTION;
        let waste: Vec<_> =
            objects.into_iter().filter(|(path, _, date)| is_orphan(path) || *date < oldest).collect();
        for column in
            columns.iter().filter(|column| waste.iter().any(|(path, ..)| path.starts_with(&column.folder)))
        {
            column.remove_where(|head| head.seen_ms < milliseconds_of(oldest));
            column.records.write().outdate();
        }
        directory.delete(waste.into_iter().map(|(path, ..)| path)).await
    }

    fn take_in_reports(&self) {
        let _intake = self.0.intake.lock();
        let inbox = std::mem::take(&mut *self.0.inbox.lock());
        // A column that no query compares gives way first.
        let is_full = !inbox.is_empty() && self.memory_bytes() > self.0.limit_bytes;
        for (reports, received_ms) in inbox {
            for Report { folder, column, files } in Report::decode_all(&reports).into_iter().flatten() {
                let (column, is_used) = self.with_held(format!("{folder}/{column}"), |held| {
                    (held.column.clone(), held.used.is_some())
                });
                let records = &mut *column.records.write();
                if (is_used || !is_full) && records.bytes < self.0.limit_bytes / 4 * 3 {
                    files.into_iter().for_each(|(file, measured)| records.add(file, measured, received_ms));
                }
            }
        }
    }

    fn with_held<T>(&self, folder: String, look: impl FnOnce(&mut Held) -> T) -> T {
        let new = |folder: &String| Held {
            column: Arc::new(MeasuredColumn::new(folder.clone())),
            used: None,
            load_began: None,
        };
        look(self.0.columns.lock().entry(folder).or_insert_with_key(new))
    }

    /// Those that are in memory.
    fn columns_in(&self, folder: &str) -> Vec<Arc<MeasuredColumn>> {
        let columns = self.0.columns.lock();
        columns
            .iter()
            .filter(|(own, _)| own.starts_with(folder))
            .map(|(_, held)| held.column.clone())
            .collect()
    }

    /// Those that are in memory or in the store. Each enters memory only when its turn comes.
    async fn stored_columns_in(&self, folder: &str) -> Result<impl Iterator<Item = Arc<MeasuredColumn>>> {
        self.0.directory.open().await?;
        self.take_in_reports();
        let objects = self.0.directory.objects_in(folder);
        let stored =
            objects.iter().filter_map(|(path, ..)| object::column_folder_of(path)).map(str::to_owned);
        let folders: HashSet<_> =
            stored.chain(self.columns_in(folder).iter().map(|it| it.folder.clone())).collect();
        Ok(folders.into_iter().map(|folder| self.with_held(folder, |held| held.column.clone())))
    }

    async fn load(&self, column: &Arc<MeasuredColumn>) -> Result<()> {
        let load = || async {
            let objects = self.0.directory.read(&column.folder, self.0.limit_bytes as u64).await?;
            if objects.is_empty() {
                return Ok(());
            }
            let column = column.clone();
            let take_in = tokio::task::spawn_blocking(move || {
                for (path, records) in objects {
                    match records {
                        Some(records) => column.records.write().add_stored(path, records),
                        None => column.records.write().outdate(),
                    }
                }
                let oldest_ms = milliseconds_of(clock::earliest() - RETENTION);
                column.remove_where(|head| head.seen_ms < oldest_ms);
            });
            take_in.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))
        };
        column.loaded.get_or_try_init(load).await.map(drop)
    }

    /// The caller holds `writing`.
    async fn save_column(&self, column: &Arc<MeasuredColumn>) -> Result<()> {
        /// A save may fail, or be cancelled.
        struct Unfinished<'a>(&'a MeasuredColumn);
        impl Drop for Unfinished<'_> {
            fn drop(&mut self) {
                self.0.records.write().outdate();
            }
        }
        if column.records.read().is_saved() {
            return Ok(());
        }
        self.load(column).await?;
        let (directory, path) = (&self.0.directory, self.0.directory.new_path(&column.folder));
        let Some(save) = column.records.write().begin_save(&path) else { return Ok(()) };
        let unfinished = Unfinished(column);
        let earlier = directory.objects_in(&column.folder).into_iter().map(|(path, ..)| path);
        if !save.records.is_empty() {
            directory.write(path, save.records).await?;
        }
        directory.delete(earlier.filter(|path| !save.kept.contains(path))).await?;
        std::mem::forget(unfinished);
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.columns_in(FOLDER).iter().map(|column| column.memory_bytes()).sum()
    }

    /// Drops the columns that were used longest ago, until the rest fit or one is left. The caller holds `writing`.
    fn evict(&self) {
        let _intake = self.0.intake.lock();
        let held = |held: &Held| (held.used, held.column.clone());
        let mut columns: Vec<_> = self.0.columns.lock().values().map(held).collect();
        columns.sort_by_key(|(used, _)| std::cmp::Reverse(*used));
        let mut bytes = 0;
        for (rank, (_, column)) in columns.into_iter().enumerate() {
            bytes += column.memory_bytes();
            // What the store does not take has no claim to more than twice the room.
            let limit = self.0.limit_bytes * if column.records.read().is_saved() { 1 } else { 2 };
            if bytes > limit && rank > 0 {
                bytes -= column.memory_bytes().min(bytes);
                self.0.columns.lock().remove(&column.folder);
            }
        }
    }
}
