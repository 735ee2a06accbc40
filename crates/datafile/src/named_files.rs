//! Finds out which data files a position delete file names, from its rows and not from anyone's statistics.
//!
//! The coordinator does this for hundreds of files at once, outside any query's budget. So it fetches only the column of
//! paths, which nearly always shrinks to a few kilobytes, and the larger ones take turns.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::{cast, max_string_view, min_string_view};
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_plan::DeleteFile;
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use tokio::sync::Semaphore;

use crate::{Footer, Reader};

const SMALL_SPAN_BYTES: u64 = 256 << 10;
const LARGEST_SPAN_BYTES: u64 = 256 << 20;
/// What all spans that are not small may hold together. One that is larger still is read alone.
const SHARED_BYTES: u32 = 32 << 20;
static SHARED_MEMORY: Semaphore = Semaphore::const_new(SHARED_BYTES as usize);

type UrlRange = Option<(Arc<str>, Arc<str>)>;

/// The paths of some consecutive row groups, which are fetched by one request.
struct Span {
    groups: Range<usize>,
    bytes: Range<u64>,
}

impl Reader {
    /// The least and the greatest URL in a position delete file. `None` if it has no rows.
    pub async fn range_of_named_files(&self, file: &FileId) -> Result<UrlRange> {
        let footer = self.footer(file).await?;
        let leaf = leaf_of_paths(&footer).ok_or_else(unreadable)?;
        let mut range = None;
        for Span { groups, bytes } in spans_of(&footer, leaf).ok_or_else(unreadable)? {
            let length = bytes.end - bytes.start;
            let permit = match length > SMALL_SPAN_BYTES {
                true => SHARED_MEMORY.acquire_many(SHARED_BYTES.min(length as u32)).await.ok(),
                false => None,
            };
            let fetched = Fetched { start: bytes.start, bytes: self.storage.read_file(file, bytes).await? };
            let footer = footer.clone();
            let widened = tokio::task::spawn_blocking(move || {
                let _permit = permit;
                widen(range, &footer, leaf, groups, fetched)
            });
            range = widened.await.map_err(|_| unreadable())??;
        }
        Ok(range)
    }
}

fn leaf_of_paths(footer: &Footer) -> Option<usize> {
    let field = footer.locate(&DeleteFile::position_columns()[0])?;
    let schema = footer.arrow.parquet_schema();
    (0..schema.num_columns()).find(|&leaf| schema.get_column_root_idx(leaf) == field)
}

fn spans_of(footer: &Footer, leaf: usize) -> Option<Vec<Span>> {
    let mut spans: Vec<Span> = Vec::new();
    for (number, group) in footer.arrow.metadata().row_groups().iter().enumerate() {
        let chunk = group.columns().get(leaf)?;
        let start = u64::try_from(chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset())).ok()?;
        let length = u64::try_from(chunk.compressed_size()).ok().filter(|&it| it <= LARGEST_SPAN_BYTES)?;
        let end = start + length;
        match spans.last_mut() {
            Some(last) if last.bytes.end <= start && end - last.bytes.start <= SMALL_SPAN_BYTES => {
                last.groups.end += 1;
                last.bytes.end = end;
            }
            _ => spans.push(Span { groups: number..number + 1, bytes: start..end }),
        }
    }
    Some(spans)
}

fn widen(
    mut range: UrlRange,
    footer: &Footer,
    leaf: usize,
    groups: Range<usize>,
    fetched: Fetched,
) -> Result<UrlRange> {
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(fetched, footer.arrow.clone())
        .with_projection(ProjectionMask::leaves(footer.arrow.parquet_schema(), [leaf]))
        .with_row_groups(groups.collect());
    for batch in builder.build().map_err(|_| unreadable())? {
        let urls = cast(batch?.column(0), &DataType::Utf8View)?;
        let urls = urls.as_string_view();
        if let Some((least, greatest)) = min_string_view(urls).zip(max_string_view(urls)) {
            let (first, last) = range.as_ref().map_or((least, greatest), |(first, last)| (first, last));
            range = Some((first.min(least).into(), last.max(greatest).into()));
        }
    }
    Ok(range)
}

fn unreadable() -> Error {
    ErrorKind::Corrupt.with("a position delete file has no readable paths")
}

/// The bytes of a file from `start` on.
struct Fetched {
    start: u64,
    bytes: Bytes,
}

impl Fetched {
    fn offset_of(&self, position: u64) -> Result<u64, ParquetError> {
        position
            .checked_sub(self.start)
            .ok_or_else(|| ParquetError::EOF("a page lies before its column".into()))
    }
}

impl Length for Fetched {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Fetched {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, position: u64) -> Result<Self::T, ParquetError> {
        self.bytes.get_read(self.offset_of(position)?)
    }

    fn get_bytes(&self, position: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.bytes.get_bytes(self.offset_of(position)?, length)
    }
}
