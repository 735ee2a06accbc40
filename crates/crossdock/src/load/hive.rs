//! Columns that are kept in folders' names, as in `trips/year=2024/part-0.parquet`.
//!
//! Hive, Spark and pyarrow leave them out of the files. Iceberg wants them in, so they are added to
//! each file on its way. If nothing else is wrong with the file, its own pages are copied as they are.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use bytes::Bytes;
use crossdock_catalog::hive::{self, Key};
use crossdock_datafile::text::{Conversion, infer};
use crossdock_datafile::{ChecksumWriter, as_stored};
use crossdock_plan::{BATCH_ROWS, TableColumn};
use parquet::arrow::ArrowWriter;
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::ChunkReader;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type;

/// What the folders of a load's files say of their rows.
#[derive(Clone)]
pub struct Folders {
    /// See [`hive::shared_depth`].
    shared_depth: usize,
    /// The columns that a new table gets from folders. A file that lies in no folder for one of them has a null there.
    columns: Vec<TableColumn>,
}

impl Folders {
    pub fn below(named: &[PathBuf]) -> Self {
        let named: Vec<_> = named.iter().map(|path| path.to_string_lossy()).collect();
        Self { shared_depth: hive::shared_depth(&named), columns: Vec::new() }
    }

    /// For a new table: the keys of all the files, each of the first type that holds all its values.
    pub fn with_columns_of<'a>(self, paths: impl Iterator<Item = &'a Path>) -> Self {
        let mut found: Vec<(String, infer::Inference)> = Vec::new();
        for Key { name, value } in paths.flat_map(|path| self.keys_of(path)) {
            let known = found.iter().position(|(known, _)| known.eq_ignore_ascii_case(&name));
            let place = known.unwrap_or(found.len());
            found.extend(known.is_none().then(|| (name, Default::default())));
            found[place].1.see(&value.unwrap_or_default());
        }
        let columns = found.into_iter().map(|(name, values)| TableColumn::new(0, name, values.data_type()));
        Self { columns: columns.collect(), ..self }
    }

    /// Adds those that the files do not hold themselves.
    pub fn add_columns_to(&self, columns: &mut Vec<TableColumn>) {
        for column in &self.columns {
            if !columns.iter().any(|known| known.name.eq_ignore_ascii_case(&column.name)) {
                columns.push(column.clone());
            }
        }
    }

    /// What the folders of `path` give for a column that the file lacks. `None` if the column is not theirs to give.
    pub fn key_for(&self, path: &Path, column: &TableColumn) -> Option<Key> {
        let is_its_name = |name: &str| name.eq_ignore_ascii_case(&column.name);
        let null = || Key { name: column.name.clone(), value: None };
        let found = self.keys_of(path).into_iter().rfind(|key| is_its_name(&key.name));
        found.or_else(|| self.columns.iter().any(|own| is_its_name(&own.name)).then(null))
    }

    fn keys_of(&self, path: &Path) -> Vec<Key> {
        hive::keys_of(&path.to_string_lossy(), self.shared_depth)
    }
}

/// The one value that `key` gives to `column`, as it is stored.
pub fn value_of(key: &Key, column: &TableColumn) -> Result<ArrayRef> {
    let value =
        hive::values_of([Some(key)].into_iter(), &column.input_type(), Conversion::into_column(column));
    let folder = || format!("the folder {}={}", key.name, key.value.as_deref().unwrap_or_default());
    value.and_then(|value| as_stored(&value, column)).with_context(folder)
}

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
