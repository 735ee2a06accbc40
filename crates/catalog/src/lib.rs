//! Tables, their versions and their files, kept in the store as Apache Iceberg.
//!
//! One root document names every table's current metadata, and changes only by compare-and-swap.
//! It also holds the coordinator's epoch, so taking over and committing are the same kind of write,
//! and a coordinator that has been replaced can commit nothing. Everything else is written once,
//! under a fresh name, and cached by that name. This crate knows nothing of queries.
//!
//! A read goes from [`Catalog::pin`] through `version` to `table`, which prunes by `outline`, `manifest`,
//! `partitions` and `top`, and finds in `deletes` what has been deleted. A write goes from `append` into a
//! `transaction`, which keeps a `draft` of each table, and then through `commit` and `snapshot` to the `ledger`.
//! `sweep` deletes the files that no version needs. `takeover` and `leadership` run the commit protocol, which is
//! in `crossdock_commit`. `checksum` makes sure that what is read is what was written, `stores` watches over the stores' disks, and
//! `catch_up` refills one that has lost files. `sources` reads the tables that are defined elsewhere, in the same way.

mod alter;
mod anti_entropy;
mod append;
mod archive;
mod attached_views;
mod avro;
mod bootstrap;
mod cache_sizes;
mod catch_up;
mod checksum;
mod column_fit;
mod column_types;
mod commit;
mod commit_dates;
mod commit_order;
mod contested_names;
mod continuity;
mod copies;
mod definitions;
mod delete_ranges;
mod deleted_files;
mod deletes;
mod draft;
mod earlier_root;
mod entry;
mod erasure;
mod expiry;
mod file_changes;
mod files;
mod fit;
mod foreign;
mod foreign_files;
mod foreign_limits;
mod foreign_snapshots;
mod given_up;
mod history;
mod interruption;
mod late_files;
mod layout;
mod leadership;
mod ledger;
mod lineage;
mod locks;
mod maintenance;
mod manifest;
mod manifest_fields;
mod manifest_list;
mod manifest_schema;
mod manifest_writer;
mod metadata;
mod names;
mod origin;
mod outline;
mod own_properties;
mod partition_names;
mod partitions;
mod past_types;
mod proofs;
mod provenance;
mod quotient_columns;
mod read_set;
mod readmission;
mod repair;
mod replaced_columns;
mod requester;
mod retention;
mod reused_names;
mod rights;
mod rollback;
mod root;
mod root_base;
mod root_slot;
mod root_store;
mod shared_commits;
mod snapshot;
mod snapshot_manifests;
mod sort_order;
mod soundness;
mod sources;
mod spare_folders;
mod store_list;
mod stores;
mod subset;
mod succession;
mod surplus_copies;
mod sweep;
mod table;
mod takeover;
mod thread_safety;
mod tombstones;
mod top;
mod transaction;
mod types;
mod upgrade;
mod uploads;
mod version;
mod version_reads;
mod view;
mod withdrawal;
mod writer;

use std::sync::Arc;

