//! A pinned version of a table, and the files that a scan of it must read.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossdock_datafile::prune::{Bounds, may_match};
use crossdock_plan::{
    Codec, DeleteFile, FileFormat, FileSplit, NameCorrection, Naming, PartitionKey, Scan, SortKey,
    TableColumn, TableFiles,
};
use crossdock_protocol::{ErrorKind, FileId, Result};
use datafusion_common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};

use crate::deletes::DeleteIndex;
use crate::files::Files;
use crate::limits::CONCURRENT_READS;
use crate::lineage::{self, Lineage};
use crate::manifest::{Content, File, Manifest};
use crate::origin::says_created_here;
use crate::properties::NAME_MAPPING;
use crate::provenance::{Provenance, TRUST_STATISTICS};
use crate::statistics::ColumnStatistics;
use crate::statistics::TableStatistics;
use crate::subset::Subset;
use crate::top::{Containers, Top, may_be_first};
use crate::version::{ListedManifest, ManifestList, Version};

/// Up to this many files, their footers are read and each row group is a split. With more, there
/// are enough files to share out, and the workers skip row groups for themselves.
pub(crate) const MAX_FOOTERS: usize = 1024;
/// Footers are small, so it is the round trips that take the time.
pub(crate) const CONCURRENT_FOOTERS: usize = 256;
const BLIND_SPLIT_BYTES: u64 = 256 << 20;
const TEXT_SPLIT_BYTES: u64 = 16 << 20;

#[derive(Clone)]
pub struct Table {
    pub version: Arc<Version>,
    pub files: Files,
    pub(crate) subset: Arc<Subset>,
    /// Keeps the sweeper away from its files: the table's pointer, and a transaction's open folders.
    pub(crate) _held: Arc<dyn Send + Sync>,
}

impl Table {
    /// `held` is whatever must last for as long as the table is read.
    pub fn new(version: Arc<Version>, files: Files, held: Arc<dyn Send + Sync>) -> Self {
        Self { version, files, subset: Arc::default(), _held: held }
    }

    /// The same definition, for a writer that reads no row. It does not keep the version's files.
    pub fn without_hold(&self) -> Arc<Self> {
        Arc::new(Self { _held: Arc::new(()), ..self.clone() })
    }

    /// The same through all of a table's versions and names.
    pub fn uuid(&self) -> uuid::Uuid {
        self.version.uuid
    }

    /// Within this process, two tables with the same serial have the same files, and the same locations decide whether
    /// those may be read. A part of a table has none.
    pub fn version_serial(&self) -> Option<(u64, u64)> {
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        let serial = || *self.version.serial.get_or_init(|| SERIALS.fetch_add(1, Relaxed));
        matches!(*self.subset, Subset::All).then(|| (serial(), self.files.locations.serial()))
    }

