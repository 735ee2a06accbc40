//! The rows of a chunk, each packed into a record of a few words.
//!
//! A chunk is far larger than a core's cache. If its columns lay apart, a block would miss the cache once for every
//! value that it picks. So each column is first turned into some integer *fields*, and a row's fields are packed
//! together while they are still in the cache. The caller chooses the *slot* at which each record is stored.
//!
//! A field keeps only the low bits of its values: as many as tell apart the chunk's least and greatest. When a value
//! needs more, all records are packed again. Fields have bits to spare, so that is rare.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use crossdock_batch::records::{Field, Transposed};
use crossdock_batch::{Bounds, Values, prefetch, update_values};

use super::wire::capacity_bytes;

/// A new field can grow by this many bits before the records must be packed again.
const SPARE_BITS: u32 = 2;
/// A field that has outgrown its bits once is likely to be a clock or a counter, which goes on growing.
const SPARE_BITS_AFTER_GROWTH: u32 = 9;
/// A counter takes at least this many bits after one batch.
const MIN_COUNTER_BITS: u32 = 12;
/// Records are packed this many at a time, which keeps them in the nearest cache.
const STEP_ROWS: usize = 256;
/// A record is requested from memory this many rows before it is read.
const PREFETCH_ROWS: usize = 96;
/// These are the bounds of a field while the chunk has no rows.
const NO_BOUNDS: Bounds = Bounds { min: i64::MAX, max: i64::MIN };

/// One field of a batch's rows.
pub enum FieldValues {
    Constant(i64),
    /// Zeros and ones.
    Flags(BooleanBuffer),
    /// The bounds need not hold under nulls, which are then stored as some other number.
    Varying(Values, Bounds),
}

impl FieldValues {
    /// The bounds are measured anew. They decide where a chunk ends, and that must depend only on the values: neither
    /// on the encoding in which they came nor on what lies under a null.
    pub fn of(values: impl Into<Values>, nulls: Option<&NullBuffer>) -> Self {
        let values = values.into();
        let bounds = match &values {
            Values::I32(values) => Bounds::of_valid(values, nulls),
            Values::I64(values) => Bounds::of_valid(values, nulls),
        };
        Self::Varying(values, bounds.unwrap_or_default())
    }

    fn bounds(&self) -> Bounds {
        match self {
            &Self::Constant(value) => Bounds { min: value, max: value },
            Self::Flags(flags) => {
                let ones = flags.count_set_bits();
                Bounds { min: (ones == flags.len()).into(), max: (ones > 0).into() }
            }
            &Self::Varying(_, bounds) => bounds,
        }
    }

    fn pack(&self, field: Field, first_row: usize, records: &mut Transposed) {
        match self {
            _ if field.width == 0 => {}
            &Self::Constant(value) => records.pack(field, &[value; STEP_ROWS]),
            Self::Flags(flags) => records.pack_flags(field, flags, first_row),
            Self::Varying(Values::I32(values), _) => records.pack(field, &values[first_row..]),
            Self::Varying(Values::I64(values), _) => records.pack(field, &values[first_row..]),
        }
    }
}

/// What a field has had to hold.
#[derive(Clone)]
struct Usage {
    /// These cover the present chunk.
    bounds: Bounds,
    /// Whether the values have ever outgrown the field.
    has_grown: bool,
}

pub struct Records {
    fields: Vec<Field>,
    usages: Vec<Usage>,
    record_words: usize,
    /// The records by slot. A slot that the caller has skipped holds anything. The pool is never shortened, so that it
    /// is not zeroed again for each chunk.
    pool: Vec<u64>,
    slots: usize,
    /// The rows being added, or those that were picked last.
    transposed: Transposed,
}

impl Records {
    pub fn new(fields: usize) -> Self {
        Self {
            fields: vec![Field::default(); fields],
            usages: vec![Usage { bounds: NO_BOUNDS, has_grown: false }; fields],
            record_words: 0,
            pool: Vec::new(),
            slots: 0,
            transposed: Transposed::default(),
        }
    }

    /// Stores one row at each of `slots`.
    pub fn add(&mut self, values: &[FieldValues], slots: &[u32]) {
        self.widen_for(values);
        self.slots = self.slots.max(slots.iter().fold(0, |end, &slot| end.max(slot + 1)) as usize);
        self.grow_pool();
        for (slots, first) in slots.chunks(STEP_ROWS).zip((0..).step_by(STEP_ROWS)) {
            // The slots reach the cache while the records are being packed.
            self.prefetch(slots);
            self.transposed.reset(slots.len(), self.record_words);
            for (&field, values) in self.fields.iter().zip(values) {
                values.pack(field, first, &mut self.transposed);
            }
            self.transposed.scatter(&mut self.pool, slots);
        }
    }

    fn widen_for(&mut self, values: &[FieldValues]) {
        let mut all_fit = true;
        for ((field, usage), values) in self.fields.iter().zip(&mut self.usages).zip(values) {
            usage.bounds = usage.bounds.union(values.bounds());
            if usage.bounds.bits() > field.width {
                usage.has_grown |= field.width > 0;
                all_fit = false;
            }
        }
        if !all_fit {
            let (fields, record_words) = self.choose_layout();
            self.repack(&fields, record_words);
            self.fields = fields;
        }
        self.fields.iter_mut().zip(&self.usages).for_each(|(field, usage)| field.least = usage.bounds.min);
    }

