//! Format 1 read Spark's 96-bit timestamps as a `timestamp`, and now they are a `timestamptz`. A view that was written
//! for the old type has it declared in its text.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, FieldRef};
use crossdock_coordinator::Pinned;
use crossdock_plan::{FileSet, Origin};
use crossdock_protocol::Result;

use crate::tables::declarations::{literal, quoted};
use crate::tables::spliced;

/// Returns `None` if `query` reads no such timestamps.
pub async fn with_int96_declared(query: &str, pinned: &Pinned) -> Result<Option<String>> {
    let mut calls = BTreeMap::new();
    for (name, place) in crossdock_sql::calls_of_files(query)? {
        let (Origin::Files(files), Some(table)) = (&name.origin, pinned.get(&name)) else { continue };
        let int96 = if files.columns.is_empty() { table.int96_columns().await? } else { Vec::new() };
        let columns = table.columns().iter().map(|column| {
            let mut declared = column.sql_type.clone();
            if int96.contains(&column.name.as_str()) {
                declared.data_type = without_zones(&declared.data_type);
            }
            format!("{} {declared}", quoted(&column.name))
        });
        if !int96.is_empty() {
            let call = call_of(&name.schema, files, &columns.collect::<Vec<_>>().join(", "));
            calls.insert(place.start, (place.end, call));
        }
    }
    Ok((!calls.is_empty()).then(|| spliced(query, calls)))
}

fn call_of(function: &str, files: &FileSet, columns: &str) -> String {
    let urls: Vec<_> = files.patterns.iter().map(|url| literal(url)).collect();
    let urls = if let [url] = &urls[..] { url.clone() } else { format!("ARRAY[{}]", urls.join(", ")) };
    let options =
        files.options.iter().map(|(name, value)| format!("{} => {}, ", quoted(name), literal(value)));
    format!(" {function}({urls}, {}columns => {})", options.collect::<String>(), literal(columns))
}

fn without_zones(data_type: &DataType) -> DataType {
    let part = |field: &FieldRef| Field::clone(field).with_data_type(without_zones(field.data_type()));
    match data_type {
        DataType::Timestamp(unit, _) => DataType::Timestamp(*unit, None),
        DataType::List(element) => DataType::List(part(element).into()),
        DataType::Map(entries, is_sorted) => DataType::Map(part(entries).into(), *is_sorted),
        DataType::Struct(members) => DataType::Struct(members.iter().map(part).collect()),
        other => other.clone(),
    }
}
