//! Integer columns laid out row by row, so that gathering a row misses the cache once and not once for each column.

use crossdock_batch::records::{Field, Transposed};
use crossdock_batch::{Bounds, Integers, Values, with_values};

use crate::gather::PREFETCH_DISTANCE;

const CACHE_LINE_WORDS: usize = 8;

/// The records of this many rows fit in the first-level cache.
const PASS_ROWS: usize = 256;

#[derive(Default)]
pub(super) struct Records {
    pool: Vec<u64>,
    record_words: usize,
    fields: Vec<Field>,
    bounds: Vec<Bounds>,
}

enum Gathered {
    I32(Vec<i32>),
    I64(Vec<i64>),
}

impl Records {
    /// There is a field for each of `bounds`. A record is padded a little if it then never straddles two cache lines.
    pub fn new(bounds: Vec<Bounds>) -> Self {
        let mut fields: Vec<_> = bounds.iter().map(|bounds| Field::new(bounds.min, bounds.bits())).collect();
        let words = Field::lay_out(&mut fields, 1);
        let padded = words.next_power_of_two();
        let record_words =
            if padded <= CACHE_LINE_WORDS && padded - words <= padded / 4 { padded } else { words };
        Self { pool: Vec::new(), record_words, fields, bounds }
    }

    pub fn record_bytes(&self) -> usize {
        self.record_words * size_of::<u64>()
    }

    pub fn reserve(&mut self, rows: usize) {
        self.pool.reserve_exact(rows * self.record_words);
    }

    /// Appends the rows of one column for each field.
    pub fn push(&mut self, columns: &[Integers]) {
        let rows = columns[0].len();
        let slots: [u32; PASS_ROWS] = std::array::from_fn(|slot| slot as u32);
        let mut records = Transposed::default();
        for first in (0..rows).step_by(PASS_ROWS) {
            let count = PASS_ROWS.min(rows - first);
            records.reset(count, self.record_words);
            for (&field, column) in self.fields.iter().zip(columns) {
                with_values!(column, |values| records.pack(field, &values[first..]));
            }
            let start = self.pool.len();
            self.pool.resize(start + count * self.record_words, 0);
            records.scatter(&mut self.pool[start..], &slots[..count]);
        }
    }

    /// The values that `rows` have in each of the given fields. None is null.
    pub fn gather(&self, fields: &[usize], rows: &[u32]) -> Vec<Integers> {
        if fields.is_empty() {
            return Vec::new();
        }
        let empty = |&field: &usize| match self.bounds[field].fits_i32() {
            true => (field, Gathered::I32(Vec::with_capacity(rows.len()))),
            false => (field, Gathered::I64(Vec::with_capacity(rows.len()))),
        };
        let mut columns: Vec<_> = fields.iter().map(empty).collect();
        let mut records = Transposed::default();
        for (slots, first) in rows.chunks(PASS_ROWS).zip((0..).step_by(PASS_ROWS)) {
            let upcoming = rows.get(first + PREFETCH_DISTANCE..).unwrap_or_default();
            records.gather(&self.pool, self.record_words, slots, upcoming);
            for (field, gathered) in &mut columns {
                match gathered {
                    Gathered::I32(values) => records.unpack(self.fields[*field], values),
                    Gathered::I64(values) => records.unpack(self.fields[*field], values),
                }
            }
        }
        let finish = |(field, gathered): (usize, Gathered)| {
            let values: Values = match gathered {
                Gathered::I32(values) => values.into(),
                Gathered::I64(values) => values.into(),
            };
            Integers::new(values, None, self.bounds[field])
        };
        columns.into_iter().map(finish).collect()
    }
}
