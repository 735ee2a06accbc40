//! Writes values as text, as PostgreSQL does.

use std::fmt::{LowerExp, Write};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use arrow::datatypes::{
    DataType, Date32Type, Float32Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType,
    Time64MicrosecondType, TimestampMicrosecondType,
};
use crossdock_plan::Interval;
use crossdock_plan::number::Numbers;
use crossdock_protocol::Result;

use super::{OnFailure, by_arrow, cast, check_escapes, with_padding, write_date, write_timestamp};
use crate::kernels::joined_text::JoinedText;
use crate::stop;

/// Values as a client is shown them, which for a boolean is shorter than its cast to text.
pub fn shown(array: &ArrayRef) -> Result<StringViewArray> {
    Ok(match array.as_boolean_opt() {
        Some(booleans) => booleans.iter().map(|value| Some(if value? { "t" } else { "f" })).collect(),
        None => cast(&with_padding(array)?, &DataType::Utf8View)?.as_string_view().clone(),
    })
}

/// Writes a number with zeros before its digits, so that it takes at least `width` characters with its sign.
#[inline]
pub(crate) fn write_padded(number: i64, width: usize, text: &mut String) {
    if let (0..100, 2) = (number, width) {
        text.push(char::from(b'0' + number as u8 / 10));
        return text.push(char::from(b'0' + number as u8 % 10));
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number.unsigned_abs());
    text.extend((number < 0).then_some('-'));
    (digits.len() + usize::from(number < 0)..width).for_each(|_| text.push('0'));
    text.push_str(digits);
}

pub(crate) fn write_hex(bytes: &[u8], text: &mut String) {
    hex_simd::encode_append(bytes, text, hex_simd::AsciiCase::Lower);
}

pub(super) fn to_text(array: &ArrayRef) -> Result<ArrayRef> {
    stop::check()?;
    check_escapes(std::slice::from_ref(array))?;
    match array.data_type() {
        DataType::Int32 => {
            let integers = array.as_primitive::<Int32Type>();
            each_in_ascii(array, |row, text| {
                text.extend(itoa::Buffer::new().format(integers.value(row)).as_bytes())
            })
        }
        DataType::Int64 => {
            let integers = array.as_primitive::<Int64Type>();
            each_in_ascii(array, |row, text| {
                text.extend(itoa::Buffer::new().format(integers.value(row)).as_bytes())
            })
        }
        DataType::Decimal128(_, 0..) => {
            let numbers = Numbers::of(array)?;
            each(array, |row, text| numbers.write_text(row, text))
        }
        DataType::Float32 => each(array, |row, text| {
            write_float(
                array.as_primitive::<Float32Type>().value(row),
                f32::DIGITS,
                f32::MANTISSA_DIGITS,
                text,
            )
        }),
        DataType::Float64 => each(array, |row, text| {
            write_float(
                array.as_primitive::<Float64Type>().value(row),
                f64::DIGITS,
                f64::MANTISSA_DIGITS,
                text,
            )
        }),
        DataType::Time64(_) => each(array, |row, text| {
            write_time(array.as_primitive::<Time64MicrosecondType>().value(row).unsigned_abs(), text)
        }),
        DataType::Date32 => {
            let dates = array.as_primitive::<Date32Type>();
            each_in_ascii(array, |row, text| write_date(dates.value(row), text))
        }
        DataType::Timestamp(_, label) => {
            let zone = super::Zone::of(array.data_type());
            let timestamps = array.as_primitive::<TimestampMicrosecondType>();
            each_in_ascii(array, |row, text| match timestamps.value(row) {
                timestamp if super::is_infinite_timestamp(timestamp) => {
                    write_timestamp(timestamp, None, text)
                }
                timestamp => {
                    let local = zone.local(timestamp);
                    write_timestamp(local, label.as_ref().map(|_| (local - timestamp) / 1_000_000), text)
                }
            })
        }
        DataType::Interval(_) => each(array, |row, text| {
            write_interval(array.as_primitive::<IntervalMonthDayNanoType>().value(row).into(), text)
        }),
        DataType::BinaryView => {
            let bytes = array.as_binary_view();
            each(array, |row, text| text.write_str("\\x").map(|()| write_hex(bytes.value(row), text)))
        }
        DataType::List(_) => lists_to_text(array),
        // A row value, whose members have no names of their own.
        row if crossdock_plan::is_row(row) => {
            let fields = array.as_struct().columns().iter().map(shown).collect::<Result<Vec<_>>>()?;
            each(array, |row, text| {
                text.push('(');
                for (position, field) in fields.iter().enumerate() {
                    text.extend((position > 0).then_some(','));
                    if field.is_valid(row) {
                        write_field(field.value(row), text);
                    }
                }
                text.write_char(')')
            })
        }
        // PostgreSQL has no maps, and its spelling of a record would lose the members' names.
        DataType::Struct(_) | DataType::Map(..) => Ok(Arc::new(crate::json::to_json(array)?)),
        _ => by_arrow(array, &DataType::Utf8View, OnFailure::Error),
    }
}

