//! Conversions to and from `json`, `jsonb`, `uuid`, `char` and `varchar`.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, StringViewArray, StringViewBuilder, StructArray, make_array,
};
use arrow::compute::nullif;
use arrow::datatypes::DataType;
use crossdock_plan::{Extension, is_number, type_name, with_strings_as};
use crossdock_protocol::{ErrorKind, Result};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use super::{OnFailure, convert};
use crate::json::{self, Kind};

/// Gives `stored` the extension's type, and checks nothing.
pub(crate) fn wrapped(stored: ArrayRef, extension: Extension) -> Result<ArrayRef> {
    let nulls = stored.nulls().cloned();
    Ok(Arc::new(StructArray::try_new(vec![extension.member()].into(), vec![stored], nulls)?))
}

/// The text or the bytes of an extension's values.
pub fn unwrapped(array: &ArrayRef) -> Result<ArrayRef> {
    let stored = array.as_struct().column(0);
    if stored.nulls() == array.nulls() {
        return Ok(stored.clone());
    }
    let nulls = arrow::buffer::NullBuffer::union(array.nulls(), stored.nulls());
    Ok(make_array(stored.to_data().into_builder().nulls(nulls).build()?))
}

pub(super) fn from_extension(
    array: &ArrayRef,
    source: Extension,
    target: &DataType,
    on_failure: OnFailure,
) -> Result<ArrayRef> {
    let stored = unwrapped(array)?;
    match source {
        Extension::Numeric(_) => super::numeric::from_numeric(array, target, on_failure),
        Extension::Char(_)
            if *target == DataType::Utf8View || Extension::of(target) == Some(Extension::Varchar) =>
        {
            let texts = stored.as_string_view().iter().map(|text| Some(text?.trim_end_matches(' ')));
            convert(&(Arc::new(texts.collect::<StringViewArray>()) as ArrayRef), target, on_failure)
        }
        Extension::Char(_) | Extension::Varchar => convert(&stored, target, on_failure),
        Extension::TimeTz => super::time_tz::from_time_tz(array, target, on_failure),
        _ if *target == source.storage() => Ok(stored),
        Extension::Uuid => {
            let text = |bytes: Option<&[u8]>| Some(Uuid::from_slice(bytes?).ok()?.to_string());
            let texts: StringViewArray = stored.as_binary_view().iter().map(text).collect();
            convert(&(Arc::new(texts) as ArrayRef), target, on_failure)
        }
        _ if is_number(target) || *target == DataType::Boolean => {
            let wanted = if is_number(target) { Kind::Number } else { Kind::Boolean };
            let values = stored.as_string_view();
            let fitting: StringViewArray =
                values.iter().map(|value| value.filter(|value| Kind::of(value) == wanted)).collect();
            let fitting = on_failure.check(&stored, Arc::new(fitting), |row| {
                let kind = Kind::of(values.value(row)).name();
                ErrorKind::InvalidArgument
                    .with(format!("cannot cast jsonb {kind} to type {}", type_name(target)))
            })?;
            // The text `1.5` is no integer, but the number rounds to one.
            let exact = if target.is_integer() { &DataType::Decimal128(38, 0) } else { target };
            convert(&convert(&fitting, exact, on_failure)?, target, on_failure)
        }
        _ => convert(&stored, target, on_failure),
    }
}

