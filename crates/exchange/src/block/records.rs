//! The rows of a chunk, each packed into a record of a few words.
//!
//! A chunk is far larger than a core's cache. If its columns lay apart, a block would miss the cache once for every
//! value that it picks. So each column is first turned into some integer *fields*, and a row's fields are packed
//! together while they are still in the cache. The caller chooses the *slot* at which each record is stored.
//!
//! A field keeps only the low bits of its values: as many as tell apart the chunk's least and greatest. When a value
//! needs more, all records are packed again. Fields have bits to spare, so that is rare.

use std::ops::Range;

use arrow::buffer::NullBuffer;
use crossdock_batch::{Bounds, Integers, Values, Width, with_values};
use crossdock_keys::prefetch;

use super::wire::capacity_bytes;

/// A new field can grow by this many bits before the records must be packed again.
const SPARE_BITS: u32 = 2;
/// A field that has outgrown its bits once is likely to be a clock or a counter, which goes on growing.
const SPARE_BITS_AFTER_GROWTH: u32 = 9;
/// Records are packed this many at a time, which keeps them in the nearest cache.
const STEP_ROWS: usize = 256;
/// A record is requested from memory this many rows before it is read.
const PREFETCH_ROWS: usize = 96;
/// One pass over the rows moves up to this many words of each.
const GROUP_WORDS: usize = 4;

/// One field of a batch's rows.
pub enum FieldValues {
    Constant(i64),
    Varying(Integers),
}

impl FieldValues {
    /// The bounds are measured anew. They decide where a chunk ends, and that must depend only on the values: neither
    /// on the encoding in which they came nor on what lies under a null.
    pub fn of(values: impl Into<Values>, nulls: Option<&NullBuffer>) -> Self {
        Self::Varying(Integers::measured(values, nulls.cloned()))
    }

    fn bounds(&self) -> Bounds {
        match self {
            &Self::Constant(value) => Bounds { min: value, max: value },
            Self::Varying(integers) => integers.bounds(),
        }
    }
}

#[derive(Clone, Copy)]
struct Field {
    least: i64,
    /// It is below `least` while the chunk has no rows.
    greatest: i64,
    word: usize,
    shift: u32,
    /// It is zero if all values are equal.
    width: u32,
}

impl Field {
    const UNUSED: Self = Self { least: i64::MAX, greatest: i64::MIN, word: 0, shift: 0, width: 0 };

    fn needed_width(self) -> u32 {
        u64::BITS - self.greatest.abs_diff(self.least).leading_zeros()
    }

    fn mask(self) -> u64 {
        u64::MAX.unbounded_shr(u64::BITS - self.width)
    }

    fn pack_rows(self, values: &FieldValues, rows: Range<usize>, words: &mut Words) {
        match values {
            _ if self.width == 0 => {}
            &FieldValues::Constant(value) => self.pack(&[value; STEP_ROWS], words),
            FieldValues::Varying(integers) => {
                with_values!(integers, |values| self.pack(&values[rows], words))
            }
        }
    }

    fn pack(self, values: &[impl Width], words: &mut Words) {
        let mask = self.mask();
        for (word, &value) in words.get_mut(self.word).iter_mut().zip(values) {
            *word |= (Width::widen(value) as u64 & mask) << self.shift;
        }
    }

    fn unpack(self, words: &Words, values: &mut Vec<i64>) {
        values.clear();
        match self.width {
            0 => values.resize(words.rows, self.least),
            _ => values.extend(words.get(self.word).iter().map(self.reader())),
        }
    }

    /// Only one value from `least` upward has the low bits that are stored.
    fn reader(self) -> impl Fn(&u64) -> i64 {
        let mask = self.mask();
        move |word| {
            self.least.wrapping_add_unsigned((word >> self.shift).wrapping_sub(self.least as u64) & mask)
        }
    }
}

/// Some records, transposed so that loops over a field are vectorised: all their first words, then all their second.
#[derive(Default)]
struct Words {
    words: Vec<u64>,
    rows: usize,
}

impl Words {
    /// Returns all the words, with whatever they held before.
    fn resize(&mut self, rows: usize, record_words: usize) -> &mut [u64] {
        self.rows = rows;
        let length = rows * record_words;
        if self.words.len() < length {
            self.words.reserve_exact(length - self.words.len());
            self.words.resize(length, 0);
        }
        &mut self.words[..length]
    }

    fn get(&self, word: usize) -> &[u64] {
        &self.words[word * self.rows..][..self.rows]
    }

