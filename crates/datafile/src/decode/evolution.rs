//! Reshapes a column as an old file has it into what the table says now.
//!
//! Since the file was written, the members of a struct may have been added, dropped, renamed, reordered or
//! widened, at any depth. Like top-level columns they are matched by field id, and by name if there is none.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, new_null_array};
use arrow::datatypes::{DataType, Field, Fields};
use crossdock_expression::canonical_type;
use crossdock_plan::{Extension, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::write::without_padding;

use super::{converted, variant};
use crate::calendar::LegacyCalendar;

/// The most that one value takes of a leaf that a file lacks.
pub(crate) const FILLED_LEAF_BYTES: usize = 16;

pub(crate) fn evolved(
    stored: ArrayRef,
    column: &TableColumn,
    calendar: Option<LegacyCalendar>,
) -> Result<ArrayRef> {
    Ok(match (stored.data_type(), &column.data_type, column.children.as_slice()) {
        (in_file, ..) if variant::is_read_from(in_file, column) => variant::as_json(&stored, column)?,
        (DataType::Struct(in_file), DataType::Struct(fields), members @ [_, ..]) => {
            if column.doubts_member_ids() {
                check_member_ids(in_file, column)?;
            }
            Arc::new(evolved_struct(stored.as_struct(), fields, members, calendar)?)
        }
        (DataType::List(_), DataType::List(field), [element]) => {
            let lists = stored.as_list::<i32>();
            let elements = evolved(lists.values().clone(), element, calendar)?;
            Arc::new(ListArray::try_new(
                field.clone(),
                lists.offsets().clone(),
                elements,
                lists.nulls().cloned(),
            )?)
        }
        (DataType::Map(..), DataType::Map(field, sorted), [key, value])
            if let DataType::Struct(pair) = field.data_type() =>
        {
            let maps = stored.as_map();
            let columns = vec![
                evolved(maps.keys().clone(), key, calendar)?,
                evolved(maps.values().clone(), value, calendar)?,
            ];
            let entries = StructArray::try_new(pair.clone(), columns, None)?;
            Arc::new(MapArray::try_new(
                field.clone(),
                maps.offsets().clone(),
                entries,
                maps.nulls().cloned(),
                *sorted,
            )?)
        }
        _ => converted(stored, column, calendar)?,
    })
}

/// An earlier load kept the ids that its file came with. They are in doubt if they contradict the table's names, or if
/// two members have traded names, since the file then has the same bytes with the right ids and with the wrong ones.
fn check_member_ids(in_file: &Fields, column: &TableColumn) -> Result<()> {
    let past = &column.scan.past_members;
    let was = |id: i32, name: &str| past.iter().any(|member| member.0 == id && member.1 == name);
    let members: Vec<_> = in_file.iter().filter_map(|field| Some((field_id(field)?, field.name()))).collect();
    let is_doubtful = |&(id, name): &(i32, &String)| match was(id, name) {
        true => members.iter().any(|&(other, its_name)| other != id && was(id, its_name) && was(other, name)),
        false => past.iter().any(|member| member.1 == *name),
    };
    if !members.iter().any(is_doubtful) {
        return Ok(());
    }
    Err(ErrorKind::BadFile
        .with(format!(
            "an earlier version loaded \"{}\" with field ids that may be another table's, and its members' names have changed since",
            column.name
        ))
        .with_hint("Empty the table and load its files again, with the members' present names."))
}

fn evolved_struct(
    stored: &StructArray,
    fields: &Fields,
    members: &[TableColumn],
    calendar: Option<LegacyCalendar>,
) -> Result<StructArray> {
    let columns = members.iter().map(|member| match place_of(member, stored.fields()) {
        Some(index) => evolved(stored.column(index).clone(), member, calendar),
        None => defaults(member, stored.len()),
    });
    Ok(StructArray::try_new(fields.clone(), columns.collect::<Result<_>>()?, stored.nulls().cloned())?)
}

/// What [`evolved`] allocates for the members that `stored` lacks, which a slice must have been trimmed for.
pub(crate) fn filled_bytes(stored: &ArrayRef, column: &TableColumn) -> usize {
    match (stored.data_type(), column.children.as_slice()) {
        (DataType::Struct(fields), members) => {
            let of_member = |member| match place_of(member, fields) {
                Some(place) => filled_bytes(stored.as_struct().column(place), member),
                None => FILLED_LEAF_BYTES * leaves(&member.data_type) * stored.len(),
            };
            members.iter().map(of_member).sum()
        }
        (DataType::List(_), [element]) => filled_bytes(stored.as_list::<i32>().values(), element),
        (DataType::Map(..), [_, value]) => filled_bytes(stored.as_map().values(), value),
        _ => 0,
    }
}

/// A list counts as one, since its elements are counted by themselves.
pub(crate) fn leaves(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(members) => members.iter().map(|member| leaves(member.data_type())).sum(),
        _ => 1,
    }
}

