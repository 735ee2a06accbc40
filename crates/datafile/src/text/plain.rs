//! Converts a column in one pass if all its values are written plainly, as programs write them.
//!
//! A plain number has an optional minus, digits without a leading zero, and perhaps a point between digits. A plain time
//! is in ISO 8601, and in UTC if it has a zone. Such a value arrives whole, and cannot be a code that only looks like a
//! number. So it needs none of the checks that the general conversion makes in passes of their own.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, PrimitiveArray, StringViewArray, StringViewBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type, TimeUnit,
    TimestampMicrosecondType,
};
use crossdock_expression::iso_timestamp;
use crossdock_plan::number::power_of_ten;

const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// So many digits fit 64 bits.
const MAX_DIGITS: usize = 18;
const DATE_BYTES: usize = "2024-01-31".len();

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    Csv,
    /// Each text is a valid JSON value.
    Json,
}

struct Number {
    magnitude: i64,
    is_negative: bool,
    digits: usize,
    places: usize,
}

/// `None` unless the type has plain values, and all of `texts` are such.
pub(super) fn values(texts: &StringViewArray, target: &DataType, format: Format) -> Option<ArrayRef> {
    let nulls = || match format {
        Format::Csv => texts.nulls().cloned(),
        Format::Json => {
            let has_value = |row| texts.is_valid(row) && texts.value(row) != "null";
            Some(NullBuffer::new(BooleanBuffer::collect_bool(texts.len(), has_value)))
                .filter(|it| it.null_count() > 0)
        }
    };
    let column = || Texts { texts, nulls: nulls(), target };
    let integer =
        |text: &[u8]| Number::of(text).filter(|number| number.places == 0).map(|number| number.units());
    match *target {
        DataType::Int64 => column().map::<Int64Type>(integer),
        DataType::Int32 => column().map::<Int32Type>(|text| integer(text)?.try_into().ok()),
        DataType::Float64 => column().map::<Float64Type>(|text| Number::of(text)?.double()),
        DataType::Decimal128(precision, scale) => {
            let limit = power_of_ten(precision.into())?;
            column().map::<Decimal128Type>(|text| {
                let number = Number::of(text)?;
                let units = power_of_ten(i32::from(scale) - number.places as i32)?
                    .checked_mul(number.units().into())?;
                (units.abs() < limit).then_some(units)
            })
        }
        DataType::Date32 => column().map::<Date32Type>(|text| {
            let date = unquoted(text, format).filter(|date| date.len() == DATE_BYTES)?;
            Some((moment(date)? / DAY_MICROSECONDS) as i32)
        }),
        DataType::Timestamp(TimeUnit::Microsecond, None) => {
            column().map::<TimestampMicrosecondType>(|text| moment(unquoted(text, format)?))
        }
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => {
            column().map::<TimestampMicrosecondType>(|text| {
                let text = unquoted(text, format)?;
                let time =
                    text.strip_suffix(b"Z").or(text.strip_suffix(b"+00")).or(text.strip_suffix(b"+00:00"))?;
                moment(time).filter(|_| time.len() > DATE_BYTES)
            })
        }
        DataType::Utf8View if format == Format::Json => column().strings_without_escapes(),
        _ => None,
    }
}

struct Texts<'a> {
    texts: &'a StringViewArray,
    nulls: Option<NullBuffer>,
    target: &'a DataType,
}

impl Texts<'_> {
    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    fn map<T: ArrowPrimitiveType>(self, parse: impl Fn(&[u8]) -> Option<T::Native>) -> Option<ArrayRef> {
        let mut values = Vec::with_capacity(self.texts.len());
        for (row, text) in self.texts.bytes_iter().enumerate() {
            values.push(if self.is_null(row) { T::Native::default() } else { parse(text)? });
        }
        Some(Arc::new(
            PrimitiveArray::<T>::new(values.into(), self.nulls).with_data_type(self.target.clone()),
        ))
    }

    fn strings_without_escapes(self) -> Option<ArrayRef> {
        let mut strings = StringViewBuilder::with_capacity(self.texts.len());
        for row in 0..self.texts.len() {
            if self.is_null(row) {
                strings.append_null();
                continue;
            }
            let string = self.texts.value(row).strip_prefix('"')?.strip_suffix('"')?;
            strings.append_value(memchr::memchr(b'\\', string.as_bytes()).is_none().then_some(string)?);
        }
        Some(Arc::new(strings.finish()))
    }
}

impl Number {
    #[inline(always)]
    fn of(text: &[u8]) -> Option<Self> {
        let unsigned = text.strip_prefix(b"-").unwrap_or(text);
        let (mut magnitude, mut point) = (0_i64, None);
        for (place, &byte) in unsigned.iter().enumerate() {
            match byte.wrapping_sub(b'0') {
                digit @ ..10 => magnitude = magnitude.wrapping_mul(10).wrapping_add(digit.into()),
                _ if byte == b'.' && point.is_none() && place + 1 < unsigned.len() => point = Some(place),
                _ => return None,
            }
        }
        let whole_digits = point.unwrap_or(unsigned.len());
        let digits = unsigned.len() - usize::from(point.is_some());
        let is_plain = digits <= MAX_DIGITS && (whole_digits == 1 || whole_digits > 1 && unsigned[0] != b'0');
        is_plain.then_some(Self {
            magnitude,
            is_negative: unsigned.len() < text.len(),
            digits,
            places: digits - whole_digits,
        })
    }

    fn units(&self) -> i64 {
        if self.is_negative { -self.magnitude } else { self.magnitude }
    }

    /// Both numbers are exact as doubles, so their quotient is the nearest double.
    fn double(&self) -> Option<f64> {
        let magnitude = self.magnitude as f64 / power_of_ten(self.places as i32)? as i64 as f64;
        (self.digits <= f64::DIGITS as usize).then_some(if self.is_negative { -magnitude } else { magnitude })
    }
}

fn unquoted(text: &[u8], format: Format) -> Option<&[u8]> {
    if format == Format::Csv { Some(text) } else { text.strip_prefix(b"\"")?.strip_suffix(b"\"") }
}

fn moment(text: &[u8]) -> Option<i64> {
    iso_timestamp(text).filter(|_| !text.ends_with(b".")).map(|(midnight, time)| midnight + time)
}
