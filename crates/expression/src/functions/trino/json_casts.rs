//! Trino's casts to and from JSON. They work on a column at a time, and leave other conversions to their caller.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, ListArray, MapArray, StringViewArray, StringViewBuilder,
    StructArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Fields, Float32Type, Float64Type};
use crossdock_plan::{Extension, is_row, type_name};
use crossdock_protocol::{Error, Result};
use itertools::Itertools;

use super::guards::invalid;
use super::json::{Keys, is_whole, write_value};
use super::spelling::write_double;
use crate::cast::{check_map_keys, unwrapped, wrapped};
use crate::json::{self, Kind};

type Convert<'a> = &'a dyn Fn(&ArrayRef, &DataType) -> Result<ArrayRef>;
type ToText<'a> = &'a dyn Fn(&ArrayRef) -> Result<StringViewArray>;

fn mismatch(value: &str, to: &DataType) -> Error {
    invalid(&format!("cannot cast JSON {value:.200} to {}", type_name(to)))
}

pub(super) fn from_json(values: &[Option<&str>], to: &DataType, convert: Convert) -> Result<ArrayRef> {
    crate::stop::check()?;
    if Extension::of(to) == Some(Extension::Json) {
        return wrapped(Arc::new(values.iter().copied().collect::<StringViewArray>()), Extension::Json);
    }
    let values = values.iter().map(|value| value.filter(|value| Kind::of(value) != Kind::Null)).collect_vec();
    let fits = |value: &str| match (to, Kind::of(value)) {
        (DataType::List(_), kind) => kind == Kind::Array,
        (DataType::Map(..), kind) => kind == Kind::Object,
        (DataType::Struct(members), Kind::Array) => json::elements(value).count() == members.len(),
        (DataType::Struct(_), kind) => kind == Kind::Object && !is_row(to),
        (_, kind) => kind < Kind::Array,
    };
    if let Some(value) = values.iter().flatten().find(|value| !fits(value)) {
        return Err(mismatch(value, to));
    }
    let nulls = Some(values.iter().map(Option::is_some).collect::<NullBuffer>());
    let texts = || values.iter().map(|value| value.unwrap_or_default());
    Ok(match to {
        DataType::List(element) => {
            let offsets = OffsetBuffer::from_lengths(texts().map(|array| json::elements(array).count()));
            let elements = texts().flat_map(json::elements).map(Some).collect_vec();
            let elements = from_json(&elements, element.data_type(), convert)?;
            Arc::new(ListArray::try_new(element.clone(), offsets, elements, nulls)?)
        }
        DataType::Map(entry, _) if let DataType::Struct(pair) = entry.data_type() => {
            let offsets = OffsetBuffer::from_lengths(texts().map(|object| json::members(object).count()));
            let (keys, members): (Vec<_>, Vec<_>) =
                texts().flat_map(json::members).map(|(key, member)| (Some(key), Some(member))).unzip();
            let keys =
                convert(&(Arc::new(StringViewArray::from_iter(keys)) as ArrayRef), pair[0].data_type())?;
            check_map_keys(&keys, &offsets)?;
            let columns = vec![keys, from_json(&members, pair[1].data_type(), convert)?];
            let entries = StructArray::try_new(pair.clone(), columns, None)?;
            Arc::new(MapArray::try_new(entry.clone(), offsets, entries, nulls, false)?)
        }
        DataType::Struct(members) => {
            Arc::new(StructArray::try_new(members.clone(), columns_of(&values, members, convert)?, nulls)?)
        }
        _ => scalars(&values, to, convert)?,
    })
}

/// An array gives a row its members in turn, and an object by their names in any case.
fn columns_of(rows: &[Option<&str>], members: &Fields, convert: Convert) -> Result<Vec<ArrayRef>> {
    let column = |(place, member): (usize, &arrow::datatypes::FieldRef)| {
        let is_it = |key: &str| key.to_lowercase() == member.name().to_lowercase();
        let parts = rows.iter().map(|row| {
            let row = (*row)?;
            json::elements(row).nth(place).or_else(|| Some(json::members(row).find(|(key, _)| is_it(key))?.1))
        });
        from_json(&parts.collect_vec(), member.data_type(), convert)
    };
    members.iter().enumerate().map(column).collect()
}

