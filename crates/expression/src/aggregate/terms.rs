//! Updates the one-word states of many calls together: counts, sums, and the extremes of integers.
//!
//! Each call describes its part of a batch as [`Term`]s. The batch is then taken in short passes. A pass prefetches the
//! next one's groups, writes each term's operands with a neutral value for the rows that do not count, and updates
//! several words of a group at a time. So no branch depends on a row, and a group's cache line is fetched only once.

use std::hint::select_unpredictable;

use arrow::buffer::BooleanBuffer;
use crossdock_batch::{Integers, Width, set_rows, update_by_flags, with_values};

use super::words::Words;

/// The groups and operands of this many rows fit in the first-level cache.
pub(super) const PASS_ROWS: usize = 128;

/// The operands of more terms would not fit in registers.
const MAX_FUSED_TERMS: usize = 4;

/// If fewer than one row in this many counts, it is quicker to visit only those.
const SPARSE_ROWS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Operation {
    /// An addition that cannot overflow.
    Add,
    /// The word holds twice the total, plus one if the group has any row. See [`add_to_sum`].
    Sum,
    Min,
    Max,
}

impl Operation {
    /// The operand that changes no word.
    pub fn neutral(self) -> i64 {
        match self {
            Self::Add | Self::Sum => 0,
            Self::Min => i64::MAX,
            Self::Max => i64::MIN,
        }
    }

    /// Returns the part of a sum that the word can no longer hold.
    #[inline(always)]
    pub fn apply(self, word: &mut i64, value: i64) -> Option<i64> {
        match self {
            Self::Add => *word = word.wrapping_add(value),
            Self::Sum => return add_to_sum(word, sum_operand(value)),
            Self::Min => *word = value.min(*word),
            Self::Max => *word = value.max(*word),
        }
        None
    }
}

/// The values of an [`Operation::Sum`] must have a smaller magnitude than this.
pub(super) const SUMMAND_LIMIT: u64 = 1 << 62;

#[inline(always)]
fn sum_operand(value: i64) -> i64 {
    value << 1 | 1
}

/// On overflow, the word starts again from `operand`, and its total so far is returned.
#[inline(always)]
fn add_to_sum(word: &mut i64, operand: i64) -> Option<i64> {
    match (*word & !(operand & 1)).checked_add(operand) {
        Some(sum) => {
            *word = sum;
            None
        }
        None => Some(std::mem::replace(word, operand) >> 1),
    }
}

/// What one batch does to one word of each group.
#[derive(Clone)]
pub(super) struct Term {
    pub word: usize,
    pub operation: Operation,
    /// `None` stands for a one in every row.
    pub values: Option<Integers>,
    /// The rows that count. `None` means all.
    pub wanted: Option<BooleanBuffer>,
}

/// A part of a sum that its word could not hold, and that its function must keep.
pub(super) struct Overflow {
    pub word: usize,
    pub group: usize,
    pub amount: i64,
}

#[cold]
pub(super) fn note_overflow(overflows: &mut Vec<Overflow>, word: usize, group: usize, amount: i64) {
    overflows.push(Overflow { word, group, amount });
}

impl Term {
    /// Writes the operands of the rows from `first` on.
    #[inline(always)]
    pub fn write_operands(&self, first: usize, operands: &mut [i64]) {
        let is_sum = i64::from(self.operation == Operation::Sum);
        match &self.values {
            Some(values) => with_values!(values, |values| {
                let pairs = operands.iter_mut().zip(&values[first..]);
                pairs.for_each(|(operand, &value)| *operand = Width::widen(value) << is_sum | is_sum);
            }),
            None => operands.fill(1),
        }
        let Some(wanted) = &self.wanted else { return };
        let neutral = self.operation.neutral();
        update_by_flags(operands, wanted, first, move |operand, counts| {
            select_unpredictable(counts, operand, neutral)
        });
    }

