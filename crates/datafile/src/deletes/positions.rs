//! Rows that are deleted by their position in a file: by position delete files, or by a deletion vector.
//!
//! The deletes of several data files are fetched together, so that a scan of small files does not wait
//! for the store once for each of them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_plan::{Batches, BinaryOperator, DeleteFile, Expression, FileSplit, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, FileId, Result};
use datafusion_common::ScalarValue;
use roaring::RoaringTreemap;

use super::{Source, vector};
use crate::memory::Held;

const DATA_FILES_AT_ONCE: usize = 16;
/// Of one batch of deleted positions.
const BATCH_ROWS: usize = 8192;

pub(super) struct Positions {
    /// One split of each data file that has such deletes, in the order of the scan.
    files: Vec<FileSplit>,
    /// By the data file's URL.
    loaded: HashMap<Arc<str>, RoaringTreemap>,
    held: Option<Held>,
}

impl Positions {
    pub fn new(splits: &[FileSplit]) -> Self {
        let mut seen = HashSet::new();
        let mut files = Vec::new();
        for split in splits.iter().filter(|split| has_positions(split)) {
            let is_new = seen.insert(&split.file.url);
            if is_new {
                files.push(split.clone());
            }
        }
        Self { files, loaded: HashMap::new(), held: None }
    }

    /// The deleted positions in the whole of the split's file.
    pub fn of(&mut self, split: &FileSplit, source: &Source) -> Result<Option<&RoaringTreemap>> {
        let url = &split.file.url;
        if has_positions(split) && !self.loaded.contains_key(url) {
            let first = self.files.iter().position(|file| file.file.url == *url);
            let first =
                first.ok_or_else(|| ErrorKind::Internal.with(format!("{url} is no part of the scan")))?;
            self.load(first..self.files.len().min(first + DATA_FILES_AT_ONCE), source)?;
        }
        Ok(self.loaded.get(url))
    }

    fn load(&mut self, files: Range<usize>, source: &Source) -> Result<()> {
        let files = &self.files[files];
        self.loaded = files.iter().map(|split| (split.file.url.clone(), RoaringTreemap::new())).collect();
        let held = self.held.insert(source.memory.hold(0)?);

        let mut lists = Vec::new();
        let mut vectors = Vec::new();
        for split in files {
            for delete in split.deletes.iter() {
                match delete {
                    DeleteFile::Positions { file, rows } if !lists.contains(&(file, *rows)) => {
                        lists.push((file, *rows))
                    }
                    DeleteFile::Vector { file, range, rows } => {
                        let read = read_vector(source, file.clone(), range.clone(), *rows);
                        vectors.push((split.file.url.clone(), source.resources.spawn(read)));
                    }
                    DeleteFile::InlineVector(bitmap) => {
                        *self.loaded.entry(split.file.url.clone()).or_default() |=
                            RoaringTreemap::deserialize_from(&bitmap[..])?;
                    }
                    _ => {}
                }
            }
        }
        let lists = lists
            .into_iter()
            .map(|(file, file_rows)| FileSplit { file_rows, ..FileSplit::whole(file.clone(), 0) })
            .collect();
        for batch in source.scan(&DeleteFile::position_columns(), names_any_of(files), lists)? {
            add_listed(&batch?, &mut self.loaded)?;
            held.grow_to(memory_bytes(&self.loaded))?;
        }
        for (url, read) in vectors {
            *self.loaded.entry(url).or_default() |= source.resources.join(read)?;
            held.grow_to(memory_bytes(&self.loaded))?;
        }
        Ok(())
    }
}

/// See [`crossdock_plan::FileFormat::DeletedPositions`].
pub(super) fn scan(source: Source, splits: &[FileSplit]) -> Batches {
    let mut positions = Positions::new(splits);
    let schema = schema_of([DataType::Utf8View, DataType::Int64]);
    Box::new(positions.files.clone().into_iter().flat_map(move |split| -> Batches {
        let mut deleted = match positions.of(&split, &source) {
            Ok(deleted) => deleted.cloned().unwrap_or_default().into_iter(),
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        let url = ScalarValue::Utf8View(Some(split.file.url.to_string()));
        let schema = schema.clone();
        let runs = std::iter::repeat_with(move || {
            deleted.by_ref().take(BATCH_ROWS).map(|position| position as i64).collect::<Vec<_>>()
        });
        Box::new(runs.take_while(|run| !run.is_empty()).map(move |run| {
            let rows = run.len();
            let run: ArrayRef = Arc::new(Int64Array::from(run));
            batch_of(&schema, vec![url.to_array_of_size(rows)?, run], rows)
        }))
    }))
}

fn has_positions(split: &FileSplit) -> bool {
    split.deletes.iter().any(|delete| !matches!(delete, DeleteFile::Equality { .. }))
}

/// A bitmap's vectors may have grown to twice what they hold.
fn memory_bytes(loaded: &HashMap<Arc<str>, RoaringTreemap>) -> usize {
    loaded.values().map(|positions| 2 * positions.serialized_size()).sum()
}

/// One delete file may serve a whole partition. It is sorted by path, so this filter skips most of it.
fn names_any_of(files: &[FileSplit]) -> Option<Expression> {
    let names = |split: &FileSplit| {
        let url = Expression::literal(ScalarValue::Utf8View(Some(split.file.url.to_string())));
        Expression::predicate(Expression::column(0, DataType::Utf8View), BinaryOperator::Equal, url)
    };
    files.iter().map(names).reduce(|left, right| Expression::predicate(left, BinaryOperator::Or, right))
}

fn add_listed(batch: &RecordBatch, loaded: &mut HashMap<Arc<str>, RoaringTreemap>) -> Result<()> {
    let positions = batch.column(1).as_primitive::<Int64Type>();
    if positions.null_count() > 0 || positions.values().iter().any(|&position| position < 0) {
        return Err(ErrorKind::Corrupt.with("a position delete file has a null or negative position"));
    }
    let urls = batch.column(0).as_string_view();
    for run in arrow::compute::partition(&batch.columns()[..1])?.ranges() {
        if let Some(deleted) = loaded.get_mut(urls.value(run.start)) {
            deleted.extend(positions.values()[run].iter().map(|&position| position as u64));
        }
    }
    Ok(())
}

fn read_vector(
    source: &Source,
    file: FileId,
    range: Range<u64>,
    rows: u64,
) -> impl Future<Output = Result<RoaringTreemap>> + use<> {
    let storage = source.reader.storage.clone();
    async move {
        let damaged = || ErrorKind::Corrupt.with(format!("a deletion vector in {file} is damaged"));
        let decode = |blob: bytes::Bytes| {
            vector::decode(&blob).filter(|positions| positions.len() == rows).ok_or_else(damaged)
        };
        storage.read_file_checked(&file, range, &decode).await
    }
}
