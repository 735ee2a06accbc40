//! A pinned version of a table, and the files that a scan of it must read.

use std::sync::Arc;

use crossdock_datafile::Footer;
use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_plan::{FileSplit, Scan, TableColumn, TableFiles};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};

use crate::files::Files;
use crate::manifest::{File, Manifest};
use crate::root::Pointer;
use crate::top::{Containers, Top, narrowed};
use crate::version::{CONCURRENT_READS, Version};

/// Up to this many files, their footers are read and each row group is a split. With more, there
/// are enough files to share out, and the workers skip row groups for themselves.
const MAX_FOOTERS: usize = 1024;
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

    /// What a scan of the table must carry.
    pub fn files(&self) -> TableFiles {
        TableFiles::default()
    }

    /// The parts of files that may hold rows for `scan`. With `tops`, only for the first rows in those orders.
    pub async fn splits(&self, scan: &Scan, mut tops: Vec<Top>) -> Result<Vec<FileSplit>> {
        // Each level of metadata tightens the tops, so that less of the next has to be read.
        let version = &self.version;
        for top in &mut tops {
            let rows = version.manifests.iter().map(|manifest| manifest.rows).collect();
            top.tighten(scan, [containers(scan, rows, |column| version.bounds(column))].into_iter());
        }
        let manifests = self.manifests(&narrowed(scan, &tops)).await?;
        for top in &mut tops {
            let rows = |manifest: &Manifest| manifest.files.iter().map(|file| file.rows).collect();
            top.tighten(
                scan,
                manifests
                    .iter()
                    .map(|manifest| containers(scan, rows(manifest), |column| manifest.bounds(column))),
            );
        }
        let wanted = narrowed(scan, &tops);
        let files = manifests
            .iter()
            .flat_map(|manifest| manifest.files_for(&wanted).into_iter().map(|index| &manifest.files[index]));
        let files: Vec<_> = files.collect();
        if files.len() > MAX_FOOTERS {
            return Ok(files.into_iter().flat_map(cut_blindly).collect());
        }
        let footers = self.footers(&files).await?;
        for top in &mut tops {
            top.tighten(
                scan,
                footers
                    .iter()
                    .map(|footer| containers(scan, footer.group_rows(), |column| footer.bounds(column))),
            );
        }
        let wanted = narrowed(scan, &tops);
        Ok(footers.iter().flat_map(|footer| footer.splits(&wanted)).collect())
    }

    /// The row groups that end first in the order of `top`, in that order, from at most a quarter of the
    /// files. Each comes with a value that none of its rows comes after.
    pub async fn first_splits(&self, scan: &Scan, top: &Top) -> Result<Vec<(FileSplit, ScalarValue)>> {
        let (key, manifests, mut files) =
            (&scan.columns[top.key.column], self.manifests(scan).await?, Vec::new());
        for manifest in &manifests {
            let (bounds, wanted) = (manifest.bounds(key), manifest.files_for(scan).into_iter());
            files.extend(
                wanted.filter_map(|index| Some((&manifest.files[index], top.last_of(&bounds, index)?))),
            );
        }
        files.sort_by(|(_, left), (_, right)| top.compare(left, right));
        let count = files.len().div_ceil(4).min(MAX_FOOTERS);
        let files: Vec<_> = files.into_iter().take(count).map(|(file, _)| file).collect();
        let mut splits = Vec::new();
        for footer in self.footers(&files).await? {
            let (bounds, wanted) = (footer.bounds(key), footer.groups_for(scan).into_iter());
            splits
                .extend(wanted.filter_map(|group| Some((footer.split(group), top.last_of(&bounds, group)?))));
        }
        splits.sort_by(|(_, left), (_, right)| top.compare(left, right));
        Ok(splits)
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
            let footer = self.files.reader.footer(&file.id()).await;
            footer.map_err(|error| error.context(format_args!("cannot read {}", file.url)))
        });
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS).try_collect().await
    }
}

fn containers<'a>(
    scan: &'a Scan,
    rows: Vec<u64>,
    bounds: impl Fn(&TableColumn) -> Bounds + 'a,
) -> Containers<'a> {
    (rows, Box::new(move |column| bounds(&scan.columns[column])))
}

/// A row group belongs to the split that it begins in, so a file may be cut anywhere.
fn cut_blindly(file: &File) -> impl Iterator<Item = FileSplit> {
    let count = file.bytes.div_ceil(BLIND_SPLIT_BYTES).max(1);
    let step = file.bytes.div_ceil(count);
    (0..count).map(move |index| FileSplit {
        range: index * step..file.bytes.min((index + 1) * step),
        ..FileSplit::whole(file.id(), file.rows.div_ceil(count))
    })
}
