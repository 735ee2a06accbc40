//! Iceberg's `bucket` transform, by which tables are partitioned and then joined in place.

use arrow::array::{ArrayRef, AsArray, Int32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use crossdock_protocol::{ErrorKind, Result};

/// Whether [`buckets`] takes values of this type. Those that are equal are then in the same bucket.
pub fn has_buckets(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Int32 | Int64 | Date32 | Time64(_) | Timestamp(..) | Decimal128(..) | Utf8View | BinaryView
    )
}

/// The bucket of each value among `count`, exactly as Iceberg's specification defines it. A null has none.
pub fn buckets(values: &ArrayRef, count: u32) -> Option<Int32Array> {
    let bucket = |mut bytes: &[u8]| {
        Some(((murmur3::murmur3_32(&mut bytes, 0).ok()? & i32::MAX as u32) % count) as i32)
    };
    Some(match values.data_type() {
        data_type if count == 0 || !has_buckets(data_type) => return None,
        DataType::Decimal128(..) => {
            // The fewest big-endian bytes that keep the sign.
            let spare_bytes = |value: i128| ((value ^ (value >> 127)).leading_zeros() as usize - 1) / 8;
            values
                .as_primitive::<Decimal128Type>()
                .iter()
                .map(|value| bucket(&value?.to_be_bytes()[spare_bytes(value?)..]))
                .collect()
        }
        DataType::Utf8View => values.as_string_view().iter().map(|text| bucket(text?.as_bytes())).collect(),
        DataType::BinaryView => values.as_binary_view().iter().map(|bytes| bucket(bytes?)).collect(),
        _ => {
            let longs = cast(values, &DataType::Int64).ok()?;
            longs.as_primitive::<Int64Type>().iter().map(|value| bucket(&value?.to_le_bytes())).collect()
        }
    })
}

/// The bucket in which a join meets each value. Nulls meet in bucket 0.
pub fn join_buckets(values: &ArrayRef, count: u32) -> Result<Vec<u32>> {
    let refusal = || {
        ErrorKind::InvalidArgument
            .with(format!("cannot put values of type {} into {count} buckets", values.data_type()))
    };
    Ok(buckets(values, count).ok_or_else(refusal)?.iter().map(|bucket| bucket.unwrap_or(0) as u32).collect())
}
