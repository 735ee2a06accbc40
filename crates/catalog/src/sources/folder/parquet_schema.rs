//! The columns that some Parquet files have together, for a query of them or for a new table.
//!
//! Where files differ in a column's type, it gets one that holds both. If there is none, it keeps the first file's,
//! and only a reader of that column in the other file fails.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef};
use crossdock_datafile::text::places_among;
use crossdock_datafile::{Footer, check_column_count, may_be_exported_uuid, may_convert, widens};
use crossdock_plan::{Extension, TableColumn, is_marked_as_uuid, marked_as_uuid};
use crossdock_protocol::Result;
use crossdock_table_format::types::table_type;

/// The key in a field's metadata for text that seems to hold UUIDs.
const TEXT_OF_UUIDS: &str = "text-of-uuids";

#[derive(Default)]
pub struct ParquetSchema {
    fields: Vec<FieldRef>,
    /// The same, but a file that has only nulls in a column has no say in its type.
    with_values: Vec<FieldRef>,
}

impl ParquetSchema {
    pub fn of(footer: &Footer) -> Self {
        let mut fields = footer.meant_fields().to_vec();
        for (place, field) in fields.iter_mut().enumerate() {
            if footer.suggests_text_of_uuids(place) {
                Arc::make_mut(field).metadata_mut().insert(TEXT_OF_UUIDS.to_owned(), String::new());
            }
        }
        let with_values =
            fields.iter().enumerate().map(|(place, field)| match footer.has_only_nulls(place) {
                true => Arc::new(Field::new(field.name(), DataType::Null, true)),
                false => field.clone(),
            });
        Self { with_values: with_values.collect(), fields }
    }

    pub fn add(&mut self, other: &Self) -> Result<()> {
        merge_fields(&mut self.fields, &other.fields)?;
        merge_fields(&mut self.with_values, &other.with_values)
    }

    /// A column of a type that no table has counts as text, so that only its own readers fail.
    pub fn columns(&self) -> Vec<TableColumn> {
        let column = |(place, (any, with_values)): (usize, (&FieldRef, &FieldRef))| {
            let field = if with_values.data_type().is_null() { any } else { with_values };
            let data_type = table_type(field.data_type()).unwrap_or(DataType::Utf8View);
            let mut column = TableColumn::by_name(place, field.name(), &data_type);
            column.take_uuids_from(field);
            column
        };
        self.fields.iter().zip(&self.with_values).enumerate().map(column).collect()
    }
}

/// Matches fields by name. New ones come last.
fn merge_fields(known: &mut Vec<FieldRef>, found: &[FieldRef]) -> Result<()> {
    check_column_count(known.len().max(found.len()))?;
    // Most folders have the same columns in every file, and every query of them comes here.
    if known == found {
        return Ok(());
    }
    let names = |fields: &[FieldRef]| fields.iter().map(|field| field.name().clone()).collect::<Vec<_>>();
    for (field, place) in found.iter().zip(places_among(&names(found), &names(known))) {
        match place {
            Some(place) => known[place] = merged(&known[place], field)?,
            None => known.push(field.clone()),
        }
    }
    Ok(())
}

fn merged(left: &FieldRef, right: &FieldRef) -> Result<FieldRef> {
    // Earlier versions exported UUIDs as plain bytes. Each value is checked as it is read.
    let are_exports = |earlier: &Field, later: &Field| {
        *earlier.data_type() == DataType::BinaryView && seems_exported_uuid(later)
    };
    if are_exports(left, right) || are_exports(right, left) {
        return Ok(Arc::new(marked_as_uuid(Field::new(left.name(), DataType::BinaryView, true))));
    }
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
        (one, other) => match common_type(one, other) {
            Some(common) => common,
            None => return Ok(left.clone()),
        },
    };
    let mut field = Field::new(left.name(), data_type, true);
    if [left, right].iter().all(|side| side.data_type().is_null() || seems_exported_uuid(side))
        && !field.data_type().is_null()
    {
        field.metadata_mut().insert(TEXT_OF_UUIDS.to_owned(), String::new());
    }
    let is_uuid = is_marked_as_uuid(left) || is_marked_as_uuid(right);
    Ok(Arc::new(if is_uuid { marked_as_uuid(field) } else { field }))
}

fn seems_exported_uuid(field: &Field) -> bool {
    field.metadata().contains_key(TEXT_OF_UUIDS) || Extension::of(field.data_type()) == Some(Extension::Uuid)
}

/// A type for the values of two different plain ones. One that holds all possible values comes first. Failing that,
/// the reader checks each value, as it must for a `bigint` beside a double.
fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let both = [table_type(left).ok()?, table_type(right).ok()?];
    let mut candidates = Vec::from_iter(common_decimal(&both[0], &both[1]));
    candidates.push(DataType::Float64);
    let holds_all = |wider: &&DataType| both.iter().all(|own| widens(own, wider));
    let may_hold = |wider: &&DataType| both.iter().all(|own| may_convert(own, wider));
    let found = both.iter().chain(&candidates).find(holds_all);
    found.or_else(|| candidates.iter().chain(&both).find(may_hold)).cloned()
}

fn common_decimal(left: &DataType, right: &DataType) -> Option<DataType> {
    let digits = |number: &DataType| match *number {
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale @ 0..) => Some((precision - scale as u8, scale as u8)),
        _ => None,
    };
    let (left_whole, left_scale) = digits(left)?;
    let (right_whole, right_scale) = digits(right)?;
    let scale = left_scale.max(right_scale);
    let precision = (left_whole.max(right_whole) + scale).min(DECIMAL128_MAX_PRECISION);
    Some(DataType::Decimal128(precision, scale as i8))
}
