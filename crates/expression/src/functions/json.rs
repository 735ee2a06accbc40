//! The functions behind JSON's operators and functions. They take and give JSON as text.
//!
//! The binder takes the text out of a `json` or `jsonb` value, and gives a result its type, so one kernel serves
//! both. A part or an edit of a canonical value is canonical. Any other result is cast to `jsonb`, which makes it so.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, StringViewArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use crossdock_plan::Extension;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::json_members::{JSONB_HAS_KEYS_OF_TEXT, check_value};
use super::signature::Parameter::{Any, Boolean, Integer, List, Rest, Text};
use super::signature::{Function, Returns, builtin, overload};
use crate::json::{self, Kind};
use crate::value::Value;

const TEXT: Returns = Returns::Always(DataType::Utf8View);
const TEST: Returns = Returns::Always(DataType::Boolean);

/// The most keys that one pass over an object looks for.
const KEYS_AT_ONCE: usize = 16;

/// The names have a dot, so that none can be called from SQL without the binder's conversions.
pub(super) fn all() -> Vec<Function> {
    let texts = || Returns::Always(DataType::new_list(DataType::Utf8View, true));
    let get = [
        overload(&[Text, Text], TEXT, member),
        overload(&[Text, Integer], TEXT, element),
        overload(&[Text, List], TEXT, at_path),
    ];
    let delete = [
        overload(&[Text, Text], TEXT, delete_keys),
        overload(&[Text, Integer], TEXT, delete_element),
        overload(&[Text, List], TEXT, delete_keys),
    ];
    vec![
        builtin("json.get", get),
        builtin("json.element_or_scalar", [overload(&[Text, Integer], TEXT, element_or_scalar)]),
        builtin("json.text", [overload(&[Text], TEXT, as_text)]),
        builtin("json.typeof", [overload(&[Text], TEXT, kind)]),
        builtin("json.array_length", [overload(&[Text], Returns::Always(DataType::Int32), length)]),
        builtin("json.elements", [overload(&[Text, Boolean], texts(), elements)]),
        builtin("json.keys", [overload(&[Text], texts(), keys)]),
        builtin("json.values", [overload(&[Text, Boolean], texts(), values)]),
        builtin("json.contains", [overload(&[Text, Text], TEST, contains)]),
        builtin(
            "json.has_keys",
            [overload(&[Text, List, Boolean], TEST, |arguments| has_keys(arguments, None))],
        ),
        builtin(
            JSONB_HAS_KEYS_OF_TEXT,
            [overload(&[Text, List, Boolean], TEST, |arguments| has_keys(arguments, Some(Extension::Jsonb)))],
        ),
        builtin("json.sort_key", [overload(&[Text], Returns::Always(DataType::BinaryView), sort_key)]),
        builtin("json.of", [overload(&[Any], TEXT, convert)]),
        builtin("json.build_array", [overload(&[Rest], TEXT, build_array)]),
        builtin("json.build_object", [overload(&[Rest], TEXT, build_object)]),
        builtin("json.key", [overload(&[Any], TEXT, key)]),
        builtin("json.concat", [overload(&[Text, Text], TEXT, concatenate)]),
        builtin("json.delete", delete),
        builtin("json.delete_path", [overload(&[Text, List], TEXT, edit)]),
        builtin("json.set", [overload(&[Text, List, Text, Boolean], TEXT, edit)]),
        builtin(
            "json.strip_nulls",
            [overload(&[Text], TEXT, |value| rewrite(value, json::write_without_nulls))],
        ),
        builtin("json.pretty", [overload(&[Text], TEXT, |value| rewrite(value, json::write_pretty))]),
    ]
}

fn wrong_kind(action: &str, value: &str) -> Error {
    ErrorKind::InvalidArgument.with(format!("cannot {action} a JSON {}", Kind::of(value).name()))
}

