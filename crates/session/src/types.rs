//! The PostgreSQL type that each of our types is shown as, on the wire and in the catalog views.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostgresType {
    pub scalar: ScalarType,
    pub is_array: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScalarType {
    Boolean,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Text,
    Bytes,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
}

/// A type as PostgreSQL's own catalog has it.
struct Definition {
    scalar: ScalarType,
    oid: u32,
    array_oid: u32,
    /// -1 if it varies.
    size: i16,
}

const fn define(scalar: ScalarType, oid: u32, array_oid: u32, size: i16) -> Definition {
    Definition { scalar, oid, array_oid, size }
}

/// First the types that we send, in the order of [`ScalarType`]. Then those that we only accept.
const DEFINITIONS: &[Definition] = &[
    define(ScalarType::Boolean, 16, 1000, 1),
    define(ScalarType::Int2, 21, 1005, 2),
    define(ScalarType::Int4, 23, 1007, 4),
    define(ScalarType::Int8, 20, 1016, 8),
    define(ScalarType::Float4, 700, 1021, 4),
    define(ScalarType::Float8, 701, 1022, 8),
    define(ScalarType::Numeric, 1700, 1231, -1),
    define(ScalarType::Text, 25, 1009, -1),
    define(ScalarType::Bytes, 17, 1001, -1),
    define(ScalarType::Date, 1082, 1182, 4),
    define(ScalarType::Time, 1083, 1183, 8),
    define(ScalarType::Timestamp, 1114, 1115, 8),
    define(ScalarType::TimestampTz, 1184, 1185, 8),
    define(ScalarType::Interval, 1186, 1187, 16),
    define(ScalarType::Int8, 26, 1028, 4),
    define(ScalarType::Text, 19, 1003, 64),
    define(ScalarType::Text, 1042, 1014, -1),
    define(ScalarType::Text, 1043, 1015, -1),
    define(ScalarType::Text, 2950, 2951, 16),
];

impl PostgresType {
    pub const TEXT: Self = Self { scalar: ScalarType::Text, is_array: false };

    /// What PostgreSQL has no match for, such as a struct or a list of lists, is text.
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::List(element) if !element.data_type().is_nested() => {
                Self { scalar: ScalarType::of(element.data_type()), is_array: true }
            }
            _ => Self { scalar: ScalarType::of(data_type), is_array: false },
        }
    }

    /// A type that we do not know is taken as text.
    pub fn from_oid(oid: u32) -> Self {
        let definition =
            DEFINITIONS.iter().find(|definition| [definition.oid, definition.array_oid].contains(&oid));
        definition.map_or(Self::TEXT, |found| Self { scalar: found.scalar, is_array: oid == found.array_oid })
    }

    pub fn oid(self) -> u32 {
        if self.is_array { self.definition().array_oid } else { self.definition().oid }
    }

    pub fn size(self) -> i16 {
        if self.is_array { -1 } else { self.definition().size }
    }

    /// A decimal's precision and scale, packed as `atttypmod`. -1 for other types.
    pub fn modifier(data_type: &DataType) -> i32 {
        match *data_type {
            DataType::Decimal128(precision, scale @ 0..) => {
                (i32::from(precision) << 16 | i32::from(scale)) + 4
            }
            _ => -1,
        }
    }

    /// For `numeric` this is only a usual choice: each value and column has a scale of its own.
    pub fn data_type(self) -> DataType {
        let scalar = match self.scalar {
            ScalarType::Boolean => DataType::Boolean,
            ScalarType::Int2 => DataType::Int16,
            ScalarType::Int4 => DataType::Int32,
            ScalarType::Int8 => DataType::Int64,
            ScalarType::Float4 => DataType::Float32,
            ScalarType::Float8 => DataType::Float64,
            ScalarType::Numeric => DataType::Decimal128(38, 10),
            ScalarType::Text => DataType::Utf8View,
            ScalarType::Bytes => DataType::BinaryView,
            ScalarType::Date => DataType::Date32,
            ScalarType::Time => DataType::Time64(TimeUnit::Microsecond),
            ScalarType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            ScalarType::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            ScalarType::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        };
        if self.is_array { DataType::new_list(scalar, true) } else { scalar }
    }

    fn definition(self) -> &'static Definition {
        &DEFINITIONS[self.scalar as usize]
    }
}

impl ScalarType {
    fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Int8 | DataType::UInt8 | DataType::Int16 => Self::Int2,
            DataType::UInt16 | DataType::Int32 => Self::Int4,
            DataType::UInt32 | DataType::Int64 => Self::Int8,
            DataType::Float16 | DataType::Float32 => Self::Float4,
            DataType::Float64 => Self::Float8,
            DataType::UInt64 | DataType::Decimal128(..) => Self::Numeric,
            DataType::Binary | DataType::BinaryView | DataType::FixedSizeBinary(_) => Self::Bytes,
            DataType::Date32 => Self::Date,
            DataType::Time64(_) => Self::Time,
            DataType::Timestamp(_, None) => Self::Timestamp,
            DataType::Timestamp(_, Some(_)) => Self::TimestampTz,
            DataType::Interval(_) | DataType::Duration(_) => Self::Interval,
            _ => Self::Text,
        }
    }
}