    fn get_mut(&mut self, word: usize) -> &mut [u64] {
        &mut self.words[word * self.rows..][..self.rows]
    }

    fn scatter(&self, pool: &mut [u64], record_words: usize, slots: &[u32]) {
        for first in (0..record_words).step_by(GROUP_WORDS) {
            let scatter = [scatter::<1>, scatter::<2>, scatter::<3>, scatter::<GROUP_WORDS>];
            let scatter = scatter[(record_words - first).min(GROUP_WORDS) - 1];
            scatter(&self.words[first * self.rows..], &mut pool[first..], record_words, slots);
        }
    }

    fn gather(&mut self, pool: &[u64], record_words: usize, slots: &[u32]) {
        let words = self.resize(slots.len(), record_words);
        for first in (0..record_words).step_by(GROUP_WORDS).filter(|_| !slots.is_empty()) {
            let gather = [gather::<1>, gather::<2>, gather::<3>, gather::<GROUP_WORDS>];
            let gather = gather[(record_words - first).min(GROUP_WORDS) - 1];
            gather(&mut words[first * slots.len()..], &pool[first..], record_words, slots);
        }
    }
}

fn scatter<const N: usize>(words: &[u64], pool: &mut [u64], record_words: usize, slots: &[u32]) {
    let words: [&[u64]; N] = std::array::from_fn(|word| &words[word * slots.len()..][..slots.len()]);
    for (row, &slot) in slots.iter().enumerate() {
        pool[slot as usize * record_words..][..N].copy_from_slice(&words.map(|words| words[row]));
    }
}

fn gather<const N: usize>(words: &mut [u64], pool: &[u64], record_words: usize, slots: &[u32]) {
    let mut lists = words.chunks_exact_mut(slots.len());
    let mut words: [&mut [u64]; N] = std::array::from_fn(|_| lists.next().expect("a list for each word"));
    for (row, &slot) in slots.iter().enumerate() {
        prefetch(pool, upcoming(slots, row) * record_words);
        let record = &pool[slot as usize * record_words..][..N];
        words.iter_mut().zip(record).for_each(|(words, &word)| words[row] = word);
    }
}

/// The slot to prefetch while `row` is read.
fn upcoming(slots: &[u32], row: usize) -> usize {
    slots.get(row + PREFETCH_ROWS).map_or(0, |&slot| slot as usize)
}

pub struct Records {
    fields: Vec<Field>,
    record_words: usize,
    /// The records by slot. A slot that the caller has skipped holds zeros.
    pool: Vec<u64>,
    slots: usize,
    /// The rows being added, or those that were picked last.
    words: Words,
}

impl Records {
    pub fn new(fields: usize) -> Self {
        let fields = vec![Field::UNUSED; fields];
        Self { fields, record_words: 0, pool: Vec::new(), slots: 0, words: Words::default() }
    }

    /// Stores one row at each of `slots`.
    pub fn add(&mut self, values: &[FieldValues], slots: &[u32]) {
        let widened = self.fields.iter().zip(values).map(|(field, values)| {
            let Bounds { min, max } = values.bounds();
            Field { least: field.least.min(min), greatest: field.greatest.max(max), ..*field }
        });
        let mut fields: Vec<Field> = widened.collect();
        if fields.iter().any(|field| field.needed_width() > field.width) {
            let record_words = lay_out(&mut fields, self.record_words);
            self.repack(&fields, record_words);
        }
        self.fields = fields;

        self.slots = self.slots.max(slots.iter().fold(0, |end, &slot| end.max(slot + 1)) as usize);
        self.grow_pool();
        for (slots, first) in slots.chunks(STEP_ROWS).zip((0..).step_by(STEP_ROWS)) {
            // The slots reach the cache while the records are being packed.
            self.prefetch(slots);
            self.words.resize(slots.len(), self.record_words).fill(0);
            for (field, values) in self.fields.iter().zip(values) {
                field.pack_rows(values, first..first + slots.len(), &mut self.words);
            }
            self.words.scatter(&mut self.pool, self.record_words, slots);
        }
    }

    /// Makes room for `slots` records of the present size, but in no more than `most_bytes`.
    pub fn reserve(&mut self, slots: usize, most_bytes: usize) {
        let words = (slots * self.record_words).min(most_bytes / size_of::<u64>());
        self.pool.reserve_exact(words.saturating_sub(self.pool.len()));
    }

    fn grow_pool(&mut self) {
        self.pool.resize(self.slots * self.record_words, 0);
    }

