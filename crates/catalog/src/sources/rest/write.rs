//! `INSERT` and `CREATE TABLE` through another party's catalog.
//!
//! A commit requires that the table's branch is still where we saw it. If another writer came first, the same
//! manifests are put on top of that writer's snapshot and the commit is sent again. If an answer is lost, we look
//! for our snapshot in the table. Trying again is safe even then: of two commits on one parent only one can land.
//!
//! Files are deleted only while it is certain that no commit has landed, and only those that this write made.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use crossdock_datafile::WrittenFile;
use crossdock_plan::{TableRef, WriteTarget};
use crossdock_protocol::{Error, ErrorKind, Result};
use iceberg::spec::{
    DataFile, MAIN_BRANCH, ManifestFile, Operation, Snapshot, SnapshotReference, SnapshotRetention, Summary,
    TableMetadata,
};
use iceberg::{TableRequirement, TableUpdate};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::Instant;
use uuid::Uuid;

use super::vending::Renewal;
use super::{AttachedCatalog, Loaded, as_existing};
use crate::files::{Files, parse_metadata};
use crate::layout::{TableDefinition, columns_of};
use crate::names::{missing, quoted};
use crate::snapshot::{FILES_IN_A_MANIFEST, added_entry, new_snapshot_id, snapshot_after};
use crate::sources::Staging;
use crate::version::Version;
use crate::{Table, fit};

/// How long a commit is tried again while other writers come first, or the catalog does not answer.
const COMMIT_PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Dropping it before it commits deletes its files.
pub struct AttachedAppend {
    catalog: AttachedCatalog,
    name: TableRef,
    files: Files,
    /// The table as the files are made for it.
    planned: TableMetadata,
    creation: Creation,
    id: Uuid,
    added: Vec<DataFile>,
    staging: Staging,
    _renewal: Renewal,
}

#[derive(Clone, Copy, PartialEq)]
enum Creation {
    /// The table was there before.
    None,
    /// The commit creates the table.
    Staged,
    /// The catalog cannot stage, so the table has been created empty. It is dropped again if the write fails.
    Done,
}

impl AttachedCatalog {
    pub async fn begin_append(&self, name: &TableRef) -> Result<AttachedAppend> {
        let loaded = self.load(name).await?.ok_or_else(|| missing(name))?;
        self.append_to(name, loaded, Creation::None).await
    }

    /// Where the catalog allows it, the table appears only once the append commits.
    pub async fn begin_creation(
        &self,
        name: &TableRef,
        definition: &TableDefinition,
    ) -> Result<AttachedAppend> {
        let layout = definition.to_metadata(String::new())?;
        // Only our own catalog expires versions by a property.
        let mut properties = layout.properties().clone();
        properties.remove(crate::KEEP_VERSIONS);
        let route = format!("namespaces/{}/tables", self.client.route_of(&name.schema).await?);
        let create = async |is_staged: bool| {
            let request = json!({
                "name": name.name, "schema": layout.current_schema(), "partition-spec": layout.default_partition_spec(),
                "properties": properties, "stage-create": is_staged,
            });
            self.client.change::<Loaded>(Method::POST, &route, Some(&request)).await.map_err(as_existing)
        };
        let mut loaded = match create(true).await {
            Err(error) if matches!(error.kind, ErrorKind::Unsupported | ErrorKind::InvalidArgument) => {
                create(false).await?
            }
            staged => staged?,
        };
        // Some catalogs create the table whatever they are asked, and some name a file for one that is only staged.
        let existing = self.load(name).await?;
        let creation = match existing {
            Some(existing) if existing.metadata["table-uuid"] == loaded.metadata["table-uuid"] => {
                loaded = existing;
                Creation::Done
            }
            Some(_) => return Err(crate::names::already_exists(name)),
            None => Creation::Staged,
        };
        self.append_to(name, loaded, creation).await
    }

