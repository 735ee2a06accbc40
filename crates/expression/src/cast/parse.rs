//! Reads values from text, as PostgreSQL does.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewArray, BooleanArray, Date32Array, Decimal128Array, Float32Array, Float64Array,
    IntervalMonthDayNanoArray, ListBuilder, StringViewArray, StringViewBuilder, Time64MicrosecondArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::DataType;
use crossdock_plan::number::{Rounding, Small};
use crossdock_plan::{is_decimal_or_numeric, is_number, type_name};
use crossdock_protocol::{Error, ErrorKind, Result};

use super::moment::{Failure, Reading, parse_interval, parse_time, parse_timestamp};
use super::{OnFailure, by_arrow, convert, plain_spelling};
use crate::kernels::decimal::Shape;
use crate::kernels::temporal::DAY_MICROSECONDS;

pub(super) fn from_text(
    text: &StringViewArray,
    target: &DataType,
    on_failure: OnFailure,
) -> Result<ArrayRef> {
    let trimmed = || text.iter().map(|text| text.map(str::trim_ascii));
    let parsed: ArrayRef = match target {
        DataType::Boolean => Arc::new(trimmed().map(|text| parse_boolean(text?)).collect::<BooleanArray>()),
        DataType::Float32 => {
            Arc::new(trimmed().map(|text| parse_float::<f32>(text?)).collect::<Float32Array>())
        }
        DataType::Float64 => {
            Arc::new(trimmed().map(|text| parse_float::<f64>(text?)).collect::<Float64Array>())
        }
        DataType::Decimal128(..) => {
            let shape = Shape::of(target)?;
            let decimals: Decimal128Array = trimmed().map(|text| parse_decimal(text?, shape)).collect();
            Arc::new(decimals.with_data_type(target.clone()))
        }
        DataType::Interval(_) => {
            Arc::new(trimmed().map(|text| parse_interval(text?).ok()).collect::<IntervalMonthDayNanoArray>())
        }
        DataType::Time64(_) => {
            Arc::new(trimmed().map(|text| parse_time(text?).ok()).collect::<Time64MicrosecondArray>())
        }
        DataType::Timestamp(_, zone) => {
            let reading =
                if zone.is_some() { Reading::Instant(super::Zone::of(target)) } else { Reading::Local };
            let timestamps: TimestampMicrosecondArray =
                trimmed().map(|text| parse_timestamp(text?, reading).ok()).collect();
            Arc::new(timestamps.with_data_type(target.clone()))
        }
        DataType::Date32 => {
            let day =
                |text| Some(parse_timestamp(text, Reading::Date).ok()?.div_euclid(DAY_MICROSECONDS) as i32);
            Arc::new(trimmed().map(|text| day(text?)).collect::<Date32Array>())
        }
        DataType::BinaryView => {
            Arc::new(text.iter().map(|text| parse_bytes(text?)).collect::<BinaryViewArray>())
        }
        DataType::List(_) => {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            trimmed().for_each(|text| lists.append_option(text.and_then(parse_list)));
            convert(&(Arc::new(lists.finish()) as ArrayRef), target, on_failure)?
        }
        _ if target.is_integer() => {
            let plain: StringViewArray = trimmed().map(|text| text.map(plain_spelling)).collect();
            by_arrow(&plain, target, OnFailure::Null)?
        }
        _ => by_arrow(&trimmed().collect::<StringViewArray>(), target, OnFailure::Null)?,
    };
    on_failure.check(text, parsed, |row| invalid(text.value(row).trim_ascii(), target))
}

/// Whether PostgreSQL may well read a text as a value that the type cannot hold here.
fn is_unsupported(text: &str, target: &DataType) -> bool {
    let text = text.trim_start_matches(['+', '-']).to_ascii_lowercase();
    match target {
        _ if is_decimal_or_numeric(target) => ["nan", "inf", "infinity"].contains(&text.as_str()),
        DataType::List(_) => {
            text.starts_with('[') && text.contains('=') || text.replace(' ', "").starts_with("{{")
        }
        _ => false,
    }
}

pub(super) fn invalid(text: &str, target: &DataType) -> Error {
    let failure = match target {
        DataType::Interval(_) => parse_interval(text).err(),
        DataType::Time64(_) => parse_time(text).err(),
        _ => parse_timestamp(text, Reading::Local).err().filter(|_| target.is_temporal()),
    };
    if failure == Some(Failure::Unsupported) || is_unsupported(text, target) {
        return ErrorKind::Unsupported
            .with(format!("the value \"{text:.200}\" is not supported for type {}", type_name(target)));
    }
    let plain = plain_spelling(text);
    let digits = plain.trim_start_matches(['+', '-']);
    let is_well_formed = match target {
        integer if integer.is_integer() => {
            !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
        }
        exact if is_decimal_or_numeric(exact) => plain.parse::<f64>().is_ok(),
        number if is_number(number) => text.parse::<f64>().is_ok(),
        _ => failure == Some(Failure::OutOfRange),
    };
    let (range, syntax) = match target.is_temporal() {
        true => (ErrorKind::DatetimeOverflow, ErrorKind::InvalidDatetime),
        false => (ErrorKind::OutOfRange, ErrorKind::InvalidText),
    };
    let (name, text) = (type_name(target), text.chars().take(200).collect::<String>());
    match is_well_formed {
        true => range.with(format!("value \"{text}\" is out of range for type {name}")),
        false => syntax.with(format!("invalid input syntax for type {name}: \"{text}\"")),
    }
}

