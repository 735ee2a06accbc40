//! Adds files to a table as one new version, creating the table if need be.
//!
//! An append has a folder of its own, which is noted in the root before anything is written to it.
//! The commit turns that note from open to committed in the same swap that moves the table's
//! pointer. So it happens at most once, and the sweeper always knows what in the folder is waste.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::datatypes::DataType;
use crossdock_datafile::Footer;
use crossdock_plan::{TableColumn, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    DataFile, FormatVersion, MAIN_BRANCH, ManifestFile, MappedField, NameMapping, NestedField,
    NestedFieldRef, Operation, Schema, Snapshot, SortOrder, Struct, Summary, TableMetadata,
    TableMetadataBuilder, Type, UnboundPartitionSpec,
};
use uuid::Uuid;

use crate::files::refused;
use crate::root::{Entry, Pointer, Root, already_exists, quoted};
use crate::sweep::{Chore, Writer};
use crate::types::to_iceberg;
use crate::version::{NAME_MAPPING, columns_of};
use crate::{Catalog, fit};

/// A query that wants one file decodes its whole manifest.
const FILES_IN_A_MANIFEST: usize = 2000;
const LONGEST_NAME_BYTES: usize = 255;

#[derive(Clone, Debug)]
pub struct TableDefinition {
    pub columns: Vec<NewColumn>,
}

#[derive(Clone, Debug)]
pub struct NewColumn {
    pub name: String,
    pub data_type: DataType,
    pub not_null: bool,
}

/// Dropping it before it commits deletes everything in its folder.
pub struct Append {
    catalog: Catalog,
    name: TableRef,
    table_folder: String,
    writer: Writer,
    /// The table as the files are written for it. `None` until a new table is defined.
    layout: Option<Layout>,
    files: Vec<DataFile>,
}

struct Layout {
    metadata: TableMetadata,
    columns: Vec<TableColumn>,
}

impl Catalog {
    /// The table need not exist yet.
    pub async fn begin_append(&self, name: &TableRef) -> Result<Append> {
        check_name(&name.name)?;
        let writer = Writer::new(&self.shared);
        let open = |root: &mut Root| {
            root.schema_mut(&name.schema)?;
            if let Some(Entry::View(_)) = root.entry(name) {
                return Err(ErrorKind::Unsupported.with(format!("{} is a view, not a table", quoted(name))));
            }
            let pointer = root.table(name).cloned();
            // Appends that race to create one table share its folder, so that all of them can land.
            let rival = || root.chores.values().find_map(|chore| chore.folder_opened_for(name));
            let folder = pointer.as_ref().map(|pointer| pointer.folder.as_str()).or_else(rival);
            let folder = folder.map_or_else(|| format!("tables/{}", Uuid::new_v4()), str::to_owned);
            let chore =
                Chore::Open { table: name.clone(), table_folder: folder.clone(), writer: writer.id() };
            root.chores.insert(writer.folder_in(&folder), chore);
            Ok((folder, pointer))
        };
        let (table_folder, pointer) = self.shared.ledger.commit(open).await?;
        let mut append = Append {
            catalog: self.clone(),
            name: name.clone(),
            table_folder,
            writer,
            layout: None,
            files: Vec::new(),
        };
        append.writer.discard_on_drop(Some(append.folder()));
        if let Some(pointer) = pointer {
            append.layout = Some(Layout::of(self.shared.files.metadata(&pointer.metadata).await?)?);
        }
        Ok(append)
    }
}

impl Append {
    /// Where its data files go.
    pub fn folder(&self) -> String {
        self.writer.folder_in(&self.table_folder)
    }

