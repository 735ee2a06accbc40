//! Turns away rows that cannot be among the first N, once N better ones are known.
//!
//! Rows are compared with the Nth best one key at a time. The first key mostly decides, so the other columns of most
//! rows are never read, and need not even be computed.

use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, Scalar};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::{gt, gt_eq, lt, lt_eq};
use crossdock_batch::{Column, compress, set_rows};
use crossdock_keys::{KeyEncoder, normalize};
use crossdock_plan::SortKey;
use crossdock_protocol::Result;

/// The Nth best row so far.
pub(crate) struct Cutoff(Vec<(SortKey, Value)>);

/// The latest cutoff of a top-N sort, which the operator below it may read too.
#[derive(Clone, Default)]
pub(crate) struct SharedCutoff(Arc<Mutex<Option<Arc<Cutoff>>>>);

/// What becomes of the rows that are equal to the cutoff.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ties {
    Kept,
    Dropped,
}

enum Value {
    Null,
    /// It can be compared without being encoded, which is far cheaper.
    Plain(Scalar<ArrayRef>),
    Encoded(KeyEncoder, Vec<u8>),
}

impl SharedCutoff {
    pub fn get(&self) -> Option<Arc<Cutoff>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn set(&self, cutoff: Cutoff) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(Arc::new(cutoff));
    }
}

impl Cutoff {
    /// `value_in` gives the row's value in a column, as an array of one row.
    pub fn new(keys: &[SortKey], value_in: impl Fn(usize) -> Result<ArrayRef>) -> Result<Self> {
        let with_value = |&key: &SortKey| {
            let value = value_in(key.column)?;
            if value.logical_null_count() > 0 {
                return Ok((key, Value::Null));
            }
            if !value.data_type().is_nested() {
                return Ok((key, Value::Plain(Scalar::new(normalize(&value)))));
            }
            let encoder = KeyEncoder::sorting(&[SortKey { column: 0, ..key }], &[value.data_type().clone()])?;
            let bytes = encoder.encode(&[value])?.row(0).data().to_vec();
            Ok((key, Value::Encoded(encoder, bytes)))
        };
        keys.iter().map(with_value).collect::<Result<_>>().map(Self)
    }

    /// Flags those of some `rows` that come before the cutoff. `column` is asked only for the keys that it takes to tell.
    pub fn admit(
        &self,
        rows: usize,
        ties: Ties,
        mut column: impl FnMut(usize) -> Result<Column>,
    ) -> Result<BooleanBuffer> {
        let mut admitted = BooleanBufferBuilder::new(rows);
        admitted.append_n(rows, false);
        // The rows that are equal to the cutoff so far. `None` stands for all.
        let mut tied: Option<Vec<u32>> = None;
        for (position, (key, value)) in self.0.iter().enumerate() {
            let is_last = position + 1 == self.0.len();
            let values = match (column(key.column)?, &tied) {
                (values, Some(tied)) => values.take(tied)?,
                (values, None) => values,
            };
            let kept = value.follows(&values, *key, if is_last { ties } else { Ties::Kept })?;
            if is_last && tied.is_none() {
                return Ok(kept);
            }
            let kept_rows = tied.map_or_else(|| set_rows(&kept), |tied| compress(&tied, &kept));
            let is_decided = match is_last || kept_rows.is_empty() {
                true => BooleanBuffer::new_set(kept_rows.len()),
                false => value.follows(&values.filter(&kept)?, *key, Ties::Dropped)?,
            };
            is_decided.set_indices().for_each(|index| admitted.set_bit(kept_rows[index] as usize, true));
            let undecided = compress(&kept_rows, &!&is_decided);
            if undecided.is_empty() {
                break;
            }
            tied = Some(undecided).filter(|undecided| undecided.len() < rows);
        }
        Ok(admitted.finish())
    }
}

impl Value {
    /// Flags the `values` that come before this one in the order of `key`.
    fn follows(&self, values: &Column, key: SortKey, ties: Ties) -> Result<BooleanBuffer> {
        let (rows, nulls) = (values.len(), values.nulls());
        let valid = || nulls.clone().map_or_else(|| BooleanBuffer::new_set(rows), |nulls| nulls.into_inner());
        Ok(match self {
            Self::Null => match (key.nulls_first, ties) {
                (true, Ties::Kept) => !&valid(),
                (true, Ties::Dropped) => BooleanBuffer::new_unset(rows),
                (false, Ties::Kept) => BooleanBuffer::new_set(rows),
                (false, Ties::Dropped) => valid(),
            },
            Self::Plain(value) => {
                let compare = match (key.descending, ties) {
                    (true, Ties::Kept) => gt_eq,
                    (true, Ties::Dropped) => gt,
                    (false, Ties::Kept) => lt_eq,
                    (false, Ties::Dropped) => lt,
                };
                let (before, _) = compare(&normalize(&values.flatten()?), value)?.into_parts();
                match &nulls {
                    None => before,
                    Some(nulls) if key.nulls_first => &before | &!nulls.inner(),
                    Some(nulls) => &before & nulls.inner(),
                }
            }
            Self::Encoded(encoder, bytes) => {
                let keys = encoder.encode(&[values.flatten()?])?;
                BooleanBuffer::collect_bool(rows, |row| {
                    let order = keys.row(row).data().cmp(bytes);
                    order.is_lt() || order.is_eq() && ties == Ties::Kept
                })
            }
        })
    }
}
