//! The operators on strings: `||` and `LIKE`.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, GenericByteViewArray,
    GenericByteViewBuilder, StringViewArray,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::comparison;
use arrow::datatypes::{ByteViewType, DataType};
use crossdock_protocol::Result;

use super::Room;
use super::substrings::rows_containing;
use crate::cast::cast;
use crate::functions::{Pattern, piecewise, to_lowercase};
use crate::stop::{self, MAX_UNCHECKED_STEPS};
use crate::value::{Pair, Value};

/// Compiling a byte of a `LIKE` pattern takes as long as matching it against this much text.
const COMPILING_STEPS: usize = 200;

/// A lowered copy is not reserved, so more text than this is lowered only where that is needed.
const MAX_LOWERED_BYTES: usize = 1 << 20;

/// What `rows` rows of a value take beyond their fixed width, once no two share their bytes.
pub fn variable_bytes(value: &Value, rows: usize) -> usize {
    let lengths = |views: &[u128]| views.iter().map(|&view| view as u32 as usize).sum();
    let bytes: usize = match value.data_type() {
        DataType::Utf8View => lengths(value.array.as_string_view().views()),
        DataType::BinaryView => lengths(value.array.as_binary_view().views()),
        DataType::List(_) => {
            let lists = value.array.as_list::<i32>();
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            let elements = Value::column(lists.values().slice(start, end - start));
            (end - start) * elements.data_type().primitive_width().unwrap_or(16)
                + variable_bytes(&elements, 0)
        }
        DataType::Map(..) => {
            let maps = value.array.as_map();
            let (start, end) = (maps.offsets()[0] as usize, maps.offsets()[maps.len()] as usize);
            variable_bytes(&Value::column(Arc::new(maps.entries().slice(start, end - start))), 0)
        }
        DataType::Struct(_) => {
            let fields = value.array.as_struct().columns().iter();
            fields.map(|field| 16 * field.len() + variable_bytes(&Value::column(field.clone()), 0)).sum()
        }
        _ => 0,
    };
    if value.constant { bytes.saturating_mul(rows) } else { bytes }
}

/// What a column takes once no two of its rows share their bytes.
pub fn unshared_bytes(array: &ArrayRef) -> usize {
    let fixed_bytes = array.len() * array.data_type().primitive_width().unwrap_or(16);
    fixed_bytes + variable_bytes(&Value::column(array.clone()), array.len())
}

pub fn concatenate(pair: Pair, result: &DataType, room: &Room) -> Result<ArrayRef> {
    let left = pair.left.map(|array| cast(array, result))?;
    let right = pair.right.map(|array| cast(array, result))?;
    room.take(variable_bytes(&left, pair.rows()) + variable_bytes(&right, pair.rows()), "concatenation")?;
    match result {
        DataType::BinaryView => join(
            pair,
            left.array.as_binary_view(),
            right.array.as_binary_view(),
            |left, right, joined: &mut Vec<u8>| {
                joined.clear();
                joined.extend_from_slice(left);
                joined.extend_from_slice(right);
            },
        ),
        _ => join(
            pair,
            left.array.as_string_view(),
            right.array.as_string_view(),
            |left, right, joined: &mut String| {
                joined.clear();
                joined.push_str(left);
                joined.push_str(right);
            },
        ),
    }
}

fn join<T: ByteViewType, Joined: Default + AsRef<T::Native>>(
    pair: Pair,
    left: &GenericByteViewArray<T>,
    right: &GenericByteViewArray<T>,
    write: impl Fn(&T::Native, &T::Native, &mut Joined),
) -> Result<ArrayRef> {
    let (nulls, mut joined) = (pair.nulls(), Joined::default());
    let mut builder = GenericByteViewBuilder::<T>::with_capacity(pair.rows());
    for row in 0..pair.rows() {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            builder.append_null();
        } else {
            write(left.value(pair.left.index(row)), right.value(pair.right.index(row)), &mut joined);
            builder.try_append_value(&joined)?;
        }
    }
    Ok(Arc::new(builder.finish()))
}

