//! Trino's functions of JSON text. They read only as far as they must, so text may be broken after the part that is wanted.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write;

use arrow::array::{ArrayRef, Int64Array, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;
use serde::de::IgnoredAny;
use smallvec::SmallVec;

use super::guards::{invalid, plain};
use super::spelling::write_double;
use crate::functions::arguments::{Arguments, Compiled};
use crate::functions::json_extraction::compile_path;
use crate::functions::matching::lists_of_text;
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Rest, Text};
use crate::json::{self, Kind};

const TEXT: DataType = DataType::Utf8View;
const MAX_DEPTH: usize = 200;

pub(super) fn all() -> Vec<Function> {
    vec![
        plain("trino.json_parse", &[Text], TEXT, parse),
        plain("trino.json_extract", &[Text, Text], TEXT, extract),
        plain("trino.json_extract_scalar", &[Text, Text], TEXT, extract_scalar),
        plain("trino.json_size", &[Text, Text], DataType::Int64, size),
        plain("trino.json_elements", &[Text], DataType::new_list(TEXT, true), elements),
        plain("trino.json_object", &[Rest], TEXT, object),
    ]
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Keys {
    AsWritten,
    /// Of equal keys, the last is kept.
    Sorted,
    /// Of equal keys, the last is kept in the place of the first.
    Unique,
}

pub(super) fn is_whole(number: &str) -> bool {
    !number.contains(['.', 'e', 'E'])
}

pub(super) fn write_string(text: &str, out: &mut String) {
    if text.bytes().all(|byte| (b' '..0xF0).contains(&byte) && byte != b'"' && byte != b'\\') {
        return out.extend(["\"", text, "\""]);
    }
    out.push('"');
    for letter in text.chars() {
        match letter {
            '"' | '\\' => out.extend(['\\', letter]),
            _ if let Some(place) = "\x08\t\n\x0c\r".find(letter) => {
                out.extend(['\\', b"btnfr"[place].into()])
            }
            ..' ' | '\u{10000}'.. => {
                letter.encode_utf16(&mut [0; 2]).iter().for_each(|unit| _ = write!(out, "\\u{unit:04X}"))
            }
            _ => out.push(letter),
        }
    }
    out.push('"');
}

/// Writes valid JSON as Trino does: without white space, and with each fraction as the nearest double.
pub(super) fn write_value(value: &str, keys: Keys, out: &mut String) -> Result<()> {
    fn write(value: &str, keys: Keys, depth: usize, out: &mut String) -> Result<()> {
        crate::stop::check()?;
        if depth > MAX_DEPTH {
            return Err(ErrorKind::TooComplex.with("a JSON value is nested too deeply"));
        }
        let member = |(key, member): (Cow<str>, &str), out: &mut String| {
            write_string(&key, out);
            out.push(':');
            write(member, keys, depth + 1, out)
        };
        let element = |element, out: &mut String| write(element, keys, depth + 1, out);
        match Kind::of(value) {
            Kind::Object => {
                let mut members: SmallVec<[_; 8]> = json::members(value).collect();
                if keys == Keys::Sorted {
                    members.reverse();
                    members.sort_by(|left, right| left.0.cmp(&right.0));
                    members.dedup_by(|later, kept| later.0 == kept.0);
                } else if keys == Keys::Unique {
                    let last: BTreeMap<_, _> = members.iter().cloned().collect();
                    if last.len() < members.len() {
                        let keys = members.into_iter().map(|(key, _)| key).unique();
                        members = keys.map(|key| (key.clone(), last[&key])).collect();
                    }
                }
                return json::write_all(members, ["{", ",", "}"], out, member);
            }
            Kind::Array => return json::write_all(json::elements(value), ["[", ",", "]"], out, element),
            Kind::String => write_string(&json::as_text(value).unwrap_or_default(), out),
            Kind::Number if !is_whole(value) => match value.parse::<f64>().unwrap_or_default() {
                number if number.is_finite() => write_double(number, out),
                number => out.push_str(if number < 0.0 { "\"-Infinity\"" } else { "\"Infinity\"" }),
            },
            _ => out.push_str(if value == "-0" { "0" } else { value }),
        }
        Ok(())
    }
    write(value.trim_ascii(), keys, 0, out)
}

fn parse(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.map_text(|row, out| match json::is_valid(text(row)) {
        true => write_value(text(row), Keys::Sorted, out).map(|()| true),
        false => Err(invalid(&format!("cannot convert value to JSON: '{}'", text(row)))),
    })
}

/// The valid value with which `text` begins, and what follows it.
pub(super) fn split_value(text: &str) -> Option<(&str, &str)> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let (value, rest) = text.split_at_checked(values.byte_offset())?;
    Some((value.trim_ascii_start(), rest.trim_ascii_start()))
}

