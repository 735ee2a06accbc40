//! Finds the least and the greatest value of a column chunk, a batch at a time.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::compute::{max, max_boolean, min, min_boolean};
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type};
use crossdock_batch::{Bounds, Column, Integers, is_narrowable, map_values, with_values};
use crossdock_plan::TableColumn;
use crossdock_protocol::Result;

use super::record::{Extremes, Value};

/// A longer string's bound is cut to this, and an upper one is then rounded up.
const BOUND_BYTES: usize = 64;

/// Whether it is a stored column whose values are ordered as their bits are.
pub fn is_measurable(column: &TableColumn) -> bool {
    use DataType::*;
    let is_ordered = is_narrowable(&column.data_type)
        || matches!(column.data_type, Boolean | Float32 | Float64 | Utf8View | BinaryView);
    is_ordered && !TableColumn::is_reserved_id(column.field_id)
}

pub(crate) struct Measurer(Extremes);

impl Measurer {
    pub fn new() -> Self {
        Self(Extremes { is_exact: true, ..Extremes::default() })
    }

    /// No row may be added twice.
    pub fn add(&mut self, values: &Column) -> Result<()> {
        let nulls = values.nulls().map_or(0, |nulls| nulls.null_count());
        let counts = Extremes { rows: values.len() as u64, nulls: nulls as u64, ..Self::new().0 };
        let found = if counts.has_values() { of_column(values, counts)? } else { counts };
        self.0 = std::mem::take(&mut self.0).with(found);
        Ok(())
    }

    /// `None` unless all the chunk's `rows` have been added.
    pub fn finish(self, rows: usize) -> Option<Extremes> {
        (self.0.rows == rows as u64).then_some(self.0)
    }
}

impl Extremes {
    fn between<T>(self, bounds: Option<(T, T)>, value_of: fn(T) -> Value) -> Self {
        let (min, max) = bounds.map(|(min, max)| (value_of(min), value_of(max))).unzip();
        Self { is_exact: min.is_some(), min, max, ..self }
    }
}

/// Gives `counts` the bounds of `values`, of which some are not null.
fn of_column(values: &Column, counts: Extremes) -> Result<Extremes> {
    let Some(integers) = values.integers() else {
        return match candidates(values)? {
            Some(fewer) => of_column(&fewer, counts),
            None => Ok(of_array(&values.flatten()?, counts)),
        };
    };
    let bounds = with_values!(integers, |slots| Bounds::of_valid(slots, integers.nulls()));
    Ok(counts.between(bounds.map(|it| (it.min.into(), it.max.into())), Value::Integer))
}

/// A few of `values` that include the least and the greatest, if their encoding shows which. Spelling out every string
/// would take longer than the scan's own test of them.
fn candidates(values: &Column) -> Result<Option<Column>> {
    let nulls = values.nulls();
    let valid_rows = || (0..values.len()).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row)));
    Ok(match values {
        Column::Constant(constant) => Some(Column::Flat(constant.value().clone())),
        Column::Templated(templated) => {
            let numbers = templated.numbers().to_i64();
            let unsigned = map_values(&numbers, |number| number ^ i64::MIN);
            let ends = Bounds::of_valid(&unsigned, nulls.as_ref())
                .map(|it| vec![it.min ^ i64::MIN, it.max ^ i64::MIN]);
            let spelled = |ends| {
                Column::templated(templated.template().clone(), Integers::measured(ends, None)).flatten()
            };
            ends.map(spelled).transpose()?.map(Column::Flat)
        }
        Column::Dictionary(dictionary) if dictionary.entries().column().len() <= values.len() => {
            let mut is_used = vec![false; dictionary.entries().column().len()];
            valid_rows().for_each(|row| is_used[dictionary.codes()[row] as usize] = true);
            Some(dictionary.entries().column().filter(&is_used.into())?)
        }
        Column::Dictionary(_) => Some(values.without_dictionary()?),
        _ => None,
    })
}

fn of_array(values: &ArrayRef, counts: Extremes) -> Extremes {
    match values.data_type() {
        DataType::Boolean => {
            let bounds = min_boolean(values.as_boolean()).zip(max_boolean(values.as_boolean()));
            counts.between(bounds, |flag| Value::Integer(flag.into()))
        }
        DataType::Float32 => {
            of_floats(values.as_primitive::<Float32Type>().iter().flatten().map(f64::from), counts)
        }
        DataType::Float64 if values.null_count() == 0 => {
            of_floats(values.as_primitive::<Float64Type>().values().iter().copied(), counts)
        }
        DataType::Float64 => of_floats(values.as_primitive::<Float64Type>().iter().flatten(), counts),
        DataType::Utf8View => of_strings(&values.as_string_view().clone().to_binary_view(), counts),
        DataType::BinaryView => of_strings(values.as_binary_view(), counts),
        DataType::Decimal128(..) => {
            let values = values.as_primitive::<Decimal128Type>();
            counts.between(min(values).zip(max(values)), Value::Integer)
        }
        _ => Extremes { is_exact: false, ..counts },
    }
}

/// NaN is the greatest number, and leaves the upper bound unknown. The two zeros are equal.
fn of_floats(values: impl Iterator<Item = f64>, counts: Extremes) -> Extremes {
    let (least, greatest, has_nan) =
        values.fold((f64::INFINITY, f64::NEG_INFINITY, false), |(least, greatest, has_nan), value| {
            // These comparisons pass over NaN as `min` and `max` do, in one instruction each.
            let least = if value < least { value } else { least };
            (least, if value > greatest { value } else { greatest }, has_nan | value.is_nan())
        });
    let bound = |value: f64| Value::Float(value + 0.0);
    Extremes {
        min: Some(bound(least)),
        max: (!has_nan).then(|| bound(greatest)),
        is_exact: !has_nan,
        ..counts
    }
}