/// One row's array of text, or its one text.
fn strings(value: &Value, row: usize) -> Vec<Option<&str>> {
    let Some(lists) = value.array.as_list_opt::<i32>() else {
        return vec![Some(value.array.as_string_view().value(value.index(row)))];
    };
    let texts = lists.values().as_string_view();
    let span = lists.offsets()[value.index(row)] as usize..lists.offsets()[value.index(row) + 1] as usize;
    span.map(|index| texts.is_valid(index).then(|| texts.value(index))).collect()
}

fn select<'a, T: AsRef<str>>(
    arguments: &'a Arguments,
    pick: impl Fn(&'a str, usize) -> Option<T>,
) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.map_text(|row, out| {
        json::check_escapes(value(row))?;
        Ok(pick(value(row), row).map(|part| out.push_str(part.as_ref())).is_some())
    })
}

fn member(arguments: &Arguments) -> Result<ArrayRef> {
    let key = arguments.text(1);
    select(arguments, |object, row| json::member(object, key(row)))
}

fn element(arguments: &Arguments) -> Result<ArrayRef> {
    let index = arguments.read::<Int64Type>(1);
    select(arguments, |array, row| json::element(array, index(row)))
}

/// To `jsonb`, a scalar is also an array that holds only itself.
fn element_or_scalar(arguments: &Arguments) -> Result<ArrayRef> {
    let index = arguments.read::<Int64Type>(1);
    select(arguments, |value, row| match Kind::of(value) {
        Kind::Array | Kind::Object => json::element(value, index(row)),
        _ => matches!(index(row), 0 | -1).then_some(value),
    })
}

/// Each step may read all of the value, so a long path into a deep value takes long.
fn at_path(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.map_text(|row, out| {
        let mut part = value(row).trim_ascii();
        for step in strings(&arguments.values[1], row) {
            crate::stop::check()?;
            let Some(inner) = step.and_then(|step| json::step(part, step)) else { return Ok(false) };
            part = inner;
        }
        out.push_str(part);
        Ok(true)
    })
}

fn as_text(arguments: &Arguments) -> Result<ArrayRef> {
    select(arguments, |value, _| json::as_text(value))
}

fn kind(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.collect::<_, StringViewArray>(|row| Ok(Some(Kind::of(value(row)).name())))
}

fn length(arguments: &Arguments) -> Result<ArrayRef> {
    let array = arguments.text(0);
    arguments.map::<Int32Type>(|row| match Kind::of(array(row)) {
        Kind::Array => Ok(json::elements(array(row)).count() as i32),
        _ => Err(wrong_kind("get the array length of", array(row))),
    })
}

/// A list for each row, from a value that must be of this `kind`.
fn lists<'a, Parts: Iterator<Item = Option<Cow<'a, str>>>>(
    arguments: &'a Arguments,
    kind: Kind,
    parts: impl Fn(&'a str, usize) -> Parts,
) -> Result<ArrayRef> {
    let value = arguments.text(0);
    let add = |row, all: &mut Vec<_>| {
        if Kind::of(value(row)) != kind {
            return Err(wrong_kind(
                if kind == Kind::Array { "extract elements from" } else { "extract members from" },
                value(row),
            ));
        }
        json::check_escapes(value(row))?;
        all.extend(parts(value(row), row));
        Ok(true)
    };
    arguments.map_lists(add, |all| Ok(Arc::new(all.into_iter().collect::<StringViewArray>())))
}

fn perhaps_as_text(value: &str, as_text: bool) -> Option<Cow<'_, str>> {
    if as_text { json::as_text(value) } else { Some(value.into()) }
}

/// The second argument says whether they are wanted as text.
fn elements(arguments: &Arguments) -> Result<ArrayRef> {
    lists(arguments, Kind::Array, |array, row| {
        json::elements(array).map(move |value| perhaps_as_text(value, arguments.flag(1, row)))
    })
}

fn keys(arguments: &Arguments) -> Result<ArrayRef> {
    lists(arguments, Kind::Object, |object, _| json::members(object).map(|(key, _)| Some(key)))
}