pub use alter::{ColumnChange, TableChange};
pub use append::Append;
pub use bootstrap::{CHECKPOINTS_FOLDER, Recovered, bootstrap, recover, recover_without_second_store};
pub use cache_sizes::CacheSizes;
pub use column_types::{DEFAULT, DEFAULT_ZONE};
pub use commit_order::CommittedFile;
pub use continuity::{Footprint, Inheritance, Milestone, Receipt, StatementScope};
pub use crossdock_commit::errors::may_have_landed;
use crossdock_datafile::{Cache, Reader};
use crossdock_plan::{AsOf, TableRef};
use crossdock_protocol::{Checkpoint, ClusterId, Epoch, Result};
use crossdock_resources::{AbortOnDropHandle, essential};
use crossdock_storage::Storage;
pub use crossdock_storage::TABLES_FOLDER;
pub use definitions::Kind;
pub use deletes::DeletedRows;
pub use earlier_root::EarlierRoot;
pub use file_changes::Rewrite;
use files::Files;
pub use foreign::{ForeignCommit, ForeignCreation, ForeignTable};
use foreign_files::FileSet;
pub use foreign_files::PARTS_FOLDER;
use futures::FutureExt;
use futures::future::{BoxFuture, join};
pub use history::PastVersion;
pub use interruption::commit_unless;
pub use layout::{NewColumn, TableDefinition};
pub use leadership::Leadership;
use ledger::Ledger;
pub use ledger::explained_by;
pub use lineage::Lineage;
pub use locks::TableLock;
pub use maintenance::{Claim, MAINTENANCE, Precedence};
pub use outline::SUFFIX as OUTLINE_SUFFIX;
pub use provenance::TRUST_STATISTICS;
pub use read_set::{ReadSet, outside_read_set};
pub use replaced_columns::RESCALED_COPY;
use requester::Reliances;
pub use requester::Requester;
pub use retention::{Expired, KEEP_SECONDS, KEEP_VERSIONS};
pub use rights::{Acl, Actor, Object, PUBLIC, Principal, Privilege, READERS, WRITERS};
use root::Pointer;
pub use sort_order::is_sortable;
pub use sources::connections::{Connection, ConnectionKind};
pub use sources::export::Export;
pub use sources::folder::options::{format_to_read, usual_dialect};
pub use sources::folder::{Format1Reading, ParquetSchema, Survey, hive, is_hidden, refuse_table_formats};
pub use sources::job_traces::JobOrigin;
pub use sources::rest::{AttachedCatalog, AttachedWrite, OpenTable};
pub use store_list::find_fault_in_store_list;
pub use subset::{DataFile, RowsToSkip};
pub use succession::{Placement, Placer};
pub use table::{ColumnStatistics, Table, TableStatistics};
pub use takeover::{Takeover, excuses_standby, is_contradicted_by};
pub use top::Top;
pub use transaction::{TEMPORARY_SCHEMA, Transaction, ValueChange};
pub use types::table_type;
pub use upgrade::CsvBuild;
use version::Version;
pub use version_reads::{TransactionKind, is_lasting_conflict};
pub use view::{
    QUERY, QUERY_ENVIRONMENT, QueryEnvironment, REFRESH_CHECKPOINT, SourceColumn, Unresolved, View,
    ViewSource,
};

pub const DEFAULT_SCHEMA: &str = "public";

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
    requester: Option<Requester>,
    reliances: Reliances,
    _background: Arc<[AbortOnDropHandle<()>]>,
}

prove_thread_safe_once!(Shared);

struct Shared {
    ledger: Ledger,
    files: Files,
    /// By metadata file, and by the version asked for.
    versions: Cache<(String, Option<AsOf>), Arc<Version>>,
    /// By metadata file: the files that its versions need.
    live_files: Cache<String, Arc<FileSet>>,
    /// By the metadata file from before an expiry: the files that it will delete.
    expired_files: Cache<String, Arc<FileSet>>,
    writers: writer::Writers,
    claims: maintenance::Claims,
    appends: shared_commits::AppendQueues,
    deleted_files: deleted_files::DeletedFiles,
    /// Set once all that a predecessor has left is either inherited or waste.
    may_clean: tokio::sync::SetOnce<()>,
    /// See [`Catalog::leave_statements_to_successor`].
    is_closing: std::sync::atomic::AtomicBool,
    crowded_out: late_files::CrowdedOut,
    stagings: sources::staging::Stagings,
    rewrites: locks::TableLocks,
    /// By attached namespace. Drops and renames share the lock, and a listing that they keep outdating takes it alone.
    renames: locks::TableLocks,
    commit_dates: commit_dates::CommitDates,
}