    /// Any field that could be a clock or a counter gets its room to grow at once, if the records are no longer for it.
    fn choose_layout(&self) -> (Vec<Field>, usize) {
        let tight = self.layout(|usage| usage.has_grown);
        let roomy = self.layout(|usage| usage.has_grown || usage.bounds.bits() >= MIN_COUNTER_BITS);
        std::cmp::min_by_key(roomy, tight, |&(_, record_words)| record_words)
    }

    fn layout(&self, may_grow: impl Fn(&Usage) -> bool) -> (Vec<Field>, usize) {
        let field_for = |usage: &Usage| {
            let width = match usage.bounds.bits() {
                0 => 0,
                bits if may_grow(usage) => bits + SPARE_BITS_AFTER_GROWTH,
                bits => bits + SPARE_BITS,
            };
            Field::new(usage.bounds.min, width.min(u64::BITS))
        };
        let mut fields: Vec<_> = self.usages.iter().map(field_for).collect();
        let record_words = Field::lay_out(&mut fields, self.record_words);
        (fields, record_words)
    }

    /// Makes room for `slots` records of the present size, but in no more than `most_bytes`.
    pub fn reserve(&mut self, slots: usize, most_bytes: usize) {
        let words = (slots * self.record_words).min(most_bytes / size_of::<u64>());
        self.pool.reserve_exact(words.saturating_sub(self.pool.len()));
    }

    fn grow_pool(&mut self) {
        self.pool.resize(self.pool.len().max(self.slots * self.record_words), 0);
    }

    /// Records never shrink, so working from the last to the first overwrites none that has yet to move.
    fn repack(&mut self, fields: &[Field], record_words: usize) {
        let old_record_words = std::mem::replace(&mut self.record_words, record_words);
        self.grow_pool();
        let mut old_records = Transposed::default();
        let mut values = Vec::<i64>::new();
        for start in (0..self.slots).step_by(STEP_ROWS).rev() {
            let slots = Vec::from_iter(start as u32..self.slots.min(start + STEP_ROWS) as u32);
            old_records.gather(&self.pool, old_record_words, &slots, &[]);
            self.transposed.reset(slots.len(), record_words);
            for (&old, &new) in self.fields.iter().zip(fields).filter(|(_, new)| new.width > 0) {
                values.clear();
                old_records.unpack(old, &mut values);
                self.transposed.pack(new, &values);
            }
            self.transposed.scatter(&mut self.pool, &slots);
        }
    }

    /// Reads one field of the given records, which also brings them into the cache.
    pub fn read(&self, field: usize, slots: &[u32], values: &mut Vec<i64>) {
        let field = self.fields[field];
        values.clear();
        if field.width == 0 {
            return values.resize(slots.len(), field.least);
        }
        let upcoming = self.start_prefetching(slots);
        let pool = &self.pool[field.word()..];
        let record_words = self.record_words;
        let word_at = move |&slot: &u32| pool[slot as usize * record_words] as i64;
        values.extend(slots.iter().zip(upcoming).map(move |(slot, &upcoming)| {
            prefetch(pool, upcoming as usize * record_words);
            word_at(slot)
        }));
        values.extend(slots[upcoming.len()..].iter().map(word_at));
        update_values(values, move |word| field.value_in(word as u64));
    }

    /// Prefetches the first few slots, and returns the others.
    fn start_prefetching<'a>(&self, slots: &'a [u32]) -> &'a [u32] {
        let (first, others) = slots.split_at(slots.len().min(PREFETCH_ROWS));
        self.prefetch(first);
        others
    }

    fn prefetch(&self, slots: &[u32]) {
        slots.iter().for_each(|&slot| prefetch(&self.pool, slot as usize * self.record_words));
    }

    /// Fetches the rows of a block.
    pub fn pick(&mut self, slots: &[u32]) -> Picked<'_> {
        let upcoming = self.start_prefetching(slots);
        self.transposed.gather(&self.pool, self.record_words, slots, upcoming);
        Picked { records: self, first_field: 0, rows: slots.len() }
    }

    /// Forgets the rows. The next chunk is likely to be similar, so it starts with the same buffers and widths.
    pub fn clear(&mut self) {
        self.usages.iter_mut().for_each(|usage| usage.bounds = NO_BOUNDS);
        self.slots = 0;
    }

    pub fn staged_bytes(&self) -> usize {
        self.slots * self.record_words * size_of::<u64>()
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.pool) + self.transposed.memory_bytes()
    }
}

/// Some fields of a block's rows.
#[derive(Clone, Copy)]
pub struct Picked<'a> {
    records: &'a Records,
    first_field: usize,
    rows: usize,
}

impl Picked<'_> {
    /// Takes away the first `count` fields.
    pub fn split_off(&mut self, count: usize) -> Self {
        let first = *self;
        self.first_field += count;
        first
    }

    /// The field's value, if it is the same throughout the chunk.
    pub fn constant(self, field: usize) -> Option<i64> {
        let Bounds { min, max } = self.records.usages[self.first_field + field].bounds;
        (min == max).then_some(min)
    }

    /// Replaces `values` by those of the field.
    pub fn read(self, field: usize, values: &mut Vec<i64>) {
        values.clear();
        self.records.transposed.unpack(self.records.fields[self.first_field + field], values);
    }

    /// Reads a field of zeros and ones.
    pub fn flags_unless_all_set(self, field: usize) -> Option<BooleanBuffer> {
        let flags = match self.constant(field) {
            Some(0) => BooleanBuffer::new_unset(self.rows),
            Some(_) => return None,
            None => self.records.transposed.unpack_flags(self.records.fields[self.first_field + field]),
        };
        (flags.count_set_bits() < self.rows).then_some(flags)
    }
}
