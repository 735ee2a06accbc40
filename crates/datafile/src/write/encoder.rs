//! Encodes rows as one Parquet file, with a CRC on every page and checksums over the whole.
//!
//! The `parquet` crate checks page CRCs but does not write them. It does hand over each page that
//! it has encoded, so the pages of a column are collected here, given their CRCs, and then appended.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use crossdock_plan::{BATCH_ROWS, is_marked_as_uuid};
use crossdock_protocol::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use parquet::arrow::arrow_writer::{
    ArrowColumnWriter, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
};
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::LogicalType;
use parquet::bloom_filter::Sbbf;
use parquet::column::page_store::{PageKey, PageStore, PageStoreArgs, PageStoreFactory};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, PageIndexPolicy, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use super::bloom::{BloomFilter, FILTER_BYTES, MAX_FILTERS};
use crate::ChecksumWriter;
use crate::footer::map_leaves;

const ROW_GROUP_ROWS: usize = 500_000;
const ROW_GROUP_BYTES: usize = 64 << 20;

/// Thrift's tag for a 32-bit integer whose field id is one more than the last.
const NEXT_INTEGER: u8 = 0x15;
/// How the header of a dictionary page begins.
const DICTIONARY_HEADER: [u8; 2] = [NEXT_INTEGER, 4];

