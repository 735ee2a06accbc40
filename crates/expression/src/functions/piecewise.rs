//! Applies a function to one huge text in pieces, so that a stop is seen in between.

use std::borrow::Cow;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray, make_view};
use arrow::buffer::Buffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use crossdock_protocol::{ErrorKind, Result};

use crate::stop;
use crate::value::Value;

const PIECE_BYTES: usize = 1 << 20;

/// Runs `kernel` on pieces of its first argument if `function` allows that and the text is long, and otherwise once.
pub(crate) fn apply(
    function: &str,
    arguments: Vec<Value>,
    rows: usize,
    kernel: impl Fn(Vec<Value>) -> Result<Value>,
) -> Result<Value> {
    if rows != 1 || !matches!(function, "upper" | "lower" | "translate" | "reverse" | "replace" | "repeat") {
        return kernel(arguments);
    }
    let text = only_text(&arguments[0]).unwrap_or_default();
    let times = if function == "repeat" { only_count(&arguments[1]) } else { 1 };
    let bytes = text.len().saturating_mul(times);
    if bytes <= PIECE_BYTES {
        return kernel(arguments);
    }
    let mut result = String::with_capacity(checked_length(function, bytes)?);
    if function == "repeat" {
        let few = (PIECE_BYTES / text.len()).max(1);
        let block = if few == 1 { Cow::Borrowed(text) } else { Cow::Owned(text.repeat(few)) };
        for piece in
            repeat_n(&*block, times / few).chain([&block[..times % few * text.len()]]).flat_map(pieces)
        {
            stop::check()?;
            result.push_str(piece);
        }
        return as_value(function, result, &arguments);
    }
    let pieces: Box<dyn Iterator<Item = &str>> = match function {
        "reverse" => Box::new(pieces(text).collect::<Vec<_>>().into_iter().rev()),
        "replace" => Box::new(pieces_ending_in(text, only_text(&arguments[1]).unwrap_or_default())),
        _ => Box::new(pieces(text)),
    };
    for piece in pieces {
        stop::check()?;
        let mut arguments = arguments.clone();
        arguments[0].array = Arc::new(StringViewArray::from_iter_values([piece]));
        // The library may answer with another type of string.
        let part = kernel(arguments)?.map(|array| Ok(cast(array, &DataType::Utf8View)?))?;
        // If another argument is null, so is every piece's result.
        let Some(text) = only_text(&part) else { return Ok(part) };
        result.push_str(text);
    }
    as_value(function, result, &arguments)
}

fn checked_length(function: &str, bytes: usize) -> Result<usize> {
    match i32::try_from(bytes) {
        Ok(_) => Ok(bytes),
        Err(_) => Err(ErrorKind::TooComplex.with(format!("the result of {function} is too long"))),
    }
}

/// Neither copies nor validates `text`, since either would be one more pass that sees no stop.
fn as_value(function: &str, mut text: String, arguments: &[Value]) -> Result<Value> {
    checked_length(function, text.len())?;
    text.shrink_to_fit();
    let views = vec![make_view(text.as_bytes(), 0, 0)];
    let buffers = Arc::from([Buffer::from_vec(text.into_bytes())]);
    // SAFETY: the only view spans the whole of the only buffer, which was a `String`.
    let array = unsafe { StringViewArray::new_unchecked(views.into(), buffers, None) };
    Ok(Value { array: Arc::new(array), constant: arguments.iter().all(|value| value.constant) })
}

fn only_count(value: &Value) -> usize {
    let count = value.array.as_primitive::<Int64Type>().iter().next().flatten();
    count.and_then(|count| count.try_into().ok()).unwrap_or(0)
}

fn only_text(value: &Value) -> Option<&str> {
    value.array.as_string_view().iter().next().flatten()
}

/// Cuts `text` between characters, into pieces that take milliseconds to go through.
pub(super) fn pieces(text: &str) -> impl Iterator<Item = &str> {
    cut(text, |rest| rest.floor_char_boundary(PIECE_BYTES))
}

/// Cuts `text` only after matches of `wanted`, so that the pieces have the same matches as the whole.
fn pieces_ending_in<'a>(text: &'a str, wanted: &str) -> impl Iterator<Item = &'a str> {
    cut(text, move |rest| {
        let mut ends = rest.match_indices(wanted).map(|(start, _)| start + wanted.len());
        ends.find(|&end| end >= PIECE_BYTES).unwrap_or(rest.len())
    })
}

fn cut(mut text: &str, first_length: impl Fn(&str) -> usize) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let (piece, rest) = text.split_at(first_length(text));
        text = rest;
        (!piece.is_empty()).then_some(piece)
    })
}
