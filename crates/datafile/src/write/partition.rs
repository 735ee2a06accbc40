//! Iceberg's partition transforms, and rows grouped by them.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Int32Array, RecordBatch, StringViewArray, UInt32Array,
};
use arrow::compute::{DatePart, date_part};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use arrow::row::{RowConverter, SortField};
use crossdock_plan::{Literal, PartitionKey, Transform};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

const HOUR_MICROSECONDS: i64 = 3_600_000_000;

/// Each partition in `batch`, with its rows. `None` stands for all of them.
pub(super) fn split(
    batch: &RecordBatch,
    keys: &[PartitionKey],
) -> Result<Vec<(Vec<Literal>, Option<UInt32Array>)>> {
    if keys.is_empty() {
        return Ok(vec![(Vec::new(), None)]);
    }
    let values = values_of(batch, keys)?;
    let converter =
        RowConverter::new(values.iter().map(|values| SortField::new(values.data_type().clone())).collect())?;
    let encoded = converter.convert_columns(&values)?;
    let mut groups: HashMap<_, Vec<u32>> = HashMap::new();
    for (row, key) in (0..).zip(&encoded) {
        groups.entry(key).or_default().push(row);
    }
    let partitions = groups.into_values().map(|rows| {
        let key =
            values.iter().map(|values| ScalarValue::try_from_array(values, rows[0] as usize).map(Literal));
        Ok((key.collect::<Result<_, _>>()?, (rows.len() < batch.num_rows()).then(|| rows.into())))
    });
    partitions.collect()
}

/// The value of each key, for each row of `batch`.
pub(super) fn values_of(batch: &RecordBatch, keys: &[PartitionKey]) -> Result<Vec<ArrayRef>> {
    keys.iter().map(|key| transform(batch.column(key.column), key.transform)).collect()
}

/// The partition of each of `values`, exactly as Iceberg's specification defines it.
pub fn transform(values: &ArrayRef, transform: Transform) -> Result<ArrayRef> {
    let timestamps = values.as_primitive_opt::<TimestampMicrosecondType>();
    let days = || -> Option<ArrayRef> {
        let of_timestamps = timestamps.map(|values| {
            values.unary::<_, Date32Type>(|time| time.div_euclid(24 * HOUR_MICROSECONDS) as i32)
        });
        Some(Arc::new(of_timestamps.or_else(|| values.as_primitive_opt().cloned())?))
    };
    let part = |part| Some(date_part(&days()?, part).ok()?.as_primitive::<Int32Type>().clone());
    let months = || {
        arrow::compute::binary::<_, _, _, Int32Type>(
            &part(DatePart::Year)?,
            &part(DatePart::Month)?,
            |year, month| (year - 1970) * 12 + month - 1,
        )
        .ok()
    };
    let integers = |values: Int32Array| Arc::new(values) as ArrayRef;
    let result = match transform {
        Transform::Void => return Ok(integers(Int32Array::new_null(values.len()))),
        Transform::Identity => Some(values.clone()),
        Transform::Year => part(DatePart::Year).map(|years| integers(years.unary(|year| year - 1970))),
        Transform::Month => months().map(integers),
        Transform::Day => days(),
        Transform::Hour => timestamps.map(|values| {
            integers(values.unary_opt(|time| time.div_euclid(HOUR_MICROSECONDS).try_into().ok()))
        }),
        Transform::Bucket(count) => crossdock_keys::buckets(values, count).map(integers),
        Transform::Truncate(width @ 1..) => truncated(values, width),
        Transform::Truncate(0) => None,
    };
    let refusal = || {
        ErrorKind::InvalidArgument
            .with(format!("cannot partition values of type {} by {transform:?}", values.data_type()))
    };
    let result = result.ok_or_else(refusal)?;
    // A partition that wrapped around would be out of order, and its files would be skipped wrongly.
    if result.null_count() > values.null_count() {
        return Err(
            ErrorKind::OutOfRange.with(format!("a value is out of range for partitioning by {transform:?}"))
        );
    }
    Ok(result)
}

fn truncated(values: &ArrayRef, width: u32) -> Option<ArrayRef> {
    let length = width as usize;
    Some(match values.data_type() {
        DataType::Int32 => {
            let width = i32::try_from(width).ok()?;
            Arc::new(
                values
                    .as_primitive::<Int32Type>()
                    .unary::<_, Int32Type>(|value| value.wrapping_sub(value.rem_euclid(width))),
            )
        }
        DataType::Int64 => Arc::new(
            values
                .as_primitive::<Int64Type>()
                .unary::<_, Int64Type>(|value| value.wrapping_sub(value.rem_euclid(width.into()))),
        ),
        &DataType::Decimal128(precision, _) => {
            let decimals = values
                .as_primitive::<Decimal128Type>()
                .unary::<_, Decimal128Type>(|value| value.wrapping_sub(value.rem_euclid(width.into())));
            Arc::new(
                decimals.null_if_overflow_precision(precision).with_data_type(values.data_type().clone()),
            )
        }
        DataType::Utf8View => {
            let end = |text: &str| text.char_indices().nth(length).map_or(text.len(), |(end, _)| end);
            Arc::new(
                values
                    .as_string_view()
                    .iter()
                    .map(|text| text.map(|text| &text[..end(text)]))
                    .collect::<StringViewArray>(),
            )
        }
        DataType::BinaryView => Arc::new(
            values
                .as_binary_view()
                .iter()
                .map(|bytes| bytes.map(|bytes| &bytes[..length.min(bytes.len())]))
                .collect::<BinaryViewArray>(),
        ),
        _ => return None,
    })
}