pub struct ParquetWriter<W: Write + Send> {
    file: SerializedFileWriter<ChecksumWriter<W>>,
    schema: SchemaRef,
    factory: ArrowRowGroupWriterFactory,
    pages: Arc<PagesOfColumns>,
    /// One for each leaf of the row group that is being filled. Empty between row groups.
    columns: Vec<ArrowColumnWriter>,
    /// For some of those leaves, by their number.
    filters: HashMap<usize, BloomFilter>,
    group_rows: usize,
    /// The keys that the footer has been marked with.
    marks: HashSet<String>,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub(super) fn new(output: W, schema: SchemaRef, properties: WriterProperties) -> Result<Self> {
        let pages = Arc::new(PagesOfColumns::default());
        let options = ArrowWriterOptions::new()
            .with_properties(properties)
            .with_parquet_schema(parquet_schema(&schema).map_err(cannot_encode)?)
            .with_skip_arrow_metadata(true)
            .with_page_store_factory(pages.clone());
        let writer = ArrowWriter::try_new_with_options(ChecksumWriter::new(output), schema.clone(), options);
        let (file, factory) = writer.and_then(ArrowWriter::into_serialized_writer).map_err(cannot_encode)?;
        Ok(Self {
            file,
            schema,
            factory,
            pages,
            columns: Vec::new(),
            filters: HashMap::new(),
            group_rows: 0,
            marks: HashSet::new(),
        })
    }

    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let mut done = 0;
        while done < batch.num_rows() {
            let count = (batch.num_rows() - done).min(ROW_GROUP_ROWS - self.group_rows);
            self.add_to_group(&batch.slice(done, count)).map_err(cannot_encode)?;
            done += count;
            if self.group_rows == ROW_GROUP_ROWS || self.group_bytes() >= ROW_GROUP_BYTES {
                self.end_row_group()?;
            }
        }
        Ok(())
    }

    fn group_bytes(&self) -> usize {
        self.columns.iter().map(ArrowColumnWriter::get_estimated_total_bytes).sum()
    }

    /// Whether another batch might end the row group.
    pub(super) fn is_group_nearly_full(&self) -> bool {
        self.group_rows + 2 * BATCH_ROWS > ROW_GROUP_ROWS || self.group_bytes() > ROW_GROUP_BYTES / 4 * 3
    }

    /// Copies the row groups of a whole `file` that another such writer has made with the same schema.
    pub(super) fn append_file(&mut self, file: &Bytes) -> Result<()> {
        self.end_row_group()?;
        self.copy_groups(file).map_err(cannot_encode)
    }

    fn copy_groups(&mut self, file: &Bytes) -> Result<(), ParquetError> {
        let reader = ParquetMetaDataReader::new().with_page_index_policy(PageIndexPolicy::Optional);
        let metadata = reader.parse_and_finish(file)?;
        for mark in metadata.file_metadata().key_value_metadata().into_iter().flatten() {
            self.mark_footer(mark.key.clone());
        }
        let indexes = metadata.page_index();
        for (number, source) in metadata.row_groups().iter().enumerate() {
            let mut group = self.file.next_row_group()?;
            for (leaf, chunk) in source.columns().iter().enumerate() {
                let description = ColumnCloseResult {
                    bytes_written: chunk.compressed_size() as u64,
                    rows_written: source.num_rows() as u64,
                    metadata: chunk.clone(),
                    bloom_filter: Sbbf::read_from_column_chunk(chunk, file)?,
                    column_index: indexes.and_then(|indexes| indexes.column_index(number, leaf)).cloned(),
                    offset_index: indexes.and_then(|indexes| indexes.offset_index(number, leaf)).cloned(),
                };
                group.append_column(file, description)?;
            }
            group.close()?;
        }
        Ok(())
    }

    pub fn end_row_group(&mut self) -> Result<()> {
        self.append_group().map_err(cannot_encode)
    }

    /// Writes the footer. Nothing may be written afterwards.
    pub fn finish(&mut self) -> Result<()> {
        self.end_row_group()?;
        self.file.finish().map_err(cannot_encode)?;
        Ok(self.file.inner_mut().finish()?)
    }

    pub(super) fn mark_footer(&mut self, key: String) {
        if self.marks.insert(key.clone()) {
            self.file.append_key_value_metadata(KeyValue::new(key, true.to_string()));
        }
    }

    /// What the row group that is being filled takes.
    pub fn memory_bytes(&self) -> usize {
        self.columns.iter().map(ArrowColumnWriter::memory_size).sum::<usize>()
            + self.filters.len() * FILTER_BYTES
    }

    /// How many column chunks the footer will describe so far.
    pub fn chunks_written(&self) -> usize {
        let groups = self.file.flushed_row_groups();
        groups.len() * groups.first().map_or(0, |group| group.num_columns())
    }

    pub fn bytes_written(&self) -> usize {
        self.file.bytes_written()
    }

    pub fn output(&mut self) -> &mut W {
        self.file.inner_mut().output()
    }

    fn add_to_group(&mut self, batch: &RecordBatch) -> Result<(), ParquetError> {
        if self.columns.is_empty() {
            self.columns = self.factory.create_column_writers(self.file.flushed_row_groups().len())?;
        }
        let mut writers = self.columns.iter_mut().enumerate();
        for (field, column) in self.schema.fields().iter().zip(batch.columns()) {
            for (leaf, (number, writer)) in compute_leaves(field, column)?.iter().zip(&mut writers) {
                writer.write(leaf)?;
                if self.group_rows == 0 && self.filters.len() < MAX_FILTERS {
                    self.filters.extend(BloomFilter::for_column(column).map(|filter| (number, filter)));
                }
                if let Some(filter) = self.filters.get_mut(&number) {
                    filter.add(column);
                }
            }
        }
        self.group_rows += batch.num_rows();
        Ok(())
    }

    fn append_group(&mut self) -> Result<(), ParquetError> {
        if self.group_rows == 0 {
            return Ok(());
        }
        let rows = std::mem::take(&mut self.group_rows);
        let pages = std::mem::take(&mut *self.pages.0.lock());
        assert_eq!(pages.len(), self.columns.len(), "each leaf has its own pages");
        let mut group = self.file.next_row_group()?;
        for (number, (column, pages)) in self.columns.drain(..).zip(pages).enumerate() {
            let mut description = column.close()?.close().clone();
            description.bloom_filter = self.filters.remove(&number).and_then(|filter| filter.finish(rows));
            let pages = std::mem::take(&mut pages.0.lock().blobs);
            let (chunk, description) = with_page_crcs(pages, description)?;
            group.append_column(&chunk, description)?;
        }
        group.close().map(drop)
    }
}

/// Joins a chunk's pages, and moves the offsets in its description to suit their longer headers.
fn with_page_crcs(
    blobs: Vec<Bytes>,
    mut description: ColumnCloseResult,
) -> Result<(Bytes, ColumnCloseResult), ParquetError> {
    let mut pages: Vec<&[Bytes; 2]> = blobs.as_chunks().0.iter().collect();
    // The dictionary is encoded last, and stored first.
    pages.sort_by_key(|[header, _]| !header.starts_with(&DICTIONARY_HEADER));
    let original_bytes: usize = blobs.iter().map(Bytes::len).sum();
    let mut chunk = Vec::with_capacity(original_bytes + 6 * pages.len());
    let mut locations = description.offset_index.iter_mut().flat_map(|index| &mut index.page_locations);
    let mut dictionary_bytes = 0;
    for [header, body] in pages {
        let start = chunk.len();
        write_header_with_crc(header, crc32fast::hash(body), &mut chunk);
        chunk.extend_from_slice(body);
        if header.starts_with(&DICTIONARY_HEADER) {
            dictionary_bytes = chunk.len();
        } else if let Some(location) = locations.next() {
            location.offset = start as i64;
            location.compressed_page_size = (chunk.len() - start) as i32;
        }
    }
    let uncompressed_bytes = description.metadata.uncompressed_size() + (chunk.len() - original_bytes) as i64;
    description.bytes_written = chunk.len() as u64;
    description.metadata = (description.metadata.into_builder())
        .set_total_compressed_size(chunk.len() as i64)
        .set_total_uncompressed_size(uncompressed_bytes)
        .set_dictionary_page_offset((dictionary_bytes > 0).then_some(0))
        .set_data_page_offset(dictionary_bytes as i64)
        .build()?;
    Ok((chunk.into(), description))
}

