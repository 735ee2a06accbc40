//! Columns whose stored values cannot be taken as they are, and are checked as they are read.
//!
//! - `crossdock load` once stored the text of a UUID in place of its 16 bytes, and any text as JSON. Tables still hold
//!   such files.
//! - Other Iceberg tools take `json`, `jsonb` and `char(n)` for plain strings, and write whatever they are given.
//!   Our rewrites keep such text as it is, and name its columns in the new file's footer.
//! - A file in a folder such as `day=1` may hold a column `day` of its own, with other values.
//! - A file in place may hold local times where its column is a `timestamptz`. The decoders convert those.
//! - A file in place may hold longer texts or finer times than its column was declared with.
//! - A file in place may hold a type that is [refused](super::unsupported).
//!
//! The file's bounds and indexes describe what is stored, so they are not used for such a column.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Scalar, StringViewArray};
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::DataType;
use crossdock_expression::{cast, refuse_invalid_values, shown, within};
use crossdock_plan::{Extension, TableColumn, TypeModifier, has_part};
use crossdock_protocol::{Error, ErrorKind, Result};

use crate::Footer;
use crate::write::{foreign_text_key, normalized_text, with_normalized_parts, without_padding};

const UUID_BYTES: usize = 16;

impl Footer {
    /// Whether the values of `field` must go through [`validated`] to become those of `column`.
    pub(crate) fn needs_validation(&self, field: usize, column: &TableColumn) -> bool {
        // Statements write checksums and field ids. Other tools leave out the first, and earlier loads the second.
        // A column without an id may be declared as anything, whoever wrote the file.
        let is_unchecked = || {
            self.checksums.is_none()
                || self.field_id(field).is_none()
                || column.field_id < 0
                || self.has_foreign_text(field)
        };
        match column.extension() {
            _ if self.unsupported_type(field, column).is_some() || has_declared_limit(column) => true,
            Some(Extension::Uuid) => {
                *self.fields()[field].data_type() != DataType::FixedSizeBinary(UUID_BYTES as i32)
            }
            Some(Extension::Json | Extension::Jsonb | Extension::TimeTz) => is_unchecked(),
            Some(Extension::Char(_) | Extension::Varchar | Extension::Numeric(_)) | None => {
                column.folder_value().is_some()
                    || self.checksums.is_none() && has_times(column)
                    || (column.drops_padding() || column.has_normalized_parts()) && is_unchecked()
                    || column.scan.zone_of_local_times.is_some() && self.has_local_times(field)
            }
        }
    }

    fn has_foreign_text(&self, field: usize) -> bool {
        let mut notes = self.arrow.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        notes.any(|note| note.key == foreign_text_key(field))
    }

    /// Timestamps of 96 bits name no zone either, but are instants.
    pub(super) fn has_local_times(&self, field: usize) -> bool {
        let is_local = |part: &DataType| matches!(part, DataType::Timestamp(_, None));
        has_part(self.fields()[field].data_type(), &is_local) && !self.has_int96(field)
    }
}

/// The length or the precision that a column of files in place was declared with.
fn declared_limit(column: &TableColumn) -> Option<TypeModifier> {
    column.sql_type.modifier.filter(|modifier| column.field_id < 0 && !modifier.holds(None))
}

fn has_declared_limit(column: &TableColumn) -> bool {
    declared_limit(column).is_some() || column.children.iter().any(has_declared_limit)
}

/// Fails if a table would refuse or change a part of `values` for its limit. Only the padding of a `char(n)` means nothing.
pub(crate) fn check_declared_limit(values: &ArrayRef, column: &TableColumn) -> Result<()> {
    for (place, child) in column.children.iter().enumerate().filter(|(_, child)| has_declared_limit(child)) {
        let part = match values.data_type() {
            DataType::List(_) => values.as_list::<i32>().values(),
            DataType::Map(..) => values.as_map().entries().column(place),
            _ => values.as_struct().column(place),
        };
        check_declared_limit(part, child)?;
    }
    let Some(limit) = declared_limit(column) else { return Ok(()) };
    let values = cast(values, &column.input_type())?;
    let fitted = within(&values, limit)?;
    if *fitted == *values || matches!(column.sql_type.string_kind(), Some(Extension::Char(_))) {
        return Ok(());
    }
    let kind = if column.sql_type.rounds_seconds() { ErrorKind::InvalidText } else { ErrorKind::TextTooLong };
    Err(kind.with(format!("a value would have to be cut to fit {}", column.sql_type)))
}

