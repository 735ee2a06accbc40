//! The partition function of a distributed sort.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_keys::KeyEncoder;
use crossdock_plan::SortKey;
use crossdock_protocol::Result;

pub struct Ranges {
    encoder: KeyEncoder,
    bounds: Vec<Bytes>,
    /// The leading bytes of each bound. Comparing these as numbers settles nearly every row.
    prefixes: Vec<u128>,
}

impl Ranges {
    pub fn new(keys: &[SortKey], bounds: &[Bytes], types: &[DataType]) -> Result<Self> {
        Ok(Self {
            encoder: KeyEncoder::sorting(keys, types)?,
            bounds: bounds.to_vec(),
            prefixes: bounds.iter().map(|bound| prefix(bound)).collect(),
        })
    }

    /// Returns the partition of each row.
    pub fn route(&self, batch: &RecordBatch) -> Result<Vec<u32>> {
        let keys = self.encoder.encode(batch.columns())?;
        Ok(keys.iter().map(|key| self.bounds_up_to(key.data()) as u32).collect())
    }

    /// Counts the bounds that are not greater than `key`.
    fn bounds_up_to(&self, key: &[u8]) -> usize {
        let own = prefix(key);
        let end = self.prefixes.partition_point(|&other| other <= own);
        if self.prefixes[..end].last() != Some(&own) {
            return end;
        }
        let start = self.prefixes[..end].partition_point(|&other| other < own);
        start + self.bounds[start..end].partition_point(|bound| bound[..] <= *key)
    }
}

fn prefix(key: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}