    fn sparse_rows(&self) -> Option<Vec<u32>> {
        self.wanted
            .as_ref()
            .filter(|wanted| wanted.count_set_bits() * SPARSE_ROWS < wanted.len())
            .map(set_rows)
    }
}

/// Applies row `n` of every term to group `groups[n]`.
pub(super) fn apply(mut words: Words, terms: &[Term], groups: &[u32], overflows: &mut Vec<Overflow>) {
    let mut dense = Vec::new();
    let mut sparse = Vec::new();
    for term in terms {
        match term.sparse_rows() {
            Some(rows) => sparse.push((term, rows)),
            None => dense.push(term),
        }
    }
    if !dense.is_empty() {
        apply_dense(words.starting_at(0), dense, groups, overflows);
    }
    for (term, rows) in sparse {
        let mut words = words.starting_at(term.word);
        for row in rows.into_iter().map(|row| row as usize) {
            let group = groups[row] as usize;
            let value = term.values.as_ref().map_or(1, |values| values.value(row));
            if let Some(amount) = term.operation.apply(words.first(group), value) {
                note_overflow(overflows, term.word, group, amount);
            }
        }
    }
}

fn apply_dense(mut words: Words, mut terms: Vec<&Term>, groups: &[u32], overflows: &mut Vec<Overflow>) {
    terms.sort_by_key(|term| term.operation as u8);
    let alike = terms.chunk_by(|one, other| one.operation == other.operation);
    let fused: Vec<_> = alike.flat_map(|terms| terms.chunks(MAX_FUSED_TERMS)).collect();
    let mut operands = [[0; PASS_ROWS]; MAX_FUSED_TERMS];
    let mut upcoming = groups.chunks(PASS_ROWS).skip(1);
    for (groups, first) in groups.chunks(PASS_ROWS).zip((0..).step_by(PASS_ROWS)) {
        words.prefetch(upcoming.next().unwrap_or_default());
        for terms in &fused {
            for (term, operands) in terms.iter().zip(&mut operands) {
                term.write_operands(first, &mut operands[..groups.len()]);
            }
            let pass = Pass { words: words.starting_at(0), terms, operands: &operands, groups, overflows };
            match terms[0].operation {
                Operation::Add => pass.run(|word, operand| Operation::Add.apply(word, operand)),
                Operation::Sum => pass.run(add_to_sum),
                Operation::Min => pass.run(|word, operand| Operation::Min.apply(word, operand)),
                Operation::Max => pass.run(|word, operand| Operation::Max.apply(word, operand)),
            }
        }
    }
}

/// Some rows of a few terms that have the same operation.
struct Pass<'a> {
    words: Words<'a>,
    terms: &'a [&'a Term],
    operands: &'a [[i64; PASS_ROWS]; MAX_FUSED_TERMS],
    groups: &'a [u32],
    overflows: &'a mut Vec<Overflow>,
}

impl Pass<'_> {
    #[inline(always)]
    fn run(self, update: impl Fn(&mut i64, i64) -> Option<i64>) {
        match self.terms.len() {
            1 => self.run_fused::<1>(update),
            2 => self.run_fused::<2>(update),
            3 => self.run_fused::<3>(update),
            _ => self.run_fused::<MAX_FUSED_TERMS>(update),
        }
    }

    #[inline(never)]
    fn run_fused<const TERMS: usize>(self, update: impl Fn(&mut i64, i64) -> Option<i64>) {
        let Self { mut words, terms, operands, groups, overflows } = self;
        let places: [usize; TERMS] = std::array::from_fn(|term| terms[term].word);
        let width = places.iter().fold(0, |width, &place| width.max(place + 1));
        assert!(places.iter().all(|&place| place < width));
        for (row, &group) in groups[..groups.len().min(PASS_ROWS)].iter().enumerate() {
            let words = words.several(group as usize, width);
            for term in 0..TERMS {
                if let Some(amount) = update(&mut words[places[term]], operands[term][row]) {
                    note_overflow(overflows, places[term], group as usize, amount);
                }
            }
        }
    }
}
