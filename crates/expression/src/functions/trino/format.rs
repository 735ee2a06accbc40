//! Trino's `format`, whose templates are those of Java's `Formatter`.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, Int64Type, TimestampMicrosecondType,
};
use chrono::{DateTime, Timelike};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use super::guards::{invalid, plain, unsupported};
use super::spelling::{Digits, write_double};
use crate::cast;
use crate::functions::arguments::Arguments;
use crate::functions::calendar::overflow;
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Rest, Text};
use crate::kernels::UNRESERVED_BYTES;

const MAX_WIDTH: usize = 1000;

pub(super) fn all() -> Vec<Function> {
    vec![plain("trino.format", &[Text, Rest], DataType::Utf8View, format)]
}

/// `%[index$][flags][width][.precision]conversion`
struct Field<'a> {
    index: Option<usize>,
    flags: &'a str,
    width: usize,
    precision: Option<usize>,
    conversion: char,
    /// The letter after `t`.
    part: Option<char>,
}

impl<'a> Field<'a> {
    /// Takes what follows a `%`.
    fn parse(text: &mut &'a str) -> Option<Self> {
        fn take<'a>(text: &mut &'a str, test: fn(char) -> bool) -> &'a str {
            let taken;
            (taken, *text) = text.split_at(text.len() - text.trim_start_matches(test).len());
            taken
        }
        let digits = |text: &mut &str| take(text, |letter| letter.is_ascii_digit()).parse::<usize>().ok();
        let mut ahead = *text;
        let index = digits(&mut ahead).filter(|_| ahead.starts_with('$'));
        if index.is_some() {
            *text = &ahead[1..];
        }
        let (flags, width) = (take(text, |letter| "-#+ 0,(<".contains(letter)), digits(text).unwrap_or(0));
        let precision =
            if take(text, |letter| letter == '.').is_empty() { None } else { Some(digits(text)?) };
        let mut letters = text.chars();
        let conversion = letters.next()?;
        let part = if "tT".contains(conversion) { Some(letters.next()?) } else { None };
        *text = letters.as_str();
        (width > 0 || !flags.contains(['-', '0'])).then_some(Self {
            index,
            flags,
            width,
            precision,
            conversion,
            part,
        })
    }

    fn text(&self, value: &ArrayRef, index: usize) -> Result<String> {
        let mismatch = || invalid(&format!("%{} cannot format this value", self.conversion));
        let (conversion, data_type) = (self.conversion.to_ascii_lowercase(), value.data_type());
        let is_null = data_type.is_null() || value.is_null(index);
        let plain = |mut text: String| {
            let end = self.precision.and_then(|count| text.char_indices().nth(count));
            text.truncate(end.map_or(text.len(), |(end, _)| end));
            Ok(text)
        };
        let whole = || value.as_primitive::<Int64Type>().value(index);
        match conversion {
            'b' | 's' if self.flags.contains(|flag| flag != '-' && flag != '<') => Err(mismatch()),
            'b' => plain(
                (!is_null && value.as_boolean_opt().is_none_or(|truths| truths.value(index))).to_string(),
            ),
            's' | 'd' | 'x' | 'o' | 'f' | 'e' | 't' if is_null => plain("null".to_owned()),
            's' => plain(string_of(value, index)?),
            'd' | 'x' | 'o' if !data_type.is_integer() || self.precision.is_some() => Err(mismatch()),
            'd' => Ok(self.signed(whole() < 0, itoa::Buffer::new().format(whole().unsigned_abs()))),
            'x' | 'o' if self.flags.contains(['+', ' ', ',', '(']) => Err(mismatch()),
            'x' => Ok(self.signed(false, &format!("{:x}", whole()))),
            'o' => Ok(self.signed(false, &format!("{:o}", whole()))),
            'f' | 'e' => self.fraction(value, index)?.ok_or_else(mismatch),
            't' if matches!(data_type, DataType::Date32 | DataType::Timestamp(..)) => {
                self.part_of(&value.slice(index, 1))
            }
            _ => Err(unsupported(&format!("%{} of this value in format", self.conversion))),
        }
    }

    fn fraction(&self, value: &ArrayRef, index: usize) -> Result<Option<String>> {
        let digits = match *value.data_type() {
            DataType::Decimal128(_, scale) => {
                Digits::of_decimal(value.as_primitive::<Decimal128Type>().value(index), scale)
            }
            DataType::Float32 | DataType::Float64 => {
                let real = || value.as_primitive::<Float32Type>().value(index).into();
                match value
                    .as_primitive_opt::<Float64Type>()
                    .map_or_else(real, |doubles| doubles.value(index))
                {
                    number if number.is_finite() => Digits::of(number),
                    _ if self.flags.contains(['+', ' ', '(']) => {
                        return Err(unsupported("this sign in format"));
                    }
                    _ => return string_of(value, index).map(Some),
                }
            }
            _ => return Ok(None),
        };
        let (is_negative, places) = (digits.is_negative, self.precision.unwrap_or(6) as i32);
        if self.conversion == 'f' {
            return Ok(Some(self.signed(is_negative, &digits.fixed(places))));
        }
        let digits = digits.rounded(places + 1);
        let exponent = digits.exponent;
        Ok(Some(self.signed(is_negative, &format!("{}e{exponent:+03}", digits.mantissa().fixed(places)))))
    }

    /// Gives a number its sign, its commas and its leading zeros.
    fn signed(&self, is_negative: bool, number: &str) -> String {
        let (before, after) = match is_negative {
            true if self.flags.contains('(') => ("(", ")"),
            true => ("-", ""),
            false => (["+", " "].into_iter().find(|sign| self.flags.contains(sign)).unwrap_or(""), ""),
        };
        if !self.flags.contains([',', '0']) {
            return [before, number, after].concat();
        }
        let (whole, rest) = number.split_at(number.find('.').unwrap_or(number.len()));
        let size = if self.flags.contains(',') { 3 } else { usize::MAX };
        let whole = whole.as_bytes().rchunks(size).rev().map(String::from_utf8_lossy).join(",");
        let length = before.len() + whole.len() + rest.len() + after.len();
        let zeros = if self.flags.contains('0') { self.width.saturating_sub(length) } else { 0 };
        [before, &"0".repeat(zeros), &whole, rest, after].concat()
    }

    fn part_of(&self, value: &ArrayRef) -> Result<String> {
        let code = match self.part.unwrap_or_default() {
            letter @ ('Y' | 'y' | 'm' | 'd' | 'j' | 'B' | 'b' | 'A' | 'a' | 'F' | 'D') => {
                format!("%{letter}")
            }
            'e' => "%-d".to_owned(),
            _ if *value.data_type() == DataType::Date32 => return Err(invalid("a date has no such part")),
            letter @ ('H' | 'I' | 'M' | 'S' | 'R' | 'T' | 'r') => format!("%{letter}"),
            'L' => "%3f".to_owned(),
            'p' => "%P".to_owned(),
            other => return Err(unsupported(&format!("%t{other} in format"))),
        };
        Ok(moment_of(value)?.format(&code).to_string())
    }
}

