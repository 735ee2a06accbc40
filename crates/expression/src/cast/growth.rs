//! Bounds what a cast allocates, so that one that is too large is refused first.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use crossdock_plan::Extension;

use crate::{json, trimmed};

/// An element that is read from an array's text is a string of its own, then a view, and then a value.
const PARSED_ELEMENT_BYTES: usize = 96;
/// A batch of ordinary rows takes less than this, and is not worth cutting up.
const UNCOUNTED_BYTES: usize = 4 << 20;

/// Zero if the cast takes little, or no more than its operand does.
pub fn cast_bytes(array: &ArrayRef, target: &DataType) -> usize {
    let array = trimmed(array);
    // Padding counts however little it is, since a table may have hundreds of such columns.
    Some(bytes(&array, target)).filter(|&bytes| bytes > UNCOUNTED_BYTES).unwrap_or(0)
        + padding_bytes(&array, target)
}

fn padding_bytes(array: &ArrayRef, target: &DataType) -> usize {
    match (array.data_type(), target) {
        (source, _) if source == target => 0,
        _ if let Some(Extension::Char(Some(length))) = Extension::of(target) => array.len() * length as usize,
        (DataType::List(_), DataType::List(element)) => {
            padding_bytes(array.as_list::<i32>().values(), element.data_type())
        }
        (DataType::Struct(_), DataType::Struct(members)) => {
            let pairs = array.as_struct().columns().iter().zip(members);
            pairs.map(|(values, member)| padding_bytes(values, member.data_type())).sum()
        }
        _ => 0,
    }
}

/// What it takes to read values of this type from `text`, beyond a few copies of it. The text may hold several.
pub fn parsing_bytes(text: &str, target: &DataType) -> usize {
    match target {
        // The text grows by doubling, and is then copied into its column.
        _ if Extension::of(target) == Some(Extension::Jsonb) => 2 * json::most_canonical_bytes(text),
        DataType::List(element) => {
            let elements = 1 + memchr::memchr_iter(b',', text.as_bytes()).count();
            let padding = match Extension::of(element.data_type()) {
                Some(Extension::Char(Some(length))) => length as usize,
                _ => 0,
            };
            elements * (PARSED_ELEMENT_BYTES + padding) + parsing_bytes(text, element.data_type())
        }
        _ => 0,
    }
}

fn bytes(array: &ArrayRef, target: &DataType) -> usize {
    match (array.data_type(), target) {
        (source, _) if source == target => 0,
        (source, _) if Extension::of(source).is_some() => bytes(array.as_struct().column(0), target),
        // The text is made member by member, then value by value, and then copied into its column.
        (source, DataType::Utf8View) if source.is_nested() => {
            super::escapes::escape_bytes(array).saturating_mul(4)
        }
        // Rows may share a dictionary's strings, and each gets a copy.
        (DataType::Utf8View, _) if !target.is_primitive() => {
            array.as_string_view().iter().flatten().map(|text| text.len() + parsing_bytes(text, target)).sum()
        }
        (DataType::List(_), DataType::List(element)) => {
            bytes(array.as_list::<i32>().values(), element.data_type())
        }
        (DataType::Struct(_), DataType::Struct(members)) => {
            let pairs = array.as_struct().columns().iter().zip(members);
            pairs.map(|(values, member)| bytes(values, member.data_type())).sum()
        }
        _ => 0,
    }
}
