//! What has been measured of one column of one file. These types are stored, so a change of theirs needs a new format.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewArray, BooleanArray, Decimal128Array, Float32Array, Float64Array, Int32Array,
    Int64Array, StringViewArray, new_null_array,
};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::prune::Bounds;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileMeasurement {
    /// How many row groups with rows the file has.
    pub group_count: u32,
    /// Those that have been measured, in the order of their ranges.
    pub groups: Vec<GroupMeasurement>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupMeasurement {
    /// Where the row group lies in its file.
    pub range: Range<u64>,
    pub extremes: Extremes,
}

/// The values of some rows, deleted ones included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extremes {
    pub rows: u64,
    pub nulls: u64,
    /// Each is `None` if all the rows are null, or if it is unknown.
    pub min: Option<Value>,
    pub max: Option<Value>,
    /// Whether the bounds are the least and the greatest value. They are not for long strings, or beside a NaN.
    pub is_exact: bool,
}

/// The values of one column are all of one variant, and are ordered as SQL orders them. None is a NaN.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Value {
    Integer(i128),
    Float(f64),
    Bytes(Vec<u8>),
}

impl FileMeasurement {
    pub fn is_complete(&self) -> bool {
        self.groups.len() == self.group_count as usize
    }

    /// Adds what `other` has of the same file. Returns whether any of it was new.
    pub fn add(&mut self, other: Self) -> bool {
        let before = self.groups.len();
        self.groups.extend(other.groups);
        self.groups.sort_by_key(|group| group.range.start);
        self.groups.dedup_by_key(|group| group.range.start);
        self.groups.len() > before
    }

    /// Of the row group that begins at `start`.
    pub fn group_at(&self, start: u64) -> Option<&Extremes> {
        let found = self.groups.binary_search_by_key(&start, |group| group.range.start);
        found.ok().map(|index| &self.groups[index].extremes)
    }

    /// Of the row groups that begin in `range`. `None` unless the whole file has been measured.
    pub fn within(&self, range: Range<u64>) -> Option<Extremes> {
        let groups = self.groups.iter().filter(|group| range.contains(&group.range.start));
        let none = Extremes { is_exact: true, ..Extremes::default() };
        self.is_complete().then(|| groups.fold(none, |all, group| all.with(group.extremes.clone())))
    }
}

impl Extremes {
    pub fn has_values(&self) -> bool {
        self.nulls < self.rows
    }

    /// Of these rows and those of `other`.
    pub fn with(self, other: Self) -> Self {
        let (rows, nulls) = (self.rows + other.rows, self.nulls + other.nulls);
        let is_exact = self.is_exact && other.is_exact;
        let (min, max) = match (self.has_values(), other.has_values()) {
            (_, false) => (self.min, self.max),
            (false, true) => (other.min, other.max),
            (true, true) => (
                self.min.zip(other.min).map(|(one, other)| if other < one { other } else { one }),
                self.max.zip(other.max).map(|(one, other)| if other > one { other } else { one }),
            ),
        };
        Self { rows, nulls, min, max, is_exact }
    }
}

/// The bounds of some containers of a column of `data_type`. Those that have been measured count as checked.
pub fn bounds_of(containers: &[Option<&Extremes>], data_type: &DataType) -> Bounds {
    let each = || containers.iter().copied();
    Bounds {
        min: array_of(each().map(|found| found?.min.as_ref()), data_type),
        max: array_of(each().map(|found| found?.max.as_ref()), data_type),
        may_have_nulls: each().map(|found| found.is_none_or(|found| found.nulls > 0)).collect(),
        may_have_values: each().map(|found| found.is_none_or(Extremes::has_values)).collect(),
        is_checked: each().map(|found| found.is_some()).collect(),
    }
}

/// A value that does not fit the type becomes null, which stands for unknown.
fn array_of<'a>(values: impl ExactSizeIterator<Item = Option<&'a Value>>, data_type: &DataType) -> ArrayRef {
    let count = values.len();
    let integer = |value: Option<&Value>| if let Value::Integer(it) = value? { Some(*it) } else { None };
    let float = |value: Option<&Value>| if let Value::Float(it) = value? { Some(*it) } else { None };
    let bytes = |value: Option<&'a Value>| if let Value::Bytes(it) = value? { Some(&it[..]) } else { None };
    let plain: ArrayRef = match data_type {
        DataType::Boolean => Arc::new(values.map(|it| Some(integer(it)? != 0)).collect::<BooleanArray>()),
        DataType::Float32 => Arc::new(values.map(|it| Some(float(it)? as f32)).collect::<Float32Array>()),
        DataType::Float64 => Arc::new(values.map(float).collect::<Float64Array>()),
        DataType::BinaryView => Arc::new(values.map(bytes).collect::<BinaryViewArray>()),
        DataType::Utf8View => {
            Arc::new(values.map(|it| str::from_utf8(bytes(it)?).ok()).collect::<StringViewArray>())
        }
        DataType::Decimal128(..) => {
            Arc::new(values.map(integer).collect::<Decimal128Array>().with_data_type(data_type.clone()))
        }
        DataType::Int32 | DataType::Date32 => {
            Arc::new(values.map(|it| i32::try_from(integer(it)?).ok()).collect::<Int32Array>())
        }
        _ => Arc::new(values.map(|it| i64::try_from(integer(it)?).ok()).collect::<Int64Array>()),
    };
    cast(&plain, data_type).unwrap_or_else(|_| new_null_array(data_type, count))
}
