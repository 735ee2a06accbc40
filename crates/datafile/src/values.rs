//! The bytes of each value in an array, which is what Bloom filters hash.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimeUnit};
use parquet::basic::Type as PhysicalType;

/// Whether such values have the bytes that a file's own filter hashed. Floats are left out, since equal ones may differ in bits.
pub(crate) fn is_hashed_as_stored(physical_type: PhysicalType, data_type: &DataType) -> bool {
    matches!(
        (physical_type, data_type),
        (PhysicalType::INT32, DataType::Int32 | DataType::Date32)
            | (PhysicalType::INT64, DataType::Int64 | DataType::Timestamp(TimeUnit::Microsecond, _))
            | (PhysicalType::BYTE_ARRAY, DataType::Utf8View | DataType::BinaryView)
    )
}

/// Whatever lies under a null is visited too, which can only let more values pass.
pub(crate) fn for_each_value(array: &ArrayRef, mut visit: impl FnMut(&[u8])) {
    match array.data_type() {
        DataType::Utf8View => array.as_string_view().bytes_iter().for_each(visit),
        DataType::BinaryView => array.as_binary_view().bytes_iter().for_each(visit),
        other => {
            let width = other.primitive_width().expect("only primitives and strings go into Bloom filters");
            let data = array.to_data();
            let bytes = &data.buffers()[0][data.offset() * width..][..data.len() * width];
            bytes.chunks_exact(width).for_each(&mut visit);
        }
    }
}
