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
use crossdock_batch::{Column, Runs, Uuids, flags_of, flatten_all, set_rows, take_values};
use crossdock_keys::{hash_columns, normalize, prefetch, same_bytes};
use crossdock_plan::BATCH_ROWS;
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use super::shape::matchable;
use super::words::{NO_WORD, Packing};
use crate::buckets::{Buckets, PASS_ROWS, hash_words, wrong_guesses};
use crate::gather::{PREFETCH_DISTANCE, prefetched};

pub(super) const NO_ROW: u32 = u32::MAX;

const SEED: u64 = 0x6a09_e667_f3bc_c908;

/// A direct table this small is worth having however few its rows.
const SMALL_TABLE_WORDS: u64 = 1 << 14;

const TABLE_BYTES_PER_ROW: usize = Buckets::BYTES_PER_KEY + size_of::<u64>();

/// A clone shares the table and the groups.
#[derive(Clone)]
pub(crate) struct Index {
    table: Arc<Table>,
    /// `None` if no key repeats.
    pub(super) groups: Option<Arc<Groups>>,
    /// Any row that is in the table.
    fallback: Option<u32>,
    // Buffers for a lookup.
    words: Vec<u64>,
    hashes: Vec<u64>,
}

enum Table {
    /// Integer keys in a narrow range, or no keys at all: the word is the place. The last place
    /// stays empty, for keys that have no word.
    Direct { packing: Packing, rows: Vec<u32> },
    /// Integer keys in a wide range.
    Words { packing: Packing, words: Vec<u64>, buckets: Buckets },
    /// One key of UUIDs, under which nulls match nothing.
    Uuids { held: Uuids, buckets: Buckets },
    /// Any keys. They are held normalised.
    Columns { keys: Vec<ArrayRef>, buckets: Buckets },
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

    pub fn new(keys: &[Column], nulls_match: &[bool], rows: usize, resources: &Resources) -> Result<Self> {
        let mut table = Table::new(keys, nulls_match, rows)?;
        let mut firsts = Vec::with_capacity(rows);
        for start in (0..rows).step_by(BATCH_ROWS) {
            resources.check()?;
            let count = BATCH_ROWS.min(rows - start);
            let keys: Vec<_> = keys.iter().map(|key| key.slice(start, count)).collect();
            table.insert(&keys, nulls_match, start as u32..(start + count) as u32, &mut firsts)?;
        }
        let repeats = firsts.iter().zip(0..).any(|(&first, row)| first != row && first != NO_ROW);
        let groups = repeats.then(|| Groups::new(&firsts, resources).map(Arc::new)).transpose()?;
        let fallback = firsts.into_iter().find(|&first| first != NO_ROW);
        Ok(Self { table: Arc::new(table), groups, fallback, words: Vec::new(), hashes: Vec::new() })
    }

