//! Merges sorted runs from disk, in as many passes as the memory requires.
//!
//! One block of each run is in memory. No row still on disk sorts before the least of those blocks'
//! last keys, so all the rows up to that key can go. They are put in order by the same radix sort as
//! made the runs, whose cost for each row, unlike a heap's, does not grow with the number of runs.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use crossdock_plan::Batches;
use crossdock_protocol::Result;
use crossdock_resources::Reservation;

use super::Sorting;
use super::sorted::{Keyed, SORTING_BYTES_PER_ROW, Sorted};
use crate::batch;
use crate::pipeline::stream;
use crate::spill::{self, Spill};

pub(super) struct Run {
    spill: Spill,
    most_block_rows: usize,
}

impl Run {
    /// Writes what `next` gives, asking it for batches of some size. Shares the file of `beside`.
    pub fn write(
        mut next: impl FnMut(usize) -> Result<Option<RecordBatch>>,
        beside: Option<&Run>,
        sorting: &Sorting,
    ) -> Result<Self> {
        let new_file = || Spill::new(sorting.schema.clone(), &sorting.resources);
        let mut run =
            Self { spill: beside.map_or_else(new_file, |run| run.spill.sibling()), most_block_rows: 0 };
        // Smaller blocks than usual let more runs be merged in one pass.
        while let Some(batch) = next(spill::block_bytes(&sorting.resources) / 4)? {
            run.most_block_rows = run.most_block_rows.max(batch.num_rows());
            run.spill.push(&batch)?;
        }
        Ok(run)
    }

    /// A block, its keys, which may be a little larger, and its entries.
    fn merging_bytes(&self) -> usize {
        self.spill.largest_block_bytes() * 9 / 4
            + self.most_block_rows * (SORTING_BYTES_PER_ROW + size_of::<usize>())
    }
}

pub(super) fn merge(runs: Vec<Run>, sorting: Arc<Sorting>, mut memory: Reservation) -> Result<Batches> {
    let mut runs = VecDeque::from(runs);
    loop {
        let (available, mut bytes) = (memory.available(), 0);
        let fitting = runs.iter().take_while(|run| {
            bytes += run.merging_bytes();
            bytes <= available
        });
        let fan_in = fitting.count().max(2);
        // Before the last pass, merge no more runs than it takes to make the last pass possible.
        let count = if runs.len() <= fan_in { runs.len() } else { fan_in.min(runs.len() - fan_in + 1) };
        let merged: Vec<_> = runs.drain(..count).collect();
        memory.resize(merged.iter().map(Run::merging_bytes).sum())?;
        let mut merge = Merge::new(&merged, sorting.clone());
        if runs.is_empty() {
            let batch_bytes = batch::batch_bytes(&sorting.resources);
            let batches = stream(move || {
                let _held_until_the_end = &memory;
                merge.next(batch_bytes)
            });
            return Ok(batch::evened(batches, batch_bytes));
        }
        runs.push_back(Run::write(|batch_bytes| merge.next(batch_bytes), None, &sorting)?);
    }
}

struct Merge {
    sorting: Arc<Sorting>,
    cursors: Vec<Cursor>,
    round: Option<Sorted>,
    rows_to_limit: usize,
}

struct Cursor {
    blocks: Batches,
    block: Option<Keyed>,
    next_row: usize,
}

impl Merge {
    fn new(runs: &[Run], sorting: Arc<Sorting>) -> Self {
        let cursors = runs.iter().map(|run| Cursor { blocks: run.spill.read(), block: None, next_row: 0 });
        Self { cursors: cursors.collect(), round: None, rows_to_limit: sorting.limit, sorting }
    }

    fn next(&mut self, batch_bytes: usize) -> Result<Option<RecordBatch>> {
        while self.rows_to_limit > 0 {
            if let Some(round) = &mut self.round
                && let Some(batch) = round.next(batch_bytes)?
            {
                let rows = batch.num_rows().min(self.rows_to_limit);
                self.rows_to_limit -= rows;
                return Ok(Some(batch.slice(0, rows)));
            }
            self.round = None;
            self.round = self.next_round()?;
            if self.round.is_none() {
                break;
            }
        }
        Ok(None)
    }

    fn next_round(&mut self) -> Result<Option<Sorted>> {
        for cursor in &mut self.cursors {
            if cursor.block.as_ref().is_none_or(|block| cursor.next_row == block.rows.num_rows()) {
                let rows = cursor.blocks.next().transpose()?;
                cursor.block = rows.map(|rows| Keyed::new(rows, &self.sorting.encoder)).transpose()?;
                cursor.next_row = 0;
            }
        }
        self.cursors.retain(|cursor| cursor.block.is_some());
        let open: Vec<_> = self
            .cursors
            .iter_mut()
            .filter_map(|cursor| Some((cursor.block.as_ref()?, &mut cursor.next_row)))
            .collect();
        let Some(bound) = open.iter().map(|&(block, _)| block.key(block.rows.num_rows() - 1)).min() else {
            return Ok(None);
        };
        let mut parts = Vec::new();
        for (block, next_row) in open {
            let end = first_after(block, *next_row, bound);
            if end > *next_row {
                parts.push((block, std::mem::replace(next_row, end)..end));
            }
        }
        match &parts[..] {
            [(block, rows)] => Ok(Some(Sorted::already(block.rows.slice(rows.start, rows.len())))),
            _ => Sorted::new(&parts, &self.sorting).map(Some),
        }
    }
}

/// The first row from `start` on whose key is greater than `bound`.
fn first_after(block: &Keyed, mut start: usize, bound: &[u8]) -> usize {
    let mut end = if block.key(start) > bound { start } else { block.rows.num_rows() };
    while start < end {
        let middle = start.midpoint(end);
        if block.key(middle) <= bound {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    start
}
