//! Decodes any column with the `parquet` crate, which holds one whole page of it at a time.

use std::io::Read;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter;
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use super::{Rows, converted, uneven};
use crate::fetch::{ChunkBytes, Fetcher};
use crate::memory::Held;

pub(crate) struct Decoder {
    batches: ParquetRecordBatchReader,
    source: Source,
    data_type: DataType,
    next_row: usize,
}

impl Decoder {
    pub fn open(fetcher: &Fetcher, field: usize, data_type: &DataType, batch_rows: usize) -> Result<Self> {
        let footer = fetcher.footer;
        let leaves = footer.chunks(fetcher.group, field).iter().map(|chunk| {
            let expansion = chunk.uncompressed_size() as f64 / chunk.compressed_size() as f64;
            Ok(Leaf { bytes: fetcher.open(chunk)?, expansion, page: fetcher.memory.hold(0)? })
        });
        let source =
            Source(Arc::new(Mutex::new(Leaves { leaves: leaves.collect::<Result<_>>()?, failure: None })));
        let batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata(source.clone(), footer.arrow.clone())
                .with_row_groups(vec![fetcher.group])
                .with_projection(ProjectionMask::roots(footer.arrow.parquet_schema(), [field]))
                .with_batch_size(batch_rows)
                .build()
                .map_err(|error| source.explain(&error))?;
        Ok(Self { batches, source, data_type: data_type.clone(), next_row: 0 })
    }

    pub fn read(&mut self, rows: &Rows) -> Result<ArrayRef> {
        let mut array = self.next()?;
        while self.next_row <= rows.first {
            array = self.next()?;
        }
        if (array.len(), self.next_row) != (rows.count, rows.first + rows.count) {
            return Err(uneven());
        }
        if let Some(wanted) = &rows.wanted {
            array = filter(&array, &BooleanArray::from(wanted.clone()))?;
        }
        converted(array, &self.data_type)
    }

    fn next(&mut self) -> Result<ArrayRef> {
        let batch = self.batches.next().ok_or_else(uneven)?.map_err(|error| self.source.explain(&error))?;
        self.next_row += batch.num_rows();
        Ok(batch.column(0).clone())
    }
}

/// The file, as far as the `parquet` crate can see it.
#[derive(Clone)]
struct Source(Arc<Mutex<Leaves>>);

struct Leaves {
    leaves: Vec<Leaf>,
    /// The `parquet` crate turns errors into text, so ours wait here to keep their kind.
    failure: Option<Error>,
}

struct Leaf {
    bytes: ChunkBytes,
    /// How much larger a page is once decompressed.
    expansion: f64,
    page: Held,
}

struct SourceReader {
    source: Source,
    position: u64,
}

impl Source {
    fn at<T>(&self, position: u64, read: impl FnOnce(&mut Leaf) -> Result<T>) -> Result<T, ParquetError> {
        let Leaves { leaves, failure } = &mut *self.0.lock();
        let leaf = leaves.iter_mut().find(|leaf| leaf.bytes.range().contains(&position));
        let leaf = leaf.ok_or_else(|| ParquetError::EOF("a page lies outside its column".into()))?;
        leaf.bytes.seek(position);
        read(leaf).map_err(|error| ParquetError::General(failure.insert(error).to_string()))
    }

    fn explain(&self, error: &dyn std::error::Error) -> Error {
        self.0.lock().failure.take().unwrap_or_else(|| ErrorKind::Corrupt.with(error.to_string()))
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        u64::MAX
    }
}

impl ChunkReader for Source {
    type T = SourceReader;

    fn get_read(&self, position: u64) -> Result<SourceReader, ParquetError> {
        Ok(SourceReader { source: self.clone(), position })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        self.at(start, |leaf| {
            leaf.page.grow_to((length as f64 * leaf.expansion) as usize)?;
            leaf.bytes.take(length)
        })
    }
}

impl Read for SourceReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let bytes = self.source.at(self.position, |leaf| leaf.bytes.take_some(buffer.len()))?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }
}