fn lists_to_text(array: &ArrayRef) -> Result<ArrayRef> {
    let lists = array.as_list::<i32>();
    let (elements, nested) = (shown(lists.values())?, matches!(lists.value_type(), DataType::List(_)));
    each(array, |row, text| {
        text.push('{');
        for (position, index) in
            (lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize).enumerate()
        {
            text.push_str(if position > 0 { "," } else { "" });
            match elements.value(index) {
                _ if elements.is_null(index) => text.push_str("NULL"),
                list if nested => text.push_str(list),
                element => write_element(element, text),
            }
        }
        text.write_char('}')
    })
}

pub(super) fn each(
    array: &ArrayRef,
    mut write: impl FnMut(usize, &mut String) -> std::fmt::Result,
) -> Result<ArrayRef> {
    let (mut builder, mut text) = (StringViewBuilder::with_capacity(array.len()), String::new());
    for row in 0..array.len() {
        text.clear();
        match array.is_valid(row) && write(row, &mut text).is_ok() {
            true => builder.try_append_value(&text)?,
            false => builder.append_null(),
        }
    }
    Ok(Arc::new(builder.finish()))
}

fn each_in_ascii(array: &ArrayRef, write: impl Fn(usize, &mut Vec<u8>)) -> Result<ArrayRef> {
    const USUAL_BYTES: usize = 20;
    JoinedText::write(array, USUAL_BYTES * array.len(), write).finish()
}

/// The shortest text that reads back exactly, with an exponent if the number is far from one.
fn write_float<T>(value: T, plain_digits: u32, bits: u32, text: &mut String) -> std::fmt::Result
where
    T: Into<f64> + LowerExp + FromStr + ryu::Float,
{
    if !(1e-4..10_u64.pow(plain_digits) as f64).contains(&value.into().abs()) {
        return write_any_float(value, plain_digits, bits, text);
    }
    let mut buffer = ryu::Buffer::new();
    let digits = buffer.format_finite(value);
    text.write_str(digits.strip_suffix(".0").unwrap_or(digits))
}

fn write_any_float<T>(value: T, plain_digits: u32, bits: u32, text: &mut String) -> std::fmt::Result
where
    T: Into<f64> + LowerExp + FromStr + Copy,
{
    let wide: f64 = value.into();
    if wide.is_infinite() {
        return text.write_str(if wide < 0.0 { "-Infinity" } else { "Infinity" });
    }
    let scientific = shortest(value, bits);
    let Some((digits, exponent)) = scientific.split_once('e') else { return text.write_str(&scientific) };
    let exponent: i32 = exponent.parse().map_err(|_| std::fmt::Error)?;
    if !(-4..plain_digits as i32).contains(&exponent) {
        return write!(text, "{digits}e{exponent:+03}");
    }
    let magnitude = digits.trim_start_matches('-');
    text.push_str(&digits[..digits.len() - magnitude.len()]);
    let (first, later) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    match usize::try_from(exponent) {
        Err(_) => write!(text, "0.{first:0>width$}{later}", width = exponent.unsigned_abs() as usize),
        Ok(whole) if whole < later.len() => write!(text, "{first}{}.{}", &later[..whole], &later[whole..]),
        Ok(whole) => write!(text, "{first}{later:0<whole$}"),
    }
}

