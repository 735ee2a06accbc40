//! Decides which delete files apply to which data file, by the rules of Iceberg's specification.
//!
//! - A deletion vector, or a position delete file, applies to data that is no newer than itself. A data file
//!   that has a vector ignores position delete files.
//! - An equality delete file applies to data that is older than itself.
//! - Each applies only within its own partition, except an equality delete file that has none.
//!
//! Bounds then rule out the delete files that cannot touch the data file. Workers do the rest.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_datafile::prune::Bounds;
use crossdock_plan::{DeleteFile, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use crate::manifest::{Content, Erasure, Manifest};
use crate::provenance::Provenance;
use crate::table::{Entry, Table};
use crate::version::ListedManifest;

/// The rows that delete files have taken from a data file.
#[derive(Clone, Copy, Debug)]
pub struct DeletedRows {
    /// No more than this many are deleted by their position.
    pub by_position: u64,
    /// Whether exactly that many are deleted, and no others.
    pub is_exact: bool,
}

#[derive(Default)]
pub(crate) struct DeleteIndex<'a> {
    /// Those that name their one data file, by its URL.
    of_file: HashMap<&'a str, Vec<Delete<'a>>>,
    /// By partition spec and partition.
    of_partition: HashMap<(i32, &'a [u8]), Vec<Delete<'a>>>,
    of_table: Vec<Delete<'a>>,
}

struct Delete<'a> {
    entry: Entry<'a>,
    file: DeleteFile,
    /// For each column that an equality delete compares.
    keys: Vec<KeyRange>,
}

/// What one file's statistics say of one column. A bound that is `None` is unknown.
struct KeyRange {
    least: Option<ScalarValue>,
    greatest: Option<ScalarValue>,
    may_have_nulls: bool,
}

impl<'a> DeleteIndex<'a> {
    pub fn new(table: &Table, manifests: &'a [(&'a ListedManifest, Arc<Manifest>)]) -> Result<Self> {
        let mut index = Self::default();
        for (listed, manifest) in manifests {
            for position in 0..manifest.files.len() {
                let entry = Entry { listed, manifest, position };
                let file = entry.file();
                let place = match &file.content {
                    content if let Some(url) = content.only_data_file() => {
                        index.of_file.entry(url).or_default()
                    }
                    Content::Equality { .. } if manifest.is_unpartitioned => &mut index.of_table,
                    _ => index.of_partition.entry((listed.spec_id, &file.partition)).or_default(),
                };
                place.push(Delete::of(table, entry)?);
            }
        }
        Ok(index)
    }

    pub fn files_for(&self, data: Entry) -> Arc<[DeleteFile]> {
        self.applying_to(data).into_iter().map(|delete| delete.file.clone()).collect()
    }

    /// Fails if the partition of the data file is lost, and is what decides whether rows of it were deleted.
    pub fn check_partition_is_known(&self, data: Entry) -> Result<()> {
        let file = data.file();
        if file.erasure == Some(Erasure::Lost)
            && self.applying_to(data).into_iter().any(Delete::needs_partition)
        {
            return Err(ErrorKind::Corrupt.with(format!(
                "the partition of {} has been erased, so it is unknown which equality deletes apply to it",
                file.url
            )));
        }
        Ok(())
    }

    /// How many of the data file's rows are sure not to have been deleted.
    pub fn surviving_rows(&self, data: Entry) -> u64 {
        self.applying_to(data).into_iter().fold(data.file().rows, |rows, delete| match delete.file {
            DeleteFile::Equality { .. } => 0,
            _ => rows.saturating_sub(delete.entry.file().rows),
        })
    }

    /// What is known of the rows that the data file has lost.
    pub fn deleted_rows(&self, data: Entry) -> DeletedRows {
        let files: Vec<_> = self.applying_to(data).into_iter().map(|delete| delete.entry.file()).collect();
        let is_exact = match files[..] {
            [] => true,
            // Another program's list may name a row twice.
            [only] => {
                matches!(only.content, Content::Vector { .. }) || only.provenance == Provenance::Checked
            }
            _ => false,
        };
        let positional = files.iter().filter(|file| file.content.is_positional());
        let by_position = positional.map(|file| file.rows).fold(0, u64::saturating_add).min(data.file().rows);
        DeletedRows { by_position, is_exact }
    }

    fn applying_to<'s>(&'s self, data: Entry<'s>) -> Vec<&'s Delete<'s>> {
        let file = data.file();
        let of_file = self.of_file.get(&*file.url);
        let partition = (data.listed.spec_id, &*file.partition);
        let of_partition = self.of_partition.get(&partition);
        // Deletes of a file whose partition was erased may be in its true partition or in the null one.
        let of_others = file.erasure.into_iter().flat_map(|erasure| {
            let others = self
                .of_partition
                .iter()
                .filter(move |(other, _)| other.0 == partition.0 && **other != partition);
            others
                .flat_map(|(_, deletes)| deletes)
                .filter(move |delete| erasure == Erasure::Lost || !delete.needs_partition())
        });
        let candidates =
            of_file.into_iter().chain(of_partition).flatten().chain(of_others).chain(&self.of_table);
        let mut data_keys = HashMap::new();
        let mut applying: Vec<_> =
            candidates.filter(|delete| delete.applies_to(data, &mut data_keys)).collect();
        if applying.iter().any(|delete| matches!(delete.file, DeleteFile::Vector { .. })) {
            applying.retain(|delete| !matches!(delete.file, DeleteFile::Positions { .. }));
        }
        applying
    }
}

