//! Gives floats that SQL calls equal the same bits.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DataType, Float32Type, Float64Type};

/// Turns `-0.0` into `0.0` and every NaN into one positive NaN, inside lists and structs too.
/// An array without floats is returned as it is.
pub fn normalize(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Float32 => Arc::new(array.as_primitive::<Float32Type>().unary::<_, Float32Type>(single)),
        DataType::Float64 => Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(double)),
        nested if holds_floats(nested) => {
            let data = array.to_data();
            let children = data.child_data().iter().map(|child| normalize(&make_array(child.clone())));
            let children = children.map(|child| child.to_data()).collect();
            let rebuilt = data.into_builder().child_data(children).build();
            make_array(rebuilt.expect("children of the same types and lengths fit the same parent"))
        }
        _ => array.clone(),
    }
}

/// Adding zero changes only `-0.0`.
pub(crate) fn double(value: f64) -> f64 {
    if value.is_nan() { f64::from_bits(0x7ff8 << 48) } else { value + 0.0 }
}

fn single(value: f32) -> f32 {
    if value.is_nan() { f32::from_bits(0x7fc0 << 16) } else { value + 0.0 }
}

fn holds_floats(data_type: &DataType) -> bool {
    match data_type {
        DataType::Float32 | DataType::Float64 => true,
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::FixedSizeList(element, _)
        | DataType::Map(element, _) => holds_floats(element.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| holds_floats(field.data_type())),
        _ => false,
    }
}
