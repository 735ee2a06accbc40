//! The type of a column of which only text is known.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, TimeUnit};
use crossdock_expression::json::{self, Kind};
use crossdock_expression::{has_digits, has_nanoseconds};

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// A double holds every integer up to this one.
const LARGEST_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;
/// No double needs more digits than this to be told from its neighbours.
const MAX_DOUBLE_DIGITS: usize = 17;
/// JSON that is nested more deeply is text, and so are objects with more keys, which must be data.
const MAX_JSON_DEPTH: usize = 32;
const MAX_JSON_KEYS: usize = 1664;

/// What the values of a column have shown so far.
#[derive(Clone, Default)]
pub struct Inference {
    /// `None` while all have been empty.
    common: Option<DataType>,
    /// Some number has more digits than a double would keep.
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

    /// A string counts as what it holds, and an empty one is text: JSON has another way to write null.
    pub fn see_json(&mut self, value: &str) {
        match json::as_text(value).as_deref() {
            Some("") => self.widen(DataType::Utf8View),
            text => self.see(text.unwrap_or_default()),
        }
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

/// For each of a file's column `names`, its place among those that are `known` from other files. Case is ignored, unless
/// it is all that tells two names of either list apart.
pub fn places_among(names: &[String], known: &[String]) -> Vec<Option<usize>> {
    fn by_lower_case(names: &[String]) -> HashMap<String, Vec<usize>> {
        let mut places: HashMap<_, Vec<_>> = HashMap::new();
        for (place, name) in names.iter().enumerate() {
            places.entry(name.to_ascii_lowercase()).or_default().push(place);
        }
        places
    }
    let (in_file, in_known) = (by_lower_case(names), by_lower_case(known));
    let place = |name: &String| {
        let key = name.to_ascii_lowercase();
        match (&in_file[&key][..], &in_known.get(&key)?[..]) {
            ([_], &[only]) => Some(only),
            (_, alike) => alike.iter().copied().find(|&place| known[place] == *name),
        }
    };
    names.iter().map(place).collect()
}

/// Whether a column that was inferred to be of `data_type` would have stayed so, had `text` been seen too.
pub(super) fn would_keep(data_type: &DataType, text: &str) -> bool {
    let mut inference = Inference { common: Some(data_type.clone()), has_long_number: false };
    inference.see(text);
    inference.data_type() == *data_type
        || *data_type == DataType::Float64 && text.parse().is_ok_and(|value: f64| !value.is_finite())
}

/// What the JSON values of a column have shown so far.
#[derive(Default)]
pub struct JsonInference {
    /// `None` while all have been null. Values of different kinds count as strings.
    kind: Option<Kind>,
    scalars: Inference,
    /// An object's members, in the order in which they first appear, or an array's one element.
    parts: Vec<(String, JsonInference)>,
    places: HashMap<String, usize>,
}

impl JsonInference {
    pub fn see(&mut self, value: &str, depth: usize) {
        let kind = Kind::of(value);
        if kind == Kind::Null {
            return;
        }
        let is_text = self.kind.is_some_and(|known| known != kind)
            || depth > MAX_JSON_DEPTH
            || depth > 0 && self.parts.len() > MAX_JSON_KEYS;
        match self.kind.insert(if is_text { Kind::String } else { kind }) {
            Kind::Object => {
                json::members(value).for_each(|(key, value)| self.part(&key).see(value, depth + 1))
            }
            Kind::Array => json::elements(value).for_each(|value| self.part("").see(value, depth + 1)),
            Kind::Number | Kind::Boolean => self.scalars.see(value),
            Kind::String | Kind::Null => {}
        }
    }

    fn part(&mut self, name: &str) -> &mut Self {
        if !self.places.contains_key(name) {
            self.places.insert(name.to_owned(), self.parts.len());
            self.parts.push((name.to_owned(), Self::default()));
        }
        &mut self.parts[self.places[name]].1
    }

    /// The names and types of the objects' members.
    pub fn members(self) -> Vec<(String, DataType)> {
        self.parts.into_iter().map(|(name, part)| (name, part.data_type())).collect()
    }

    fn data_type(self) -> DataType {
        match self.kind {
            Some(Kind::Object) if !self.parts.is_empty() => {
                let members = self.members().into_iter();
                DataType::Struct(members.map(|(name, data_type)| Field::new(name, data_type, true)).collect())
            }
            Some(Kind::Array) => DataType::new_list(
                self.members().pop().map_or(DataType::Utf8View, |(_, element)| element),
                true,
            ),
            Some(Kind::Number | Kind::Boolean) => self.scalars.data_type(),
            _ => DataType::Utf8View,
        }
    }
}

/// Whether a double would not give the number back. A double that was printed with digits to spare does come back.
fn is_long_number(text: &str) -> bool {
    let has_exponent = text.contains(['e', 'E']);
    if text.len() <= f64::DIGITS as usize && !has_exponent {
        return false;
    }
    let whole = text.trim_start_matches('-').split('.').next().unwrap_or_default();
    let is_plausible = has_exponent
        || text.replace(['-', '.'], "").trim_matches('0').len() <= MAX_DOUBLE_DIGITS
            && (whole.is_empty() || whole.parse().is_ok_and(|whole: u64| whole <= LARGEST_EXACT_INTEGER));
    !(is_plausible && text.parse().is_ok_and(|value| has_digits(value, text)))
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
                _ if has_nanoseconds(text) => DataType::Utf8View,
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