/// The CRC is the header's fourth field, after three integers. A field's tag counts from the field before.
fn write_header_with_crc(header: &[u8], crc: u32, output: &mut Vec<u8>) {
    let mut position = 0;
    for _ in 0..3 {
        assert_eq!(header[position], NEXT_INTEGER, "a page's header begins with three integers");
        position += 2 + header[position + 1..].iter().take_while(|&&byte| byte >= 0x80).count();
    }
    output.extend_from_slice(&header[..position]);
    output.push(NEXT_INTEGER);
    let mut zigzag = crc << 1 ^ (crc as i32 >> 31) as u32;
    while zigzag >= 0x80 {
        output.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    output.push(zigzag as u8);
    output.push(header[position] - 0x10);
    output.extend_from_slice(&header[position + 1..]);
}

/// For each leaf of the row group that is being filled, in order.
#[derive(Debug, Default)]
struct PagesOfColumns(Mutex<Vec<SharedPages>>);

#[derive(Clone, Debug, Default)]
struct SharedPages(Arc<Mutex<Pages>>);

#[derive(Debug, Default)]
struct Pages {
    /// Each page's header, and then its body.
    blobs: Vec<Bytes>,
    bytes: usize,
}

impl PageStoreFactory for PagesOfColumns {
    fn create(&self, _: &PageStoreArgs<'_>) -> Result<Box<dyn PageStore>, ParquetError> {
        let pages = SharedPages::default();
        self.0.lock().push(pages.clone());
        Ok(Box::new(pages))
    }
}

impl PageStore for SharedPages {
    fn put(&mut self, blob: Bytes) -> Result<PageKey, ParquetError> {
        let mut pages = self.0.lock();
        pages.bytes += blob.len();
        pages.blobs.push(blob);
        Ok(PageKey::new(pages.blobs.len() as u64 - 1))
    }

    fn take(&mut self, key: PageKey) -> Result<Bytes, ParquetError> {
        let blob = self.0.lock().blobs.get(key.get() as usize).cloned();
        blob.ok_or_else(|| ParquetError::General("there is no such page".into()))
    }

    fn memory_size(&self) -> usize {
        self.0.lock().bytes
    }
}

/// The library gives no logical type to a UUID.
fn parquet_schema(schema: &Schema) -> parquet::errors::Result<SchemaDescriptor> {
    let mut are_uuids = Vec::new();
    map_leaves(schema.fields(), &mut |leaf| {
        are_uuids.push(is_marked_as_uuid(&leaf));
        leaf
    });
    let plain = ArrowSchemaConverter::new().convert(schema)?;
    if !are_uuids.contains(&true) {
        return Ok(plain);
    }
    with_uuids(&plain.root_schema_ptr(), &mut are_uuids.into_iter()).map(SchemaDescriptor::new)
}

/// `are_uuids` tells of each leaf in turn.
fn with_uuids(
    node: &TypePtr,
    are_uuids: &mut impl Iterator<Item = bool>,
) -> parquet::errors::Result<TypePtr> {
    let info = node.get_basic_info();
    let typed = if node.is_group() {
        let fields = node.get_fields().iter().map(|field| with_uuids(field, are_uuids));
        Type::GroupType { basic_info: info.clone(), fields: fields.collect::<Result<_, _>>()? }
    } else if are_uuids.next() == Some(true) {
        Type::primitive_type_builder(node.name(), node.get_physical_type())
            .with_length(16)
            .with_logical_type(Some(LogicalType::Uuid))
            .with_repetition(info.repetition())
            .with_id(info.has_id().then(|| info.id()))
            .build()?
    } else {
        return Ok(node.clone());
    };
    Ok(Arc::new(typed))
}

fn cannot_encode(error: ParquetError) -> Error {
    ErrorKind::InvalidArgument.with(format!("cannot write Parquet: {error}"))
}
