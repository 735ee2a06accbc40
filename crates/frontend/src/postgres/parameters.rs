//! Reads the values that a client binds to `$1`, `$2` and so on. The bytes may be anything.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use bytes::{Buf, Bytes};
use crossdock_coordinator::Allowance;
use crossdock_expression::{cast, parse_numeric, parsing_bytes, time_tz};
use crossdock_plan::{Interval, Numeric, TimeTz, is_decimal_or_numeric};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::blocking;
use crossdock_session::{PostgresType, ScalarType};
use datafusion_common::ScalarValue;
use uuid::Uuid;

use super::binary::{EPOCH_DAYS, EPOCH_MICROSECONDS, JSONB_VERSION, NUMERIC_NEGATIVE, NUMERIC_POSITIVE};
use super::results::Format;

const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// From 4714 BC to about the year 250,000, as in a date's text. PostgreSQL's infinities lie outside.
const DAYS_FROM_2000: Range<i64> = -2_451_545..90_580_000;
/// The types of a parameter that the client leaves to us.
const UNKNOWN_OIDS: [u32; 2] = [0, 705];

/// An array's elements are large while they are values of their own, so only this many are at a time.
const ELEMENTS_AT_ONCE: usize = 4096;
/// An element in binary takes four bytes or more, and then this many times as much.
const BINARY_ARRAY_GROWTH: usize = 12;

/// Parameters that need less memory are decoded sooner than another thread would wake.
const INLINE_BYTES: usize = 256 << 10;

pub struct Sent {
    pub bytes: Option<Bytes>,
    pub oid: u32,
    pub format: Format,
}

pub async fn decode_all(sent: Vec<Sent>, zone: String, allowance: Allowance) -> Result<Vec<ScalarValue>> {
    let needed = |Sent { bytes, oid, format }: &Sent| {
        let bytes = bytes.as_deref().unwrap_or_default();
        bytes.len() + decoding_bytes(bytes, &PostgresType::from_oid(*oid).data_type(), *format)
    };
    let needed_bytes = sent.iter().map(needed).sum();
    let charge = allowance.charge(needed_bytes)?;
    let work = move || {
        let _charge = charge;
        let value = |(Sent { bytes, oid, format }, number): (&Sent, usize)| {
            decode(bytes.as_deref(), *oid, *format, Some(&zone))
                .map_err(|error| error.context(format_args!("parameter ${number}")))
        };
        sent.iter().zip(1..).map(value).collect()
    };
    if needed_bytes < INLINE_BYTES { work() } else { blocking(work).await }
}

/// What it takes to decode values of this type from `bytes`, beyond a few copies of them.
pub fn decoding_bytes(bytes: &[u8], data_type: &DataType, format: Format) -> usize {
    match (data_type, format) {
        (DataType::List(element), Format::Binary) => {
            BINARY_ARRAY_GROWTH * bytes.len() + decoding_bytes(bytes, element.data_type(), format)
        }
        _ if data_type.is_nested() => parsing_bytes(&String::from_utf8_lossy(bytes), data_type),
        _ => 0,
    }
}

/// A timestamp's text that names no zone is read in `zone`.
pub fn decode(bytes: Option<&[u8]>, oid: u32, format: Format, zone: Option<&str>) -> Result<ScalarValue> {
    let postgres_type = PostgresType::from_oid(oid);
    let Some(bytes) = bytes else { return Ok(ScalarValue::try_new_null(&postgres_type.data_type())?) };
    let element = PostgresType { is_array: false, ..postgres_type };
    match (format, postgres_type.is_array) {
        (Format::Text, _) => from_text(utf8(bytes)?, postgres_type, zone),
        _ if !PostgresType::is_known(oid) && !UNKNOWN_OIDS.contains(&oid) => Err(ErrorKind::InvalidText
            .with(format!("a binary value of the type with OID {oid} is not supported"))),
        (Format::Binary, false) => from_binary(bytes, element.scalar),
        (Format::Binary, true) => {
            let (element_oid, items) = binary_array_elements(bytes).ok_or_else(|| invalid("array"))?;
            if PostgresType::from_oid(element_oid).data_type() != element.data_type() {
                return Err(invalid("array"));
            }
            list(items.into_iter().map(|item| decode(item, element_oid, format, zone)), element)
        }
    }
}

