//! Random values and random encodings, for the tests and fuzzers of every crate that handles batches.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, RecordBatch, StringViewArray,
    UInt32Array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::{Batch, Bounds, Column, Entries, Integers, Templated, Uuids, is_narrowable, take};

/// Each `#` is a decimal digit, and each `x` or `X` a hexadecimal one.
const IDENTIFIERS: [&str; 8] = [
    "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
    "0000000X-0000-4000-8000-00000000000X",
    "Customer ##########",
    "ZZXXXXXXXXXXXXXXXX",
    "##-###-###-####",
    "#############",
    "xxxxxxxx.part.of.thirty.two.long",
    "lot ###/xx (in stock)",
];

/// Gives rows a random encoding. Wherever an encoding has room for values that no row has (under nulls, in unused
/// entries and in rows that are not selected), it puts ones that would overflow or fail if they were computed on.
pub struct Scrambler {
    rng: StdRng,
}

impl Scrambler {
    pub fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed) }
    }

    /// The same rows, sometimes as a selection among others.
    pub fn batch(&mut self, batch: &RecordBatch) -> Batch {
        let rows = batch.num_rows();
        let extra = if self.rng.random_ratio(1, 3) { self.rng.random_range(1..=rows / 2 + 1) } else { 0 };
        let mut is_selected: Vec<_> = (0..rows + extra).map(|row| row < rows).collect();
        is_selected.shuffle(&mut self.rng);
        let mut sources = [rows as u32.., 0..];
        let order: UInt32Array =
            is_selected.iter().map(|&selected| sources[usize::from(selected)].next()).collect();
        let stored = |array: &ArrayRef| match extra {
            0 => self.column(array),
            _ => {
                let all = self.with_decoys(array, extra);
                self.column(&take(&all, &order).expect("the rows exist"))
            }
        };
        let columns = batch.columns().iter().map(stored).collect();
        Batch::new(batch.schema_ref(), columns, rows + extra).filter(&BooleanBuffer::from(is_selected))
    }

    /// The same values, in any encoding that can hold them.
    pub fn column(&mut self, array: &ArrayRef) -> Column {
        if self.rng.random_ratio(3, 5) {
            return self.without_dictionary(array);
        }
        let (firsts, codes) = distinct(array);
        if firsts.len() == 1 && self.rng.random_ratio(2, 3) {
            return Column::constant(array.slice(0, 1), array.len());
        }
        self.dictionary(array, firsts, codes)
    }

    fn dictionary(&mut self, array: &ArrayRef, mut firsts: Vec<u32>, mut codes: Vec<u32>) -> Column {
        // Some rows get an entry of their own, so that equal values have different codes.
        for (row, code) in codes.iter_mut().enumerate().filter(|_| self.rng.random_ratio(1, 16)).take(8) {
            *code = firsts.len() as u32;
            firsts.push(row as u32);
        }
        let used = take(array, &UInt32Array::from(firsts)).expect("the rows exist");
        let unused = *[0, 1, 5, 100].choose(&mut self.rng).expect("there are choices");
        let entries = self.with_decoys(&used, unused);
        // A null is either a null entry, or a flag over any code.
        let nulls = array.logical_nulls().filter(|_| self.rng.random());
        for row in (0..codes.len()).filter(|&row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))) {
            codes[row] = self.rng.random_range(0..entries.len() as u32);
        }
        Column::dictionary(Entries::new(self.without_dictionary(&entries)), codes.into(), nulls)
    }

    fn without_dictionary(&mut self, array: &ArrayRef) -> Column {
        if self.rng.random_ratio(1, 4) {
            return Column::Flat(array.clone());
        }
        if let Some(integers) = Integers::of(array) {
            return Column::narrow(array.data_type().clone(), self.loosened(&integers));
        }
        if let Some(uuids) = array.as_string_view_opt().and_then(Uuids::of) {
            return Column::Uuids(with_copies_under_nulls(&uuids));
        }
        match array.as_string_view_opt().and_then(Templated::of) {
            Some(strings) => Column::templated(strings.template().clone(), self.loosened(strings.numbers())),
            None => Column::Flat(array.clone()),
        }
    }

    /// The same integers at any width, with looser bounds, and with those bounds under their nulls.
    fn loosened(&mut self, integers: &Integers) -> Integers {
        let tight = integers.bounds();
        let bounds = match self.rng.random_range(0..8) {
            0 => Bounds { min: i64::MIN, max: i64::MAX },
            1 => tight.union(Bounds { min: i32::MIN.into(), max: i32::MAX.into() }),
            2 => Bounds { min: tight.min.saturating_sub(1), max: tight.max.saturating_add(1000) },
            _ => tight,
        };
        let mut values = integers.to_i64().to_vec();
        for row in (0..values.len()).filter(|&row| integers.nulls().is_some_and(|nulls| nulls.is_null(row))) {
            values[row] = if self.rng.random() { bounds.min } else { bounds.max };
        }
        let wide = Integers::new(values, integers.nulls().cloned(), bounds);
        if self.rng.random_ratio(1, 4) { wide } else { wide.narrowest() }
    }

    fn with_decoys(&mut self, array: &ArrayRef, count: usize) -> ArrayRef {
        let decoys = match array.is_empty() || self.rng.random() {
            true => self.values(array.data_type(), count),
            // Copies of a real row leave every encoding possible.
            false if !array.data_type().is_nested() => {
                take(array, &UInt32Array::from(vec![0; count])).expect("the row exists")
            }
            false => new_null_array(array.data_type(), count),
        };
        concat(&[array, &decoys]).expect("the types are the same")
    }

    /// Values at the edges of each width, or identifiers, or free text. Some arrays have nulls, some have few
    /// distinct values, and some only one. Nested types and intervals get only nulls.
    pub fn values(&mut self, data_type: &DataType, rows: usize) -> ArrayRef {
        let count = *[1, 3, 40, rows.max(1)].choose(&mut self.rng).expect("there are choices");
        let pool = self.pool(data_type, count);
        let null_share =
            *[0.0, 0.0, 0.0, 0.02, 0.02, 0.5, 0.5, 1.0].choose(&mut self.rng).expect("there are choices");
        let picks: Vec<_> = (0..rows).map(|_| self.rng.random_range(0..count as u32)).collect();
        let nulls: NullBuffer = (0..rows).map(|_| !self.rng.random_bool(null_share)).collect();
        take(&pool, &UInt32Array::new(picks.into(), Some(nulls))).expect("the rows exist")
    }

    fn pool(&mut self, data_type: &DataType, count: usize) -> ArrayRef {
        const DAY_MICROSECONDS: i128 = 86_400_000_000;
        let converted = |array: &dyn Array| cast(array, data_type).expect("the values fit");
        let (min, max) = match *data_type {
            DataType::Boolean => {
                return Arc::new(
                    (0..count).map(|_| Some(self.rng.random::<bool>())).collect::<BooleanArray>(),
                );
            }
            DataType::Float32 | DataType::Float64 => return converted(&self.floats(count)),
            DataType::Utf8View | DataType::BinaryView => return converted(&self.strings(count)),
            DataType::Int16 => (i16::MIN.into(), i16::MAX.into()),
            DataType::Int32 => (i32::MIN.into(), i32::MAX.into()),
            DataType::Int64 => (i64::MIN.into(), i64::MAX.into()),
            _ if !is_narrowable(data_type) => return new_null_array(data_type, count),
            DataType::Decimal128(precision, _) => {
                (1 - 10_i128.pow(precision.into()), 10_i128.pow(precision.into()) - 1)
            }
            DataType::Date32 => (-700_000, 2_900_000),
            DataType::Time64(_) => (0, DAY_MICROSECONDS - 1),
            _ => (-700_000 * DAY_MICROSECONDS, 2_900_000 * DAY_MICROSECONDS),
        };
        let numbers = self.numbers(min, max, count);
        if let DataType::Decimal128(..) = data_type {
            return Arc::new(Decimal128Array::from(numbers).with_data_type(data_type.clone()));
        }
        let integers =
            Integers::measured(numbers.into_iter().map(|number| number as i64).collect::<Vec<_>>(), None);
        let narrow_type = if is_narrowable(data_type) { data_type.clone() } else { DataType::Int64 };
        converted(&Column::narrow(narrow_type, integers).flatten().expect("narrow columns can be flattened"))
    }

    fn numbers(&mut self, min: i128, max: i128, count: usize) -> Vec<i128> {
        let edge = 1_i128
            << [2, 7, 15, 16, 30, 31, 31, 32, 62, 63, 63, 126]
                .choose(&mut self.rng)
                .expect("there are choices");
        // Half of the arrays end just inside of the edge, and the others just beyond it.
        let high = edge - self.rng.random_range(0..=1);
        let low = *[-high - 1, -high - 1, 0, high - 3].choose(&mut self.rng).expect("there are choices");
        let number = |_| match self.rng.random_range(0..8) {
            0 => low,
            1 => high,
            2 => self.rng.random_range(-1..=1).max(low),
            _ => self.rng.random_range(low..=high),
        };
        (0..count).map(number).map(|number| number.clamp(min, max)).collect()
    }

    fn floats(&mut self, count: usize) -> Float64Array {
        const SPECIAL: [f64; 6] = [0.0, -0.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 1e30];
        let float = |_| match SPECIAL.get(self.rng.random_range(0..24)) {
            Some(&special) => special,
            None => f64::from(self.rng.random_range(-4000..4000)) / 8.0,
        };
        Float64Array::from_iter_values((0..count).map(float))
    }

    fn strings(&mut self, count: usize) -> StringViewArray {
        let pattern = IDENTIFIERS.get(self.rng.random_range(0..2 * IDENTIFIERS.len()));
        let string = |_| -> String {
            let free_text = "?".repeat(self.rng.random_range(0..30));
            let letter = |kind| {
                let choices = match kind {
                    '#' => "0123456789",
                    'x' => "0123456789abcdef",
                    'X' => "0123456789ABCDEF",
                    '?' => "ab Z09%é",
                    literal => return literal,
                };
                choices.chars().cycle().nth(self.rng.random_range(0..80)).unwrap_or(kind)
            };
            pattern.copied().unwrap_or(&free_text).chars().map(letter).collect()
        };
        StringViewArray::from_iter_values((0..count).map(string))
    }
}

/// Puts a real row's value under each null, where it would match if it were compared.
fn with_copies_under_nulls(uuids: &Uuids) -> Uuids {
    let Some(nulls) = uuids.nulls() else { return uuids.clone() };
    let decoy = nulls.valid_indices().next().unwrap_or(0);
    let rows = (0..nulls.len()).map(|row| if nulls.is_valid(row) { row } else { decoy } as u32);
    uuids.take_with_nulls(&rows.collect::<Vec<_>>(), Some(nulls.clone()))
}

/// The first row of each distinct value, and for each row which of those it equals, bit for bit.
fn distinct(array: &ArrayRef) -> (Vec<u32>, Vec<u32>) {
    let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())]);
    let Ok(rows) = converter.and_then(|converter| converter.convert_columns(std::slice::from_ref(array)))
    else {
        let all: Vec<_> = (0..array.len() as u32).collect();
        return (all.clone(), all);
    };
    let mut firsts = Vec::new();
    let mut known = HashMap::new();
    let code = |(row, value)| {
        *known.entry(value).or_insert_with(|| {
            firsts.push(row as u32);
            firsts.len() as u32 - 1
        })
    };
    let codes = rows.iter().enumerate().map(code).collect();
    (firsts, codes)
}
