//! Conversions between types.
use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use crossdock_protocol::Result;
use std::sync::Arc;

/// The engine's one spelling of a type.
pub fn canonical_type(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Utf8 | LargeUtf8 => Utf8View,
        Binary | LargeBinary | FixedSizeBinary(_) => BinaryView,
        Float16 => Float32,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Decimal256(precision, scale) => Decimal128(*precision.min(&38), *scale.min(&38)),
        Date64 => Date32,
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        Time32(_) | Time64(_) => Time64(TimeUnit::Microsecond),
        Duration(_) | Interval(_) => Interval(IntervalUnit::MonthDayNano),
        Dictionary(_, values) => canonical_type(values),
        List(element)
        | LargeList(element)
        | ListView(element)
        | LargeListView(element)
        | FixedSizeList(element, _) => {
            List(Arc::new(Field::new_list_field(canonical_type(element.data_type()), true)))
        }
        Struct(fields) => Struct(
            fields
                .iter()
                .map(|field| Field::new(field.name(), canonical_type(field.data_type()), true))
                .collect(),
        ),
        other => other.clone(),
    }
}

/// `CAST(array AS target)`.
pub fn cast(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    let options = arrow::compute::CastOptions { safe: false, ..Default::default() };
    Ok(arrow::compute::cast_with_options(array, target, &options)?)
}
