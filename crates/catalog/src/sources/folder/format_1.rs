//! Finds the options and columns under which files are read as the build of catalog format 1 read them. The upgrade
//! writes them into stored queries, so the readers need no rule for that build.
//!
//! - JSON had each object's keys sorted by name, and no types but `boolean`, `bigint`, `double precision` and `text`.
//! - CSV had a header unless an option denied it, and declared columns went by place whatever the header said.
//! - Parquet's columns had the types that they are stored as, and times lost their nanoseconds.
//!
//! A set with declared columns no longer follows its files, so they are declared only where the readings differ.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use crossdock_datafile::text::Sample;
use crossdock_expression::json::{self, Kind};
use crossdock_plan::{FileFormat, FileSet, NUMERIC, TableColumn, TextFormat, has_instants};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::ListedFile;
use crossdock_table_format::files::Files;

use super::options::{Given, format_to_read};
use super::shape::{Shape, sampled_files};
use super::{Folder, OPTIONS};
use crate::Transaction;

/// What to add to the call that names a set of files.
#[derive(Default)]
pub struct Format1Reading {
    pub options: Vec<(&'static str, String)>,
    pub columns: Vec<(String, DataType)>,
}

impl Transaction {
    /// Fails with [`ErrorKind::Unsupported`] if no call gives that reading.
    pub async fn format_1_reading(&self, set: &Arc<FileSet>) -> Result<Format1Reading> {
        let given = Given::check(&set.options, OPTIONS)?;
        let folder = Folder::new(&self.catalog, set.clone(), true, None);
        let (files, listed) = folder.list(None, &self.observations()).await?;
        let first = &listed[0].id.url;
        let format = given.format(format_to_read(first).unwrap_or("parquet"), first)?;
        let sampled = sampled_files(&listed, &format, &given)?;
        let mut reading = Format1Reading::default();
        match &format {
            FileFormat::Text(text) if text.csv.is_some() => {
                reading.options = csv_options(&files, &sampled, text.clone(), set).await?;
            }
            _ if !set.columns.is_empty() => {}
            FileFormat::Text(text) => {
                let shape = Shape::of(&files, &listed, format.clone(), &given, false).await?;
                let then = json_columns(&files, &sampled, text, given.flag("all_varchar", false)?).await?;
                let now: Vec<_> =
                    shape.columns.into_iter().map(|column| (column.name, column.data_type)).collect();
                if then != now {
                    reading.columns = then;
                }
            }
            _ => reading.columns = parquet_columns(&Shape::of_parquet(&files, &sampled, false).await?),
        }
        Ok(reading)
    }
}

async fn csv_options(
    files: &Files,
    sampled: &[&ListedFile],
    mut format: TextFormat,
    set: &FileSet,
) -> Result<Vec<(&'static str, String)>> {
    if !format.csv.as_mut().is_some_and(|dialect| *dialect.has_header.get_or_insert(true)) {
        return Ok(Vec::new());
    }
    let mut header_lines = BTreeSet::new();
    let mut has_moved_name = false;
    for file in sampled.iter().filter(|_| !set.columns.is_empty()) {
        let layout = Sample::read(&files.storage, &file.id, &format).await?.layout(&format);
        let Some(layout) = layout.filter(|layout| !layout.names.is_empty()) else { continue };
        header_lines.extend(layout.first_row.lines);
        let place_of = |name: &str| layout.names.iter().position(|own| own.eq_ignore_ascii_case(name));
        let keys = super::hive::keys_of(&file.id.url, 0);
        let is_field = |name: &&String| place_of(name).is_some() || keys.iter().all(|key| key.name != **name);
        let mut fields = set.columns.iter().map(|(name, _)| name).filter(is_field).enumerate();
        has_moved_name |= fields.any(|(place, name)| place_of(name).is_some_and(|found| found != place));
    }
    match Vec::from_iter(header_lines)[..] {
        _ if !has_moved_name => Ok(vec![("header", "true".to_owned())]),
        [lines] => Ok(vec![("header", "false".to_owned()), ("skip", lines.to_string())]),
        _ => {
            Err(ErrorKind::Unsupported
                .with("it declares its columns in another order than its files have them"))
        }
    }
}

async fn json_columns(
    files: &Files,
    sampled: &[&ListedFile],
    format: &TextFormat,
    is_all_text: bool,
) -> Result<Vec<(String, DataType)>> {
    let mut fields = Vec::new();
    let mut with_long_integers = BTreeSet::new();
    for file in sampled {
        let sample = Sample::read(&files.storage, &file.id, format).await?;
        // Format 1 could not read such a file, so it has no say.
        let Ok((schema, _)) = arrow::json::reader::infer_json_schema(sample.text(), None) else { continue };
        let mut found = schema.fields().to_vec();
        found.retain(|field| !matches!(field.data_type(), DataType::Struct(members) if members.is_empty()));
        merge_json(&mut fields, &found);
        let text = String::from_utf8_lossy(sample.text());
        text.lines().for_each(|line| find_long_integers(line.trim(), "", &mut with_long_integers));
    }
    let column = |field: &FieldRef| {
        let data_type = match is_all_text && !field.data_type().is_nested() {
            true => DataType::Utf8View,
            false => json_type(field.data_type(), &path_to(field.name(), ""), &with_long_integers),
        };
        (field.name().clone(), data_type)
    };
    Ok(fields.iter().map(column).collect())
}

fn path_to(key: &str, parent: &str) -> String {
    format!("{parent}\0{key}")
}

/// Collects the paths at which JSON has an integer that a double may not hold.
fn find_long_integers(value: &str, path: &str, found: &mut BTreeSet<String>) {
    let is_long = |integer: i128| integer.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
    match Kind::of(value) {
        Kind::Object => json::members(value)
            .for_each(|(key, member)| find_long_integers(member, &path_to(&key, path), found)),
        Kind::Array => json::elements(value).for_each(|element| find_long_integers(element, path, found)),
        _ => found.extend(value.parse().is_ok_and(is_long).then(|| path.to_owned())),
    }
}

fn json_type(inferred: &DataType, path: &str, with_long_integers: &BTreeSet<String>) -> DataType {
    let part = |field: &FieldRef, path: &str| {
        Field::clone(field).with_data_type(json_type(field.data_type(), path, with_long_integers))
    };
    match inferred {
        DataType::List(element) => DataType::List(part(element, path).into()),
        DataType::Struct(members) if !members.is_empty() => DataType::Struct(
            members.iter().map(|member| part(member, &path_to(member.name(), path))).collect(),
        ),
        // Format 1 rounded these, and a declared double refuses them.
        DataType::Float64 if with_long_integers.contains(path) => NUMERIC,
        DataType::Boolean | DataType::Int64 | DataType::Float64 => inferred.clone(),
        _ => DataType::Utf8View,
    }
}

/// Matches fields by name. New ones come last.
fn merge_json(known: &mut Vec<FieldRef>, found: &[FieldRef]) {
    for field in found {
        match known.iter_mut().find(|known| known.name() == field.name()) {
            Some(known) => *known = merged_json(known, field),
            None => known.push(field.clone()),
        }
    }
}

fn merged_json(left: &FieldRef, right: &FieldRef) -> FieldRef {
    let data_type = match (left.data_type(), right.data_type()) {
        (one, other) if one == other => one.clone(),
        (DataType::Null, only) | (only, DataType::Null) => only.clone(),
        (DataType::List(one), DataType::List(other)) => DataType::List(merged_json(one, other)),
        (DataType::Struct(one), DataType::Struct(other)) => {
            let mut members = one.to_vec();
            merge_json(&mut members, other);
            DataType::Struct(members.into())
        }
        (one, other) if one.is_numeric() && other.is_numeric() => DataType::Float64,
        _ => DataType::Utf8View,
    };
    Arc::new(Field::new(left.name(), data_type, true))
}

/// Returns none if every column is still read as it is stored.
fn parquet_columns(shape: &Shape) -> Vec<(String, DataType)> {
    let differs = |column| shape.footers.iter().any(|footer| !footer.is_inferred_as_stored(column));
    if !shape.columns.iter().any(differs) {
        return Vec::new();
    }
    let as_stored = |column: &TableColumn| {
        let mut stored =
            shape.footers.iter().filter_map(|footer| Some(&footer.fields()[footer.locate(column)?]));
        // Spark's 96-bit timestamps are the only instants to which a file's own schema gives no zone.
        let is_int96 = stored.next().is_some_and(|field| !has_instants(field.data_type()));
        let data_type = if is_int96 { without_zones(&column.data_type) } else { column.data_type.clone() };
        (column.name.clone(), data_type)
    };
    shape.columns.iter().map(as_stored).collect()
}

fn without_zones(data_type: &DataType) -> DataType {
    let part = |field: &FieldRef| Field::clone(field).with_data_type(without_zones(field.data_type()));
    match data_type {
        DataType::Timestamp(unit, _) => DataType::Timestamp(*unit, None),
        DataType::List(element) => DataType::List(part(element).into()),
        DataType::Map(entries, is_sorted) => DataType::Map(part(entries).into(), *is_sorted),
        DataType::Struct(members) => DataType::Struct(members.iter().map(part).collect()),
        other => other.clone(),
    }
}
