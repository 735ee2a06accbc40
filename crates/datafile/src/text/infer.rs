//! The type of a column of which only text is known.

use arrow::datatypes::{DataType, TimeUnit};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// A double holds every integer up to this one.
const LARGEST_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

/// What the values of a column have shown so far.
#[derive(Clone, Default)]
pub struct Inference {
    /// `None` while all have been empty.
    common: Option<DataType>,
    /// Some number has more digits before its point than a double would keep.
    has_long_number: bool,
}

impl Inference {
    pub fn see(&mut self, text: &str) {
        if text.is_empty() || self.common == Some(DataType::Utf8View) {
            return;
        }
        let found = type_of(text);
        self.has_long_number |= found.is_numeric() && is_long_number(text);
        self.widen(found);
    }

    /// Takes in what other values of the column have shown.
    pub fn merge(&mut self, other: &Self) {
        self.has_long_number |= other.has_long_number;
        if let Some(found) = &other.common {
            self.widen(found.clone());
        }
    }

    fn widen(&mut self, found: DataType) {
        self.common = Some(match &self.common {
            Some(known) => common_type(known, found),
            None => found,
        });
    }

    pub fn data_type(self) -> DataType {
        match self.common {
            Some(DataType::Float64) if self.has_long_number => DataType::Utf8View,
            common => common.unwrap_or(DataType::Utf8View),
        }
    }
}

pub fn type_of_all<'a>(texts: impl Iterator<Item = &'a str>) -> DataType {
    let mut inference = Inference::default();
    texts.for_each(|text| inference.see(text));
    inference.data_type()
}

/// A number with an exponent was a float to whoever wrote it, so it does not count.
fn is_long_number(text: &str) -> bool {
    if text.len() <= f64::DIGITS as usize || text.contains(['e', 'E']) {
        return false;
    }
    let whole = text.trim_start_matches('-').split('.').next().unwrap_or_default();
    !whole.is_empty() && !whole.parse().is_ok_and(|whole: u64| whole <= LARGEST_EXACT_INTEGER)
}

/// By its shape alone. A number with leading zeros, or too long to hold exactly, is a code.
fn type_of(text: &str) -> DataType {
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    let fits = |pattern: &str| {
        text.len() >= pattern.len()
            && pattern
                .bytes()
                .zip(text.bytes())
                .all(|(wanted, byte)| wanted == byte || (wanted == b'9' && byte.is_ascii_digit()))
    };
    match digits {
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

fn common_type(known: &DataType, found: DataType) -> DataType {
    match (known, &found) {
        _ if *known == found => found,
        _ if known.is_numeric() && found.is_numeric() => DataType::Float64,
        (DataType::Date32, &TIMESTAMP) | (&TIMESTAMP, DataType::Date32) => TIMESTAMP,
        _ => DataType::Utf8View,
    }
}
