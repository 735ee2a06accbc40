//! The rows of a row group that a scan asks a column for.

use std::cell::OnceCell;

use arrow::buffer::BooleanBuffer;
use crossdock_batch::set_rows;

/// Some of the `count` rows from `first`. Unless it is cached, a column is asked for later rows each time.
pub(crate) struct Rows {
    pub first: usize,
    pub count: usize,
    wanted: Option<BooleanBuffer>,
    wanted_count: usize,
    wanted_rows: OnceCell<Vec<u32>>,
}

impl Rows {
    pub fn new(first: usize, count: usize, wanted: Option<BooleanBuffer>) -> Self {
        let wanted_count = wanted.as_ref().map_or(count, BooleanBuffer::count_set_bits);
        let wanted = wanted.filter(|_| wanted_count < count);
        Self { first, count, wanted, wanted_count, wanted_rows: OnceCell::new() }
    }

    /// `None` if all are wanted.
    pub fn wanted(&self) -> Option<&BooleanBuffer> {
        self.wanted.as_ref()
    }

    pub fn wanted_count(&self) -> usize {
        self.wanted_count
    }

    /// The wanted rows, counted from `first`. They are listed once for all the columns.
    pub fn wanted_rows(&self) -> &[u32] {
        self.wanted_rows
            .get_or_init(|| self.wanted().map_or_else(|| (0..self.count as u32).collect(), set_rows))
    }

    /// `passed` has one flag for each row that was wanted.
    pub fn narrow(&mut self, passed: &BooleanBuffer) {
        *self = Self::new(self.first, self.count, Some(narrowed(self.wanted(), passed)));
    }
}

fn narrowed(wanted: Option<&BooleanBuffer>, passed: &BooleanBuffer) -> BooleanBuffer {
    let Some(wanted) = wanted else {
        return passed.clone();
    };
    debug_assert_eq!(wanted.count_set_bits(), passed.len());
    let mut flag_words = passed.bit_chunks().iter_padded();
    // The next flags, from the lowest bit up.
    let mut flags = 0_u128;
    let mut flag_count = 0;
    let words = wanted.bit_chunks().iter_padded().map(|wanted| {
        if flag_count < wanted.count_ones() {
            flags |= u128::from(flag_words.next().unwrap_or(0)) << flag_count;
            flag_count += u64::BITS;
        }
        let word = deposit_bits(flags as u64, wanted);
        flags >>= wanted.count_ones();
        flag_count -= wanted.count_ones();
        word
    });
    let words: Vec<_> = words.collect();
    BooleanBuffer::new(words.into(), 0, wanted.len())
}

/// The low bits of `bits`, moved to the places that `mask` selects.
#[cfg(all(target_arch = "x86_64", target_feature = "bmi2"))]
fn deposit_bits(bits: u64, mask: u64) -> u64 {
    // SAFETY: this is compiled only for processors that have the instruction.
    unsafe { std::arch::x86_64::_pdep_u64(bits, mask) }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "bmi2")))]
fn deposit_bits(mut bits: u64, mut mask: u64) -> u64 {
    let mut word = 0;
    while mask != 0 && bits != 0 {
        word |= (mask & mask.wrapping_neg()) * (bits & 1);
        mask &= mask - 1;
        bits >>= 1;
    }
    word
}
