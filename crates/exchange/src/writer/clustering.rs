//! Sorts the rows of each partition by their key, where that makes blocks smaller.
//!
//! Equal keys then form runs, and so does every column that depends on the key. Integer keys also become small deltas.
//! But columns that arrived in order, such as a clock's, lose that order. So now and then one block is tried both ways.
//!
//! Nothing promises an order within a hash partition. The sort is stable all the same, so each key's rows keep theirs.

use crossdock_batch::{Bounds, compress, compress_in_place, extend_mapped, flags_of};
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use super::pages::Chains;
use crate::block::Encoder;

/// Only a partition with a hot key has this many rows. That key is set apart before the sort.
/// It gets blocks of its own, which are far smaller.
pub const MAX_SORTED_ROWS: usize = 1 << ROW_BITS;
const ROW_BITS: u32 = 18;
/// Smaller partitions have too little to gain.
const MIN_ROWS: usize = 64;
const MIN_SAVED_PERCENT: usize = 4;
/// A trial decides for this many times its own rows. It encodes those twice.
const ROWS_FOR_EACH_TRIED: usize = 64;
/// The radix sort makes two passes, with digits of up to this many bits.
const MAX_DIGIT_BITS: u32 = 11;
/// This many neighbours show whether the leading bits were enough to tell the keys apart.
const CHECKED_ROWS: usize = 32;

#[derive(Default)]
pub struct Clustering {
    is_worthwhile: bool,
    rows_until_trial: usize,
    ranks: Vec<i64>,
    /// The leading bits of each row's rank.
    prefixes: Vec<u32>,
    /// After the first pass: a row's second digit and then its number in `ROW_BITS`.
    entries: Vec<u32>,
    unsorted: Vec<u32>,
}

impl Clustering {
    /// Decides whether to sort the partitions of a chunk, which has this many `rows`.
    pub fn decide(&mut self, chains: &Chains, rows: usize, chunk: &mut Encoder) -> Result<()> {
        if self.rows_until_trial == 0 {
            self.run_trial(chains, chunk)?;
        }
        self.rows_until_trial = self.rows_until_trial.saturating_sub(rows);
        Ok(())
    }

    fn run_trial(&mut self, chains: &Chains, chunk: &mut Encoder) -> Result<()> {
        let sizes = (0..chains.partitions()).map(|partition| (chains.rows(partition), partition));
        let mut sizes: Vec<_> = sizes.filter(|&(rows, _)| rows >= MIN_ROWS).collect();
        // The median partition is typical. It has no hot key, for one thing.
        sizes.sort_unstable();
        let Some(&(rows, median)) = sizes.get(sizes.len() / 2) else { return Ok(()) };

        let mut slots = Vec::new();
        let mut blocks = Vec::new();
        chains.read(median, 0..rows.min(BATCH_ROWS), &mut slots);
        let unsorted_bytes = chunk.write_block(&slots, &mut blocks)?.len();
        blocks.clear();
        chunk.read_ranks(&slots, &mut self.ranks);
        self.sort(&mut slots, chunk);
        let sorted_bytes = chunk.write_block(&slots, &mut blocks)?.len();
        self.is_worthwhile = sorted_bytes * 100 <= unsorted_bytes * (100 - MIN_SAVED_PERCENT);
        self.rows_until_trial = ROWS_FOR_EACH_TRIED * slots.len();
        Ok(())
    }

    /// Puts up to [`MAX_SORTED_ROWS`] rows in the order in which to write them. The rows of a hot key come first, and
    /// their number is returned.
    pub fn arrange(&mut self, slots: &mut Vec<u32>, chunk: &Encoder) -> usize {
        if !self.is_worthwhile || slots.len() < MIN_ROWS {
            return 0;
        }
        chunk.read_ranks(slots, &mut self.ranks);
        let hot_rows = self.set_hot_key_apart(slots);
        if slots.len() - hot_rows >= MIN_ROWS {
            self.sort(&mut slots[hot_rows..], chunk);
        }
        hot_rows
    }

