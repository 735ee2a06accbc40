//! `IN` with a long list of constants.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use crossdock_plan::{Expression, ExpressionKind, Literal, Numeric};
use crossdock_protocol::Result;
use datafusion_common::{ScalarValue, utils::SingleRowListArrayBuilder};
use hashbrown::HashSet;

use crate::cast::cast;

/// Longer lists are past what statistics and Bloom filters are asked about, value by value.
const LONG_LIST: usize = 1000;

/// Makes an `InSet` of an `InList` of very many constants.
pub fn pack_long_list(expression: &mut Expression) {
    if expression.kind == ExpressionKind::InList
        && expression.operands.len() > LONG_LIST
        && let Some(values) = constants_of_list(expression)
    {
        let list = SingleRowListArrayBuilder::new(values).build_list_scalar();
        expression.kind = ExpressionKind::InSet(Literal(list));
        expression.operands = vec![expression.operands.swap_remove(0)];
    }
}

/// The items of an `InList`, if they are all constants that a [`ValueSet`] can hold.
pub(crate) fn constants_of_list(list: &Expression) -> Option<ArrayRef> {
    let (needle, items) =
        list.operands.split_first().filter(|(needle, _)| ValueSet::can_hold(&needle.data_type))?;
    let constants = items.iter().map(|item| item.as_literal().cloned()).collect::<Option<Vec<_>>>()?;
    cast(&ScalarValue::iter_to_array(constants).ok()?, &needle.data_type).ok()
}

/// `None` unless it holds text, bytes or the keys of numbers.
fn as_bytes(array: &ArrayRef) -> Option<BinaryViewArray> {
    let array = if Numeric::of(array.data_type()).is_some() { array.as_struct().column(0) } else { array };
    let text = array.as_string_view_opt().map(|text| text.clone().to_binary_view());
    text.or_else(|| array.as_binary_view_opt().cloned())
}

pub struct ValueSet {
    /// The bits of fixed-width values, and the views of strings that are short enough to be one.
    words: HashSet<u128>,
    long_strings: HashSet<Box<[u8]>>,
    has_null: bool,
}

impl ValueSet {
    /// False for types whose equality is not that of their bytes.
    fn can_hold(data_type: &DataType) -> bool {
        (data_type.is_primitive() && !matches!(data_type, DataType::Interval(_)))
            || matches!(data_type, DataType::Utf8View | DataType::BinaryView)
            || Numeric::of(data_type).is_some()
    }

    pub fn new(data_type: &DataType, values: &ArrayRef) -> Result<Self> {
        let values = crossdock_keys::normalize(&cast(values, data_type)?);
        let has_null = values.null_count() > 0;
        let mut set = Self { words: HashSet::new(), long_strings: HashSet::new(), has_null };
        let (data, width) = (values.to_data(), data_type.primitive_width().unwrap_or(0));
        let strings = as_bytes(&values);
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            match &strings {
                Some(text) if text.value(row).len() > MAX_INLINE_VIEW_LEN as usize => {
                    _ = set.long_strings.insert(text.value(row).into())
                }
                Some(text) => _ = set.words.insert(text.views()[row]),
                None => {
                    let mut word = [0; 16];
                    word[..width]
                        .copy_from_slice(&data.buffers()[0][(data.offset() + row) * width..][..width]);
                    set.words.insert(u128::from_le_bytes(word));
                }
            }
        }
        Ok(set)
    }

    pub fn contains(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let array = crossdock_keys::normalize(array);
        let found = match (as_bytes(&array), array.data_type().primitive_width()) {
            (Some(text), _) => BooleanBuffer::collect_bool(text.len(), |row| match text.views()[row] {
                view if view as u32 <= MAX_INLINE_VIEW_LEN => self.words.contains(&view),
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
