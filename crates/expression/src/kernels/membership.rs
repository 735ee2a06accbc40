//! `IN` with a long list of constants.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use hashbrown::HashSet;

use crate::cast::cast;

pub struct ValueSet {
    /// The bits of fixed-width values, and the views of strings that are short enough to be one.
    words: HashSet<u128>,
    long_strings: HashSet<Box<str>>,
    has_null: bool,
}

impl ValueSet {
    /// `None` for types whose equality is not that of their bytes.
    pub fn new(data_type: &DataType, constants: &[&ScalarValue]) -> Result<Option<Self>> {
        let is_plain = data_type.is_primitive() && !matches!(data_type, DataType::Interval(_));
        if !is_plain && *data_type != DataType::Utf8View {
            return Ok(None);
        }
        let mut set = Self { words: HashSet::new(), long_strings: HashSet::new(), has_null: false };
        for constant in constants {
            let array = crossdock_keys::normalize(&cast(&constant.to_array()?, data_type)?);
            match array.as_string_view_opt() {
                _ if array.is_null(0) => set.has_null = true,
                Some(text) if text.value(0).len() > 12 => _ = set.long_strings.insert(text.value(0).into()),
                Some(text) => _ = set.words.insert(text.views()[0]),
                None => {
                    let (data, width) = (array.to_data(), data_type.primitive_width().unwrap_or(0));
                    let mut word = [0; 16];
                    word[..width].copy_from_slice(&data.buffers()[0][data.offset() * width..][..width]);
                    set.words.insert(u128::from_le_bytes(word));
                }
            }
        }
        Ok(Some(set))
    }

    pub fn contains(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let array = crossdock_keys::normalize(array);
        let found = match (array.as_string_view_opt(), array.data_type().primitive_width()) {
            (Some(text), _) => BooleanBuffer::collect_bool(text.len(), |row| match text.views()[row] {
                view if view as u32 <= 12 => self.words.contains(&view),
                _ => self.long_strings.contains(text.value(row)),
            }),
            (_, Some(1)) => self.find::<u8>(&array, u128::from),
            (_, Some(2)) => self.find::<u16>(&array, u128::from),
            (_, Some(4)) => self.find::<u32>(&array, u128::from),
            (_, Some(8)) => self.find::<u64>(&array, u128::from),
            _ => self.find::<i128>(&array, |value| value as u128),
        };
        let unknown = self.has_null.then(|| NullBuffer::new(found.clone()));
        Ok(Arc::new(BooleanArray::new(found, NullBuffer::union(array.nulls(), unknown.as_ref()))))
    }

    fn find<T: ArrowNativeType>(&self, array: &ArrayRef, word: impl Fn(T) -> u128) -> BooleanBuffer {
        let data = array.to_data();
        let values = data.buffer::<T>(0);
        BooleanBuffer::collect_bool(array.len(), |row| self.words.contains(&word(values[row])))
    }
}
