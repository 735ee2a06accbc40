//! Turns a batch into `DataRow` messages, written straight into one buffer.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, ListArray, RecordBatch, StringViewArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType,
};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use crossdock_expression::cast;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{PostgresType, ScalarType};

use super::results::{Format, WireColumn};
use super::{binary, text};

const NULL_LENGTH: [u8; 4] = (-1_i32).to_be_bytes();

pub fn encode(batch: &RecordBatch, columns: &[WireColumn]) -> Result<Vec<u8>> {
    /// After this many rows, the buffer grows once to what the rest should need.
    const SAMPLE_ROWS: usize = 32;
    let fields =
        batch.columns().iter().zip(columns).map(|(array, column)| Field::new(array, column.postgres_type));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let header = [&[b'D', 0, 0, 0, 0], &(columns.len() as u16).to_be_bytes()[..]].concat();

    let mut out = Vec::new();
    for row in 0..batch.num_rows() {
        if row == SAMPLE_ROWS {
            out.reserve((out.len() / SAMPLE_ROWS).min(1024) * batch.num_rows() * 9 / 8);
        }
        let start = out.len() + 1;
        out.extend_from_slice(&header);
        for (field, column) in fields.iter().zip(columns) {
            field.write_with_length(row, column.format, &mut out);
        }
        let length = i32::try_from(out.len() - start);
        let length = length.map_err(|_| ErrorKind::OutOfRange.with("a row is too large to send"))?;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
    Ok(out)
}

/// Every value as psql would print it, row by row.
pub fn texts(batch: &RecordBatch) -> Result<Vec<Vec<Option<String>>>> {
    let fields = batch.columns().iter().map(|array| Field::new(array, PostgresType::of(array.data_type())));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let text = |field: &Field, row| {
        let mut out = Vec::new();
        field.write_text(row, &mut out);
        String::from_utf8_lossy(&out).into_owned()
    };
    let row = |row| fields.iter().map(|field| (!field.is_null(row)).then(|| text(field, row))).collect();
    Ok((0..batch.num_rows()).map(row).collect())
}

/// A column, converted to the one Arrow type that stands for its PostgreSQL type.
struct Field {
    nulls: Option<NullBuffer>,
    values: Values,
}

enum Values {
    Boolean(BooleanBuffer),
    Int2(ScalarBuffer<i16>),
    Int4(ScalarBuffer<i32>),
    Int8(ScalarBuffer<i64>),
    Float4(ScalarBuffer<f32>),
    Float8(ScalarBuffer<f64>),
    Numeric { values: ScalarBuffer<i128>, scale: usize },
    Text(StringViewArray),
    Bytes(BinaryViewArray),
    Date(ScalarBuffer<i32>),
    Time(ScalarBuffer<i64>),
    Timestamp { values: ScalarBuffer<i64>, zoned: bool },
    Interval(ScalarBuffer<IntervalMonthDayNano>),
    Array { offsets: OffsetBuffer<i32>, elements: Box<Field>, element_oid: u32 },
}

impl Field {
    fn new(array: &ArrayRef, postgres_type: PostgresType) -> Result<Self> {
        if postgres_type.is_array {
            return Self::of_arrays(array, PostgresType { is_array: false, ..postgres_type });
        }
        let array = match (array.data_type(), postgres_type.scalar) {
            (DataType::Decimal128(_, 0..), ScalarType::Numeric) => array.clone(),
            (DataType::UInt64 | DataType::Decimal128(..), ScalarType::Numeric) => {
                cast(array, &DataType::Decimal128(38, 0))?
            }
            (
                DataType::Timestamp(TimeUnit::Microsecond, _),
                ScalarType::Timestamp | ScalarType::TimestampTz,
            ) => array.clone(),
            (nested, ScalarType::Text) if nested.is_nested() => display(array)?,
            (data_type, _) if *data_type == postgres_type.data_type() => array.clone(),
            _ => cast(array, &postgres_type.data_type())?,
        };
        let values = match postgres_type.scalar {
            ScalarType::Boolean => Values::Boolean(array.as_boolean().values().clone()),
            ScalarType::Int2 => Values::Int2(values::<Int16Type>(&array)),
            ScalarType::Int4 => Values::Int4(values::<Int32Type>(&array)),
            ScalarType::Int8 => Values::Int8(values::<Int64Type>(&array)),
            ScalarType::Float4 => Values::Float4(values::<Float32Type>(&array)),
            ScalarType::Float8 => Values::Float8(values::<Float64Type>(&array)),
            ScalarType::Numeric => Values::Numeric {
                values: values::<Decimal128Type>(&array),
                scale: array.as_primitive::<Decimal128Type>().scale() as usize,
            },
            ScalarType::Text => Values::Text(array.as_string_view().clone()),
            ScalarType::Bytes => Values::Bytes(array.as_binary_view().clone()),
            ScalarType::Date => Values::Date(values::<Date32Type>(&array)),
            ScalarType::Time => Values::Time(values::<Time64MicrosecondType>(&array)),
            scalar @ (ScalarType::Timestamp | ScalarType::TimestampTz) => Values::Timestamp {
                values: values::<TimestampMicrosecondType>(&array),
                zoned: scalar == ScalarType::TimestampTz,
            },
            ScalarType::Interval => Values::Interval(values::<IntervalMonthDayNanoType>(&array)),
        };
        Ok(Self { nulls: array.nulls().cloned(), values })
    }

    fn of_arrays(array: &ArrayRef, element: PostgresType) -> Result<Self> {
        let lists: ListArray = match array.as_list_opt() {
            Some(lists) => lists.clone(),
            None => cast(array, &DataType::new_list(element.data_type(), true))?.as_list().clone(),
        };
        let elements = Box::new(Self::new(lists.values(), element)?);
        let values = Values::Array { offsets: lists.offsets().clone(), elements, element_oid: element.oid() };
        Ok(Self { nulls: lists.nulls().cloned(), values })
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline]
    fn write_with_length(&self, row: usize, format: Format, out: &mut Vec<u8>) {
        out.extend_from_slice(&NULL_LENGTH);
        if !self.is_null(row) {
            let start = out.len();
            match format {
                Format::Text => self.write_text(row, out),
                Format::Binary => self.write_binary(row, out),
            }
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }

    fn write_text(&self, row: usize, out: &mut Vec<u8>) {
        match &self.values {
            Values::Boolean(values) => out.push(if values.value(row) { b't' } else { b'f' }),
            Values::Int2(values) => text::integer(values[row].into(), out),
            Values::Int4(values) => text::integer(values[row].into(), out),
            Values::Int8(values) => text::integer(values[row], out),
            Values::Float4(values) => text::float(values[row], f32::DIGITS, out),
            Values::Float8(values) => text::float(values[row], f64::DIGITS, out),
            Values::Numeric { values, scale } => text::numeric(values[row], *scale, out),
            Values::Text(values) => out.extend_from_slice(values.value(row).as_bytes()),
            Values::Bytes(values) => text::bytes(values.value(row), out),
            Values::Date(values) => text::date(values[row], out),
            Values::Time(values) => text::time(values[row].unsigned_abs(), out),
            Values::Timestamp { values, zoned } => text::timestamp(values[row], *zoned, out),
            Values::Interval(values) => text::interval(values[row], out),
            Values::Array { offsets, elements, .. } => {
                out.push(b'{');
                for index in offsets[row] as usize..offsets[row + 1] as usize {
                    if index > offsets[row] as usize {
                        out.push(b',');
                    }
                    match elements.is_null(index) {
                        true => out.extend_from_slice(b"NULL"),
                        false => text::array_element(out, |out| elements.write_text(index, out)),
                    }
                }
                out.push(b'}');
            }
        }
    }

    fn write_binary(&self, row: usize, out: &mut Vec<u8>) {
        match &self.values {
            Values::Boolean(values) => out.push(values.value(row).into()),
            Values::Int2(values) => out.extend(values[row].to_be_bytes()),
            Values::Int4(values) => out.extend(values[row].to_be_bytes()),
            Values::Int8(values) | Values::Time(values) => out.extend(values[row].to_be_bytes()),
            Values::Float4(values) => out.extend(values[row].to_be_bytes()),
            Values::Float8(values) => out.extend(values[row].to_be_bytes()),
            Values::Numeric { values, scale } => binary::numeric(values[row], *scale, out),
            Values::Text(values) => out.extend_from_slice(values.value(row).as_bytes()),
            Values::Bytes(values) => out.extend_from_slice(values.value(row)),
            Values::Date(values) => out.extend(values[row].saturating_sub(binary::EPOCH_DAYS).to_be_bytes()),
            Values::Timestamp { values, .. } => {
                out.extend(values[row].saturating_sub(binary::EPOCH_MICROSECONDS).to_be_bytes());
            }
            Values::Interval(values) => binary::interval(values[row], out),
            Values::Array { offsets, elements, element_oid } => {
                let indexes = offsets[row] as usize..offsets[row + 1] as usize;
                let has_nulls = indexes.clone().any(|index| elements.is_null(index));
                binary::array_header(indexes.len(), has_nulls, *element_oid, out);
                indexes.for_each(|index| elements.write_with_length(index, Format::Binary, out));
            }
        }
    }
}

fn values<T: ArrowPrimitiveType>(array: &ArrayRef) -> ScalarBuffer<T::Native> {
    array.as_primitive::<T>().values().clone()
}

/// For structs, maps and lists of lists, which PostgreSQL has no types for.
fn display(array: &ArrayRef) -> Result<ArrayRef> {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_null("NULL"))?;
    let texts = (0..array.len()).map(|row| array.is_valid(row).then(|| formatter.value(row).to_string()));
    Ok(Arc::new(texts.collect::<StringViewArray>()))
}