impl Catalog {
    /// A handle for the cluster's own work. Its commits check no user.
    fn of(shared: &Arc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
            requester: None,
            reliances: Reliances::default(),
            _background: Arc::new([]),
        }
    }

    /// Takes the next epoch, after which no earlier coordinator can commit. Stores that are not
    /// those of the remembered cluster, or have lost more than they can copy from each other, are refused
    /// with `StoreLostData`.
    pub fn open_as(storage: Storage, takeover: Takeover) -> BoxFuture<'static, Result<Self>> {
        Box::pin(Self::take_over(storage, takeover))
    }

    /// The same for a process that has no workers, and that no successor needs to reach.
    pub fn open(storage: Storage, remembered: Option<Checkpoint>) -> BoxFuture<'static, Result<Self>> {
        Self::open_as(storage, Takeover { remembered, ..Takeover::default() })
    }

    async fn take_over(storage: Storage, takeover: Takeover) -> Result<Self> {
        let file = takeover.file.clone();
        let sizes = takeover.cache_sizes;
        let may_clean = tokio::sync::SetOnce::new_with((!takeover.defers_cleaning).then_some(()));
        let takeover::Taken { root, leader, roots, reached } =
            takeover::take_over(&storage, takeover).await?;
        let leadership = Leadership::new(leader, roots, &storage, file);
        leadership.remember(root.checkpoint()).await;
        let shared = Arc::new(Shared {
            ledger: Ledger::new(&storage, leadership, root, reached),
            files: Files::new(storage.clone(), Reader::new(storage, sizes.reader), sizes),
            versions: Cache::new(sizes.versions, |version| version.memory_bytes()),
            live_files: Cache::new(sizes.file_sets, |files| files.memory_bytes()),
            expired_files: Cache::new(sizes.file_sets, |files| files.memory_bytes()),
            writers: writer::Writers::default(),
            may_clean,
            is_closing: false.into(),
            crowded_out: late_files::CrowdedOut::default(),
            deleted_files: Default::default(),
            appends: Default::default(),
            claims: Default::default(),
            stagings: Default::default(),
            rewrites: locks::TableLocks::default(),
            renames: locks::TableLocks::default(),
            commit_dates: Default::default(),
        });
        // Every check of the epoch needs this task, so it starts first.
        let writer = shared.clone();
        let commits = crossdock_resources::spawn(essential(async move { writer.ledger.run().await }));
        // No write that an earlier coordinator began can commit any more.
        uploads::abort_uploads_in(&shared, &[TABLES_FOLDER]).await;
        let background = join(sweep::run(shared.clone()), sources::staging::keep_cleaning(shared.clone()));
        let background = join(background, late_files::keep_deleting(shared.clone()));
        let background = join(background, catch_up::keep_history_copied(shared.clone()));
        let background = join(background, readmission::keep_readmitting(shared.clone()));
        let background = join(background, anti_entropy::keep_comparing(shared.clone()));
        let background = join(background, uploads::keep_aborting_copies(shared.clone()));
        let background = join(background, files::stale_entries::keep_removing(shared.clone()));
        let background = join(background, repair::keep_repairing(shared.clone()));
        let background = crossdock_resources::spawn(essential(background.map(drop)));
        let catalog = Self {
            shared,
            requester: None,
            reliances: Reliances::default(),
            _background: Arc::new([background, commits]),
        };
        catalog.connections();
        Ok(catalog)
    }

    /// Finds out which of a predecessor's exports were completed. Call it before any query, and only once workers can
    /// join, since its commits need a witness.
    pub async fn settle_exports(&self) {
        sources::staging::settle_restored(&self.shared).await
    }

    pub fn epoch(&self) -> Epoch {
        self.shared.ledger.root().epoch
    }

    pub fn cluster(&self) -> ClusterId {
        self.shared.ledger.root().cluster
    }

    /// The latest commit.
    pub fn checkpoint(&self) -> Checkpoint {
        self.shared.ledger.root().checkpoint()
    }

    /// The reader through which planning gets the footers of data files.
    pub fn reader(&self) -> &Reader {
        &self.shared.files.reader
    }

    /// The commit protocol, to which the coordinator reports what its workers and predecessors do.
    pub fn leadership(&self) -> &Leadership {
        &self.shared.ledger.leadership
    }

    /// Returns once the stored root has all that [`Self::leadership`] has been told.
    pub async fn commit_head(&self) -> Result<()> {
        self.shared.ledger.commit_at_once(|_| Ok(())).await
    }

    /// Where the latest coordinators listened for workers, this one included.
    pub fn coordinator_addresses(&self) -> Vec<String> {
        self.shared.ledger.root().addresses.clone()
    }

    /// Fails with `Superseded` if another coordinator has opened the catalog, and with
    /// `StoreLostData` if a store has lost its data.
    pub async fn confirm_current(&self) -> Result<()> {
        self.shared.ledger.confirm_every_store().await?;
        self.check_moved_stores().await
    }

    /// The part of [`Self::confirm_current`] that asks only the stores which hold the root, or else the workers.
    pub async fn confirm_epoch(&self) -> Result<()> {
        self.shared.ledger.confirm_current().await
    }

    /// Waits until each commit that was abandoned, or that ended in doubt, has landed or never can.
    pub async fn settle(&self) -> Result<()> {
        self.shared.ledger.settle().await
    }

    /// Looks now at every place where there may be waste, as happens by itself at intervals.
    pub async fn sweep(&self) -> Result<()> {
        sweep::Sweeper::new(self.shared.clone()).pass().await
    }

    /// Call it before an orderly stop. On a bucket, it deletes the files of the latest drops and expiries. A standby
    /// would otherwise do that a moment later, when a backup may already be on its way into the bucket.
    pub async fn finish_deletions(&self) -> Result<()> {
        sweep::Sweeper::new(self.shared.clone()).finish_deletions().await
    }

    /// A small value that is kept with the catalog, from memory.
    pub fn value(&self, key: &str) -> Option<String> {
        self.shared.ledger.root().values.get(key).cloned()
    }

    /// The same without a copy.
    pub fn with_value<T>(&self, key: &str, read: impl FnOnce(Option<&str>) -> T) -> T {
        read(self.shared.ledger.root().values.get(key).map(String::as_str))
    }

    /// From now on, each commit that a client can see also sets the value of `key`. Only the first call counts.
    pub fn send_with_each_change(
        &self,
        key: &'static str,
        value: impl Fn() -> Option<String> + Send + Sync + 'static,
    ) {
        self.shared.ledger.rider.set(ledger::Rider { key, value: Box::new(value) }).ok();
    }

    /// Resolves if a value has changed since the last call, whatever its author was told. There may be only one caller.
    pub async fn until_a_value_changes(&self) {
        self.shared.ledger.has_new_values.notified().await;
    }

    /// Durably replaces a value by what `change` makes of it. `change` may run more than once.
    pub async fn update_value(
        &self,
        key: &str,
        change: impl Fn(Option<&str>) -> Result<String> + Send + Sync,
    ) -> Result<()> {
        let commit = self.change_values(|values| {
            let value = change(values.get(key).map(String::as_str))?;
            values.insert(key.to_owned(), value);
            Ok(())
        });
        commit.await
    }

    pub fn schemas(&self) -> Vec<String> {
        self.transaction().schemas()
    }

    pub fn tables(&self) -> Vec<TableRef> {
        self.transaction().tables()
    }

    /// One version of a table, whose files last for as long as the result is held. It is never
    /// older than a commit that has returned.
    pub fn pin<'a>(&'a self, name: &'a TableRef) -> BoxFuture<'a, Result<Option<Arc<Table>>>> {
        Box::pin(async move { self.transaction().pin(name).await })
    }

    async fn pin_pointer(&self, pointer: Arc<Pointer>, name: &TableRef) -> Result<Arc<Table>> {
        let files = self.shared.files.for_own_table(&pointer.folder);
        let load = async {
            let metadata = match name.version {
                Some(_) => files.metadata(&pointer.metadata).await?,
                None => files.current_metadata(&pointer.metadata).await?,
            };
            Version::load(&files, &metadata, name.version.as_ref()).await.map(Arc::new)
        };
        let version =
            self.shared.versions.get_or_load((pointer.metadata.clone(), name.version.clone()), load).await;
        let version =
            version.map_err(|error| error.context(format_args!("table {}", names::quoted(name))))?;
        Ok(Arc::new(Table::new(version, files, pointer)))
    }
}
