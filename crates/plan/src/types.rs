//! The SQL types that Arrow has no type for, and the shapes of rows and maps.
//!
//! A value of an [`Extension`] type is a struct of one member, whose name says which type it is. So the type is
//! never lost: not in an array, a union, an exchange or a spill, and no operator has to know of it.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::Numeric;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Extension {
    /// Valid JSON, as it was written.
    Json,
    /// Valid JSON in PostgreSQL's canonical form: one space after each comma and colon, and each object's keys
    /// in order and different.
    Jsonb,
    /// Sixteen bytes.
    Uuid,
    /// Text whose trailing spaces are shown, but count for nothing else. Each value of a `char(n)` is padded to that
    /// length. Without a length it is PostgreSQL's `bpchar`, whose values have the spaces that they came with.
    Char(Option<u64>),
    /// Text that differs from `text` in one way: it loses its trailing spaces when it is compared with a `char`.
    Varchar,
    /// A [packed](crate::TimeTz::packed) time with its offset. The member is typed as a `timestamptz`, only so that it
    /// is given the session's zone as those are. A table holds its text.
    TimeTz,
    /// A number with a scale of its own.
    Numeric(Numeric),
}

impl Extension {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Json, Self::Jsonb, Self::Uuid, Self::TimeTz]
            .into_iter()
            .find(|extension| extension.name() == name)
    }

    /// The inverse of [`Self::label`].
    pub fn labelled(label: &str) -> Option<Self> {
        match label {
            "bpchar" => Some(Self::Char(None)),
            "varchar" => Some(Self::Varchar),
            _ if let Some(length) = label.strip_prefix("char(") => {
                Some(Self::Char(Some(length.strip_suffix(')')?.parse().ok()?)))
            }
            _ => Numeric::labelled(label).map(Self::Numeric).or_else(|| Self::named(label)),
        }
    }

    pub fn of(data_type: &DataType) -> Option<Self> {
        let DataType::Struct(members) = data_type else { return None };
        let [member] = &members[..] else { return None };
        Self::labelled(member.name().strip_prefix('$')?)
            .filter(|found| found.storage() == with_zone(member.data_type(), "UTC"))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Uuid => "uuid",
            Self::Char(_) => "bpchar",
            Self::Varchar => "varchar",
            Self::TimeTz => "timetz",
            Self::Numeric(_) => "numeric",
        }
    }

    /// Its name, with its length if it has one.
    pub fn label(self) -> String {
        match self {
            Self::Char(Some(length)) => format!("char({length})"),
            Self::Numeric(numeric) => numeric.label(),
            _ => self.name().to_owned(),
        }
    }

    /// Whether it is one of the types that stand beside `text`, and are converted to that wherever it is needed.
    pub fn is_string(self) -> bool {
        matches!(self, Self::Char(_) | Self::Varchar)
    }

    /// The type of its one member.
    pub fn storage(self) -> DataType {
        match self {
            Self::Uuid | Self::Numeric(_) => DataType::BinaryView,
            Self::TimeTz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            _ => DataType::Utf8View,
        }
    }

    pub fn member(self) -> Field {
        Field::new(format!("${}", self.label()), self.storage(), true)
    }

    pub fn data_type(self) -> DataType {
        DataType::Struct(vec![self.member()].into())
    }
}

const ARROW_EXTENSION_KEY: &str = "ARROW:extension:name";
const ARROW_UUID: &str = "arrow.uuid";

/// Whether a file or a client says that the bytes of `field` are UUIDs.
pub fn is_marked_as_uuid(field: &Field) -> bool {
    field.extension_type_name() == Some(ARROW_UUID)
}

pub fn marked_as_uuid(mut field: Field) -> Field {
    field.metadata_mut().insert(ARROW_EXTENSION_KEY.to_owned(), ARROW_UUID.to_owned());
    field
}

/// A row value is a struct each of whose members is named for its place, and then for what SQL calls it.
pub fn row_member_name(place: usize, name: &str) -> String {
    format!("c{place}:{name}")
}

pub fn is_row(data_type: &DataType) -> bool {
    let is_placed =
        |(place, member): (usize, &Arc<Field>)| member.name().starts_with(&row_member_name(place, ""));
    matches!(data_type, DataType::Struct(members) if !members.is_empty() && members.iter().enumerate().all(is_placed))
}

/// The name of a member of `ROW(..)`.
pub fn unnamed_member_name(place: usize) -> String {
    row_member_name(place, &format!("f{}", place + 1))
}

/// Whether its members are `c0`, `c1` and so on, which is how earlier versions stored a row value.
pub fn is_numbered_struct(data_type: &DataType) -> bool {
    let is_numbered = |(place, member): (usize, &Arc<Field>)| *member.name() == format!("c{place}");
    matches!(data_type, DataType::Struct(members) if !members.is_empty() && members.iter().enumerate().all(is_numbered))
}

/// The same type, with a row value for each [numbered struct](is_numbered_struct) in it.
pub fn with_numbered_structs_as_rows(data_type: &DataType) -> DataType {
    let restated = |field: &Arc<Field>| {
        Field::clone(field).with_data_type(with_numbered_structs_as_rows(field.data_type()))
    };
    match data_type {
        DataType::Struct(members) if is_numbered_struct(data_type) => {
            let renamed = |(place, member)| restated(member).with_name(unnamed_member_name(place));
            DataType::Struct(members.iter().enumerate().map(renamed).collect())
        }
        DataType::Struct(members) => DataType::Struct(members.iter().map(restated).collect()),
        DataType::List(element) => DataType::List(restated(element).into()),
        DataType::Map(entries, sorted) => DataType::Map(restated(entries).into(), *sorted),
        _ => data_type.clone(),
    }
}

