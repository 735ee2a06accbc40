//! Functions that build maps from their entries, from other maps and from text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StringViewArray, StructArray};
use arrow::compute::interleave;
use arrow::datatypes::{DataType, Field, Fields};
use crossdock_plan::{map_of, map_parts};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::arguments::Arguments;
use super::array_sets::keys_of;
use super::arrays::{assemble_own, span};
use super::signature::Parameter::{List, Map, Rest, Text};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{cast, check_map_keys};
use crate::stop;

pub(super) fn all() -> Vec<Function> {
    let texts = Returns::Always(map_of(DataType::Utf8View, DataType::Utf8View));
    vec![
        builtin("map_entries", [overload(&[Map], Returns::Computed(entries_type), entries)])
            .example("map_entries(map(array['a'], array[1]))", ""),
        builtin("map_from_entries", [overload(&[List], Returns::Computed(map_type), from_entries)])
            .example("map_from_entries(array[('a', 1), ('b', 2)])", "Equal keys are an error"),
        builtin("map_concat", [overload(&[Map, Map, Rest], Returns::SameAs(0), concatenate)]).example(
            "map_concat(map(array['a'], array[1]), map(array['a'], array[5]))",
            "A key's last value wins",
        ),
        builtin("split_to_map", [overload(&[Text; 3], texts, split)])
            .example("split_to_map('a=1,b=2', ',', '=')", "Equal keys are an error"),
    ]
}

fn entry_fields(map: &DataType) -> Fields {
    let names_and_types = ["key", "value"].into_iter().zip(map_parts(map).into_iter().flatten());
    names_and_types.map(|(name, data_type)| Field::new(name, data_type.clone(), true)).collect()
}

fn entries_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    DataType::new_list(DataType::Struct(entry_fields(&types[0])), true)
}

/// It is `Null` unless the elements are pairs.
fn map_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    let DataType::List(element) = &types[0] else { return DataType::Null };
    let DataType::Struct(members) = element.data_type() else { return DataType::Null };
    let [key, value] = &members[..] else { return DataType::Null };
    let [key, value] = [key, value]
        .map(|part| if part.data_type().is_null() { DataType::Utf8View } else { part.data_type().clone() });
    map_of(key, value)
}

fn entries(arguments: &Arguments) -> Result<ArrayRef> {
    let maps = arguments.first()?;
    let maps = maps.as_map();
    let pairs =
        StructArray::try_new(entry_fields(maps.data_type()), maps.entries().columns().to_vec(), None)?;
    let field = Arc::new(Field::new_list_field(pairs.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, maps.offsets().clone(), Arc::new(pairs), maps.nulls().cloned())?))
}

/// Makes a map of each list of pairs. The lists leave no gaps between them.
fn maps_of(pairs: &ArrayRef, result: &DataType) -> Result<ArrayRef> {
    let misfit = || ErrorKind::TypeMismatch.with("a map's entries are pairs");
    let lists = pairs.as_list::<i32>();
    let pairs = lists.values().as_struct_opt().ok_or_else(misfit)?;
    let DataType::Map(field, _) = result else { return Err(misfit()) };
    let DataType::Struct(parts) = field.data_type() else { return Err(misfit()) };
    if pairs.null_count() > 0 {
        return Err(ErrorKind::InvalidArgument.with("a map's entries must not be null"));
    }
    let columns = pairs.columns().iter().zip(parts).map(|(column, part)| cast(column, part.data_type()));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    check_map_keys(&columns[0], lists.offsets())?;
    let entries = StructArray::try_new(parts.clone(), columns, None)?;
    Ok(Arc::new(MapArray::try_new(
        field.clone(),
        lists.offsets().clone(),
        entries,
        lists.nulls().cloned(),
        false,
    )?))
}

fn from_entries(arguments: &Arguments) -> Result<ArrayRef> {
    maps_of(&assemble_own(arguments, |row| Ok(span(&arguments.values[0], row)))?, &arguments.result)
}

/// The binder has given all the maps one type.
fn concatenate(arguments: &Arguments) -> Result<ArrayRef> {
    let maps: Vec<_> = arguments.values.iter().map(|value| value.array.as_map()).collect();
    let keys = maps.iter().map(|maps| keys_of(maps.keys())).collect::<Result<Vec<_>>>()?;
    let mut places = HashMap::new();
    let merge = |row, picked: &mut Vec<(usize, usize)>| {
        if arguments.values.iter().any(|value| value.array.is_null(value.index(row))) {
            return Ok(false);
        }
        // Clearing takes as long as the table is large, and an earlier row may have been much longer.
        places.clear();
        places.shrink_to(64);
        for (source, value) in arguments.values.iter().enumerate() {
            let offsets = &maps[source].value_offsets()[value.index(row)..];
            for index in offsets[0] as usize..offsets[1] as usize {
                let place = *places.entry(keys[source].row(index)).or_insert(picked.len());
                match picked.get_mut(place) {
                    Some(earlier) => *earlier = (source, index),
                    None => picked.push((source, index)),
                }
            }
            stop::check()?;
        }
        Ok(true)
    };
    let sources: Vec<_> = maps.iter().map(|maps| maps.entries() as &dyn Array).collect();
    maps_of(&arguments.map_lists(merge, |picked| Ok(interleave(&sources, &picked)?))?, &arguments.result)
}

fn split(arguments: &Arguments) -> Result<ArrayRef> {
    let [text, between, within] = [0, 1, 2].map(|index| arguments.text(index));
    let add = |row, pairs: &mut Vec<_>| {
        let (between, within) = (between(row), within(row));
        if between.is_empty() || within.is_empty() || between == within {
            return Err(ErrorKind::InvalidArgument.with("the delimiters must differ, and must not be empty"));
        }
        for entry in text(row).split_terminator(between) {
            stop::check()?;
            pairs.push(entry.split_once(within).filter(|(_, value)| !value.contains(within)).ok_or_else(
                || {
                    let message =
                        format!("the entry \"{entry:.200}\" must have the delimiter \"{within:.200}\" once");
                    ErrorKind::InvalidArgument.with(message)
                },
            )?);
        }
        Ok(true)
    };
    let pairs = arguments.map_lists(add, |pairs| {
        let keys = Arc::new(StringViewArray::from_iter_values(pairs.iter().map(|pair| pair.0)));
        let values = Arc::new(StringViewArray::from_iter_values(pairs.iter().map(|pair| pair.1)));
        Ok(Arc::new(StructArray::try_new(entry_fields(&arguments.result), vec![keys, values], None)?))
    })?;
    maps_of(&pairs, &arguments.result)
}