    async fn append_to(
        &self,
        name: &TableRef,
        mut loaded: Loaded,
        creation: Creation,
    ) -> Result<AttachedAppend> {
        let planned = parse_metadata(&loaded.metadata)?;
        let (files, renewal) = self.files_of(name, &mut loaded).await?;
        let id = Uuid::new_v4();
        let url = format!("{}/{id}", folder_for(&planned, "data"));
        files.storage.check_access(&url)?;
        Ok(AttachedAppend {
            catalog: self.clone(),
            name: name.clone(),
            staging: Staging { storage: files.storage.clone(), url, other_files: Vec::new(), is_kept: false },
            files,
            planned,
            creation,
            id,
            added: Vec::new(),
            _renewal: renewal,
        })
    }
}

/// `kind` is `data` or `metadata`.
fn folder_for(table: &TableMetadata, kind: &str) -> String {
    match table.properties().get(&format!("write.{kind}.path")) {
        Some(folder) => folder.trim_end_matches('/').to_owned(),
        None => format!("{}/{kind}", table.location().trim_end_matches('/')),
    }
}

impl AttachedAppend {
    /// The table's columns and defaults, with none of its rows.
    pub fn layout(&self) -> Result<Table> {
        let version = Version::without_rows(&self.planned, self.planned.current_schema())?;
        Ok(Table::new(Arc::new(version), self.files.clone(), Arc::new(())))
    }

    pub fn target(&self) -> Result<WriteTarget> {
        fit::target(self.staging.url.clone(), &self.files, &self.planned)
    }

    pub async fn add_written_files(&mut self, written: Vec<WrittenFile>) -> Result<()> {
        let columns = columns_of(&self.planned, self.planned.current_schema())?;
        self.added.extend(fit::describe_written(&self.files, written, &self.planned, &columns).await?);
        Ok(())
    }

    /// Returns the number of rows added.
    pub async fn commit(mut self) -> Result<u64> {
        let rows = self.added.iter().map(DataFile::record_count).sum();
        if rows > 0 || self.creation == Creation::Staged {
            self.commit_until_settled().await?;
        }
        self.creation = Creation::None;
        Ok(rows)
    }

