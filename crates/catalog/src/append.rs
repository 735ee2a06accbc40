//! Adds files to a table as one new version, creating the table if need be.
//!
//! An append has a folder of its own, which is noted in the root before anything is written to it.
//! The commit turns that note from open to committed in the same swap that moves the table's
//! pointer. So it happens at most once, and the sweeper always knows what in the folder is waste.

use std::sync::Arc;

use crossdock_datafile::{Footer, WrittenFile};
use crossdock_plan::{TableColumn, TableRef, WriteTarget};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    DataFile, FormatVersion, Literal, PartitionSpec, Struct, TableMetadata, UnboundPartitionSpec,
};
use uuid::Uuid;

use crate::layout::{
    NewColumn, TableDefinition, built, columns_of, name_mapping, partitioning_of, with_name_mapping,
};
use crate::names::{already_exists, check_name, missing, not_a_table, quoted};
use crate::root::{Entry, Pointer, Root};
use crate::snapshot::NewSnapshot;
use crate::sweep::{Chore, Writer};
use crate::types::to_datum;
use crate::version::CONCURRENT_READS;
use crate::{Catalog, fit};

/// What an append expects of its table.
#[derive(Clone, Copy, Debug)]
pub enum Destination<'a> {
    Existing,
    New(&'a TableDefinition),
    /// If there is none, the first file defines it.
    Either,
}

/// Dropping it before it commits deletes everything in its folder.
pub struct Append {
    catalog: Catalog,
    name: TableRef,
    must_create: bool,
    table_folder: String,
    writer: Writer,
    /// The table as the files are made for it. `None` until a new table is defined.
    layout: Option<Layout>,
    files: Vec<DataFile>,
    /// Loaded files are not cut up, so they belong to no partition.
    has_loaded_files: bool,
    has_files_without_ids: bool,
}

struct Layout {
    metadata: TableMetadata,
    columns: Vec<TableColumn>,
}

impl Catalog {
    pub async fn begin_append(&self, name: &TableRef, destination: Destination<'_>) -> Result<Append> {
        check_name(&name.name)?;
        let mut writer = Writer::new(&self.shared);
        let open = |root: &mut Root| {
            let pointer = match (root.entry(name), destination) {
                (Some(_), Destination::New(_)) => return Err(already_exists(name)),
                (Some(Entry::View(_)), _) => return Err(not_a_table(name)),
                (None, Destination::Existing) => return Err(missing(name)),
                _ => root.table(name).cloned(),
            };
            root.schema_mut(&name.schema)?;
            // Loads that race to create one table share its folder, so that all of them can land.
            let rival = || root.chores.values().find_map(|chore| chore.folder_opened_for(name));
            let folder = pointer.as_ref().map(|pointer| pointer.folder.as_str()).or_else(rival);
            let folder = folder.map_or_else(new_table_folder, str::to_owned);
            let chore =
                Chore::Open { table: name.clone(), table_folder: folder.clone(), writer: writer.id() };
            root.chores.insert(writer.folder_in(&folder), chore);
            Ok((folder, pointer))
        };
        let (table_folder, pointer) = self.shared.ledger.commit(open).await?;
        writer.discard_on_drop(Some(writer.folder_in(&table_folder)));
        let metadata = match (pointer, destination) {
            (Some(pointer), _) => Some(self.shared.files.metadata(&pointer.metadata).await?),
            (None, Destination::New(definition)) => {
                Some(definition.to_metadata(self.shared.files.storage.url_of(&table_folder))?)
            }
            (None, _) => None,
        };
        Ok(Append {
            catalog: self.clone(),
            name: name.clone(),
            must_create: matches!(destination, Destination::New(_)),
            table_folder,
            writer,
            layout: metadata.map(Layout::of).transpose()?,
            files: Vec::new(),
            has_loaded_files: false,
            has_files_without_ids: false,
        })
    }
}

impl Append {
    /// Where its data files go.
    pub fn folder(&self) -> String {
        self.writer.folder_in(&self.table_folder)
    }