    /// `None` if the table neither existed nor has been defined.
    pub fn columns(&self) -> Option<&[TableColumn]> {
        self.layout.as_ref().map(|layout| layout.columns.as_slice())
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// Takes a file that is in this append's folder. The first one defines a table that is new.
    pub async fn add_loaded_file(&mut self, path: &str, bytes: u64) -> Result<()> {
        let files = &self.catalog.shared.files;
        let footer = files.reader.footer(&path.into(), bytes).await?;
        let layout = match &self.layout {
            Some(layout) => layout,
            None => self
                .layout
                .insert(Layout::new(&definition_of(&footer), files.storage.url_of(&self.table_folder))?),
        };
        let schema = layout.metadata.current_schema();
        fit::check(&footer, schema, &layout.columns)?;
        self.files.push(fit::describe(
            &footer,
            files.storage.url_of(path),
            schema,
            &layout.columns,
            Struct::empty(),
        )?);
        Ok(())
    }

    /// Returns the number of rows added, once they are durable.
    pub async fn commit(mut self) -> Result<u64> {
        let layout = self
            .layout
            .take()
            .ok_or_else(|| ErrorKind::InvalidArgument.with("a new table needs at least one file"))?;
        let (shared, folder) = (self.catalog.shared.clone(), self.folder());
        let rows = self.files.iter().map(DataFile::record_count).sum();
        let snapshot_id = (Uuid::new_v4().as_u64_pair().1 >> 2) as i64 + 1;
        let manifests = self.write_manifests(&layout.metadata, snapshot_id).await?;
        let urls: Vec<_> = manifests.iter().map(|manifest| manifest.manifest_path.clone()).collect();

        let _turn = shared.table_commits.lock().await;
        let pointer = self.check_open(&shared.ledger.root())?;
        let base = match &pointer {
            Some(pointer) => shared.files.metadata(&pointer.metadata).await?,
            None => layout.metadata.clone(),
        };
        if base.current_schema().as_struct() != layout.metadata.current_schema().as_struct()
            || base.default_partition_spec() != layout.metadata.default_partition_spec()
        {
            return Err(ErrorKind::Conflict
                .with(format!("the columns of {} were changed meanwhile", quoted(&self.name))));
        }
        let metadata = self.add_snapshot(base, pointer.as_deref(), snapshot_id, manifests).await?;
        let metadata = shared.files.write_metadata(&folder, &metadata).await?;
        // From here on only the root can say whether the files are wanted.
        self.writer.discard_on_drop(None);
        let commit = shared.ledger.commit(|root| {
            self.check_open(root)?;
            root.swap_table(&self.name, pointer.as_deref(), &self.table_folder, &metadata)?;
            root.chores.insert(folder.clone(), Chore::Committed { manifests: urls.clone() });
            Ok(rows)
        });
        commit.await
    }

    /// Returns the table's pointer, if it has one.
    fn check_open(&self, root: &Root) -> Result<Option<Arc<Pointer>>> {
        let pointer = root.table(&self.name);
        if !matches!(root.chores.get(&self.folder()), Some(Chore::Open { .. })) {
            Err(ErrorKind::UndefinedTable
                .with(format!("table {} was dropped or renamed meanwhile", quoted(&self.name))))
        } else if pointer.is_some_and(|pointer| pointer.folder != self.table_folder) {
            Err(already_exists(&self.name))
        } else {
            Ok(pointer.cloned())
        }
    }

    async fn write_manifests(
        &mut self,
        metadata: &TableMetadata,
        snapshot_id: i64,
    ) -> Result<Vec<ManifestFile>> {
        let (folder, mut files) = (self.folder(), std::mem::take(&mut self.files));
        files.sort_by(|left, right| left.file_path().cmp(right.file_path()));
        let (schema, spec) = (metadata.current_schema(), metadata.default_partition_spec());
        let mut files = files.into_iter().filter(|file| file.record_count() > 0).peekable();
        let mut writes = Vec::new();
        while files.peek().is_some() {
            let files = files.by_ref().take(FILES_IN_A_MANIFEST).collect();
            writes.push(self.catalog.shared.files.write_manifest(&folder, snapshot_id, schema, spec, files));
        }
        stream::iter(writes).buffered(4).try_collect().await
    }

    async fn add_snapshot(
        &self,
        base: TableMetadata,
        pointer: Option<&Pointer>,
        snapshot_id: i64,
        added: Vec<ManifestFile>,
    ) -> Result<TableMetadata> {
        let files = &self.catalog.shared.files;
        let mut manifests = match base.current_snapshot() {
            Some(parent) => files.manifest_list(parent, base.format_version()).await?,
            None => Vec::new(),
        };
        let summary = summary_of(&manifests, &added);
        manifests.extend(added);
        let snapshot = Snapshot::builder()
            .with_snapshot_id(snapshot_id)
            .with_parent_snapshot_id(base.current_snapshot_id())
            .with_sequence_number(base.next_sequence_number())
            .with_timestamp_ms(now_ms().max(base.last_updated_ms()))
            .with_manifest_list(
                files.storage.url_of(&format!("{}/snapshot-{snapshot_id}.avro", self.folder())),
            )
            .with_summary(summary)
            .with_schema_id(base.current_schema_id())
            .build();
        files.write_manifest_list(&snapshot, manifests).await?;
        let builder = base.into_builder(pointer.map(|pointer| files.storage.url_of(&pointer.metadata)));
        Ok(builder
            .set_branch_snapshot(snapshot, MAIN_BRANCH)
            .and_then(TableMetadataBuilder::build)
            .map_err(refused)?
            .metadata)
    }
}

impl Layout {
    fn new(definition: &TableDefinition, location: String) -> Result<Self> {
        let mut last_id = definition.columns.len() as i32;
        let mut fields: Vec<NestedFieldRef> = Vec::new();
        for (id, column) in (1..).zip(&definition.columns) {
            if fields.iter().any(|field| field.name == column.name) {
                return Err(
                    ErrorKind::AmbiguousColumn.with(format!("column \"{}\" is named twice", column.name))
                );
            }
            let stored = to_iceberg(&column.data_type, &mut last_id);
            let stored = stored.map_err(|error| error.context(format_args!("column \"{}\"", column.name)))?;
            fields.push(Arc::new(NestedField::new(id, &column.name, stored, column.not_null)));
        }
        let build = || {
            let (schema, spec) =
                (Schema::builder().with_fields(fields).build()?, UnboundPartitionSpec::builder().build());
            TableMetadataBuilder::new(
                schema,
                spec,
                SortOrder::unsorted_order(),
                location,
                FormatVersion::V2,
                HashMap::new(),
            )?
            .build()
        };
        Self::of(build().map_err(refused)?.metadata)
    }