fn of_strings(values: &BinaryViewArray, counts: Extremes) -> Extremes {
    // A view has the first four bytes of its string, which mostly show that it lies between the bounds so far.
    let start_of = |row: usize| ((values.views()[row] >> 32) as u32).swap_bytes();
    let mut rows = (0..values.len()).filter(|&row| values.is_valid(row));
    let Some(first) = rows.next() else { return Extremes { is_exact: false, ..counts } };
    let (mut least, mut greatest) = (values.value(first), values.value(first));
    let (mut least_start, mut greatest_start) = (start_of(first), start_of(first));
    for row in rows {
        let start = start_of(row);
        if start >= greatest_start && values.value(row) > greatest {
            (greatest, greatest_start) = (values.value(row), start);
        } else if start <= least_start && values.value(row) < least {
            (least, least_start) = (values.value(row), start);
        }
    }
    let max = if greatest.len() <= BOUND_BYTES { Some(greatest.to_vec()) } else { rounded_up(cut(greatest)) };
    Extremes {
        min: Some(Value::Bytes(cut(least).to_vec())),
        max: max.map(Value::Bytes),
        is_exact: least.len().max(greatest.len()) <= BOUND_BYTES,
        ..counts
    }
}

/// Text stays text.
fn cut(string: &[u8]) -> &[u8] {
    let is_inside_a_letter = |end: usize| string.get(end).is_some_and(|byte| byte & 0xc0 == 0x80);
    let end = (0..=string.len().min(BOUND_BYTES)).rfind(|&end| !is_inside_a_letter(end));
    &string[..end.unwrap_or(0)]
}

/// A string that comes after all that begin with `prefix`. Text stays text.
fn rounded_up(prefix: &[u8]) -> Option<Vec<u8>> {
    let mut text = prefix.utf8_chunks().next()?.valid().to_owned();
    let last = text.pop()?;
    text.push((last..=char::MAX).nth(1)?);
    Some(text.into_bytes())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, StringViewArray};
    use crossdock_batch::{Entries, Templated};
    use rand::prelude::*;

    use super::*;

    fn measured(batches: &[ArrayRef]) -> Extremes {
        let mut measurer = Measurer::new();
        batches.iter().for_each(|batch| measurer.add(&Column::Flat(batch.clone())).unwrap());
        measurer.finish(batches.iter().map(|batch| batch.len()).sum()).unwrap()
    }

    #[test]
    fn a_chunk_that_was_read_in_part_has_no_measurement() {
        let mut measurer = Measurer::new();
        measurer.add(&Column::Flat(Arc::new(Int64Array::from(vec![1, 2])))).unwrap();
        assert_eq!(measurer.finish(3), None);
    }

    #[test]
    fn strings_have_the_same_bounds_in_every_encoding() {
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..200 {
            let mut string = |_| {
                let (number, letters) = (random.random::<u64>() >> (round % 64), random.random_range(0..7));
                let short =
                    || (0..letters).map(|at| ['\0', 'a', 'é'][(number >> (2 * at)) as usize % 3]).collect();
                random
                    .random_bool(0.9)
                    .then(|| if round % 2 == 0 { format!("id-{number:016x}") } else { short() })
            };
            let strings: StringViewArray = (0..50).map(&mut string).collect();
            let codes: Vec<u32> =
                (0..random.random_range(10..100)).map(|_| random.random_range(0..50)).collect();
            let flat = Column::Flat(Arc::new(strings.clone()));
            let entries = Templated::of(&strings).map_or(flat.clone(), Column::Templated);
            assert_eq!(matches!(entries, Column::Templated(_)), round % 2 == 0);
            let rows = || codes.iter().map(|&code| code as usize).filter(|&row| strings.is_valid(row));
            let used = || rows().map(|row| strings.value(row).as_bytes().to_vec());
            let dictionary = Column::dictionary(Entries::new(entries.clone()), codes.clone().into(), None);
            for column in [flat.take(&codes).unwrap(), entries.take(&codes).unwrap(), dictionary] {
                let mut measurer = Measurer::new();
                measurer.add(&column).unwrap();
                let found = measurer.finish(codes.len()).unwrap();
                assert_eq!(
                    (found.min, found.max),
                    (used().min().map(Value::Bytes), used().max().map(Value::Bytes))
                );
                assert_eq!(found.rows - found.nulls, rows().count() as u64);
            }
        }
    }

    #[test]
    fn a_nan_in_any_batch_leaves_the_upper_bound_unknown() {
        let floats = |values: &[f64]| Arc::new(Float64Array::from(values.to_vec())) as ArrayRef;
        let found = measured(&[floats(&[3.0]), floats(&[-f64::NAN]), floats(&[-0.0, 9.0])]);
        assert_eq!((found.max, found.is_exact), (None, false));
        assert!(matches!(found.min, Some(Value::Float(zero)) if zero.to_bits() == 0));
    }

    #[test]
    fn the_bounds_of_a_long_string_are_short_text_that_encloses_it() {
        for letter in ["z", "é", "\u{7f}", "\u{d7ff}", "\u{10ffff}"] {
            for lead in 0..4 {
                let long = "a".repeat(lead) + &letter.repeat(100);
                let found = measured(&[Arc::new(StringViewArray::from(vec![long.as_str()]))]);
                let text = |bound| match bound {
                    Some(Value::Bytes(bytes)) => Some(String::from_utf8(bytes).unwrap()),
                    _ => None,
                };
                let (min, max) = (text(found.min).unwrap(), text(found.max));
                assert!(!found.is_exact && min <= long && min.len() <= BOUND_BYTES);
                assert!(max.map_or(letter == "\u{10ffff}", |max| max > long));
            }
        }
    }
}