fn moment_of(value: &ArrayRef) -> Result<chrono::NaiveDateTime> {
    let moments = cast(value, &DataType::Timestamp(arrow::datatypes::TimeUnit::Microsecond, None))?;
    let moment = DateTime::from_timestamp_micros(moments.as_primitive::<TimestampMicrosecondType>().value(0));
    Ok(moment.ok_or_else(overflow)?.naive_utc())
}

/// What Java's `toString` gives for one value.
fn string_of(value: &ArrayRef, index: usize) -> Result<String> {
    let mut text = String::new();
    match value.data_type() {
        DataType::Float32 => write_double(value.as_primitive::<Float32Type>().value(index), &mut text),
        DataType::Float64 => write_double(value.as_primitive::<Float64Type>().value(index), &mut text),
        DataType::Timestamp(..) => {
            let moment = moment_of(&value.slice(index, 1))?;
            let has_seconds = moment.second() + moment.nanosecond() > 0;
            text = moment.format(if has_seconds { "%FT%T%.f" } else { "%FT%R" }).to_string();
        }
        DataType::Utf8View => text.push_str(value.as_string_view().value(index)),
        DataType::Int64 => {
            text.push_str(itoa::Buffer::new().format(value.as_primitive::<Int64Type>().value(index)))
        }
        _ => text.push_str(cast(&value.slice(index, 1), &DataType::Utf8View)?.as_string_view().value(0)),
    }
    Ok(text)
}

fn format(arguments: &Arguments) -> Result<ArrayRef> {
    let (template, mut bytes) = (arguments.text(0), 0);
    let widened = |array: &ArrayRef| {
        if array.data_type().is_integer() { cast(array, &DataType::Int64) } else { Ok(array.clone()) }
    };
    let values: Vec<_> = arguments.values.iter().map(|value| value.clone().map(widened)).try_collect()?;
    arguments.map_text(|row, out| {
        let illegal = || invalid(&format!("invalid format string: {}", template(row)));
        let (mut rest, mut unnumbered) = (template(row), 1..);
        let mut last_index = None;
        while let Some((before, after)) = rest.split_once('%') {
            out.push_str(before);
            rest = after;
            let field = Field::parse(&mut rest).ok_or_else(illegal)?;
            if field.flags.contains('#') || field.width.max(field.precision.unwrap_or(0)) > MAX_WIDTH {
                return Err(unsupported(&format!("the format string {}", template(row))));
            }
            let text = match field.conversion {
                '%' => "%".to_owned(),
                'n' => "\n".to_owned(),
                _ => {
                    if !field.flags.contains('<') {
                        last_index = field.index.or_else(|| unnumbered.next()).filter(|&index| index > 0);
                    }
                    let value = last_index.and_then(|index| values.get(index)).ok_or_else(illegal)?;
                    field.text(&value.array, value.index(row))?
                }
            };
            let text = if field.conversion.is_uppercase() { text.to_uppercase() } else { text };
            let padding = " ".repeat(field.width - text.encode_utf16().take(field.width).count());
            out.extend(if field.flags.contains('-') { [&*text, &padding] } else { [&padding, &*text] });
            if bytes + out.len() > 4 * UNRESERVED_BYTES {
                return Err(ErrorKind::OutOfMemory.with("the results of format are too long"));
            }
        }
        out.push_str(rest);
        bytes += out.len();
        Ok(true)
    })
}
