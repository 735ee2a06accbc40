//! Picks each row from one of two values, without a branch for each row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, downcast_primitive};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::interleave;
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use crossdock_batch::Column;
use crossdock_protocol::Result;

use super::narrow;
use crate::value::{Value, valid_rows};

/// `chosen` where `mask` is set and `other` elsewhere. Both have the same type.
pub fn choose(mask: &BooleanBuffer, chosen: &Column, other: &Column) -> Result<Column> {
    let has_nulls = chosen.nulls().is_some() || other.nulls().is_some();
    let nulls = has_nulls.then(|| NullBuffer::new(blend(mask, &valid_rows(chosen), &valid_rows(other))));
    match narrow::choose(mask, chosen, other, nulls.clone()) {
        Some(column) => Ok(column),
        None => choose_flat(mask, &Value::of(chosen)?, &Value::of(other)?, nulls).map(Column::Flat),
    }
}

fn blend(mask: &BooleanBuffer, chosen: &BooleanBuffer, other: &BooleanBuffer) -> BooleanBuffer {
    &(chosen & mask) | &(other & &!mask)
}

fn choose_flat(
    mask: &BooleanBuffer,
    chosen: &Value,
    other: &Value,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let rows = mask.len();
    macro_rules! primitive {
        ($primitive:ty) => {
            Ok(Arc::new(primitives::<$primitive>(mask, chosen, other, nulls)))
        };
    }
    downcast_primitive! {
        chosen.data_type() => (primitive),
        DataType::Boolean => {
            let values = blend(mask, &chosen.rows_that_are(true, rows)?, &other.rows_that_are(true, rows)?);
            Ok(Arc::new(BooleanArray::new(values, nulls)))
        }
        _ => {
            let sources = [other, chosen];
            let pick = |(row, bit): (usize, bool)| (usize::from(bit), sources[usize::from(bit)].index(row));
            let picks: Vec<_> = mask.iter().enumerate().map(pick).collect();
            Ok(interleave(&[&other.array, &chosen.array], &picks)?)
        }
    }
}

fn primitives<T: ArrowPrimitiveType>(
    mask: &BooleanBuffer,
    chosen: &Value,
    other: &Value,
    nulls: Option<NullBuffer>,
) -> PrimitiveArray<T> {
    let (chosen_values, other_values) = (chosen.array.as_primitive::<T>(), other.array.as_primitive::<T>());
    let mut values = match other.constant {
        true => vec![other_values.value(0); mask.len()],
        false => other_values.values().to_vec(),
    };
    let source = chosen_values.values();
    mask.set_indices().for_each(|row| values[row] = source[chosen.index(row)]);
    PrimitiveArray::new(values.into(), nulls).with_data_type(chosen_values.data_type().clone())
}
