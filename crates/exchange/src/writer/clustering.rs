//! Sorts the rows of each partition by their key, where that makes blocks smaller.
//!
//! Equal keys then form runs, and so does every column that depends on the key. Integer keys also become small deltas.
//! But columns that arrived in order, such as a clock's, lose that order. So each chunk tries both ways on one block.
//!
//! Nothing promises an order within a hash partition. The sort is stable all the same, so each key's rows keep theirs.

use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;

use crate::block::Encoder;

/// Smaller partitions have too little to gain.
const MIN_ROWS: usize = 64;
const MIN_SAVED_PERCENT: usize = 4;
/// Only this many of the keys' leading bytes are sorted by. Keys that agree in those are close enough, and few.
const SORTED_BYTES: usize = 3;

/// `order` holds the row numbers of one partition after another, and `sizes` says how many each has.
/// Rows with equal keys must have equal `ranks`.
pub fn cluster(order: &mut [u32], sizes: &[usize], ranks: &[u64], chunk: &mut Encoder) -> Result<()> {
    let mut rest = order;
    let mut partitions: Vec<&mut [u32]> =
        sizes.iter().filter_map(|&size| rest.split_off_mut(..size)).collect();
    partitions.retain(|rows| rows.len() >= MIN_ROWS);
    // The median partition is typical. It has no hot key, for one thing.
    partitions.sort_by_key(|rows| rows.len());
    let Some(median) = partitions.get(partitions.len() / 2) else { return Ok(()) };

    let mut sorter = RadixSorter::default();
    let unsorted = &median[..median.len().min(BATCH_ROWS)];
    let mut sorted = unsorted.to_vec();
    sorter.sort(&mut sorted, ranks);
    if chunk.measure(&sorted)? * 100 <= chunk.measure(unsorted)? * (100 - MIN_SAVED_PERCENT) {
        partitions.into_iter().for_each(|rows| sorter.sort(rows, ranks));
    }
    Ok(())
}

#[derive(Default)]
struct RadixSorter {
    /// The leading bits of a row's rank in the high half, and its number in the low half.
    entries: Vec<u64>,
    spare: Vec<u64>,
}

impl RadixSorter {
    fn sort(&mut self, rows: &mut [u32], ranks: &[u64]) {
        self.entries.clear();
        self.entries.extend(rows.iter().map(|&row| ranks[row as usize]));
        let least = self.entries.iter().copied().min().unwrap_or(0);
        let span = self.entries.iter().copied().max().unwrap_or(0) - least;
        let shift = (u64::BITS - span.leading_zeros()).saturating_sub(8 * SORTED_BYTES as u32);
        for (entry, &row) in self.entries.iter_mut().zip(&*rows) {
            *entry = (*entry - least) >> shift << 32 | u64::from(row);
        }

        let digit = |entry: u64, pass: usize| usize::from((entry >> (32 + 8 * pass)) as u8);
        let mut counts = [[0u32; 256]; SORTED_BYTES];
        for &entry in &self.entries {
            (0..SORTED_BYTES).for_each(|pass| counts[pass][digit(entry, pass)] += 1);
        }
        self.spare.resize(rows.len(), 0);
        for (pass, next) in counts.iter_mut().enumerate() {
            let mut total = 0;
            for count in next.iter_mut() {
                total += std::mem::replace(count, total);
            }
            for &entry in &self.entries {
                let position = &mut next[digit(entry, pass)];
                self.spare[*position as usize] = entry;
                *position += 1;
            }
            std::mem::swap(&mut self.entries, &mut self.spare);
        }
        rows.iter_mut().zip(&self.entries).for_each(|(row, &entry)| *row = entry as u32);
    }
}
