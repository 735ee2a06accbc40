//! Writes values of any type as JSON, as PostgreSQL's `to_json` does.

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use arrow::datatypes::DataType;
use crossdock_plan::{Extension, is_number, member_names};
use crossdock_protocol::Result;

use super::{write_all, write_string};
use crate::cast::{cast, unwrapped, with_padding};
use crate::kernels::Room;
use crate::trimmed;

/// A member's name is written out for each value, though only the type holds it. What a batch is allowed for its
/// text covers names of this length. Those of a file's columns can have any.
const USUAL_NAME_BYTES: usize = 64;
const MAX_LONG_NAMES_BYTES: usize = 16 << 20;

/// A null stays a null, except inside an array or a struct.
pub fn to_json(array: &ArrayRef) -> Result<StringViewArray> {
    let array = &trimmed(array);
    let span = |offsets: &[i32], row: usize| offsets[row] as usize..offsets[row + 1] as usize;
    match array.data_type() {
        json if matches!(Extension::of(json), Some(Extension::Json | Extension::Jsonb)) => {
            Ok(unwrapped(array)?.as_string_view().clone())
        }
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            let elements = to_json(lists.values())?;
            each(array, |row, out| {
                write_all(span(lists.offsets(), row), ["[", ",", "]"], out, |index, out| {
                    write(&elements, index, out)
                })
            })
        }
        DataType::Map(..) => {
            let maps = array.as_map();
            let keys = texts(maps.keys())?;
            let values = to_json(maps.values())?;
            each(array, |row, out| {
                write_all(span(maps.offsets(), row), ["{", ",", "}"], out, |index, out| {
                    write_member(keys.value(index), &values, index, out)
                })
            })
        }
        DataType::Struct(_) if Extension::of(array.data_type()).is_none() => {
            let names = member_names(array.data_type());
            let excess_bytes: usize =
                names.iter().map(|name| name.len().saturating_sub(USUAL_NAME_BYTES)).sum();
            Room::new(MAX_LONG_NAMES_BYTES)
                .take(excess_bytes * array.len(), "the text of long member names")?;
            let members = array.as_struct().columns().iter().map(to_json).collect::<Result<Vec<_>>>()?;
            each(array, |row, out| {
                write_all(names.iter().zip(&members), ["{", ",", "}"], out, |(name, values), out| {
                    write_member(name, values, row, out)
                })
            })
        }
        exact if exact.is_integer() || exact.is_decimal() => texts(array),
        data_type => {
            let texts = texts(array)?;
            each(array, |row, out| {
                write_scalar(texts.value(row), data_type, out);
                Ok(())
            })
        }
    }
}

fn texts(array: &ArrayRef) -> Result<StringViewArray> {
    Ok(cast(&with_padding(array)?, &DataType::Utf8View)?.as_string_view().clone())
}

fn write_scalar(text: &str, data_type: &DataType, out: &mut String) {
    match data_type {
        DataType::Boolean => out.push_str(text),
        // JSON has no number for infinity or NaN.
        number if is_number(number) && text.ends_with(|last: char| last.is_ascii_digit()) => {
            out.push_str(text)
        }
        DataType::Timestamp(_, zone) => {
            let mut iso = text.replacen(' ', "T", 1);
            let end = iso.trim_end_matches(" BC").len();
            if zone.is_some() && iso.rfind(['+', '-']) == end.checked_sub(3) {
                iso.insert_str(end, ":00");
            }
            write_string(&iso, out);
        }
        _ => write_string(text, out),
    }
}

fn write(values: &StringViewArray, index: usize, out: &mut String) -> Result<()> {
    out.push_str(if values.is_valid(index) { values.value(index) } else { "null" });
    Ok(())
}

fn write_member(name: &str, values: &StringViewArray, index: usize, out: &mut String) -> Result<()> {
    write_string(name, out);
    out.push(':');
    write(values, index, out)
}

fn each(array: &ArrayRef, write: impl Fn(usize, &mut String) -> Result<()>) -> Result<StringViewArray> {
    let nulls = array.logical_nulls();
    let mut builder = StringViewBuilder::with_capacity(array.len());
    let mut text = String::new();
    for row in 0..array.len() {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            builder.append_null();
        } else {
            text.clear();
            write(row, &mut text)?;
            builder.try_append_value(&text)?;
        }
    }
    Ok(builder.finish())
}
