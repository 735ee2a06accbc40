//! Finds the build rows that have a key.
//!
//! A lookup gives the first such row. If any key repeats, the rows of each key are also listed side
//! by side, so that a key with a million rows is read in order rather than along a chain.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, DynComparator, MAX_INLINE_VIEW_LEN, StringViewArray, make_comparator,
};
use arrow::compute::SortOptions;
use crossdock_keys::{hash_columns, normalize, prefetch};
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use super::shape::matchable;
use super::slots::{NO_ROW, Slots};
use super::words::{NO_WORD, Packing, hash_word};
use crate::gather::{PREFETCH_DISTANCE, prefetched};

const SEED: u64 = 0x6a09_e667_f3bc_c908;

/// A direct table this small is worth having however few its rows.
const SMALL_TABLE_WORDS: u64 = 1 << 14;

const TABLE_BYTES_PER_ROW: usize = Slots::BYTES_PER_ROW + size_of::<u64>();

/// A clone shares the table and the groups.
#[derive(Clone)]
pub(crate) struct Index {
    table: Arc<Table>,
    /// `None` if no key repeats.
    pub(super) groups: Option<Arc<Groups>>,
    // Buffers for a lookup.
    words: Vec<u64>,
    hashes: Vec<u64>,
}

enum Table {
    /// Integer keys in a narrow range, or no keys at all: the word is the place. The last place
    /// stays empty, for keys that have no word.
    Direct { packing: Packing, rows: Vec<u32> },
    /// Integer keys in a wide range.
    Words { packing: Packing, words: Vec<u64>, slots: Slots },
    /// Any keys. They are held normalised.
    Columns { keys: Vec<ArrayRef>, slots: Slots },
}

#[derive(Clone)]
pub(super) struct Groups {
    /// For the first row of each key, where in `members` that key's rows are.
    pub spans: Vec<Range<u32>>,
    pub members: Vec<u32>,
}

/// The probe rows that found their key, in order, and the first build row for each.
#[derive(Default)]
pub(super) struct Hits {
    pub probe: Vec<u32>,
    pub first: Vec<u32>,
}

impl Index {
    /// The table, a span and a member of the groups, and the row's first row while those are made.
    pub const MAX_BYTES_PER_ROW: usize = TABLE_BYTES_PER_ROW + size_of::<Range<u32>>() + 2 * size_of::<u32>();

    pub fn new(keys: &[ArrayRef], nulls_match: &[bool], rows: usize, resources: &Resources) -> Result<Self> {
        let mut table = Table::new(keys, nulls_match, rows);
        let mut firsts = Vec::with_capacity(rows);
        for start in (0..rows).step_by(BATCH_ROWS) {
            resources.check()?;
            let count = BATCH_ROWS.min(rows - start);
            let keys: Vec<_> = keys.iter().map(|key| key.slice(start, count)).collect();
            table.insert(&keys, nulls_match, start as u32..(start + count) as u32, &mut firsts)?;
        }
        let repeats = firsts.iter().zip(0..).any(|(&first, row)| first != row && first != NO_ROW);
        let groups = repeats.then(|| Groups::new(&firsts, resources).map(Arc::new)).transpose()?;
        Ok(Self { table: Arc::new(table), groups, words: Vec::new(), hashes: Vec::new() })
    }

    pub fn memory_bytes(&self) -> usize {
        let table = match &*self.table {
            Table::Direct { rows, .. } => size_of_val(rows.as_slice()),
            Table::Words { words, slots, .. } => size_of_val(words.as_slice()) + slots.memory_bytes(),
            Table::Columns { keys, slots } => keys[0].len() * size_of::<f64>() + slots.memory_bytes(),
        };
        let groups =
            self.groups.as_ref().map(|groups| size_of_val(&*groups.spans) + size_of_val(&*groups.members));
        table + groups.unwrap_or(0)
    }

