//! A pinned version of a table, and the files that a scan of it must read.

use std::sync::Arc;

use crossdock_datafile::Footer;
use crossdock_datafile::prune::Outcomes;
use crossdock_plan::{FileSplit, Scan, TableColumn};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};

use crate::files::Files;
use crate::manifest::{File, Manifest};
use crate::root::Pointer;
use crate::top::Top;
use crate::version::{CONCURRENT_READS, Version};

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

    pub fn is_not_null(&self, column: &TableColumn) -> bool {
        self.version.required.contains(&column.field_id)
    }

    pub fn statistics(&self) -> &TableStatistics {
        &self.version.statistics
    }

    /// The parts of files that may hold rows for `scan`, or with `top`, for the first of those rows.
    pub async fn splits(&self, scan: &Scan, top: Option<Top>) -> Result<Vec<FileSplit>> {
        // At each level, what `top` proves is added to a filter that serves only for pruning.
        let mut narrowed = scan.clone();
        if let Some(top) = top {
            let rows: Vec<_> = self.version.manifests.iter().map(|manifest| manifest.rows).collect();
            top.narrow(
                &mut narrowed,
                top.witnesses(scan, &rows, &|column| self.version.bounds(&scan.columns[column])),
            );
        }
        let manifests = self.manifests(&narrowed).await?;
        if let Some(top) = top {
            let witnesses = manifests.iter().flat_map(|manifest| {
                let rows: Vec<_> = manifest.files.iter().map(|file| file.rows).collect();
                top.witnesses(scan, &rows, &|column| manifest.bounds(&scan.columns[column]))
            });
            top.narrow(&mut narrowed, witnesses.collect());
        }
        let files: Vec<_> = manifests.iter().flat_map(|manifest| manifest.files_for(&narrowed)).collect();
        if files.len() > MOST_FOOTERS {
            return Ok(files.into_iter().flat_map(cut_blindly).collect());
        }
        let footers = self.footers(&files).await?;
        if let Some(top) = top {
            let witnesses = footers.iter().flat_map(|footer| {
                top.witnesses(scan, &footer.group_rows(), &|column| footer.bounds(&scan.columns[column]))
            });
            top.narrow(&mut narrowed, witnesses.collect());
        }
        Ok(footers.iter().flat_map(|footer| footer.splits(&narrowed)).collect())
    }

    async fn manifests(&self, scan: &Scan) -> Result<Vec<Arc<Manifest>>> {
        let listed = &self.version.manifests;
        let bounds = |column: usize| self.version.bounds(&scan.columns[column]);
        let wanted = Outcomes::of_filter(scan.filter.as_ref(), listed.len(), &bounds).may_be_true;
        let reads = wanted.set_indices().map(|index| async move {
            let manifest = self.files.manifest(&listed[index].url).await?;
            listed[index].check_count(manifest.files.len() as u64).map(|()| manifest)
        });
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await
    }

    async fn footers(&self, files: &[&File]) -> Result<Vec<Arc<Footer>>> {
        let reads = files.iter().map(|file| async move {
            let footer = self.files.reader.footer(&file.path, file.bytes).await;
            footer.map_err(|error| error.context(format_args!("cannot read {}", file.path)))
        });
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await
    }
}

/// A row group belongs to the split that it begins in, so a file may be cut anywhere.
fn cut_blindly(file: &File) -> impl Iterator<Item = FileSplit> {
    let count = file.bytes.div_ceil(BLIND_SPLIT_BYTES).max(1);
    let step = file.bytes.div_ceil(count);
    (0..count).map(move |index| FileSplit {
        path: file.path.clone(),
        file_bytes: file.bytes,
        range: index * step..file.bytes.min((index + 1) * step),
        rows: file.rows.div_ceil(count),
    })
}
