//! Applies the terms of a batch whose rows fall into few groups.
//!
//! Updating the same state from row after row makes each addition wait for the one before. So the rows are dealt out
//! to several copies of a small table, and only the totals of the batch reach the states. The values' bounds rule out
//! overflow in that table. Calls that need the same total, such as `sum(x)` and `avg(x)`, share it.

use crossdock_batch::{Integers, Values};

use super::terms::{self, Operation, Overflow, PASS_ROWS, SUMMAND_LIMIT, Term, note_overflow};
use super::words::{WordTable, Words};

const MAX_GROUPS: usize = 64;
const COPIES: usize = 4;

/// A smaller batch does not repay clearing the copies and adding them up.
const MIN_ROWS: usize = 512;

/// Does what [`terms::apply`] does, and leaves it to that function if the batch does not suit this method.
pub(super) fn apply(mut words: Words, terms: &[Term], groups: &[u32], overflows: &mut Vec<Overflow>) {
    let only_group = only_group(groups);
    let group_count = if only_group.is_some() { 1 } else { words.group_count() };
    if group_count > MAX_GROUPS || groups.len() < MIN_ROWS || terms.iter().any(may_overflow) {
        return terms::apply(words, terms, groups, overflows);
    }
    let mut distinct = Vec::new();
    let mut sources = Vec::new();
    for term in terms {
        let is_sum = term.operation == Operation::Sum;
        let operation = if is_sum { Operation::Add } else { term.operation };
        let total = find_or_add(&mut distinct, Term { operation, ..term.clone() });
        // A sum of no rows must stay null.
        let count =
            is_sum.then(|| find_or_add(&mut distinct, Term { operation, values: None, ..term.clone() }));
        sources.push((total, count));
    }
    let mut table = totals(&distinct, groups, group_count);
    let mut table = table.starting_at(0);
    for copy in 0..table.group_count() {
        let totals = table.several(copy, distinct.len());
        let group = only_group.unwrap_or(copy / COPIES);
        for (term, &(total, count)) in terms.iter().zip(&sources) {
            if count.is_none_or(|count| totals[count] > 0)
                && let Some(amount) =
                    term.operation.apply(words.starting_at(term.word).first(group), totals[total])
            {
                note_overflow(overflows, term.word, group, amount);
            }
        }
    }
}

/// The group of all the rows, if they have the same. The rows of a hot key come in such batches.
pub(super) fn only_group(groups: &[u32]) -> Option<usize> {
    let first = *groups.first().filter(|&first| groups.last() == Some(first))?;
    groups.iter().fold(true, |all, &group| all & (group == first)).then_some(first as usize)
}

fn may_overflow(term: &Term) -> bool {
    let is_large =
        |values: &Integers| values.bounds().magnitude().saturating_mul(values.len() as u64) >= SUMMAND_LIMIT;
    term.operation == Operation::Sum && term.values.as_ref().is_some_and(is_large)
}

/// The position in `terms` of one that reads the same buffers as `term`. That is its word too.
fn find_or_add(terms: &mut Vec<Term>, term: Term) -> usize {
    let identity = |term: &Term| {
        let values = term.values.as_ref().map(|values| match values.values() {
            Values::I32(values) => (values.inner().as_ptr(), i32::BITS),
            Values::I64(values) => (values.inner().as_ptr(), i64::BITS),
        });
        (
            term.operation,
            values,
            term.wanted.as_ref().map(|wanted| (wanted.inner().as_ptr(), wanted.offset())),
        )
    };
    terms.iter().position(|other| identity(other) == identity(&term)).unwrap_or_else(|| {
        terms.push(Term { word: terms.len(), ..term });
        terms.len() - 1
    })
}

/// A table with [`COPIES`] rows for each group, or with one row if there is one group.
fn totals(terms: &[Term], groups: &[u32], group_count: usize) -> WordTable {
    let mut table = WordTable::default();
    if group_count == 1 {
        table.add_words(terms.iter().map(|term| total_of_all_rows(term, groups.len())).collect());
        table.grow(1);
        return table;
    }
    table.add_words(terms.iter().map(|term| term.operation.neutral()).collect());
    table.grow(group_count * COPIES);
    let dealt =
        groups.iter().enumerate().map(|(row, &group)| group * COPIES as u32 + row as u32 % COPIES as u32);
    terms::apply(table.starting_at(0), terms, &dealt.collect::<Vec<_>>(), &mut Vec::new());
    table
}

fn total_of_all_rows(term: &Term, rows: usize) -> i64 {
    if term.values.is_none() {
        return term.wanted.as_ref().map_or(rows, |wanted| wanted.count_set_bits()) as i64;
    }
    let mut operands = [0; 4 * PASS_ROWS];
    let mut total = term.operation.neutral();
    for first in (0..rows).step_by(operands.len()) {
        let operands = &mut operands[..(4 * PASS_ROWS).min(rows - first)];
        term.write_operands(first, operands);
        let operands = operands.iter().copied();
        total = match term.operation {
            Operation::Add | Operation::Sum => operands.fold(total, i64::wrapping_add),
            Operation::Min => operands.fold(total, i64::min),
            Operation::Max => operands.fold(total, i64::max),
        };
    }
    total
}
