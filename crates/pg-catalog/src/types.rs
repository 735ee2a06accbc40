//! The PostgreSQL type that each of our types is shown as, on the wire and in the catalog views.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use crossdock_plan::{Extension, SqlType, TypeModifier, innermost, with_innermost};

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
    Json,
    Jsonb,
    Uuid,
    Bpchar,
    Varchar,
    TimeTz,
    /// This and those after it are only in queries of the catalog.
    Oid,
    Char,
    /// Held as its text: numbers between blanks.
    Int2Vector,
}

/// A type as PostgreSQL's own catalog has it.
pub struct Definition {
    scalar: ScalarType,
    pub oid: u32,
    pub array_oid: u32,
    pub name: &'static str,
    pub sql_name: &'static str,
    /// -1 if it varies.
    pub size: i16,
    pub category: &'static str,
}

const fn define(
    scalar: ScalarType,
    [oid, array_oid]: [u32; 2],
    [name, sql_name]: [&'static str; 2],
    size: i16,
    category: &'static str,
) -> Definition {
    Definition { scalar, oid, array_oid, name, sql_name, size, category }
}

/// First the types that we send, in the order of [`ScalarType`]. Then those that we only accept.
const DEFINITIONS: &[Definition] = &[
    define(ScalarType::Boolean, [16, 1000], ["bool", "boolean"], 1, "B"),
    define(ScalarType::Int2, [21, 1005], ["int2", "smallint"], 2, "N"),
    define(ScalarType::Int4, [23, 1007], ["int4", "integer"], 4, "N"),
    define(ScalarType::Int8, [20, 1016], ["int8", "bigint"], 8, "N"),
    define(ScalarType::Float4, [700, 1021], ["float4", "real"], 4, "N"),
    define(ScalarType::Float8, [701, 1022], ["float8", "double precision"], 8, "N"),
    define(ScalarType::Numeric, [1700, 1231], ["numeric", "numeric"], -1, "N"),
    define(ScalarType::Text, [25, 1009], ["text", "text"], -1, "S"),
    define(ScalarType::Bytes, [17, 1001], ["bytea", "bytea"], -1, "U"),
    define(ScalarType::Date, [1082, 1182], ["date", "date"], 4, "D"),
    define(ScalarType::Time, [1083, 1183], ["time", "time without time zone"], 8, "D"),
    define(ScalarType::Timestamp, [1114, 1115], ["timestamp", "timestamp without time zone"], 8, "D"),
    define(ScalarType::TimestampTz, [1184, 1185], ["timestamptz", "timestamp with time zone"], 8, "D"),
    define(ScalarType::Interval, [1186, 1187], ["interval", "interval"], 16, "T"),
    define(ScalarType::Json, [114, 199], ["json", "json"], -1, "U"),
    define(ScalarType::Jsonb, [3802, 3807], ["jsonb", "jsonb"], -1, "U"),
    define(ScalarType::Uuid, [2950, 2951], ["uuid", "uuid"], 16, "U"),
    define(ScalarType::Bpchar, [1042, 1014], ["bpchar", "character"], -1, "S"),
    define(ScalarType::Varchar, [1043, 1015], ["varchar", "character varying"], -1, "S"),
    define(ScalarType::TimeTz, [1266, 1270], ["timetz", "time with time zone"], 12, "D"),
    define(ScalarType::Oid, [26, 1028], ["oid", "oid"], 4, "N"),
    define(ScalarType::Char, [18, 1002], ["char", "\"char\""], 1, "Z"),
    define(ScalarType::Int2Vector, [22, 1006], ["int2vector", "int2vector"], -1, "A"),
    define(ScalarType::Text, [19, 1003], ["name", "name"], 64, "S"),
];

/// The types that `pg_type` lists, in order of oid.
pub fn listed_types() -> Vec<&'static Definition> {
    let mut listed: Vec<_> = DEFINITIONS.iter().collect();
    listed.sort_by_key(|definition| definition.oid);
    listed
}

fn definition_of(oid: u32) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| [definition.oid, definition.array_oid].contains(&oid))
}

impl PostgresType {
    pub const TEXT: Self = Self { scalar: ScalarType::Text, is_array: false };