    /// The rows of each key, for at least those keys that have several.
    pub fn repeated_keys(&self) -> impl Iterator<Item = &[u32]> {
        self.groups.iter().flat_map(|groups| (0..groups.spans.len() as u32).map(|first| groups.of(first)))
    }

    /// The first build row with each row's key, or `NO_ROW`.
    pub fn find(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let Self { words: wanted, hashes, .. } = self;
        Ok(match &*self.table {
            Table::Direct { packing, rows: places } => {
                packing.pack(keys, rows, wanted);
                prefetched(wanted, |word| (places, (word as usize).min(places.len() - 1)))
            }
            Table::Words { packing, words, slots } => {
                packing.pack(keys, rows, wanted);
                hashes.clear();
                hashes.extend(wanted.iter().map(|&word| hash_word(word)));
                let ask_for = |rows: &[u32]| rows.iter().for_each(|&row| prefetch(words, row as usize));
                slots.find(hashes, ask_for, |position, row| wanted[position] == words[row as usize])
            }
            Table::Columns { keys: held, slots } => {
                hash_columns(keys, SEED, hashes)?;
                let equality = Equality::new(keys, held)?;
                slots.find(
                    hashes,
                    |rows| equality.prefetch(rows),
                    |position, row| equality.holds(position, row),
                )
            }
        })
    }
}

impl Table {
    /// An empty table: a direct one, if that takes no more memory than a hash table would.
    fn new(keys: &[ArrayRef], nulls_match: &[bool], rows: usize) -> Self {
        let most_places = SMALL_TABLE_WORDS.max((rows * TABLE_BYTES_PER_ROW / size_of::<u32>()) as u64);
        match Packing::new(keys, nulls_match) {
            Some(packing) if packing.words <= most_places => {
                Self::Direct { rows: vec![NO_ROW; packing.words as usize + 1], packing }
            }
            Some(packing) => {
                Self::Words { packing, words: Vec::with_capacity(rows), slots: Slots::new(rows) }
            }
            None => Self::Columns { keys: keys.iter().map(normalize).collect(), slots: Slots::new(rows) },
        }
    }

    /// Adds each row's first row to `firsts`. A row that can match nothing is left out of the
    /// table, so a lookup need not treat nulls specially.
    fn insert(
        &mut self,
        keys: &[ArrayRef],
        nulls_match: &[bool],
        rows: Range<u32>,
        firsts: &mut Vec<u32>,
    ) -> Result<()> {
        let (mut packed, mut hashes) = (Vec::new(), Vec::new());
        match self {
            Self::Direct { packing, rows: places } => {
                packing.pack(keys, rows.len(), &mut packed);
                firsts.extend(packed.iter().zip(rows).enumerate().map(|(position, (&word, row))| {
                    prefetch(
                        places,
                        packed.get(position + PREFETCH_DISTANCE).map_or(0, |&ahead| ahead as usize),
                    );
                    places.get_mut(word as usize).map_or(NO_ROW, |first| {
                        *first = row.min(*first);
                        *first
                    })
                }));
            }
            Self::Words { packing, words, slots } => {
                packing.pack(keys, rows.len(), &mut packed);
                words.extend_from_slice(&packed);
                hashes.extend(packed.iter().map(|&word| hash_word(word)));
                firsts.extend(packed.iter().zip(rows).enumerate().map(|(position, (&word, row))| {
                    slots.expect(hashes.get(position + PREFETCH_DISTANCE));
                    match word {
                        NO_WORD => NO_ROW,
                        _ => slots.insert(hashes[position], row, |other| words[other as usize] == word),
                    }
                }));
            }
            Self::Columns { keys: held, slots } => {
                hash_columns(keys, SEED, &mut hashes)?;
                let equality = Equality::new(keys, held)?;
                let nulls = matchable(keys, nulls_match);
                firsts.extend(hashes.iter().zip(rows).enumerate().map(|(position, (&hash, row))| {
                    slots.expect(hashes.get(position + PREFETCH_DISTANCE));
                    if nulls.as_ref().is_some_and(|nulls| nulls.is_null(position)) {
                        return NO_ROW;
                    }
                    slots.insert(hash, row, |other| equality.holds(position, other))
                }));
            }
        }
        Ok(())
    }
}

