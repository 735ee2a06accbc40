//! Makes and reads bitmaps with one flag for each row.

use arrow::buffer::{BooleanBuffer, NullBuffer};

use crate::vectors::vectorized;

const WORD_ROWS: usize = u64::BITS as usize;

/// Tests every value, in a loop that can be vectorised.
#[inline]
pub fn flags_of<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    flags_of_pairs(values, values, move |value, _| test(value))
}

/// Tests every pair of two equally long slices, in a loop that can be vectorised.
#[inline]
pub fn flags_of_pairs<L: Copy, R: Copy>(
    left: &[L],
    right: &[R],
    test: impl Fn(L, R) -> bool,
) -> BooleanBuffer {
    let (left_words, left_rest) = left.as_chunks::<WORD_ROWS>();
    let (right_words, right_rest) = right[..left.len()].as_chunks::<WORD_ROWS>();
    let mut words = vec![0; left_words.len() + 1];
    words[left_words.len()] = word_of(left_rest, right_rest, &test);
    let whole_words = &mut words[..left_words.len()];
    vectorized(
        #[inline(always)]
        move || {
            for (index, word) in whole_words.iter_mut().enumerate() {
                *word = word_of(&left_words[index], &right_words[index], &test);
            }
        },
    );
    BooleanBuffer::new(words.into(), 0, left.len())
}

#[inline(always)]
fn word_of<L: Copy, R: Copy>(left: &[L], right: &[R], test: &impl Fn(L, R) -> bool) -> u64 {
    let mut word = 0;
    for bit in 0..left.len().min(right.len()) {
        word |= u64::from(test(left[bit], right[bit])) << bit;
    }
    word
}

/// Replaces each value by what `update` makes of it and its flag. The first value's flag is at `first_flag`.
/// The loop is vectorised, so it takes as long whatever the flags are.
#[inline]
pub fn update_by_flags<T: Copy>(
    values: &mut [T],
    flags: &BooleanBuffer,
    first_flag: usize,
    update: impl Fn(T, bool) -> T,
) {
    let words = flags.inner().bit_chunks(flags.offset() + first_flag, values.len());
    let (groups, rest) = values.as_chunks_mut::<WORD_ROWS>();
    update_by_word(rest, words.remainder_bits(), &update);
    vectorized(
        #[inline(always)]
        move || {
            for (index, word) in words.iter().enumerate() {
                update_by_word(&mut groups[index], word, &update);
            }
        },
    );
}

#[inline(always)]
fn update_by_word<T: Copy>(values: &mut [T], word: u64, update: &impl Fn(T, bool) -> T) {
    for (bit, value) in values.iter_mut().enumerate() {
        *value = update(*value, word & 1 << bit != 0);
    }
}

/// The numbers of the rows whose flag is set, in ascending order.
pub fn set_rows(flags: &BooleanBuffer) -> Vec<u32> {
    /// The positions of the set bits of each byte.
    static POSITIONS: [[u8; 8]; 256] = {
        let mut table = [[0; 8]; 256];
        let mut byte = 0;
        while byte < 256 {
            let mut rest = byte as u8;
            let mut count = 0;
            while rest != 0 {
                table[byte][count] = rest.trailing_zeros() as u8;
                rest &= rest - 1;
                count += 1;
            }
            byte += 1;
        }
        table
    };
    let count = flags.count_set_bits();
    if count * WORD_ROWS / 2 < flags.len() {
        return few_set_rows(flags, count);
    }
    // Each byte writes eight numbers without a branch, and the next overwrites those that were too many.
    let mut rows = vec![0; count + 8];
    let mut end = 0;
    for (index, word) in flags.bit_chunks().iter_padded().enumerate().filter(|&(_, word)| word != 0) {
        for (place, byte) in word.to_le_bytes().into_iter().enumerate() {
            let first = (index * WORD_ROWS + place * 8) as u32;
            rows[end..end + 8]
                .copy_from_slice(&POSITIONS[usize::from(byte)].map(|bit| first + u32::from(bit)));
            end += byte.count_ones() as usize;
        }
    }
    rows.truncate(count);
    rows
}

/// Each word writes a few numbers without a branch, which is nearly always enough.
fn few_set_rows(flags: &BooleanBuffer, count: usize) -> Vec<u32> {
    const STEP: usize = 3;
    let mut rows = vec![0; count + STEP];
    let mut end = 0;
    for (index, mut word) in flags.bit_chunks().iter_padded().enumerate() {
        loop {
            let taken = STEP.min(word.count_ones() as usize);
            for row in &mut rows[end..end + STEP] {
                *row = (index * WORD_ROWS) as u32 + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            end += taken;
            if word == 0 {
                break;
            }
        }
    }
    rows.truncate(count);
    rows
}

/// Drops a bitmap that has no null, so that kernels can take their faster path.
pub(crate) fn only_if_any(nulls: Option<NullBuffer>) -> Option<NullBuffer> {
    nulls.filter(|nulls| nulls.null_count() > 0)
}

pub(crate) fn slice_nulls(nulls: Option<&NullBuffer>, first: usize, rows: usize) -> Option<NullBuffer> {
    only_if_any(Some(nulls?.slice(first, rows)))
}