fn from_text(text: &str, postgres_type: PostgresType, zone: Option<&str>) -> Result<ScalarValue> {
    let parse =
        |text: &str, data_type| cast(&(Arc::new(StringViewArray::from(vec![text])) as ArrayRef), &data_type);
    match (postgres_type.scalar, postgres_type.is_array) {
        (ScalarType::Numeric, false) => parse_numeric(text.trim()),
        (ScalarType::Numeric, true) => {
            let texts = parse(text, DataType::new_list(DataType::Utf8View, true))?;
            let texts = texts.as_list::<i32>().values().as_string_view().iter();
            let values = texts.map(|text| text.map_or(Ok(ScalarValue::Null), parse_numeric));
            list(values, PostgresType { is_array: false, ..postgres_type })
        }
        _ => {
            let data_type = postgres_type.data_type();
            let value = cast(&parse(text, crossdock_session::in_zone(&data_type, zone))?, &data_type)?;
            Ok(ScalarValue::try_from_array(&value, 0)?)
        }
    }
}

fn from_binary(bytes: &[u8], scalar: ScalarType) -> Result<ScalarValue> {
    let out_of_range = || ErrorKind::OutOfRange.with("the value is out of range");
    let within =
        |value: i64, range: Range<i64>| range.contains(&value).then_some(value).ok_or_else(out_of_range);
    Ok(match scalar {
        ScalarType::Boolean => ScalarValue::Boolean(Some(exactly::<1>(bytes)? != [0])),
        ScalarType::Int2 => ScalarValue::Int16(Some(i16::from_be_bytes(exactly(bytes)?))),
        ScalarType::Int4 => ScalarValue::Int32(Some(i32::from_be_bytes(exactly(bytes)?))),
        ScalarType::Oid => ScalarValue::Int64(Some(u32::from_be_bytes(exactly(bytes)?).into())),
        ScalarType::Int8 => ScalarValue::Int64(Some(i64::from_be_bytes(exactly(bytes)?))),
        ScalarType::Float4 => ScalarValue::Float32(Some(f32::from_be_bytes(exactly(bytes)?))),
        ScalarType::Float8 => ScalarValue::Float64(Some(f64::from_be_bytes(exactly(bytes)?))),
        ScalarType::Numeric => parse_numeric(&numeric_text(bytes).ok_or_else(|| invalid("numeric"))?)?,
        ScalarType::Int2Vector => {
            return Err(ErrorKind::Unsupported.with("a binary parameter cannot be an int2vector"));
        }
        ScalarType::Text | ScalarType::Bpchar | ScalarType::Varchar | ScalarType::Char => {
            ScalarValue::Utf8View(Some(utf8(bytes)?.to_owned()))
        }
        ScalarType::Uuid => from_text(
            &Uuid::from_bytes(exactly(bytes)?).to_string(),
            PostgresType { scalar, is_array: false },
            None,
        )?,
        ScalarType::Json | ScalarType::Jsonb => {
            let text =
                if scalar == ScalarType::Jsonb { bytes.strip_prefix(&[JSONB_VERSION]) } else { Some(bytes) };
            from_text(
                utf8(text.ok_or_else(|| invalid("jsonb"))?)?,
                PostgresType { scalar, is_array: false },
                None,
            )?
        }
        ScalarType::Bytes => ScalarValue::BinaryView(Some(bytes.to_vec())),
        ScalarType::Date => {
            let days = within(i32::from_be_bytes(exactly(bytes)?).into(), DAYS_FROM_2000)?;
            ScalarValue::Date32(Some(days as i32 + EPOCH_DAYS))
        }
        ScalarType::Time => ScalarValue::Time64Microsecond(Some(within(
            i64::from_be_bytes(exactly(bytes)?),
            0..DAY_MICROSECONDS + 1,
        )?)),
        ScalarType::TimeTz => {
            let mut fields = &exactly::<12>(bytes)?[..];
            let microseconds = within(fields.get_i64(), 0..DAY_MICROSECONDS + 1)?;
            let packed = TimeTz { microseconds, offset_seconds: -i64::from(fields.get_i32()) }.packed();
            let data_type = PostgresType { scalar, is_array: false }.data_type();
            ScalarValue::try_from_array(
                &time_tz::from_packed(vec![packed.ok_or_else(out_of_range)?].into(), &data_type)?,
                0,
            )?
        }
        ScalarType::Timestamp | ScalarType::TimestampTz => {
            let microseconds = i64::from_be_bytes(exactly(bytes)?);
            within(microseconds.div_euclid(DAY_MICROSECONDS), DAYS_FROM_2000)?;
            let plain = ScalarValue::TimestampMicrosecond(Some(microseconds + EPOCH_MICROSECONDS), None);
            plain.cast_to(&PostgresType { scalar, is_array: false }.data_type())?
        }
        ScalarType::Interval => {
            let mut fields = &exactly::<16>(bytes)?[..];
            let interval =
                Interval { microseconds: fields.get_i64(), days: fields.get_i32(), months: fields.get_i32() };
            ScalarValue::IntervalMonthDayNano(Some(interval.packed().ok_or_else(out_of_range)?))
        }
    })
}

