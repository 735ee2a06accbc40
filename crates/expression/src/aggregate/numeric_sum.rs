//! The sum of [`Number`]s, which has the largest of their scales.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::buffer::BooleanBuffer;
use crossdock_protocol::Result;

use super::words::Words;
use super::{Function, capacity_bytes, for_each_row, grow_to, reserve_for};
use crate::number::Number;

/// No query can name this aggregate. It takes decimals or `jsonb` numbers, and gives a `jsonb` number.
pub const NUMERIC_SUM: &str = "numeric.sum";

/// What the digits of a usual total take, as a number or as text.
const USUAL_BYTES: usize = 48;

/// What a total takes beyond that. A digit of its text stands for over three bits.
fn excess_bytes(total: &Number) -> usize {
    (total.units.bits() as usize / 3).max(total.scale as usize).saturating_sub(USUAL_BYTES)
}

#[derive(Default)]
pub(super) struct NumericSum {
    totals: Vec<Option<Number>>,
    excess_bytes: usize,
}

impl Function for NumericSum {
    fn reserve(&mut self, groups: usize) {
        reserve_for(&mut self.totals, groups);
    }

    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.totals, groups, || None);
    }

    fn update(
        &mut self,
        _: Words,
        inputs: &[ArrayRef],
        groups: &[u32],
        filter: Option<&BooleanBuffer>,
    ) -> Result<()> {
        let mut terms = Number::all_of(&inputs[0])?;
        for_each_row(groups, filter, |row, group| {
            if let Some(term) = terms[row].take() {
                let earlier = self.totals[group].as_ref();
                self.excess_bytes -= earlier.map_or(0, excess_bytes);
                let total = earlier.map(|earlier| earlier.plus(&term)).unwrap_or(term);
                self.excess_bytes += excess_bytes(&total);
                self.totals[group] = Some(total);
            }
        });
        Ok(())
    }

    fn merge(&mut self, words: Words, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        self.update(words, states, groups, None)
    }

    fn states(&mut self, words: Words, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.results(words, groups)?])
    }

    fn results(&mut self, _: Words, groups: Range<usize>) -> Result<ArrayRef> {
        let texts = self.totals[groups].iter().map(|total| total.as_ref().map(Number::to_string));
        Ok(Arc::new(texts.collect::<StringViewArray>()))
    }

    fn clear(&mut self) {
        *self = Self::default();
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.totals) + self.totals.capacity() * USUAL_BYTES + self.excess_bytes
    }

    fn variable_bytes(&self, groups: Range<usize>) -> usize {
        let totals = if self.excess_bytes == 0 { &[] } else { &self.totals[groups.clone()] };
        groups.len() * USUAL_BYTES + totals.iter().flatten().map(excess_bytes).sum::<usize>()
    }
}