/// What SQL calls each member of a struct. A row's are `f1`, `f2` and so on, unless it is a table's.
pub fn member_names(data_type: &DataType) -> Vec<String> {
    let DataType::Struct(members) = data_type else { return Vec::new() };
    let name = |member: &Arc<Field>| match member.name().split_once(':') {
        Some((_, name)) if is_row(data_type) => name.to_owned(),
        _ => member.name().clone(),
    };
    members.iter().map(name).collect()
}

/// For each member of the struct `to`, the place of the member of `from` that a cast takes for it. Members go by
/// their names, and by their places only if one side is a row value. `None` unless they pair off.
pub fn matching_members(from: &DataType, to: &DataType) -> Option<Vec<usize>> {
    let (DataType::Struct(given), DataType::Struct(wanted)) = (from, to) else { return None };
    if given.len() != wanted.len() {
        return None;
    }
    if is_row(from) || is_row(to) {
        return Some((0..given.len()).collect());
    }
    let place_of = |member: &Arc<Field>| {
        let loosely = || given.iter().position(|other| other.name().eq_ignore_ascii_case(member.name()));
        given.find(member.name()).map(|(place, _)| place).or_else(loosely)
    };
    let places: Vec<_> = wanted.iter().map(place_of).collect::<Option<_>>()?;
    (places.iter().collect::<HashSet<_>>().len() == places.len()).then_some(places)
}

/// The places of a plain `numeric`, and the fewest that a column of quotients has.
pub const PLAIN_SCALE: i8 = 16;
/// Stands in for PostgreSQL's `numeric` without a precision, whose scale varies from value to value.
pub const NUMERIC: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, PLAIN_SCALE);

/// What a value is converted to when it is written to a column.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub data_type: DataType,
    pub rounds: Rounds,
    /// What a client is asked to send for the column.
    pub parameter_type: DataType,
}

/// Which numbers are rounded to a column's scale. For any other, to have more places is an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounds {
    /// Nobody declared the scale.
    Nothing,
    /// The scale was declared for a query's quotients. Given digits, and their sums and products, must fit.
    Quotients,
    /// The scale is of unknown origin. The binder chooses one of the other states, by how the value is computed.
    Computed,
    /// A user declared the scale.
    Everything,
}

impl Assignment {
    /// Whether even digits that somebody gave are rounded.
    pub fn may_round(&self) -> bool {
        self.rounds == Rounds::Everything
    }
}

/// Whether a type has the digits of plain `numeric` anywhere in it.
pub fn has_plain_numeric(data_type: &DataType) -> bool {
    has_part(data_type, &|part| *part == NUMERIC)
}

/// Whether a type, or any type inside it, passes `test`.
pub fn has_part(data_type: &DataType, test: &dyn Fn(&DataType) -> bool) -> bool {
    test(data_type)
        || match data_type {
            DataType::Struct(members) => members.iter().any(|member| has_part(member.data_type(), test)),
            DataType::List(inner) | DataType::Map(inner, _) => has_part(inner.data_type(), test),
            _ => false,
        }
}

/// The same type, with each `char` and `varchar` in it replaced.
pub fn with_strings_as(data_type: &DataType, replacement: &dyn Fn(Extension) -> DataType) -> DataType {
    let replaced = |field: &Arc<Field>| {
        Arc::new(Field::clone(field).with_data_type(with_strings_as(field.data_type(), replacement)))
    };
    match (Extension::of(data_type), data_type) {
        (Some(string), _) if string.is_string() => replacement(string),
        (None, DataType::Struct(members)) => DataType::Struct(members.iter().map(replaced).collect()),
        (_, DataType::List(element)) => DataType::List(replaced(element)),
        (_, DataType::Map(entries, sorted)) => DataType::Map(replaced(entries), *sorted),
        _ => data_type.clone(),
    }
}

/// The same type, with `zone` as that of each timestamp in it that has one.
pub fn with_zone(data_type: &DataType, zone: &str) -> DataType {
    let part =
        |field: &Arc<Field>| Arc::new(Field::clone(field).with_data_type(with_zone(field.data_type(), zone)));
    match data_type {
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some(zone.into())),
        DataType::List(element) => DataType::List(part(element)),
        DataType::Map(entries, sorted) => DataType::Map(part(entries), *sorted),
        DataType::Struct(members) => DataType::Struct(members.iter().map(part).collect()),
        other => other.clone(),
    }
}

/// Whether a type has a `timestamptz` anywhere in it.
pub fn has_instants(data_type: &DataType) -> bool {
    has_part(data_type, &|part| matches!(part, DataType::Timestamp(_, Some(_))))
}

pub fn map_of(key: DataType, value: DataType) -> DataType {
    let pair = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Arc::new(Field::new_struct("entries", pair, false)), false)
}

/// The types of a map's keys and of its values.
pub fn map_parts(data_type: &DataType) -> Option<[&DataType; 2]> {
    let DataType::Map(entries, _) = data_type else { return None };
    let DataType::Struct(pair) = entries.data_type() else { return None };
    Some([pair.first()?.data_type(), pair.get(1)?.data_type()])
}
