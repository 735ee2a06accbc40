//! Maps values of any ordered type to floats. Values that differ may share a place, but their order is
//! never turned round.

use arrow::array::{ArrayRef, ArrowPrimitiveType, AsArray};
use arrow::datatypes::*;

use super::temporal::interval_length;

/// Numbers stand for themselves, dates for days, and timestamps and intervals for microseconds.
pub fn places(values: &ArrayRef) -> Option<Vec<f64>> {
    fn each<T: ArrowPrimitiveType>(values: &ArrayRef, place: impl Fn(T::Native) -> f64) -> Vec<f64> {
        values.as_primitive::<T>().values().iter().map(|&value| place(value)).collect()
    }
    Some(match values.data_type() {
        DataType::Float32 => each::<Float32Type>(values, |value| finite(value.into())),
        DataType::Float64 => each::<Float64Type>(values, finite),
        DataType::Decimal128(_, scale) => {
            let unit = 10_i128.checked_pow(u32::try_from(*scale).ok()?)? as f64;
            each::<Decimal128Type>(values, |value| match i64::try_from(value) {
                Ok(narrow) => narrow as f64 / unit,
                Err(_) => wide_float(value) / unit,
            })
        }
        number if crossdock_plan::Numeric::of(number).is_some() => {
            let numbers = crossdock_plan::number::Numbers::of(values).ok()?;
            (0..values.len()).map(|row| finite(crate::cast::nearest_double(numbers, row))).collect()
        }
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            each::<IntervalMonthDayNanoType>(values, |value| interval_length(value) as f64)
        }
        DataType::Utf8View => values.as_string_view().bytes_iter().map(first_bytes).collect(),
        DataType::Int8 => each::<Int8Type>(values, f64::from),
        DataType::Int16 => each::<Int16Type>(values, f64::from),
        DataType::Int32 => each::<Int32Type>(values, f64::from),
        DataType::Date32 => each::<Date32Type>(values, f64::from),
        DataType::Int64 => each::<Int64Type>(values, |value| value as f64),
        DataType::Time64(_) => each::<Time64MicrosecondType>(values, |value| value as f64),
        DataType::Timestamp(..) => each::<TimestampMicrosecondType>(values, |value| value as f64),
        _ => return None,
    })
}

/// Out of line, or the compiler uses this slow conversion for narrow values too.
#[inline(never)]
fn wide_float(value: i128) -> f64 {
    value as f64
}

/// NaN is the greatest number.
fn finite(value: f64) -> f64 {
    if value.is_nan() { f64::MAX } else { value.clamp(f64::MIN, f64::MAX) }
}

fn first_bytes(text: &[u8]) -> f64 {
    u64::from_be_bytes(std::array::from_fn(|index| text.get(index).copied().unwrap_or(0))) as f64
}