fn values(arguments: &Arguments) -> Result<ArrayRef> {
    lists(arguments, Kind::Object, |object, row| {
        json::members(object).map(move |(_, value)| perhaps_as_text(value, arguments.flag(1, row)))
    })
}

fn contains(arguments: &Arguments) -> Result<ArrayRef> {
    let [outer, inner] = [0, 1].map(|index| arguments.text(index));
    arguments.collect::<_, BooleanArray>(|row| json::contains(outer(row), inner(row), 0).map(Some))
}

fn is_string(value: &str, text: &str) -> bool {
    Kind::of(value) == Kind::String && json::as_text(value).is_some_and(|string| string == text)
}

/// Whether any of the texts, or all if the third argument says so, is an object's key or an array's string.
/// With `cast_to`, the value is any text, and has yet to be checked.
fn has_keys(arguments: &Arguments, cast_to: Option<Extension>) -> Result<ArrayRef> {
    let (value, mut lists) = (arguments.text(0), Compiled::new());
    let keys_in = |row| Ok(Vec::from_iter(strings(&arguments.values[1], row).into_iter().flatten()));
    arguments.collect::<_, BooleanArray>(|row| {
        let needs_all = arguments.flag(2, row);
        let keys = &*lists.get(arguments.values[1].index(row), keys_in)?;
        if keys.len() <= KEYS_AT_ONCE && Kind::of(value(row)) == Kind::Object {
            let mut found = [false; KEYS_AT_ONCE];
            let note =
                |own: &str, _| keys.iter().zip(&mut found).for_each(|(key, found)| *found |= *key == own);
            if json::visit_if_ordinary(value(row), note) {
                return Ok(Some(found[..keys.len()].contains(&!needs_all) != needs_all));
            }
        }
        if cast_to.is_some() {
            check_value(arguments, row, cast_to)?;
        }
        for key in keys {
            crate::stop::check()?;
            let mut strings = json::elements(value(row)).chain([value(row)]);
            let is_there =
                json::member(value(row), key).is_some() || strings.any(|string| is_string(string, key));
            if is_there != needs_all {
                return Ok(Some(is_there));
            }
        }
        Ok(Some(needs_all))
    })
}

fn sort_key(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.collect::<_, BinaryViewArray>(|row| Ok(Some(crossdock_keys::jsonb_key(value(row)))))
}

fn as_json(arguments: &Arguments) -> Result<Vec<StringViewArray>> {
    let convert = |value: &Value| {
        let texts = value.map(|array| Ok(Arc::new(json::to_json(array)?)))?;
        Ok(texts.into_array(arguments.rows)?.as_string_view().clone())
    };
    arguments.values.iter().map(convert).collect()
}

fn or_null(values: &StringViewArray, row: usize) -> &str {
    if values.is_valid(row) { values.value(row) } else { "null" }
}

fn convert(arguments: &Arguments) -> Result<ArrayRef> {
    Ok(Arc::new(as_json(arguments)?.remove(0)))
}

fn build_array(arguments: &Arguments) -> Result<ArrayRef> {
    let elements = as_json(arguments)?;
    arguments.map_text(|row, out| {
        let write = |values, out: &mut String| {
            out.push_str(or_null(values, row));
            Ok(())
        };
        json::write_all(&elements, ["[", ", ", "]"], out, write).map(|()| true)
    })
}

fn write_key(keys: &StringViewArray, row: usize, out: &mut String) -> Result<()> {
    match Kind::of(or_null(keys, row)) {
        Kind::String => out.push_str(keys.value(row)),
        Kind::Number | Kind::Boolean => json::write_string(keys.value(row), out),
        _ => return Err(ErrorKind::InvalidArgument.with("a key must be a scalar that is not null")),
    }
    Ok(())
}

fn key(arguments: &Arguments) -> Result<ArrayRef> {
    let keys = as_json(arguments)?;
    arguments.map_text(|row, out| write_key(&keys[0], row, out).map(|()| true))
}