pub fn like(text: &Value, pattern: &Value, ignore_case: bool) -> Result<Value> {
    let text = text.map(|array| cast(array, &DataType::Utf8View))?;
    let pattern = pattern.map(|array| cast(array, &DataType::Utf8View))?;
    if pattern.array.as_string_view().iter().flatten().any(ends_in_escape) {
        return like_with_last_escapes(&text, &pattern, ignore_case);
    }
    // Libraries fold case, which makes more letters equal than PostgreSQL does by lowering it. In ASCII the two agree.
    let is_ascii = || [&text, &pattern].iter().all(|side| side.array.as_string_view().is_ascii());
    let is_quicker_lowered = || {
        only_string(&pattern).and_then(needle_of).is_some() && variable_bytes(&text, 1) <= MAX_LOWERED_BYTES
    };
    if ignore_case && (is_quicker_lowered() || !is_ascii()) {
        return like(&lowered(text)?, &lowered(pattern)?, false);
    }
    let rows = Pair { left: &text, right: &pattern }.rows();
    let steps = |both: &[Value], rows| like_steps(&both[0], &both[1], ignore_case, rows);
    stop::in_slices(&[text, pattern], rows, &steps, &|both, rows| {
        let (text, pattern) = (&both[0], &both[1]);
        let matches = match (only_string(text), only_string(pattern)) {
            (Some(text), Some(pattern))
                if !is_plain(pattern, ignore_case) && steps(both, rows) > MAX_UNCHECKED_STEPS =>
            {
                BooleanArray::from(vec![Pattern::like(pattern, ignore_case)?.is_match(text)?])
            }
            (None, _) | (_, None) if rows == 1 => BooleanArray::new_null(1),
            // Arrow would compile a regular expression for each row.
            _ if rows > 1 && !pattern.constant => like_row_by_row(text, pattern, ignore_case, rows),
            _ if ignore_case => comparison::ilike(text, pattern)?,
            (None, Some(written))
                if !text.constant
                    && let Some(needle) = needle_of(written) =>
            {
                let is_decisive = written.trim_matches('%') == needle && written.ends_with('%');
                like_with_needle(text.array.as_string_view(), pattern, needle, is_decisive)?
            }
            _ => comparison::like(text, pattern)?,
        };
        Ok(Value { array: Arc::new(matches), constant: text.constant && pattern.constant })
    })
}

fn lowered(text: Value) -> Result<Value> {
    let rows = text.array.len();
    stop::in_slices(&[text], rows, &|text, _| variable_bytes(&text[0], 1), &|text, rows| {
        piecewise::apply("lower", text.to_vec(), rows, |piece| piece[0].map(to_lowercase))
    })
}

fn ends_in_escape(pattern: &str) -> bool {
    pattern.bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 1
}

/// As in PostgreSQL, a pattern that ends in its escape character matches nothing, and fails if a text goes on past the rest.
fn like_with_last_escapes(text: &Value, pattern: &Value, ignore_case: bool) -> Result<Value> {
    let patterns = pattern.array.as_string_view();
    let opened = |written: &str| match ends_in_escape(written) {
        true => format!("{}_%", &written[..written.len() - 1]),
        false => written.to_owned(),
    };
    let open: StringViewArray = patterns.iter().map(|written| written.map(opened)).collect();
    let matches = like(text, &Value { array: Arc::new(open), constant: pattern.constant }, ignore_case)?;
    let mut rows = matches.array.as_boolean().iter().enumerate();
    if rows
        .any(|(row, is_match)| is_match == Some(true) && ends_in_escape(patterns.value(pattern.index(row))))
    {
        return Err(crossdock_protocol::ErrorKind::InvalidEscape
            .with("LIKE pattern must not end with escape character"));
    }
    Ok(matches)
}

