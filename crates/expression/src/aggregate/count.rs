//! `count`.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use crossdock_protocol::Result;

use super::{Accumulator, capacity_bytes, for_each_row, grow_to, wanted_rows};

pub(super) fn counter(arguments: usize) -> Box<dyn Accumulator> {
    Box::new(Count::new(arguments))
}

/// Counts the rows in which no argument is null.
pub(super) struct Count {
    arguments: usize,
    pub counts: Vec<i64>,
}

impl Count {
    pub fn new(arguments: usize) -> Self {
        Self { arguments, counts: Vec::new() }
    }
}

impl Accumulator for Count {
    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.counts, groups, || 0);
    }

    fn update(&mut self, inputs: &[ArrayRef], groups: &[u32], filter: Option<&BooleanBuffer>) -> Result<()> {
        let wanted = wanted_rows(&inputs[..self.arguments], filter);
        match self.counts.as_mut_slice() {
            [only] => *only += wanted.map_or(groups.len(), |wanted| wanted.count_set_bits()) as i64,
            counts => for_each_row(groups, wanted.as_ref(), |_, group| counts[group] += 1),
        }
        Ok(())
    }

    fn merge(&mut self, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        let (counts, partial) =
            (self.counts.as_mut_slice(), &states[0].as_primitive::<Int64Type>().values()[..]);
        for_each_row(groups, wanted_rows(&states[..1], None).as_ref(), |row, group| {
            counts[group] += partial[row]
        });
        Ok(())
    }

    fn states(&mut self, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.results(groups)?])
    }

    fn results(&mut self, groups: Range<usize>) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(self.counts[groups].to_vec())))
    }

    fn clear(&mut self) {
        self.counts = Vec::new();
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.counts)
    }
}