/// Its digits and its exponent. PostgreSQL settles two kinds of tie in another way than the standard library.
fn shortest<T: Into<f64> + LowerExp + FromStr + Copy>(value: T, bits: u32) -> String {
    let (wide, shortest): (f64, _) = (value.into(), format!("{value:e}"));
    let rounded = |decimals: usize| format!("{value:.decimals$e}");
    let reads_back = |text: &String| text.parse::<T>().is_ok_and(|read| read.into() == wide);
    let better = if wide.abs() >= (1_u64 << bits) as f64 {
        // A text that lies just between two floats is not good enough.
        let mut longer = (1..=16).map(rounded).filter(|text| reads_back(text) && !is_halfway(text, bits));
        is_halfway(&shortest, bits).then(|| longer.next()).flatten()
    } else if wide.fract() != 0.0 && (wide * f64::from(1 << 30)).fract() == 0.0 {
        // Only a float with so few bits can lie just between two texts. It gets the even one.
        let digits = shortest.bytes().take_while(|&byte| byte != b'e').filter(u8::is_ascii_digit).count();
        Some(rounded(digits - 1)).filter(reads_back)
    } else {
        None
    };
    better.unwrap_or(shortest)
}

/// Whether a whole number such as `1.5e20` lies just between two floats that have so many `bits`.
fn is_halfway(scientific: &str, bits: u32) -> bool {
    let odd_part = || {
        let (mantissa, exponent) = scientific.trim_start_matches('-').split_once('e')?;
        let digits = mantissa.replace('.', "");
        let zeros = exponent.parse::<u32>().ok()?.checked_sub(digits.len() as u32 - 1)?;
        let number = digits.parse::<u128>().ok()?.checked_mul(5_u128.checked_pow(zeros)?)?;
        Some(number >> number.trailing_zeros())
    };
    odd_part().is_some_and(|odd| odd.ilog2() == bits)
}

fn write_time(microseconds: u64, text: &mut String) -> std::fmt::Result {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    write_padded((seconds / 3600) as i64, 2, text);
    for part in [seconds / 60 % 60, seconds % 60] {
        text.push(':');
        write_padded(part as i64, 2, text);
    }
    if fraction > 0 {
        text.push('.');
        write_padded(fraction as i64, 6, text);
        text.truncate(text.trim_end_matches('0').len());
    }
    Ok(())
}

fn write_interval(interval: Interval, text: &mut String) -> std::fmt::Result {
    let mut after_negative = false;
    for (count, unit) in
        [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")]
    {
        if count != 0 {
            let sign = if after_negative && count > 0 { "+" } else { "" };
            write!(text, "{sign}{count} {unit}{} ", if count == 1 { "" } else { "s" })?;
            after_negative = count < 0;
        }
    }
    if interval.microseconds == 0 && text.pop().is_some() {
        return Ok(());
    }
    if interval.microseconds < 0 || after_negative {
        text.push(if interval.microseconds < 0 { '-' } else { '+' });
    }
    write_time(interval.microseconds.unsigned_abs(), text)
}

fn write_element(element: &str, text: &mut String) {
    let is_special = |letter: char| letter.is_ascii_whitespace() || "{},\"\\".contains(letter);
    if !element.is_empty() && !element.eq_ignore_ascii_case("null") && !element.contains(is_special) {
        return text.push_str(element);
    }
    text.push('"');
    text.push_str(&element.replace('\\', "\\\\").replace('"', "\\\""));
    text.push('"');
}

fn write_field(field: &str, text: &mut String) {
    let is_special =
        |byte: u8| byte.is_ascii_whitespace() || matches!(byte, b'(' | b')' | b',' | b'"' | b'\\');
    if !field.is_empty() && !field.bytes().any(is_special) {
        return text.push_str(field);
    }
    text.push('"');
    match memchr::memchr2(b'"', b'\\', field.as_bytes()) {
        Some(_) => text.push_str(&field.replace('\\', "\\\\").replace('"', "\"\"")),
        None => text.push_str(field),
    }
    text.push('"');
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn check<T: Into<f64> + LowerExp + FromStr + ryu::Float>(value: T, plain_digits: u32, bits: u32) {
        let [mut quick, mut general] = [String::new(), String::new()];
        write_float(value, plain_digits, bits, &mut quick).unwrap();
        write_any_float(value, plain_digits, bits, &mut general).unwrap();
        assert_eq!(quick, general);
    }

    #[test]
    fn the_library_writes_floats_as_the_general_code_does() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200_000 {
            // Only a float with few bits can lie just between two texts.
            let mantissa = random.random::<i64>() >> random.random_range(10..64);
            let value = mantissa as f64 * 2_f64.powi(random.random_range(-60..10));
            check(value, f64::DIGITS, f64::MANTISSA_DIGITS);
            check(value as f32, f32::DIGITS, f32::MANTISSA_DIGITS);
        }
    }
}