    /// What PostgreSQL has no match for, such as a struct or a list of lists, is text.
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::List(element)
                if !element.data_type().is_nested() || Extension::of(element.data_type()).is_some() =>
            {
                Self { scalar: ScalarType::of(element.data_type()), is_array: true }
            }
            _ => Self { scalar: ScalarType::of(data_type), is_array: false },
        }
    }

    /// A type that we do not know is taken as text.
    pub fn from_oid(oid: u32) -> Self {
        definition_of(oid)
            .map_or(Self::TEXT, |found| Self { scalar: found.scalar, is_array: oid == found.array_oid })
    }

    pub fn is_known(oid: u32) -> bool {
        definition_of(oid).is_some()
    }

    pub fn oid(self) -> u32 {
        if self.is_array { self.definition().array_oid } else { self.definition().oid }
    }

    pub fn size(self) -> i16 {
        if self.is_array { -1 } else { self.definition().size }
    }

    /// A type's modifier, packed as `atttypmod`. -1 stands for none.
    pub fn modifier(sql_type: &SqlType) -> i32 {
        /// PostgreSQL adds the size of a value's header to a length, and to a number's digits.
        const HEADER_BYTES: i32 = 4;
        const ALL_INTERVAL_FIELDS: i32 = 0x7fff << 16;
        match (sql_type.modifier, &crossdock_plan::with_fixed_scales(innermost(&sql_type.data_type))) {
            _ if Self::of(&sql_type.data_type) == Self::TEXT => -1,
            (Some(TypeModifier::Length(length)), _) => {
                i32::try_from(length.saturating_add(HEADER_BYTES as u64)).unwrap_or(-1)
            }
            (Some(TypeModifier::SecondDigits(digits)), DataType::Interval(_)) => {
                ALL_INTERVAL_FIELDS | i32::from(digits)
            }
            (Some(TypeModifier::SecondDigits(digits)), _) => digits.into(),
            (Some(modifier), &DataType::Decimal128(precision, scale @ 0..)) if modifier.shows_scale() => {
                (i32::from(precision) << 16 | i32::from(scale)) + HEADER_BYTES
            }
            _ => -1,
        }
    }

    /// The type that the binder gives a parameter. Unlike [`Self::data_type`], it tells the kinds of string apart.
    pub fn declared_type(self) -> DataType {
        let kind = match self.scalar {
            ScalarType::Bpchar => Extension::Char(None),
            ScalarType::Varchar => Extension::Varchar,
            _ => return self.data_type(),
        };
        with_innermost(&self.data_type(), kind.data_type())
    }

    /// The type in which values are sent and received.
    /// For `numeric` this is only a usual choice: each value and column has a scale of its own.
    pub fn data_type(self) -> DataType {
        let scalar = match self.scalar {
            ScalarType::Boolean => DataType::Boolean,
            ScalarType::Int2 => DataType::Int16,
            ScalarType::Int4 => DataType::Int32,
            ScalarType::Int8 | ScalarType::Oid => DataType::Int64,
            ScalarType::Float4 => DataType::Float32,
            ScalarType::Float8 => DataType::Float64,
            ScalarType::Numeric => DataType::Decimal128(38, 10),
            ScalarType::Text
            | ScalarType::Bpchar
            | ScalarType::Varchar
            | ScalarType::Char
            | ScalarType::Int2Vector => DataType::Utf8View,
            ScalarType::Bytes => DataType::BinaryView,
            ScalarType::Date => DataType::Date32,
            ScalarType::Time => DataType::Time64(TimeUnit::Microsecond),
            ScalarType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            ScalarType::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            ScalarType::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            ScalarType::Json => Extension::Json.data_type(),
            ScalarType::Jsonb => Extension::Jsonb.data_type(),
            ScalarType::TimeTz => Extension::TimeTz.data_type(),
            ScalarType::Uuid => Extension::Uuid.data_type(),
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
            _ => match Extension::of(data_type) {
                Some(Extension::Json) => Self::Json,
                Some(Extension::Jsonb) => Self::Jsonb,
                Some(Extension::Uuid) => Self::Uuid,
                Some(Extension::Numeric(_)) => Self::Numeric,
                Some(Extension::Char(_)) => Self::Bpchar,
                Some(Extension::Varchar) => Self::Varchar,
                Some(Extension::TimeTz) => Self::TimeTz,
                None => Self::Text,
            },
        }
    }
}