fn parse_boolean(text: &str) -> Option<bool> {
    let text = text.to_ascii_lowercase();
    match text.as_str() {
        "" => None,
        "1" | "on" => Some(true),
        "0" | "of" | "off" => Some(false),
        text if "true".starts_with(text) || "yes".starts_with(text) => Some(true),
        text if "false".starts_with(text) || "no".starts_with(text) => Some(false),
        _ => None,
    }
}

/// Infinity and zero must be asked for, not reached by overflow or underflow.
fn parse_float<T: std::str::FromStr + Copy + Into<f64>>(text: &str) -> Option<T> {
    let has_digits =
        || text.bytes().take_while(|byte| !b"eE".contains(byte)).any(|byte| matches!(byte, b'1'..=b'9'));
    text.parse()
        .ok()
        .filter(|&value: &T| !(value.into().is_infinite() || value.into() == 0.0) || !has_digits())
}

/// A number of up to 18 digits, with no exponent and no spaces. `None` says nothing of other text.
#[inline]
pub(super) fn parse_short_number(text: &str) -> Option<Small> {
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    if digits.len() > 18 || !digits.first()?.is_ascii_digit() {
        return None;
    }
    let mut units = 0;
    let mut scale = None;
    for (index, &byte) in digits.iter().enumerate() {
        match byte {
            b'0'..=b'9' => units = units * 10 + i64::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some(digits.len() - index - 1),
            _ => return None,
        }
    }
    Some(Small {
        units: if text.starts_with('-') { -units } else { units }.into(),
        scale: scale.unwrap_or(0) as u32,
    })
}

pub(super) fn parse_decimal(text: &str, shape: Shape) -> Option<i128> {
    if let Some(short) =
        parse_short_number(text).and_then(|short| short.rounded(shape.scale.into(), Rounding::Nearest))
    {
        return Some(short.units).filter(|&units| shape.holds(units));
    }
    let text = &*plain_spelling(text);
    let (number, exponent) = match text.split_once(['e', 'E']) {
        Some((number, exponent)) => (number, exponent.parse::<i16>().ok()?),
        None => (text, 0),
    };
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let mut digits = whole.bytes().chain(fraction.bytes());
    if whole.len() + fraction.len() == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let kept = whole.len() as i64 + i64::from(exponent) + i64::from(shape.scale);
    let mut value = 0i128;
    for _ in 0..kept {
        value = value.checked_mul(10)?.checked_add(digits.next().map_or(0, |digit| (digit - b'0').into()))?;
    }
    let value = value.checked_add((kept >= 0 && digits.next() >= Some(b'5')).into())?;
    shape.holds(value).then_some(if number.starts_with('-') { -value } else { value })
}

fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    match text.strip_prefix("\\x") {
        Some(digits) => parse_hex(digits),
        None => parse_escaped_bytes(text),
    }
}

pub(crate) fn parse_hex(digits: &str) -> Option<Vec<u8>> {
    let decode = |pairs: &str| hex_simd::decode_to_vec(pairs).ok();
    let in_runs =
        || digits.split_ascii_whitespace().map(decode).collect::<Option<Vec<_>>>().map(|runs| runs.concat());
    decode(digits).or_else(in_runs)
}

/// A backslash comes before another, or before three octal digits.
pub(crate) fn parse_escaped_bytes(mut text: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    while let Some((plain, rest)) = text.split_once('\\') {
        let (byte, length) = if rest.starts_with('\\') {
            (b'\\', 1)
        } else {
            (u8::from_str_radix(rest.get(..3).filter(|digits| !digits.starts_with('+'))?, 8).ok()?, 3)
        };
        bytes.extend(plain.bytes().chain([byte]));
        text = &rest[length..];
    }
    bytes.extend(text.bytes());
    Some(bytes)
}

/// One dimension: `{a,"b c",NULL}`.
fn parse_list(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.strip_prefix('{')?.strip_suffix('}')?.trim_ascii_start();
    let mut elements = Vec::new();
    if rest.is_empty() {
        return Some(elements);
    }
    loop {
        let (element, after) = parse_element(rest.trim_ascii_start())?;
        elements.push(element);
        match after.trim_ascii_start() {
            "" => return Some(elements),
            after => rest = after.strip_prefix(',')?,
        }
    }
}

/// The first element of an array's text, and what follows it. A backslash escapes, in quotes or not.
fn parse_element(text: &str) -> Option<(Option<String>, &str)> {
    let is_quoted = text.starts_with('"');
    let mut letters = text[usize::from(is_quoted)..].chars();
    let mut element = String::new();
    // Spaces at the end are dropped, but not if they are escaped.
    let mut escaped_length = 0;
    let after = loop {
        let rest = letters.as_str();
        match (letters.next(), is_quoted) {
            (Some('\\'), _) => {
                element.push(letters.next()?);
                escaped_length = element.len();
            }
            (Some('"'), true) => return Some((Some(element), letters.as_str())),
            (None, true) | (Some('"' | '{' | '}'), false) => return None,
            (None | Some(','), false) => break rest,
            (Some(letter), _) => element.push(letter),
        }
    };
    element.truncate(element.trim_ascii_end().len().max(escaped_length));
    let is_null = escaped_length == 0 && element.eq_ignore_ascii_case("null");
    (!element.is_empty()).then(|| ((!is_null).then_some(element), after))
}
