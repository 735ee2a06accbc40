//! The type of a column of which only text is known.

use arrow::datatypes::{DataType, TimeUnit};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

pub fn type_of_all<'a>(texts: impl Iterator<Item = &'a str>) -> DataType {
    let found = texts.fold(DataType::Null, |known, text| common_type(&known, type_of(text)));
    if found.is_null() { DataType::Utf8View } else { found }
}

/// By its shape alone. A number with leading zeros, or too long to hold exactly, is a code.
pub fn type_of(text: &str) -> DataType {
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    let fits = |pattern: &str| {
        text.len() >= pattern.len()
            && pattern
                .bytes()
                .zip(text.bytes())
                .all(|(wanted, byte)| wanted == byte || (wanted == b'9' && byte.is_ascii_digit()))
    };
    match digits {
        _ if text.is_empty() => DataType::Null,
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => DataType::Boolean,
        _ if fits("9999-99-99") && text.len() == 10 => DataType::Date32,
        _ if fits("9999-99-99 99:99") || fits("9999-99-99T99:99") => {
            match text[16..].trim_start_matches(|c: char| c.is_ascii_digit() || c == ':' || c == '.') {
                "" => TIMESTAMP,
                zone if zone == "Z" || zone.starts_with(['+', '-']) => {
                    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
                }
                _ => DataType::Utf8View,
            }
        }
        [b'0', b'0'..=b'9', ..] => DataType::Utf8View,
        [b'0'..=b'9', ..] if text.parse::<i64>().is_ok() => DataType::Int64,
        [b'0'..=b'9' | b'.', ..]
            if !digits.iter().all(u8::is_ascii_digit) && text.parse().is_ok_and(f64::is_finite) =>
        {
            DataType::Float64
        }
        _ => DataType::Utf8View,
    }
}

pub fn common_type(known: &DataType, found: DataType) -> DataType {
    match (known, &found) {
        (_, DataType::Null) => known.clone(),
        _ if known.is_null() || *known == found => found,
        _ if known.is_numeric() && found.is_numeric() => DataType::Float64,
        (DataType::Date32, &TIMESTAMP) | (&TIMESTAMP, DataType::Date32) => TIMESTAMP,
        _ => DataType::Utf8View,
    }
}
