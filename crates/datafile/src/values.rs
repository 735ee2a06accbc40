//! The bytes of each value in an array, which is what Bloom filters hash.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;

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
