//! Bloom filters that a worker makes for itself, of column chunks whose files have none.
//!
//! Looking up an id that the table is not sorted by reads that column of every row group. The first such
//! scan also puts each chunk's values in a filter, which goes into the table cache. Later lookups, of any
//! value, skip nearly every row group. A summary describes stored bytes, and nothing about a query.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use parquet::bloom_filter::Sbbf;

use super::Job;
use super::group::Selected;
use crate::cache::{Found, Key};
use crate::footer::range_of;
use crate::memory::Held;
use crate::values::for_each_value;

/// About 1% of absent values pass a filter with this many bits for each row.
const BITS_PER_ROW: usize = 10;
const FALSE_POSITIVE_RATE: f64 = 0.01;
/// A smaller row group is decoded as quickly as its summary is found. A larger one's would be unwieldy.
const SUITABLE_ROWS: std::ops::RangeInclusive<usize> = 1000..=3_000_000;

/// Where the summary of one column of one row group is kept.
pub(super) struct Summary {
    key: Key,
    rows: usize,
}

/// Collects the values of a chunk while it is decoded.
pub(super) struct SummaryBuilder {
    summary: Summary,
    filter: Sbbf,
    added_rows: usize,
    _held: Held,
}

impl Summary {
    /// `None` if the chunk is not of a kind that is summarised.
    pub fn of(selected: &Selected, field: usize, data_type: &DataType) -> Option<Self> {
        let chunk = selected.footer.chunks(selected.group, field).first()?;
        let rows = selected.rows();
        (is_equal_by_bytes(data_type) && SUITABLE_ROWS.contains(&rows)).then(|| Self {
            key: Key::of_summary(&selected.footer.file, &range_of(chunk), &data_type.to_string()),
            rows,
        })
    }

    /// Whether the chunk may hold any of `values`, which have the column's type. `None` if it is not cached.
    pub fn may_hold(&self, values: &[&ScalarValue], job: &Job) -> Option<bool> {
        let cache = &job.blocks.reader().cache;
        let bytes = match cache.find(self.key, job.blocks.kind())? {
            Found::InMemory(bytes) => bytes,
            Found::OnDisk => cache.read_from_disk(self.key)?,
        };
        job.resources.record_cached(bytes.len() as u64);
        let filter = Sbbf::from_bytes(&bytes).ok()?;
        let values = ScalarValue::iter_to_array(values.iter().copied().cloned()).ok()?;
        let mut may_hold = false;
        for_each_value(&values, |value| may_hold |= filter.check(value));
        Some(may_hold)
    }

    /// Whether the cache would take it.
    pub fn is_wanted(&self, selected: &Selected, job: &Job) -> bool {
        job.blocks.reader().cache.would_keep(self.key, self.bytes(), &selected.footer.file, job.blocks.kind())
    }

    /// `None` if the scan has no memory to spare.
    pub fn begin(self, job: &Job) -> Option<SummaryBuilder> {
        // The filter is copied once when it is finished.
        let bytes = Some(2 * self.bytes()).filter(|&bytes| bytes <= job.memory.spare_bytes() / 2)?;
        let held = job.memory.hold(bytes).ok()?;
        let filter = Sbbf::new_with_num_of_bytes(self.bytes());
        Some(SummaryBuilder { summary: self, filter, added_rows: 0, _held: held })
    }

    fn bytes(&self) -> usize {
        (self.rows * BITS_PER_ROW / 8).next_power_of_two()
    }
}

impl SummaryBuilder {
    /// No row may be added twice.
    pub fn add(&mut self, values: &ArrayRef) {
        for_each_value(values, |value| self.filter.insert(value));
        self.added_rows += values.len();
    }

    /// A filter that lacks any row would lose that row for every later scan, so it is dropped.
    pub fn finish(mut self, selected: &Selected, job: &Job) {
        if self.added_rows != self.summary.rows {
            return;
        }
        self.filter.fold_to_target_fpp(FALSE_POSITIVE_RATE);
        let mut bytes = Vec::with_capacity(32 * self.filter.num_blocks() + 64);
        if self.filter.write(&mut bytes).is_ok() {
            let cache = &job.blocks.reader().cache;
            cache.offer_summary(self.summary.key, &bytes.into(), &selected.footer.file, job.blocks.kind());
        }
    }
}

/// Floats and intervals can be equal with different bytes.
fn is_equal_by_bytes(data_type: &DataType) -> bool {
    use DataType::*;
    data_type.is_integer()
        || matches!(data_type, Date32 | Timestamp(..) | Decimal128(..) | Utf8View | BinaryView)
}
