//! Sorts rows by their encoded keys, in memory if they fit and otherwise through sorted runs on disk.
//!
//! With a limit, the rows held are cut back to the best so far whenever they have doubled, and the
//! worst of those turns later rows away at the door.

mod merge;
mod order;
mod sorted;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use crossdock_batch::{BatchStream, flattened};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, Batches, SortKey};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use self::merge::Run;
use self::sorted::{Keyed, MAX_BATCHES, Sorted};
use crate::cutoff::{Cutoff, SharedCutoff, Ties};
use crate::large_rows::LargeRows;
use crate::pipeline::{deferred, stream};
use crate::{batch, limit};

pub(crate) fn open(
    input: BatchStream,
    keys: &[SortKey],
    limit: Option<u64>,
    cutoff: SharedCutoff,
    schema: SchemaRef,
    resources: &Resources,
) -> Result<Batches> {
    if keys.is_empty() {
        return limit::open(input, 0, limit).map(flattened);
    }
    let types: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
    let sorting = Sorting {
        encoder: KeyEncoder::sorting(keys, &types)?,
        limit: limit.map_or(usize::MAX, |limit| limit as usize),
        resources: resources.clone(),
        schema,
    };
    let sorter = Sorter {
        sorting: Arc::new(sorting),
        keys: keys.to_vec(),
        memory: resources.reservation("sort"),
        held: Vec::new(),
        held_rows: 0,
        held_bytes: 0,
        cutoff: cutoff.clone(),
        runs: Vec::new(),
    };
    let input = input.map(move |batch| match (batch?, cutoff.get()) {
        (batch, Some(cutoff)) => {
            batch.filter(&cutoff.admit(batch.rows(), Ties::Dropped, |column| batch.column(column))?).flatten()
        }
        (batch, None) => batch.flatten(),
    });
    let input = LargeRows::held(resources).checking(Box::new(input));
    Ok(deferred(move || sorter.sort(input)))
}

/// What every part of one sort shares.
struct Sorting {
    schema: SchemaRef,
    encoder: KeyEncoder,
    limit: usize,
    resources: Resources,
}

struct Sorter {
    sorting: Arc<Sorting>,
    keys: Vec<SortKey>,
    memory: Reservation,
    held: Vec<Keyed>,
    held_rows: usize,
    held_bytes: usize,
    cutoff: SharedCutoff,
    runs: Vec<Run>,
}

impl Sorter {
    fn sort(mut self, input: Batches) -> Result<Batches> {
        let batch_bytes = batch::batch_bytes(&self.sorting.resources);
        match self.sorting.limit {
            0 => {}
            usize::MAX => batch::evened(input, batch_bytes / 2).try_for_each(|batch| self.push(batch?))?,
            _ => input.into_iter().try_for_each(|batch| self.push_limited(batch?, batch_bytes / 2))?,
        }
        if !self.runs.is_empty() {
            self.spill()?;
            return merge::merge(self.runs, self.sorting, self.memory);
        }
        let mut sorted = Sorted::of_all(&self.held, &self.sorting)?;
        let key_bytes: usize = self.held.drain(..).map(|keyed| keyed.sorting_bytes()).sum();
        let output_bytes = sorted.memory_bytes() + batch_bytes;
        let mut memory = self.memory;
        memory.resize((self.held_bytes - key_bytes + output_bytes).min(memory.available()))?;
        Ok(stream(move || {
            let _held_until_the_end = &memory;
            sorted.next(batch_bytes)
        }))
    }

    fn push_limited(&mut self, batch: RecordBatch, batch_bytes: usize) -> Result<()> {
        for part in batch::split(batch, batch_bytes).iter().filter(|part| part.num_rows() > 0) {
            self.push(batch::detach(part)?)?;
        }
        let enough_rows = self.sorting.limit.saturating_mul(2).max(BATCH_ROWS / 8);
        if self.held_rows < enough_rows {
            return Ok(());
        }
        if !self.memory.try_resize(2 * self.held_bytes) {
            return self.spill();
        }
        let mut sorted = self.sort_held()?;
        let best: Vec<_> = std::iter::from_fn(|| sorted.next(batch_bytes).transpose())
            .map(|batch| batch::detach(&batch?))
            .collect::<Result<_>>()?;
        drop(sorted);
        best.into_iter().try_for_each(|batch| self.push(batch))
    }

    fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let keyed = Keyed::new(batch, &self.sorting.encoder)?;
        let bytes = batch::bytes_of(&keyed.rows) + keyed.sorting_bytes();
        if self.held.len() == MAX_BATCHES || !self.memory.try_resize(self.held_bytes + bytes) {
            self.spill()?;
            self.memory.resize(bytes)?;
        }
        self.held_rows += keyed.rows.num_rows();
        self.held_bytes += bytes;
        self.held.push(keyed);
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        if self.held.is_empty() {
            return Ok(());
        }
        let mut sorted = self.sort_held()?;
        let run = Run::write(|batch_bytes| sorted.next(batch_bytes), self.runs.last(), &self.sorting)?;
        self.runs.push(run);
        Ok(())
    }

    /// Takes the rows held, and learns a cutoff from them if they reach the limit.
    fn sort_held(&mut self) -> Result<Sorted> {
        let held = std::mem::take(&mut self.held);
        let sorted = Sorted::of_all(&held, &self.sorting)?;
        if let Some((batch, row)) = sorted.place_of(self.sorting.limit - 1) {
            let rows = &held[batch as usize].rows;
            let value_in = |column| batch::detach_column(&rows.column(column).slice(row as usize, 1));
            self.cutoff.set(Cutoff::new(&self.keys, value_in)?);
        }
        (self.held_rows, self.held_bytes) = (0, 0);
        Ok(sorted)
    }
}