    /// Records never shrink, so working from the last to the first overwrites none that has yet to move.
    fn repack(&mut self, fields: &[Field], record_words: usize) {
        let old_record_words = std::mem::replace(&mut self.record_words, record_words);
        self.grow_pool();
        let mut old_words = Words::default();
        let mut values = Vec::new();
        for start in (0..self.slots).step_by(STEP_ROWS).rev() {
            let slots = Vec::from_iter(start as u32..self.slots.min(start + STEP_ROWS) as u32);
            old_words.gather(&self.pool, old_record_words, &slots);
            self.words.resize(slots.len(), record_words).fill(0);
            for (old, new) in self.fields.iter().zip(fields).filter(|(_, new)| new.width > 0) {
                old.unpack(&old_words, &mut values);
                new.pack(&values, &mut self.words);
            }
            self.words.scatter(&mut self.pool, record_words, &slots);
        }
    }

    /// Reads one field of the given records, which also brings them into the cache.
    pub fn read(&self, field: usize, slots: &[u32], values: &mut Vec<i64>) {
        let field = self.fields[field];
        values.clear();
        if field.width == 0 {
            return values.resize(slots.len(), field.least);
        }
        self.prefetch(&slots[..slots.len().min(PREFETCH_ROWS)]);
        let pool = &self.pool[field.word..];
        let record_words = self.record_words;
        let value_in = field.reader();
        values.extend(slots.iter().enumerate().map(move |(row, &slot)| {
            prefetch(pool, upcoming(slots, row) * record_words);
            value_in(&pool[slot as usize * record_words])
        }));
    }

    fn prefetch(&self, slots: &[u32]) {
        slots.iter().for_each(|&slot| prefetch(&self.pool, slot as usize * self.record_words));
    }

    /// Fetches the rows of a block.
    pub fn pick(&mut self, slots: &[u32]) -> Picked<'_> {
        self.prefetch(&slots[..slots.len().min(PREFETCH_ROWS)]);
        self.words.gather(&self.pool, self.record_words, slots);
        Picked { fields: &self.fields, words: &self.words }
    }

    /// Forgets the rows. The next chunk is likely to be similar, so it starts with the same buffers and widths.
    pub fn clear(&mut self) {
        for field in &mut self.fields {
            *field = Field { least: i64::MAX, greatest: i64::MIN, ..*field };
        }
        self.pool.clear();
        self.slots = 0;
    }

    pub fn staged_bytes(&self) -> usize {
        size_of_val(&self.pool[..])
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.pool) + capacity_bytes(&self.words.words)
    }
}

/// Gives each field a place, widest first, in the first word that has room. Returns the number of words.
fn lay_out(fields: &mut [Field], min_words: usize) -> usize {
    for field in fields.iter_mut() {
        let needed = field.needed_width();
        field.width = u64::BITS.min(match field.width {
            0 if needed == 0 => 0,
            0 => needed + SPARE_BITS,
            width if needed > width => needed + SPARE_BITS_AFTER_GROWTH,
            width => width,
        });
    }
    let mut stored: Vec<&mut Field> = fields.iter_mut().filter(|field| field.width > 0).collect();
    stored.sort_by_key(|field| std::cmp::Reverse(field.width));
    let mut used_bits = vec![0; min_words];
    for field in stored {
        let with_room = used_bits.iter().position(|used| used + field.width <= u64::BITS);
        field.word = with_room.unwrap_or(used_bits.len());
        if with_room.is_none() {
            used_bits.push(0);
        }
        field.shift = used_bits[field.word];
        used_bits[field.word] += field.width;
    }
    used_bits.len()
}

/// Some fields of a block's rows.
#[derive(Clone, Copy)]
pub struct Picked<'a> {
    fields: &'a [Field],
    words: &'a Words,
}

impl Picked<'_> {
    /// Takes away the first `count` fields.
    pub fn split_off(&mut self, count: usize) -> Self {
        let (fields, rest) = self.fields.split_at(count);
        self.fields = rest;
        Self { fields, words: self.words }
    }

    /// The field's value, if it is the same throughout the chunk.
    pub fn constant(self, field: usize) -> Option<i64> {
        let field = self.fields[field];
        (field.least == field.greatest).then_some(field.least)
    }

    /// Replaces `values` by those of the field.
    pub fn read(self, field: usize, values: &mut Vec<i64>) {
        self.fields[field].unpack(self.words, values);
    }
}
