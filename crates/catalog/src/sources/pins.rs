//! What one snapshot has read outside the cluster.
//!
//! The root cannot say what an attached table or a folder was when the snapshot was taken. So each is
//! remembered as it was first read, and is the same for as long as the snapshot lasts. If that first read comes in
//! a later statement, the dates of commits and of files tell what has changed since. See [`Past`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::DataType;
use crossdock_plan::{AsOf, Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use crossdock_storage::ListedFile;
use crossdock_storage::clock::Reading;
use parking_lot::Mutex;
use serde_json::Value;

use super::connections::Connections;
use super::folder::Folder;
use crate::history::{milliseconds_of, now_ms};
use crate::manifest::{File, Manifest};
use crate::names::changed_meanwhile;
use crate::root::Root;
use crate::{AttachedAppend, Table, Transaction};

/// Each may hold the listing of a folder.
const MAX_PINS: usize = 2000;
/// How far the `Date` of an answer may be behind its sender's clock, having been cut to seconds and delayed.
const LONGEST_DATE_LAG_MS: i64 = 5000;

pub(crate) struct Pins {
    tables: Mutex<HashMap<TableRef, Pin>>,
    moment: Moment,
    /// The URLs of the files that the transaction itself has exported.
    own_files: Mutex<Arc<HashSet<String>>>,
    /// The statement that took the snapshot, until it ends.
    first_statement: Mutex<Option<Arc<Statement>>>,
}

/// What a statement first found in each place. It reads that, in however many ways it names the place.
pub(crate) struct Statement {
    /// Says which exports are complete.
    pub root: Arc<Root>,
    /// By pattern, whether that must be a folder, and whether an administrator listed it.
    listings: Mutex<HashMap<(String, bool, bool), Vec<ListedFile>>>,
    /// Of attached tables, by their names without a version.
    metadata: Mutex<HashMap<TableRef, Value>>,
}

impl Statement {
    fn new(root: Arc<Root>) -> Arc<Self> {
        Arc::new(Self { root, listings: Mutex::default(), metadata: Mutex::default() })
    }

    pub(super) fn first_listing(
        &self,
        pattern: &str,
        is_folder: bool,
        is_administrator: bool,
        found: Vec<ListedFile>,
    ) -> Vec<ListedFile> {
        self.listings.lock().entry((pattern.to_owned(), is_folder, is_administrator)).or_insert(found).clone()
    }

    pub(super) fn first_metadata(&self, name: &TableRef, found: Value) -> Value {
        self.metadata.lock().entry(TableRef { version: None, ..name.clone() }).or_insert(found).clone()
    }
}

/// When a snapshot was taken.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    /// By this machine's clock, which may be wrong.
    date_ms: i64,
    pub instant: Instant,
}

impl Moment {
    /// Its date by another machine's `clock`, or up to a second less. Our own is more precise, and is used if the two agree.
    pub fn by(self, clock: Option<Reading>) -> i64 {
        let Some(clock) = clock else { return self.date_ms };
        let earliest_ms = milliseconds_of(clock.at(self.instant));
        let agrees = (earliest_ms..earliest_ms + LONGEST_DATE_LAG_MS).contains(&self.date_ms);
        if agrees { self.date_ms } else { earliest_ms }
    }
}

/// A snapshot that an earlier statement took.
pub(super) struct Past {
    pub moment: Moment,
    pub root: Arc<Root>,
    pub own_files: Arc<HashSet<String>>,
    /// The files of the folder that is being pinned, if the snapshot has listed it before.
    pub listed: Option<Vec<FileId>>,
}

impl Pins {
    pub fn new(root: Arc<Root>) -> Self {
        Self {
            tables: Mutex::default(),
            moment: Moment { date_ms: now_ms(), instant: Instant::now() },
            first_statement: Mutex::new(Some(Statement::new(root))),
            own_files: Mutex::default(),
        }
    }
}

