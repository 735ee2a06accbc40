//! Draws a sample of an output's sort keys, from which the planner picks the ranges of a distributed sort.
//!
//! The sample is stratified: it has one row, drawn at random, from each stretch of `stride` rows. So it is
//! nearly exact for rows that come in order, and no pattern in the rows can bias it. The number of rows is not
//! known in advance, so whenever the sample has doubled, one of every two neighbours goes and the stride doubles.

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_keys::KeyEncoder;
use crossdock_plan::SortKey;
use crossdock_protocol::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A sampled key is cut to this length. Keys that agree so far fall into one range.
const KEY_BYTES: usize = 256;

pub struct Sampler {
    columns: Vec<usize>,
    encoder: KeyEncoder,
    size: usize,
    random: SmallRng,
    stride: u64,
    rows_seen: u64,
    /// One key for each stretch that has begun.
    keys: Vec<Bytes>,
}

impl Sampler {
    /// The sample will have from `size` to twice `size` keys, if there are that many rows.
    pub fn new(keys: &[SortKey], size: u32, types: &[DataType], seed: u64) -> Result<Self> {
        let columns: Vec<usize> = keys.iter().map(|key| key.column).collect();
        let key_types: Vec<_> = columns.iter().map(|&column| types[column].clone()).collect();
        let keys: Vec<_> = keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key }).collect();
        Ok(Self {
            columns,
            encoder: KeyEncoder::sorting(&keys, &key_types)?,
            size: size.max(1) as usize,
            random: SmallRng::seed_from_u64(seed),
            stride: 1,
            rows_seen: 0,
            keys: Vec::new(),
        })
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let first = self.rows_seen;
        let end = first + batch.num_rows() as u64;
        while end.div_ceil(self.stride) > 2 * self.size as u64 {
            self.halve();
        }
        let mut rows = Vec::new();
        for stretch in first / self.stride..end.div_ceil(self.stride) {
            let row = self.draw(stretch * self.stride, end);
            // A stretch that began in an earlier batch keeps its key unless the draw falls on a new row.
            if row >= first {
                self.keys.truncate(stretch as usize);
                rows.push((row - first) as u32);
            }
        }
        self.rows_seen = end;
        // Keys may be huge, so only those of a few rows are encoded at once.
        rows.chunks(16).try_for_each(|rows| self.push_keys(batch, &UInt32Array::from(rows.to_vec())))
    }

    pub fn finish(self) -> Vec<Bytes> {
        self.keys
    }

    /// Picks a row before `end` from the stretch that begins at `start`.
    fn draw(&mut self, start: u64, end: u64) -> u64 {
        self.random.random_range(start..end.min(start + self.stride))
    }

    fn halve(&mut self) {
        let keys = std::mem::take(&mut self.keys);
        let former_stride = self.stride;
        self.stride *= 2;
        for stretch in 0..self.rows_seen.div_ceil(self.stride) {
            let row = self.draw(stretch * self.stride, self.rows_seen);
            self.keys.push(keys[(row / former_stride) as usize].clone());
        }
    }

    fn push_keys(&mut self, batch: &RecordBatch, rows: &UInt32Array) -> Result<()> {
        let columns = self.columns.iter().map(|&column| take(batch.column(column), rows, None));
        let keys = self.encoder.encode(&columns.collect::<Result<Vec<_>, _>>()?)?;
        let shortened = |key: &[u8]| Bytes::copy_from_slice(&key[..key.len().min(KEY_BYTES)]);
        self.keys.extend(keys.iter().map(|key| shortened(key.data())));
        Ok(())
    }
}
