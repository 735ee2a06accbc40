//! Finds several members of a JSON value in one pass. The compiler puts these in the place of `json.get`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewBuilder, StructArray};
use arrow::datatypes::{DataType, Field, Fields};
use crossdock_plan::Extension;
use crossdock_protocol::Result;

use super::arguments::Arguments;
use super::signature::Parameter::{Rest, Text};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{cast, unwrapped};
use crate::json;

/// `(value, keys...)`: a struct with the member of the value for each of the constant keys, which all differ.
pub(crate) const JSON_MEMBERS: &str = "json.members";
/// The same for the cast of any text to `json`.
pub(crate) const JSON_MEMBERS_OF_TEXT: &str = "json.members_of_text";
/// The same for its cast to `jsonb`. The members are as they were written, so that only those which are not taken
/// apart further need to be rewritten.
pub(crate) const JSONB_MEMBERS_OF_TEXT: &str = "json.members_of_jsonb_text";
/// `(member)`: one of those, as `jsonb` holds it.
pub(crate) const JSONB_OF_MEMBER: &str = "json.canonical";
/// `json.has_keys` for the cast of any text to `jsonb`.
pub(crate) const JSONB_HAS_KEYS_OF_TEXT: &str = "json.has_keys_of_text";

pub(super) fn all() -> Vec<Function> {
    const MEMBERS: Returns = Returns::Computed(|types, _| members_type(types.len() - 1));
    let reader = |name, kernel| builtin(name, [overload(&[Text, Rest], MEMBERS, kernel)]);
    vec![
        reader(JSON_MEMBERS, |arguments| members(arguments, None)),
        reader(JSON_MEMBERS_OF_TEXT, |arguments| members(arguments, Some(Extension::Json))),
        reader(JSONB_MEMBERS_OF_TEXT, |arguments| members(arguments, Some(Extension::Jsonb))),
        builtin(JSONB_OF_MEMBER, [overload(&[Text], Returns::Always(DataType::Utf8View), canonical)]),
    ]
}

fn fields(count: usize) -> Fields {
    (0..count).map(|position| Field::new(format!("key {position}"), DataType::Utf8View, true)).collect()
}

pub(crate) fn members_type(count: usize) -> DataType {
    DataType::Struct(fields(count))
}

fn members(arguments: &Arguments, cast_to: Option<Extension>) -> Result<ArrayRef> {
    let text = arguments.text(0);
    let keys: Vec<_> = (1..arguments.values.len()).map(|index| arguments.text(index)(0)).collect();
    let position_of = |key: &str| keys.iter().position(|&wanted| wanted == key);
    let mut builders: Vec<_> =
        keys.iter().map(|_| StringViewBuilder::with_capacity(arguments.rows)).collect();
    let mut found = vec![None; keys.len()];
    for row in 0..arguments.rows {
        found.fill(None);
        let note = |key: &str, member| {
            if let Some(position) = position_of(key) {
                found[position] = Some(member);
            }
        };
        if !arguments.is_null(row) && !json::visit_if_ordinary(text(row), note) {
            check_value(arguments, row, cast_to)?;
            for (member, key) in found.iter_mut().zip(&keys) {
                crate::stop::check()?;
                *member = json::member(text(row), key);
            }
        }
        builders.iter_mut().zip(&found).for_each(|(builder, &member)| builder.append_option(member));
    }
    let columns = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef).collect();
    Ok(Arc::new(StructArray::try_new(fields(keys.len()), columns, None)?))
}

fn canonical(arguments: &Arguments) -> Result<ArrayRef> {
    let member = arguments.text(0);
    arguments.map_text(|row, out| json::write_canonical(member(row), out).map(|()| true))
}

/// Fails unless the first argument's text in one row can be cast, and then taken apart.
pub(super) fn check_value(arguments: &Arguments, row: usize, cast_to: Option<Extension>) -> Result<()> {
    let texts = &arguments.values[0];
    let mut value = texts.array.slice(texts.index(row), 1);
    if let Some(extension) = cast_to {
        value = unwrapped(&cast(&value, &extension.data_type())?)?;
    }
    json::check_escapes(value.as_string_view().value(0))
}
