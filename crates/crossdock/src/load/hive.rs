//! Columns that are kept in folders' names, as in `trips/year=2024/part-0.parquet`.
//!
//! Hive, Spark and pyarrow leave them out of the files. Iceberg wants them in, so they are added to
//! each file on its way. The file's own pages are copied as they are, and never encoded again.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, RecordBatch, StringViewArray, UInt32Array};
use arrow::compute::take_record_batch;
use bytes::Bytes;
use crossdock_catalog::hive;
pub use crossdock_catalog::hive::Key;
use crossdock_datafile::ChecksumWriter;
use crossdock_expression::cast;
use crossdock_plan::{BATCH_ROWS, TableColumn};
use parquet::arrow::ArrowWriter;
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::ChunkReader;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type;

use crossdock_datafile::text::infer;

pub fn keys_of(path: &Path) -> Vec<Key> {
    hive::keys_of(&path.to_string_lossy())
}

/// For a new table: the first file's keys, each of the first type that holds its values in all the files.
pub fn infer_columns(paths: &[impl AsRef<Path>]) -> Vec<TableColumn> {
    let keys: Vec<_> = paths.iter().map(|path| keys_of(path.as_ref())).collect();
    let column = |first: &Key| {
        let values = keys.iter().flatten().filter(|key| key.name == first.name).map(|key| key.value.as_str());
        TableColumn::new(0, &first.name, infer::type_of_all(values))
    };
    keys.first().into_iter().flatten().map(column).collect()
}

/// One row, of the keys that are among `columns` and that the file lacks. `None` if there are none.
pub fn missing_values(
    path: &Path,
    footer: &ParquetMetaData,
    columns: &[TableColumn],
) -> Result<Option<RecordBatch>> {
    let stored = footer.file_metadata().schema().get_fields();
    let mut values = Vec::new();
    for Key { name, value } in keys_of(path) {
        if let Some(column) = columns.iter().find(|column| column.name.eq_ignore_ascii_case(&name))
            && !stored.iter().any(|field| field.name().eq_ignore_ascii_case(&name))
        {
            let text: ArrayRef =
                Arc::new(StringViewArray::from(vec![Some(&*value).filter(|text| !text.is_empty())]));
            let typed =
                cast(&text, &column.data_type).with_context(|| format!("the folder {name}={value}"))?;
            values.push((&column.name, typed, true));
        }
    }
    Ok((!values.is_empty()).then(|| RecordBatch::try_from_iter_with_nullable(values)).transpose()?)
}

/// Writes `file` with `values` beside each of its rows.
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
    // Spark's notes say which calendar its dates are in. Any note of a schema would now be wrong.
    let mut notes = footer.file_metadata().key_value_metadata().cloned().unwrap_or_default();
    notes.retain(|note| note.key.starts_with("org.apache.spark.") && !note.key.ends_with("row.metadata"));
    let properties = WriterProperties::builder().set_key_value_metadata(Some(notes)).build();
    let mut writer =
        SerializedFileWriter::new(ChecksumWriter::new(output), Arc::new(schema), Arc::new(properties))?;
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