pub(super) fn to_extension(array: &ArrayRef, target: Extension, on_failure: OnFailure) -> Result<ArrayRef> {
    if let (Some(bytes), Extension::Uuid) = (array.as_binary_view_opt(), target) {
        let fitting: BinaryViewArray =
            bytes.iter().map(|bytes| bytes.filter(|bytes| bytes.len() == 16)).collect();
        let invalid = |_| ErrorKind::InvalidText.with("a uuid has 16 bytes");
        return wrapped(on_failure.check(array, Arc::new(fitting), invalid)?, target);
    }
    let texts = match (array.data_type(), target) {
        (_, Extension::Numeric(numeric)) => return super::numeric::to_numeric(array, numeric, on_failure),
        // The text of an array is no JSON, or other JSON: `{}` if it is empty.
        (DataType::List(_), Extension::Json | Extension::Jsonb) => Arc::new(json::to_json(array)?),
        _ => convert(array, &DataType::Utf8View, on_failure)?,
    };
    let texts = texts.as_string_view();
    let valid =
        texts.iter().map(|text| text.filter(|text| target == Extension::Uuid || json::is_valid(text)));
    let stored: ArrayRef = match target {
        Extension::Char(Some(length)) => Arc::new(padded(texts, length as usize)?),
        Extension::Char(None) | Extension::Varchar => Arc::new(texts.clone()),
        Extension::Uuid => Arc::new(valid.map(|text| parse_uuid(text?)).collect::<BinaryViewArray>()),
        Extension::Numeric(_) => unreachable!("a number is not held as text"),
        Extension::TimeTz => return convert(array, &target.data_type(), on_failure),
        Extension::Json => nullif(texts, &valid.map(|text| Some(text.is_none())).collect())?,
        Extension::Jsonb => {
            let mut builder = arrow::array::StringViewBuilder::with_capacity(texts.len());
            let mut out = String::new();
            for text in valid {
                out.clear();
                out.reserve_exact(text.map_or(0, |text| text.len() + text.len().min(1024) * 2));
                match text.map(|text| json::write_canonical(text, &mut out)) {
                    Some(Ok(())) => builder.try_append_value(&out)?,
                    Some(Err(error))
                        if on_failure == OnFailure::Error || !error.kind.sqlstate().starts_with("22") =>
                    {
                        return Err(error);
                    }
                    _ => builder.append_null(),
                }
            }
            Arc::new(builder.finish())
        }
    };
    let invalid = |row| {
        let message =
            format!("invalid input syntax for type {}: \"{:.200}\"", target.name(), texts.value(row));
        ErrorKind::InvalidText.with(message)
    };
    wrapped(on_failure.check(texts, stored, invalid)?, target)
}

/// A text that is longer than `length` is not cut.
fn padded(texts: &StringViewArray, length: usize) -> Result<StringViewArray> {
    let mut builder = StringViewBuilder::with_capacity(texts.len());
    for text in texts {
        match text.map(|text| text.trim_end_matches(' ')) {
            Some(text) => builder.try_append_value(
                text.to_owned() + &" ".repeat(length.saturating_sub(text.chars().count())),
            )?,
            None => builder.append_null(),
        }
    }
    Ok(builder.finish())
}

/// Makes text of each `char` and `varchar`, at any depth. Unlike a cast, this keeps their trailing spaces.
pub(crate) fn with_padding(array: &ArrayRef) -> Result<ArrayRef> {
    let data_type = with_strings_as(array.data_type(), &|_| DataType::Utf8View);
    if data_type == *array.data_type() {
        return Ok(array.clone());
    }
    if data_type == DataType::Utf8View {
        return unwrapped(array);
    }
    let data = array.to_data();
    let children =
        data.child_data().iter().map(|child| Ok(with_padding(&make_array(child.clone()))?.to_data()));
    let children = children.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().data_type(data_type).child_data(children).build()?))
}

/// As in PostgreSQL, there may be braces around it, and a hyphen after any four digits.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    if text.len() == Hyphenated::LENGTH
        && let Ok(usual) = Uuid::try_parse(text)
    {
        return Some(usual.into_bytes());
    }
    let text = text.strip_prefix('{').and_then(|inner| inner.strip_suffix('}')).unwrap_or(text);
    let is_grouped = text.split('-').all(|group| !group.is_empty() && group.len().is_multiple_of(4));
    Some(Uuid::try_parse(&text.replace('-', "")).ok().filter(|_| is_grouped)?.into_bytes())
}