/// The longest text that every match contains, if the pattern could start anywhere and does more than test the end.
fn needle_of(pattern: &str) -> Option<&str> {
    let (inner, _) = pattern.strip_prefix('%').filter(|rest| !rest.contains('\\'))?.rsplit_once('%')?;
    inner.split(['%', '_']).max_by_key(|piece| piece.len()).filter(|piece| piece.len() > 1)
}

/// Matches only the rows that contain `needle`, and not even those if that `is_decisive`.
fn like_with_needle(
    texts: &StringViewArray,
    pattern: &Value,
    needle: &str,
    is_decisive: bool,
) -> Result<BooleanArray> {
    const SAMPLE_ROWS: usize = 64;
    let sample = texts.slice(0, texts.len().min(SAMPLE_ROWS));
    if !is_decisive && rows_containing(&sample, needle).count_set_bits() > sample.len() / 4 {
        return Ok(comparison::like(texts, pattern)?);
    }
    let candidates = BooleanArray::new(rows_containing(texts, needle), texts.nulls().cloned());
    if is_decisive {
        return Ok(candidates);
    }
    let verdicts = comparison::like(&arrow::compute::filter(texts, &candidates)?, pattern)?;
    let mut matches = BooleanBufferBuilder::new(texts.len());
    matches.append_n(texts.len(), false);
    let rows = candidates.values().set_indices().filter(|&row| texts.is_valid(row));
    rows.zip(verdicts.values()).for_each(|(row, verdict)| matches.set_bit(row, verdict));
    Ok(BooleanArray::new(matches.finish(), texts.nulls().cloned()))
}

fn like_row_by_row(text: &Value, pattern: &Value, ignore_case: bool, rows: usize) -> BooleanArray {
    let (texts, patterns) = (text.array.as_string_view(), pattern.array.as_string_view());
    let is_match = |row| is_like(texts.value(text.index(row)), patterns.value(row), ignore_case);
    BooleanArray::new(
        BooleanBuffer::collect_bool(rows, is_match),
        Pair { left: text, right: pattern }.nulls(),
    )
}

/// On a mismatch, only the latest `%` need take one more character, so the steps are at most the product of the lengths.
fn is_like(text: &str, pattern: &str, ignore_case: bool) -> bool {
    let is_same =
        |left: char, right: char| left == right || (ignore_case && left.eq_ignore_ascii_case(&right));
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    loop {
        let is_match = match pattern.next() {
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                continue;
            }
            Some('_') => text.next().is_some(),
            Some(letter) => {
                let wanted = if letter == '\\' { pattern.next().unwrap_or(letter) } else { letter };
                text.next().is_some_and(|found| is_same(found, wanted))
            }
            None if text.as_str().is_empty() => return true,
            None => false,
        };
        if !is_match {
            let Some((start, rest)) = &mut retry else { return false };
            if start.next().is_none() {
                return false;
            }
            (text, pattern) = (start.clone(), rest.clone());
        }
    }
}

fn only_string(value: &Value) -> Option<&str> {
    let strings = value.array.as_string_view();
    (strings.len() == 1 && strings.is_valid(0)).then(|| strings.value(0))
}

/// Whether Arrow does without a regular expression, and so takes one pass.
fn is_plain(pattern: &str, ignore_case: bool) -> bool {
    !ignore_case && !pattern.contains(['_', '\\']) && !pattern.contains("%%")
}

/// At the worst.
fn like_steps(text: &Value, pattern: &Value, ignore_case: bool, rows: usize) -> usize {
    match only_string(pattern) {
        Some(pattern) if is_plain(pattern, ignore_case) => variable_bytes(text, rows) + pattern.len(),
        Some(pattern) => (variable_bytes(text, rows) + COMPILING_STEPS).saturating_mul(pattern.len()),
        None => {
            let length =
                |value: &Value, row| value.array.as_string_view().views()[value.index(row)] as u32 as usize;
            let steps = |row| (length(text, row) + COMPILING_STEPS).saturating_mul(length(pattern, row));
            (0..rows).map(steps).fold(0, usize::saturating_add)
        }
    }
}
