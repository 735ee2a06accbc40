//! Bounds the text of rows and arrays. Each level that quotes its members escapes the quotes of the level
//! below, which doubles them, so a value of a few bytes can have gigabytes of text.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use crossdock_plan::is_row;
use crossdock_protocol::{ErrorKind, Result};

use crate::trimmed;

/// Quotes and escapes may take this much, and besides a multiple of what the values take.
const FREE_ESCAPE_BYTES: u128 = 4 << 20;
const ESCAPE_BYTES_PER_BYTE: u128 = 8;
/// About what a number, a separator and a pair of brackets take.
const BYTES_PER_VALUE: u128 = 16;

/// Fails if the text of the nested ones among `arrays` would be out of all proportion to their size.
pub fn check_escapes(arrays: &[ArrayRef]) -> Result<()> {
    let mut size = TextSize::default();
    arrays
        .iter()
        .filter(|array| array.data_type().is_nested())
        .for_each(|array| size.add(&trimmed(array), 0, false));
    if !size.is_in_proportion() {
        let error = ErrorKind::TooComplex.with("the text of a deeply nested row or array would be too long");
        return Err(error.with_hint("Each level doubles the quotes inside it. to_json does not."));
    }
    Ok(())
}

/// Roughly what quotes and escapes add to the text of `array`.
pub(super) fn escape_bytes(array: &ArrayRef) -> usize {
    let mut size = TextSize::default();
    size.add(array, 0, false);
    // More is refused by `check_escapes`, which says why.
    usize::try_from(size.escapes).ok().filter(|_| size.is_in_proportion()).unwrap_or(0)
}

/// In bytes, and roughly.
#[derive(Default)]
struct TextSize {
    values: u128,
    escapes: u128,
}

impl TextSize {
    fn is_in_proportion(&self) -> bool {
        self.escapes <= FREE_ESCAPE_BYTES + ESCAPE_BYTES_PER_BYTE * self.values
    }

    /// The text of `array` is quoted `levels` times over. Inside JSON, nesting adds no level.
    fn add(&mut self, array: &ArrayRef, levels: u32, is_in_json: bool) {
        let copies = 1_u128 << levels.min(64);
        self.values += array.len() as u128 * BYTES_PER_VALUE;
        self.escapes += array.len() as u128 * copies;
        let inner = levels + u32::from(!is_in_json);
        match array.data_type() {
            DataType::Utf8View => {
                for text in array.as_string_view().iter().flatten() {
                    self.values += text.len() as u128;
                    self.escapes += escaped_bytes(text) * (copies - 1);
                }
            }
            DataType::List(element) => {
                let is_quoted = !matches!(element.data_type(), DataType::List(_));
                self.add(array.as_list::<i32>().values(), if is_quoted { inner } else { levels }, is_in_json);
            }
            DataType::Struct(members) => {
                for (member, values) in members.iter().zip(array.as_struct().columns()) {
                    self.escapes += array.len() as u128 * escaped_bytes(member.name()) * copies;
                    self.add(values, inner, is_in_json || !is_row(array.data_type()));
                }
            }
            DataType::Map(..) => {
                array.as_map().entries().columns().iter().for_each(|values| self.add(values, inner, true))
            }
            _ => {}
        }
    }
}

/// JSON writes a control character with a backslash.
fn escaped_bytes(text: &str) -> u128 {
    text.bytes().filter(|byte| matches!(byte, b'"' | b'\\' | ..b' ')).count() as u128
}