/// A number with a fraction is converted as a double is, and all else as its text is.
fn scalars(values: &[Option<&str>], to: &DataType, convert: Convert) -> Result<ArrayRef> {
    let is_double = |value: &str| {
        Kind::of(value) == Kind::Number && !to.is_decimal() && (!is_whole(value) || *to == DataType::Boolean)
    };
    let doubles: Float64Array =
        values.iter().map(|value| value.filter(|value| is_double(value))?.parse().ok()).collect();
    let texts = values.iter().map(|value| match value.filter(|value| !is_double(value))? {
        "true" if to.is_numeric() => Some("1".into()),
        "false" if to.is_numeric() => Some("0".into()),
        other => json::as_text(other),
    });
    let others = convert(&(Arc::new(texts.collect::<StringViewArray>()) as ArrayRef), to)?;
    if doubles.null_count() == doubles.len() {
        return Ok(others);
    }
    let are_doubles = arrow::compute::is_not_null(&doubles)?;
    Ok(zip(&are_doubles, &convert(&(Arc::new(doubles) as ArrayRef), to)?, &others)?)
}

/// A null stays a null, unless it is part of another value.
pub(super) fn to_json(array: &ArrayRef, to_text: ToText) -> Result<StringViewArray> {
    fn part(parts: &StringViewArray, index: usize) -> &str {
        if parts.is_valid(index) { parts.value(index) } else { "null" }
    }
    let nulls = array.logical_nulls();
    let each = |write: &dyn Fn(usize, &mut String) -> Result<()>| {
        let (mut texts, mut text) = (StringViewBuilder::with_capacity(array.len()), String::new());
        for row in 0..array.len() {
            text.clear();
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            texts.append_option(is_valid.then(|| write(row, &mut text)).transpose()?.map(|()| &text));
        }
        Ok(texts.finish())
    };
    let write_members = |members: &mut dyn Iterator<Item = (&str, &str)>, out: &mut String| {
        json::write_all(members, ["{", ",", "}"], out, |(key, member), out| {
            super::json::write_string(key, out);
            _ = write!(out, ":{member}");
            Ok(())
        })
    };
    match array.data_type() {
        json if Extension::of(json) == Some(Extension::Json) => {
            let texts = unwrapped(array)?;
            each(&|row, out| write_value(texts.as_string_view().value(row), Keys::AsWritten, out))
        }
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            let (elements, offsets) = (to_json(lists.values(), to_text)?, lists.offsets());
            each(&|row, out| {
                json::write_all(offsets[row]..offsets[row + 1], ["[", ",", "]"], out, |index, out| {
                    out.push_str(part(&elements, index as usize));
                    Ok(())
                })
            })
        }
        DataType::Map(..) => {
            let maps = array.as_map();
            let keys = if maps.keys().data_type().is_floating() {
                to_json(maps.keys(), to_text)
            } else {
                to_text(maps.keys())
            }?;
            let (values, offsets) = (to_json(maps.values(), to_text)?, maps.offsets());
            each(&|row, out| {
                let span = offsets[row] as usize..offsets[row + 1] as usize;
                let entries = span.map(|index| (keys.value(index), part(&values, index)));
                write_members(&mut entries.sorted(), out)
            })
        }
        row @ DataType::Struct(members) if Extension::of(row).is_none() => {
            let columns = array.as_struct().columns().iter().map(|column| to_json(column, to_text));
            let columns: Vec<_> = columns.try_collect()?;
            let names =
                members.iter().map(|member| if is_row(row) { "" } else { member.name() }).collect_vec();
            each(&|row, out| {
                write_members(
                    &mut names.iter().copied().zip(columns.iter().map(|column| part(column, row))),
                    out,
                )
            })
        }
        DataType::Float32 => {
            each(&|row, out| write_float(array.as_primitive::<Float32Type>().value(row), out))
        }
        DataType::Float64 => {
            each(&|row, out| write_float(array.as_primitive::<Float64Type>().value(row), out))
        }
        bare if bare.is_numeric() || matches!(bare, DataType::Boolean | DataType::Null) => to_text(array),
        _ => {
            let texts = to_text(array)?;
            each(&|row, out| {
                super::json::write_string(texts.value(row), out);
                Ok(())
            })
        }
    }
}

fn write_float(number: impl ryu::Float + Into<f64> + Copy, out: &mut String) -> Result<()> {
    let quote = if number.into().is_finite() { "" } else { "\"" };
    out.push_str(quote);
    write_double(number, out);
    out.push_str(quote);
    Ok(())
}