    /// Whether rows that are written for one are right for the other, which may be a later version.
    pub fn is_written_like(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.version, &other.version);
        (ours.uuid, ours.spec_id, &ours.columns, &ours.required)
            == (theirs.uuid, theirs.spec_id, &theirs.columns, &theirs.required)
    }

    pub fn columns(&self) -> &[TableColumn] {
        &self.version.columns
    }

    /// Each name that a column had before it was renamed or dropped, with the column's field id.
    pub fn former_names(&self) -> impl Iterator<Item = (i32, &str)> {
        self.version.former_names.iter().map(|(id, name)| (*id, name.as_str()))
    }

    pub fn is_not_null(&self, column: &TableColumn) -> bool {
        self.version.required.contains(&column.field_id)
    }

    pub fn comment_on(&self, column: &TableColumn) -> Option<&str> {
        self.version.comments.get(&column.field_id).map(String::as_str)
    }

    /// What Iceberg says that a column is given when a write leaves it out, as an SQL literal.
    pub fn write_default(&self, column: &TableColumn) -> Option<&str> {
        self.version.write_defaults.get(&column.field_id).map(String::as_str)
    }

    pub fn properties(&self) -> &HashMap<String, String> {
        &self.version.properties
    }

    /// Whether another tool has created the table, or it has taken in files that know its columns only by name.
    pub fn is_loaded_or_foreign(&self) -> bool {
        !says_created_here(self.properties()) || self.properties().contains_key(NAME_MAPPING)
    }

    /// How new files are partitioned. It is empty if they cannot be written.
    pub fn partitioning(&self) -> &[PartitionKey] {
        &self.version.partitioning
    }

    /// Returns `None` unless a row must keep its id when it moves to another file.
    pub fn lineage(&self) -> Option<Lineage> {
        self.version.has_row_lineage.then(Lineage::columns)
    }

    /// The order in which the rows of a partition are written.
    pub fn sort_order(&self) -> &[SortKey] {
        &self.version.sort_order
    }

    pub fn notices(&self) -> &[String] {
        &self.version.notices
    }

    pub fn is_maintained(&self) -> bool {
        self.version.is_maintained
    }

    pub fn has_delete_files(&self) -> bool {
        !self.version.deletes.manifests.is_empty()
    }

    pub fn statistics(&self) -> &TableStatistics {
        &self.version.statistics
    }

    /// `None` for a column that the table does not store.
    pub fn statistics_of(&self, column: &TableColumn) -> Option<&ColumnStatistics> {
        let position = self.columns().iter().position(|own| own.field_id == column.field_id)?;
        self.statistics().columns.get(position)
    }

    /// What a scan of the table must carry.
    pub fn files(&self) -> TableFiles {
        let format = match *self.subset {
            Subset::DeletedPositions(_) => FileFormat::DeletedPositions,
            _ => self.version.format.clone(),
        };
        TableFiles {
            access: self.files.storage.access().clone(),
            format,
            trusts_statistics: self.trusts_statistics(),
            starred_names: None,
            omitted_from_star: 0,
        }
    }

    /// See [`TableFiles::trusts_statistics`].
    pub fn trusts_statistics(&self) -> bool {
        self.files.trusts_statistics
            || self.properties().get(TRUST_STATISTICS).is_some_and(|value| value == "true")
    }

    /// The parts of files that may hold rows for `scan`. With `tops`, only for the first rows in those orders.
    pub async fn splits(&self, scan: &Scan, mut tops: Vec<Top>) -> Result<Vec<FileSplit>> {
        match &*self.subset {
            Subset::All => {}
            Subset::Scratch(splits) | Subset::DeletedPositions(splits) => return Ok(splits.clone()),
            // The rows that prove a top might be in the files that are left out.
            Subset::Only(_) | Subset::Without(_) => tops.clear(),
        }
        let (manifests, delete_manifests) = self.manifests_for(scan, &mut tops).await?;
        let deletes = DeleteIndex::new(self, &delete_manifests)?;
        tighten_by_files(&mut tops, scan, &manifests, &deletes);
        let mut entries = entries_for(&manifests, scan, &tops);
        entries.retain(|entry| self.subset.contains(entry.file()));
        if entries.len() > MAX_FOOTERS || self.version.format != FileFormat::Parquet {
            let files = entries.iter().map(|&entry| self.whole(entry, scan, &deletes));
            return Ok(files
                .collect::<Result<Vec<_>>>()?
                .iter()
                .flat_map(|file| cut_blindly(file, self.split_bytes(&file.file)))
                .collect());
        }
        let opened = self.open(&entries, scan, &tops, &deletes).await?;
        for top in &mut tops {
            let groups = opened
                .iter()
                .map(|file| containers(scan, file.surviving_rows(), |column| file.bounds(column)));
            top.tighten(scan, groups);
        }
        Ok(opened
            .iter()
            .flat_map(|file| file.groups_for(scan, &tops).into_iter().map(|group| file.split(group)))
            .collect())
    }

    /// The row groups that end first in the order of `top`, in that order, from at most a quarter of the
    /// files. Each comes with a value that none of its rows comes after.
    pub async fn first_splits(&self, scan: &Scan, top: &Top) -> Result<Vec<(FileSplit, ScalarValue)>> {
        if !matches!(*self.subset, Subset::All) || self.version.format != FileFormat::Parquet {
            return Ok(Vec::new());
        }
        let key = &scan.columns[top.key.column];
        let (manifests, delete_manifests) = tokio::try_join!(
            self.manifests(&self.version.data, scan, &[]),
            self.manifests(&self.version.deletes, scan, &[])
        )?;
        let deletes = DeleteIndex::new(self, &delete_manifests)?;
        let mut ranked = Vec::new();
        for (listed, manifest) in &manifests {
            let bounds = manifest.bounds(key);
            for position in manifest.files_for(scan, &[]) {
                ranked.extend(
                    top.last_of(&bounds, position).map(|last| (Entry { listed, manifest, position }, last)),
                );
            }
        }
        ranked.sort_by(|(_, left), (_, right)| top.compare(left, right));
        let count = ranked.len().div_ceil(4).min(MAX_FOOTERS);
        let entries: Vec<_> = ranked.into_iter().take(count).map(|(entry, _)| entry).collect();
        let mut splits = Vec::new();
        for file in self.open(&entries, scan, std::slice::from_ref(top), &deletes).await? {
            let bounds = file.bounds(key);
            for group in file.groups_for(scan, &[]) {
                splits.extend(top.last_of(&bounds, group).map(|last| (file.split(group), last)));
            }
        }
        splits.sort_by(|(_, left), (_, right)| top.compare(left, right));
        Ok(splits)
    }

    /// How many files [`Self::splits`] would choose, without the memory that listing them takes.
    pub async fn count_files(&self, scan: &Scan, mut tops: Vec<Top>) -> Result<u64> {
        match &*self.subset {
            Subset::All | Subset::Without(_) => {}
            Subset::Only(files) => return Ok(files.len() as u64),
            Subset::Scratch(splits) | Subset::DeletedPositions(splits) => return Ok(splits.len() as u64),
        }
        let (manifests, delete_manifests) = self.manifests_for(scan, &mut tops).await?;
        if !tops.is_empty() {
            tighten_by_files(&mut tops, scan, &manifests, &DeleteIndex::new(self, &delete_manifests)?);
        }
        Ok(manifests.iter().map(|(_, manifest)| manifest.files_for(scan, &tops).len() as u64).sum())
    }

    /// The manifests of data files, and those of delete files.
    pub(crate) async fn manifests_for(
        &self,
        scan: &Scan,
        tops: &mut [Top],
    ) -> Result<(Manifests<'_>, Manifests<'_>)> {
        // Each level of metadata tightens the tops, so that less of the next has to be read.
        let listed = &self.version.data;
        for top in &mut *tops {
            let rows = listed.manifests.iter().map(|manifest| manifest.surviving_rows).collect();
            top.tighten(scan, [containers(scan, rows, |column| listed.bounds(column))].into_iter());
        }
        tokio::try_join!(self.manifests(listed, scan, tops), self.manifests(&self.version.deletes, scan, &[]))
    }

    pub(crate) async fn manifests<'a>(
        &self,
        list: &'a ManifestList,
        scan: &Scan,
        tops: &[Top],
    ) -> Result<Manifests<'a>> {
        let first = may_be_first(scan, tops, list.manifests.len(), |column| list.bounds(column));
        let wanted = &list.may_match(scan, self.trusts_statistics()) & &first;
        let reads = wanted.set_indices().map(|index| async move {
            let listed = &list.manifests[index];
            if let Some(manifest) = &listed.in_memory {
                return Ok(Some((listed, manifest.clone())));
            }
            let manifest = self.files.manifest_at(&listed.url, listed.added_by, &listed.schema).await?;
            listed.counts.check(&listed.url, manifest.files.len() as u64, manifest.rows())?;
            if manifest.files.first().is_none_or(|file| matches!(file.content, Content::Data)) {
                // What a true summary would have ruled out is not held.
                let fits = || manifest.in_partitions_for(scan).count_set_bits() > 0;
                return Ok((listed.has_checked_summary || fits()).then_some((listed, manifest)));
            }
            let measured = self.files.measured_manifest_at(&listed.url, listed.added_by, &listed.schema);
            Ok(Some((listed, measured.await?)))
        });
        let reads = stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_READS);
        reads.try_collect::<Vec<_>>().await.map(|found| found.into_iter().flatten().collect())
    }

    /// Fails if the file may not be read, or cannot be.
    pub(crate) fn file_id(&self, entry: Entry) -> Result<FileId> {
        let file = entry.file();
        if let Some(format) = &file.foreign_format {
            return Err(ErrorKind::Unsupported
                .with(format!("{} is in the {format} format, which cannot be read", file.url)));
        }
        self.files.admit(&file.url)?;
        let version = file
            .version
            .clone()
            .unwrap_or_else(|| self.files.version_of(&file.url, self.version.uuid, entry.added_by()));
        Ok(FileId { url: file.url.clone(), bytes: file.bytes, version })
    }

    fn split_bytes(&self, file: &FileId) -> u64 {
        match &self.version.format {
            FileFormat::Parquet => BLIND_SPLIT_BYTES,
            FileFormat::Text(text)
                if self.version.has_one_line_records && text.codec_of(&file.url) == Codec::Plain =>
            {
                TEXT_SPLIT_BYTES
            }
            _ => u64::MAX,
        }
    }

    /// A split of the whole file.
    pub(crate) fn whole(&self, entry: Entry, scan: &Scan, deletes: &DeleteIndex) -> Result<FileSplit> {
        deletes.check_partition_is_known(entry)?;
        let deletes = self.subset.add_skipped(entry.file(), deletes.files_for(entry));
        let compared = deletes.iter().flat_map(|delete| match delete {
            DeleteFile::Equality(deletes) => &deletes.list().columns[..],
            _ => &[],
        });
        let columns = scan.columns.iter().chain(compared);
        let mut constants = entry.manifest.constants_of(entry.position, columns.clone())?;
        let namings = entry.namings(columns, || self.keeps_names_for(entry.file()));
        if self.version.has_row_lineage {
            let first_row_id = entry.file().first_row_id.resolve(entry.listed.first_row_id);
            let of_file = |column| lineage::constant(column, first_row_id, entry.sequence());
            constants = constants.iter().cloned().chain(scan.columns.iter().filter_map(of_file)).collect();
        }
        let file_rows = entry.counted_rows();
        Ok(FileSplit {
            file_rows,
            constants,
            namings,
            is_of_earlier_load: entry.file().provenance == Provenance::EarlierLoad,
            deletes,
            ..FileSplit::whole(self.file_id(entry)?, entry.file().rows)
        })
    }

    /// Our own catalog lets no name in a mapping pass to another field. See [`crate::layout::with_name_mapping`].
    fn keeps_names_for(&self, file: &File) -> bool {
        self.properties().contains_key(NAME_MAPPING) && self.files.own_path(&file.url).is_some()
    }

    async fn open(
        &self,
        entries: &[Entry<'_>],
        scan: &Scan,
        tops: &[Top],
        deletes: &DeleteIndex<'_>,
    ) -> Result<Vec<Opened>> {
        let filtered = scan.filter.iter().flat_map(|filter| filter.columns());
        let compared = filtered.chain(tops.iter().map(|top| top.key.column));
        let compared = &compared.map(|column| &scan.columns[column]).collect::<Vec<_>>();
        let reads = entries.iter().map(|&entry| async move {
            let mut whole = self.whole(entry, scan, deletes)?;
            let footer = self.files.reader.footer(&whole.file).await;
            let footer = footer.map_err(|error| error.context(format_args!("cannot read {}", whole.file)))?;
            footer.check_rows(&whole)?;
            footer.identify_columns(&mut whole, &scan.columns)?;
            let bounds =
                compared.iter().map(|&column| (column.clone(), footer.bounds(&whole.in_file(column))));
            let splits = (0..footer.group_rows().len()).map(|group| footer.split(group));
            let groups = splits.map(|split| (split.range, split.rows)).collect();
            Ok(Opened {
                bounds: bounds.collect(),
                whole,
                groups,
                most_deleted: entry.file().rows - deletes.surviving_rows(entry),
            })
        });
        stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_FOOTERS).try_collect().await
    }
}