    /// Makes sure of a name mapping, by which any reader finds the columns of files that have no ids.
    fn of(mut metadata: TableMetadata) -> Result<Self> {
        if metadata.format_version() != FormatVersion::V2 {
            return Err(
                ErrorKind::Unsupported.with("only tables of Iceberg's format version 2 can be written to")
            );
        }
        if !metadata.properties().contains_key(NAME_MAPPING) {
            let mapping = NameMapping::new(
                metadata.current_schema().as_struct().fields().iter().map(mapping_of).collect(),
            );
            let property = (NAME_MAPPING.to_owned(), serde_json::json!(mapping).to_string());
            let builder = metadata.into_builder(None).set_properties(HashMap::from([property]));
            metadata = builder.and_then(TableMetadataBuilder::build).map_err(refused)?.metadata;
        }
        Ok(Self { columns: columns_of(&metadata, metadata.current_schema())?, metadata })
    }
}

fn mapping_of(field: &NestedFieldRef) -> MappedField {
    let members = match &*field.field_type {
        Type::Struct(members) => members.fields().iter().map(mapping_of).collect(),
        Type::List(list) => vec![mapping_of(&list.element_field)],
        Type::Map(map) => vec![mapping_of(&map.key_field), mapping_of(&map.value_field)],
        _ => Vec::new(),
    };
    MappedField::new(Some(field.id), vec![field.name.clone()], members)
}

fn definition_of(footer: &Footer) -> TableDefinition {
    let columns = footer.fields().iter().map(|field| NewColumn {
        name: field.name().clone(),
        data_type: field.data_type().clone(),
        not_null: false,
    });
    TableDefinition { columns: columns.collect() }
}

fn summary_of(kept: &[ManifestFile], added: &[ManifestFile]) -> Summary {
    let files = |manifests: &[ManifestFile]| -> u64 {
        manifests
            .iter()
            .flat_map(|manifest| [manifest.added_files_count, manifest.existing_files_count])
            .flatten()
            .map(u64::from)
            .sum()
    };
    let rows = |manifests: &[ManifestFile]| -> u64 {
        manifests
            .iter()
            .flat_map(|manifest| [manifest.added_rows_count, manifest.existing_rows_count])
            .flatten()
            .sum()
    };
    let counts = [
        ("added-data-files", files(added)),
        ("added-records", rows(added)),
        ("total-data-files", files(kept) + files(added)),
        ("total-records", rows(kept) + rows(added)),
    ];
    let additional_properties =
        counts.into_iter().map(|(name, count)| (name.to_owned(), count.to_string())).collect();
    Summary { operation: Operation::Append, additional_properties }
}

fn now_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64)
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(char::is_control) {
        let message = format!("a name must have 1 to {LONGEST_NAME_BYTES} bytes, and no control characters");
        return Err(ErrorKind::InvalidArgument.with(message));
    }
    Ok(())
}
