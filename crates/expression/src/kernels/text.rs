//! The operators on strings: `||` and `LIKE`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, GenericByteViewBuilder};
use arrow::compute::kernels::comparison;
use arrow::datatypes::{ByteViewType, DataType};
use crossdock_protocol::Result;

use super::Room;
use crate::cast::cast;
use crate::value::{Pair, Value};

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
        DataType::Struct(_) => {
            let fields = value.array.as_struct().columns().iter();
            fields.map(|field| 16 * field.len() + variable_bytes(&Value::column(field.clone()), 0)).sum()
        }
        _ => 0,
    };
    if value.constant { bytes.saturating_mul(rows) } else { bytes }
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
    let matches =
        if ignore_case { comparison::ilike(&text, &pattern)? } else { comparison::like(&text, &pattern)? };
    Ok(Value { array: Arc::new(matches), constant: text.constant && pattern.constant })
}