/// One file of a manifest.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub listed: &'a ListedManifest,
    pub manifest: &'a Manifest,
    pub position: usize,
}

impl<'a> Entry<'a> {
    pub fn file(&self) -> &'a File {
        &self.manifest.files[self.position]
    }

    /// Returns `None` for a file that was listed in a folder, whose rows are only estimated.
    fn counted_rows(&self) -> Option<u64> {
        self.file().version.is_none().then_some(self.file().rows)
    }

    pub fn added_by(&self) -> i64 {
        self.file().added_by.unwrap_or(self.listed.added_by)
    }

    fn namings<'c>(
        &self,
        columns: impl Iterator<Item = &'c TableColumn> + Clone,
        is_mapping_trusted: impl Fn() -> bool,
    ) -> Vec<Naming> {
        // In a plain folder, a file's own column counts. In Iceberg, its partition does.
        if self.listed.in_memory.is_some() {
            return Vec::new();
        }
        let mut namings = self.listed.schema.contested.namings(self.added_by(), &self.file().measured);
        let is_constant = |field_id| self.manifest.has_constant(self.position, field_id);
        for naming in &mut namings {
            naming.corrections.retain(|it| {
                columns.clone().any(|column| !is_constant(column.field_id) && it.changes(column))
            });
        }
        let as_mapped = namings.iter().filter(|naming| naming.corrections.is_empty()).count();
        if as_mapped == namings.len() || as_mapped > 0 && is_mapping_trusted() {
            namings.clear();
        }
        namings.sort();
        namings.dedup();
        for column in columns.filter(|column| is_constant(column.field_id)) {
            let removal = |name| NameCorrection { field_id: column.field_id, name, is_true: false };
            namings.resize_with(namings.len().max(1), Naming::default);
            for naming in &mut namings {
                naming.corrections.extend(column.stored_names.iter().cloned().map(removal));
            }
        }
        namings
    }

    /// Iceberg's data sequence number, which says whether a delete came after the file's rows.
    pub fn sequence(&self) -> i64 {
        self.file().sequence.unwrap_or(self.listed.sequence)
    }
}

