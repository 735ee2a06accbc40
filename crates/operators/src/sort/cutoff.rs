//! Turns away rows that cannot be among the first N, once N better ones are known.

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, Scalar};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use crossdock_keys::{KeyEncoder, normalize};
use crossdock_plan::SortKey;
use crossdock_protocol::Result;

use super::sorted::Keyed;
use crate::batch;

/// The Nth best row so far.
pub(super) struct Cutoff {
    key: Vec<u8>,
    first_key: SortKey,
    /// Its first key, if that can be compared without being encoded, which is far cheaper.
    first_value: Option<Scalar<ArrayRef>>,
}

impl Cutoff {
    pub fn new(keyed: &Keyed, row: usize, first_key: SortKey) -> Result<Self> {
        let value = batch::detach_column(&keyed.rows.column(first_key.column).slice(row, 1))?;
        let comparable = value.logical_null_count() == 0 && !value.data_type().is_nested();
        let first_value = comparable.then(|| Scalar::new(normalize(&value)));
        Ok(Self { key: keyed.key(row).to_vec(), first_key, first_value })
    }

    pub fn rows_before(&self, rows: &RecordBatch, encoder: &KeyEncoder) -> Result<RecordBatch> {
        let rows = self.rows_not_after_by_first_key(rows)?;
        if rows.num_rows() == 0 {
            return Ok(rows);
        }
        let keys = encoder.encode(rows.columns())?;
        let before = BooleanBuffer::collect_bool(rows.num_rows(), |row| keys.row(row).data() < &self.key[..]);
        Ok(filter_record_batch(&rows, &BooleanArray::new(before, None))?)
    }

    fn rows_not_after_by_first_key(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let Some(value) = &self.first_value else { return Ok(rows.clone()) };
        let column = normalize(rows.column(self.first_key.column));
        let mut kept =
            if self.first_key.descending { gt_eq(&column, value)? } else { lt_eq(&column, value)? };
        if let (Some(nulls), true) = (kept.nulls(), self.first_key.nulls_first) {
            kept = BooleanArray::new(kept.values() | &!nulls.inner(), None);
        }
        Ok(filter_record_batch(rows, &kept)?)
    }
}