/// Fails if the value that a file's folder gives to `column` must not be read.
pub(super) fn check_folder(column: &TableColumn) -> Result<()> {
    let Some(value) = &column.initial_default else { return Ok(()) };
    let text = value.0.try_as_str().flatten();
    if let Some(merged) = column.scan.merged_folders.iter().find(|merged| Some(merged.as_str()) == text) {
        return Err(merged_folder(&column.name, merged));
    }
    check_declared_limit(&value.0.to_array()?, column)
        .map_err(|error| error.context(format_args!("the folder {} of column \"{}\"", value.0, column.name)))
}

pub fn merged_folder(name: &str, value: &str) -> Error {
    ErrorKind::BadFile
        .with(format!(
            "the folder {name}={value} has escapes that are not valid, and would give the value of another"
        ))
        .with_hint("Rename it, or read the two folders apart.")
}

/// Some writers store durations as times, which may then lie outside the day.
fn has_times(column: &TableColumn) -> bool {
    has_part(&column.data_type, &|part| matches!(part, DataType::Time64(_)))
}

/// `is_text` says that the file has strings, so that none is a UUID's bytes.
pub(super) fn validated(values: ArrayRef, column: &TableColumn, is_text: bool) -> Result<ArrayRef> {
    check_declared_limit(&values, column)
        .map_err(|error| error.context(format_args!("column \"{}\"", column.name)))?;
    if has_times(column) {
        refuse_invalid_values(&values)
            .map_err(|error| error.context(format_args!("column \"{}\"", column.name)))?;
    }
    let mend_the_row = "UPDATE or DELETE its row, by way of other columns.";
    let (stored, hint) = match column.extension().filter(|extension| !extension.is_string()) {
        Some(Extension::Uuid) => (parsed_uuids(&values, is_text), mend_the_row),
        Some(extension) => {
            (normalized_text(&values, extension), "To read it as it is, change the column's type to text.")
        }
        None if column.has_normalized_parts() => (with_normalized_parts(&values), mend_the_row),
        None => {
            let values = if column.drops_padding() { without_padding(&values) } else { values };
            return check_against_folder(&values, column).map(|()| values);
        }
    };
    stored.map_err(|error| {
        error
            .context(format_args!("column \"{}\" holds a value of another type", column.name))
            .with_hint(hint)
    })
}

/// A value that has another length than a UUID is taken for the text of one.
fn parsed_uuids(values: &ArrayRef, is_text: bool) -> Result<ArrayRef> {
    let values = values.as_binary_view();
    let texts: StringViewArray = values
        .iter()
        .map(|value| value.filter(|bytes| is_text || bytes.len() != UUID_BYTES).map(String::from_utf8_lossy))
        .collect();
    let uuids = cast(&(Arc::new(texts) as ArrayRef), &Extension::Uuid.data_type())?;
    let parsed = cast(&uuids, &DataType::BinaryView)?;
    let merged = parsed.as_binary_view().iter().zip(values).map(|(parsed, stored)| parsed.or(stored));
    Ok(Arc::new(merged.collect::<BinaryViewArray>()))
}

/// Filters skip a file by its folder's value. If a query showed another value, a filter for that would miss its row.
pub(crate) fn check_against_folder(values: &ArrayRef, column: &TableColumn) -> Result<()> {
    if column.folder_value().is_none() {
        return Ok(());
    }
    let expected = super::defaults(column, 1)?;
    let differences = distinct(values, &Scalar::new(&expected))?;
    let Some(row) = differences.values().set_indices().next() else { return Ok(()) };
    let text = |value: &ArrayRef| -> Result<_> {
        Ok(shown(value)?.iter().flatten().next().unwrap_or("null").to_owned())
    };
    let message = format!(
        "column \"{}\" is {:.200} in the file, and {} by its folder",
        column.name,
        text(&values.slice(row, 1))?,
        text(&expected)?
    );
    Err(ErrorKind::BadFile.with(message).with_hint("To ignore the folders, give hive_partitioning => false."))
}
