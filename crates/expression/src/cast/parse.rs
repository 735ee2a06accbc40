//! Reads values from text, as PostgreSQL does.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewArray, BooleanArray, Decimal128Array, Float32Array, Float64Array,
    IntervalMonthDayNanoArray, ListBuilder, StringViewArray, StringViewBuilder,
};
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use crossdock_plan::type_name;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::{OnFailure, by_arrow, convert};
use crate::kernels::decimal::Shape;

pub(super) fn from_text(
    text: &StringViewArray,
    target: &DataType,
    on_failure: OnFailure,
) -> Result<ArrayRef> {
    let trimmed = || text.iter().map(|text| text.map(str::trim_ascii));
    let parsed: ArrayRef = match target {
        DataType::Boolean => Arc::new(trimmed().map(|text| parse_boolean(text?)).collect::<BooleanArray>()),
        DataType::Float32 => {
            Arc::new(trimmed().map(|text| parse_float(text?, f32::is_infinite)).collect::<Float32Array>())
        }
        DataType::Float64 => {
            Arc::new(trimmed().map(|text| parse_float(text?, f64::is_infinite)).collect::<Float64Array>())
        }
        DataType::Decimal128(..) => {
            let shape = Shape::of(target)?;
            let decimals: Decimal128Array = trimmed().map(|text| parse_decimal(text?, shape)).collect();
            Arc::new(decimals.with_data_type(target.clone()))
        }
        DataType::Interval(_) => {
            Arc::new(trimmed().map(|text| parse_interval(text?)).collect::<IntervalMonthDayNanoArray>())
        }
        DataType::BinaryView => {
            Arc::new(text.iter().map(|text| parse_bytes(text?)).collect::<BinaryViewArray>())
        }
        DataType::List(_) => {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            trimmed().for_each(|text| lists.append_option(text.and_then(parse_list)));
            convert(&(Arc::new(lists.finish()) as ArrayRef), target, on_failure)?
        }
        // A zone in the text means nothing to a timestamp without one, or to a date.
        DataType::Timestamp(_, None) | DataType::Date32 => {
            let local: StringViewArray = trimmed().map(|text| text.map(without_zone)).collect();
            by_arrow(&local, target, OnFailure::Null)?
        }
        _ => by_arrow(&trimmed().collect::<StringViewArray>(), target, OnFailure::Null)?,
    };
    on_failure.check(text, parsed, |row| invalid(text.value(row), target))
}

fn invalid(text: &str, target: &DataType) -> Error {
    let name = type_name(target);
    let digits = text.trim_ascii().trim_start_matches(['+', '-']);
    let is_number = match target {
        integer if integer.is_integer() => {
            !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
        }
        number if number.is_numeric() => text.trim_ascii().parse::<f64>().is_ok(),
        _ => false,
    };
    let text: String = text.chars().take(200).collect();
    match is_number {
        true => ErrorKind::OutOfRange.with(format!("value \"{text}\" is out of range for type {name}")),
        false if target.is_temporal() => {
            ErrorKind::InvalidDatetime.with(format!("invalid input syntax for type {name}: \"{text}\""))
        }
        false => ErrorKind::InvalidText.with(format!("invalid input syntax for type {name}: \"{text}\"")),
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

/// Infinity must be asked for by name, not reached by overflow.
fn parse_float<T: std::str::FromStr + Copy>(text: &str, is_infinite: fn(T) -> bool) -> Option<T> {
    text.parse()
        .ok()
        .filter(|&value| !is_infinite(value) || !text.contains(|letter: char| letter.is_ascii_digit()))
}

pub(super) fn parse_decimal(text: &str, shape: Shape) -> Option<i128> {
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

fn without_zone(text: &str) -> &str {
    let Some(time) = text.find(':') else { return text };
    let zone = text[time..].find(|letter: char| !letter.is_ascii_digit() && letter != ':' && letter != '.');
    zone.map_or(text, |zone| {
        if text[time + zone..].trim_ascii().starts_with(['+', '-', 'Z', 'U']) {
            &text[..time + zone]
        } else {
            text
        }
    })
}

/// Quantities with units, then perhaps a time such as `04:05:06`, then perhaps `ago`.
fn parse_interval(text: &str) -> Option<IntervalMonthDayNano> {
    let text = text.trim_start_matches('@').trim_ascii();
    if let Some(text) = text.strip_suffix(" ago") {
        return parse_interval(text)?.checked_neg();
    }
    let (quantities, time) = text.rsplit_once(' ').unwrap_or(("", text));
    if !time.contains(':') {
        return match text.parse::<f64>() {
            Ok(_) => parse_interval_month_day_nano(&format!("{text} seconds")).ok(),
            Err(_) => parse_interval_month_day_nano(text).ok(),
        };
    }
    let sign = if time.starts_with('-') { "-" } else { "" };
    let mut parts = time.trim_start_matches(['+', '-']).splitn(3, ':');
    let (hours, minutes, seconds) = (parts.next()?, parts.next()?, parts.next().unwrap_or("0"));
    let spelled = format!("{quantities} {sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds");
    parse_interval_month_day_nano(spelled.trim_ascii()).ok()
}

fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits).ok(),
        None => Some(text.as_bytes().to_vec()),
    }
}

/// One dimension: `{a,"b c",NULL}`.
fn parse_list(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.strip_prefix('{')?.strip_suffix('}')?.trim_ascii();
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let end = if let Some(quoted) = rest.strip_prefix('"') {
            let (mut element, mut letters) = (String::new(), quoted.char_indices());
            let end = loop {
                match letters.next()? {
                    (_, '\\') => element.push(letters.next()?.1),
                    (position, '"') => break position + 2,
                    (_, letter) => element.push(letter),
                }
            };
            elements.push(Some(element));
            end
        } else {
            let end = rest.find([',', '{', '}']).unwrap_or(rest.len());
            let element = rest[..end].trim_ascii();
            elements.push((!element.eq_ignore_ascii_case("null")).then(|| element.to_owned()));
            end
        };
        rest = rest[end..].trim_ascii();
        if !rest.is_empty() {
            rest = rest.strip_prefix(',')?.trim_ascii();
        }
    }
    Some(elements)
}