/// Compares the keys of a batch with the build side's. Null equals null.
struct Equality(Vec<KeyEquality>);

enum KeyEquality {
    Text { probed: Box<StringViewArray>, held: Box<StringViewArray> },
    Other(DynComparator),
}

impl Equality {
    fn new(keys: &[ArrayRef], held: &[ArrayRef]) -> Result<Self> {
        let of_key = |(key, held): (&ArrayRef, &ArrayRef)| match key.as_string_view_opt() {
            Some(text) => Ok(KeyEquality::Text {
                probed: text.clone().into(),
                held: held.as_string_view().clone().into(),
            }),
            None => make_comparator(&normalize(key), held, SortOptions::default()).map(KeyEquality::Other),
        };
        Ok(Self(keys.iter().zip(held).map(of_key).collect::<Result<_, _>>()?))
    }

    /// Asks for the text of build rows that are about to be compared: first their views, then their bytes.
    fn prefetch(&self, rows: &[u32]) {
        for key in &self.0 {
            let KeyEquality::Text { held, .. } = key else { continue };
            rows.iter().for_each(|&row| prefetch(held.views(), row as usize));
            for &view in rows.iter().filter_map(|&row| held.views().get(row as usize)) {
                if view as u32 > MAX_INLINE_VIEW_LEN
                    && let Some(buffer) = held.data_buffers().get((view >> 64) as u32 as usize)
                {
                    prefetch(buffer, (view >> 96) as usize);
                    prefetch(buffer, (view >> 96) as usize + (view as u32 as usize - 1).min(64));
                }
            }
        }
    }

    #[inline]
    fn holds(&self, position: usize, row: u32) -> bool {
        let row = row as usize;
        self.0.iter().all(|key| match key {
            KeyEquality::Text { probed, held } if probed.is_null(position) || held.is_null(row) => {
                probed.is_null(position) && held.is_null(row)
            }
            KeyEquality::Text { probed, held } => match probed.views()[position] {
                view if view as u32 <= MAX_INLINE_VIEW_LEN => view == held.views()[row],
                _ => probed.value(position) == held.value(row),
            },
            KeyEquality::Other(compare) => compare(position, row).is_eq(),
        })
    }
}

impl Groups {
    /// A counting sort of the rows by their first rows.
    fn new(firsts: &[u32], resources: &Resources) -> Result<Self> {
        let mut spans = vec![0..0; firsts.len()];
        for chunk in firsts.chunks(BATCH_ROWS) {
            resources.check()?;
            chunk.iter().filter(|&&first| first != NO_ROW).for_each(|&first| spans[first as usize].end += 1);
        }
        let mut total = 0;
        for span in &mut spans {
            total += std::mem::replace(span, total..total).end;
        }
        let mut members = vec![0; total as usize];
        for (chunk, start) in firsts.chunks(BATCH_ROWS).zip((0..).step_by(BATCH_ROWS)) {
            resources.check()?;
            for (&first, row) in chunk.iter().zip(start..).filter(|&(&first, _)| first != NO_ROW) {
                let span = &mut spans[first as usize];
                members[span.end as usize] = row;
                span.end += 1;
            }
        }
        Ok(Self { spans, members })
    }

    pub fn of(&self, first: u32) -> &[u32] {
        let span = &self.spans[first as usize];
        &self.members[span.start as usize..span.end as usize]
    }
}

impl Hits {
    pub fn among(found: &[u32]) -> Self {
        let (mut probe, mut first) = (vec![0; found.len()], vec![0; found.len()]);
        let mut count = 0;
        for (position, &row) in found.iter().enumerate() {
            (probe[count], first[count]) = (position as u32, row);
            count += usize::from(row != NO_ROW);
        }
        probe.truncate(count);
        first.truncate(count);
        Self { probe, first }
    }
}