    /// `None` until the table is defined.
    pub fn columns(&self) -> Option<&[TableColumn]> {
        self.layout.as_ref().map(|layout| layout.columns.as_slice())
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// How a query should write the files for [`Self::add_written_files`].
    pub fn target(&self) -> Result<WriteTarget> {
        let Layout { metadata, columns } = self.layout.as_ref().ok_or_else(undefined)?;
        let partitioning = partitioning_of(metadata.default_partition_spec(), columns)?;
        Ok(WriteTarget { folder: self.folder(), columns: columns.clone(), partitioning })
    }

    /// Takes a file that was put in this append's folder as it came.
    pub async fn add_loaded_file(&mut self, path: &str, bytes: u64) -> Result<()> {
        let files = &self.catalog.shared.files;
        let file = FileId::unique(files.storage.url_of(path), bytes);
        // Whatever is wrong with the footer, the file came that way.
        let footer = files.reader.footer(&file).await.map_err(|error| match error.kind {
            ErrorKind::Corrupt => ErrorKind::BadFile.with(error.message),
            _ => error,
        })?;
        if self.layout.is_none() {
            let columns = footer.fields().iter().map(|field| NewColumn {
                name: field.name().clone(),
                data_type: field.data_type().clone(),
                not_null: false,
            });
            let definition = TableDefinition { columns: columns.collect(), partitioning: Vec::new() };
            self.layout =
                Some(Layout::of(definition.to_metadata(files.storage.url_of(&self.table_folder))?)?);
        }
        self.has_loaded_files = true;
        self.add(&footer, Struct::empty())
    }

    /// Reading each footer back gives its statistics, and proves that the file is there.
    pub async fn add_written_files(&mut self, written: Vec<WrittenFile>) -> Result<()> {
        let files = &self.catalog.shared.files.clone();
        let partition_type =
            self.layout.as_ref().ok_or_else(undefined)?.metadata.default_partition_type().clone();
        let reads = written.into_iter().map(|file| async move {
            let id = FileId::unique(files.storage.url_of(&file.path), file.bytes);
            Ok::<_, Error>((files.reader.footer(&id).await?, file.partition))
        });
        let mut reads = stream::iter(reads).buffered(CONCURRENT_READS);
        while let Some((footer, partition)) = reads.try_next().await? {
            let values = partition.iter().zip(partition_type.fields());
            self.add(
                &footer,
                values
                    .map(|(value, field)| to_datum(&value.0, &field.field_type).map(Literal::from))
                    .collect(),
            )?;
        }
        Ok(())
    }

    fn add(&mut self, footer: &Footer, partition: Struct) -> Result<()> {
        let Layout { metadata, columns } = self.layout.as_ref().ok_or_else(undefined)?;
        fit::check(footer, metadata.current_schema(), columns)?;
        let url = footer.file.url.to_string();
        self.files.push(fit::describe(footer, url, metadata.current_schema(), columns, partition)?);
        self.has_files_without_ids |=
            (0..footer.fields().len()).any(|field| footer.field_id(field).is_none());
        Ok(())
    }

    /// Returns the number of rows added, once they are durable.
    pub fn commit(self) -> BoxFuture<'static, Result<u64>> {
        Box::pin(async move {
            let shared = self.catalog.shared.clone();
            let outcome = self.write_and_commit().await;
            if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
                // A successor deletes its predecessor's unfinished writes. Then nothing is damaged:
                // we were replaced.
                shared.ledger.confirm_current().await?;
            }
            outcome
        })
    }

    async fn write_and_commit(mut self) -> Result<u64> {
        let (shared, folder) = (self.catalog.shared.clone(), self.folder());
        let (planned, spec) = self.prepared(self.layout.as_ref().ok_or_else(undefined)?.metadata.clone())?;
        let rows = self.files.iter().map(DataFile::record_count).sum();
        let files = std::mem::take(&mut self.files);
        let snapshot =
            NewSnapshot::write(&shared.files, &folder, planned.current_schema(), &spec, files).await?;

        let turn = shared.ledger.table_turn().await?;
        let pointer = self.check_open(&shared.ledger.root())?;
        let (base, spec_now) = match &pointer {
            Some(pointer) => self.prepared(shared.files.metadata(&pointer.metadata).await?)?,
            None => (planned.clone(), spec.clone()),
        };
        if base.current_schema().as_struct() != planned.current_schema().as_struct() || spec_now != spec {
            let message = format!("the columns of {} were changed meanwhile", quoted(&self.name));
            return Err(ErrorKind::Conflict.with(message));
        }
        let manifests = snapshot.manifest_urls();
        let metadata = snapshot.add_to(base, pointer.as_deref()).await?;
        // From here on only the root can say whether the files are wanted.
        self.writer.discard_on_drop(None);
        let commit = turn.commit(|root| {
            self.check_open(root)?;
            root.swap_table(&self.name, pointer.as_deref(), &self.table_folder, &metadata)?;
            root.chores.insert(folder.clone(), Chore::Committed { manifests: manifests.clone() });
            Ok(rows)
        });
        commit.await
    }

    /// Gives the table what it needs to hold these files. Also returns their partition spec.
    fn prepared(&self, mut metadata: TableMetadata) -> Result<(TableMetadata, PartitionSpec)> {
        if self.has_files_without_ids {
            let known = name_mapping(&metadata)?;
            metadata = with_name_mapping(metadata, known)?;
        }
        let mut spec = metadata.default_partition_spec().clone();
        if self.has_loaded_files && !spec.fields().is_empty() {
            metadata = built(
                metadata.into_builder(None).add_partition_spec(UnboundPartitionSpec::builder().build()),
            )?;
            let plain = metadata.partition_specs_iter().find(|spec| spec.fields().is_empty());
            spec =
                plain.cloned().ok_or_else(|| ErrorKind::Internal.with("a partition spec was not added"))?;
        }
        Ok((metadata, PartitionSpec::clone(&spec)))
    }

    /// Returns the table's pointer, if it has one.
    fn check_open(&self, root: &Root) -> Result<Option<Arc<Pointer>>> {
        let pointer = root.table(&self.name);
        if !matches!(root.chores.get(&self.folder()), Some(Chore::Open { .. })) {
            let message = format!("table {} was dropped or renamed meanwhile", quoted(&self.name));
            Err(ErrorKind::UndefinedTable.with(message))
        } else if pointer.is_some_and(|pointer| self.must_create || pointer.folder != self.table_folder) {
            Err(already_exists(&self.name))
        } else {
            Ok(pointer.cloned())
        }
    }
}

impl Layout {
    fn of(metadata: TableMetadata) -> Result<Self> {
        if metadata.format_version() != FormatVersion::V2 {
            return Err(
                ErrorKind::Unsupported.with("only tables of Iceberg's format version 2 can be written to")
            );
        }
        Ok(Self { columns: columns_of(&metadata, metadata.current_schema())?, metadata })
    }
}

pub(crate) fn new_table_folder() -> String {
    format!("{}/{}", crate::TABLES_FOLDER, Uuid::new_v4().simple())
}

fn undefined() -> Error {
    ErrorKind::InvalidArgument.with("a new table needs at least one file")
}
