//! Trino's functions of JSON text, with simple paths such as `$.parcels[0]["weight"]`. Text that is not JSON gives a null.

use std::borrow::Cow;

use arrow::array::{ArrayRef, Int64Array, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_protocol::{ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::signature::Parameter::Text;
use super::signature::{Function, Returns, builtin, overload, restated};
use crate::json::{self, Kind};

const TEXT: Returns = Returns::Always(DataType::Utf8View);

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("json.extract_scalar", [overload(&[Text, Text], TEXT, extract_scalar)]).example(
            r#"json_extract_scalar('{"a": [{"b": "x"}]}', '$.a[0].b')"#,
            "Null for an array, an object, or text that is not JSON",
        ),
        builtin("json.extract", [overload(&[Text, Text], TEXT, extract)])
            .example(r#"json_extract('{"a b": [1, 2]}', '$["a b"]')"#, "Gives `json`"),
        builtin("json.size", [overload(&[Text, Text], Returns::Always(DataType::Int64), size)])
            .example(r#"json_size('{"a": [1, 2]}', '$.a')"#, "The number of elements or members"),
        restated("json_parse").example("json_parse('[1, 2]')", "A cast to `json`"),
        builtin("json.format", [overload(&[Text], TEXT, format)])
            .example("json_format(json '[1, 2]')", "The text, without white space"),
    ]
}

pub(super) fn compile_path(path: &str) -> Result<Vec<Cow<'_, str>>> {
    steps_of(path).ok_or_else(|| {
        ErrorKind::Unsupported.with(format!("the JSON path \"{path:.200}\" is not supported")).with_hint(
            "Here a path has only keys and indices, as in $.a[0][\"b c\"]. jsonb_path_query takes more.",
        )
    })
}

/// The keys of a path. A key of digits is also an index.
fn steps_of(path: &str) -> Option<Vec<Cow<'_, str>>> {
    let (mut steps, mut rest) = (Vec::new(), path.strip_prefix('$')?);
    while !rest.is_empty() {
        let (opening, inside) = rest.split_at_checked(1)?;
        let (step, after) = match inside.chars().next()? {
            quote @ ('"' | '\'') => quoted_step(&inside[1..], quote)?,
            _ => {
                let after = inside
                    .trim_start_matches(|letter: char| letter.is_alphanumeric() || "_:-".contains(letter));
                let name = &inside[..inside.len() - after.len()];
                let is_negative_index = opening == "[" && name.starts_with('-');
                (Some(name).filter(|name| !name.is_empty() && !is_negative_index)?.into(), after)
            }
        };
        steps.push(step);
        rest = match opening {
            "." => after,
            "[" => after.strip_prefix(']')?,
            _ => return None,
        };
    }
    Some(steps)
}

/// The key before the closing `quote`, and what follows that.
fn quoted_step(text: &str, quote: char) -> Option<(Cow<'_, str>, &str)> {
    let (mut step, mut letters) = (String::new(), text.chars());
    loop {
        match letters.next()? {
            '\\' => step.push(letters.next().filter(|&next| next == quote || next == '\\')?),
            letter if letter == quote => return Some((step.into(), letters.as_str())),
            letter => step.push(letter),
        }
    }
}

/// Of members with equal keys, the first is found.
fn follow<'a>(text: &'a str, steps: &[Cow<str>]) -> Option<&'a str> {
    // The pass that checks the text also takes the first step.
    let mut member = None;
    let is_ordinary = json::visit_if_ordinary(text, |key, value| {
        if member.is_none() && steps.first().is_some_and(|first| first == key) {
            member = Some(value);
        }
    });
    let (start, steps) = match is_ordinary {
        true if Kind::of(text) == Kind::Object && !steps.is_empty() => (member?, &steps[1..]),
        _ if is_ordinary || json::is_valid(text) => (text.trim_ascii(), steps),
        _ => return None,
    };
    steps.iter().try_fold(start, |value, step| match Kind::of(value) {
        Kind::Array => json::elements(value).nth(step.parse().ok()?),
        _ => json::members(value).find(|(key, _)| key == step).map(|(_, member)| member),
    })
}

/// Gives the part of a row's first argument that its second names.
fn finder<'a>(arguments: &'a Arguments) -> impl FnMut(usize) -> Result<Option<&'a str>> {
    let ([text, path], mut compiled) = ([0, 1].map(|index| arguments.text(index)), Compiled::new());
    move |row| Ok(follow(text(row), compiled.get(path(row), compile_path)?))
}

fn extract_scalar(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    arguments.collect::<_, StringViewArray>(|row| {
        Ok(find(row)?.filter(|value| Kind::of(value) < Kind::Array).and_then(json::as_text))
    })
}

fn extract(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    arguments.map_text(|row, text| Ok(find(row)?.map(|value| write_compact(value, text)).is_some()))
}

fn size(arguments: &Arguments) -> Result<ArrayRef> {
    let mut find = finder(arguments);
    let size = |value| (json::elements(value).count() + json::members(value).count()) as i64;
    arguments.collect::<_, Int64Array>(|row| Ok(find(row)?.map(size)))
}

fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.map_text(|row, text| {
        write_compact(value(row), text);
        Ok(true)
    })
}

fn write_compact(value: &str, text: &mut String) {
    let mut rest = value;
    while let Some(at) = rest.bytes().position(|byte| byte == b'"' || byte.is_ascii_whitespace()) {
        let string_bytes =
            if rest[at..].starts_with('"') { json::string_length(&rest.as_bytes()[at..]) } else { 0 };
        text.push_str(&rest[..at + string_bytes]);
        rest = rest[at + string_bytes..].trim_ascii_start();
    }
    text.push_str(rest);
}