/// For what has changed since the snapshot was taken, and cannot be read as it was then.
pub(super) fn changed_since_snapshot(what: impl std::fmt::Display) -> Error {
    let message =
        format!("could not serialize access: {what} has changed since the transaction's first query");
    ErrorKind::Conflict
        .with(message)
        .with_hint("Run the transaction again, and read this in its first query.")
}

#[derive(Clone)]
enum Pin {
    Read {
        table: Arc<Table>,
        connections: Arc<Connections>,
        is_administrator: bool,
        time_zone: Option<String>,
    },
    /// The transaction itself has created an attached table of this name, and has yet to read or fill it.
    Created,
    /// The transaction's own insert has made this Iceberg snapshot from the one that it had read.
    Written(i64),
    /// Its insert came after another writer's commit. No version has its own rows and lacks the other's.
    Overtaken,
    /// A folder as it was read, before the transaction exported files that may belong to it.
    Exported(Arc<Table>),
}

impl Transaction {
    /// Call it before each further statement that reads in the same snapshot.
    pub fn reuse_snapshot(&self) {
        self.pins.iter().for_each(|pins| *pins.first_statement.lock() = None);
    }

    /// The pins, unless this is the statement that took the snapshot.
    fn reused_pins(&self) -> Option<&Pins> {
        self.pins.as_deref().filter(|pins| pins.first_statement.lock().is_none())
    }

    fn past_of_folder(&self, name: &TableRef) -> Option<Past> {
        let pins = self.reused_pins()?;
        let id_of = |file: &File| {
            Some(FileId { url: file.url.clone(), bytes: file.bytes, version: file.version.clone()? })
        };
        let listed = match pins.tables.lock().get(name) {
            Some(Pin::Exported(table)) => Some(listed_files(table).filter_map(id_of).collect()),
            _ => None,
        };
        Some(Past {
            moment: pins.moment,
            root: self.root(),
            own_files: pins.own_files.lock().clone(),
            listed,
        })
    }

    /// One version of a table, wherever it is defined. Some locations are for administrators only. `time_zone` is the
    /// session's, for times in the names of folders.
    pub async fn pin_anywhere(
        &self,
        name: &TableRef,
        is_administrator: bool,
        time_zone: Option<String>,
    ) -> Result<Option<Arc<Table>>> {
        let connections = self.catalog.connections();
        let known = self.pins.as_ref().and_then(|pins| pins.tables.lock().get(name).cloned());
        let is_first_read = known.is_none();
        let moment = self.reused_pins().filter(|_| is_first_read).map(|pins| pins.moment);
        let is_created = matches!(known, Some(Pin::Created));
        let version = match known {
            None | Some(Pin::Created | Pin::Exported(_)) => name.version.clone(),
            Some(Pin::Written(snapshot_id)) => Some(AsOf::Number(snapshot_id)),
            // A table holds the credentials that it was read with, which must not outlast their location.
            Some(Pin::Read { table, connections: then, is_administrator: was, time_zone: zone })
                if Arc::ptr_eq(&then, &connections)
                    && was == is_administrator
                    && (zone == time_zone || !has_instants_from_folders(&table)) =>
            {
                return Ok(Some(table));
            }
            Some(Pin::Read { .. } | Pin::Overtaken) => return Err(changed_meanwhile(name)),
        };
        // A later statement is held to the snapshot by dates, and must see what the transaction has written.
        let first_statement = self.pins.as_ref().and_then(|pins| pins.first_statement.lock().clone());
        let statement = first_statement
            .filter(|_| is_first_read)
            .unwrap_or_else(|| Statement::new(self.catalog.shared.ledger.root()));
        let table = match &name.origin {
            Origin::Cluster => return self.pin(name).await,
            Origin::Catalog(catalog) => {
                self.catalog
                    .attached(catalog)?
                    .pin(&TableRef { version, ..name.clone() }, moment, &statement)
                    .await?
            }
            Origin::Files(set) => {
                let folder = Folder::new(&self.catalog, set.clone(), is_administrator, time_zone.clone());
                Some(folder.pin(self.past_of_folder(name), &statement).await?)
            }
        };
        if let Some((pins, table)) = self.pins.as_ref().zip(table.clone()) {
            if is_created && table.version.snapshot_id.is_some() {
                return Err(changed_meanwhile(name));
            }
            let mut pins = pins.tables.lock();
            if pins.len() >= MAX_PINS {
                let message =
                    format!("a transaction may read at most {MAX_PINS} folders and attached tables");
                return Err(ErrorKind::TooComplex.with(message));
            }
            check_one_version_of_each_file(&table, pins.values())?;
            pins.insert(name.clone(), Pin::Read { table, connections, is_administrator, time_zone });
        }
        Ok(table)
    }

