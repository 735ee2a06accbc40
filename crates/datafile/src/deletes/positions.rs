//! Rows that are deleted by their position in a file: by position delete files, or by a deletion vector.
//!
//! The deletes of several data files are fetched together, so that a scan of small files does not wait
//! for the store once for each of them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use crossdock_plan::{BinaryOperator, DeleteFile, Expression, FileSplit, TableColumn};
use crossdock_protocol::{ErrorKind, FileId, Result};
use datafusion_common::ScalarValue;
use roaring::RoaringTreemap;

use super::Source;
use crate::memory::Held;

const DATA_FILES_AT_ONCE: usize = 16;
/// Comes after the length, at the start of a deletion vector.
const VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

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
                    _ => {}
                }
            }
        }
        let lists = lists
            .into_iter()
            .map(|(file, file_rows)| FileSplit { file_rows, ..FileSplit::whole(file.clone(), 0) })
            .collect();
        let columns = [
            TableColumn::new(DeleteFile::PATH_FIELD_ID, "file_path", DataType::Utf8View),
            TableColumn::new(DeleteFile::POSITION_FIELD_ID, "pos", DataType::Int64),
        ];
        for batch in source.scan(&columns, names_any_of(files), lists)? {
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
            decode_vector(&blob).filter(|positions| positions.len() == rows).ok_or_else(damaged)
        };
        storage.read_file_checked(&file, range, &decode).await
    }
}

/// A length, the magic number, a Roaring bitmap and a CRC. The length and the CRC cover the two in the middle.
fn decode_vector(blob: &[u8]) -> Option<RoaringTreemap> {
    let (length, rest) = blob.split_first_chunk()?;
    let (body, checksum) = rest.split_last_chunk()?;
    if u32::from_be_bytes(*length) as usize != body.len()
        || u32::from_be_bytes(*checksum) != crc32fast::hash(body)
    {
        return None;
    }
    RoaringTreemap::deserialize_from(body.strip_prefix(&VECTOR_MAGIC)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_vector_with_any_bit_flipped_or_any_end_cut_is_refused() {
        let positions = RoaringTreemap::from_iter([0, 7, 70_000, 5 << 32]);
        let mut body = VECTOR_MAGIC.to_vec();
        positions.serialize_into(&mut body).unwrap();
        let blob =
            [&(body.len() as u32).to_be_bytes()[..], &body, &crc32fast::hash(&body).to_be_bytes()].concat();
        assert_eq!(decode_vector(&blob), Some(positions));
        for bit in 0..blob.len() * 8 {
            let mut flipped = blob.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_vector(&flipped), None);
            assert_eq!(decode_vector(&blob[..bit / 8]), None);
        }
    }
}
