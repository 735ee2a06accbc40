//! Each group's first value of a key that has variants. The key itself says 30 days for a month, and 0 for -0.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use crossdock_protocol::Result;

use crate::batch;

#[derive(Default)]
pub(super) struct FirstValues {
    /// The values of consecutive groups, each run with the number of its first.
    runs: Vec<(usize, ArrayRef)>,
    groups: usize,
    bytes: usize,
}

impl FirstValues {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// `groups` has the group of each value. Groups are numbered in order of first appearance.
    pub fn add(&mut self, values: &ArrayRef, groups: &[u32]) -> Result<()> {
        let mut rows = Vec::new();
        for (row, &group) in (0..).zip(groups) {
            rows.extend((group as usize == self.groups + rows.len()).then_some(row));
        }
        if !rows.is_empty() {
            let run = batch::detach_column(&take(values, &UInt32Array::from(rows), None)?)?;
            let first = self.groups;
            self.groups += run.len();
            self.bytes += run.get_array_memory_size();
            self.runs.push((first, run));
        }
        Ok(())
    }

    /// There must be at least one of `groups`.
    pub fn of(&self, groups: Range<usize>) -> Result<ArrayRef> {
        let skipped = self.runs.partition_point(|(first, run)| first + run.len() <= groups.start);
        let runs = self.runs[skipped..].iter().take_while(|(first, _)| *first < groups.end);
        let slices = runs.map(|(first, run)| {
            let start = groups.start.saturating_sub(*first);
            run.slice(start, run.len().min(groups.end - first) - start)
        });
        let slices: Vec<_> = slices.collect();
        Ok(concat(&slices.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}
