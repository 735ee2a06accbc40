//! The interface behind which every place that defines tables lies.
//!
//! A [`TableSource`] turns a name into a [`Table`]: one version, with its columns, its statistics and the files that a scan
//! must read. An [`AttachedSource`] is one that can also be browsed. A source applies no rights: its callers do.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use crossdock_datafile::Cache;
use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_table_format::names::quoted;
use crossdock_table_format::table::Table;
use crossdock_table_format::version::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::folder::Listings;

/// Of Iceberg's tables, by what identifies a table's metadata, and by the version that was asked for.
pub(crate) type Versions = Cache<(String, Option<AsOf>), Arc<Version>>;

/// The levels of a namespace's name.
pub type Namespace = Vec<String>;

#[async_trait]
pub trait TableSource: Send + Sync {
    /// The version of a table that `name` asks for, or `None` if there is no such table.
    async fn pin(&self, name: &TableRef, reading: Reading<'_>) -> Result<Option<Arc<Table>>>;
}

/// Another party's catalog. Only an Iceberg REST catalog can also be changed: see [`crate::Catalog::catalog_of`].
#[async_trait]
pub trait AttachedSource: TableSource {
    /// Those of every depth, in order.
    async fn namespaces(&self) -> Result<Vec<Namespace>>;

    /// The schema and the name of each table in the `namespaces`, in order. One that is missing or closed has none.
    async fn tables_in(&self, namespaces: &[Namespace]) -> Result<Vec<(String, String)>>;

    /// A namespace's tables under the names that hold their rights. Fails if the namespace is missing or closed.
    async fn settled_tables_of(&self, namespace: &str) -> Result<Vec<String>>;

    /// A table's columns and properties, with its size if that is known. It is not for scanning.
    async fn describe(&self, name: &TableRef) -> Result<Option<Arc<Table>>>;

    /// The [`Table::uuid`] of the table that has `name` now. Rights end when that changes.
    async fn uuid_of(&self, name: &TableRef) -> Result<Option<Uuid>>;

    /// `None` if there is no such namespace. One that cannot be told from a later one of its name has the nil UUID.
    async fn uuid_of_namespace(&self, namespace: &str) -> Result<Option<Uuid>>;

    /// Whether another engine's view has `name`.
    async fn has_foreign_view(&self, name: &TableRef) -> Result<bool>;

    /// The view that has `name`, if it has a text in Trino's dialect.
    async fn trino_view(&self, _name: &TableRef) -> Result<Option<TrinoView>> {
        Ok(None)
    }

    /// Whether a failure to load a table is the catalog's answer about that table, and no outage.
    fn is_unloadable(&self, error: &Error) -> bool;

    /// Call it before changing the rights on `name`. A rename to it that was settled later would replace them.
    async fn settle_renames_to(&self, name: &TableRef) -> Result<()>;

    /// Call it where no table has the `name`, so that another engine's view is not said to be missing.
    async fn refuse_foreign_view(&self, name: &TableRef) -> Result<()> {
        if !self.has_foreign_view(name).await? {
            return Ok(());
        }
        Err(foreign_view(ErrorKind::Unsupported, name, "is not supported")
            .with_hint("Use that engine, or create a view of the same query under another name."))
    }

    /// Comes before a table or a view of ours takes the `name`. It would mean something else in each engine.
    async fn check_no_foreign_view_has(&self, name: &TableRef) -> Result<()> {
        if !self.has_foreign_view(name).await? {
            return Ok(());
        }
        Err(foreign_view(ErrorKind::AlreadyExists, name, "already exists")
            .with_hint("Use another name, or drop it with that engine."))
    }
}

pub struct TrinoView {
    pub query: String,
    /// The current catalog and schema of the session that created it, by Trino's names.
    pub catalog: Option<String>,
    pub schema: String,
}

fn foreign_view(kind: ErrorKind, name: &TableRef, predicate: &str) -> Error {
    kind.with(format!("another engine's view {} {predicate}", quoted(name)))
}

/// What a statement has read already, and a source must agree with.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    /// Set if the statement goes on after a failure, and had read this version. The caller refuses any other.
    pub(crate) earlier: Option<AttachedVersion>,
    pub(crate) seen: &'a FirstSeen,
}

/// What a snapshot first found in each place. It reads that, in however many ways it names the place.
pub(crate) struct FirstSeen {
    pub listings: Listings,
    /// Of the attached tables that the first statement named, by their names without a version.
    pub metadata: Mutex<HashMap<TableRef, LocatedMetadata>>,
    /// The latest version of each Delta Lake table, by the service and the URL of its folder.
    delta_versions: Mutex<HashMap<(u64, String), Arc<Version>>>,
    /// Set once the statement that took the snapshot has ended.
    is_reused: Arc<AtomicBool>,
}

/// A table's metadata, and the URL of its file if the catalog gave one.
type LocatedMetadata = (Value, Option<String>);

impl FirstSeen {
    pub fn new(is_reused: Arc<AtomicBool>) -> Self {
        Self {
            listings: Listings::default(),
            metadata: Mutex::default(),
            delta_versions: Mutex::default(),
            is_reused,
        }
    }

    pub fn first_delta_version(&self, folder: (u64, String), found: Arc<Version>) -> Arc<Version> {
        match self.delta_versions.lock().entry(folder) {
            Entry::Vacant(_) if self.is_reused.load(Ordering::Relaxed) => found,
            entry => entry.or_insert(found).clone(),
        }
    }

    pub fn first_metadata(&self, name: &TableRef, found: LocatedMetadata) -> LocatedMetadata {
        match self.metadata.lock().entry(TableRef { version: None, ..name.clone() }) {
            Entry::Vacant(_) if self.is_reused.load(Ordering::Relaxed) => found,
            entry => entry.or_insert(found).clone(),
        }
    }
}

/// Identifies the rows and the columns of a table in another catalog. A change of columns makes no snapshot.
/// It is stored, so later versions must go on reading this form.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AttachedVersion {
    pub uuid: Uuid,
    pub snapshot_id: Option<i64>,
    pub schema_id: i32,
    /// A type's limits are in the table's properties, which have no history.
    columns_digest: u64,
}

impl AttachedVersion {
    pub fn of(version: &Version) -> Self {
        let columns =
            version.columns.iter().map(|column| json!([column.field_id, column.name, column.sql_type]));
        Self {
            uuid: version.uuid,
            snapshot_id: version.snapshot_id,
            schema_id: version.schema_id,
            columns_digest: xxh3_64(columns.collect::<Value>().to_string().as_bytes()),
        }
    }
}
