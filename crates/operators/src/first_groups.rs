//! Drops the rows whose group cannot be among the first few in the order of one of its keys, before they are grouped.
//!
//! It remembers the best distinct values of that key. Once it has enough, a row with a worse value is dropped. Any
//! values that occur give a true cutoff, so it learns only from a sample of each batch.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_batch::{Batch, BatchStream, Column};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{Shortlist, SortKey};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use crate::cutoff::{Cutoff, Ties};

const SAMPLED_ROWS: usize = 512;

/// After batches that taught nothing, up to this many go by unsampled.
const MAX_PAUSE_BATCHES: usize = 64;

/// What a remembered value takes beyond its bytes.
const ENTRY_BYTES: usize = 64;

/// The key's type must not be nested.
pub(crate) fn open(input: BatchStream, plan: &Shortlist, resources: &Resources) -> Result<BatchStream> {
    let key_type: DataType = plan.input.types().swap_remove(plan.key.column);
    let mut first = FirstGroups {
        key: plan.key,
        wanted: plan.rows.max(1) as usize,
        encoder: KeyEncoder::sorting(&[SortKey { column: 0, ..plan.key }], &[key_type])?,
        best: BTreeSet::new(),
        cutoff: None,
        pause_batches: 0,
        batches_to_skip: 0,
        most_bytes: resources.memory_bytes() / 16,
        memory: resources.reservation("shortlist"),
    };
    Ok(Box::new(input.map(move |batch| first.filter(batch?))))
}

struct FirstGroups {
    key: SortKey,
    wanted: usize,
    encoder: KeyEncoder,
    /// No more than are `wanted`.
    best: BTreeSet<Vec<u8>>,
    cutoff: Option<Cutoff>,
    pause_batches: usize,
    batches_to_skip: usize,
    most_bytes: usize,
    memory: Reservation,
}

impl FirstGroups {
    fn filter(&mut self, mut batch: Batch) -> Result<Batch> {
        if let Some(cutoff) = &self.cutoff {
            batch = batch.filter(&cutoff.admit(batch.rows(), Ties::Kept, |column| batch.column(column))?);
        }
        if self.batches_to_skip > 0 {
            self.batches_to_skip -= 1;
        } else if batch.rows() > 0 {
            let has_learned = self.learn(&batch.column(self.key.column)?)?;
            self.pause_batches =
                if has_learned { 0 } else { (2 * self.pause_batches + 1).min(MAX_PAUSE_BATCHES) };
            self.batches_to_skip = self.pause_batches;
        }
        Ok(batch)
    }

    /// Returns whether a sample of `values` had a better one.
    fn learn(&mut self, values: &Column) -> Result<bool> {
        let step = values.len().div_ceil(SAMPLED_ROWS.max(self.wanted));
        let sample = values.take(&Vec::from_iter((0..values.len() as u32).step_by(step)))?;
        // The encoded sample, and the values that are kept of it.
        let mut bytes = self.memory.bytes();
        let most_bytes = bytes + 3 * sample.flat_bytes() + ENTRY_BYTES * sample.len();
        if most_bytes > self.most_bytes || !self.memory.try_resize(most_bytes) {
            return Ok(false);
        }
        let mut has_learned = false;
        for value in &self.encoder.encode(&[sample.flatten()?])? {
            let value = value.data();
            let is_full = self.best.len() == self.wanted;
            if is_full && self.best.last().is_some_and(|worst| **worst <= *value) || self.best.contains(value)
            {
                continue;
            }
            if is_full && let Some(worst) = self.best.pop_last() {
                bytes -= ENTRY_BYTES + worst.len();
            }
            bytes += ENTRY_BYTES + value.len();
            has_learned = self.best.insert(value.to_vec());
        }
        self.memory.resize(bytes)?;
        if let Some(worst) = self.best.last().filter(|_| has_learned && self.best.len() == self.wanted) {
            let value = self.encoder.decode([self.encoder.parser().parse(worst)])?.swap_remove(0);
            self.cutoff = Some(Cutoff::new(&[self.key], |_| Ok(value.clone()))?);
        }
        Ok(has_learned)
    }
}
