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
/// The same for its cast to `jsonb`.
pub(crate) const JSONB_MEMBERS_OF_TEXT: &str = "json.canonical_members_of_text";

pub(super) fn all() -> Vec<Function> {
    const MEMBERS: Returns = Returns::Computed(|types, _| members_type(types.len() - 1));
    let reader = |name, kernel| builtin(name, [overload(&[Text, Rest], MEMBERS, kernel)]);
    vec![
        reader(JSON_MEMBERS, |arguments| members(arguments, None)),
        reader(JSON_MEMBERS_OF_TEXT, |arguments| members(arguments, Some(Extension::Json))),
        reader(JSONB_MEMBERS_OF_TEXT, |arguments| members(arguments, Some(Extension::Jsonb))),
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
    let mut canonical = String::new();
    for row in 0..arguments.rows {
        found.fill(None);
        let note = |key: &str, member| {
            if let Some(position) = position_of(key) {
                found[position] = Some(member);
            }
        };
        if !arguments.is_null(row) && !json::visit_if_ordinary(text(row), note) {
            let value = checked_value(arguments, row, cast_to)?;
            for (builder, key) in builders.iter_mut().zip(&keys) {
                crate::stop::check()?;
                builder.append_option(json::member(value.as_string_view().value(0), key));
            }
            continue;
        }
        for (builder, &member) in builders.iter_mut().zip(&found) {
            match member {
                Some(member) if cast_to == Some(Extension::Jsonb) => {
                    canonical.clear();
                    json::write_canonical(member, &mut canonical)?;
                    builder.try_append_value(&canonical)?;
                }
                member => builder.append_option(member),
            }
        }
    }
    let columns = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef).collect();
    Ok(Arc::new(StructArray::try_new(fields(keys.len()), columns, None)?))
}

/// One row's text after its cast, if it can be taken apart.
fn checked_value(arguments: &Arguments, row: usize, cast_to: Option<Extension>) -> Result<ArrayRef> {
    let texts = &arguments.values[0];
    let mut value = texts.array.slice(texts.index(row), 1);
    if let Some(extension) = cast_to {
        value = unwrapped(&cast(&value, &extension.data_type())?)?;
    }
    json::check_escapes(value.as_string_view().value(0))?;
    Ok(value)
}
