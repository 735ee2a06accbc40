//! Values that SQL calls equal, though a function can tell them apart: 0 and -0, a month and 30 days,
//! 1.0 and 1 in `numeric` or `jsonb`, and a `char` with more or fewer trailing spaces. Such values are *variants* of each other.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StructArray, make_array};
use arrow::datatypes::{
    DataType, Float32Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
};
use crossdock_plan::number::Numbers;
use crossdock_plan::{Extension, Interval, Numeric};

use crate::{dimensions, jsonb};

/// Turns `-0.0` into `0.0` and every NaN into one positive NaN, inside lists and structs too.
/// An interval becomes days and less than a day, with months of 30 days.
/// A `numeric` becomes its key. `jsonb` becomes text that sorts as it does, and is no longer JSON. A `char` loses its trailing spaces.
/// An array of several dimensions becomes a [key](crate::dimensions) of the same type. Any other array is returned as it is.
pub fn normalize(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Float32 => Arc::new(array.as_primitive::<Float32Type>().unary::<_, Float32Type>(single)),
        DataType::Float64 => Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(double)),
        DataType::Interval(IntervalUnit::MonthDayNano) => Arc::new(
            array.as_primitive::<IntervalMonthDayNanoType>().unary::<_, IntervalMonthDayNanoType>(interval),
        ),
        lists if dimensions::are_several(lists) => Arc::new(dimensions::keys(array.as_list())),
        numeric if let Some(numeric) = Numeric::of(numeric) => Numbers::keys(array, numeric),
        DataType::Struct(members) if Extension::of(array.data_type()) == Some(Extension::Jsonb) => {
            let texts = array.as_struct().column(0).as_string_view();
            let keys: StringViewArray = texts.iter().map(|text| text.map(jsonb::key_as_text)).collect();
            Arc::new(StructArray::new(members.clone(), vec![Arc::new(keys)], array.nulls().cloned()))
        }
        DataType::Struct(members) if matches!(Extension::of(array.data_type()), Some(Extension::Char(_))) => {
            let texts = array.as_struct().column(0).as_string_view();
            let keys: StringViewArray = texts.iter().map(|text| Some(text?.trim_end_matches(' '))).collect();
            Arc::new(StructArray::new(members.clone(), vec![Arc::new(keys)], array.nulls().cloned()))
        }
        nested if has_variants(nested) => {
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

fn interval(value: IntervalMonthDayNano) -> IntervalMonthDayNano {
    const DAY: i128 = 86_400_000_000_000;
    let length = Interval::from(value).length() * 1000;
    // Months are needed only for millions of years.
    let months = ((length / ((DAY * 30) << 24)) << 24).clamp(i32::MIN.into(), i32::MAX.into());
    IntervalMonthDayNano::new(months as i32, (length / DAY - months * 30) as i32, (length % DAY) as i64)
}

/// Whether [`normalize`] changes values of this type. If not, two of them are equal only if they are the same.
pub fn has_variants(data_type: &DataType) -> bool {
    match data_type {
        DataType::Float32 | DataType::Float64 | DataType::Interval(IntervalUnit::MonthDayNano) => true,
        lists if dimensions::are_several(lists) => true,
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::FixedSizeList(element, _)
        | DataType::Map(element, _) => has_variants(element.data_type()),
        _ if matches!(
            Extension::of(data_type),
            Some(Extension::Jsonb | Extension::Char(_) | Extension::Numeric(_))
        ) =>
        {
            true
        }
        DataType::Struct(fields) => fields.iter().any(|field| has_variants(field.data_type())),
        _ => false,
    }
}