/// The text from the start of the part that `step` names, in the value with which `text` begins.
fn enter<'a>(text: &'a str, step: &str) -> Option<&'a str> {
    let skip = |text| split_value(text)?.1.strip_prefix(',');
    if let Some(elements) = text.trim_ascii_start().strip_prefix('[') {
        return (0..step.parse::<usize>().ok()?).try_fold(elements, |rest, _| skip(rest));
    }
    let mut members = text.trim_ascii_start().strip_prefix('{')?;
    loop {
        let (key, rest) = split_value(members).filter(|(key, _)| Kind::of(key) == Kind::String)?;
        if json::as_text(key)? == step {
            return rest.strip_prefix(':');
        }
        members = skip(rest.strip_prefix(':')?)?;
    }
}

fn finder<'a>(arguments: &'a Arguments) -> impl FnMut(usize) -> Result<Option<&'a str>> {
    let ([text, path], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    move |row| {
        let start =
            compiled.get(path(row), compile_path)?.iter().try_fold(text(row), |rest, step| enter(rest, step));
        Ok(start.and_then(split_value).map(|(value, _)| value))
    }
}

fn extract(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    arguments.map_text(|row, out| {
        Ok(find(row)?.map(|value| write_value(value, Keys::AsWritten, out)).transpose()?.is_some())
    })
}

fn extract_scalar(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    arguments.collect::<_, StringViewArray>(|row| {
        Ok(find(row)?.filter(|value| Kind::of(value) < Kind::Array).and_then(json::as_text))
    })
}

fn size(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    let size = |value| (json::elements(value).count() + json::members(value).count()) as i64;
    arguments.collect::<_, Int64Array>(|row| Ok(find(row)?.map(size)))
}

/// The text of each element. It is null unless the argument begins with an array.
fn elements(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    lists_of_text(arguments, |row, elements| {
        let array =
            split_value(text(row)).map(|(value, _)| value).filter(|value| Kind::of(value) == Kind::Array);
        crate::stop::extend(elements, array.into_iter().flat_map(json::elements).map(Some))?;
        Ok(array.is_some())
    })
}

/// From keys and JSON texts in turn. A member whose text is null is left out.
fn object(arguments: &Arguments) -> Result<ArrayRef> {
    let texts: Vec<_> =
        (0..arguments.values.len()).map(|index| arguments.nullable_text(index)).try_collect()?;
    arguments.map_text(|row, out| {
        let mut members = Vec::new();
        for (key, value) in texts.iter().tuples() {
            let key = key.get(row).ok_or_else(|| invalid("the key of a JSON object cannot be null"))?;
            members.extend(value.get(row).map(|value| (key, value)));
        }
        if !members.iter().map(|(key, _)| key).all_unique() {
            return Err(invalid("a JSON object cannot have two equal keys"));
        }
        // Trino gives them in the order of a Java `HashMap`.
        let slots = (members.len() * 4).div_ceil(3).next_power_of_two().max(16) as u32;
        members.sort_by_key(|(key, _)| {
            let hash =
                key.encode_utf16().fold(0_u32, |hash, unit| hash.wrapping_mul(31).wrapping_add(unit.into()));
            (hash ^ hash >> 16) % slots
        });
        json::write_all(members, ["{", ",", "}"], out, |(key, value), out| {
            write_string(key, out);
            _ = write!(out, ":{value}");
            Ok(())
        })?;
        Ok(true)
    })
}