impl<'a> Delete<'a> {
    fn of(table: &Table, entry: Entry<'a>) -> Result<Self> {
        let id = table.file_id(entry)?;
        let rows = entry.file().rows;
        let mut keys = Vec::new();
        let file = match &entry.file().content {
            Content::Data => {
                return Err(
                    ErrorKind::Corrupt.with(format!("a manifest of deletes names the data file {id}"))
                );
            }
            Content::Positions { .. } => DeleteFile::Positions { file: id, rows: Some(rows) },
            Content::Vector { range, .. } => DeleteFile::Vector { file: id, range: range.clone(), rows },
            Content::Equality { field_ids } => {
                let columns = field_ids.iter().map(|&field_id| table.version.key_column(field_id));
                let columns: Arc<[_]> = columns.collect::<Result<_>>()?;
                keys.extend(columns.iter().map(|column| KeyRange::of(entry, column)));
                DeleteFile::Equality { file: id, columns }
            }
        };
        Ok(Self { entry, file, keys })
    }

    /// A position delete names its data file, so it does no harm to one of another partition.
    fn needs_partition(&self) -> bool {
        matches!(self.file, DeleteFile::Equality { .. }) && !self.entry.manifest.is_unpartitioned
    }

    /// `data_keys` remembers the data file's ranges, by field id, from one delete file to the next.
    fn applies_to(&self, data: Entry, data_keys: &mut HashMap<i32, KeyRange>) -> bool {
        let url = &data.file().url;
        match (&self.file, &self.entry.file().content) {
            (DeleteFile::Equality { columns, .. }, _) => {
                let may_match = |(column, deleted): (&TableColumn, &KeyRange)| {
                    deleted.may_overlap(
                        data_keys.entry(column.field_id).or_insert_with(|| KeyRange::of(data, column)),
                    )
                };
                data.sequence() < self.entry.sequence() && columns.iter().zip(&self.keys).all(may_match)
            }
            (_, Content::Positions { first, last })
                if first.as_ref().is_some_and(|first| url < first)
                    || last.as_ref().is_some_and(|last| url > last) =>
            {
                false
            }
            _ => data.sequence() <= self.entry.sequence(),
        }
    }
}

impl KeyRange {
    fn of(entry: Entry, column: &TableColumn) -> Self {
        let bounds = match entry.manifest.columns.get(&column.field_id) {
            Some(found) => found.bounds.of_one(entry.position).widened_to(&column.data_type),
            None => Bounds::unknown(&column.data_type, 1),
        };
        Self {
            least: bounds.least(),
            greatest: bounds.greatest(),
            may_have_nulls: bounds.may_have_nulls.value(0),
        }
    }

    fn may_overlap(&self, other: &Self) -> bool {
        let ends_before = |left: &Self, right: &Self| {
            left.greatest.as_ref().zip(right.least.as_ref()).is_some_and(|(end, start)| end < start)
        };
        (self.may_have_nulls && other.may_have_nulls)
            || !(ends_before(self, other) || ends_before(other, self))
    }
}