type Manifests<'a> = Vec<(&'a ListedManifest, Arc<Manifest>)>;

fn tighten_by_files(tops: &mut [Top], scan: &Scan, manifests: &Manifests, deletes: &DeleteIndex) {
    for top in tops {
        let files = manifests.iter().map(|(listed, manifest)| {
            let entries = (0..manifest.files.len()).map(|position| Entry { listed, manifest, position });
            let rows = entries
                .map(|entry| entry.counted_rows().map_or(0, |_| deletes.surviving_rows(entry)))
                .collect();
            containers(scan, rows, |column| manifest.bounds(column))
        });
        top.tighten(scan, files);
    }
}

pub(crate) fn entries_for<'a>(
    manifests: &'a [(&'a ListedManifest, Arc<Manifest>)],
    scan: &Scan,
    tops: &[Top],
) -> Vec<Entry<'a>> {
    let entries = manifests.iter().flat_map(|(listed, manifest)| {
        manifest.files_for(scan, tops).into_iter().map(|position| Entry { listed, manifest, position })
    });
    entries.collect()
}

/// What planning needs of a data file's footer. The footers themselves could take gigabytes together.
struct Opened {
    whole: FileSplit,
    /// Where each row group lies in the file, and how many rows it has.
    groups: Vec<(Range<u64>, u64)>,
    /// Of the columns that the scan is filtered or ordered by.
    bounds: Vec<(TableColumn, Bounds)>,
    /// No more of its rows than this have been deleted.
    most_deleted: u64,
}

