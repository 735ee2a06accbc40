//! Applies a function to one huge text in pieces, so that a stop is seen in between.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray, StringViewBuilder};
use arrow::buffer::Buffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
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
    if rows != 1 || !matches!(function, "upper" | "lower" | "translate" | "reverse" | "replace") {
        return kernel(arguments);
    }
    let text = only_text(&arguments[0]).unwrap_or_default();
    if text.len() <= PIECE_BYTES {
        return kernel(arguments);
    }
    let pieces: Box<dyn Iterator<Item = &str>> = match function {
        "reverse" => Box::new(pieces(text).collect::<Vec<_>>().into_iter().rev()),
        "replace" => Box::new(pieces_ending_in(text, only_text(&arguments[1]).unwrap_or_default())),
        _ => Box::new(pieces(text)),
    };
    let mut result = Vec::with_capacity(text.len());
    for piece in pieces {
        stop::check()?;
        let mut arguments = arguments.clone();
        arguments[0].array = Arc::new(StringViewArray::from_iter_values([piece]));
        // The library may answer with another type of string.
        let part = kernel(arguments)?.map(|array| Ok(cast(array, &DataType::Utf8View)?))?;
        // If another argument is null, so is every piece's result.
        let Some(text) = only_text(&part) else { return Ok(part) };
        result.extend_from_slice(text.as_bytes());
    }
    result.shrink_to_fit();
    let length = u32::try_from(result.len())
        .map_err(|_| ErrorKind::TooComplex.with(format!("the result of {function} is too long")))?;
    let mut builder = StringViewBuilder::with_capacity(1);
    let block = builder.append_block(Buffer::from_vec(result));
    builder.try_append_view(block, 0, length)?;
    Ok(Value { array: Arc::new(builder.finish()), constant: arguments.iter().all(|value| value.constant) })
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
