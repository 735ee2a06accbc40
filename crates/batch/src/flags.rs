//! Makes and reads bitmaps with one flag for each row.

use arrow::buffer::{BooleanBuffer, NullBuffer};

const WORD_ROWS: usize = u64::BITS as usize;

/// Tests every value, in a loop that can be vectorised.
#[inline]
pub fn flags_of<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    flags_of_pairs(values, values, |value, _| test(value))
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
    let mut words = Vec::with_capacity(left_words.len() + 1);
    words.extend(left_words.iter().zip(right_words).map(|(left, right)| word_of(left, right, &test)));
    words.push(word_of(left_rest, right_rest, &test));
    BooleanBuffer::new(words.into(), 0, left.len())
}

#[inline(always)]
fn word_of<L: Copy, R: Copy>(left: &[L], right: &[R], test: impl Fn(L, R) -> bool) -> u64 {
    let pairs = left.iter().zip(right).enumerate();
    pairs.fold(0, |word, (bit, (&left, &right))| word | u64::from(test(left, right)) << bit)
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

/// Drops a bitmap that has no null, so that kernels can take their faster path.
pub(crate) fn only_if_any(nulls: Option<NullBuffer>) -> Option<NullBuffer> {
    nulls.filter(|nulls| nulls.null_count() > 0)
}

pub(crate) fn slice_nulls(nulls: Option<&NullBuffer>, first: usize, rows: usize) -> Option<NullBuffer> {
    only_if_any(Some(nulls?.slice(first, rows)))
}
