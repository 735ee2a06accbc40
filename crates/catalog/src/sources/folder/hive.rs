//! Columns that are kept in folders' names, as in `trips/year=2024/part-0.parquet`.

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// What one folder's name says of every row below it. An empty value is null.
pub struct Key {
    pub name: String,
    pub value: String,
}

/// From the unbroken run of `name=value` folders that ends at the file's own, outermost first.
pub fn keys_of(path: &str) -> Vec<Key> {
    let decoded = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let key = |folder: &str| {
        let (name, value) = folder.split_once('=').filter(|(name, _)| !name.is_empty())?;
        Some(Key { name: decoded(name), value: if value == NULL { String::new() } else { decoded(value) } })
    };
    let mut keys: Vec<_> = path.rsplit('/').skip(1).map_while(key).collect();
    keys.reverse();
    keys
}

pub(crate) fn folder_name(column: &str, value: &ScalarValue) -> Result<String> {
    let text = cast(&value.to_array()?, &DataType::Utf8View)?;
    let text = text.as_string_view().iter().flatten().find(|text| !text.is_empty()).unwrap_or(NULL);
    Ok(format!("{}={}", utf8_percent_encode(column, ESCAPED), utf8_percent_encode(text, ESCAPED)))
}
