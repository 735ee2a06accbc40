//! A pinned version of a table, and the files that a scan of it must read.

use std::sync::Arc;

use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_plan::{FileSplit, Scan, TableColumn};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};

use crate::files::Files;
use crate::root::Pointer;
use crate::version::{CONCURRENT_READS, Version, check_count};

/// Up to this many files, their footers are read and each row group is a split. With more, there
/// are enough files to share out, and the workers skip row groups for themselves.
const MOST_FOOTERS: usize = 1024;
const BLIND_SPLIT_BYTES: u64 = 256 << 20;

pub struct Table {
    pub(crate) version: Arc<Version>,
    pub(crate) files: Files,
    /// Held to keep the sweeper away.
    pub(crate) _pointer: Arc<Pointer>,
}

/// Estimates for planning. No answer may depend on them.
#[derive(Clone, Debug)]
pub struct TableStatistics {
    pub rows: u64,
    pub files: u64,
    pub bytes: u64,
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    pub min: Option<ScalarValue>,
    pub max: Option<ScalarValue>,
    pub nulls: Option<u64>,
    /// As stored, so compressed.
    pub bytes: u64,
}

impl Table {
    pub fn columns(&self) -> &[TableColumn] {
        &self.version.columns
    }

    pub fn statistics(&self) -> &TableStatistics {
        &self.version.statistics
    }

    /// The parts of files that may hold rows for `scan`.
    pub async fn splits(&self, scan: &Scan) -> Result<Vec<FileSplit>> {
        let files = self.whole_files(scan).await?;
        if files.len() > MOST_FOOTERS {
            return Ok(files.into_iter().flat_map(cut_blindly).collect());
        }
        let reads = files.into_iter().map(|file| async move {
            let footer = self.files.reader.footer(&file.path, file.file_bytes).await;
            footer
                .map(|footer| footer.splits(scan))
                .map_err(|error| error.context(format_args!("cannot read {}", file.path)))
        });
        stream::iter(reads).buffered(CONCURRENT_READS).try_concat().await
    }

    async fn whole_files(&self, scan: &Scan) -> Result<Vec<FileSplit>> {
        let Version { manifests, bounds, .. } = &*self.version;
        let wanted = Outcomes::of_filter(scan.filter.as_ref(), manifests.len(), &|column| {
            let column = &scan.columns[column];
            bounds
                .get(&column.field_id)
                .cloned()
                .unwrap_or_else(|| Bounds::unknown(&column.data_type, manifests.len()))
        });
        let wanted: Vec<_> = wanted.may_be_true.set_indices().collect();
        let reads = wanted.into_iter().map(|index| async move {
            let manifest = self.files.manifest(&manifests[index].0).await?;
            check_count(&manifests[index], manifest.files.len() as u64)?;
            let bounds = |column: usize| manifest.bounds(&scan.columns[column]);
            let wanted = Outcomes::of_filter(scan.filter.as_ref(), manifest.files.len(), &bounds).may_be_true;
            let wanted =
                manifest.partitions.iter().fold(wanted, |wanted, field| &wanted & &field.may_match(scan));
            let files = wanted.set_indices().map(|index| &manifest.files[index]).filter(|file| file.rows > 0);
            let whole = |file: &crate::manifest::File| FileSplit {
                path: file.path.clone(),
                file_bytes: file.bytes,
                range: 0..file.bytes,
                rows: file.rows,
            };
            Ok(files.map(whole).collect::<Vec<_>>())
        });
        stream::iter(reads).buffered(CONCURRENT_READS).try_concat().await
    }
}

/// A row group belongs to the split that it begins in, so a file may be cut anywhere.
fn cut_blindly(file: FileSplit) -> impl Iterator<Item = FileSplit> {
    let count = file.file_bytes.div_ceil(BLIND_SPLIT_BYTES).max(1);
    let step = file.file_bytes.div_ceil(count);
    (0..count).map(move |index| FileSplit {
        range: index * step..file.file_bytes.min((index + 1) * step),
        rows: file.rows.div_ceil(count),
        ..file.clone()
    })
}
