//! Integer columns laid out row by row, so that gathering a row misses the cache once and not once for each column.
//!
//! A field holds a value's distance from its column's least, in as many whole bytes as the bounds need.

use crossdock_batch::{Bounds, Integers, Values, Width, with_values};
use crossdock_keys::prefetch;

const CACHE_LINE_BYTES: usize = 64;
const WORD_BYTES: usize = size_of::<u64>();

/// The records of this many rows, and those of the next pass, fit in the first-level cache.
const PASS_ROWS: usize = 128;

#[derive(Default)]
pub(super) struct Records {
    /// Padding up to a cache line's start, the records, and a spare word so that any field can be read as a word.
    bytes: Vec<u8>,
    padding_bytes: usize,
    record_bytes: usize,
    fields: Vec<Field>,
}

#[derive(Clone, Copy)]
struct Field {
    offset: usize,
    bounds: Bounds,
}

enum Gathered {
    I32(Vec<i32>),
    I64(Vec<i64>),
}

fn field_bytes(bounds: Bounds) -> usize {
    bounds.bits().div_ceil(u8::BITS) as usize
}

impl Records {
    /// A record is padded a little if it then never straddles two cache lines.
    pub fn record_bytes(fields: &[Bounds]) -> usize {
        let bytes = fields.iter().copied().map(field_bytes).sum::<usize>().max(WORD_BYTES);
        let padded = bytes.next_power_of_two();
        if padded <= CACHE_LINE_BYTES && padded - bytes <= padded / 4 { padded } else { bytes }
    }

    pub fn with_capacity(fields: &[Bounds], rows: usize) -> Self {
        let record_bytes = Self::record_bytes(fields);
        let mut bytes = Vec::<u8>::with_capacity(CACHE_LINE_BYTES + rows * record_bytes + WORD_BYTES);
        let padding_bytes = bytes.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
        bytes.resize(padding_bytes + WORD_BYTES, 0);
        let mut end = 0;
        let fields = fields.iter().map(|&bounds| {
            let offset = end;
            end += field_bytes(bounds);
            Field { offset, bounds }
        });
        Self { bytes, padding_bytes, record_bytes, fields: fields.collect() }
    }

    /// Appends the rows of one column for each field.
    pub fn push(&mut self, columns: &[Integers]) {
        let record_bytes = self.record_bytes;
        let start = self.bytes.len() - WORD_BYTES;
        self.bytes.resize(self.bytes.len() + columns[0].len() * record_bytes, 0);
        for (field, column) in self.fields.iter().zip(columns) {
            let bytes = &mut self.bytes[start + field.offset..];
            let least = field.bounds.min;
            with_values!(column, |values| for (row, &value) in values.iter().enumerate() {
                let word = bytes[row * record_bytes..].first_chunk_mut().expect("a spare word follows");
                *word = (i64::from_le_bytes(*word) | Width::widen(value).wrapping_sub(least)).to_le_bytes();
            });
        }
    }

    /// The values that `rows` have in each of the given fields. None is null.
    pub fn gather(&self, fields: &[usize], rows: &[u32]) -> Vec<Integers> {
        if fields.is_empty() {
            return Vec::new();
        }
        let empty = |field: Field| match field.bounds.fits_i32() {
            true => (field, Gathered::I32(Vec::with_capacity(rows.len()))),
            false => (field, Gathered::I64(Vec::with_capacity(rows.len()))),
        };
        let mut columns: Vec<_> = fields.iter().map(|&field| empty(self.fields[field])).collect();
        let mut upcoming = rows.chunks(PASS_ROWS).skip(1);
        for rows in rows.chunks(PASS_ROWS) {
            self.prefetch(upcoming.next().unwrap_or_default());
            for (field, gathered) in &mut columns {
                match gathered {
                    Gathered::I32(values) => self.read(*field, rows, values),
                    Gathered::I64(values) => self.read(*field, rows, values),
                }
            }
        }
        let finish = |(field, gathered): (Field, Gathered)| {
            let values: Values = match gathered {
                Gathered::I32(values) => values.into(),
                Gathered::I64(values) => values.into(),
            };
            Integers::new(values, None, field.bounds)
        };
        columns.into_iter().map(finish).collect()
    }

    fn prefetch(&self, rows: &[u32]) {
        let last = (!CACHE_LINE_BYTES.is_multiple_of(self.record_bytes)).then_some(self.record_bytes - 1);
        for offset in (0..self.record_bytes).step_by(CACHE_LINE_BYTES).chain(last) {
            let offset = self.padding_bytes + offset;
            rows.iter().for_each(|&row| prefetch(&self.bytes, offset + row as usize * self.record_bytes));
        }
    }

    #[inline(never)]
    fn read<T: Width>(&self, field: Field, rows: &[u32], values: &mut Vec<T>) {
        let bytes = &self.bytes[self.padding_bytes + field.offset..];
        let record_bytes = self.record_bytes;
        let mask = u64::MAX.unbounded_shr(u64::BITS - field.bounds.bits()) as i64;
        values.extend(rows.iter().map(move |&row| {
            let word = bytes[row as usize * record_bytes..].first_chunk().expect("a spare word follows");
            T::truncate((i64::from_le_bytes(*word) & mask).wrapping_add(field.bounds.min))
        }));
    }
}