    pub fn memory_bytes(&self) -> usize {
        let table = match &*self.table {
            Table::Direct { rows, .. } => size_of_val(rows.as_slice()),
            Table::Words { words, buckets, .. } => size_of_val(words.as_slice()) + buckets.memory_bytes(),
            Table::Uuids { buckets, .. } => buckets.memory_bytes(),
            Table::Columns { keys, buckets } => keys[0].len() * size_of::<f64>() + buckets.memory_bytes(),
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
    pub fn find(&mut self, keys: &[Column], rows: usize) -> Result<Vec<u32>> {
        if let [Column::Dictionary(key)] = keys
            && let entries = key.entries().column()
            && entries.len() <= rows / 2
            && key.nulls().is_none()
        {
            return Ok(take_values(&self.find(std::slice::from_ref(entries), entries.len())?, key.codes()));
        }
        let Some(runs) = Runs::of(keys) else { return self.find_each(keys, rows) };
        let keys = runs.collapse(keys)?;
        Ok(runs.expand(&self.find_each(&keys, keys[0].len())?))
    }

    fn find_each(&mut self, keys: &[Column], rows: usize) -> Result<Vec<u32>> {
        let Some(fallback) = self.fallback else { return Ok(vec![NO_ROW; rows]) };
        Ok(match &*self.table {
            Table::Direct { packing, rows: places } => {
                packing.pack(keys, rows, &mut self.words)?;
                prefetched(&self.words, |word| (places, (word as usize).min(places.len() - 1)))
            }
            Table::Words { packing, words, buckets } => {
                packing.pack(keys, rows, &mut self.words)?;
                find_words(buckets, words, &self.words, fallback)
            }
            Table::Uuids { held, buckets } => {
                let wanted = as_uuids(&keys[0], held.ten())?;
                let mut found = find_words(buckets, held.values(), wanted.values(), fallback);
                if let Some(nulls) = wanted.nulls() {
                    (!nulls.inner()).set_indices().for_each(|row| found[row] = NO_ROW);
                }
                found
            }
            Table::Columns { keys: held, buckets } => {
                let keys = flatten_all(keys)?;
                hash_columns(&keys, SEED, &mut self.hashes)?;
                find_hashed(buckets, &Equality::new(&keys, held)?, &self.hashes, fallback)
            }
        })
    }
}

/// A string that is no UUID with this letter for ten, and so is not on the build side, becomes a null.
fn as_uuids(key: &Column, ten: u8) -> Result<Uuids> {
    let strings = match key.without_dictionary()? {
        Column::Uuids(uuids) if uuids.ten() == ten => return Ok(uuids),
        other => other.flatten()?,
    };
    let strings = strings.as_string_view();
    Ok(Uuids::under(ten, strings).unwrap_or_else(|| {
        let parse = |string: Option<&str>| Uuids::parse([Some(string?.as_bytes())].into_iter(), ten)?.pop();
        let parsed: Vec<_> = strings.iter().map(parse).collect();
        let values: Vec<_> = parsed.iter().map(|value| value.unwrap_or(0)).collect();
        Uuids::new(ten, values, Some(parsed.iter().map(Option::is_some).collect()))
    }))
}

/// A key is one or two words.
#[inline(always)]
fn hash_key<Key: Copy + Into<u128>>(key: Key) -> u64 {
    let words = [key.into() as u64, (key.into() >> u64::BITS) as u64];
    hash_words(&words[..size_of::<Key>() / size_of::<u64>()])
}

#[inline(never)]
fn find_words<Key: Copy + Eq + Into<u128>>(
    buckets: &Buckets,
    held: &[Key],
    wanted: &[Key],
    fallback: u32,
) -> Vec<u32> {
    let mut found = vec![0; wanted.len()];
    let mut hashes = [0; PASS_ROWS];
    let last = held.len() - 1;
    for (wanted, found) in wanted.chunks(PASS_ROWS).zip(found.chunks_mut(PASS_ROWS)) {
        for (hash, &word) in hashes.iter_mut().zip(wanted) {
            *hash = hash_key(word);
            buckets.prefetch(*hash);
        }
        buckets.guess(&hashes, found, NO_ROW, fallback, |row| prefetch(held, (row as usize).min(last)));
        correct_guesses(buckets, &hashes, found, |position, row| {
            (row == NO_ROW) | (wanted[position] == held[(row as usize).min(last)])
        });
    }
    found
}

fn find_hashed(buckets: &Buckets, equality: &Equality, hashes: &[u64], fallback: u32) -> Vec<u32> {
    let mut found = vec![0; hashes.len()];
    for (found, first) in found.chunks_mut(PASS_ROWS).zip((0..).step_by(PASS_ROWS)) {
        let hashes = &hashes[first..][..found.len()];
        hashes.iter().for_each(|&hash| buckets.prefetch(hash));
        buckets.guess(hashes, found, NO_ROW, fallback, |_| ());
        equality.prefetch(found);
        correct_guesses(buckets, hashes, found, |position, row| {
            row == NO_ROW || equality.holds(first + position, row)
        });
    }
    found
}

/// `has_key` must hold for `NO_ROW`, which is only guessed when it is right.
#[inline(always)]
fn correct_guesses(
    buckets: &Buckets,
    hashes: &[u64],
    rows: &mut [u32],
    has_key: impl Fn(usize, u32) -> bool,
) {
    wrong_guesses(rows, &has_key).for_each(|position| {
        rows[position] = buckets.find(hashes[position], |row| has_key(position, row)).unwrap_or(NO_ROW);
    });
}

impl Table {
    /// An empty table: a direct one, if that takes no more memory than a hash table would.
    fn new(keys: &[Column], nulls_match: &[bool], rows: usize) -> Result<Self> {
        let most_places = SMALL_TABLE_WORDS.max((rows * TABLE_BYTES_PER_ROW / size_of::<u32>()) as u64);
        Ok(match Packing::new(keys, nulls_match) {
            Some(packing) if packing.words <= most_places => {
                Self::Direct { rows: vec![NO_ROW; packing.words as usize + 1], packing }
            }
            Some(packing) => {
                Self::Words { packing, words: Vec::with_capacity(rows), buckets: Buckets::new(rows) }
            }
            None if let ([Column::Uuids(held)], [false]) = (keys, nulls_match) => {
                Self::Uuids { held: held.clone(), buckets: Buckets::new(rows) }
            }
            None => Self::Columns {
                keys: flatten_all(keys)?.iter().map(normalize).collect(),
                buckets: Buckets::new(rows),
            },
        })
    }

    /// Adds each row's first row to `firsts`. A row that can match nothing is left out of the
    /// table, so a lookup need not treat nulls specially.
    fn insert(
        &mut self,
        keys: &[Column],
        nulls_match: &[bool],
        rows: Range<u32>,
        firsts: &mut Vec<u32>,
    ) -> Result<()> {
        let (mut packed, mut hashes) = (Vec::new(), Vec::new());
        match self {
            Self::Direct { packing, rows: places } => {
                packing.pack(keys, rows.len(), &mut packed)?;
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
            Self::Words { packing, words, buckets } => {
                packing.pack(keys, rows.len(), &mut packed)?;
                words.extend_from_slice(&packed);
                hashes.extend(packed.iter().map(|&word| hash_key(word)));
                let has_key = |position: usize, row: u32| packed[position] == words[row as usize];
                insert_hashed(
                    buckets,
                    &hashes,
                    rows,
                    firsts,
                    |position| packed[position] != NO_WORD,
                    has_key,
                );
            }
            Self::Uuids { held, buckets } => {
                let added = as_uuids(&keys[0], held.ten())?;
                hashes.extend(added.values().iter().map(|&value| hash_key(value)));
                let may_match = |position| added.nulls().is_none_or(|nulls| nulls.is_valid(position));
                let has_key =
                    |position: usize, row: u32| added.values()[position] == held.values()[row as usize];
                insert_hashed(buckets, &hashes, rows, firsts, may_match, has_key);
            }
            Self::Columns { keys: held, buckets } => {
                let nulls = matchable(keys, nulls_match);
                let keys = flatten_all(keys)?;
                hash_columns(&keys, SEED, &mut hashes)?;
                let equality = Equality::new(&keys, held)?;
                let may_match = |position| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(position));
                insert_hashed(buckets, &hashes, rows, firsts, may_match, |position, row| {
                    equality.holds(position, row)
                });
            }
        }
        Ok(())
    }
}

fn insert_hashed(
    buckets: &mut Buckets,
    hashes: &[u64],
    rows: Range<u32>,
    firsts: &mut Vec<u32>,
    may_match: impl Fn(usize) -> bool,
    has_key: impl Fn(usize, u32) -> bool,
) {
    firsts.extend(hashes.iter().zip(rows).enumerate().map(|(position, (&hash, row))| {
        buckets.prefetch(hashes.get(position + PREFETCH_DISTANCE).copied().unwrap_or(hash));
        match may_match(position) {
            true => buckets.find_or_insert(hash, row, |other| has_key(position, other)),
            false => NO_ROW,
        }
    }));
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
                _ => same_bytes(probed.value(position).as_bytes(), held.value(row).as_bytes()),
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
        let probe = set_rows(&flags_of(found, |row| row != NO_ROW));
        Self { first: take_values(found, &probe), probe }
    }
}
