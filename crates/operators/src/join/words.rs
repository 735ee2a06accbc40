//! Packs keys that are integers or templated strings, however many, into one word, by their ranges on the build side.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type};
use crossdock_batch::{
    Bounds, Column, Integers, Template, Templated, Width, set_rows, vectorized, with_values,
};
use crossdock_protocol::{ErrorKind, Result};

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
    /// If the key is text, this gives its numbers.
    template: Option<Arc<Template>>,
}

impl Packing {
    /// `None` if a key has no integers, or their ranges are together too wide.
    pub fn new(keys: &[Column], nulls_match: &[bool]) -> Option<Self> {
        let mut packing = Self { digits: Vec::new(), words: 1 };
        for (column, &nulls_match) in keys.iter().zip(nulls_match) {
            let (integers, template) = match column {
                Column::Templated(text) => (text.numbers().clone(), Some(text.template().clone())),
                _ => (integers_of(column)?, None),
            };
            let bounds = with_values!(integers, |values| Bounds::of_valid(values, integers.nulls()))
                .unwrap_or_default();
            let values = bounds.max.abs_diff(bounds.min).checked_add(1)?;
            packing.words = packing.words.checked_mul(values.checked_add(nulls_match.into())?)?;
            packing.digits.push(Digit { least: bounds.min, values, nulls_match, template });
        }
        Some(packing)
    }

    /// Replaces `words` by a word for each of `rows` rows.
    pub fn pack(&self, keys: &[Column], rows: usize, words: &mut Vec<u64>) -> Result<()> {
        // Without keys the words stay zero, and the first key overwrites them.
        words.resize(rows, 0);
        for (position, (column, digit)) in keys.iter().zip(&self.digits).enumerate() {
            match position {
                0 => digit.append(column, words, |_, value| value)?,
                _ => {
                    let base = digit.values + u64::from(digit.nulls_match);
                    digit.append(column, words, move |word, value| {
                        if word == NO_WORD { NO_WORD } else { word * base + value }
                    })?;
                }
            }
        }
        Ok(())
    }
}

impl Digit {
    fn append(&self, column: &Column, words: &mut [u64], combine: impl Fn(u64, u64) -> u64) -> Result<()> {
        let numbers = self.numbers(column)?;
        let null_rows =
            |nulls: Option<&NullBuffer>| nulls.map_or(Vec::new(), |nulls| set_rows(&!nulls.inner()));
        let matching_nulls = null_rows(column.nulls().filter(|_| self.nulls_match).as_ref());
        let null_words: Vec<_> =
            matching_nulls.iter().map(|&row| combine(words[row as usize], self.values)).collect();
        with_values!(numbers, |numbers| self.append_numbers(numbers, words, combine));
        null_rows(numbers.nulls()).into_iter().for_each(|row| words[row as usize] = NO_WORD);
        matching_nulls.into_iter().zip(null_words).for_each(|(row, word)| words[row as usize] = word);
        Ok(())
    }

    fn append_numbers<T: Width>(&self, numbers: &[T], words: &mut [u64], combine: impl Fn(u64, u64) -> u64) {
        let Self { least, values: count, .. } = *self;
        vectorized(
            #[inline(always)]
            move || {
                for row in 0..words.len().min(numbers.len()) {
                    let offset = Width::widen(numbers[row]).wrapping_sub(least) as u64;
                    words[row] = if offset < count { combine(words[row], offset) } else { NO_WORD };
                }
            },
        );
    }

    /// A value that has no number, and so is not on the build side, becomes a null.
    fn numbers(&self, column: &Column) -> Result<Integers> {
        let numbers: Vec<Option<i64>> = match (&self.template, column) {
            (Some(template), Column::Templated(text)) if text.template() == template => {
                return Ok(text.numbers().clone());
            }
            (Some(template), _) => {
                let strings = column.flatten()?;
                if let Some(text) = Templated::under(template.clone(), strings.as_string_view()) {
                    return Ok(text.numbers().clone());
                }
                strings.as_string_view().iter().map(|string| template.parse(string?.as_bytes())).collect()
            }
            (None, _) if let Some(integers) = integers_of(column) => return Ok(integers),
            (None, _) => {
                let values = column.flatten()?;
                let mismatch = || ErrorKind::Internal.with("a join's keys have different types");
                let decimals = values.as_primitive_opt::<Decimal128Type>().ok_or_else(mismatch)?;
                decimals.iter().map(|decimal| decimal?.try_into().ok()).collect()
            }
        };
        let nulls = numbers.iter().map(Option::is_some).collect();
        Ok(Integers::measured(
            numbers.iter().map(|number| number.unwrap_or(0)).collect::<Vec<_>>(),
            Some(nulls),
        ))
    }
}

/// [`Column::integers`], but for short integers too.
fn integers_of(column: &Column) -> Option<Integers> {
    match column.data_type() {
        DataType::Int8 | DataType::Int16 => {
            Integers::of(&arrow::compute::cast(&column.flatten().ok()?, &DataType::Int32).ok()?)
        }
        _ => column.integers(),
    }
}
