//! One version of a table, as far as it is needed to plan a query.

use std::collections::HashMap;

use crossdock_datafile::prune::Bounds;
use crossdock_plan::TableColumn;
use crossdock_protocol::{ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{ManifestContentType, ManifestFile, NameMapping, Schema, SnapshotRef, TableMetadata};

use crate::files::{Files, refused};
use crate::types::from_iceberg;
use crate::{ColumnStatistics, TableStatistics};

pub(crate) const CONCURRENT_READS: usize = 32;
/// The property that gives field ids to the columns of files that have none.
pub(crate) const NAME_MAPPING: &str = "schema.name-mapping.default";

pub(crate) struct Version {
    pub metadata: TableMetadata,
    pub columns: Vec<TableColumn>,
    pub manifests: Vec<ManifestFile>,
    /// By field id, for each manifest.
    pub bounds: HashMap<i32, Bounds>,
    pub statistics: TableStatistics,
}

impl Version {
    /// An earlier version has the columns that the table had then.
    pub async fn load(files: &Files, path: &str, number: Option<i64>) -> Result<Self> {
        let metadata = files.metadata(path).await?;
        let (snapshot, schema) = match number {
            None => (metadata.current_snapshot(), metadata.current_schema().clone()),
            Some(number) => {
                let snapshot = find_snapshot(&metadata, number)?;
                (Some(snapshot), snapshot.schema(&metadata).map_err(refused)?)
            }
        };
        let columns = columns_of(&metadata, &schema)?;
        let mut manifests = match snapshot {
            Some(snapshot) => files.manifest_list(snapshot, metadata.format_version()).await?,
            None => Vec::new(),
        };
        manifests.retain(|manifest| manifest.has_added_files() || manifest.has_existing_files());
        if manifests.iter().any(|manifest| manifest.content == ManifestContentType::Deletes) {
            let hint = "Rewrite it without them, as copy-on-write deletes or a compaction do.";
            return Err(ErrorKind::Unsupported
                .with("it has delete files, which cannot be read")
                .with_hint(hint));
        }
        let reads: Vec<_> =
            manifests.iter().map(|manifest| files.manifest(&manifest.manifest_path)).collect();
        let contents: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
        let mut statistics = TableStatistics { rows: 0, files: 0, bytes: 0, columns: Vec::new() };
        for file in contents.iter().flat_map(|manifest| &manifest.files) {
            statistics.rows += file.rows;
            statistics.files += 1;
            statistics.bytes += file.bytes;
        }
        let mut bounds = HashMap::new();
        for column in &columns {
            let parts: Vec<_> = contents.iter().map(|manifest| manifest.bounds(column).merged()).collect();
            let each = Bounds::joined(&column.data_type, &parts);
            let all = each.merged();
            let found = || contents.iter().map(|manifest| manifest.columns.get(&column.field_id));
            statistics.columns.push(ColumnStatistics {
                min: all.least(),
                max: all.greatest(),
                nulls: found().map(|column| column?.nulls).sum(),
                bytes: found().flatten().map(|column| column.bytes).sum(),
            });
            bounds.insert(column.field_id, each);
        }
        Ok(Self { metadata, columns, manifests, bounds, statistics })
    }

    /// A rough figure.
    pub fn memory_bytes(&self) -> usize {
        let items = self.metadata.snapshots().len() + self.manifests.len() + self.columns.len();
        items * 1024 + self.bounds.values().map(Bounds::memory_bytes).sum::<usize>()
    }
}

/// Versions count from 1, as Iceberg's sequence numbers do. A snapshot's id names it too.
fn find_snapshot(metadata: &TableMetadata, number: i64) -> Result<&SnapshotRef> {
    let by_sequence =
        || metadata.snapshots().find(|snapshot| number > 0 && snapshot.sequence_number() == number);
    let missing = || {
        let error =
            ErrorKind::UndefinedObject.with(format!("version {number} does not exist, or has expired"));
        error.with_hint("system.table_versions lists the versions that are kept.")
    };
    metadata.snapshot_by_id(number).or_else(by_sequence).ok_or_else(missing)
}

pub(crate) fn columns_of(metadata: &TableMetadata, schema: &Schema) -> Result<Vec<TableColumn>> {
    let mapping =
        metadata.properties().get(NAME_MAPPING).map(|json| serde_json::from_str::<NameMapping>(json));
    let mapping = mapping
        .transpose()
        .map_err(|error| ErrorKind::Corrupt.with(format!("its name mapping is damaged: {error}")))?;
    let columns = schema.as_struct().fields().iter().map(|field| {
        let unsupported =
            |what: &str| ErrorKind::Unsupported.with(format!("column \"{}\" {what}", field.name));
        if field.initial_default.is_some() {
            return Err(unsupported("has a default value for older files, which cannot be read"));
        }
        // The members of a nested column are matched by name, which is only right if they never changed.
        let mut earlier = metadata.schemas_iter().filter_map(|schema| schema.field_by_id(field.id));
        let data_type = from_iceberg(&field.field_type)?;
        if field.field_type.is_nested() && earlier.any(|earlier| earlier.field_type != field.field_type) {
            return Err(unsupported("has nested fields that were changed, which cannot be read"));
        }
        let mut column = TableColumn::new(field.id, &field.name, data_type);
        if let Some(mapping) = &mapping {
            let mapped = mapping.fields().iter().filter(|mapped| mapped.field_id() == Some(field.id));
            column.stored_names = mapped.flat_map(|mapped| mapped.names().to_vec()).collect();
        }
        Ok(column)
    });
    columns.collect()
}
