//! Turns a batch into `DataRow` messages, written straight into one buffer.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, ListArray, RecordBatch, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use crossdock_expression::{cast, check_escapes, time_tz, write_date, write_timestamp};
use crossdock_plan::TimeTz;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{LineFormat, PostgresType, ScalarType};

use super::results::{Format, WireColumn};
use super::{binary, text};

const NULL_LENGTH: [u8; 4] = (-1_i32).to_be_bytes();

/// After this many rows, the buffer grows once to what the rest should need.
const SAMPLE_ROWS: usize = 32;

/// A row of a binary `COPY` differs from a `DataRow` only in its message's tag.
pub const DATA_ROW: u8 = b'D';
pub const COPY_DATA: u8 = b'd';

pub fn encode(tag: u8, batch: &RecordBatch, columns: &[WireColumn]) -> Result<Vec<u8>> {
    check_escapes(batch.columns())?;
    let fields = batch.columns().iter().zip(columns);
    let fields = fields.map(|(array, column)| Field::new(array, column.postgres_type, column.format));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let [count_high, count_low] = (columns.len() as u16).to_be_bytes();

    let mut out = Vec::new();
    for row in 0..batch.num_rows() {
        if row == SAMPLE_ROWS {
            out.reserve((out.len() / SAMPLE_ROWS).min(1024) * batch.num_rows() * 9 / 8);
        }
        let start = out.len() + 1;
        out.extend_from_slice(&[tag, 0, 0, 0, 0, count_high, count_low]);
        fields.iter().for_each(|field| field.write(row, &mut out));
        fill_in_length(&mut out[start..])?;
    }
    Ok(out)
}

pub fn encode_lines(batch: &RecordBatch, format: &LineFormat) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    format.for_each_line(batch, |line| {
        let start = out.len() + 1;
        out.extend_from_slice(&[COPY_DATA, 0, 0, 0, 0]);
        out.extend_from_slice(line.as_bytes());
        fill_in_length(&mut out[start..])
    })?;
    Ok(out)
}