    async fn commit_until_settled(&mut self) -> Result<()> {
        let snapshot_id = new_snapshot_id();
        let manifests = self.write_manifests(snapshot_id).await?;
        let began = Instant::now();
        let mut may_have_landed = false;
        let mut pause = Duration::from_millis(20);
        for attempt in 1.. {
            let failure = match self.try_commit(snapshot_id, &manifests, attempt, &mut may_have_landed).await
            {
                Ok(()) => break,
                Err(failure) => failure,
            };
            let may_pass =
                matches!(
                    failure.kind,
                    ErrorKind::Conflict | ErrorKind::StoreUnavailable | ErrorKind::Overloaded
                ) || failure.kind == ErrorKind::AlreadyExists && self.staging.is_kept && !may_have_landed;
            if !may_pass || began.elapsed() > COMMIT_PATIENCE {
                return Err(if self.staging.is_kept { in_doubt(failure) } else { failure });
            }
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
        self.staging.is_kept = true;
        Ok(())
    }

    async fn write_manifests(&mut self, snapshot_id: i64) -> Result<Vec<ManifestFile>> {
        self.added.sort_by(|left, right| left.file_path().cmp(right.file_path()));
        let table = &self.planned;
        let mut manifests = Vec::new();
        for (number, files) in self.added.chunks(FILES_IN_A_MANIFEST).enumerate() {
            let url = format!("{}/{}-m{number}.avro", folder_for(table, "metadata"), self.id);
            self.staging.other_files.push(url.clone());
            let entries = files.iter().map(added_entry).collect();
            let written = self.files.write_manifest(
                url,
                table.format_version(),
                snapshot_id,
                table.current_schema(),
                table.default_partition_spec(),
                entries,
            );
            manifests.push(written.await?);
        }
        Ok(manifests)
    }

    async fn try_commit(
        &mut self,
        snapshot_id: i64,
        added: &[ManifestFile],
        attempt: u32,
        may_have_landed: &mut bool,
    ) -> Result<()> {
        let current = self.catalog.current_metadata(&self.name).await?;
        if current.as_ref().is_some_and(|table| table.snapshot_by_id(snapshot_id).is_some()) {
            return Ok(());
        }
        self.staging.is_kept = *may_have_landed;
        let (base, requirements, mut updates) = match (current, self.creation) {
            (None, Creation::Staged) => {
                (self.planned.clone(), vec![TableRequirement::NotExist], creation_of(&self.planned))
            }
            (Some(_), Creation::Staged) => return Err(crate::names::already_exists(&self.name)),
            (Some(current), _) if current.uuid() == self.planned.uuid() => {
                self.check_still_fits(&current)?;
                let requirements = requirements_of(&current);
                (current, requirements, Vec::new())
            }
            _ => {
                return Err(ErrorKind::UndefinedTable
                    .with(format!("table {} was dropped meanwhile", quoted(&self.name))));
            }
        };
        let mut manifests = added.to_vec();
        if let Some(parent) = base.current_snapshot() {
            manifests.extend(self.files.manifest_list(parent, base.format_version()).await?);
        }
        let list = format!("{}/snap-{snapshot_id}-{attempt}-{}.avro", folder_for(&base, "metadata"), self.id);
        self.staging.other_files.push(list.clone());
        let snapshot = snapshot_after(
            &base,
            snapshot_id,
            list,
            self.summary(base.current_snapshot().map(AsRef::as_ref)),
            &manifests,
        );
        self.files.write_manifest_list(&snapshot, base.format_version(), manifests).await?;
        updates.push(TableUpdate::AddSnapshot { snapshot });
        updates.push(TableUpdate::SetSnapshotRef {
            ref_name: MAIN_BRANCH.into(),
            reference: main_branch(&base, snapshot_id),
        });

        let identifier =
            json!({"namespace": self.name.schema.split('.').collect::<Vec<_>>(), "name": self.name.name});
        let request = json!({"identifier": identifier, "requirements": requirements, "updates": updates});
        let route = self.catalog.route_of(&self.name).await?;
        // If this future is dropped from here on, nothing may be deleted.
        self.staging.is_kept = true;
        let outcome = self.catalog.client.change::<Value>(Method::POST, &route, Some(&request)).await;
        let Err(failure) = outcome else { return Ok(()) };
        *may_have_landed |= failure.kind == ErrorKind::StoreUnavailable;
        // A proxy may have sent the commit twice, and reported the second one's conflict. The next try looks.
        self.staging.is_kept =
            *may_have_landed || matches!(failure.kind, ErrorKind::Conflict | ErrorKind::AlreadyExists);
        Err(failure)
    }

    /// Files are matched by field id, so most changes of schema do them no harm. A new `NOT NULL` might.
    fn check_still_fits(&self, current: &TableMetadata) -> Result<()> {
        let was_required =
            |id| self.planned.current_schema().field_by_id(id).is_some_and(|field| field.required);
        let fields = current.current_schema().as_struct().fields();
        let has_spec = current.partition_spec_by_id(self.planned.default_partition_spec_id()).is_some();
        if has_spec && fields.iter().all(|field| !field.required || was_required(field.id)) {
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

/// A table that was created for a write that failed goes again, unless someone has written to it.
impl Drop for AttachedAppend {
    fn drop(&mut self) {
        if self.creation != Creation::Done || self.staging.is_kept {
            return;
        }
        let catalog = self.catalog.clone();
        let name = self.name.clone();
        let uuid = self.planned.uuid();
        let undo = async move {
            match catalog.current_metadata(&name).await? {
                Some(table) if table.uuid() == uuid && table.current_snapshot().is_none() => {
                    catalog.drop_table(&name).await
                }
                _ => Ok(()),
            }
        };
        crossdock_resources::spawn(async move {
            undo.await.inspect_err(|error| tracing::warn!(%error, "cannot drop an empty table"))
        })
        .detach();
    }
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

/// The branch keeps whatever retention it has been given.
fn main_branch(table: &TableMetadata, snapshot_id: i64) -> SnapshotReference {
    let current = serde_json::from_value::<SnapshotReference>(json!(table)["refs"][MAIN_BRANCH].take());
    SnapshotReference::new(
        snapshot_id,
        current.map_or(SnapshotRetention::branch(None, None, None), |branch| branch.retention),
    )
}

/// It must not be taken for a conflict, after which a client may safely repeat the write.
fn in_doubt(failure: Error) -> Error {
    ErrorKind::StoreUnavailable
        .with(failure.message)
        .with_hint("The change may have been saved. Look before you repeat it.")
}