fn numeric_text(mut bytes: &[u8]) -> Option<String> {
    const MAX_DIGITS: i16 = crossdock_plan::number::MAX_DIGITS as i16 / 4;
    let (count, weight) = (bytes.try_get_u16().ok()?, bytes.try_get_i16().ok()?);
    let (sign, scale) = (bytes.try_get_u16().ok()?, usize::from(bytes.try_get_u16().ok()?));
    let digits = (0..count).map(|_| bytes.try_get_u16().ok().filter(|&digit| digit < 10_000));
    let digits: Vec<u16> = digits.collect::<Option<_>>()?;
    if !bytes.is_empty() || !(-MAX_DIGITS..MAX_DIGITS).contains(&weight) || scale > 4 * MAX_DIGITS as usize {
        return None;
    }
    let digit_at =
        |power: i16| usize::try_from(weight - power).ok().and_then(|index| digits.get(index)).unwrap_or(&0);
    let mut text = String::from(match sign {
        NUMERIC_POSITIVE => "0",
        NUMERIC_NEGATIVE => "-0",
        _ => return None,
    });
    (0..=weight).rev().try_for_each(|power| write!(text, "{:04}", digit_at(power))).ok()?;
    if scale > 0 {
        let end = text.len() + 1 + scale;
        text.push('.');
        (1..=scale.div_ceil(4) as i16).try_for_each(|place| write!(text, "{:04}", digit_at(-place))).ok()?;
        text.truncate(end);
    }
    Some(text)
}

/// The type of an array's elements, and their bytes. `None` unless it is empty, or has one dimension that
/// counts from 1.
fn binary_array_elements(mut bytes: &[u8]) -> Option<(u32, Vec<Option<&[u8]>>)> {
    let mut word = || bytes.try_get_u32().ok();
    let (dimensions, _has_nulls, element_oid) = (word()?, word()?, word()?);
    let (length, first_index) = match dimensions {
        0 => (0, 1),
        1 => (word()?, word()?),
        _ => return None,
    };
    let elements = (0..length).map(|_| match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(size) => bytes.split_off(..size).map(Some),
        Err(_null) => Some(None),
    });
    let elements = elements.collect::<Option<_>>()?;
    ((first_index == 1 || length == 0) && bytes.is_empty()).then_some((element_oid, elements))
}

fn list(values: impl Iterator<Item = Result<ScalarValue>>, element: PostgresType) -> Result<ScalarValue> {
    let mut values = values.peekable();
    let mut parts = Vec::new();
    while values.peek().is_some() {
        let singles = values.by_ref().take(ELEMENTS_AT_ONCE).map(|value| Ok(value?.to_array()?));
        parts.push(joined(&singles.collect::<Result<Vec<_>>>()?, element)?);
    }
    let array = joined(&parts, element)?;
    let (offsets, data_type) = (OffsetBuffer::from_lengths([array.len()]), array.data_type().clone());
    let field = Arc::new(Field::new_list_field(data_type, true));
    Ok(ScalarValue::List(Arc::new(ListArray::try_new(field, offsets, array, None)?)))
}

/// Numbers are decimals only if all have the same scale.
fn joined(parts: &[ArrayRef], element: PostgresType) -> Result<ArrayRef> {
    let numbers =
        parts.iter().filter(|part| is_decimal_or_numeric(part.data_type()) && part.null_count() < part.len());
    let widest = numbers.clone().map(|part| Numeric::of_operand(part.data_type())).reduce(Numeric::plus);
    let has_scale = |part: &ArrayRef, wanted| matches!(*part.data_type(), DataType::Decimal128(_, scale) if scale == wanted);
    let data_type = match widest {
        Some(widest) if numbers.clone().all(|part| has_scale(part, widest.scale)) => widest.fixed_type(),
        Some(widest) => widest.data_type(),
        None => element.data_type(),
    };
    let parts = parts.iter().map(|part| cast(part, &data_type)).collect::<Result<Vec<_>>>()?;
    match &parts[..] {
        [] => Ok(new_empty_array(&data_type)),
        _ => Ok(arrow::compute::concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?),
    }
}

fn exactly<const BYTES: usize>(bytes: &[u8]) -> Result<[u8; BYTES]> {
    bytes.try_into().map_err(|_| invalid("binary"))
}

/// Text never holds a zero byte, which clients in C would take for its end.
fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(|| invalid("UTF-8"))
}

fn invalid(what: &str) -> Error {
    ErrorKind::InvalidText.with(format!("invalid {what} value"))
}
