//! One version of a table, as far as it is needed to plan a query.

use std::collections::HashMap;

use crossdock_datafile::prune::Bounds;
use crossdock_plan::{AsOf, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{ManifestContentType, ManifestFile, SnapshotRef, TableMetadata};

use crate::files::{Files, refused};
use crate::layout::columns_of;
use crate::outline::{self, Outline};
use crate::{ColumnStatistics, TableStatistics};

pub(crate) const CONCURRENT_READS: usize = 32;

pub(crate) struct Version {
    pub columns: Vec<TableColumn>,
    /// The field ids of the columns that are `NOT NULL`.
    pub required: Vec<i32>,
    pub manifests: Vec<ListedManifest>,
    /// By field id, for each manifest.
    bounds: HashMap<i32, Bounds>,
    pub statistics: TableStatistics,
}

pub(crate) struct ListedManifest {
    pub url: String,
    files: u64,
    pub rows: u64,
}

impl Version {
    /// An earlier version has the columns that the table had then.
    pub async fn load(files: &Files, path: &str, as_of: Option<&AsOf>) -> Result<Self> {
        let metadata = files.metadata(path).await?;
        let (snapshot, schema) = match as_of {
            None => (metadata.current_snapshot(), metadata.current_schema().clone()),
            Some(as_of) => {
                let snapshot = find_snapshot(&metadata, as_of)?;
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
        let outlines = match snapshot {
            Some(snapshot) => outline::of_snapshot(files, &metadata, snapshot, &manifests).await?,
            None => Vec::new(),
        };
        let bounds =
            columns.iter().map(|column| (column.field_id, outline::bounds(&outlines, column))).collect();
        let statistics = statistics_of(&outlines, &columns, &bounds);
        let manifests = manifests
            .into_iter()
            .zip(&outlines)
            .map(|(manifest, outline)| ListedManifest::new(manifest, outline));
        let fields = schema.as_struct().fields().iter();
        let required = fields.filter(|field| field.required).map(|field| field.id).collect();
        Ok(Self { columns, required, manifests: manifests.collect::<Result<_>>()?, bounds, statistics })
    }

    /// For each manifest.
    pub fn bounds(&self, column: &TableColumn) -> Bounds {
        let known = self.bounds.get(&column.field_id).cloned();
        known.unwrap_or_else(|| Bounds::unknown(&column.data_type, self.manifests.len()))
    }

    /// A rough figure.
    pub fn memory_bytes(&self) -> usize {
        let bounds = self.bounds.values().map(Bounds::memory_bytes);
        bounds.chain(self.manifests.iter().map(|manifest| manifest.url.len())).sum::<usize>()
            + self.columns.len() * 512
    }
}

impl ListedManifest {
    fn new(listed: ManifestFile, outline: &Outline) -> Result<Self> {
        let counts = listed.added_files_count.zip(listed.existing_files_count);
        let files = counts.map_or(outline.files, |(added, existing)| u64::from(added) + u64::from(existing));
        let manifest = Self { url: listed.manifest_path, files, rows: outline.rows };
        manifest.check_count(outline.files).map(|()| manifest)
    }

    /// Avro that is cut at the end of a block is still Avro, and would look like a smaller table.
    pub fn check_count(&self, found: u64) -> Result<()> {
        let Self { url, files, .. } = self;
        if found != *files {
            return Err(
                ErrorKind::Corrupt.with(format!("{url} should name {files} files, and names {found}"))
            );
        }
        Ok(())
    }
}

fn statistics_of(
    outlines: &[Outline],
    columns: &[TableColumn],
    bounds: &HashMap<i32, Bounds>,
) -> TableStatistics {
    let columns = columns.iter().map(|column| {
        let all = bounds[&column.field_id].merged();
        let each = || outlines.iter().map(|outline| outline.columns.get(&column.field_id));
        let (nulls, bytes) =
            (each().map(|found| found?.nulls).sum(), each().flatten().map(|found| found.bytes).sum());
        ColumnStatistics { min: all.least(), max: all.greatest(), nulls, bytes }
    });
    let total = |of: fn(&Outline) -> u64| outlines.iter().map(of).sum();
    let (rows, files, bytes) = (total(|each| each.rows), total(|each| each.files), total(|each| each.bytes));
    TableStatistics { rows, files, bytes, columns: columns.collect() }
}

fn find_snapshot<'a>(metadata: &'a TableMetadata, as_of: &AsOf) -> Result<&'a SnapshotRef> {
    let found = match as_of {
        // Versions count from 1, as Iceberg's sequence numbers do. A snapshot's id names it too.
        &AsOf::Number(number) => metadata.snapshot_by_id(number).or_else(|| {
            metadata.snapshots().find(|snapshot| number > 0 && snapshot.sequence_number() == number)
        }),
        AsOf::Reference(name) => metadata.snapshot_for_ref(name),
        &AsOf::Time(moment) => {
            let entry = metadata.history().iter().rfind(|entry| entry.timestamp_ms <= moment);
            entry.and_then(|entry| metadata.snapshot_by_id(entry.snapshot_id))
        }
    };
    found.ok_or_else(|| {
        let message = match as_of {
            AsOf::Number(number) => format!("version {number} does not exist, or has expired"),
            AsOf::Reference(name) => format!("there is no branch or tag \"{name}\""),
            AsOf::Time(_) => "it had no version at that time, or that version has expired".to_owned(),
        };
        ErrorKind::UndefinedObject
            .with(message)
            .with_hint("system.table_versions lists the versions that are kept.")
    })
}