    /// If one key has most of many rows, this moves them to the front and keeps only the ranks of the others.
    fn set_hot_key_apart(&mut self, slots: &mut Vec<u32>) -> usize {
        if slots.len() <= BATCH_ROWS {
            return 0;
        }
        let mut sample: Vec<_> = self.ranks.iter().copied().step_by(slots.len() / CHECKED_ROWS).collect();
        let median = *sample.select_nth_unstable(CHECKED_ROWS / 2).1;
        let is_other = flags_of(&self.ranks, move |rank| rank != median);
        if 2 * is_other.count_set_bits() > slots.len() {
            return 0;
        }
        compress_in_place(&mut self.ranks, &is_other);
        let others = compress(slots, &is_other);
        compress_in_place(slots, &!&is_other);
        slots.extend_from_slice(&others);
        slots.len() - others.len()
    }

    /// What it takes now, or could take for a chunk of this many rows.
    pub fn memory_bytes(&self, rows: usize) -> usize {
        self.ranks.capacity().max(rows.min(MAX_SORTED_ROWS)) * (size_of::<i64>() + 3 * size_of::<u32>())
    }

    /// The rows' ranks must have been read.
    fn sort(&mut self, slots: &mut [u32], chunk: &Encoder) {
        slots.clone_into(&mut self.unsorted);
        self.sort_by_leading_bits(slots);

        // Keys in a few dense clusters agree in their leading bits, and need the slower sort.
        let mut checked = Vec::new();
        chunk.read_ranks(&slots[slots.len() / 2..][..CHECKED_ROWS], &mut checked);
        if checked.windows(2).filter(|pair| pair[0] > pair[1]).count() >= CHECKED_ROWS / 8 {
            // A partition's slots ascend, so they keep the rows of one key in order.
            let mut rows: Vec<_> = self.ranks.iter().copied().zip(self.unsorted.iter().copied()).collect();
            rows.sort_unstable();
            slots.iter_mut().zip(rows).for_each(|(place, (_, slot))| *place = slot);
        }
    }

    /// There are some hundred prefixes for each row, so keys that share one are few, and close enough.
    fn sort_by_leading_bits(&mut self, slots: &mut [u32]) {
        let digit_bits = (slots.len().ilog2() / 2 + 5).min(MAX_DIGIT_BITS);
        let bounds = Bounds::of(&self.ranks);
        let shift = bounds.bits().saturating_sub(2 * digit_bits);
        self.prefixes.clear();
        extend_mapped(&mut self.prefixes, &self.ranks, move |rank| {
            (rank.wrapping_sub(bounds.min) as u64 >> shift) as u32
        });

        let mask = (1 << digit_bits) - 1;
        let mut counts = vec![0u32; 2 << digit_bits];
        let (low_next, high_next) = counts.split_at_mut(1 << digit_bits);
        for &prefix in &self.prefixes {
            low_next[(prefix & mask) as usize] += 1;
            high_next[(prefix >> digit_bits) as usize] += 1;
        }
        counts_to_positions(low_next);
        counts_to_positions(high_next);

        self.entries.resize(slots.len(), 0);
        let entries = self.entries.as_mut_slice();
        for (row, &prefix) in self.prefixes.iter().enumerate() {
            entries[advance(&mut low_next[(prefix & mask) as usize])] =
                prefix >> digit_bits << ROW_BITS | row as u32;
        }
        let unsorted = self.unsorted.as_slice();
        for &entry in &*entries {
            slots[advance(&mut high_next[(entry >> ROW_BITS) as usize])] =
                unsorted[entry as usize % MAX_SORTED_ROWS];
        }
    }
}

/// Replaces each count by the sum of those before it.
fn counts_to_positions(counts: &mut [u32]) {
    counts.iter_mut().fold(0, |total, count| total + std::mem::replace(count, total));
}

fn advance(position: &mut u32) -> usize {
    *position += 1;
    *position as usize - 1
}
