//! Works out the columns of a set of files, and roughly how many rows it has, from a sample of them.
//!
//! A file outside the sample may lack columns, which are then null. If it has another type for one, and its
//! values might not fit, reading it is an error.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::datatypes::{DataType, Field, FieldRef};
use crossdock_datafile::text::Sample;
use crossdock_datafile::text::infer::{JsonInference, places_among};
use crossdock_datafile::{Footer, check_column_count, may_be_exported_uuid, widens};
use crossdock_plan::{FileFormat, TextFormat, is_marked_as_uuid, marked_as_uuid, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::ListedFile;
use futures::{StreamExt, TryStreamExt, stream};

use super::options::{Given, is_tsv};
use crate::files::Files;
use crate::types::table_type;

const FOOTERS_SAMPLED: usize = 128;
/// Footers are kept only for estimates, so those beyond this are let go as soon as they are read.
const MAX_KEPT_FOOTER_BYTES: usize = 32 << 20;
/// A sample of text is far larger than a footer.
const TEXTS_SAMPLED: usize = 16;
const CONCURRENT_SAMPLES: usize = 128;

pub(super) struct Shape {
    pub columns: Vec<(String, DataType)>,
    /// The same columns as Parquet files describe them. Empty for text.
    pub fields: Vec<FieldRef>,
    pub format: FileFormat,
    /// Whether a file that is not compressed may be cut at any line break.
    pub has_one_line_records: bool,
    pub rows_per_byte: f64,
    /// Those of some sampled files, if they are Parquet.
    pub footers: Vec<Arc<Footer>>,
}

impl Shape {
    pub async fn of(
        files: &Files,
        listed: &[ListedFile],
        format: FileFormat,
        given: &Given,
        has_declared_columns: bool,
    ) -> Result<Self> {
        let usual_count = if format == FileFormat::Parquet { FOOTERS_SAMPLED } else { TEXTS_SAMPLED };
        // `union_by_name` finds the columns that a sample misses. Off because it costs a request for each
        // file before the first task, which was not timed. Turn it on if few files have some column. See
        // journal/data-in-place.md.
        let sampled =
            sample(listed, if given.flag("union_by_name", false)? { listed.len() } else { usual_count });
        match format {
            FileFormat::Parquet => Self::of_parquet(files, &sampled).await,
            FileFormat::Text(format) => {
                Self::of_text(files, &sampled, format, given, has_declared_columns).await
            }
        }
    }

    /// Whether a sampled file has a column of this name, in any case.
    pub fn has(&self, name: &str) -> bool {
        self.columns.iter().any(|(stored, _)| stored.eq_ignore_ascii_case(name))
    }

    pub async fn of_parquet(files: &Files, sampled: &[&ListedFile]) -> Result<Self> {
        let read_bytes = &AtomicUsize::new(0);
        let reads = sampled.iter().map(|&file| async move {
            let footer = files.reader.footer(&file.id).await.map_err(in_file(file))?;
            let is_kept = read_bytes.fetch_add(footer.memory_bytes(), Relaxed) < MAX_KEPT_FOOTER_BYTES;
            Ok::<_, Error>((file, footer.meant_fields(), footer.rows(), is_kept.then_some(footer)))
        });
        let mut reads = stream::iter(reads.collect::<Vec<_>>()).buffered(CONCURRENT_SAMPLES);
        let mut fields = Vec::new();
        let mut footers = Vec::new();
        let mut rows = 0;
        let mut bytes = 0;
        while let Some((file, found, file_rows, footer)) = reads.try_next().await? {
            merge_fields(&mut fields, &found).map_err(|error| error.context(&file.id))?;
            rows = file_rows.saturating_add(rows);
            bytes += file.id.bytes;
            if footers.len() < FOOTERS_SAMPLED {
                footers.extend(footer);
            }
        }
        let rows_per_byte = rows as f64 / bytes.max(1) as f64;
        Ok(Self {
            columns: columns_of(&fields)?,
            fields,
            format: FileFormat::Parquet,
            has_one_line_records: false,
            rows_per_byte,
            footers,
        })
    }

    async fn of_text(
        files: &Files,
        sampled: &[&ListedFile],
        mut format: TextFormat,
        given: &Given,
        has_declared_columns: bool,
    ) -> Result<Self> {
        let reads = sampled.iter().map(|&file| {
            let codec = format.codec_of(&file.id.url);
            async move {
                Ok::<_, Error>((
                    file,
                    Sample::read(&files.storage, &file.id, codec).await.map_err(in_file(file))?,
                ))
            }
        });
        let mut reads = stream::iter(reads.collect::<Vec<_>>()).buffered(TEXTS_SAMPLED);
        // `multiline` reads line breaks in quotes that come after the sample. Off because one task must then
        // read the whole file, which was not timed. Turn it on when a query's error asks for it. It has no
        // journal entry.
        let mut is_multiline = given.flag("multiline", false)?;
        let mut inferences = Vec::new();
        let mut objects = JsonInference::default();
        let mut lines = 0;
        let mut bytes = 0;
        while let Some((file, sample)) = reads.try_next().await? {
            match &mut format.csv {
                Some(dialect) => {
                    if inferences.is_empty() && given.text("delimiter").is_none() && !is_tsv(&file.id.url) {
                        dialect.delimiter = sample.likely_delimiter(dialect);
                    }
                    is_multiline |= dialect.escape.is_some()
                        | sample.infer_csv(dialect, &mut inferences).map_err(in_file(file))?;
                }
                None if sample.ends_within_first_line() && has_declared_columns => {}
                None => sample.infer_json(&mut objects).map_err(in_file(file))?,
            }
            lines += sample.lines();
            bytes += sample.stored_bytes;
            tokio::task::yield_now().await;
        }
        if let Some(dialect) = &mut format.csv {
            dialect.names = inferences.iter().map(|(name, _)| name.clone()).collect();
        }
        let mut columns = objects.members();
        if format.csv.is_none() && !has_declared_columns && given.flag("union_by_name", false)? {
            format.inferred_keys = Some(columns.iter().map(|(key, _)| key.clone()).collect());
        }
        columns.extend(inferences.into_iter().map(|(name, inference)| (name, inference.data_type())));
        check_column_count(columns.len())?;
        // `all_varchar` reads values that do not fit the inferred types, which is no gain to measure. Off
        // because every use then needs a cast. Turn it on for untidy files. It has no journal entry.
        if given.flag("all_varchar", false)? {
            columns
                .iter_mut()
                .filter(|(_, kind)| !kind.is_nested())
                .for_each(|(_, kind)| *kind = DataType::Utf8View);
        }
        Ok(Self {
            columns,
            fields: Vec::new(),
            format: FileFormat::Text(format),
            has_one_line_records: !is_multiline,
            rows_per_byte: lines as f64 / bytes.max(1) as f64,
            footers: Vec::new(),
        })
    }
}

/// Half are the newest files, where a new column shows first. The rest are spread evenly. All are in order of name.
fn sample(listed: &[ListedFile], count: usize) -> Vec<&ListedFile> {
    if listed.len() <= count {
        return listed.iter().collect();
    }
    let mut chosen: Vec<_> = (0..listed.len()).collect();
    chosen.sort_by_key(|&index| std::cmp::Reverse((listed[index].modified, index)));
    chosen.truncate(count / 2);
    chosen.extend((0..count / 2).map(|step| step * (listed.len() - 1) / (count / 2 - 1)));
    chosen.sort_unstable();
    chosen.dedup();
    chosen.into_iter().map(|index| &listed[index]).collect()
}

fn in_file(file: &ListedFile) -> impl Fn(Error) -> Error {
    |error| error.context(format_args!("cannot read {}", file.id))
}

fn columns_of(fields: &[FieldRef]) -> Result<Vec<(String, DataType)>> {
    let column = |field: &FieldRef| {
        let data_type = table_type(field.data_type());
        Ok((
            field.name().clone(),
            data_type.map_err(|error| error.context(format_args!("column \"{}\"", field.name())))?,
        ))
    };
    fields.iter().map(column).collect()
}

/// Matches fields by name. New ones come last.
fn merge_fields(known: &mut Vec<FieldRef>, found: &[FieldRef]) -> Result<()> {
    check_column_count(known.len().max(found.len()))?;
    let names = |fields: &[FieldRef]| fields.iter().map(|field| field.name().clone()).collect::<Vec<_>>();
    for (field, place) in found.iter().zip(places_among(&names(found), &names(known))) {
        match place {
            Some(place) => {
                let merged = merged(&known[place], field);
                known[place] =
                    merged.map_err(|error| error.context(format_args!("column \"{}\"", field.name())))?;
            }
            None => known.push(field.clone()),
        }
    }
    Ok(())
}

/// A type for the values of two different plain ones.
fn common_type(left: &DataType, right: &DataType) -> Result<DataType> {
    let [left, right] = [table_type(left)?, table_type(right)?];
    let holds_both = |wider: &&DataType| widens(&left, wider) && widens(&right, wider);
    let common = [&left, &right, &DataType::Float64].into_iter().find(holds_both).cloned();
    common.ok_or_else(|| {
        let message = format!("it is {} here, and {} in another file", type_name(&right), type_name(&left));
        ErrorKind::TypeMismatch.with(message)
    })
}

fn merged(left: &FieldRef, right: &FieldRef) -> Result<FieldRef> {
    let data_type = match (left.data_type(), right.data_type()) {
        (one, other) if one == other => one.clone(),
        (DataType::Null, only) | (only, DataType::Null) => only.clone(),
        (_, exported) if is_marked_as_uuid(left) && may_be_exported_uuid(exported) => DataType::BinaryView,
        (exported, _) if is_marked_as_uuid(right) && may_be_exported_uuid(exported) => DataType::BinaryView,
        (DataType::List(one), DataType::List(other)) => DataType::List(merged(one, other)?),
        (DataType::Map(one, sorted), DataType::Map(other, _)) => DataType::Map(merged(one, other)?, *sorted),
        (DataType::Struct(one), DataType::Struct(other)) => {
            let mut members = one.to_vec();
            merge_fields(&mut members, other)?;
            DataType::Struct(members.into())
        }
        (one, other) => common_type(one, other)?,
    };
    let field = Field::new(left.name(), data_type, true);
    Ok(Arc::new(if is_marked_as_uuid(left) || is_marked_as_uuid(right) {
        marked_as_uuid(field)
    } else {
        field
    }))
}