impl Opened {
    /// For each row group.
    fn bounds(&self, column: &TableColumn) -> Bounds {
        match self.bounds.iter().find(|(known, _)| known == column) {
            Some((_, bounds)) => bounds.clone(),
            None => Bounds::unknown(&column.data_type, self.groups.len()),
        }
    }

    /// For each row group, how many rows it has left at the least. All the file's deletes may be in any one.
    fn surviving_rows(&self) -> Vec<u64> {
        self.groups.iter().map(|(_, rows)| rows.saturating_sub(self.most_deleted)).collect()
    }

    fn groups_for(&self, scan: &Scan, tops: &[Top]) -> Vec<usize> {
        let wanted = may_match(scan, self.groups.len(), |column| self.bounds(column));
        let first = may_be_first(scan, tops, self.groups.len(), |column| self.bounds(column));
        (&wanted & &first).set_indices().filter(|&group| self.groups[group].1 > 0).collect()
    }

    fn split(&self, group: usize) -> FileSplit {
        let (range, rows) = self.groups[group].clone();
        FileSplit { range, rows, ..self.whole.clone() }
    }
}

fn containers<'a>(
    scan: &'a Scan,
    rows: Vec<u64>,
    bounds: impl Fn(&TableColumn) -> Bounds + 'a,
) -> Containers<'a> {
    (rows, Box::new(move |column| bounds(&scan.columns[column])))
}

/// A row group or a line belongs to the split that it begins in, so a file may be cut anywhere.
fn cut_blindly(whole: &FileSplit, split_bytes: u64) -> impl Iterator<Item = FileSplit> {
    let file = &whole.file;
    let count = file.bytes.div_ceil(split_bytes).max(1);
    let step = file.bytes.div_ceil(count);
    (0..count).map(move |index| FileSplit {
        range: index * step..file.bytes.min((index + 1) * step),
        rows: whole.rows.div_ceil(count),
        ..whole.clone()
    })
}
