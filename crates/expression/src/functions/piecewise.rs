//! Applies a function that treats each character by itself to one huge text in pieces, so that a stop is seen in between.

use std::sync::Arc;

use arrow::array::{AsArray, StringViewArray, StringViewBuilder};
use arrow::buffer::Buffer;
use crossdock_protocol::{ErrorKind, Result};

use crate::stop;
use crate::value::Value;

const PIECE_BYTES: usize = 1 << 20;

/// Runs `kernel` on pieces of its first argument if `function` allows that and the text is long, and otherwise once.
pub(super) fn apply(
    function: &str,
    arguments: Vec<Value>,
    rows: usize,
    kernel: impl Fn(Vec<Value>) -> Result<Value>,
) -> Result<Value> {
    if rows != 1 || !matches!(function, "upper" | "lower" | "translate" | "reverse") {
        return kernel(arguments);
    }
    let text = arguments[0].array.as_string_view().iter().next().flatten().unwrap_or_default();
    if text.len() <= PIECE_BYTES {
        return kernel(arguments);
    }
    let mut pieces: Vec<_> = pieces(text).collect();
    if function == "reverse" {
        pieces.reverse();
    }
    let mut result = Vec::with_capacity(text.len());
    for piece in pieces {
        stop::check()?;
        let mut arguments = arguments.clone();
        arguments[0].array = Arc::new(StringViewArray::from_iter_values([piece]));
        let part = kernel(arguments)?;
        // If another argument is null, so is every piece's result.
        let Some(text) = part.array.as_string_view().iter().next().flatten() else { return Ok(part) };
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

/// Cuts `text` between characters, into pieces that take milliseconds to go through.
pub(super) fn pieces(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let (piece, rest) = text.split_at(text.floor_char_boundary(PIECE_BYTES));
        text = rest;
        (!piece.is_empty()).then_some(piece)
    })
}
