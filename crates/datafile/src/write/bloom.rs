//! Gives Bloom filters to the columns that look like ids, so that a lookup can skip row groups.
//!
//! Other columns would gain nothing: bounds already find a value in a sorted column, and a column of few
//! values has each of them in every row group. The first rows of each row group decide which is which.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef};
use arrow::compute::kernels::cmp::lt;
use arrow::datatypes::DataType;
use parquet::bloom_filter::Sbbf;

use crate::values::for_each_value;

/// Each adds about a twentieth to a table of ten columns.
pub(super) const MAX_FILTERS: usize = 3;

/// For a full row group this is 8 bits a row, and 2.5% of absent values pass. Smaller groups' filters shrink.
pub(super) const FILTER_BYTES: usize = 512 << 10;
const FALSE_POSITIVE_RATE: f64 = 0.025;

const MIN_SAMPLE_ROWS: usize = 16;
const MAX_SAMPLE_ROWS: usize = 1024;
/// A smaller row group is read as quickly as its filter is.
const MIN_GROUP_ROWS: usize = 10_000;
const LONGEST_ID_BYTES: usize = 64;

/// The filter of one column of one row group.
pub(super) struct BloomFilter(Sbbf);

impl BloomFilter {
    /// `None` unless the column, of which these are the first values, looks like an id.
    pub fn for_column(first_values: &ArrayRef) -> Option<Self> {
        let sample = first_values.slice(0, first_values.len().min(MAX_SAMPLE_ROWS));
        looks_like_id(&sample).then(|| Self(Sbbf::new_with_num_of_bytes(FILTER_BYTES)))
    }

    pub fn add(&mut self, values: &ArrayRef) {
        for_each_value(values, |value| self.0.insert(value));
    }

    pub fn finish(mut self, rows: usize) -> Option<Sbbf> {
        self.0.fold_to_target_fpp(FALSE_POSITIVE_RATE);
        (rows >= MIN_GROUP_ROWS).then_some(self.0)
    }
}

fn looks_like_id(sample: &ArrayRef) -> bool {
    use DataType::*;
    // Parquet hashes a value's bytes as they are stored, and these types have the same bytes in memory.
    if sample.len() < MIN_SAMPLE_ROWS || !matches!(sample.data_type(), Int32 | Int64 | Utf8View | BinaryView)
    {
        return false;
    }
    let mut distinct = HashSet::new();
    for_each_value(sample, |value| {
        let is_prose = sample.data_type() == &Utf8View && value.contains(&b' ');
        if value.len() <= LONGEST_ID_BYTES && !is_prose {
            distinct.insert(value.to_vec());
        }
    });
    let pairs = sample.len() - 1;
    let rises = lt(&sample.slice(0, pairs), &sample.slice(1, pairs)).map_or(0, |rises| rises.true_count());
    3 * distinct.len() >= 2 * sample.len() && (1..pairs).contains(&rises)
}
