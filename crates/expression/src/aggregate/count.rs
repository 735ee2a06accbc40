//! `count`.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use crossdock_protocol::Result;

use super::words::Words;
use super::{Function, few_groups, for_each_row, wanted_rows};

/// Counts the rows in which no argument is null.
pub(super) struct Count {
    pub arguments: usize,
}

impl Function for Count {
    fn empty_words(&self) -> Vec<i64> {
        vec![0]
    }

    fn update(
        &mut self,
        mut words: Words,
        inputs: &[ArrayRef],
        groups: &[u32],
        filter: Option<&BooleanBuffer>,
    ) -> Result<()> {
        let wanted = wanted_rows(&inputs[..self.arguments], filter);
        if words.has_one_group() && !groups.is_empty() {
            *words.first(0) += wanted.map_or(groups.len(), |wanted| wanted.count_set_bits()) as i64;
        } else if wanted.is_none()
            && let Some(counts) = few_groups::totals(groups.iter().map(|_| 1), groups, words.group_count())
        {
            counts.for_each(|(group, count)| *words.first(group) += count);
        } else {
            for_each_row(groups, wanted.as_ref(), |_, group| *words.first(group) += 1);
        }
        Ok(())
    }

    fn merge(&mut self, mut words: Words, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        let (counts, wanted) =
            (&states[0].as_primitive::<Int64Type>().values()[..], wanted_rows(&states[..1], None));
        for_each_row(groups, wanted.as_ref(), |row, group| *words.first(group) += counts[row]);
        Ok(())
    }

    fn states(&mut self, words: Words, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.results(words, groups)?])
    }

    fn results(&mut self, mut words: Words, groups: Range<usize>) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(groups.map(|group| *words.first(group)).collect::<Vec<_>>())))
    }

    fn clear(&mut self) {}

    fn memory_bytes(&self) -> usize {
        0
    }
}