    /// Lets later statements see an insert into an attached table, which has committed by itself.
    pub fn note_insert(&self, name: &TableRef, append: &AttachedAppend) {
        let Some((pins, snapshot_id)) = self.pins.as_ref().zip(append.committed_snapshot()) else { return };
        let mut tables = pins.tables.lock();
        let follows = match tables.get(name) {
            Some(Pin::Read { table, .. }) => append.follows(table.version.snapshot_id),
            Some(Pin::Written(previous)) => append.follows(Some(*previous)),
            Some(Pin::Overtaken | Pin::Exported(_)) => false,
            Some(Pin::Created) => append.follows(None),
            None => append.follows_version_at(self.reused_pins().map(|pins| pins.moment)),
        };
        tables.insert(name.clone(), if follows { Pin::Written(snapshot_id) } else { Pin::Overtaken });
    }

    /// Lets later statements see an attached table that this transaction has created.
    pub fn note_creation(&self, name: &TableRef) {
        self.unpin(name);
        self.pins.iter().for_each(|pins| _ = pins.tables.lock().insert(name.clone(), Pin::Created));
    }

    /// For an attached table that this transaction has dropped.
    pub fn unpin(&self, name: &TableRef) {
        let is_other = |other: &TableRef| TableRef { version: None, ..other.clone() } != *name;
        self.pins.iter().for_each(|pins| pins.tables.lock().retain(|other, _| is_other(other)));
    }

    /// Lets later statements see the files at `urls`, which this transaction exports to `destination`.
    pub(super) fn note_export(&self, destination: &str, urls: impl Iterator<Item = String>) {
        let Some(pins) = &self.pins else { return };
        let is_affected = |name: &TableRef| matches!(&name.origin, Origin::Files(set) if Folder::overlaps(set, destination));
        for (_, pin) in pins.tables.lock().iter_mut().filter(|(name, _)| is_affected(name)) {
            if let Pin::Read { table, .. } = pin {
                *pin = Pin::Exported(table.clone());
            }
        }
        Arc::make_mut(&mut pins.own_files.lock()).extend(urls);
    }
}

/// Patterns are listed one by one, and the caches may still answer for a file's old version.
fn check_one_version_of_each_file<'a>(
    table: &'a Table,
    earlier: impl Iterator<Item = &'a Pin>,
) -> Result<()> {
    let earlier =
        earlier.filter_map(|pin| if let Pin::Read { table, .. } = pin { Some(table) } else { None });
    let versions: HashMap<_, _> = listed_files(table).map(|file| (&file.url, &file.version)).collect();
    let mut files = listed_files(table).chain(earlier.flat_map(|table| listed_files(table)));
    match files.find(|file| versions.get(&file.url).is_some_and(|&version| *version != file.version)) {
        Some(file) => {
            Err(ErrorKind::Corrupt.with(format!("{} was replaced while it was being read", file.url)))
        }
        None => Ok(()),
    }
}

fn listed_files(table: &Table) -> impl Iterator<Item = &File> {
    listings(table).flat_map(|manifest| &manifest.files)
}

fn has_instants_from_folders(table: &Table) -> bool {
    let mut constants = listings(table).flat_map(|manifest| &manifest.constants);
    constants.any(|column| matches!(column.values.data_type(), DataType::Timestamp(_, Some(_))))
}

fn listings(table: &Table) -> impl Iterator<Item = &Arc<Manifest>> {
    table.version.data.manifests.iter().flat_map(|listed| &listed.in_memory)
}
