//! Adds the columns that are kept in folders' names to a Parquet file.
//!
//! Hive, Spark and pyarrow leave them out of the files. Iceberg wants them in, so they are added to
//! each file on its way. If nothing else is wrong with the file, its own pages are copied as they are.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use bytes::Bytes;
use crossdock_datafile::ChecksumWriter;
use crossdock_plan::BATCH_ROWS;
use parquet::arrow::ArrowWriter;
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::ChunkReader;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type;

/// Writes `file` with `values` beside each of its rows, and without its writer's notes on its schema.
pub fn widen(
    file: &File,
    footer: &ParquetMetaData,
    values: &RecordBatch,
    output: impl Write + Send,
) -> Result<()> {
    let groups = footer.row_groups().iter().filter(|group| group.num_rows() > 0);
    let added = repeated(values, groups.clone())?;
    let added_footer = ParquetMetaDataReader::new().parse_and_finish(&added)?;
    let fields = [footer, &added_footer].map(|footer| footer.file_metadata().schema().get_fields()).concat();
    let schema = Type::group_type_builder("schema").with_fields(fields).build()?;
    let mut writer =
        SerializedFileWriter::new(ChecksumWriter::new(output), Arc::new(schema), Default::default())?;
    for (group, added_group) in groups.zip(added_footer.row_groups()) {
        let mut wide = writer.next_row_group()?;
        copy_columns(file, group, &mut wide)?;
        copy_columns(&added, added_group, &mut wide)?;
        wide.close()?;
    }
    writer.finish()?;
    Ok(writer.inner_mut().finish()?)
}

/// A Parquet file that repeats one row, in row groups of the same sizes as `groups`. It is tiny.
fn repeated<'a>(row: &RecordBatch, groups: impl Iterator<Item = &'a RowGroupMetaData>) -> Result<Bytes> {
    let batch = take_record_batch(row, &UInt32Array::from_value(0, BATCH_ROWS))?;
    let properties = WriterProperties::builder().set_max_row_group_row_count(None).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), row.schema(), Some(properties))?;
    for rows in groups.map(|group| group.num_rows() as usize) {
        for start in (0..rows).step_by(BATCH_ROWS) {
            writer.write(&batch.slice(0, BATCH_ROWS.min(rows - start)))?;
        }
        writer.flush()?;
    }
    Ok(writer.into_inner()?.into())
}

fn copy_columns(
    file: &impl ChunkReader,
    from: &RowGroupMetaData,
    to: &mut SerializedRowGroupWriter<impl Write + Send>,
) -> Result<()> {
    for column in from.columns() {
        let chunk = ColumnCloseResult {
            bytes_written: column.compressed_size() as u64,
            rows_written: from.num_rows() as u64,
            metadata: column.clone(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        to.append_column(file, chunk)?;
    }
    Ok(())
}