fn build_object(arguments: &Arguments) -> Result<ArrayRef> {
    let parts = as_json(arguments)?;
    let (members, []) = parts.as_chunks::<2>() else {
        return Err(ErrorKind::InvalidArgument.with("argument list must have even number of elements"));
    };
    arguments.map_text(|row, out| {
        let write = |[keys, values]: &[StringViewArray; 2], out: &mut String| {
            write_key(keys, row, out).map(|()| out.extend([" : ", or_null(values, row)]))
        };
        json::write_all(members, ["{", ", ", "}"], out, write).map(|()| true)
    })
}

/// Two objects are merged. Otherwise each side that is not an array is taken for an array of one element.
fn concatenate(arguments: &Arguments) -> Result<ArrayRef> {
    let sides = [0, 1].map(|index| arguments.text(index));
    arguments.map_text(|row, out| {
        let sides = [sides[0](row), sides[1](row)].map(str::trim_ascii);
        let kind =
            if sides.iter().all(|side| Kind::of(side) == Kind::Object) { Kind::Object } else { Kind::Array };
        let insides = sides.map(|side| {
            if Kind::of(side) == kind { side.get(1..side.len() - 1).unwrap_or_default() } else { side }
        });
        let parts: Vec<_> = insides.into_iter().filter(|inside| !inside.trim_ascii().is_empty()).collect();
        *out = if kind == Kind::Object {
            format!("{{{}}}", parts.join(","))
        } else {
            format!("[{}]", parts.join(","))
        };
        Ok(true)
    })
}

fn container<'a>(value: &'a str, action: &str) -> Result<&'a str> {
    if Kind::of(value) >= Kind::Array { Ok(value) } else { Err(wrong_kind(action, value)) }
}

fn delete_keys(arguments: &Arguments) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.map_text(|row, out| {
        out.push_str(container(value(row), "delete from")?);
        for key in strings(&arguments.values[1], row).into_iter().flatten() {
            crate::stop::check()?;
            *out = match Kind::of(out) {
                Kind::Object => json::edited(out, &[key], None, false)?,
                _ => format!(
                    "[{}]",
                    json::elements(out)
                        .filter(|element| !is_string(element, key))
                        .collect::<Vec<_>>()
                        .join(", ")
                ),
            };
        }
        Ok(true)
    })
}

fn delete_element(arguments: &Arguments) -> Result<ArrayRef> {
    let array = arguments.text(0);
    let index = arguments.read::<Int64Type>(1);
    arguments.map_text(|row, out| {
        if Kind::of(array(row)) != Kind::Array {
            return Err(wrong_kind("delete by an index from", array(row)));
        }
        *out = json::edited(array(row), &[&index(row).to_string()], None, false)?;
        Ok(true)
    })
}

/// Deletes what is at a path, or sets it if there is a third argument.
fn edit(arguments: &Arguments) -> Result<ArrayRef> {
    let [value, new] = [0, 2].map(|index| arguments.text(index));
    arguments.map_text(|row, out| {
        let value = container(value(row), "follow a path in")?;
        let (new, may_add) = ((arguments.values.len() > 2).then(|| new(row)), arguments.flag(3, row));
        // Where there is nothing to change, any path will do.
        if ["[]", "{}"].contains(&value) && (new.is_none() || !may_add) {
            out.push_str(value);
            return Ok(true);
        }
        let path = strings(&arguments.values[1], row).into_iter().collect::<Option<Vec<_>>>();
        let path = path.ok_or_else(|| ErrorKind::InvalidArgument.with("a path's element is null"))?;
        *out = json::edited(value, &path, new, may_add)?;
        Ok(true)
    })
}

fn rewrite(arguments: &Arguments, write: fn(&str, usize, &mut String) -> Result<()>) -> Result<ArrayRef> {
    let value = arguments.text(0);
    arguments.map_text(|row, out| {
        json::check_escapes(value(row))?;
        write(value(row), 0, out).map(|()| true)
    })
}