fn fill_in_length(message: &mut [u8]) -> Result<()> {
    let length =
        i32::try_from(message.len()).map_err(|_| ErrorKind::OutOfRange.with("a row is too large to send"))?;
    message[..4].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

/// A column, with its type and format settled once for all its rows.
struct Field {
    nulls: Option<NullBuffer>,
    values: Values,
}

/// The variants named `Text...` write the text format, and the others the binary one.
enum Values {
    /// The same in both formats.
    Text(StringViewArray),

    TextBoolean(BooleanBuffer),
    TextInteger(ScalarBuffer<i64>),
    TextNumeric {
        values: ScalarBuffer<i128>,
        scale: usize,
    },
    TextDate(ScalarBuffer<i32>),
    TextTimestamp {
        values: ScalarBuffer<i64>,
        zoned: bool,
    },

    Boolean(BooleanBuffer),
    Int2(ScalarBuffer<i16>),
    Int4(ScalarBuffer<i32>),
    Int8(ScalarBuffer<i64>),
    Float4(ScalarBuffer<f32>),
    Float8(ScalarBuffer<f64>),
    Numeric {
        values: ScalarBuffer<i128>,
        scale: usize,
    },
    ExactNumeric(StringViewArray),
    Bytes(BinaryViewArray),
    Jsonb(StringViewArray),
    Date(ScalarBuffer<i32>),
    Timestamp(ScalarBuffer<i64>),
    TimeTz(ScalarBuffer<i64>),
    Interval(ScalarBuffer<IntervalMonthDayNano>),
    Array {
        offsets: OffsetBuffer<i32>,
        elements: Box<Field>,
        element_oid: u32,
    },
}

impl Field {
    fn new(array: &ArrayRef, postgres_type: PostgresType, format: Format) -> Result<Self> {
        let array = conform(&crossdock_expression::trimmed(array), postgres_type)?;
        let values = match (format, postgres_type.is_array) {
            (Format::Text, false) => Values::as_text(&array, postgres_type.scalar)?,
            (Format::Text, true) => Values::as_text(&array, ScalarType::Text)?,
            (Format::Binary, false) => Values::as_binary(&array, postgres_type.scalar)?,
            (Format::Binary, true) => {
                let (lists, element): (&ListArray, _) =
                    (array.as_list(), PostgresType { is_array: false, ..postgres_type });
                let elements = Box::new(Self::new(lists.values(), element, format)?);
                Values::Array { offsets: lists.offsets().clone(), elements, element_oid: element.oid() }
            }
        };
        Ok(Self { nulls: array.logical_nulls(), values })
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// The value, after its length.
    #[inline]
    fn write(&self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(&NULL_LENGTH);
        if !self.is_null(row) {
            let start = out.len();
            self.values.write(row, out);
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}

/// A prepared statement keeps to the types that it was described with, whatever its parameters are.
fn conform(array: &ArrayRef, postgres_type: PostgresType) -> Result<ArrayRef> {
    let found = PostgresType::of(array.data_type());
    // Another program may have stored more in a `smallint` column. Only the binary format cannot send that.
    let is_smallint = found.scalar == ScalarType::Int4 && postgres_type.scalar == ScalarType::Int2;
    if found == postgres_type || is_smallint {
        return Ok(array.clone());
    }
    cast(array, &postgres_type.data_type())
}

impl Values {
    fn as_text(array: &ArrayRef, scalar: ScalarType) -> Result<Self> {
        Ok(match scalar {
            ScalarType::Boolean => Self::TextBoolean(array.as_boolean().values().clone()),
            ScalarType::Int2 | ScalarType::Int4 | ScalarType::Int8 | ScalarType::Oid => {
                Self::TextInteger(cast_values::<Int64Type>(array)?)
            }
            ScalarType::Numeric if array.data_type().is_numeric() => {
                decimals(array).map(|(values, scale)| Self::TextNumeric { values, scale })?
            }
            ScalarType::Date => Self::TextDate(cast_values::<Date32Type>(array)?),
            ScalarType::Timestamp | ScalarType::TimestampTz if !is_local(array.data_type()) => {
                Self::TextTimestamp { values: microseconds(array)?, zoned: scalar == ScalarType::TimestampTz }
            }
            _ => Self::Text(cast(array, &DataType::Utf8View)?.as_string_view().clone()),
        })
    }

    fn as_binary(array: &ArrayRef, scalar: ScalarType) -> Result<Self> {
        Ok(match scalar {
            ScalarType::Boolean => Self::Boolean(array.as_boolean().values().clone()),
            ScalarType::Int2 => Self::Int2(cast_values::<Int16Type>(array)?),
            ScalarType::Int4 | ScalarType::Oid => Self::Int4(cast_values::<Int32Type>(array)?),
            ScalarType::Int8 => Self::Int8(cast_values::<Int64Type>(array)?),
            ScalarType::Float4 => Self::Float4(cast_values::<Float32Type>(array)?),
            ScalarType::Float8 => Self::Float8(cast_values::<Float64Type>(array)?),
            ScalarType::Numeric if array.data_type().is_numeric() => {
                decimals(array).map(|(values, scale)| Self::Numeric { values, scale })?
            }
            ScalarType::Numeric => {
                Self::ExactNumeric(cast(array, &DataType::Utf8View)?.as_string_view().clone())
            }
            ScalarType::Text
            | ScalarType::Bpchar
            | ScalarType::Varchar
            | ScalarType::Json
            | ScalarType::Char => Self::as_text(array, scalar)?,
            ScalarType::Int2Vector => {
                let texts = array.as_string_view().iter();
                let numbers =
                    texts.map(|text| Some(text?.split_whitespace().map(|number| number.parse().ok())));
                let lists: ArrayRef =
                    std::sync::Arc::new(ListArray::from_iter_primitive::<Int16Type, _, _>(numbers));
                Field::new(&lists, PostgresType { scalar: ScalarType::Int2, is_array: true }, Format::Binary)?
                    .values
            }
            ScalarType::Jsonb => Self::Jsonb(cast(array, &DataType::Utf8View)?.as_string_view().clone()),
            ScalarType::Bytes | ScalarType::Uuid => {
                Self::Bytes(cast(array, &DataType::BinaryView)?.as_binary_view().clone())
            }
            ScalarType::Date => Self::Date(cast_values::<Date32Type>(array)?),
            ScalarType::Time => Self::Int8(cast_values::<Time64MicrosecondType>(array)?),
            ScalarType::Timestamp | ScalarType::TimestampTz => Self::Timestamp(microseconds(array)?),
            ScalarType::TimeTz => Self::TimeTz(time_tz::packed(array)?.values().clone()),
            ScalarType::Interval => Self::Interval(cast_values::<IntervalMonthDayNanoType>(array)?),
        })
    }

    fn write(&self, row: usize, out: &mut Vec<u8>) {
        match self {
            Self::Text(values) => out.extend_from_slice(values.value(row).as_bytes()),

            Self::TextBoolean(values) => out.push(if values.value(row) { b't' } else { b'f' }),
            Self::TextInteger(values) => text::integer(values[row], out),
            Self::TextNumeric { values, scale } => text::numeric(values[row], *scale, out),
            Self::TextDate(values) => write_date(values[row], out),
            Self::TextTimestamp { values, zoned } => write_timestamp(values[row], zoned.then_some(0), out),

            Self::Boolean(values) => out.push(values.value(row).into()),
            Self::Int2(values) => out.extend(values[row].to_be_bytes()),
            Self::Int4(values) => out.extend(values[row].to_be_bytes()),
            Self::Int8(values) => out.extend(values[row].to_be_bytes()),
            Self::Float4(values) => out.extend(values[row].to_be_bytes()),
            Self::Float8(values) => out.extend(values[row].to_be_bytes()),
            Self::Numeric { values, scale } => binary::numeric(values[row], *scale, out),
            Self::ExactNumeric(texts) => binary::numeric_of_text(texts.value(row), out),
            Self::Jsonb(values) => {
                out.extend([binary::JSONB_VERSION].iter().chain(values.value(row).as_bytes()))
            }
            Self::Bytes(values) => out.extend_from_slice(values.value(row)),
            Self::Date(values) => out.extend(binary::date(values[row]).to_be_bytes()),
            Self::Timestamp(values) => out.extend(binary::timestamp(values[row]).to_be_bytes()),
            Self::TimeTz(values) => {
                let TimeTz { microseconds, offset_seconds } = TimeTz::unpacked(values[row]);
                out.extend(microseconds.to_be_bytes());
                out.extend((-offset_seconds as i32).to_be_bytes());
            }
            Self::Interval(values) => binary::interval(values[row].into(), out),
            Self::Array { offsets, elements, element_oid } => {
                let indexes = offsets[row] as usize..offsets[row + 1] as usize;
                let has_nulls = indexes.clone().any(|index| elements.is_null(index));
                binary::array_header(indexes.len(), has_nulls, *element_oid, out);
                indexes.for_each(|index| elements.write(index, out));
            }
        }
    }
}

/// Whether a timestamp is to be shown in another zone than UTC.
fn is_local(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(zone)) if &**zone != "UTC")
}

/// Costs nothing if the array is of that type already.
fn cast_values<T: ArrowPrimitiveType>(array: &ArrayRef) -> Result<ScalarBuffer<T::Native>> {
    Ok(cast(array, &T::DATA_TYPE)?.as_primitive::<T>().values().clone())
}

fn decimals(array: &ArrayRef) -> Result<(ScalarBuffer<i128>, usize)> {
    let array = match array.data_type() {
        DataType::Decimal128(_, 0..) => array.clone(),
        _ => cast(array, &DataType::Decimal128(38, 0))?,
    };
    let decimals = array.as_primitive::<Decimal128Type>();
    Ok((decimals.values().clone(), decimals.scale() as usize))
}

fn microseconds(array: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    match array.as_primitive_opt::<TimestampMicrosecondType>() {
        Some(timestamps) => Ok(timestamps.values().clone()),
        None => cast_values::<TimestampMicrosecondType>(array),
    }
}
