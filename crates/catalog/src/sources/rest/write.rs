//! Commits new files to a table in another party's catalog.
//!
//! A commit requires that the table's branch is still where we saw it. If another writer came first, the same
//! manifests are put on top of that writer's snapshot and the commit is sent again.
//!
//! No failure proves that a commit did not land: its answer may be lost, or be that of a second copy of the
//! request. Nor does the absence of our snapshot, which may have expired since. So after each failure we read
//! the table, and send the commit again or give its files up only if the table's history rules it out.

use std::collections::{HashMap, HashSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use crossdock_datafile::WrittenFile;
use crossdock_plan::{TableRef, WriteTarget};
use crossdock_protocol::{Error, ErrorKind, Result};
use iceberg::spec::{
    DataFile, FormatVersion, MAIN_BRANCH, ManifestFile, NestedFieldRef, Operation, PartitionSpec, Snapshot,
    Summary, TableMetadata,
};
use iceberg::{TableRequirement, TableUpdate};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::create::unconfirmed;
use super::rewind::is_unchanged_since;
use super::vending::Renewal;
use super::{AttachedCatalog, Loaded, in_doubt};
use crate::continuity::{Milestone, Receipt, StatementScope};
use crate::files::Files;
use crate::layout::{built, changing, children_of, columns_of};
use crate::manifest_writer::added_entries;
use crate::names::{already_exists, missing, quoted};
use crate::snapshot::{new_snapshot_id, snapshot_after};
use crate::snapshot_manifests::FILES_IN_A_MANIFEST;
use crate::sources::pins::Moment;
use crate::sources::staging::{Leftovers, Staging, delete_all, file_name};
use crate::types::from_iceberg;
use crate::version::Version;
use crate::{Table, fit, metadata};

/// How long a commit is tried again while other writers come first, or the catalog does not answer.
const COMMIT_PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long a commit that has landed waits for its waste to be deleted.
const TIDYING_TIMEOUT: Duration = Duration::from_secs(10);

/// If it is dropped before it has tried to commit, its files are deleted.
pub struct AttachedAppend {
    catalog: AttachedCatalog,
    name: TableRef,
    files: Files,
    /// The table as the files are made for it.
    planned: TableMetadata,
    creation: Creation,
    /// Where the data files go.
    folder: String,
    added: Vec<DataFile>,
    snapshot_id: i64,
    /// Those that name `added`.
    manifests: Vec<ManifestFile>,
    /// The tries that may have landed, or may yet.
    undecided: Vec<Try>,
    /// The snapshots on which any try was made.
    parents: HashSet<Option<i64>>,
    /// The manifest lists of tries that lost, if the commit landed and they could not be deleted at once.
    lost_lists: Vec<String>,
    is_renaming: bool,
    staging: Staging,
    /// All that is to be deleted if the write fails for certain.
    leftovers: Leftovers,
    _renewal: Renewal,
}

#[derive(Clone, PartialEq)]
pub(super) enum Creation {
    /// The table exists already.
    None,
    /// The commit creates the table.
    Staged,
    /// The table has a temporary name, and is given this one after the commit.
    Renamed(TableRef),
}

/// One request to commit.
struct Try {
    parent: Option<i64>,
    sequence_number: i64,
    /// The snapshots that the table had before.
    earlier: HashSet<i64>,
    /// `None` unless the catalog itself has refused it. Until then it may still be on its way.
    refusal: Option<ErrorKind>,
}

/// What reading the table has shown.
enum Found {
    Committed,
    /// No try has landed so far. The next can be made on this.
    Base(Box<TableMetadata>),
}

impl AttachedCatalog {
    pub async fn begin_append(&self, name: &TableRef) -> Result<AttachedAppend> {
        let loaded = self.load(name).await?.ok_or_else(|| missing(name))?;
        AttachedAppend::begin(
            self,
            name.clone(),
            loaded,
            Creation::None,
            HashMap::new(),
            Staging::inherited_or_new(&self.shared),
        )
        .await
    }
}

fn earlier_commit() -> Option<Receipt> {
    StatementScope::current()?.earlier_commit.clone()
}

/// `kind` is `data` or `metadata`.
fn folder_for(table: &TableMetadata, kind: &str) -> String {
    match table.properties().get(&format!("write.{kind}.path")) {
        Some(folder) => folder.trim_end_matches('/').to_owned(),
        None => format!("{}/{kind}", table.location().trim_end_matches('/')),
    }
}

impl AttachedAppend {
    /// The commit gives a new table `properties`.
    pub(super) async fn begin(
        catalog: &AttachedCatalog,
        name: TableRef,
        mut loaded: Loaded,
        creation: Creation,
        properties: HashMap<String, String>,
        mut staging: Staging,
    ) -> Result<Self> {
        let mut planned = metadata::parse(&loaded.metadata)?;
        if !properties.is_empty() {
            planned = built(changing(planned, None)?.set_properties(properties))?;
        }
        let (files, renewal) = catalog.files_of(&name, &mut loaded).await?;
        let folder = format!("{}/{}", folder_for(&planned, "data"), staging.id);
        files.storage.check_access(&folder)?;
        let drops_table = matches!(creation, Creation::Renamed(_));
        let leftovers = Leftovers {
            folder: Some(folder.clone()),
            table: Some(name.clone()),
            drops_table,
            ..Leftovers::default()
        };
        staging.storage = Some(files.storage.clone());
        staging.record(&leftovers).await?;
        Ok(Self {
            catalog: catalog.clone(),
            name,
            files,
            planned,
            creation,
            folder,
            added: Vec::new(),
            // With the same id, an earlier commit that lands late is taken for this one, and never added to.
            snapshot_id: earlier_commit().map_or_else(new_snapshot_id, |receipt| receipt.snapshot_id),
            manifests: Vec::new(),
            undecided: Vec::new(),
            parents: HashSet::new(),
            lost_lists: Vec::new(),
            is_renaming: false,
            staging,
            leftovers,
            _renewal: renewal,
        })
    }

    /// The table's columns and defaults, with none of its rows.
    pub fn layout(&self) -> Result<Table> {
        let version = Version::without_rows(&self.planned, self.planned.current_schema())?;
        Ok(Table::new(Arc::new(version), self.files.clone(), Arc::new(())))
    }

    pub fn target(&self) -> Result<WriteTarget> {
        fit::target(self.folder.clone(), &self.files, &self.planned)
    }

    pub async fn add_written_files(&mut self, written: Vec<WrittenFile>) -> Result<()> {
        let columns = columns_of(&self.planned, self.planned.current_schema())?;
        self.added.extend(fit::describe_written(&self.files, written, &self.planned, &columns).await?);
        Ok(())
    }

    /// Returns the number of rows added. If this fails or is dropped, call [`Self::give_up`].
    pub async fn commit(&mut self) -> Result<u64> {
        let rows = self.added.iter().map(DataFile::record_count).sum();
        if rows == 0 && self.creation == Creation::None {
            return Ok(0);
        }
        self.staging.begin_publishing(Milestone::Publishing { rows, receipt: Some(self.receipt()) }).await?;
        self.write_manifests().await?;
        if !self.leftovers.drops_table {
            // From here on only the other catalog can say whether the winners' files are wanted.
            self.staging.record(&self.of_losing_attempts()).await?;
        }
        self.commit_until_settled().await?;
        if let Creation::Renamed(name) = &self.creation {
            // It stays safe to drop whatever has the temporary name, but not to delete its files.
            self.staging.record(&self.of_losing_attempts()).await?;
            self.is_renaming = true;
            let outcome = self.catalog.rename(&self.name, name, self.planned.uuid()).await?;
            self.is_renaming = false;
            outcome?;
        } else if !self.lost_lists.is_empty() {
            // The commit has landed, so this must not fail it.
            self.staging.record(&self.of_losing_attempts()).await.ok();
        }
        Ok(rows)
    }

    fn receipt(&self) -> Receipt {
        earlier_commit().unwrap_or_else(|| Receipt {
            table: if let Creation::Renamed(name) = &self.creation {
                name.clone()
            } else {
                self.name.clone()
            },
            uuid: (self.creation == Creation::None).then(|| self.planned.uuid()),
            snapshot_id: self.snapshot_id,
            last_sequence: self.planned.last_sequence_number(),
        })
    }

    /// What is waste even if the commit lands.
    fn of_losing_attempts(&self) -> Leftovers {
        let manifests = self.manifests.iter().map(|manifest| manifest.manifest_path.clone()).collect();
        Leftovers { manifests, files: self.lost_lists.clone(), ..self.leftovers.clone() }
    }

    /// Has the files deleted, if it is certain that no table has them. Returns what the client is to be told.
    pub fn give_up(self, failure: Error) -> Error {
        let may_have_landed = match self.creation {
            Creation::Renamed(_) => self.is_renaming,
            _ => !self.undecided.is_empty(),
        };
        if !may_have_landed {
            // The client need not wait for the store, which may be the reason for the failure.
            let note = async move {
                if let Err(error) = self.staging.record(&self.leftovers).await {
                    tracing::warn!(%error, folder = self.folder, "cannot note the files of a write that failed");
                }
            };
            crossdock_resources::spawn(note).detach();
            return failure;
        }
        // Another table has the name. The files stay all the same, since ours could have been renamed.
        let has_lost_race = failure.kind == ErrorKind::AlreadyExists
            && self.undecided.iter().all(|sent| sent.refusal.is_some());
        if has_lost_race { failure } else { in_doubt(failure) }
    }

    /// After a commit, the snapshot that it added, if any.
    pub(crate) fn committed_snapshot(&self) -> Option<i64> {
        (!self.parents.is_empty()).then_some(self.snapshot_id)
    }

    /// Whether that snapshot is certain to be a child of `parent`.
    pub(crate) fn follows(&self, parent: Option<i64>) -> bool {
        self.parents.iter().all(|tried| *tried == parent)
    }

    /// Whether it is certain to be a child of the snapshot that was current when the write began, and at `moment`.
    pub(crate) fn follows_version_at(&self, moment: Option<Moment>) -> bool {
        let moment_ms = moment.map_or(i64::MAX, |moment| moment.by(self.catalog.client.clock()));
        is_unchanged_since(&self.planned, moment_ms) && self.follows(self.planned.current_snapshot_id())
    }

    async fn commit_until_settled(&mut self) -> Result<()> {
        let may_pass = |error: &Error| {
            matches!(error.kind, ErrorKind::Conflict | ErrorKind::StoreUnavailable | ErrorKind::Overloaded)
        };
        let began = Instant::now();
        let mut pause = Duration::from_millis(20);
        loop {
            let Err(failure) = self.try_commit().await else { return Ok(()) };
            let mut tries_again = may_pass(&failure);
            if let Some(claimed) = self.undecided.last().map(|sent| sent.sequence_number) {
                // Look at once, while the snapshots that can tell are still there.
                match self.look().await {
                    Ok(Found::Committed) => return Ok(()),
                    // A commit to another branch meets every requirement, and takes our sequence number.
                    Ok(Found::Base(table)) => {
                        tries_again |= claimed > 0 && table.last_sequence_number() >= claimed
                    }
                    Err(error) if may_pass(&error) => tries_again = true,
                    Err(error) => return Err(error),
                }
            }
            if !tries_again || began.elapsed() > COMMIT_PATIENCE {
                return Err(failure);
            }
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    async fn write_manifests(&mut self) -> Result<()> {
        self.added.sort_by(|left, right| left.file_path().cmp(right.file_path()));
        let (table, format) = (&self.planned, self.planned.format_version());
        for (number, files) in self.added.chunks(FILES_IN_A_MANIFEST).enumerate() {
            let url = format!("{}/{}-m{number}.avro", folder_for(table, "metadata"), self.staging.id);
            self.leftovers.files.push(url.clone());
            let entries =
                added_entries(files, format, table.current_schema(), table.default_partition_spec())?;
            self.manifests.push(self.files.write_manifest(url, format, self.snapshot_id, entries).await?);
        }
        Ok(())
    }

    /// Reads the table, and forgets the tries that can never land. Fails if it cannot rule out that one has.
    async fn look(&mut self) -> Result<Found> {
        let gone = || {
            ErrorKind::UndefinedTable
                .with(format!("table {} was dropped or renamed meanwhile", quoted(&self.name)))
        };
        let is_staged = self.creation == Creation::Staged;
        let Some(table) = self.catalog.current_metadata(&self.name).await? else {
            // A second copy of a creation that has landed is refused as a conflict, and in no other way.
            let may_have_landed = |sent: &Try| {
                matches!(sent.refusal, None | Some(ErrorKind::Conflict | ErrorKind::AlreadyExists))
            };
            if is_staged && !self.undecided.iter().any(may_have_landed) {
                self.undecided.clear();
                return Ok(Found::Base(Box::new(self.planned.clone())));
            }
            return Err(if is_staged { missing(&self.name) } else { gone() });
        };
        if let Some(snapshot) = table.snapshot_by_id(self.snapshot_id) {
            self.delete_lists_other_than(snapshot.manifest_list()).await;
            return Ok(Found::Committed);
        }
        if is_staged && table.uuid() == self.planned.uuid() {
            return Ok(Found::Committed);
        }
        if table.uuid() != self.planned.uuid() {
            return Err(if is_staged { already_exists(&self.name) } else { gone() });
        }
        // Our manifests outlast our snapshot, until someone rewrites them.
        if let Some(current) = table.current_snapshot().filter(|_| !self.undecided.is_empty()) {
            let listed = self.files.manifest_list(current).await?;
            if listed.iter().any(|manifest| manifest.added_snapshot_id == self.snapshot_id) {
                return Ok(Found::Committed);
            }
        }
        if self.undecided.iter().all(|sent| sent.is_absent_from(&table)) {
            self.undecided
                .retain(|sent| sent.refusal.is_none() && sent.parent == table.current_snapshot_id());
            return Ok(Found::Base(Box::new(table)));
        }
        let message = format!(
            "the versions of {} that would show whether the commit landed have expired",
            quoted(&self.name)
        );
        Err(ErrorKind::UndefinedObject.with(message))
    }

    async fn try_commit(&mut self) -> Result<()> {
        let Found::Base(base) = self.look().await? else { return Ok(()) };
        self.check_still_fits(&base)?;
        let (requirements, mut updates) = match self.creation {
            Creation::None => (requirements_of(&base), Vec::new()),
            Creation::Staged => (vec![TableRequirement::NotExist], creation_of(&base)),
            Creation::Renamed(_) => (
                requirements_of(&base),
                vec![TableUpdate::SetProperties { updates: self.planned.properties().clone() }],
            ),
        };
        let snapshot = self.write_snapshot(&base).await?;
        let sent = Try {
            parent: base.current_snapshot_id(),
            sequence_number: snapshot.sequence_number(),
            earlier: base.snapshots().map(|snapshot| snapshot.snapshot_id()).collect(),
            refusal: None,
        };
        updates.push(TableUpdate::AddSnapshot { snapshot });
        updates.push(TableUpdate::SetSnapshotRef {
            ref_name: MAIN_BRANCH.into(),
            reference: metadata::main_branch(&base, self.snapshot_id)?,
        });
        let identifier = self.catalog.identifier(&self.name).await?;
        let request = json!({"identifier": identifier, "requirements": requirements, "updates": updates});
        let route = self.catalog.route_of(&self.name).await?;
        self.catalog.confirm_epoch().await?;

        let number = self.undecided.len();
        self.catalog.client.own_commits.note(self.snapshot_id);
        self.parents.insert(sent.parent);
        self.undecided.push(sent);
        match self.catalog.client.change::<Value>(Method::POST, &route, Some(&request)).await {
            Ok(answer) if answer["metadata"]["current-snapshot-id"] == self.snapshot_id => {
                let mut snapshots = answer["metadata"]["snapshots"].as_array().into_iter().flatten();
                let ours = snapshots.find(|snapshot| snapshot["snapshot-id"] == self.snapshot_id);
                if let Some(list) = ours.and_then(|snapshot| snapshot["manifest-list"].as_str()) {
                    self.delete_lists_other_than(list).await;
                }
                Ok(())
            }
            // Something in between may have answered in the catalog's place.
            Ok(_) => Err(unconfirmed(&quoted(&self.name))),
            Err(failure) => {
                self.undecided[number].refusal =
                    Some(failure.kind).filter(|&kind| kind != ErrorKind::StoreUnavailable);
                Err(failure)
            }
        }
    }

    /// Each try has a manifest list of its own. `landed` is the one that the table has.
    async fn delete_lists_other_than(&mut self, landed: &str) {
        let lists = self.leftovers.files[self.manifests.len()..].iter().cloned();
        let (kept, waste): (Vec<_>, Vec<_>) = lists.partition(|list| file_name(list) == file_name(landed));
        if kept.is_empty() || waste.is_empty() {
            return;
        }
        let deletion = tokio::time::timeout(TIDYING_TIMEOUT, delete_all(&self.files.storage, &waste)).await;
        if !matches!(deletion, Ok(Ok(()))) {
            tracing::warn!(?deletion, "cannot delete the manifest lists of commits that lost a race");
            self.lost_lists = waste;
        }
    }

    /// Writes the manifest list with which our files follow the current snapshot of `base`.
    async fn write_snapshot(&mut self, base: &TableMetadata) -> Result<Snapshot> {
        let parent = base.current_snapshot().map(AsRef::as_ref);
        let mut manifests = self.manifests.clone();
        if let Some(parent) = parent {
            manifests.extend(self.files.counted_manifest_list(parent).await?);
        }
        let (folder, number) = (folder_for(base, "metadata"), self.leftovers.files.len());
        let list = format!("{folder}/snap-{}-{number}-{}.avro", self.snapshot_id, self.staging.id);
        self.leftovers.files.push(list.clone());
        let date_ms = crate::history::now_ms().max(base.last_updated_ms());
        let snapshot =
            snapshot_after(base, self.snapshot_id, date_ms, list, self.summary(parent), &manifests);
        self.files.write_manifest_list(&snapshot, base.format_version(), manifests).await?;
        Ok(snapshot)
    }

    /// Files are matched by field id, so most changes of schema do them no harm. But a table that is replaced
    /// keeps its UUID, and may give an id another type.
    fn check_still_fits(&self, current: &TableMetadata) -> Result<()> {
        let keys = |spec: &PartitionSpec| -> Vec<_> {
            spec.fields().iter().map(|key| (key.source_id, key.transform)).collect()
        };
        let spec = current.partition_spec_by_id(self.planned.default_partition_spec_id());
        let [written, wanted] =
            [&self.planned, current].map(|table| Vec::from_iter(table.current_schema().as_struct().fields()));
        if spec.is_some_and(|spec| keys(spec) == keys(self.planned.default_partition_spec()))
            && can_be_read_as(&written, &wanted)
        {
            return Ok(());
        }
        Err(ErrorKind::TypeMismatch
            .with(format!("the columns of {} were changed meanwhile", quoted(&self.name))))
    }

    /// Totals are carried on from the parent's summary, where it has them.
    fn summary(&self, parent: Option<&Snapshot>) -> Summary {
        let sum = |of: fn(&DataFile) -> u64| self.added.iter().map(of).sum::<u64>();
        let added = [
            ("data-files", self.added.len() as u64),
            ("records", sum(DataFile::record_count)),
            ("files-size", sum(DataFile::file_size_in_bytes)),
        ];
        let mut counts: HashMap<_, _> =
            added.iter().map(|(name, count)| (format!("added-{name}"), count.to_string())).collect();
        for (name, count) in
            added.into_iter().chain([("delete-files", 0), ("position-deletes", 0), ("equality-deletes", 0)])
        {
            let name = format!("total-{name}");
            let before = parent.map_or(Some(0), |parent| {
                parent.summary().additional_properties.get(&name)?.parse::<u64>().ok()
            });
            counts.extend(before.map(|before| (name, before.saturating_add(count).to_string())));
        }
        Summary { operation: Operation::Append, additional_properties: counts }
    }
}

impl Try {
    /// Whether the history of `table`, which lacks our snapshot, proves that it never had this one.
    fn is_absent_from(&self, table: &TableMetadata) -> bool {
        if self.sequence_number > 0 && table.format_version() != FormatVersion::V1 {
            // Each number is given once, so ours is either still free or another snapshot's.
            let is_taken =
                table.snapshots().any(|snapshot| snapshot.sequence_number() == self.sequence_number);
            return is_taken || table.last_sequence_number() < self.sequence_number;
        }
        // Version 1 has no sequence numbers. The branch must lead back to our parent through others' snapshots.
        let mut next = table.current_snapshot_id();
        for steps in 0..=table.snapshots().len() {
            if next == self.parent {
                // Some catalogs erase the parent of a snapshot when it expires, so having none proves little.
                return next.is_some() || steps == 0 || self.refusal.is_some();
            }
            let later = next.filter(|id| !self.earlier.contains(id)).and_then(|id| table.snapshot_by_id(id));
            let Some(later) = later else { break };
            next = later.parent_snapshot_id();
        }
        false
    }
}

/// Whether files with the `written` fields are valid in a table, or a nested type, with the `wanted` ones.
fn can_be_read_as(written: &[&NestedFieldRef], wanted: &[&NestedFieldRef]) -> bool {
    wanted.iter().all(|wanted| {
        let Some(written) = written.iter().find(|written| written.id == wanted.id) else {
            return !wanted.required;
        };
        let (from, to) = (&*written.field_type, &*wanted.field_type);
        let is_promoted = || match (from_iceberg(from), from_iceberg(to)) {
            (Ok(narrow), Ok(wide)) => narrow != wide && fit::widens(&narrow, &wide),
            _ => false,
        };
        let has_fitting_type = match from.is_primitive() {
            true => from == to || is_promoted(),
            false => {
                discriminant(from) == discriminant(to)
                    && can_be_read_as(&children_of(written), &children_of(wanted))
            }
        };
        has_fitting_type && (written.required || !wanted.required)
    })
}

fn requirements_of(table: &TableMetadata) -> Vec<TableRequirement> {
    vec![
        TableRequirement::UuidMatch { uuid: table.uuid() },
        TableRequirement::RefSnapshotIdMatch {
            r#ref: MAIN_BRANCH.into(),
            snapshot_id: table.current_snapshot_id(),
        },
        TableRequirement::CurrentSchemaIdMatch { current_schema_id: table.current_schema_id() },
    ]
}

/// The updates that build a staged table from nothing. An id of -1 means the one that was just added.
fn creation_of(table: &TableMetadata) -> Vec<TableUpdate> {
    vec![
        TableUpdate::AssignUuid { uuid: table.uuid() },
        TableUpdate::UpgradeFormatVersion { format_version: table.format_version() },
        TableUpdate::AddSchema { schema: table.current_schema().as_ref().clone() },
        TableUpdate::SetCurrentSchema { schema_id: -1 },
        TableUpdate::AddSpec { spec: table.default_partition_spec().as_ref().clone().into_unbound() },
        TableUpdate::SetDefaultSpec { spec_id: -1 },
        TableUpdate::AddSortOrder { sort_order: table.default_sort_order().as_ref().clone() },
        TableUpdate::SetDefaultSortOrder { sort_order_id: -1 },
        TableUpdate::SetLocation { location: table.location().to_owned() },
        TableUpdate::SetProperties { updates: table.properties().clone() },
    ]
}