/// How many leaves a type has at any depth, which is how many chunks a file with all of it has in a row group.
pub(crate) fn all_leaves(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(members) => members.iter().map(|member| all_leaves(member.data_type())).sum(),
        DataType::List(element) | DataType::Map(element, _) => all_leaves(element.data_type()),
        _ => 1,
    }
}

pub(super) fn place_of(member: &TableColumn, stored: &Fields) -> Option<usize> {
    member.place_among(stored.iter().map(|field| (field_id(field), field.name().as_str())))
}

/// Whether a stored column can be read as `column` exactly. Iceberg sees to that itself, but a folder may hold anything.
pub(crate) fn fits(stored: &DataType, column: &TableColumn) -> bool {
    fits_by(widens, stored, column)
}

/// Whether a stored column has the shape of `column`, and `converts` holds for the types of each of their leaves.
pub(super) fn fits_by(
    converts: fn(&DataType, &DataType) -> bool,
    stored: &DataType,
    column: &TableColumn,
) -> bool {
    // Only a whole column's text is parsed as UUIDs.
    let part_fits = |stored: &DataType, part: &TableColumn| {
        !(stored.is_string() && part.extension() == Some(Extension::Uuid) && part.field_id < 0)
            && fits_by(converts, stored, part)
    };
    match (stored, column.children.as_slice()) {
        _ if column.field_id >= 0 || variant::is_read_from(stored, column) => true,
        (DataType::Timestamp(..), []) if column.scan.shows_instants_in_utc => true,
        _ if column.extension() == Some(Extension::Uuid) && may_be_exported_uuid(stored) => true,
        // Its one member is its value, and cannot have been added later.
        (DataType::Struct(fields), [value])
            if Extension::of(&column.data_type).is_some() && place_of(value, fields).is_none() =>
        {
            false
        }
        (DataType::Struct(fields), members @ [_, ..]) => members.iter().all(|member| {
            place_of(member, fields).is_none_or(|place| part_fits(fields[place].data_type(), member))
        }),
        (DataType::List(field), [element]) => part_fits(field.data_type(), element),
        (DataType::Map(entries, _), [key, value]) if let DataType::Struct(pair) = entries.data_type() => {
            pair.iter().zip([key, value]).all(|(field, child)| part_fits(field.data_type(), child))
        }
        _ => converts(&canonical_type(stored), &column.data_type),
    }
}

/// An export writes a UUID as text or, inside another value, as a struct.
pub fn may_be_exported_uuid(stored: &DataType) -> bool {
    *stored == DataType::Utf8View || Extension::of(stored) == Some(Extension::Uuid)
}

/// Whether every value of one plain type is also a value of the other.
pub fn widens(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    let bytes = |number: &DataType| number.primitive_width().unwrap_or_default();
    match (from, to) {
        (Null, _) | (Float32, Float64) => true,
        (_, Int16 | Int32 | Int64) if from.is_integer() => from == to || bytes(from) < bytes(to),
        (_, Float64) if from.is_integer() => bytes(from) <= 4,
        (_, &Decimal128(precision, scale)) if from.is_signed_integer() => {
            i16::from(precision) - i16::from(scale) >= if bytes(from) <= 4 { 10 } else { 19 }
        }
        (&Decimal128(precision, scale), &Decimal128(wider, finer)) => {
            scale <= finer && i16::from(precision) - i16::from(scale) <= i16::from(wider) - i16::from(finer)
        }
        // Spark's 96-bit timestamps are instants, though they are read without a zone.
        (Timestamp(_, from), Timestamp(_, to)) => from.is_none() || to.is_some(),
        _ => from == to,
    }
}

/// Whether some values of one plain type are also values of the other. Unless it [`widens`], each must be checked.
pub fn may_convert(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        // A double gives 15 digits back. But a float's fraction is hardly ever that of a decimal.
        (Decimal128(..=15, _), Float64) | (Date32, Timestamp(_, None)) => true,
        (Decimal128(_, 1..), Float32 | Float64) | (Float32 | Float64, Decimal128(..)) => false,
        _ => from.is_numeric() && to.is_numeric() || widens(from, to),
    }
}

/// The values of a column that the file does not have.
pub(crate) fn defaults(column: &TableColumn, rows: usize) -> Result<ArrayRef> {
    super::validation::check_folder(column)?;
    match &column.initial_default {
        Some(value) if column.drops_padding() => Ok(without_padding(&value.0.to_array_of_size(rows)?)),
        Some(value) => Ok(value.0.to_array_of_size(rows)?),
        None => Ok(new_null_array(&column.data_type, rows)),
    }
}

pub(crate) fn field_id(field: &Field) -> Option<i32> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}
