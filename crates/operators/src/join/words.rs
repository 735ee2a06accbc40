//! Packs integer keys, however many, into one word, using the ranges that the build side has.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{ArrowNativeType, DataType};

/// Stands for a key that can match nothing: it has a null, or lies outside the build side's range.
pub(super) const NO_WORD: u64 = u64::MAX;

/// Each key is a digit, whose base is the number of values in its range.
pub(super) struct Packing {
    digits: Vec<Digit>,
    /// Every word is less than this.
    pub words: u64,
}

struct Digit {
    least: i64,
    values: u64,
    /// If so, null is one more value, after the others.
    nulls_match: bool,
}

impl Packing {
    /// `None` if a key is not an integer, or their ranges are together too wide.
    pub fn new(keys: &[ArrayRef], nulls_match: &[bool]) -> Option<Self> {
        let mut packing = Self { digits: Vec::new(), words: 1 };
        for (column, &nulls_match) in keys.iter().zip(nulls_match) {
            let range = range_of(column)?;
            let values =
                if range.is_empty() { 1 } else { range.end().abs_diff(*range.start()).checked_add(1)? };
            packing.words = packing.words.checked_mul(values.checked_add(nulls_match.into())?)?;
            packing.digits.push(Digit { least: *range.start(), values, nulls_match });
        }
        Some(packing)
    }

    /// Replaces `words` by a word for each of `rows` rows.
    pub fn pack(&self, keys: &[ArrayRef], rows: usize, words: &mut Vec<u64>) {
        words.clear();
        words.resize(rows, 0);
        for (position, (column, digit)) in keys.iter().zip(&self.digits).enumerate() {
            let Some(values) = integers(column) else { continue };
            let base = digit.values + u64::from(digit.nulls_match);
            let append = |word: u64, value: u64| if word == NO_WORD { NO_WORD } else { word * base + value };
            let null_rows = column.nulls().map(|nulls| !nulls.inner());
            let null_rows = null_rows.iter().flat_map(|rows| rows.set_indices());
            let null_words: Vec<_> = null_rows
                .map(|row| (row, if digit.nulls_match { append(words[row], digit.values) } else { NO_WORD }))
                .collect();
            let offsets = values.iter().map(|value| value.wrapping_sub(digit.least) as u64);
            let pairs = words.iter_mut().zip(offsets);
            if position == 0 {
                pairs.for_each(|(word, offset)| *word = if offset < digit.values { offset } else { NO_WORD });
            } else {
                pairs.for_each(|(word, offset)| {
                    *word = if offset < digit.values { append(*word, offset) } else { NO_WORD };
                });
            }
            null_words.into_iter().for_each(|(row, word)| words[row] = word);
        }
    }
}

/// From the least to the greatest value of an integer column. Empty if all are null.
pub(super) fn range_of(column: &ArrayRef) -> Option<RangeInclusive<i64>> {
    let values = integers(column)?;
    let widen = |(least, greatest): (i64, i64), value: i64| (least.min(value), greatest.max(value));
    let (least, greatest) = match column.nulls() {
        None => values.iter().copied().fold((i64::MAX, i64::MIN), widen),
        Some(nulls) => nulls.valid_indices().map(|row| values[row]).fold((i64::MAX, i64::MIN), widen),
    };
    Some(least..=greatest)
}

/// The values of a column that holds signed integers, or dates or times, which are stored as such.
pub(super) fn integers(column: &ArrayRef) -> Option<ScalarBuffer<i64>> {
    fn native<T: ArrowNativeType>(column: &ArrayRef) -> ScalarBuffer<T> {
        let data = column.to_data();
        ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
    }
    fn widened<T: ArrowNativeType + Into<i64>>(column: &ArrayRef) -> ScalarBuffer<i64> {
        native::<T>(column).iter().map(|&value| value.into()).collect()
    }
    Some(match column.data_type() {
        DataType::Int8 => widened::<i8>(column),
        DataType::Int16 => widened::<i16>(column),
        DataType::Int32 | DataType::Date32 => widened::<i32>(column),
        DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => native(column),
        _ => return None,
    })
}

/// Cheaper than the exchange's hash, and unrelated to it.
pub(super) fn hash_word(word: u64) -> u64 {
    let product = u128::from(word ^ 0x2d35_8dcc_aa6c_78a5) * 0x8bb8_4b93_962e_acc9;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
